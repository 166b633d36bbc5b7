# Late events that a follower dropped

**Found by** an independent test of the commands and the API (a model). `evac events --follow --since 5s` continued after an outage of its gateway, but omitted a restart from that time.

**Cause.** Each poll compared the events with the current time.

**Fix.** `--since` counts from the start of the command.

**Test.** `TestFollowCountsSinceFromItsStart`.
