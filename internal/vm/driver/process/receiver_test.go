package process

import (
	"slices"
	"testing"

	"evac/internal/vm/driver"
	"evac/internal/vm/guest/protocol"
)

func TestInvalidGuestFramesAreErrors(t *testing.T) {
	createRequest := func(kind protocol.Kind, slot, blockCount uint8, firstBlock uint64, dataSize int) []byte {
		header := protocol.DiskRequest{Slot: slot, BlockCount: blockCount, FirstBlock: firstBlock}.AppendTo(nil)
		return protocol.AppendFrame(nil, kind, append(header, make([]byte, dataSize)...))
	}
	for name, frame := range map[string][]byte{
		"unknown kind":        protocol.AppendFrame(nil, 200, nil),
		"oversized frame":     protocol.AppendHeader(nil, protocol.KindPacket, protocol.MaximumFrameSize),
		"oversized packet":    protocol.AppendFrame(nil, protocol.KindPacket, make([]byte, driver.MTU+1)),
		"unrequested pause":   protocol.AppendFrame(nil, protocol.KindPaused, protocol.DeviceState{}.AppendTo(nil)),
		"truncated request":   protocol.AppendFrame(nil, protocol.KindDiskRead, []byte{0}),
		"slot out of range":   createRequest(protocol.KindDiskRead, protocol.DiskSlotCount, 1, 0, 0),
		"slot in use":         createRequest(protocol.KindDiskRead, 1, 1, 0, 0),
		"read beyond the end": createRequest(protocol.KindDiskRead, 0, 2, 9, 0),
		"overflowing offset":  createRequest(protocol.KindDiskRead, 0, 2, 1<<64-1, 0),
		"short write":         createRequest(protocol.KindDiskWrite, 0, 1, 0, 10),
	} {
		i := &instance{config: driver.Config{DiskBytes: 10 * driver.BlockSize}}
		i.busySlot[1].Store(true)
		r := receiver{instance: i}
		r.decoder.CommitBytes(copy(r.decoder.GetBuffer(), frame))
		if _, err := r.handleFrames(); err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}

func TestFramesBehindDelayedPacketsWaitForThem(t *testing.T) {
	var sent []byte
	i := &instance{pauseReplies: []chan protocol.DeviceState{make(chan protocol.DeviceState, 1)}}
	i.config.SendPackets = func(packets [][]byte) func() {
		return func() { sent = append(append(sent, slices.Concat(packets...)...), byte(len(i.pauseReplies))) }
	}
	frames := protocol.AppendFrame(nil, protocol.KindPacket, []byte{7})
	frames = protocol.AppendFrame(frames, protocol.KindPaused, protocol.DeviceState{}.AppendTo(nil))
	frames = protocol.AppendFrame(frames, protocol.KindPacket, []byte{8})
	r := receiver{instance: i}
	r.decoder.CommitBytes(copy(r.decoder.GetBuffer(), frames))
	if err := r.newContinuation(r.handleFrames())(); err != nil || !slices.Equal(sent, []byte{7, 1, 8, 0}) {
		t.Errorf("the packets, each with the number of unanswered pauses, are %v and the error is %v; expected [7 1 8 0]", sent, err)
	}
}
