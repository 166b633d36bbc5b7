package memory

import (
	"encoding/binary"
	"fmt"
	"iter"
	"math/bits"
)

// Bitmap is a set of page indexes less than a fixed page count. It is not safe for concurrent
// use. Both operands of a binary operation must have the same page count.
type Bitmap struct {
	words     []uint64
	pageCount uint32
	setCount  int
}

// The first byte of an encoded Bitmap selects the representation.
const (
	encodingGaps  = 1 // One uvarint per page: the number of clear bits before it.
	encodingWords = 2 // Little-endian 64-bit words.
)

// NewBitmap returns an empty set.
func NewBitmap(pageCount uint32) *Bitmap {
	return &Bitmap{words: make([]uint64, (int(pageCount)+63)/64), pageCount: pageCount}
}

// GetCount returns the number of pages in the set, in constant time.
func (b *Bitmap) GetCount() int { return b.setCount }

// Contains reports whether page is in the set.
func (b *Bitmap) Contains(page uint32) bool { return b.words[page/64]&(1<<(page%64)) != 0 }

// Add inserts page.
func (b *Bitmap) Add(page uint32) {
	if !b.Contains(page) {
		b.words[page/64] |= 1 << (page % 64)
		b.setCount++
	}
}

// Remove deletes page.
func (b *Bitmap) Remove(page uint32) {
	if b.Contains(page) {
		b.words[page/64] &^= 1 << (page % 64)
		b.setCount--
	}
}

// Clear deletes every page.
func (b *Bitmap) Clear() {
	if b.setCount > 0 {
		clear(b.words)
		b.setCount = 0
	}
}

// Clone returns an independent copy.
func (b *Bitmap) Clone() *Bitmap {
	return &Bitmap{words: append([]uint64(nil), b.words...), pageCount: b.pageCount, setCount: b.setCount}
}

// CopyFrom replaces the pages by those of other. Unlike Clone, it cannot start a garbage collection.
func (b *Bitmap) CopyFrom(other *Bitmap) {
	copy(b.words, other.words)
	b.setCount = other.setCount
}

// AddAll inserts the pages of other.
func (b *Bitmap) AddAll(other *Bitmap) {
	if other.setCount == 0 {
		return
	}
	for index, word := range other.words {
		if word != 0 {
			b.setCount += bits.OnesCount64(word &^ b.words[index])
			b.words[index] |= word
		}
	}
}

// RemoveAll deletes the pages of other.
func (b *Bitmap) RemoveAll(other *Bitmap) {
	if other.setCount == 0 || b.setCount == 0 {
		return
	}
	for index, word := range other.words {
		if word != 0 {
			b.setCount -= bits.OnesCount64(word & b.words[index])
			b.words[index] &^= word
		}
	}
}

// Intersect deletes the pages that are not in other.
func (b *Bitmap) Intersect(other *Bitmap) {
	for index, word := range other.words {
		b.words[index] &= word
	}
	b.updateCount()
}

// CountCommon returns the size of the intersection with other.
func (b *Bitmap) CountCommon(other *Bitmap) int {
	if other.setCount == 0 || b.setCount == 0 {
		return 0
	}
	count := 0
	for index, word := range other.words {
		count += bits.OnesCount64(word & b.words[index])
	}
	return count
}

// IterateAll yields the pages in ascending order. The loop body may remove the yielded page.
func (b *Bitmap) IterateAll() iter.Seq[uint32] { return b.IterateRange(0, b.pageCount) }

// IterateRange is IterateAll for the pages in [first, end).
func (b *Bitmap) IterateRange(first, end uint32) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		mask := ^uint64(0) << (first % 64)
		for index := first / 64; index*64 < min(end, b.pageCount); index++ {
			for word := b.words[index] & mask; word != 0; word &= word - 1 {
				page := index*64 + uint32(bits.TrailingZeros64(word))
				if page >= end || !yield(page) {
					return
				}
			}
			mask = ^uint64(0)
		}
	}
}

// setRange sets the bits of [first, end) without updating setCount, so that goroutines can fill
// disjoint words concurrently. The caller must then call updateCount.
func (b *Bitmap) setRange(first, end uint32) {
	for first < end {
		length := min(64-first%64, end-first)
		b.words[first/64] |= ^uint64(0) >> (64 - length) << (first % 64)
		first += length
	}
}

func (b *Bitmap) updateCount() {
	count := 0
	for _, word := range b.words {
		count += bits.OnesCount64(word)
	}
	b.setCount = count
}

// Encode returns the set as gaps if it is sparse, and otherwise as words.
func (b *Bitmap) Encode() []byte {
	if b.setCount <= len(b.words) {
		data := append(make([]byte, 0, 1+2*b.setCount), encodingGaps)
		next := uint32(0)
		for page := range b.IterateAll() {
			data = binary.AppendUvarint(data, uint64(page-next))
			next = page + 1
		}
		return data
	}
	data := append(make([]byte, 0, 1+8*len(b.words)), encodingWords)
	for _, word := range b.words {
		data = binary.LittleEndian.AppendUint64(data, word)
	}
	return data
}

// DecodeBitmap is the inverse of Encode. It rejects page indexes of pageCount or more.
func DecodeBitmap(data []byte, pageCount uint32) (*Bitmap, error) {
	b := NewBitmap(pageCount)
	if err := b.Decode(data); err != nil {
		return nil, err
	}
	return b, nil
}

// Decode is DecodeBitmap into b, whose pages are undefined after an error.
func (b *Bitmap) Decode(data []byte) error {
	pageCount := b.pageCount
	if len(data) == 0 {
		return fmt.Errorf("bitmap of %d pages has no encoding byte", pageCount)
	}
	clear(b.words)
	b.setCount = 0
	encoding, data := data[0], data[1:]
	switch encoding {
	case encodingGaps:
		for next := uint64(0); len(data) > 0; {
			gap, length := binary.Uvarint(data)
			if length <= 0 || gap >= uint64(pageCount)-next {
				return fmt.Errorf("bitmap gap %d after page %d is invalid for %d pages", gap, next, pageCount)
			}
			b.Add(uint32(next + gap))
			next, data = next+gap+1, data[length:]
		}
	case encodingWords:
		if len(data) != 8*len(b.words) {
			return fmt.Errorf("bitmap has %d bytes, expected %d", len(data), 8*len(b.words))
		}
		for index := range b.words {
			b.words[index] = binary.LittleEndian.Uint64(data[8*index:])
		}
		if pageCount%64 != 0 && b.words[len(b.words)-1]>>(pageCount%64) != 0 {
			return fmt.Errorf("bitmap contains a page index of %d or more", pageCount)
		}
		b.updateCount()
	default:
		return fmt.Errorf("bitmap encoding %d is unknown", encoding)
	}
	return nil
}
