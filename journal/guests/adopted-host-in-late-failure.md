# A failed recovery hid that it had adopted a former copy

**Found by** a review of the recovery's code (a model).

**Symptom.** `evac vm recover --accept-data-loss` adopted a former copy, failed to commit its acceptance of a later checkpoint, and reported only a timeout. A repetition has nothing to adopt, so the operator never learned the host.

**Cause.** The provisioner added the host to its own errors, and the API server ran that last step afterwards.

**Fix.** The provisioner runs the step, and names the host in any error after an adoption.

**Test.** `TestRecoveryThatFailsAfterAdoptionNamesAdoptedHost`.
