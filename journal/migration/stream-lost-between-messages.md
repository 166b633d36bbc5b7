# An export that exited with 1 on a lost connection

**Found by** a review of open leads (a model), and shown on the real programs with an agent that was paused during `evac vm snapshot export`. The documented status is 6.

**Cause.** Connect calls a failed read an internal error if it falls between two messages of a stream. The client knew only the failures inside a message.

**Fix.** That error is `unavailable` too, for every stream.

**Tests.** `TestStreamThatBreaksBetweenMessagesIsUnavailable`.
