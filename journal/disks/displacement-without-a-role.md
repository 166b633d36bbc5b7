# Giving up a copy, and moving a fill, under the log

## Problem

On a full fleet a first copy must take the space of another disk's second or third copy; [last-copy-without-a-host](last-copy-without-a-host.md) has the reasons.
The first protocol let the full host remove itself from the record. Under the log only the writer changes the members, and invariant 7 forbids the deletion of a second copy.
`TestRevocationLosesNoDiskInFleetFilledUntilRefusal` failed for that reason: a revoked host was not released.

## Options

| Option | Verdict |
|---|---|
| Mark the copy as leaving, and wait for the writer | It works for a third copy. A log needs two members, so a second copy never leaves it. |
| Close the log, then delete the replica from the record | The writer attaches again at once and wins the race. A record with one replica would also accept a log of one member. |
| A flag `IsDisplaced` in the record | Rejected on paper. It is a role that every source and every count would have to know, and it needs a rule for an abandoned displacement. |
| The copy behaves like one whose files were lost | Built. The protocol already survives that, and needs no new command. |

The host first rejects all requests for the copy. It then reads the record, asks the other replicas for their state and their hosts for their lifetimes, and commits a report that it is
leaving. That commit changes the version, so the evidence that anybody has collected from this copy expires, and of two hosts that rely on each other one fails. The host does the same
check once before it rejects requests, so that a hopeless attempt stalls no writer.

A displaced member stays in the log until another host joins. If only its own host gets room again, the leader creates the replica there with `MayLackEntries`, because two empty
members could otherwise deny a committed entry.

## Moving a fill

The ranks of the fills of one disk follow the order of the record. `OrderReplicas` puts an idle or faster host into the position of a waiting one, which goes last. A replica after three
others that has under a quarter of the data is then marked as leaving, and stops its fill.

The first version stopped the fill of every leaving replica. That lost the disk in `NoticeToReceiverKeepsNearlyCompleteLastCopy`: the receiver got a notice of 147 s with one extent to go, and
its successors could not copy three before the source ended. It was a rule by role. On a leaving host the rank now decides, and a copy that lacks under half of what the others lack
goes first. That scenario still failed in 2 of 3 runs, until a fill kept its requests in flight when a later replica is added.

## Silent replicas

Reads and uploads give a block up only after every listed replica has answered. A crashed host beside a lost block therefore made the guest wait for good, and the leader reported
the whole disk as lost. One option was a timeout in the reader, the filler and the uploader each. Instead the leader moves a replica that has been silent for 30 s to `FormerHosts`, if two
others lack only single blocks, or if the list is full. That deletes no file: the host still needs two other copies of all that it has, and is listed again when it returns.

## A deletion that outlasts its timeout

**Found by** a random seed of the simulation, with stalled storage on five of six full hosts: a host removed its copy beside only one other.

**Cause.** The first host's deletion waited for a sync for longer than the timeout of 2 s. The host took that for a failure, and answered again as a complete replica,
although the record was still in its journal's queue. A second host then counted that copy. With a third, all three would have been deleted without any crash. I had relied on
the engine, which rejects every later change of such a copy, but a status is no change.

**Fix.** The copy rejects all requests until its deletion has been applied or its journal has failed, after which a replay decides. This holds for every kind of deletion.
The late end now also resets the high-water mark, which had made the host's next copy look like a rollback. `TestCopyWhoseDeletionHasStalledConfirmsNoOtherDeletion`.
