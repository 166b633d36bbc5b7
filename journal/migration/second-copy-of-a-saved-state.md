# One reboot lost a saved state

**Found by** a check of the promises (a model): two of nine suspended guests restarted after a reboot of their holder.

**Cause.** A saved state had one copy, whose key is only in the memory of its holder.

| Option | Verdict |
|---|---|
| Sync the file, and leave its key with other hosts | Rejected. It covers a reboot and no loss of the host, and the Raft logs are not encrypted |
| A copy in the object store | Rejected. Not every cluster has one, and the key has the same problem |
| Send both copies before the commit | Rejected. It halves the link under a notice |
| **The holder makes a second copy afterwards** | Chosen. The move off a leaving holder becomes the same operation: add a copy, then remove one |

**Fix.** The record names a list of copies. `decideCopyAction` tells each holder to keep, send or give up its own. A removal names the copy that remains, so two holders cannot both give up theirs. The leader removes a copy that is lost, or silent
beside a confirmed one. A sender verifies each block, and a resumption falls back to the other copy.

**Cost.** Twice the disk space, and one transfer per suspension, usually across zones. The state has one copy until that ends, or while no other host has space.

The first version let a leaving holder give its copy up as soon as one other stayed. A notice and one reboot then lost the state. It now waits for the second, but only for 4 s and three times the time of a copy, because no host may have the space.

## The same mistake elsewhere

A reading of the code (a model) found four more places in which a saved state counted as a cache.

| Bug | Fix | Test |
|---|---|---|
| A holder whose keeper failed to record the state confirmed it | The seal fails, and the source takes another holder | `TestHolderThatCannotRecordASavedStateRefusesIt` |
| It yielded to a disk's second copy before any third copy did | The urgent demand omits the third copies, unless they have failed to yield for 2 s. Redundant states and low priorities go first | `TestThirdCopyYieldsBeforeASavedState` |
| Standby copies could fill a disk, which then refused a saved state | They yield, and then the second copies of other states | `TestSavedStateDisplacesStandbyCopies` |
| A holder kept the state of a deleted VM whose tombstone the catalog had lost | It asks all agents for the group's tombstone | `TestHolderReleasesTheStateOfADeletedVMThatTheCatalogHasForgotten` |

Each sealed copy now ends through package `removal`. The simulation follows the copies through the keepers, requires another copy or a guest at each removal, and excuses a restart only if a fault has hit every holder. It used to accept the crash of any host.

**A bug in the first version,** found by other schedules of a test. Of two revoked holders, the one with the later deadline was to send. A host that does not watch the other can know of its notice without the deadline, so each waited
for the other. The older copy is now always sent.

**Wrong guess.** The tests of a holder's move first kept a state to one copy by cordons. The groups then could not converge. They now give the holder its notice before the second copy exists.

**Tests.** `TestSuspendedVMResumesOrRestarts`, `TestDecideCopyAction`, the model of `vmrecord`, and the script `holder-reboot-loses-saved-state`.
