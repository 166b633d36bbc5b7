package service

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"

	"github.com/zeebo/xxh3"

	"evac/internal/vm/guest/protocol"
	"evac/internal/vm/guest/resp"
	"evac/internal/vm/guest/tcp"
)

const maximumRequestsPerCommand = 4

type operationKind uint8

const (
	operationRead operationKind = iota
	operationHash
	operationWrite
	operationFill
)

func (kind operationKind) isWrite() bool { return kind >= operationWrite }

// diskOperation is the progress of a DISK command. The session is in diskWaiters exactly when
// canIssueRequest is true.
type diskOperation struct {
	nextBlock, endBlock uint64
	// value is the seed of a fill, the result of a hash, or the offset of a write's data in the
	// connection's readable bytes.
	value        uint64
	valueLength  uint16
	kind         operationKind
	requestCount uint8
	hasFailed    bool
}

func (o *diskOperation) canIssueRequest() bool {
	return o.nextBlock < o.endBlock && o.requestCount < maximumRequestsPerCommand
}

// diskSlot is a request in flight, or free if id is 0. Requests in flight never conflict: a write
// that is issued again after a migration can therefore neither undo another write nor reappear
// after a read.
type diskSlot struct {
	firstBlock uint64
	id         tcp.ConnectionID
	blockCount uint8
	isWrite    bool
}

func (slot *diskSlot) conflictsWith(other *diskSlot) bool {
	return (slot.isWrite || other.isWrite) && slot.firstBlock < other.firstBlock+uint64(other.blockCount) &&
		other.firstBlock < slot.firstBlock+uint64(slot.blockCount)
}

func (s *Service) executeDiskCommand(r *request, kind operationKind) []byte {
	// A read whose reply had to wait for send memory has lost its data and is issued again.
	if r.session.isCompleted && (kind != operationRead || s.readBlock != nil || r.session.disk.hasFailed) {
		return s.createDiskReply(r)
	}
	operation, message := s.parseDiskCommand(r, kind)
	if message != "" {
		return resp.AppendError(s.reply, message)
	}
	if r.session.disk = operation; !operation.canIssueRequest() {
		return s.createDiskReply(r)
	}
	r.session.wait, r.session.isCompleted = waitDisk, false
	s.links.PushBack(&s.state.diskWaiters, r.id)
	return nil
}

func (s *Service) parseDiskCommand(r *request, kind operationKind) (operation diskOperation, errorMessage string) {
	numbers, texts := [3]uint64{1: 1}, r.arguments[1:] // The first block, the count and the seed.
	if kind == operationWrite {
		value := r.arguments[2]
		if len(value) > protocol.BlockSize {
			return operation, "ERR value is longer than 4096 bytes"
		}
		numbers[2], operation.valueLength, texts = uint64(cap(r.input)-cap(value)), uint16(len(value)), texts[:1]
	}
	for index, text := range texts {
		var ok bool
		if numbers[index], ok = parseUnsigned(text); !ok {
			return operation, "ERR argument is not an unsigned 64-bit integer"
		}
	}
	if numbers[0] > s.config.DiskBlockCount || numbers[1] > s.config.DiskBlockCount-numbers[0] {
		return operation, "ERR block range ends beyond the disk"
	}
	operation.kind, operation.nextBlock, operation.endBlock, operation.value = kind, numbers[0], numbers[0]+numbers[1], numbers[2]
	return operation, ""
}

func (s *Service) createDiskReply(r *request) []byte {
	switch operation := &r.session.disk; {
	case operation.hasFailed:
		return resp.AppendError(s.reply, "ERR disk I/O failed; a write may or may not have taken effect")
	case operation.kind == operationRead:
		return s.createBulkReply(r, bytes.TrimRight(s.readBlock, "\x00"))
	case operation.kind == operationHash:
		return resp.AppendBulk(s.reply, appendHexadecimal(s.text, operation.value))
	}
	return resp.AppendStatus(s.reply, "OK")
}

// issueDiskRequests serves the waiting commands in round-robin order until one finds no slot.
func (s *Service) issueDiskRequests() {
	for waiters := &s.state.diskWaiters; waiters.Head != 0; {
		id := waiters.Head
		operation := &s.sessions[id].disk
		slot := diskSlot{
			id: id, firstBlock: operation.nextBlock, isWrite: operation.kind.isWrite(),
			blockCount: uint8(min(operation.endBlock-operation.nextBlock, protocol.MaximumRequestBlocks)),
		}
		index, ok := s.findFreeSlot(&slot)
		if !ok {
			return
		}
		s.slots[index] = slot
		operation.nextBlock += uint64(slot.blockCount)
		operation.requestCount++
		s.links.Remove(waiters, id)
		if operation.canIssueRequest() {
			s.links.PushBack(waiters, id)
		}
		s.sendDiskRequest(index)
	}
}

// findFreeSlot fails if all slots are in use or one conflicts with candidate.
func (s *Service) findFreeSlot(candidate *diskSlot) (freeIndex int, ok bool) {
	for index := range s.slots {
		switch slot := &s.slots[index]; {
		case slot.id != 0 && slot.conflictsWith(candidate):
			return 0, false
		case slot.id == 0 && !ok:
			freeIndex, ok = index, true
		}
	}
	return freeIndex, ok
}

// ReissueDiskRequests sends the requests that were in flight in the previous process.
func (s *Service) ReissueDiskRequests() {
	for index := range s.slots {
		if s.slots[index].id != 0 {
			s.sendDiskRequest(index)
		}
	}
}

func (s *Service) sendDiskRequest(index int) {
	slot := &s.slots[index]
	header := protocol.DiskRequest{Slot: uint8(index), BlockCount: slot.blockCount, FirstBlock: slot.firstBlock}
	if !slot.isWrite {
		header.AppendTo(s.config.AppendFrame(protocol.KindDiskRead, protocol.DiskRequestSize)[:0])
		return
	}
	payload := s.config.AppendFrame(protocol.KindDiskWrite, protocol.DiskRequestSize+int(slot.blockCount)*protocol.BlockSize)
	header.AppendTo(payload[:0])
	data, operation := payload[protocol.DiskRequestSize:], &s.sessions[slot.id].disk
	if operation.kind == operationWrite {
		s.stack.PeekBytes(slot.id, int(operation.value), data[:operation.valueLength])
		clear(data[operation.valueLength:])
		return
	}
	var generator rand.PCG
	for block := slot.firstBlock; len(data) > 0; block, data = block+1, data[protocol.BlockSize:] {
		generator.Seed(operation.value, block)
		for offset := 0; offset < protocol.BlockSize; offset += 8 {
			binary.LittleEndian.PutUint64(data[offset:], generator.Uint64())
		}
	}
}

// HandleDiskResult completes the request in slot index. data is the result of a successful read.
func (s *Service) HandleDiskResult(index int, data []byte, hasFailed bool) error {
	if index >= len(s.slots) || s.slots[index].id == 0 {
		return fmt.Errorf("disk result for slot %d, which has no request", index)
	}
	slot := s.slots[index]
	if expected := int(slot.blockCount) * protocol.BlockSize; !slot.isWrite && !hasFailed && len(data) != expected {
		return fmt.Errorf("disk result for slot %d has %d bytes, expected %d", index, len(data), expected)
	}
	s.slots[index] = diskSlot{}
	operation := &s.sessions[slot.id].disk
	if hasFailed {
		operation.hasFailed = true
		s.cancelDiskOperation(slot.id)
	} else if operation.kind == operationHash {
		for offset := range int(slot.blockCount) {
			operation.value ^= xxh3.HashSeed(data[offset*protocol.BlockSize:][:protocol.BlockSize], slot.firstBlock+uint64(offset))
		}
	}
	wasWaiting := operation.canIssueRequest()
	operation.requestCount--
	if operation.canIssueRequest() && !wasWaiting {
		s.links.PushBack(&s.state.diskWaiters, slot.id)
	}
	if operation.requestCount == 0 && operation.nextBlock == operation.endBlock {
		s.readBlock = data
		s.completeCommand(slot.id)
		s.readBlock = nil
	}
	return nil
}

// cancelDiskOperation issues no further requests and reports whether none is in flight.
func (s *Service) cancelDiskOperation(id tcp.ConnectionID) bool {
	operation := &s.sessions[id].disk
	if operation.canIssueRequest() {
		s.links.Remove(&s.state.diskWaiters, id)
	}
	operation.endBlock = operation.nextBlock
	return operation.requestCount == 0
}
