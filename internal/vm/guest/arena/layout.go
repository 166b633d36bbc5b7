// Package arena provides data structures that live in guest memory. They contain indexes and no
// pointers, so another process can map the same pages at another address and continue. Their
// all-zero representation is the empty state, and constructing a view accesses no memory.
package arena

import "unsafe"

// PageSize is the size of a guest page in bytes.
const PageSize = 4096

const cacheLineSize = 64

// Layout assigns consecutive ranges of guest memory. Equal sequences of calls give equal offsets.
type Layout struct {
	memory []byte
	offset int
}

// NewLayout returns a Layout that starts at offset 0 of memory.
func NewLayout(memory []byte) *Layout { return &Layout{memory: memory} }

// GetMemoryBytes returns the size of the whole memory.
func (l *Layout) GetMemoryBytes() int { return len(l.memory) }

// GetOffset returns the number of bytes that have been assigned.
func (l *Layout) GetOffset() int { return l.offset }

// AlignToPage makes the next allocation start on a page boundary.
func (l *Layout) AlignToPage() { l.align(PageSize) }

// AllocateRemainingPages returns all whole pages that have not been assigned.
func (l *Layout) AllocateRemainingPages() []byte {
	l.AlignToPage()
	return AllocateSlice[byte](l, len(l.memory)-l.offset)
}

func (l *Layout) align(size int) { l.offset = (l.offset + size - 1) / size * size }

// AllocateSlice returns a view of count elements. T must not contain pointers. It panics if the
// memory is too small.
func AllocateSlice[T any](l *Layout, count int) []T {
	var element T
	l.align(cacheLineSize)
	start := l.offset
	l.offset += count * int(unsafe.Sizeof(element))
	data := l.memory[start:l.offset:len(l.memory)]
	return unsafe.Slice((*T)(unsafe.Pointer(unsafe.SliceData(data))), count)
}

// Allocate returns a view of one T, which must not contain pointers.
func Allocate[T any](l *Layout) *T { return unsafe.SliceData(AllocateSlice[T](l, 1)) }
