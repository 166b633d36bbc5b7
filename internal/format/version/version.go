// Package version numbers the disk and wire formats.
//
// A release supports a Range of versions. A cluster has one version, which only increases, and which
// all of its members support. A node writes or sends nothing of a later version than the cluster's.
package version

import "fmt"

// Number identifies one set of disk and wire formats. Zero means unknown.
type Number uint32

const (
	// V1 keys fields by their Go names. Its data is readable, but its processes cannot be members.
	V1 Number = iota + 1
	// V2 keys fields by number, and introduces the cluster version.
	V2
	// V3 adds the fields and operations that have it in their since tags and version tables.
	V3
)

// Supported holds the cluster versions at which this release can be a member.
var Supported = Range{Min: V2, Max: V3}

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
