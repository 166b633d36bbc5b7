# Recovery as collect, plan, apply

**Problem.** A forced recovery alternated between reading, deciding and committing, in `provision` and through nine methods of the block store. Each read
took whichever sources answered. Every earlier fix in this directory added one fact that one step had not read, and a review of the release found twelve
more gaps of that kind. Probes reproduced four of them:

| Probe | Result in the release |
|---|---|
| The link to the live host with the current copy is blocked during the recovery | The VM is listed as recovered and reads old data. The current copy is later overwritten or deleted. |
| The object store is down | The old replica is served, and its upload hides the later checkpoint from a restore. |
| The only voter has missed an update | The spec is reverted, also in the bucket. |
| No survivor knew a VM | The first run names it, and the second succeeds. |

**Decision.** Package `recovery` has three stages. It collects one `Evidence` value per VM, derives a `Plan` in a pure function, and applies that with one
command per record. `--dry-run` is the first two stages, and the confirmation prints it. The plan sees a copy of a disk only as a `diskcopy.Report`,
because the replication protocol is about to change.

## The blocked state

If a live agent or the store is silent, or two copies each have a write that the other lacks, the VM's record gets a `RecoveryBlock`.

| Option | Verdict |
|---|---|
| Fail, and store nothing | The silent host dies, gossip drops it, and the next run succeeds on old data. The block therefore lists the silent hosts. |
| Rebuild all three groups, and put a hold into the disk's record | The controller, the uploader and the collector would each have to test the hold. |
| **Rebuild only the VM's group** | Chosen. A disk group without a majority can upload, resync and delete nothing, and the lost hosts can still restore it whole. |
| End a block only by a named source | After an outage of the store, each of thousands of VMs would need a command. A block also ends when every silent source has answered, and `--ignore` gives up one source for all VMs. |
| Block a VM whose disk is merely lost | It would stay down after its hosts return, where it now restarts by itself. `disk_lost` already uploads and deletes nothing, so it stays the state for a proven loss. |

That argument missed a disk whose group has a majority, or regains it: such a disk went on uploading and collecting. The leader of the blocked VM therefore copies the block into the disk's record, which then rejects
checkpoints, and whose replicas neither upload nor collect. A group whose hosts return can still upload until that leader's next attempt. Reading the VM's record before each upload would close that gap, but delay every urgent
upload while the VM's group has no leader. `TestBlockedVMWithAnIntactDiskGroupUploadsAndDeletesNothing` failed before.

A blocked record keeps its `ChangeCount`, and refuses every change but its deletion. A recovery normally adds 2^20 to that count, which would have made the
survivor's old spec look later than the bucket's in the second run.

## Naming a source

`--accept-data-loss` both skipped the confirmation and permitted a stale replica, so a script could not decline the latter. `--source` now replaces the
replica set in the disk's record by the named copy, in one commit. That one primitive took the place of the search for a former copy and of the undoing of
every partial tail, and it closed three more cases:

- **A proven loss.** The record's `Acknowledged` goes back to the source's last write. The other replicas keep what they know, but are no members.
- **Only a checkpoint is left.** Any host takes an empty replica and advances it. Before, only another cluster could restore the VM.
- **A checkpoint of version 2 without a lineage.** Naming a host and a checkpoint makes that checkpoint the record's latest, which was already accepted as a proof.

The commit raises the disk's epoch first. A VM that has not got its own commit yet cannot attach, so the two records need no common transaction.

## Forked copies

A copy is forked if it has a write that the trusted replicas lack, and a recovery lies between the two. The lineage shows that once the next writer has begun a
branch; until then, `Record.Recovery` does. The host reports the fork in the disk's record, and neither a resync nor a deletion for redundancy or capacity touches it.

The test takes the last write, not the last one known to be acknowledged: a replica learns of an acknowledgement only from the next batch, and in the probe one write
separated the copies. The price is that a returning host is also reported for a write that was merely in flight. In a fleet of two, the fork keeps its host from
taking the second replica, so writes wait for the operator. A disk that was never recovered skips the test.

## The import flag

`Lineage` already travels with every batch, replica and manifest, so the flag is one more field of it. The import's attachment sets it, and a second attachment
after the last write clears it. Any other attachment to a flagged disk fails, which also covers replicas that return after the recovery. It costs one Raft commit and one empty batch per import.

## Names and addresses

An entry that its VM has not confirmed since a rebuild yields to a VM whose group has a majority. The first idea took the address from the entry and then released the claim.
On paper it gave one address to two VMs if the holder returned between those steps. The claim itself is now provisional, and its shard decides between the two.

## What failed on the way

- Requiring an answer of every live agent inside the block store's primitives would repeat the collection at each step. They require only the hosts whose copies the plan has seen.
- A group that was created again lost its `recovered` event. Its leader had assigned the VM, and so reached the epoch of the command that carried the event. It now starts blocked.
- The first version proposed the outcome again after a rebuild. A host that has led the superseded generation may propose nothing for 10 s, so a finished recovery failed.
- Passing the backing of an adopted replica in an existing field changed the effect of recorded commands of versions 2 and 3. The replay test found it.
- The property test, at seed 15, found a named source that had the highest stamps but lacked another history's writes. The plan reported no loss.
- The plan first took the import flag only from a source. If only the VM's group is lost, the disk has no source, and the flag matters most.
- A store that lists an object but answers its read with "missing" or with damaged bytes counted as one without that object, and an outdated replica was served.
  An unreadable head or latest manifest now blocks the VM like a silent store, and the stamp of the head's checkpoint counts as acknowledged.
  The same reads let a collection replace the head of a deleted VM, and so drop its retention. A collection no longer does that. Deletions, replacements and the leader of a VM still did, until [one rule](../backups/head-object.md#a-head-that-cannot-be-read) covered every writer.
- That rule first blocked a VM for every lost manifest, and seeds 39, 45 and 79 did not converge. If the disk's record names that manifest, it also has its stamp, so the manifest hides no later data.
  The stamp then counts as acknowledged, and nothing is blocked.
- All reads for one VM were serial and shared 15 s, which four snapshots exceeded at a latency of 1 s. The checkpoints are now read in parallel, with a timeout of their own.
- A block gives the VM's group a majority, beside which a deletion in the store was ignored. So a repetition revived a VM that was deleted. It now fails with both remedies.

## What cannot be fixed

| Case | Argument | The command says |
|---|---|---|
| A recovery beside hosts that are only partitioned | To the majority the partition equals the crash of a minority, beside which it must serve. To the operator's side it equals the loss that the command exists for. | Which hosts and gateways are down, and that they may still run |
| Several old data directories start together | Their files equal those after a power loss. No command takes part in that start. | That the running hosts cannot prove to be current |
| A creation or deletion that only lost hosts knew, without a store | The remaining files equal those of a cluster in which it never happened. | That either may have gone unnoticed |

**Cost.** A group without a majority is probed for 4 s before the plan, where it was 1 s. A silent agent delays a run by up to 30 s, and a silent store by 15 s.

**Tests.** `TestComputePlanChoosesActionAndSource` and `TestRandomPlansLoseNoAcknowledgedWriteWithoutConsent`, whose model lists each write of each copy;
`simulation/blocked_recovery_test.go`; `blockstore/recovery_selection_test.go`. The aimed crashes of the random simulation no longer skip a disk whose group has no leader:
they run `evac recover`, and require every acknowledged write.
