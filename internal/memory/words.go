package memory

// WordPages is the number of pages in one word of a Bitmap. Bit i of word w is page
// w*WordPages+i.
const WordPages = 64

// GetWordCount returns the number of words.
func (b *Bitmap) GetWordCount() uint32 { return uint32(len(b.words)) }

// GetWord returns the word at index.
func (b *Bitmap) GetWord(index uint32) uint64 { return b.words[index] }

// GetMask returns a word whose bit i is set if the set contains pages[i].
func (b *Bitmap) GetMask(pages []uint32) (mask uint64) {
	for index, page := range pages {
		if b.Contains(page) {
			mask |= 1 << index
		}
	}
	return mask
}

// CopyScores fills scores with the write scores of the pages from first on, as far as they exist.
func (r *Region) CopyScores(first uint32, scores []uint8) {
	r.mu.Lock()
	defer r.mu.Unlock()
	copy(scores, r.history.scores[first:])
}
