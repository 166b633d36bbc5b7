package replicastore

import (
	"math"
	"sort"
)

// This file bounds the bytes of a volume that no replica's size covers.

const (
	// Each extent has two entry pages, which take 1/entryPageDivisor of it.
	entryPageDivisor = ExtentBytes / (2 * BlockSize)
	// minSpareDivisor is the ratio of the capacity to the least space for replaced slots. Replicas use more if the volume has it.
	minSpareDivisor = 32
	// A journal segment has at most 1/segmentDivisor of the capacity, if the volume lacks the space for the default.
	segmentDivisor  = 64
	minSegmentBytes = 16 * BlockSize
	// Each of the two journal files can exceed its segment by one batch.
	journalSegmentCount = 4
	// maxFixedBytes covers the last record of each of those batches, and minRetainedSlotLimit for each concurrent upload.
	maxFixedBytes = 20 << 20
)

func computeMinSegmentBytes(capacityBytes int64) int64 {
	return min(max(capacityBytes/segmentDivisor/BlockSize*BlockSize, minSegmentBytes), defaultSegmentBytes)
}

// computeOverheadBytes returns the headroom without the space for replaced slots.
func computeOverheadBytes(capacityBytes, segmentBytes int64) int64 {
	return capacityBytes/entryPageDivisor + journalSegmentCount*segmentBytes + min(maxFixedBytes, capacityBytes)
}

// ComputeHeadroom returns the bytes that a volume needs beyond Config.CapacityBytes.
func ComputeHeadroom(capacityBytes int64) int64 {
	return computeOverheadBytes(capacityBytes, computeMinSegmentBytes(capacityBytes)) + capacityBytes/minSpareDivisor
}

// LimitCapacity returns capacityBytes, or the highest number of whole extents whose headroom fits a volume of volumeBytes.
func LimitCapacity(capacityBytes, volumeBytes int64) int64 {
	isTooLarge := func(candidateBytes int64) bool { return candidateBytes+ComputeHeadroom(candidateBytes) > volumeBytes }
	if !isTooLarge(capacityBytes) {
		return capacityBytes
	}
	return int64(sort.Search(int(capacityBytes/ExtentBytes), func(index int) bool { return isTooLarge(int64(index+1) * ExtentBytes) })) * ExtentBytes
}

// divideHeadroom returns the default size of a journal segment, and the part of its size by which each replica may grow through replaced
// slots. A volume below capacityBytes is overcommitted or has no known size, and limits neither.
func divideHeadroom(capacityBytes, volumeBytes int64) (segmentBytes int64, spareFraction float64) {
	if capacityBytes == 0 || volumeBytes < capacityBytes {
		return defaultSegmentBytes, math.Inf(1)
	}
	headroomBytes := volumeBytes - capacityBytes
	if segmentBytes = defaultSegmentBytes; computeOverheadBytes(capacityBytes, segmentBytes)+capacityBytes/minSpareDivisor > headroomBytes {
		segmentBytes = computeMinSegmentBytes(capacityBytes)
	}
	return segmentBytes, float64(max(headroomBytes-computeOverheadBytes(capacityBytes, segmentBytes), 0)) / float64(capacityBytes)
}

// getSpareSlotLimit returns the number of slots by which overwrites may exceed the disk's size: two thirds of the replica's part of the
// headroom. The rest is for a pin.
func (r *Replica) getSpareSlotLimit() int64 {
	return int64(min(float64(max(r.GetExtentCount(), 1))*r.engine.spareFraction*2/3, math.MaxInt32))
}

// claimSlot reports whether a whole extent may go to a free slot. It must then be passed to writeImage.
// Without a slot, an extent is journaled and written in place.
func (r *Replica) claimSlot() bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	usedCount := r.claimedSlotCount.Add(1) + r.slots.countUsedSlots()
	if r.pin != nil {
		usedCount -= int64(len(r.pin.retainedSlots))
	}
	if usedCount > r.GetExtentCount()+r.getSpareSlotLimit() {
		r.claimedSlotCount.Add(-1)
		return false
	}
	return true
}
