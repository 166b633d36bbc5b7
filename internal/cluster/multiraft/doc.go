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
// suspect or unverified. Requests, messages and liveness changes wake a group. A follower that still
// holds a request ticks until that ends, without an election timeout. Followers campaign as soon as the
// leader's host is suspect.
//
// # Restart rule
//
// Any start may be from an old copy of the store, so a replica that may have existed in an earlier boot
// neither votes nor acknowledges until it is verified. "Enough" other voters are a majority by
// themselves, or all of them: three in a group of five, and every one in a smaller group. They must be
// enough in the newest committed configuration and in every later one that the replica or a reporter has
// appended.
//
//  1. Any replica grants a pre-vote for term t+1 only after it has synced term t. No term therefore
//     exceeds that of a majority by more than one.
//  2. The restarted replica runs three rounds, each with enough answers that name its boot. It reads
//     the highest term M, has the others sync M, and has them sync M+1 and its ballot and then report their logs.
//     That ends every term in which an earlier boot can have acknowledged an entry.
//  3. It syncs the highest reported term and participates, but never votes in a term up to that one.
//  4. Until its own log qualifies, it is not Settled, and supports only a candidate whose log has reached
//     enough reported positions, and every position that a reporter has applied.
//
// Unverified replicas report too, so a power loss of all hosts recovers. A learner counts with position
// zero, because it cannot be elected. Each restart costs the group an election, which the deposed leader
// starts at once. The rule assumes one rolled-back voter per group until that voter has caught up.
// test/models/consensus checks it.
//
// A replica whose ID was allocated for the current boot needs no verification, so a member that
// cannot be verified is repaired by giving its host a new replica ID.
//
// # Restarts of the process alone
//
// Config.KeptWords holds the current boot and the number of its last synced batch, which is updated before any message depends on
// that batch. A store that has reached both lacks no write of that boot, so the next boot has the same origin. A replica that was
// created, or had ended its verification, under that origin participates at once, as in plain Raft. Any other start is its own origin.
//
// # Copies beside their originals
//
// A copy of a store can be verified while its original still runs, or can still resume. Each then lacks what the other has
// acknowledged. So a replica ID belongs to the origin with the highest ballot, which every verification draws above those that it knows.
//
//  1. A replica stores the highest known ballot of each member, and every envelope carries them all. The recipient stores the higher
//     ones first, and syncs them before it votes, acknowledges or reports.
//  2. It takes no Raft message from another origin of that member, and no report that such an origin has made while verified.
//  3. A leader or candidate that stores a ballot steps down, because it may have counted the displaced origin.
//  4. A verified replica that learns of another origin's ballot for its own ID stops the node. An unverified one starts its rounds again.
//
// Every quorum with the displaced origin contains a reporter of the ballot, whose response ends that quorum. A later configuration
// is proposed by a leader that has the ballot, and reaches its members with it. Callers that count replicas themselves must compare
// GroupInfo.OriginDigest.
//
// # Sole voters
//
// A sole voter has nobody to verify it, and an old copy of it cannot tell that the group has grown since.
// It leads at once, but after each start it asks every agent that it learns of for a report. It holds
// requests while one is outstanding, and neither adds a host nor sends it a Raft message before it has
// reported. Any envelope that names a later configuration than its log has makes it discard itself.
//
// # Witnesses
//
// Witnesses enforce that assumption where they can. A host stores the final sequence number of each of
// its boots, and its peers store the latest one that they have seen. A restarted host asks every agent for
// that watermark, and each batch repeats it. One outside its history proves a rollback. The only effect
// is that the host's replicas do not count the reports of other rolled-back replicas, so a group with
// too few current voters waits for their stores instead of going back in time.
//
// # Generations
//
// A forced recovery starts a new generation of a group. Every host stores a fence for it, whether it is a
// member or not, and deletes a replica of an earlier generation. A message or a request carries the fence
// of its group, so no host that knows of a recovery is answered by the old generation. A host executes a
// request only after the caller has merged all of its fences, so a leader of the old generation is
// retired by its first request to such a host. Fence archives order recoveries that have no host in common.
//
// Fences spread by gossip too, and never expire. A group can be recovered 2,047 times. A host whose leader was refused for its
// generation changes neither the VM nor the catalog for 10 s. A gateway that has stored the fence, or hears a member of the new
// generation, renews no route of the old one, also after its own restart.
//
// # Latency under faults
//
// A host that cannot reach a leader sends its requests through another member, which adds about 0.5 s to the first and 20 ms to
// each later one. Hosts that restart together need 1 to 2 s longer for their verification.
//
// Ticks and request timeouts follow transport.Congestion, so elections outlast the round trip. While most round trips are long, a
// request gets no hedge, no relay and no optional lookup.
//
// # Formats
//
// The keys of the store are listed in store.go and the messages in message.go.
package multiraft
