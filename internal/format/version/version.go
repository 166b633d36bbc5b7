// Package version numbers the disk and wire formats.
//
// A release supports a Range of versions. A cluster has one version, which only increases, and which
// all of its members support. A node writes or sends nothing of a later version than the cluster's.
//
// Raft commands, records and calls have versions per field and operation; see package wire. A Raft replica that meets an
// entry that it cannot interpret halts until its host is upgraded or replaced. Files, objects and datagrams carry their own
// versions, connections negotiate theirs by ALPN, and every version can read gossip.
package version

import "fmt"

// Number identifies one set of disk and wire formats. Zero means unknown.
type Number uint32

const (
	// V1 keys fields by their Go names. Its data is readable, but its processes cannot be members.
	V1 Number = iota + 1
	// V2 keys fields by number, and introduces the cluster version.
	V2
	// V3 adds undo logs, packet permits and self-describing checkpoints.
	V3
	// V4 changes the disk and packet protocols, so its processes cannot be members beside those of earlier versions.
	V4
	// V5 changes the rules by which disks are kept and recovered, which hold only if every member follows them.
	V5
)

// Supported holds the cluster versions at which this release can be a member. It also reads the stored data of every
// earlier version.
var Supported = Range{Min: V5, Max: V5}

// Range holds the versions from Min to Max, both included.
type Range struct {
	_        struct{} `cbor:",toarray"`
	Min, Max Number
}

// Contains reports whether number is in the range.
func (r Range) Contains(number Number) bool { return r.Min <= number && number <= r.Max }

func (r Range) String() string {
	if r.Min == r.Max {
		return fmt.Sprint(r.Min)
	}
	return fmt.Sprintf("%d-%d", r.Min, r.Max)
}
