# A store that rejected every condition passed the test

**Found by** an independent test of the clients (a model), on real processes.

**How it showed.** A proxy made the store answer 412 to each `If-Match`. `evac init` accepted it, no head could change, and every snapshot failed.

**Cause.** The [test](store-without-conditional-puts.md) tried only false conditions.

**Fix.** It also tries true ones. A rejection counts if the condition still holds afterwards, three times, because an overlapping test or a repeated request causes a real conflict.
A cluster that already has such a store reports it with the right remedy. Its puts do not fall back to unconditional ones, since a rejection there looks like a real conflict.

**Cost.** One more small put every 30 s.

**Tests.** `TestStoreWithoutConditionalPutsFailsTheVerification`, `TestStoreThatFailsEveryConditionalCreationIsRefused`, and the script `store-rejects-true-conditions`.
