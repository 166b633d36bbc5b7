package memory

import (
	"fmt"
	"math/bits"
)

// Span is a set of pages within consecutive words of a Bitmap. Operations on it cost one step per word.
type Span struct {
	FirstWord uint32
	Masks     []uint64
}

// CountPages returns the size of the set.
func (s Span) CountPages() (pageCount int) {
	for _, mask := range s.Masks {
		pageCount += bits.OnesCount64(mask)
	}
	return pageCount
}

// Validate returns an error unless every word and page of s lies in a region of pageCount pages.
func (s Span) Validate(pageCount uint32) error {
	if len(s.Masks) == 0 {
		return fmt.Errorf("span at word %d has no words", s.FirstWord)
	}
	lastWord := uint64(s.FirstWord) + uint64(len(s.Masks)) - 1
	if endPage := lastWord*WordPages + uint64(max(bits.Len64(s.Masks[len(s.Masks)-1]), 1)); endPage > uint64(pageCount) {
		return fmt.Errorf("span ends at page %d, outside a region of %d pages", endPage, pageCount)
	}
	return nil
}

// AppendWordPages appends the pages of mask, which is the word at index, in ascending order.
func AppendWordPages(pages []uint32, index uint32, mask uint64) []uint32 {
	for ; mask != 0; mask &= mask - 1 {
		pages = append(pages, index*WordPages+uint32(bits.TrailingZeros64(mask)))
	}
	return pages
}

// AddSpan inserts the pages of span.
func (b *Bitmap) AddSpan(span Span) {
	for offset, mask := range span.Masks {
		word := &b.words[int(span.FirstWord)+offset]
		b.setCount += bits.OnesCount64(mask &^ *word)
		*word |= mask
	}
}

// RemoveSpan deletes the pages of span.
func (b *Bitmap) RemoveSpan(span Span) {
	for offset, mask := range span.Masks {
		word := &b.words[int(span.FirstWord)+offset]
		b.setCount -= bits.OnesCount64(mask & *word)
		*word &^= mask
	}
}

// TakeSpan removes and returns up to maxWordCount words, from the first word at or after firstWord that has a page.
// The result has no words if there is none.
func (b *Bitmap) TakeSpan(firstWord uint32, maxWordCount int) Span {
	for int(firstWord) < len(b.words) && b.words[firstWord] == 0 {
		firstWord++
	}
	words := b.words[firstWord:]
	span := Span{FirstWord: firstWord, Masks: append([]uint64(nil), words[:min(maxWordCount, len(words))]...)}
	b.RemoveSpan(span)
	return span
}
