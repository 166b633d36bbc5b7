# A test's hosts were degraded before the cluster was ready

**Found by** a full run of the tests (a model). `TestAWSNoticeEvacuatesHostUnderLoad` waited in vain for six ready hosts.

**Cause.** The test was wrong. It started its agents with a notice endpoint that nothing served. Two agents started about 2 s before most others, failed their polls while their peers had no such
symptom, and became `degraded`, as documented. Delaying the last agent by 12 s, or all but the first by 6 s, did not reproduce that.

**Fix.** Each host has an empty mock until the cluster is ready. The rest of the test is unchanged.

`TestHostWithoutIdentityIsCordonedUntilSigningNodeReturns` failed once for a like reason: it crashes both gateways, and the host noticed that before it was to be `ready`.
It now also accepts `degraded` for that one cause. A cordon, which is what it tests, still fails that check.
