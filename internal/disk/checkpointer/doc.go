// Package checkpointer keeps the checkpoints of disks in the object store, in the format of package checkpoint. It is independent of
// the replication protocol, which supplies a Replica.
//
//   - A Client requests, pins and unpins the checkpoints of any disk, and compares its record with the bucket.
//   - A Scheduler decides when the local replicas upload, collect and scrub objects, and reports their usage.
//   - A Disk is the state of one local replica. It reads the latest checkpoint, and requests a rewrite if an object is lost.
//
// # Who uploads
//
// Every host orders the replicas of a disk in the same way, and the first one uploads. Another substitutes for it once an upload
// is overdue and none of the preceding ones is working on it. The record accepts one checkpoint per version, so hosts that
// disagree waste an upload, but do no harm.
//
// # An upload
//
//  1. The bucket must not have a checkpoint that the record has never committed. This check also precedes every sweep.
//  2. Passes pin and upload the blocks that have changed, until one pin is exact.
//  3. The Source confirms that the result is a state of the disk with every write that was acknowledged before the last pin.
//  4. The manifest is stored, the record commits it, and the objects that the commit has dropped are deleted.
//
// journal/backups/checkpoints.md has the reasons for the design, and journal/disks/one-checkpoint-service.md those for the interface.
//
// A disk that is short of copies is uploaded every second. A missing object is found within an hour and a damaged one within a
// day, and a full replica then uploads the disk again. A revoked host with a full replica waits for its successors to become
// full, until 15 s before its deadline.
package checkpointer
