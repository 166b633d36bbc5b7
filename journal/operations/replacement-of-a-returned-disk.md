# A replacement deleted a disk that had returned

An independent test of the commands (a model) ran `evac apply --allow-replace --accept-data-loss` for two VMs, one with a lost disk. That disk returned while the other VM drained. Its VM booted, acknowledged a write,
and was deleted with neither a snapshot nor a retention.

The command chose the snapshot from its first listing, and the cluster chose the retention at the deletion. The revision did not protect the VM, because it counts only operators' changes.

The command now reads the VM again at its turn, and compares it with the manifest. If only the lost disk made it a replacement, the command fails, and its repetition rolls the VM.
A request without a snapshot of a lost disk sets `require_lost_disk`, which the cluster checks in the same probe that decides the retention. A prune likewise drains a VM that has booted since the listing.

The cost is one `GetVM` for each replacement.

Tests: `TestReplacementSavesADiskThatHasReturned`, `TestReplacementWithoutASnapshotRequiresThatTheDiskIsStillLost` and `TestReplacementThatRequiresALostDiskKeepsAWorkingOne`.
