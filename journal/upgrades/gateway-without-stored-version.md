# A gateway that could not store the cluster version required no permits

**Found by** a review of the [permits](../packets/delayed-packets.md) (a model). It was not reproduced on real processes.

**Cause.** A node used a version only after it had stored it. A gateway with a full or stalled volume therefore stayed below version 3. It sent no clock, so no source waited for it, and it passed late packets.

**Fix.** A gateway adopts the version first, and repeats the write until it succeeds. None of its files has a format that depends on the version. Agents keep the old order.

**Cost.** The previous release can start on that directory, and stops only when gossip tells it the version. After each start with an outdated file, the gateway needs up to 1 s to learn the version.

**Test.** `TestVersionThatCannotBeStoredIsAdoptedOnlyWithAdoptsBeforeSaving`.
