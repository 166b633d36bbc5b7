package diskservice

import (
	"bytes"
	"context"
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/anishathalye/porcupine"

	"evac/internal/disk/diskclient"
)

// access is the input of one operation on a block. A discard writes the value 0.
type access struct {
	isWrite bool
	value   uint64
}

// blockHistory records the operations on each block with a logical clock. It is safe for concurrent use.
type blockHistory struct {
	clock atomic.Int64
	mu    sync.Mutex
	// operations has a Return of math.MaxInt64 for a failed write, which may take effect at any later time.
	operations [testBlockCount][]porcupine.Operation
}

// decodeValue returns a value that no write has for a torn block.
func decodeValue(data []byte) uint64 {
	if len(data) == 0 {
		return 0
	}
	if value := binary.LittleEndian.Uint64(data); bytes.Equal(data, makeBlock(value)) {
		return value
	}
	return math.MaxUint64
}

func (h *blockHistory) recordAccess(index int64, input access, callTime int64, err error) error {
	operation := porcupine.Operation{Input: input, Call: callTime, Return: h.clock.Add(1)}
	if err != nil {
		operation.Return = math.MaxInt64
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if err == nil || input.isWrite {
		h.operations[index] = append(h.operations[index], operation)
	}
	return err
}

func (h *blockHistory) writeBlock(ctx context.Context, device *diskclient.Device, index int64) error {
	callTime := h.clock.Add(1)
	return h.recordAccess(index, access{true, uint64(callTime)}, callTime, device.WriteAt(ctx, makeBlock(uint64(callTime)), index*blockSize))
}

func (h *blockHistory) discardBlock(ctx context.Context, device *diskclient.Device, index int64) error {
	callTime := h.clock.Add(1)
	return h.recordAccess(index, access{isWrite: true}, callTime, device.DiscardRange(ctx, index*blockSize, blockSize))
}

func (h *blockHistory) readBlocks(ctx context.Context, device *diskclient.Device, first, count int64) error {
	callTime, data := h.clock.Add(1), make([]byte, count*blockSize)
	if err := device.ReadAt(ctx, data, first*blockSize); err != nil {
		return err
	}
	for position := range count {
		_ = h.recordAccess(first+position, access{value: decodeValue(data[position*blockSize:][:blockSize])}, callTime, nil) // It returns its argument.
	}
	return nil
}

// isLinearizable checks the operations on a block, followed by a read of each of finalValues. It omits the failed writes
// that were never read, which cannot affect the result. No operation may be running.
func (h *blockHistory) isLinearizable(index int64, finalValues ...uint64) bool {
	operations, readValues := slices.Clone(h.operations[index]), map[uint64]bool{}
	for _, value := range finalValues {
		operations = append(operations, porcupine.Operation{Input: access{value: value}, Call: h.clock.Add(1), Return: h.clock.Add(1)})
	}
	for _, operation := range operations {
		input := operation.Input.(access)
		readValues[input.value] = readValues[input.value] || !input.isWrite
	}
	return porcupine.CheckOperations(porcupine.Model{
		Init: func() any { return uint64(0) },
		Step: func(state, input, _ any) (bool, any) {
			return input.(access).isWrite || input.(access).value == state, input.(access).value
		},
	}, slices.DeleteFunc(operations, func(operation porcupine.Operation) bool {
		return operation.Return == math.MaxInt64 && !readValues[operation.Input.(access).value]
	}))
}
