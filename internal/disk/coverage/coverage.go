package coverage

import (
	"fmt"

	"evac/internal/cluster/ownership/diskrecord"
)

// Coverage is the writes that a copy has. The zero value is that of a new copy.
type Coverage struct {
	// Applied is a committed stamp. The copy has every write up to it, except in Holes.
	Applied diskrecord.Stamp `cbor:"1,keyasint,omitzero"`
	// Holes has no stamp after Applied.
	Holes Set `cbor:"2,keyasint,omitempty"`
}

// GetCovered returns the pairs that the copy covers.
func (c Coverage) GetCovered() Set { return NewDiskSet(Interval{Through: c.Applied}).Subtract(c.Holes) }

// GetMissing returns the pairs with a stamp up to through that the copy does not cover.
func (c Coverage) GetMissing(through diskrecord.Stamp) Set {
	return c.Advance(through).Holes.Intersect(NewDiskSet(Interval{Through: through}))
}

// Advance raises Applied to the committed stamp commitPoint. The writes in between become a hole.
func (c Coverage) Advance(commitPoint diskrecord.Stamp) Coverage {
	if !c.Applied.IsBefore(commitPoint) {
		return c
	}
	return Coverage{Applied: commitPoint, Holes: c.Holes.Union(NewDiskSet(Interval{After: c.Applied, Through: commitPoint}))}
}

// AddEntry returns the coverage after the committed log entry whose predecessor is entry.After and whose stamp is entry.Through.
func (c Coverage) AddEntry(entry Interval) Coverage {
	if c = c.Advance(entry.After); c.Applied == entry.After {
		return Coverage{Applied: entry.Through, Holes: c.Holes}
	}
	return c.Advance(entry.Through).Fill(NewDiskSet(entry))
}

// Fill removes covered from the holes. It leaves Applied unchanged.
func (c Coverage) Fill(covered Set) Coverage {
	return Coverage{Applied: c.Applied, Holes: c.Holes.Subtract(covered)}
}

// Merge returns the coverage of a copy that has the later version of each block of the two copies.
func (c Coverage) Merge(other Coverage) Coverage {
	return c.Advance(other.Applied).Fill(other.GetCovered())
}

// HasProof reports whether no write to block is missing after its stamp and up to commitPoint.
func (c Coverage) HasProof(block int64, stamp, commitPoint diskrecord.Stamp) bool {
	required := Interval{After: stamp, Through: commitPoint}
	return required.IsEmpty() || !c.Applied.IsBefore(commitPoint) && !c.Holes.GetStamps(block).HasOverlap(required)
}

// HasInterval reports whether the copy has the writes of interval to every block.
func (c Coverage) HasInterval(interval Interval) bool {
	if interval.IsEmpty() {
		return true
	}
	for _, region := range c.Holes {
		if region.Stamps.HasOverlap(interval) {
			return false
		}
	}
	return !c.Applied.IsBefore(interval.Through)
}

// HasAllThrough reports whether the copy has every write up to through.
func (c Coverage) HasAllThrough(through diskrecord.Stamp) bool {
	return c.HasInterval(Interval{Through: through})
}

// Includes reports whether c has every write that other has.
func (c Coverage) Includes(other Coverage) bool {
	return len(other.GetCovered().Subtract(c.GetCovered())) == 0
}

// CountHoles returns the highest number of separate intervals that one block lacks.
func (c Coverage) CountHoles() (holeCount int) {
	for _, region := range c.Holes {
		holeCount = max(holeCount, len(region.Stamps))
	}
	return holeCount
}

// Validate returns ErrInvalid unless a decoded c is in its canonical form. The other methods require that form.
func (c Coverage) Validate() error {
	if err := c.Holes.Validate(); err != nil {
		return err
	}
	for _, region := range c.Holes {
		if last := region.Stamps[len(region.Stamps)-1]; c.Applied.IsBefore(last.Through) {
			return fmt.Errorf("hole %s of block %d ends after the applied stamp %s: %w", last, region.First, c.Applied, ErrInvalid)
		}
	}
	return nil
}
