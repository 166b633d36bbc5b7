package load

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"

	"github.com/zeebo/xxh3"
)

const blockBytes = 4096

// diskContent defines every byte that a VM's disk may hold, so that a read identifies its write.
//
// Value 0 is a block's initial content: DISK.FILL data below seededBlockCount, and zeros above.
// Any other value gives the value and the block number as little-endian 64-bit integers, followed
// by pseudorandom bytes that depend on the VM's seed and the value.
type diskContent struct {
	seed             uint64
	seededBlockCount int64
}

func (d diskContent) buildBlock(block int64, value uint64) []byte {
	data := make([]byte, blockBytes)
	switch {
	case value != 0:
		binary.LittleEndian.PutUint64(data, value)
		binary.LittleEndian.PutUint64(data[8:], uint64(block))
		fillRandom(data[16:], rand.NewPCG(^d.seed, value))
	case block < d.seededBlockCount:
		fillRandom(data, rand.NewPCG(d.seed, uint64(block)))
	}
	return data
}

func fillRandom(data []byte, source *rand.PCG) {
	for offset := 0; offset < len(data); offset += 8 {
		binary.LittleEndian.PutUint64(data[offset:], source.Uint64())
	}
}

// identifyBlock returns the value that a reply to DISK.READ holds, or a description of corruption.
func (d diskContent) identifyBlock(block int64, answer []byte) (value uint64, corrupt string) {
	data := padBlock(answer)
	for _, value := range [2]uint64{binary.LittleEndian.Uint64(data), 0} {
		if bytes.Equal(data, d.buildBlock(block, value)) {
			return value, ""
		}
	}
	return 0, fmt.Sprintf("%d bytes without trailing zeros, starting with %x", len(answer), data[:16])
}

// padBlock restores the trailing zeros that DISK.READ omits.
func padBlock(data []byte) []byte {
	padded := make([]byte, max(blockBytes, len(data)))
	copy(padded, data)
	return padded
}

// hashBlock returns a block's term in the result of DISK.HASH.
func hashBlock(block int64, data []byte) uint64 { return xxh3.HashSeed(data, uint64(block)) }
