# A recovery advised an empty replica as the best copy

**Found by** a check of the disk protocol (a model), and shown on real processes by an independent test (a model).

**Symptom.** After a power loss that erased the `disks` volumes, `evac vm recover` offered four replicas that the leader had created afterwards. With `--source` the guest booted from zeros, and no note said so.

**Cause.** `mergeSource` accepted any copy whose merge ended where the copy did, which holds for an empty one without donors.

**Fix.** A copy without a write is a candidate only if it has stayed in the replica set and no evidence shows a write. It is then described as the disk as it was created, also in the list of losses.
Refusing every empty copy of a VM that has run was rejected: a guest that never wrote its disk could not be recovered.

**Cost.** None.

**Tests.** `TestRecoveryOffersNoReplicaThatWasCreatedAfterTheLoss`, and rows of `TestComputePlanChoosesActionAndSource`.
