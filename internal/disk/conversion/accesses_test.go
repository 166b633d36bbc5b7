package conversion_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"math"
	"slices"
	"sync"

	"github.com/anishathalye/porcupine"

	"evac/internal/base/ids"
	"evac/internal/disk/diskclient"
)

// access is one operation on one block. A discard writes the value 0.
type access struct {
	IsWrite bool
	Value   uint64
	Epoch   ids.Epoch
	// ReturnTime is zero for a write that has failed.
	CallTime, ReturnTime int64
}

// accessLog records the operations on each block with a logical clock. It is safe for concurrent use.
type accessLog struct {
	mu       sync.Mutex
	Clock    int64
	Accesses [testBlockCount][]access
	// ServingTimes has the first time at which an operation of each epoch has succeeded.
	ServingTimes map[ids.Epoch]int64
}

// loggedDevice records the operations of one attachment.
type loggedDevice struct {
	*diskclient.Device
	log   *accessLog
	epoch ids.Epoch
}

func makeBlock(value uint64) []byte {
	return bytes.Repeat(binary.LittleEndian.AppendUint64(nil, value), blockSize/8)
}

// decodeValue takes empty data for a zero block, and returns a value that no write has for a torn one.
func decodeValue(data []byte) uint64 {
	if len(data) == 0 {
		return 0
	} else if !bytes.Equal(data[8:], data[:blockSize-8]) {
		return math.MaxUint64
	}
	return binary.LittleEndian.Uint64(data)
}

func (l *accessLog) advanceClock() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.Clock++
	return l.Clock
}

// recordAccesses adds an operation on the blocks from first on, one for each of values, and returns err.
func (d loggedDevice) recordAccesses(first int64, values []uint64, isWrite bool, callTime int64, err error) error {
	l, added := d.log, access{IsWrite: isWrite, Epoch: d.epoch, CallTime: callTime}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.Clock++; err == nil {
		if added.ReturnTime = l.Clock; l.ServingTimes[d.epoch] == 0 {
			l.ServingTimes[d.epoch] = l.Clock
		}
	} else if !isWrite {
		return err
	}
	for offset, value := range values {
		added.Value = value
		l.Accesses[first+int64(offset)] = append(l.Accesses[first+int64(offset)], added)
	}
	return err
}

func (d loggedDevice) writeBlocks(ctx context.Context, first, count int64) error {
	callTime := d.log.advanceClock()
	err := d.WriteAt(ctx, bytes.Repeat(makeBlock(uint64(callTime)), int(count)), first*blockSize)
	return d.recordAccesses(first, slices.Repeat([]uint64{uint64(callTime)}, int(count)), true, callTime, err)
}

func (d loggedDevice) readBlocks(ctx context.Context, first, count int64) (values []uint64, err error) {
	callTime, data := d.log.advanceClock(), make([]byte, count*blockSize)
	err = d.ReadAt(ctx, data, first*blockSize)
	for block := range slices.Chunk(data, blockSize) {
		values = append(values, decodeValue(block))
	}
	return values, d.recordAccesses(first, values, false, callTime, err)
}

// getFenceTime returns the time after which the failed write cannot take effect, because a later attachment has served.
func (l *accessLog) getFenceTime(write access) int64 {
	fenceTime := int64(math.MaxInt64)
	for epoch, servingTime := range l.ServingTimes {
		if epoch > write.Epoch {
			fenceTime = min(fenceTime, max(servingTime, write.CallTime))
		}
	}
	return fenceTime
}

// isLinearizable checks the operations on a block, followed by a read of each of finalValues. No operation may be running.
func (l *accessLog) isLinearizable(index int, finalValues ...uint64) bool {
	accesses := slices.Clone(l.Accesses[index])
	for _, value := range finalValues {
		accesses = append(accesses, access{Value: value, CallTime: l.Clock + 1, ReturnTime: l.Clock + 2})
	}
	var operations []porcupine.Operation
	for _, a := range accesses {
		operation := porcupine.Operation{Input: a, Call: a.CallTime, Return: a.ReturnTime}
		if a.ReturnTime == 0 {
			if operation.Return = l.getFenceTime(a); !slices.ContainsFunc(accesses, func(other access) bool { return !other.IsWrite && other.Value == a.Value }) {
				continue // It cannot affect the result.
			}
		}
		operations = append(operations, operation)
	}
	model := porcupine.NondeterministicModel{
		Init: func() []any { return []any{uint64(0)} },
		Step: func(state, input, _ any) []any {
			switch a := input.(access); {
			case a.IsWrite && a.ReturnTime == 0:
				return []any{state, a.Value}
			case a.IsWrite, a.Value == state:
				return []any{a.Value}
			}
			return nil
		},
	}
	return porcupine.CheckOperations(model.ToModel(), operations)
}
