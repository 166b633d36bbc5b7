package replicastore

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/cluster/ownership/diskrecord"
)

func TestCapacityLeavesItsHeadroom(t *testing.T) {
	for _, test := range []struct{ requestedMiB, volumeMiB, expectedMiB int64 }{
		{320, 520, 320}, {320, 360, 306}, {320, 324, 274}, {1 << 20, 1 << 20, 1001483}, {8, 8, 3},
	} {
		capacityBytes := LimitCapacity(test.requestedMiB<<20, test.volumeMiB<<20)
		if capacityBytes>>20 != test.expectedMiB || capacityBytes+ComputeHeadroom(capacityBytes) > test.volumeMiB<<20 {
			t.Errorf("%+v: the capacity is %d MiB with a headroom of %d bytes", test, capacityBytes>>20, ComputeHeadroom(capacityBytes))
		}
	}
}

// sizedFS reports a volume of volumeBytes, and does not enforce it.
type sizedFS struct {
	vfs.FS
	volumeBytes int64
}

func (f sizedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: uint64(f.volumeBytes)}, nil
}

// One disk takes the whole capacity. It is overwritten in extents and in smaller entries, and then beside a pin.
func TestFullHostStaysWithinTheHeadroom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const extentCount = 256
		const capacityBytes = extentCount * ExtentBytes
		files := sizedFS{vfs.NewMem(), capacityBytes + ComputeHeadroom(capacityBytes)}
		config := newCopyConfig(files)
		config.CapacityBytes, config.SegmentBytes = capacityBytes, 0
		c, head := openCopyWithConfig(t, config, capacityBytes), uint64(0)
		overwriteDisk := func(entryBlockCount int64) {
			for first := int64(0); first < extentCount*ExtentBlockCount; first += entryBlockCount {
				head++
				commitEntries(t, c, makeEntry(head, listIndexes(first, first+entryBlockCount)...))
			}
			names, err := files.List(config.Directory)
			requireNoError(t, err)
			var usedBytes int64
			for _, name := range names {
				if info, err := files.Stat(files.PathJoin(config.Directory, name)); err == nil {
					usedBytes += info.Size()
				}
			}
			if usedBytes > files.volumeBytes {
				t.Fatalf("after entries of %d blocks the files have %d bytes, expected at most %d", entryBlockCount, usedBytes, files.volumeBytes)
			}
		}
		overwriteDisk(4 * ExtentBlockCount)
		overwriteDisk(4 * ExtentBlockCount)
		overwriteDisk(ExtentBlockCount / 2)
		_, err := c.PinChanges(diskrecord.Stamp{}, func(int64) diskrecord.Stamp { return diskrecord.Stamp{} })
		requireNoError(t, err)
		overwriteDisk(4 * ExtentBlockCount)
	})
}
