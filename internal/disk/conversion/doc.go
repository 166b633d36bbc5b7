// Package conversion turns a disk of format versions 1 to 3 into one of package diskprotocol. It relies on every host of the
// cluster having stopped its earlier release, so that the stored states no longer change.
//
//  1. The leader of the disk's group collects a Report from the recorded replicas and the former hosts. Decide selects the
//     end of the history, and the leader commits it with diskrecord.ConvertRecord. The result has a closed log.
//  2. Each host that sees that record converts its files in place: PlanReplica says which batches are in the history, and
//     replicastore.Replica.ConvertToCopy removes the values of all others. What a copy then lacks is a hole.
//
// No file changes before step 1 is committed, and both steps can be repeated after a crash. A disk for which Decide finds
// no end keeps its files, and is reported as lost until more hosts answer. Meanwhile a revoked host moves its replica
// to another one, unconverted; see move.go.
//
// # The end of the history
//
// Every acknowledged batch is on every recorded replica that follows the chain, and at most one of them has been rolled back
// without evidence. So the second-lowest progress is not before an acknowledged batch. The end is the lowest progress from
// there on of a replica without a gap, or else of any replica, for which the reports and the checkpoint cover the whole history.
//
// # The batches of the history
//
// A takeover may have discarded the last batches of any writer, and the record does not say which. A batch counts only with
// one of these proofs:
//
//   - A commit point of diskrecord.Conversion is a batch of the same writer at or after it.
//   - The replica has stored it as acknowledged, and has received no later attachment. A takeover that never finished has
//     named its head as acknowledged, although another takeover may have discarded that head.
//   - A later batch of the same writer exists that could not be in flight together with it.
//   - It precedes a proven batch on the chain of a replica.
//
// The second and third proof do not hold across a forced recovery, so they apply from diskrecord.Conversion.FirstEpoch on.
//
// Change the model in test/models/diskconversion before any of these rules. journal/disks/conversion.md has the reasons.
package conversion
