# Definite outcomes that were reported as unavailable

**Found by** a model, as a lead that a test then showed. A migration that a stop ended, and an update, stop or restart that lost to a deletion, returned `unavailable`,
which says that a host did not answer.

**Cause.** That is the code of every error without a class. A destroyed group and a stopped guest had none.

**Fix.** A destroyed group is `not_found`. After an unclassified error of a migration or its cancellation, the agent reads the VM's record, and answers `failed_precondition` if a
requested change has ended the guest. It is not `aborted`, which promises that the guest still runs on its source.

**Cost.** A migration that fails beside a silent group reports that up to 5 s later.

**Tests.** `TestMigrationThatAStopOrDeletionEndsHasADefiniteError`, `TestChangeThatLosesToADeletionHasADefiniteError`.
