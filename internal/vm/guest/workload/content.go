package workload

import (
	"math"
	"math/bits"

	"evac/internal/vm/guest/arena"
)

const (
	wordsPerPage = arena.PageSize / 8
	// A compressible page consists of records that start with random words and end with a filler.
	wordsPerRecord       = 32
	randomWordsPerRecord = 10
)

type page [wordsPerPage]uint64

// generator is the state of a wyrand pseudorandom number generator.
type generator uint64

const generatorIncrement = 0xa0761d6478bd642f

func (g *generator) generateWord() uint64 {
	*g += generatorIncrement
	return mixWord(uint64(*g))
}

// generateFraction returns a number in [0, 1).
func (g *generator) generateFraction() float64 { return float64(g.generateWord()>>11) / (1 << 53) }

func mixWord(value uint64) uint64 {
	high, low := bits.Mul64(value, value^0xe7037ed1a0b428db)
	return high ^ low
}

// content maps ranks to pages and to their data. A rank is an index into a pseudorandom
// permutation of the workload's pages. Ranks below nonZeroCount are non-zero, and the compressible
// ones are spread evenly among them.
type content struct {
	key               uint64
	order             permutation
	nonZeroCount      uint64
	compressibleCount uint64
}

func newContent(options Options, key uint64, memoryPageCount, workloadPageCount int) content {
	c := content{key: key, order: newPermutation(uint64(workloadPageCount), key)}
	if nonZero := options.Compressible + options.Random; nonZero > 0 {
		c.nonZeroCount = min(uint64(math.Round(nonZero*float64(memoryPageCount))), uint64(workloadPageCount))
		c.compressibleCount = uint64(math.Round(options.Compressible / nonZero * float64(c.nonZeroCount)))
	}
	return c
}

func (c *content) createGenerator(rank, version uint64) generator {
	return generator(mixWord(mixWord(c.key+rank*generatorIncrement) + version*generatorIncrement))
}

// getFirstWord returns the first word that generatePage writes.
func (c *content) getFirstWord(rank, version uint64) uint64 {
	random := c.createGenerator(rank, version)
	return random.generateWord()
}

// generatePage writes the data of a non-zero rank at a version from 1 on.
func (c *content) generatePage(target *page, rank, version uint64) {
	state := uint64(c.createGenerator(rank, version))
	if rank*c.compressibleCount%c.nonZeroCount >= c.compressibleCount {
		for index := 0; index < wordsPerPage; index += 2 {
			target[index] = mixWord(state + generatorIncrement)
			state += 2 * generatorIncrement % (1 << 64)
			target[index+1] = mixWord(state)
		}
		return
	}
	filler := mixWord(state)
	for start := 0; start < wordsPerPage; start += wordsPerRecord {
		record := (*[wordsPerRecord]uint64)(target[start:])
		for index := range randomWordsPerRecord {
			state += generatorIncrement
			record[index] = mixWord(state)
		}
		for index := randomWordsPerRecord; index < wordsPerRecord; index += 2 {
			record[index], record[index+1] = filler, filler
		}
	}
}

// permutation is a keyed bijection on [0, size).
type permutation struct {
	size, mask, key uint64
	shift           int
}

func newPermutation(size, key uint64) permutation {
	width := bits.Len64(max(size, 1) - 1)
	return permutation{size: size, mask: 1<<width - 1, key: key, shift: width/2 + 1}
}

// permuteIndex applies a bijection on [0, mask] until the result is below size (cycle walking).
func (p *permutation) permuteIndex(index uint64) uint64 {
	for {
		for round := range 3 {
			index = (index*0x9e3779b97f4a7c15 + p.key>>(16*round)) & p.mask
			index ^= index >> p.shift
		}
		if index < p.size {
			return index
		}
	}
}
