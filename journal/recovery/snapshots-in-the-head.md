# A recovery dropped all snapshots

**Found by** an independent test of recoveries (a model), on real processes.

**Symptom.** After the loss of every voter of a disk's group, `evac vm recover --source checkpoint` succeeded, and `evac vm snapshot list` was empty. The objects were still in the bucket. A voter that had missed a snapshot dropped it too.

**Cause.** A snapshot existed only as a pin in the disk's record.

**Fix.** The head has a copy of the pins. A snapshot command stores it before it succeeds, and the VM's leader stores other changes within seconds. Each reads the committed record after the head, and leaves the head
alone while a recovery is blocked or undecided. The commit that rebuilds the record adds the head's pins whose manifests exist. The others are named as losses, and so is a head that could not be read.

Deriving the snapshots from the manifests in the bucket was rejected, because those have no names. A snapshot that is deleted in the last seconds before the loss can return.

**Cost.** Each snapshot reads and writes the two objects of the head once more, and so does each deletion. The head grows by one pin for each snapshot.

**Test.** `TestSnapshotsOutlastTheGroupOfTheirDisk`.
