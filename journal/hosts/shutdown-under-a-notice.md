# SIGTERM under a notice left a valid identity

**Found by** an independent test of the connectors (a model). GCP shuts the operating system down with each preemption. The agent drained and exited without a release: its identity stayed valid on the abandoned disk
for a day, and the host was reported as `host_down` before its release.

**Cause.** A shutdown always expected the host back. It kept the files of removed replicas, which prevents a release, and exited long before the deadline.

**Fix.** Under a notice it keeps no such files, and waits up to 20 s for the release, and 2 s more for the revocation to spread.

**Cost.** An agent that is restarted with SIGTERM under a notice needs a join token, as after any release.

**What remains.** A notice that arrives only after the drain has begun is too late for the files, so the host can exit unreleased. So can one with a quarantined replica.

**Test.** `TestShutdownDiscardsTheIdentityOnlyUnderANotice`.
