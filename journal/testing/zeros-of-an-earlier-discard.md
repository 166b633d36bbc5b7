# The oracle took old zeros for the latest discard

**Found by** seed 179 of the random simulation, in 3 of 14 schedules.

**Symptom.** A host that had been partitioned deleted its unlisted replica beside three listed ones, and the oracle reported that only two stored an acknowledged value.

**Cause.** The oracle was wrong. The guest had discarded the block, written it, and discarded it again. In one run the deleted copy had the zeros of entry 27, a slow replica the write of entry 70, and the two members the
zeros of entry 86. The oracle identifies a write by its content, so it took the zeros of entry 27 for the last discard, and demanded a third copy of a write that the deleted replica had never received.

**Fix.** For the third copy of zeros, an intact block with a later stamp also counts. One with an earlier stamp, or with other data beside a stored write, still does not. The first two copies must have the
acknowledged value itself, as before.

**Test.** `TestOracleCountsCopiesThatReplaceAnAppliedValue`.

**Later.** That also counted wrong data with a later stamp beside the *last* discard. A later block now counts only if some copy has an allowed value after the zeros, which proves them superseded.
