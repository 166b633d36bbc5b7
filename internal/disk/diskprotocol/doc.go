// Package diskprotocol defines the messages by which a disk's writer, its replicas and the leader of its Raft group
// replicate it: replicas apply writes after their commit, and any two copies merge by stamp.
//
// # Terms
//
// A writer is one attachment of a disk. It groups writes and discards into entries, each with a stamp and the stamp of
// its predecessor. Its commit point is the stamp of its last committed entry. The members are the replicas that a
// commit needs; diskrecord.Log lists them. An entry is pending on a replica that has stored it and not applied it.
//
// # Invariants
//
//  1. Blocks hold only committed values. Dropping a pending entry changes no block.
//  2. There is one history. The record has the end of each writer's log, and that end is never before an acknowledged write.
//  3. A copy is described by its data alone. It has every write up to its stamp Applied, except in its holes: intervals
//     of stamps, each with a set of extents. No role makes a copy more or less usable.
//  4. A copy only gains information. A merge keeps the higher stamp of each block, and a write remains missing only if
//     both sides lack it.
//  5. A block is served only with a proof: no hole lies between its stamp and the reader's commit point.
//  6. An entry is committed when all members have synced it, each in the incarnation that the record names. There are
//     at least two members, unless the disk has had only one replica since its creation or its last forced recovery.
//  7. A copy is deleted only outside the log, and after two others have every write that it has. Such a replica has applied
//     them, or has applied every write up to Log.Start and is a member in its recorded incarnation. The former releases
//     a host although every copy has lost a block. The writes that a readable checkpoint covers count as applied.
//
// So no old data is served after any crashes, any rollbacks of volumes and one of a whole host, and no write is lost after any
// completed revocations and one crash, rollback or damage. Change the model in test/models/disklog before any of
// these rules, and reject a rule that makes a source depend on a role or on a guess about which host survives.
//
// # Writes
//
// The writer sends each entry to all members, several at a time, and commits them in order. A member acknowledges it after the
// sync of its EntryMark, which follows that of the entry. A replica applies a pending
// entry on one of three proofs, and drops it only if diskrecord.Record.GetEntryOutcome discards it:
//
//   - a commit point of the same writer at or after it (diskrecord.Stamp.ProvesCommitOf);
//   - the first entry of a later writer, whose predecessor is such a commit point;
//   - a record for which GetEntryOutcome is EntryCommitted.
//
// # Reads
//
// A read names the commit point, up to which the replica overlays its pending entries. It returns once all members have
// also answered a probe that began after it, which proves that no takeover had completed.
//
// # Change of members
//
// The writer commits diskrecord.SetLog. Until it knows the outcome, a commit needs the old and the new members. A new
// member needs only the entries in flight. The rest of the history is a hole, which it fills in the background.
// A replica that the writer does not add gets the commit point from the leader, and fills the writes up to it in the same way.
//
// # Commit limit
//
// A log of two members has a commit limit, and so has one whose members but one refuse entries or are
// about to end. The writer then commits an entry only after all members have it and the record has then accepted its stamp.
// One member can so prove after a restart that it was not rolled back. The record also keeps which blocks the latest of these entries
// have changed. A copy that has later values of all those blocks needs none of the entries; see diskrecord.WriteSummary.
//
// # Takeover
//
//  1. Commit diskrecord.AttachWriter, which freezes the members.
//  2. Seal the members. A seal may be in memory only, because a new incarnation rejects the old writer too.
//  3. Wait for one member in its recorded incarnation, any one once the head has reached the commit limit, or any two. The head
//     is the last consecutive entry that any replica has. If an entry up to it is unreadable, wait for another answer.
//     A member counts only once the head has reached its mark, and then even if it has lost its files.
//  4. Store the entries up to the head on all new members. Only then commit diskrecord.OpenLog.
//
// A leader closes the log of a dead writer by the same steps, between diskrecord.SuspendWriter and diskrecord.CloseLog.
// It does so too if all members but one are about to end, and completes the steps of a takeover that is stuck under that attachment.
// A writer that has stopped for good needs none of them: its commit point is the head.
//
// If a member is leaving and the log stays open, the leader sends its pending entries to the other replicas, and stores its answer
// in the record. That counts in step 3 like the member itself, once the head has reached it.
//
// # Checkpoints
//
// A checkpoint is a copy that covers every write up to its stamp, and merges like any other. A replica uploads one at its stamp
// Applied, and only while it has no hole after the previous checkpoint and no block after Applied.
//
// A replica that lacks only writes of the latest checkpoint is backed. It counts for invariant 7 while it has lately found every
// object in the store, and the record knows of no lost one. MustAwaitFullCopy delays the deletion of the last two full replicas.
//
// # Forced recoveries
//
// The invariants hold within one branch of the history, and each forced recovery begins another; see package diskrecovery.
// Every request names its branch. A copy enters that branch first, unless it has a value from outside it.
//
// # Deletion of files
//
// Invariant 7 is the minimum that safety needs. A running host keeps its copy for longer; see copyrank.Removal.
//
// A host deletes a replica on a record that does not list it, unless an earlier request has named a later version of
// that record. The comparison is atomic with the deletion, so a replica that was added again keeps what it acknowledged.
package diskprotocol
