// Package repair fills the holes and the lost blocks of a host's copies, and serves the fills of other hosts. Rebuild, resync,
// merge and repair are one loop: a copy asks every source that covers a part of what it lacks, and merges the answers by
// stamp. No source is excluded for its role, its rank or the state of its host. Package coverage has the merge rule.
//
// # A pass
//
//  1. Every other replica in the disk's record describes its coverage. The latest checkpoint covers every stamp up to its own.
//  2. The holes are split at the boundaries of those coverages. Each part gets a rank: the number of other replicas on hosts that
//     last as long as the local one, and that have the part or precede the local replica in the record. A checkpoint that
//     has the part counts as one more, and makes it at most a third copy. The extents of a lost object are a part of their own.
//  3. The part with the lowest rank goes first, and among equal ranks the latest, which is the smallest. Lost blocks go last.
//  4. All sources of that part supply it at once, each as fast as it can, and first the blocks that no longer-lived one has.
//     A new replica takes from the store alone what that has, unless the store fails. Package copyrank turns the rank into
//     a slot on both hosts and a priority on their links, and for a first or second copy into a rate that the guests of both
//     hosts leave. A change of the rank or of the sources ends the pass.
//
// Each answer is durable together with the holes that it closes, so an interrupted pass loses only the answers in flight.
//
// # Streams
//
// A stream carries frames of a 4-byte little-endian length and a result of replicastore.EncodeMessage. The receiver sends a
// streamHeader, and then any number of streamRequest. The source answers each of them in order with an offerResponse.
//
// journal/disks/one-fill-loop.md has the reasons for the design.
package repair
