# One DNS name for two VMs

**Found by** an independent test of the clients (a model). `lobby.vm.evac.internal` had the addresses of `lobby` and `Lobby`. The label `city=zürich` did not resolve.

**Cause.** The catalog compares names exactly, and the directory merged them in lower case. A question arrives with escapes, and the index has none.

**Fix.** If several VMs share a DNS name, only the exact spelling has an answer. Its TTL is 0, because caches ignore case. Any other spelling is SERVFAIL.
The question is decoded before the lookup.

Refusing the second name was rejected: the two are in different shards, so that needs a transaction across shards, and existing clusters and their backups may have both.

**Cost.** A resolver that changes the case of its questions cannot tell such VMs apart. Other VMs are unaffected.

**Tests.** `TestNamesThatDifferInCaseLeadToOneVMEach`, `TestLabelWithEscapedBytesResolves`, `FuzzDecodeLabels`.
