# A delayed creation that brought back a deleted VM

**Found by** a review of the journal (a model), and then shown in the simulation. A `CreateVM` was held up on a used connection. Its sender created the VM elsewhere and
deleted it, and the request then created it again.

**Cause.** A creation has no ID or revision to name, and no rule for delayed requests looked at deletions for it.

**Fix.** If the connection's last response is more than 1 s old, and the history has a later deletion of the name, the call is refused without effect.

**Cost.** A pool that deletes on one connection and creates on an idle one gets one `unavailable`, which the Go client repeats by itself. A creation on an idle connection
reads one shard's events. The rule compares two hosts' clocks, so it misses a deletion that follows the last response by less than their offset. It also misses a request that
the response to a concurrent call on the same HTTP/2 connection has overtaken.

**Test.** `TestDelayedCreationDoesNotFollowADeletion`.
