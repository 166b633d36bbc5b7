package workload

import "math"

// sampler draws ranks from the working set, which is a window of consecutive non-zero ranks that
// wraps around. Each popularity index owns one residue modulo the window size, so moving the
// window by one replaces one page and leaves the popularity of the others unchanged.
type sampler struct {
	nonZeroCount uint64
	residues     permutation
	zipf         zipf
}

func newSampler(c *content, load Load, memoryPageCount int) sampler {
	size := min(max(uint64(math.Round(load.WorkingSet*float64(memoryPageCount))), 1), c.nonZeroCount)
	return sampler{nonZeroCount: c.nonZeroCount, residues: newPermutation(size, ^c.key), zipf: newZipf(size, load.DirtySkew)}
}

// drawRank requires nonZeroCount > 0.
func (s *sampler) drawRank(random *generator, windowStart uint64) uint64 {
	size := s.residues.size
	residue := s.residues.permuteIndex(s.zipf.drawIndex(random))
	return (windowStart + (residue+size-windowStart%size)%size) % s.nonZeroCount
}

// zipf draws index k from [0, count) with a probability proportional to (k+1)^-exponent, by
// rejection-inversion (Hörmann and Derflinger, 1996). Unlike rand.Zipf it allows exponents up to 1.
type zipf struct {
	count                        uint64
	exponent                     float64
	lowIntegral, highIntegral    float64
	unconditionalAcceptanceLimit float64
}

func newZipf(count uint64, exponent float64) zipf {
	z := zipf{count: count, exponent: exponent}
	z.lowIntegral, z.highIntegral = z.integrateDensity(1.5)-1, z.integrateDensity(float64(count)+0.5)
	z.unconditionalAcceptanceLimit = 2 - z.invertIntegral(z.integrateDensity(2.5)-math.Pow(2, -exponent))
	return z
}

func (z *zipf) drawIndex(random *generator) uint64 {
	if z.exponent == 0 {
		return random.generateWord() % z.count
	}
	for {
		area := z.highIntegral + random.generateFraction()*(z.lowIntegral-z.highIntegral)
		position := z.invertIntegral(area)
		nearest := min(max(math.Round(position), 1), float64(z.count))
		if nearest-position <= z.unconditionalAcceptanceLimit ||
			area >= z.integrateDensity(nearest+0.5)-math.Pow(nearest, -z.exponent) {
			return uint64(nearest) - 1
		}
	}
}

// integrateDensity returns the integral of x^-exponent from 1 to position.
func (z *zipf) integrateDensity(position float64) float64 {
	if z.exponent == 1 {
		return math.Log(position)
	}
	return math.Expm1((1-z.exponent)*math.Log(position)) / (1 - z.exponent)
}

func (z *zipf) invertIntegral(area float64) float64 {
	if z.exponent == 1 {
		return math.Exp(area)
	}
	return math.Exp(math.Log1p(max(area*(1-z.exponent), -1)) / (1 - z.exponent))
}
