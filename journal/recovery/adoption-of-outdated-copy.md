# The last resort adopted a copy that was known to be outdated

**Found by** a model's review of the fix for an [unfinished tail copy](unfinished-tail-copy.md). No release has it.

**Symptom.** A former holder had rejoined and stored acknowledged writes after its gap. The other holders crashed. `evac vm recover --accept-data-loss` erased those writes and served
the older image. It printed that nothing proves the absence of later writes, although the replica itself proved their existence. The API and the docs promise that a copy which is known
to lack an acknowledged write is never served, and the flag is required for every use without a terminal.

**Cause.** `findFormerCopy` left the replicas with an unfilled gap out of its search for the last acknowledged batch.

**Fix.** Every replica that answers counts. The refusal precedes any change of a replica. The output also says that an adopted copy may have discarded writes.

**Cost.** A disk whose tail was copied only in part stays lost until a host with the later writes returns. That is a known issue again.

**Test.** `TestOperatorAdoptsNoFormerImageThatIsKnownToBeOutdated`.
