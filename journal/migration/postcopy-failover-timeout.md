# Two failover timeouts for one VM

**Found by** an independent test of the moves (a model). A VM with a failover timeout of 60 s lost its memory when its source's agent was absent
for 7 s in a post-copy. The keeper still held every page.

## Cause

The target judged its source by the default failure timeout of 4 s, which predates both the keeper and the setting.

## Fix

The target waits for the VM's own timeout, as the group would for an owner, and not beyond the source's deadline.

**Cost.** If the source's host has really crashed, the guest blocks on its missing pages for that timeout before it restarts. Its user has
chosen the same delay for any other crash.

**Tests.** `TestPostcopyAwaitsItsSourceForTheFailoverTimeout`.
