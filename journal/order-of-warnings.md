# Warnings in the wrong order

**Found by** an independent test of the connectors (a model). While a catalog shard elected a leader, `restart_expected` was stored before the earlier `move_coming`, which reads as its withdrawal.

**Cause.** Each warning was proposed and retried on its own.

**Fix.** An agent stores the warnings of one VM in turn. They are still not ordered against the events of the VM's own group, such as `capacity_needed`, which only their times compare with.

**Test.** `TestWarningsKeepTheirOrderWhileTheCatalogIsUnreachable`.
