// Package multiraft runs the Raft groups of one host and routes requests to any group.
//
// # Threads
//
// One event loop owns every RawNode and never blocks. One writer commits the changes of all
// groups to a Pebble store, one batch at a time and in order. Readers use immutable views. A
// proposal costs one round trip from the leader and one fsync, which runs in parallel on the
// leader and the followers.
//
// # Replica lifecycle
//
// A group never reuses a replica ID. A host holds at most one replica of a group, and a removed
// replica leaves a permanent tombstone with the last known members. A replica that contacts a
// member or tombstone with a newer configuration receives that configuration, and deletes itself
// if it is not part of it. Voters change only through joint consensus, and a leader transfers its
// leadership before it is removed.
//
// # Quiescence
//
// A leader stops ticking, and tells its followers to, when it has applied its whole log, a quorum
// is responsive, and every member that lags or has not answered since the last liveness change is
// suspect or unverified. Requests, messages and liveness changes wake a group. Followers campaign as
// soon as the leader's host is suspect.
//
// # Rollback detection
//
// Each start of a host has a random boot ID, and each synced batch has a sequence number. The
// host stores the final sequence number of every boot. Each message batch carries the sender's
// boot ID and durable sequence number, which the receiver writes before anything that depends on
// the batch, and the values that the sender has stored for the receiver. A value outside the
// receiver's history stops it with ErrRolledBack.
//
// A replica that may have existed in an earlier boot neither votes nor acknowledges until all
// other voters have reported, in its own configuration and in every newer one that they report.
// Only those voters can have counted its votes and acknowledgements.
//
// A leader answers a client without syncing the sequence numbers of the acknowledgements, and no
// peer may have seen the sequence number of the leader's own last append. An entry that was
// committed in this way is still in the log of another voter. Reports therefore include the last
// log position, and the restarted replica supports no candidate, itself included, whose log is
// behind a reported position. The position of a learner is exempt, because it cannot be elected.
// The entry that ends its joint configuration arrives with a commit index that makes it a voter, so
// every committed entry of a learner was also acknowledged by a majority of the previous voters.
//
// A replica whose ID was allocated for the current boot needs no verification, so a member that
// cannot be verified is repaired by giving its host a new replica ID. Rollback is undetectable if
// every host that witnessed the lost writes is rolled back too, and in groups with one voter.
//
// # Formats
//
// The keys of the store are listed in store.go and the messages in message.go.
package multiraft
