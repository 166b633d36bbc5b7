package replicastore

import (
	"encoding/binary"
	"iter"
	"sync"

	"evac/internal/cluster/ownership/diskrecord"
)

// A stored row is
//
//	epoch (8) | sequence (8) | digest (8) | slot (4) | data block count (1) | state (1) | is alternate (1) | zero (1)
const (
	rowSize       = 32
	chunkRowCount = BlockSize / rowSize
)

// row describes one extent. The zero row is an extent that was never written.
type row struct {
	_ struct{} `cbor:",toarray"`
	// Stamp and State are the highest of the entries. Without a slot, every entry has them and no data.
	Stamp diskrecord.Stamp
	// Digest is that of the entry page. It is equal on replicas with equal blocks and stamps.
	Digest         uint64
	Slot           slotID
	DataBlockCount uint8
	State          blockState
	// IsAlternate reports that the last stored entry page is in the index file, not in the slot.
	IsAlternate bool
}

func newUniformRow(value entry) row {
	return newFilledPage(value, ExtentBlockCount).summarizePage(row{})
}

// isZero reports whether every block is zero and has the stamp of the row.
func (r row) isZero() bool { return r.Slot == noSlot && r.State == statePresent }

// chunk is the unit in which the table is stored.
type chunk struct {
	rows [chunkRowCount]row
	// reference locates the last stored content.
	reference chunkReference
	isDirty   bool
}

type chunkReference struct {
	_           struct{} `cbor:",toarray"`
	Index       int64
	Digest      uint64
	IsAlternate bool
}

// table has the rows of one replica. A nil chunk has only zero rows.
type table struct {
	// rowsMu is held, after the replica's mu, for each change of chunks and their rows, so either allows reading them.
	rowsMu sync.RWMutex

	chunks         []*chunk
	extentCount    int64
	dataBlockCount int64
	// absentExtentCount omits the extents that are also damaged.
	absentExtentCount int64
	// latestStamp is the highest that a row has had.
	latestStamp diskrecord.Stamp
	// parity caches the result of computeParity.
	parity [parityStripeCount][]byte
}

// growTable adds zero rows up to extentCount.
func (t *table) growTable(extentCount int64) {
	t.rowsMu.Lock()
	defer t.rowsMu.Unlock()
	t.chunks, t.extentCount = append(t.chunks, make([]*chunk, countChunks(extentCount)-int64(len(t.chunks)))...), extentCount
}

func countChunks(extentCount int64) int64 { return (extentCount + chunkRowCount - 1) / chunkRowCount }

func (t *table) getRow(extent int64) row {
	if c := t.chunks[extent/chunkRowCount]; c != nil {
		return c.rows[extent%chunkRowCount]
	}
	return row{}
}

func (t *table) setRow(extent int64, value row) {
	t.rowsMu.Lock()
	defer t.rowsMu.Unlock()
	index := extent / chunkRowCount
	if t.chunks[index] == nil {
		t.chunks[index] = &chunk{reference: chunkReference{Index: index}}
	}
	c := t.chunks[index]
	t.dataBlockCount += int64(value.DataBlockCount) - int64(c.rows[extent%chunkRowCount].DataBlockCount)
	if c.rows[extent%chunkRowCount].State == stateAbsent {
		t.absentExtentCount--
	}
	if value.State == stateAbsent {
		t.absentExtentCount++
	}
	t.latestStamp = GetLaterStamp(t.latestStamp, value.Stamp)
	c.rows[extent%chunkRowCount], c.isDirty = value, true
}

// iterateRows yields the rows other than zero ones from extent first up to end.
func (t *table) iterateRows(first, end int64) iter.Seq2[int64, row] {
	return func(yield func(int64, row) bool) {
		for extent := first; extent < min(end, t.extentCount); extent++ {
			c := t.chunks[extent/chunkRowCount]
			if c == nil {
				extent |= chunkRowCount - 1
			} else if value := &c.rows[extent%chunkRowCount]; (value.Digest != 0 || value.Slot != noSlot) && !yield(extent, *value) {
				return
			}
		}
	}
}

// countDataBlocksAfter counts the blocks of the extents that were written after stamp. It does not require the replica's mu.
func (t *table) countDataBlocksAfter(stamp diskrecord.Stamp) (blockCount int64) {
	t.rowsMu.RLock()
	defer t.rowsMu.RUnlock()
	for _, value := range t.iterateRows(0, t.extentCount) {
		if stamp.IsBefore(value.Stamp) {
			blockCount += int64(value.DataBlockCount)
		}
	}
	return blockCount
}

func (c *chunk) encodeRows() *page {
	content := new(page)
	encoded := content[:0]
	for _, value := range c.rows {
		encoded = binary.LittleEndian.AppendUint64(appendStamp(encoded, value.Stamp), value.Digest)
		encoded = binary.LittleEndian.AppendUint32(encoded, uint32(value.Slot))
		position := byte(0)
		if value.IsAlternate {
			position = 1
		}
		encoded = append(encoded, value.DataBlockCount, byte(value.State), position, 0)
	}
	return content
}

func decodeRow(content *page, extent int64) row {
	encoded := content[extent%chunkRowCount*rowSize:]
	return row{
		Stamp: decodeStamp(encoded), Digest: binary.LittleEndian.Uint64(encoded[16:]), Slot: slotID(binary.LittleEndian.Uint32(encoded[24:])),
		DataBlockCount: encoded[28], State: blockState(encoded[29]), IsAlternate: encoded[30] != 0,
	}
}
