# A starting agent answered "unknown method"

**Found by** a model, whose `MigrateVM` got that answer just after an agent's start.

**Cause.** The transport listens before the components have registered their handlers, because the agent needs it to claim its identity.

**Fix.** Until the start has ended, a request without a handler gets `host is unreachable: host ... is still starting`. That is the class of error that it got a moment earlier. The API's code is `unavailable`, as before.
Holding the request was rejected: a start that hangs on a volume would then cost every caller its timeout.

**Cost.** None. **Test.** `TestStartingHostIsUnreachableForMethodsThatItLacks`.
