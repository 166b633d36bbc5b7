// Package replicaserver is a replica host's side of the protocol of package diskprotocol. It stores the entries of writers,
// answers reads and polls, admits new replicas, and follows each disk's record: it applies or drops the pending entries
// that the record decides, lets package repair fill the holes, and deletes the copies that the record no longer needs.
//
// It also supplies its copies to package checkpointer. A replica decides nothing about the log or the set of replicas.
//
// # Evidence for the deletion of other replicas
//
// Status.CompleteThrough is zero while the copy has known damage. A copy that was loaded from files and has then filled a hole
// also reports zero until it has read and verified all its blocks, because it may have been idle for long. If every copy
// has lost a block, the evidence is a diskprotocol.Inventory instead, to which the same verification applies.
//
// # Deletion of the local copy
//
// A copy is deleted if its disk is deleted, if it is empty and nobody has added it to a record, or if a linearizable read
// of the record does not list it and listed replicas confirm every write of the copy: as many as copyrank.Removal requires,
// and at least the two of invariant 7 of package diskprotocol.
// Any other unlisted copy is quarantined, and lists itself again if it has a write that the replicas lack. Only an operator
// deletes a forked copy. Every request names the sender's version of the record, and a deletion on an earlier
// version is refused.
package replicaserver
