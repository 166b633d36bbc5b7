package service

import (
	"bytes"
	"math/bits"

	"github.com/zeebo/xxh3"

	"evac/internal/vm/guest/arena"
)

const (
	storeChunkSize = 64
	// storeBytesPerKey sizes the table of entries.
	storeBytesPerKey = 256
)

// store is a chained hash table of byte strings. Entry indexes start at 1.
type store struct {
	keyCount  *uint32
	allocator *entryAllocator
	buckets   []uint32
	entries   []entry
	pool      *arena.Pool
	buffer    []byte
}

type entryAllocator struct{ freeHead, highestIndex uint32 }

type entry struct {
	data      arena.Queue // The key, then the value.
	keyLength uint32
	next      uint32 // Hash chain, or free list.
}

// newStore returns a view of a store whose key and value together have at most maximumBytes.
func newStore(layout *arena.Layout, maximumBytes int) *store {
	capacityBytes := max(layout.GetMemoryBytes()/64, 160<<10)
	entryCount := capacityBytes / storeBytesPerKey
	return &store{
		keyCount:  arena.Allocate[uint32](layout),
		allocator: arena.Allocate[entryAllocator](layout),
		buckets:   arena.AllocateSlice[uint32](layout, 1<<(bits.Len(uint(entryCount))-1)),
		entries:   arena.AllocateSlice[entry](layout, entryCount+1),
		pool:      arena.NewPool(layout, capacityBytes-entryCount*32, storeChunkSize),
		buffer:    make([]byte, maximumBytes),
	}
}

// findLink returns the link that holds the index of key's entry, or 0 at the end of its chain.
func (s *store) findLink(key []byte) *uint32 {
	link := &s.buckets[xxh3.Hash(key)&uint64(len(s.buckets)-1)]
	for ; *link != 0; link = &s.entries[*link].next {
		if candidate := &s.entries[*link]; int(candidate.keyLength) == len(key) {
			if s.pool.ReadAt(&candidate.data, 0, s.buffer[:len(key)]); bytes.Equal(s.buffer[:len(key)], key) {
				break
			}
		}
	}
	return link
}

func (s *store) hasKey(key []byte) bool { return *s.findLink(key) != 0 }

// getValue returns a copy that is valid until the next call of any method.
func (s *store) getValue(key []byte) ([]byte, bool) {
	index := *s.findLink(key)
	if index == 0 {
		return nil, false
	}
	data := &s.entries[index].data
	value := s.buffer[:data.GetLength()-len(key)]
	s.pool.ReadAt(data, len(key), value)
	return value, true
}

// setValue changes nothing and returns false if the store is full.
func (s *store) setValue(key, value []byte) bool {
	link := s.findLink(key)
	if *link != 0 {
		data := &s.entries[*link].data
		if !s.pool.WriteAt(data, len(key), value) {
			return false
		}
		s.pool.Truncate(data, len(key)+len(value))
		return true
	}
	if len(key)+len(value) > s.pool.GetFreeBytes() || int(*s.keyCount) == len(s.entries)-1 {
		return false
	}
	if *link = s.allocator.freeHead; *link != 0 {
		s.allocator.freeHead = s.entries[*link].next
	} else {
		s.allocator.highestIndex++
		*link = s.allocator.highestIndex
	}
	*s.keyCount++
	added := &s.entries[*link]
	*added = entry{keyLength: uint32(len(key))}
	return s.pool.Append(&added.data, key) && s.pool.Append(&added.data, value)
}

func (s *store) deleteKey(key []byte) bool {
	link := s.findLink(key)
	index := *link
	if index == 0 {
		return false
	}
	deleted := &s.entries[index]
	s.pool.Clear(&deleted.data)
	*link, deleted.next, s.allocator.freeHead = deleted.next, s.allocator.freeHead, index
	*s.keyCount--
	return true
}
