# `host revoke` reported a live move of a guest that obeyed its warning

**Found by** an independent test of Linux guests (a model). A guest without a target got `restart_expected` and began to shut down. Room appeared, and it moved.
The command printed `migrated live` and exited with 0, and the VM restarted 15 s later.

**Cause.** The command [waited](move-during-shutdown-reported.md) only for guests whose power button evac had pressed.

**Fix.** It also waits for a QEMU guest that has a `restart_expected` event since the observed epoch.

**Cost.** After such a warning the command takes a minute longer, also if the guest ignores it. It misses a shutdown that outlasts this minute, and a warning whose event
was dropped because it reached the catalog after the move.

**Test.** `TestRevokeWaitsForGuestThatMovedAfterAWarning`.

## Reading the record

Both misses were wrong answers. The VM's record already had the time until which a power-off counts as a missed deadline, so the API now shows it, and the command reads that
in place of the event. Waiting until that time was rejected: it is a minute after the deadline, and a notice can last for a day. After its minute the command
lists such a VM apart, as one that restarts if it still obeys the warning. `TestRevokeSaysThatAWarnedGuestCanStillRestart` checks that.
