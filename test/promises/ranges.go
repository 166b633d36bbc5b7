package main

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"

	"github.com/zeebo/xxh3"
)

const (
	blockBytes = 4096
	// blocksPerRange is odd, so that the ranges have every alignment to the units of a storage format.
	blocksPerRange = 257
)

// rangeWriter keeps a large part of a disk in use. It overwrites ranges that follow the first
// loadDiskBytes, and records each like one block whose value is its hash. It computes the hash of
// a write itself.
type rangeWriter struct {
	load                   *vmLoad
	rangeCount, sweepIndex int64
	// targetIndex is the range of the last write. Unless that write was acknowledged, the range may
	// hold any mix of old and new blocks, so it is written again before it is read.
	targetIndex    int64
	isAcknowledged bool
}

func getRangeStart(rangeIndex int64) int64 {
	return loadDiskBytes/blockBytes + rangeIndex*blocksPerRange
}

// computeRangeHash returns the reply to DISK.HASH after DISK.FILL with seed.
func computeRangeHash(firstBlock int64, seed uint64) string {
	var hash uint64
	content := make([]byte, blockBytes)
	for block := uint64(firstBlock); block < uint64(firstBlock)+blocksPerRange; block++ {
		generator := rand.NewPCG(seed, block)
		for offset := 0; offset < blockBytes; offset += 8 {
			binary.LittleEndian.PutUint64(content[offset:], generator.Uint64())
		}
		hash ^= xxh3.HashSeed(content, block)
	}
	return fmt.Sprintf("%016x", hash)
}

func (w *rangeWriter) writeRange(connection *guestConnection, rangeIndex int64) error {
	firstBlock, seed := getRangeStart(rangeIndex), uint64(rand.Uint32())
	hash := computeRangeHash(firstBlock, seed)
	entry := connection.startRecord(kindWrite)
	entry.Name, entry.Number, entry.Sent = nameRange, firstBlock, hash
	_, err := connection.callCommand("DISK.FILL", fmt.Sprint(firstBlock), fmt.Sprint(blocksPerRange), fmt.Sprint(seed))
	w.targetIndex, w.isAcknowledged = rangeIndex, err == nil
	return w.load.finishRecord(entry, err)
}

func (w *rangeWriter) readRange(connection *guestConnection, rangeIndex int64) error {
	if rangeIndex == w.targetIndex && !w.isAcknowledged {
		return nil
	}
	entry := connection.startRecord(kindRead)
	entry.Name, entry.Number = nameRange, getRangeStart(rangeIndex)
	reply, err := connection.callCommand("DISK.HASH", fmt.Sprint(entry.Number), fmt.Sprint(blocksPerRange))
	entry.Received = reply
	return w.load.finishRecord(entry, err)
}

func (w *rangeWriter) visitRanges(connection *guestConnection, visit func(*guestConnection, int64) error) error {
	for rangeIndex := range w.rangeCount {
		if err := visit(connection, rangeIndex); err != nil {
			return err
		}
	}
	return nil
}

// overwriteRange reads the next ranges of a sweep, and then reads and overwrites a random one.
func (w *rangeWriter) overwriteRange(connection *guestConnection) error {
	if !w.isAcknowledged {
		return w.writeRange(connection, w.targetIndex)
	}
	for range sweepStep {
		w.sweepIndex = (w.sweepIndex + 1) % w.rangeCount
		if err := w.readRange(connection, w.sweepIndex); err != nil {
			return err
		}
	}
	rangeIndex := rand.Int64N(w.rangeCount)
	if err := w.readRange(connection, rangeIndex); err != nil {
		return err
	}
	return w.writeRange(connection, rangeIndex)
}
