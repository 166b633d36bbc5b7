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
	operations map[int64][]porcupine.Operation
}

// decodeValue returns a value that no write has for a torn block.
func decodeValue(data []byte) uint64 {
	if len(data) == 0 {
		return 0
	}
	if len(data) == blockSize && bytes.Equal(data, makeBlock(binary.LittleEndian.Uint64(data))) {
		return binary.LittleEndian.Uint64(data)
	}
	return math.MaxUint64
}

// recordAccesses takes one input for each block from first on, and returns err.
func (h *blockHistory) recordAccesses(first int64, inputs []access, callTime int64, err error) error {
	returnTime := h.clock.Add(1)
	if err != nil {
		returnTime = math.MaxInt64
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	for position, input := range inputs {
		index := first + int64(position)
		h.operations[index] = append(h.operations[index], porcupine.Operation{Input: input, Call: callTime, Return: returnTime})
	}
	return err
}

func (h *blockHistory) writeBlocks(ctx context.Context, device *diskclient.Device, first, count int64) error {
	callTime, inputs, data := h.clock.Add(1), make([]access, count), make([]byte, 0, count*blockSize)
	for position := range inputs {
		inputs[position] = access{true, uint64(callTime*1000 + int64(position))}
		data = append(data, makeBlock(inputs[position].value)...)
	}
	return h.recordAccesses(first, inputs, callTime, device.WriteAt(ctx, data, first*blockSize))
}

func (h *blockHistory) discardBlocks(ctx context.Context, device *diskclient.Device, first, count int64) error {
	callTime := h.clock.Add(1)
	return h.recordAccesses(first, slices.Repeat([]access{{isWrite: true}}, int(count)), callTime, device.DiscardRange(ctx, first*blockSize, count*blockSize))
}

func (h *blockHistory) readBlocks(ctx context.Context, device *diskclient.Device, first, count int64) error {
	callTime, data := h.clock.Add(1), make([]byte, count*blockSize)
	if err := device.ReadAt(ctx, data, first*blockSize); err != nil {
		return err
	}
	var inputs []access
	for block := range slices.Chunk(data, blockSize) {
		inputs = append(inputs, access{value: decodeValue(block)})
	}
	return h.recordAccesses(first, inputs, callTime, nil)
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
	if !slices.ContainsFunc(operations, func(operation porcupine.Operation) bool { return operation.Input.(access).value != 0 }) {
		return true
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
