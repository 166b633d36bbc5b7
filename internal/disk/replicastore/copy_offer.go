package replicastore

import (
	"cmp"
	"fmt"

	"evac/internal/base/bufferpool"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/coverage"
)

const (
	// MaxOfferBytes bounds FillRequest.MaxBytes.
	MaxOfferBytes = 4 << 20
	// maxOfferExtentCount bounds the entry pages that one offer reads.
	maxOfferExtentCount = 256
)

// FillRequest asks a source for the writes that a copy lacks in some extents.
type FillRequest struct {
	// Missing has, for each requested block, a first stamp and every later one that the copy lacks, up to coverage.MaxStamp.
	Missing coverage.Set `cbor:"1,keyasint,omitempty"`
	// CommitPoint is a committed stamp.
	CommitPoint diskrecord.Stamp `cbor:"2,keyasint,omitzero"`
	// MaxBytes is the amount of data after which the source ends its offer at the next extent boundary.
	MaxBytes int64 `cbor:"3,keyasint,omitempty"`
	// BranchID is that of the copy. A copy in another branch returns ErrOtherBranch.
	BranchID uint64 `cbor:"30,keyasint,omitempty"`
}

// Offer answers a FillRequest for the blocks before End. Each of its values is committed and intact.
type Offer struct {
	// End is a multiple of ExtentBlockCount after the first requested block, or coverage.EndOfDisk.
	End int64 `cbor:"1,keyasint"`
	// Covered is the part of the request's Missing that a copy has once it has merged the values.
	Covered coverage.Set `cbor:"2,keyasint,omitempty"`
	// Discards are whole extents, in ascending order.
	Discards []BlockRange `cbor:"3,keyasint,omitempty"`
	// SizeBytes is that of the source. No covered write is beyond it.
	SizeBytes int64 `cbor:"4,keyasint"`
	// Blocks are in ascending order of index, and outside Discards. They are encoded by AppendBlocks.
	Blocks []Block `cbor:"-"`
	// Buffers are the pooled ones that hold the data of Blocks.
	Buffers []*bufferpool.Buffer `cbor:"-"`
}

// ReleaseData may follow the last use of the data of o.Blocks, at most once.
func (o Offer) ReleaseData() {
	for _, buffer := range o.Buffers {
		buffer.Release()
	}
}

// Validate returns an error unless a source can answer r.
func (r FillRequest) Validate() error {
	if len(r.Missing) == 0 || r.MaxBytes <= 0 || r.MaxBytes > MaxOfferBytes {
		return fmt.Errorf("fill request has %d regions and a limit of %d bytes, expected at least one region and 1 to %d bytes: %w",
			len(r.Missing), r.MaxBytes, MaxOfferBytes, ErrInvalidArgument)
	}
	return r.Missing.Validate()
}

// GetExtentBounds returns the first requested extent, and the end of the requested extents of a disk of sizeBytes.
func (r FillRequest) GetExtentBounds(sizeBytes int64) (first, end int64) {
	return r.Missing[0].First / ExtentBlockCount, countExtents(min(r.Missing[len(r.Missing)-1].End, sizeBytes/BlockSize))
}

// isNeeded reports whether the answer depends on a block of the source. The stamp of a lost one is only a bound.
func (r FillRequest) isNeeded(block Block) bool {
	stamps := r.Missing.GetStamps(block.Index)
	return stamps.HasStamp(block.Stamp) || !block.IsIntact() && stamps.HasOverlap(coverage.Interval{Through: block.Stamp})
}

// OfferBuilder is the source's side of the merge rule, for any kind of source.
type OfferBuilder struct {
	request FillRequest
	offer   Offer
	// lost has the stamps up to the bound of each block that the source cannot supply.
	lost                   coverage.Set
	dataBytes, extentCount int64
}

// NewOfferBuilder takes a valid request.
func NewOfferBuilder(request FillRequest, sizeBytes int64) *OfferBuilder {
	return &OfferBuilder{request: request, offer: Offer{SizeBytes: sizeBytes}}
}

// AddExtent takes at least the needed blocks of the next extent, in ascending order. It copies their data.
func (b *OfferBuilder) AddExtent(blocks []Block) {
	values, previousBytes := make([]Block, 0, len(blocks)), b.dataBytes
	for _, block := range blocks {
		switch {
		case !b.request.isNeeded(block):
		case block.IsIntact():
			values, b.dataBytes = append(values, block), b.dataBytes+int64(len(block.Data))
		default:
			b.lost = b.lost.AppendRegion(block.Index, block.Index+1, coverage.Intervals{{Through: block.Stamp}})
		}
	}
	if isWholeDiscard(values) {
		b.addDiscard(values[0].Index/ExtentBlockCount, values[0].Stamp)
	} else {
		storage := bufferpool.Acquire(int(b.dataBytes - previousBytes))
		b.offer.Blocks, b.offer.Buffers = appendBlockCopies(b.offer.Blocks, values, storage.Bytes[:0]), append(b.offer.Buffers, storage)
	}
	b.extentCount++
}

func isWholeDiscard(values []Block) bool {
	for _, block := range values {
		if len(block.Data) > 0 || block.Stamp != values[0].Stamp {
			return false
		}
	}
	return len(values) == ExtentBlockCount
}

func (b *OfferBuilder) addDiscard(extent int64, stamp diskrecord.Stamp) {
	b.offer.Discards = appendRange(b.offer.Discards, BlockRange{First: extent * ExtentBlockCount, Count: ExtentBlockCount, Stamp: stamp})
}

// IsFull reports whether the offer must end before the next extent.
func (b *OfferBuilder) IsFull() bool {
	isMessageFull := len(b.offer.Blocks)+ExtentBlockCount > MaxBlockCount || len(b.offer.Discards) == MaxRangeCount
	return isMessageFull || b.dataBytes >= b.request.MaxBytes || b.extentCount >= maxOfferExtentCount
}

// BuildOffer takes the extent before which every needed block has been added, and the coverage of the source before it read them.
func (b *OfferBuilder) BuildOffer(endExtent int64, source coverage.Coverage) Offer {
	b.offer.End = endExtent * ExtentBlockCount
	if _, requestedEnd := b.request.GetExtentBounds(b.offer.SizeBytes); endExtent >= requestedEnd {
		b.offer.End = coverage.EndOfDisk
	}
	b.offer.Covered = source.GetCovered().Subtract(b.lost).Intersect(b.request.Missing.SelectBlocks(0, b.offer.End))
	return b.offer
}

// ReadOffer answers the request of another copy. It needs no write, and includes the pending entries that the request proves committed.
func (c *Copy) ReadOffer(request FillRequest) (Offer, error) {
	if err := cmp.Or(request.Validate(), c.ValidateBranch(request.BranchID)); err != nil {
		return Offer{}, err
	}
	view, buffer := c.getCommittedView(request.CommitPoint), acquireSlotBuffer()
	defer buffer.releaseBuffer()
	builder := NewOfferBuilder(request, c.GetSizeBytes())
	extent, end := request.GetExtentBounds(builder.offer.SizeBytes)
	for ; extent < end && !builder.IsFull(); extent++ {
		entryExtent := min(view.findEntryExtent(extent), end)
		var value row
		if extent, value = view.findRow(extent, entryExtent, request.mayNeedExtent); extent == end {
			break
		}
		if extent < entryExtent && value.isZero() {
			builder.addDiscard(extent, value.Stamp)
			continue
		}
		blocks, err := view.readExtent(extent, buffer, request.isNeeded)
		if err != nil {
			return Offer{}, err
		}
		builder.AddExtent(blocks)
	}
	return builder.BuildOffer(extent, view.coverage), cmp.Or(c.replica.getError(), c.ValidateBranch(request.BranchID))
}

func (r FillRequest) mayNeedExtent(extent int64, value row) bool {
	missing := r.Missing.SelectBlocks(extent*ExtentBlockCount, (extent+1)*ExtentBlockCount)
	return len(missing) > 0 && missing.GetBounds().After.IsBefore(value.Stamp)
}

// validateOffer checks a source's answer to request.
func (r FillRequest) validateOffer(offer Offer) error {
	if err := cmp.Or(ValidateSize(offer.SizeBytes), offer.Covered.Validate()); err != nil {
		return err
	}
	first, end := r.GetExtentBounds(offer.SizeBytes)
	isEndValid := offer.End == coverage.EndOfDisk || offer.End%ExtentBlockCount == 0 && offer.End > first*ExtentBlockCount
	if !isEndValid || len(offer.Covered.Subtract(r.Missing.SelectBlocks(0, offer.End))) > 0 {
		return fmt.Errorf("offer that ends at block %d does not answer a request from extent %d: %w", offer.End, first, ErrInvalidArgument)
	}
	for _, block := range offer.Blocks {
		if !block.IsIntact() {
			return fmt.Errorf("offered block %d has no value: %w", block.Index, ErrInvalidArgument)
		}
	}
	first, end = first*ExtentBlockCount, min(end*ExtentBlockCount, offer.End, offer.SizeBytes/BlockSize)
	return cmp.Or(validateDiscards(offer.Discards, first, end), validateBlocks(offer.Blocks, first, end))
}
