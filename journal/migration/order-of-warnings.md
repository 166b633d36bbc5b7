# Warnings in the wrong order

**Found by** an independent test of the connectors (a model).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| While a catalog shard elected a leader, `restart_expected` was stored before the earlier `move_coming`, which reads as its withdrawal | Each warning was proposed and retried on its own | An agent stores the warnings of one VM in turn | `TestWarningsKeepTheirOrderWhileTheCatalogIsUnreachable` |
| In a wave, a host's warning was listed before the VM's arrival there, which reads as its outcome | A VM's group publishes in batches, and a warning went directly | The warning waits up to 10 s until the catalog has that arrival or boot | `TestWarningFollowsTheArrivalOfItsGuest` |

Publishing the record with each warning was not built: it would add a commit per VM to a wave, which the batches exist to avoid.

**Cost.** One more read of the catalog per warning. The guest itself is warned at once.

**What remains.** Within one stay on a host, only their times order a warning and an event of the VM's group such as `capacity_needed`.
