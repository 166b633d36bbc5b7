# An unrelated condition restarted a VM in a partial partition

**Found by** an independent test of the core (a model). A host with a nearly full `disks` volume was cut from three of four others. Its VM wrote and answered, and was evicted after 19 s.

**Cause.** The [rule for an owner without gateways](owner-without-gateways.md) took any condition for a cut from the clients. A condition also outlasts its symptom by up to 5 minutes.

**Fix.** Only `gateways_unreachable` and `gateway_unreachable` count, and neither does if the owner answers that it has no such symptom now.

**Cost.** Up to two calls and 0.5 s per check of such an owner.

**Test.** `TestDegradedOwnerThatReachesGatewaysKeepsItsVM`.
