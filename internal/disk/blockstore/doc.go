// Package blockstore replicates VM disks. A Store serves the replicas of one host, repairs the
// disks whose Raft groups the host leads, and attaches disks for the VMs that the host runs.
//
// # Writes and reads
//
// A Device groups concurrent writes and discards into batches, and has up to four in flight. It
// acknowledges them in order, each when every replica in the disk's record has synced it, and at least
// two of them are on hosts that are not leaving (while the cluster has two such hosts). To continue
// without a replica, it first commits that replica's removal. Replicas therefore differ only by the
// batches in flight. Each block is a linearizable register; a write of several blocks is not atomic.
//
// A read goes to one complete replica. It returns after all replicas have confirmed that the
// device is not fenced, and never before the value that it returns has been acknowledged.
//
// # Attachment
//
// Attach commits the epoch, fences the replicas, brings them to the most advanced one with one merged
// batch, removes those that do not answer, and appends an empty batch. That
// takes one Raft commit and two syncs, whatever the size of the disk. A batch that survived
// only on a removed replica is then off the chain, and a resync discards it.
//
// # Rollback
//
// The files of a host may have been rolled back while it was down. A restarted replica is
// unverified until a writer, or a comparison with another complete replica, confirms its
// progress. It is not trusted alone, unless every other replica has answered and none is ahead. Without
// a trusted replica the disk is unavailable or lost; old data is never served. Replicas that were rolled
// back together agree with each other, so each host also records their progress in Config.WitnessPath.
//
// # Repair
//
// The leader of a disk's group adds and removes replicas. An added replica receives all later
// batches and pulls the older blocks itself, so a rebuild needs no owner and survives
// migrations. It seals the other replicas at the new set version, which forces the writer to
// include it, copies or verifies every extent, and commits its own promotion.
//
// A copy's rank is the number of copies that precede it: complete replicas on hosts that are not
// leaving, and earlier rebuilding ones. Package copyrank gives out space, slots and link time by that rank.
// The copy of a tail needs no slot. If too few staying hosts have free capacity, the first two copies may go to
// leaving hosts that outlast the others.
//
// A copy reads from all its sources at once, over as many streams as the link needs; see extentCopy.
// A rebuild that waits for a slot moves to a host with a shorter queue. At full strength, the leader moves a
// replica if that spreads the disk over more zones, or relieves hosts whose disks package diskrisk finds without slack.
//
// A damaged block is read from another replica, and repaired by the same kind of copy. The scrub
// finds such blocks among those that no guest reads.
//
// # Checkpoints
//
// With an object store, one complete replica uploads the blocks that changed since the latest checkpoint, and
// commits the new one once its batch has reached every replica. A rebuild then copies only the later blocks, and
// is promoted as backed: it is complete for every rule above, but has absent blocks, which it fetches on demand
// and in the background. It justifies the removal of another replica only while it can read the checkpoint.
package blockstore
