package coverage

import (
	"errors"
	"maps"
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/format/wire"
)

const (
	testBlockCount = 6
	testStampCount = 9
)

// makeStamp spreads the numbers over several epochs.
func makeStamp(number int) (stamp diskrecord.Stamp) {
	for range number / 4 {
		stamp.Epoch++
	}
	stamp.Sequence = uint64(number % 4)
	return stamp
}

func makeInterval(after, through int) Interval {
	return Interval{After: makeStamp(after), Through: makeStamp(through)}
}

type pair struct {
	block int64
	stamp int
}

// referenceSet is a Set as a list of its pairs.
type referenceSet map[pair]bool

func listPairs(set Set) referenceSet {
	pairs := referenceSet{}
	for block := range int64(testBlockCount) {
		for stamp := 1; stamp <= testStampCount; stamp++ {
			if set.GetStamps(block).HasStamp(makeStamp(stamp)) {
				pairs[pair{block, stamp}] = true
			}
		}
	}
	return pairs
}

func drawRectangle(t *rapid.T) (Set, referenceSet) {
	first, end := rapid.Int64Range(0, testBlockCount).Draw(t, "first"), rapid.Int64Range(0, testBlockCount).Draw(t, "end")
	after, through := rapid.IntRange(0, testStampCount).Draw(t, "after"), rapid.IntRange(0, testStampCount).Draw(t, "through")
	pairs := referenceSet{}
	for block := first; block < end; block++ {
		for stamp := after + 1; stamp <= through; stamp++ {
			pairs[pair{block, stamp}] = true
		}
	}
	return NewSet(first, end, makeInterval(after, through)), pairs
}

func drawSet(t *rapid.T) (set Set, pairs referenceSet) {
	pairs = referenceSet{}
	for range rapid.IntRange(0, 12).Draw(t, "rectangle count") {
		added, addedPairs := drawRectangle(t)
		set = set.Union(added)
		maps.Copy(pairs, addedPairs)
	}
	return set, pairs
}

func TestSetOperationsMatchReference(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		left, leftPairs := drawSet(t)
		right, rightPairs := drawSet(t)
		first, end := rapid.Int64Range(0, testBlockCount).Draw(t, "first"), rapid.Int64Range(0, testBlockCount).Draw(t, "end")
		for name, operation := range map[string]struct {
			result     Set
			isExpected func(pair) bool
		}{
			"Union":        {left.Union(right), func(p pair) bool { return leftPairs[p] || rightPairs[p] }},
			"Intersect":    {left.Intersect(right), func(p pair) bool { return leftPairs[p] && rightPairs[p] }},
			"Subtract":     {left.Subtract(right), func(p pair) bool { return leftPairs[p] && !rightPairs[p] }},
			"SelectBlocks": {left.SelectBlocks(first, end), func(p pair) bool { return leftPairs[p] && first <= p.block && p.block < end }},
			"operand":      {left, func(p pair) bool { return leftPairs[p] }},
		} {
			expected := listPairs(NewDiskSet(Interval{Through: MaxStamp}))
			maps.DeleteFunc(expected, func(p pair, _ bool) bool { return !operation.isExpected(p) })
			if err := operation.result.Validate(); err != nil || !maps.Equal(listPairs(operation.result), expected) {
				t.Fatalf("%s of %v and %v is %v (%v), expected the pairs %v", name, left, right, operation.result, err, expected)
			}
		}
		if !reflect.DeepEqual(left.Union(right), right.Subtract(left).Union(left)) {
			t.Fatalf("the union of %v and %v has two representations", left, right)
		}
	})
}

// modelCopy is a copy of a disk whose values are their stamps.
type modelCopy struct {
	coverage Coverage
	blocks   [testBlockCount]BlockVersion
}

// history has the blocks that each stamp has written.
type history [testStampCount + 1][testBlockCount]bool

func (h *history) getValue(block int64, commitPoint int) diskrecord.Stamp {
	for commitPoint > 0 && !h[commitPoint][block] {
		commitPoint--
	}
	return makeStamp(commitPoint)
}

func (c *modelCopy) applyEntry(writes *history, stamp int) {
	c.coverage = c.coverage.AddEntry(makeInterval(stamp-1, stamp))
	for block, isWritten := range writes[stamp] {
		if written := (BlockVersion{Stamp: makeStamp(stamp)}); isWritten && c.blocks[block].IsReplacedBy(written, nil) {
			c.blocks[block] = written
		}
	}
}

func (c *modelCopy) fillBlock(source modelCopy, block int64) {
	covered := source.coverage.GetCovered().GetStamps(block)
	if c.blocks[block].IsReplacedBy(source.blocks[block], covered) {
		c.blocks[block] = source.blocks[block]
	}
	c.coverage = c.coverage.Fill(Set{}.AppendRegion(block, block+1, source.blocks[block].GetUsableStamps(covered)))
}

func (c *modelCopy) requireProofsAreTrue(t *rapid.T, writes *history) {
	if err := c.coverage.Validate(); err != nil {
		t.Fatal(err)
	}
	for block, version := range c.blocks {
		for commitPoint := range testStampCount + 1 {
			isServed := !version.IsLost && !makeStamp(commitPoint).IsBefore(version.Stamp) &&
				c.coverage.HasProof(int64(block), version.Stamp, makeStamp(commitPoint))
			if expected := writes.getValue(int64(block), commitPoint); isServed && version.Stamp != expected {
				t.Fatalf("block %d has a proof for %s at commit point %d, expected the value %s", block, version.Stamp, commitPoint, expected)
			}
		}
	}
}

func TestProofsHoldAfterEntriesMergesAndDamage(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		writes := rapid.Make[history]().Draw(t, "history")
		var copies [3]modelCopy
		drawCopy := func(t *rapid.T) *modelCopy { return &copies[rapid.IntRange(0, len(copies)-1).Draw(t, "copy")] }
		stamps, blocks := rapid.IntRange(1, testStampCount), rapid.Int64Range(0, testBlockCount-1)
		previous := copies
		t.Repeat(map[string]func(*rapid.T){
			"apply": func(t *rapid.T) { drawCopy(t).applyEntry(&writes, stamps.Draw(t, "stamp")) },
			"fill":  func(t *rapid.T) { drawCopy(t).fillBlock(*drawCopy(t), blocks.Draw(t, "block")) },
			"advance": func(t *rapid.T) {
				c := drawCopy(t)
				c.coverage = c.coverage.Advance(makeStamp(stamps.Draw(t, "stamp")))
			},
			"damage": func(t *rapid.T) {
				version := &drawCopy(t).blocks[blocks.Draw(t, "block")]
				if bound := makeStamp(stamps.Draw(t, "bound")); version.Stamp.IsBefore(bound) {
					version.Stamp = bound
				}
				version.IsLost = true
			},
			"": func(t *rapid.T) {
				for index, c := range copies {
					if c.requireProofsAreTrue(t, &writes); !c.coverage.Includes(previous[index].coverage) {
						t.Fatalf("coverage %v has lost a part of %v", c.coverage, previous[index].coverage)
					}
				}
				previous = copies
			},
		})
	})
}

func TestCopiesThatTogetherHaveEveryEntryMergeIntoTheCurrentDisk(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		writes := rapid.Make[history]().Draw(t, "history")
		var copies [3]modelCopy
		for _, stamp := range rapid.Permutation([]int{1, 2, 3, 4, 5, 6, 7, 8, 9}).Draw(t, "order") {
			copies[rapid.IntRange(0, len(copies)-1).Draw(t, "copy")].applyEntry(&writes, stamp)
		}
		var union Coverage
		merged := modelCopy{coverage: Coverage{}.Advance(makeStamp(testStampCount))}
		for _, source := range copies {
			union = union.Merge(source.coverage)
			for block := range int64(testBlockCount) {
				merged.fillBlock(source, block)
			}
		}
		if !union.HasAllThrough(makeStamp(testStampCount)) || union.CountHoles() != 0 {
			t.Fatalf("merged coverage is %v, expected no hole", union)
		}
		for block, version := range merged.blocks {
			if version.Stamp != writes.getValue(int64(block), testStampCount) || !merged.coverage.HasProof(int64(block), version.Stamp, makeStamp(testStampCount)) {
				t.Fatalf("block %d has version %v and coverage %v, expected the current value with a proof", block, version, merged.coverage)
			}
		}
	})
}

func TestLostBlockYieldsOnlyToAValueProvenUpToItsBound(t *testing.T) {
	lost := BlockVersion{Stamp: makeStamp(6), IsLost: true}
	for _, test := range []struct {
		name       string
		offered    BlockVersion
		covered    Intervals
		isExpected bool
	}{
		{"later value", BlockVersion{Stamp: makeStamp(7)}, nil, true},
		{"value at the bound", BlockVersion{Stamp: makeStamp(6)}, nil, true},
		{"earlier value with a proof", BlockVersion{Stamp: makeStamp(2)}, Intervals{makeInterval(2, 6)}, true},
		{"proof that ends early", BlockVersion{Stamp: makeStamp(2)}, Intervals{makeInterval(0, 5)}, false},
		{"proof with a hole", BlockVersion{Stamp: makeStamp(2)}, Intervals{makeInterval(0, 3), makeInterval(4, 9)}, false},
		{"lost value", BlockVersion{Stamp: makeStamp(7), IsLost: true}, Intervals{makeInterval(0, 9)}, false},
	} {
		if actual := lost.IsReplacedBy(test.offered, test.covered); actual != test.isExpected {
			t.Errorf("%s: IsReplacedBy is %t, expected %t", test.name, actual, test.isExpected)
		}
	}
}

func FuzzDecodedCoverageIsRejectedOrUsable(f *testing.F) {
	f.Add(wire.Encode(Coverage{}.AddEntry(makeInterval(2, 3)).AddEntry(makeInterval(5, 6)).Fill(NewSet(3, 9, makeInterval(1, 4)))))
	f.Add(wire.Encode(Coverage{Holes: Set{{First: 4, End: 2}}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		decoded, err := wire.Decode[Coverage](encoded)
		if err != nil || errors.Is(decoded.Validate(), ErrInvalid) {
			return
		}
		merged := Coverage{}.Merge(decoded)
		if err := merged.Validate(); err != nil || !merged.Includes(decoded) || !decoded.Includes(merged) {
			t.Fatalf("the merge of %v into an empty copy is %v (%v)", decoded, merged, err)
		}
	})
}
