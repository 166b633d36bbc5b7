package replicastore

import (
	"cmp"
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"evac/internal/cluster/ownership/diskrecord"
)

const entrySize = BlockSize / ExtentBlockCount

type blockState uint8

// The values are part of the disk format.
const (
	// statePresent is that of a block with data, and of a zero block, whose checksum is 0.
	statePresent blockState = iota
	// stateAbsent is that of a block whose value is in a checkpoint.
	stateAbsent
	// stateDamaged is that of a block whose value is lost. Its stamp is an upper bound.
	stateDamaged
)

// entry describes one block. The zero entry is a block that was never written.
type entry struct {
	_        struct{} `cbor:",toarray"`
	Stamp    diskrecord.Stamp
	Checksum uint64
	State    blockState
}

// page holds the entries of one extent in their stored form.
type page [BlockSize]byte

var emptyPageHash = xxh3.Hash(make([]byte, BlockSize))

// computeChecksum never returns 0.
func computeChecksum(index int64, stamp diskrecord.Stamp, data []byte) uint64 {
	identity := appendStamp(binary.LittleEndian.AppendUint64(make([]byte, 0, 8+stampSize), uint64(index)), stamp)
	return cmp.Or(xxh3.Hash(data)^xxh3.Hash(identity), 1)
}

// computeDigest returns the digest of an entry page or a table chunk, which is 0 if all its bytes are.
func computeDigest(content *page) uint64 { return xxh3.Hash(content[:]) ^ emptyPageHash }

// newEntry returns the entry under which block is stored.
func newEntry(block Block) entry {
	result := entry{Stamp: block.Stamp}
	switch {
	case len(block.Data) > 0:
		result.Checksum = computeChecksum(block.Index, block.Stamp, block.Data)
	case block.Corrupt:
		result.State = stateDamaged
	case block.Unavailable:
		result.State = stateAbsent
	}
	return result
}

func (e entry) hasData() bool { return e.State == statePresent && e.Checksum != 0 }

// describeBlock returns the block at index without its data.
func (e entry) describeBlock(index int64) Block {
	return Block{Index: index, Stamp: e.Stamp, Corrupt: e.State >= stateDamaged, Unavailable: e.State == stateAbsent}
}

// newFilledPage returns a page whose first entryCount entries are value.
func newFilledPage(value entry, entryCount int64) *page {
	result := new(page)
	if value != (entry{}) {
		for index := range entryCount {
			result.setEntry(index, value)
		}
	}
	return result
}

// getEntry takes the index of a block in the disk or in the extent.
func (p *page) getEntry(index int64) entry {
	encoded := p[index%ExtentBlockCount*entrySize:]
	return entry{Stamp: decodeStamp(encoded), Checksum: binary.LittleEndian.Uint64(encoded[stampSize:]), State: blockState(encoded[stampSize+8])}
}

func (p *page) setEntry(index int64, value entry) {
	encoded := appendStamp(p[:index%ExtentBlockCount*entrySize], value.Stamp)
	binary.LittleEndian.PutUint64(p[len(encoded):], value.Checksum)
	binary.LittleEndian.PutUint64(p[len(encoded)+8:], uint64(value.State))
}

func (p *page) clonePage() *page { return new(*p) }

// summarizePage returns the row of an extent that has the entries of p and the location of current.
func (p *page) summarizePage(current row) row {
	result := row{Digest: computeDigest(p), Slot: current.Slot, IsAlternate: current.IsAlternate}
	for index := range int64(ExtentBlockCount) {
		value := p.getEntry(index)
		// This loop runs for every write, and GetLaterStamp is not inlined.
		if stamp := value.Stamp; stamp.Epoch > result.Stamp.Epoch || stamp.Epoch == result.Stamp.Epoch && stamp.Sequence > result.Stamp.Sequence {
			result.Stamp = stamp
		}
		result.State = max(result.State, value.State)
		if value.hasData() {
			result.DataBlockCount++
		}
	}
	return result
}
