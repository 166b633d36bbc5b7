package simulation

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"time"

	"evac/internal/memory"
)

const (
	// A partial write changes one of chunkCount ranges of chunkBytes.
	chunkBytes = 384
	chunkCount = memory.PageSize / chunkBytes
	// rankStride is a prime above any page count, so that it scatters consecutive ranks over all pages.
	rankStride = 2654435761
)

// WritePattern gives a guest the memory of a drill's guest: a tenth is zero, a third of the rest compresses by 3:1, and
// writes follow a Zipf distribution. The zero value writes random pages. It must be set before the boot.
type WritePattern struct {
	// WorkingSet is the fraction of the memory that is written. It moves by DriftPerMinute of the memory.
	WorkingSet, DriftPerMinute float64
	// Skew is the exponent of the distribution, and must not be 1.
	Skew float64
	// IsPartial makes each write change chunkBytes of its page.
	IsPartial bool
}

// countInitialPages returns how many pages the boot writes.
func (p WritePattern) countInitialPages(pageCount int) int {
	if p.WorkingSet == 0 {
		return pageCount * 3 / 4
	}
	return pageCount * 9 / 10
}

// drawPage takes the time since the boot.
func (p WritePattern) drawPage(random *rand.Rand, pageCount int, age time.Duration) int {
	if p.WorkingSet == 0 {
		return random.IntN(pageCount)
	}
	size, power := max(int(p.WorkingSet*float64(pageCount)), 1), 1-p.Skew
	low, high := math.Pow(0.5, power), math.Pow(float64(size)+0.5, power)
	popularity := int(math.Round(math.Pow(low+random.Float64()*(high-low), 1/power)))
	start := int(p.DriftPerMinute * age.Minutes() * float64(pageCount))
	rank := start + (popularity*rankStride+size-start%size)%size
	return rank * rankStride % p.countInitialPages(pageCount)
}

// fillPage writes the data of page at a positive version into content, which is zero.
func (p WritePattern) fillPage(content, noise []byte, bootID uint64, page int, version uint32) {
	getNoise := func(version uint32) []byte {
		return noise[(page*memory.PageSize+int(version)*7919)%(len(noise)-memory.PageSize):]
	}
	wholeVersion := version
	if p.IsPartial {
		wholeVersion = 1
	}
	if copy(content, getNoise(wholeVersion)); p.WorkingSet > 0 && page%3 == 0 {
		clear(content[memory.PageSize/3:])
	}
	for later := max(version, wholeVersion+chunkCount) - chunkCount + 1; later <= version; later++ {
		copy(content[(page+int(later))%chunkCount*chunkBytes:][:chunkBytes], getNoise(later))
	}
	binary.BigEndian.PutUint64(content, bootID)
	binary.BigEndian.PutUint32(content[8:], uint32(page))
	binary.BigEndian.PutUint32(content[12:], wholeVersion)
}
