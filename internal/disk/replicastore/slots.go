package replicastore

import (
	"sync"

	"github.com/bits-and-blooms/bitset"
)

// slotID is 1 + the position of a slot in its data file * the number of data files + the number of that file.
type slotID uint32

const (
	noSlot slotID = 0
	// slotBytes is the size of an entry page and the blocks of its extent.
	slotBytes = BlockSize + ExtentBytes
)

// locateSlot returns the number of the data file and the position in it.
func (s slotID) locateSlot(fileCount int) (file int, position uint) {
	return int(s-1) % fileCount, uint(s-1) / uint(fileCount)
}

func newSlotID(file int, position uint, fileCount int) slotID {
	return slotID(1 + position*uint(fileCount) + uint(file))
}

// slotAllocator tracks the used slots of a replica's data files. It is safe for concurrent use.
type slotAllocator struct {
	mu    sync.Mutex
	files []slotSet
}

func (a *slotAllocator) countUsedSlots() (count int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for index := range a.files {
		count += int64(a.files[index].used.Count())
	}
	return count
}

type slotSet struct {
	used bitset.BitSet
	// No slot before firstFree is free.
	firstFree uint
}

// allocateSlot spreads consecutive extents over the files, because writes to one file exclude each other.
func (a *slotAllocator) allocateSlot(extent int64) slotID {
	a.mu.Lock()
	defer a.mu.Unlock()
	file := int(extent) % len(a.files)
	set := &a.files[file]
	position, isFound := set.used.NextClear(set.firstFree)
	if !isFound {
		position = set.used.Len()
	}
	set.used.Set(position)
	set.firstFree = position + 1
	return newSlotID(file, position, len(a.files))
}

// canReuseSlot reports whether allocateSlot may return slot for extent. A replica of format version 1
// begins with all its slots in the first file.
func (a *slotAllocator) canReuseSlot(slot slotID, extent int64) bool {
	file, _ := slot.locateSlot(len(a.files))
	return file == int(extent)%len(a.files)
}

// reserveSlot marks slot as used. It ignores noSlot.
func (a *slotAllocator) reserveSlot(slot slotID) {
	if slot == noSlot {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	file, position := slot.locateSlot(len(a.files))
	a.files[file].used.Set(position)
}

// freeSlot requires that neither the stored table nor a journal record that would be replayed refers to slot.
func (a *slotAllocator) freeSlot(slot slotID) {
	a.mu.Lock()
	defer a.mu.Unlock()
	file, position := slot.locateSlot(len(a.files))
	a.files[file].used.Clear(position)
	a.files[file].firstFree = min(a.files[file].firstFree, position)
}

// retiredSlot is a slot that becomes free with the next table commit.
type retiredSlot struct {
	slot slotID
	// returnsSpace punches a hole in the file. Other slots keep their space for the next write.
	returnsSpace bool
}
