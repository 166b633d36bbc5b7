package diskrisk

import "evac/internal/cluster/placement/copyrank"

// The invariant for space: if the replica hosts of any one disk are revoked together, the staying hosts can hold two copies of every disk,
// so that no first copy displaces a second one. A cluster with fewer than two other hosts that are large enough has no such choice to make.

// Space describes the volume of a staying host that has no replica of the assessed disk.
type Space struct {
	// FreeBytes includes caches.
	CapacityBytes, FreeBytes int64
	// ThirdCopyBytes is the size of the replicas whose disks have two other copies.
	ThirdCopyBytes int64
}

// SpaceAssessment says whether the hosts that stay have space for RequiredCopyCount copies of a disk, and of the others that leave with it.
type SpaceAssessment struct {
	RequiredCopyCount int  `cbor:"1,keyasint,omitempty"`
	IsShort           bool `cbor:"2,keyasint,omitempty"`
}

// IsFinal reports whether further hosts cannot change the result.
func (a SpaceAssessment) IsFinal() bool {
	return !a.IsShort && a.RequiredCopyCount == copyrank.CrashSafeCount
}

// assessSpace takes the size of a disk, and the size of all replicas on its hosts. Each of three copies counts as a third one, but only one
// of them may yield, so such a copy counts as a fraction of its size.
func assessSpace(diskBytes, revokedBytes int64, staying []Space) (assessment SpaceAssessment) {
	const copyCount = int64(copyrank.FullStrengthCount)
	var freeBytes, thirdCopyBytes int64
	for _, host := range staying {
		freeBytes, thirdCopyBytes = freeBytes+max(host.FreeBytes, 0), thirdCopyBytes+host.ThirdCopyBytes
		if host.CapacityBytes >= diskBytes {
			assessment.RequiredCopyCount = min(assessment.RequiredCopyCount+1, copyrank.CrashSafeCount)
		}
	}
	requiredCount := int64(assessment.RequiredCopyCount)
	yieldingCount := copyCount - requiredCount
	lacksBytes := copyCount*freeBytes+yieldingCount*thirdCopyBytes < requiredCount*revokedBytes
	lacksHosts := countWholeCopies(diskBytes, staying, yieldingCount) < copyCount*requiredCount
	assessment.IsShort = lacksBytes || lacksHosts
	return assessment
}

// countWholeCopies counts, in thirds, the copies of diskBytes that fit into the free space, or into that of third copies, of which
// yieldingCount in three may yield. A host takes at most one.
func countWholeCopies(diskBytes int64, staying []Space, yieldingCount int64) (thirdCount int64) {
	for _, host := range staying {
		freeCount := max(host.FreeBytes, 0) / max(diskBytes, 1)
		displacingCount := (max(host.FreeBytes, 0)+host.ThirdCopyBytes)/max(diskBytes, 1) - freeCount
		thirdCount += min(int64(copyrank.FullStrengthCount)*freeCount+yieldingCount*displacingCount, int64(copyrank.FullStrengthCount))
	}
	return thirdCount
}
