package repair

import (
	"slices"
	"testing"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/coverage"
	"evac/internal/disk/replicastore"
)

func TestOnlyExtentsWithTheSameClaimedWritesAreCompared(t *testing.T) {
	makeDigests := func(applied, stamp uint64) replicastore.Digests {
		return replicastore.Digests{
			Coverage: coverage.Coverage{Applied: diskrecord.Stamp{Sequence: applied}}, End: coverage.EndOfDisk,
			Extents: []replicastore.ExtentDigest{{Extent: 3, Digest: stamp, Stamp: diskrecord.Stamp{Sequence: stamp}}},
		}
	}
	for name, test := range map[string]struct {
		change     func(remote *replicastore.Digests)
		isMismatch bool
	}{
		"equal":         {func(*replicastore.Digests) {}, false},
		"missed write":  {func(d *replicastore.Digests) { *d = makeDigests(9, 7) }, true},
		"never written": {func(d *replicastore.Digests) { d.Extents = nil }, true},
		"peer ahead":    {func(d *replicastore.Digests) { *d = makeDigests(12, 11) }, false},
		"peer behind":   {func(d *replicastore.Digests) { *d = makeDigests(4, 2) }, false},
		"hole":          {func(d *replicastore.Digests) { d.Extents, d.Coverage.Holes = nil, makeStamps(0, 9) }, false},
		"damage":        {func(d *replicastore.Digests) { d.Extents[0].Digest, d.Extents[0].IsDamaged = 1, true }, false},
		"after the end": {func(d *replicastore.Digests) { d.Extents, d.End = nil, 3 }, false},
	} {
		remote := makeDigests(9, 5)
		test.change(&remote)
		if extents, end := listMismatches(makeDigests(9, 5), remote); slices.Equal(extents, []int64{3}) != test.isMismatch || end != remote.End {
			t.Errorf("%s: the mismatches are %v up to extent %d, expected one: %t", name, extents, end, test.isMismatch)
		}
	}
}
