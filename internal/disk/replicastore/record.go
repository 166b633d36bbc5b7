package replicastore

import (
	"cmp"
	"fmt"
	"slices"

	"evac/internal/base/bufferpool"
	"evac/internal/cluster/ownership/diskrecord"
)

// record is one change of one replica. A replay applies it to exactly the state that it was first
// applied to, so its conditions have the same outcome.
type record struct {
	// Number is one more than that of the replica's previous record.
	Number uint64 `cbor:"1,keyasint"`
	State  State  `cbor:"2,keyasint,omitzero"`
	// Created is set in the first record of a replica, and Deleted in the last.
	Created *replicaIdentity `cbor:"3,keyasint,omitempty"`
	Deleted *replicaIdentity `cbor:"4,keyasint,omitempty"`
	// The changes take effect in the order of the fields.
	Ranges []rangeChange `cbor:"5,keyasint,omitempty"`
	Rows   []rowChange   `cbor:"6,keyasint,omitempty"`
	Blocks []blockChange `cbor:"7,keyasint,omitempty"`
	// IsConditional skips the rows that do not have their expected digest, and the blocks with a later
	// stamp than the expected one. That stamp is only an upper bound if the entry page was unreadable.
	IsConditional bool `cbor:"8,keyasint,omitempty"`
	// Nonce is the initial AES-CTR counter of data.
	Nonce []byte `cbor:"9,keyasint,omitempty"`
	// GrownBytes, unless zero, is the size of the disk. It takes effect first.
	GrownBytes int64 `cbor:"10,keyasint,omitempty"`
	// KeepsUndo adds what the record replaces to the undo log. UndoIndexes are those of its undoBatch.
	KeepsUndo   bool    `cbor:"11,keyasint,omitempty"`
	UndoIndexes []int64 `cbor:"12,keyasint,omitempty"`
	// AmendsUndo makes Blocks replace values of the undo log instead of the current ones.
	AmendsUndo bool `cbor:"13,keyasint,omitempty"`
	// CopiedUndoStart means that the undo log has no outdated value for the batches from that stamp on.
	CopiedUndoStart OptionalStamp `cbor:"14,keyasint,omitzero"`
	// Copy is set in every record of a Copy, apart from its deletion. State and IsConditional then have no meaning.
	Copy *copyChange `cbor:"15,keyasint,omitempty"`
	// Conversion is set in the records that make a Copy of a replica. State and IsConditional have no meaning in those either.
	Conversion *conversionChange `cbor:"16,keyasint,omitempty"`

	// data is the body of the record: the ciphertext of those Blocks that have data, and then of UndoIndexes.
	data []byte
	// pooledData, if set, holds data.
	pooledData *bufferpool.Buffer
}

// rangeChange gives one entry without data to Count blocks.
type rangeChange struct {
	_            struct{} `cbor:",toarray"`
	First, Count int64
	Entry        entry
}

// rowChange replaces an extent. The slot of Row, if any, is already durable.
type rowChange struct {
	_              struct{} `cbor:",toarray"`
	Extent         int64
	Row            row
	ExpectedDigest uint64
}

type blockChange struct {
	_             struct{} `cbor:",toarray"`
	Index         int64
	Entry         entry
	ExpectedStamp diskrecord.Stamp
}

// reserveBlocks precedes the first addBlock.
func (c *record) reserveBlocks(blockCount int) {
	c.pooledData = bufferpool.Acquire(blockCount * BlockSize)
	c.Blocks, c.data = make([]blockChange, 0, blockCount), c.pooledData.Bytes[:0]
}

// releaseBlocks follows the last use of the blocks.
func (c *record) releaseBlocks() {
	c.pooledData.Release()
	c.Blocks, c.data, c.pooledData = nil, nil, nil
}

// addBlock copies the data of block.
func (c *record) addBlock(block Block, expectedStamp diskrecord.Stamp) {
	c.Blocks = append(c.Blocks, blockChange{Index: block.Index, Entry: newEntry(block), ExpectedStamp: expectedStamp})
	c.data = append(c.data, block.Data...)
}

// encryptData follows the last addBlock.
func (c *record) encryptData(files *replicaFiles) { c.Nonce = files.encryptData(c.data) }

func decodeRecord(payload []byte) (*record, error) {
	decoded, data, err := splitMessage[record](payload)
	decoded.data = data
	return &decoded, err
}

// validateRecord checks that c can be applied to a disk of blockCount blocks.
func (c *record) validateRecord(blockCount int64) error {
	dataBlockCount := len(c.UndoIndexes)
	for _, change := range c.Blocks {
		if change.Entry.hasData() {
			dataBlockCount++
		}
	}
	if err := validateCiphertext(c.data, c.Nonce, dataBlockCount); err != nil {
		return fmt.Errorf("record %d: %w", c.Number, err)
	}
	if slices.ContainsFunc(c.Ranges, func(change rangeChange) bool { return !isRangeValid(change.First, change.Count, blockCount) }) ||
		slices.ContainsFunc(c.Rows, func(change rowChange) bool { return !isRangeValid(change.Extent, 1, countExtents(blockCount)) }) ||
		slices.ContainsFunc(c.Blocks, func(change blockChange) bool { return !isRangeValid(change.Index, 1, blockCount) }) {
		return fmt.Errorf("record %d changes blocks outside a disk of %d blocks: %w", c.Number, blockCount, ErrInvalidArgument)
	}
	return cmp.Or(c.Copy.validateChange(), c.Conversion.validateChange())
}

func isRangeValid(first, count, limit int64) bool {
	return first >= 0 && count >= 0 && first <= limit-count
}

func countExtents(blockCount int64) int64 {
	return (blockCount + ExtentBlockCount - 1) / ExtentBlockCount
}

// addBlocksOrRanges merges the consecutive blocks without data that have equal entries.
func (c *record) addBlocksOrRanges(blocks []Block) {
	for _, block := range blocks {
		if len(block.Data) > 0 {
			c.addBlock(block, diskrecord.Stamp{})
		} else {
			c.Ranges = appendRangeChange(c.Ranges, rangeChange{First: block.Index, Count: 1, Entry: newEntry(block)})
		}
	}
}

// appendRangeChange extends the last of changes if added continues it.
func appendRangeChange(changes []rangeChange, added rangeChange) []rangeChange {
	if last := len(changes) - 1; last >= 0 && changes[last].First+changes[last].Count == added.First && changes[last].Entry == added.Entry {
		changes[last].Count += added.Count
		return changes
	}
	return append(changes, added)
}
