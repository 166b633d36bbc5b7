# An uncordon ends the cloud's drain

**Found by** an audit against other projects' bugs (a model). After `evac host uncordon`, a host was `ready` during a scheduled maintenance.

**Cause.** The uncordon cleared the cloud's flags too, and the poller applies only changes. A test required that, against docs/notices.md.

**Fix.** An uncordon ends only the operator's cordon and drain, and says if the host is still not ready.

**Cost.** An operator can no longer override the cloud without restarting the agent with other flags.

**Test.** `TestEachSourceWithdrawsOnlyItsOwnState`, whose case for this was reversed.
