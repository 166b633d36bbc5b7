package gateway

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"evac/internal/route/routelease"
)

// The expiry filter is a BPF program at the ingress of the TUN device. It drops a packet whose write begins after the
// expiry in its trailer, and counts it for its queue. IPv4 input then removes the trailer, which is beyond the total length.
//
//	packet | expiry on readClock (8) | queue index (4)        native byte order
const (
	trailerSize = 12
	noExpiry    = time.Duration(math.MaxInt64)
)

// bpfInstruction is struct bpf_insn on a little-endian machine.
type bpfInstruction struct {
	opcode uint8
	// registers has the source register in its upper half and the destination register in its lower half.
	registers uint8
	offset    int16
	immediate int32
}

func buildExpiryProgram(dropCountsFD int) []bpfInstruction {
	const (
		moveRegister, moveImmediate = unix.BPF_ALU64 | unix.BPF_MOV | unix.BPF_X, unix.BPF_ALU64 | unix.BPF_MOV
		addImmediate, load64        = unix.BPF_ALU64 | unix.BPF_ADD, unix.BPF_LDX | unix.BPF_MEM | unix.BPF_DW
		callHelper, exitProgram     = unix.BPF_JMP | unix.BPF_CALL, unix.BPF_JMP | unix.BPF_EXIT

		helperMapLookup, helperLoadBytes, helperBootTime = 1, 26, 125
		verdictNext, verdictDrop                         = -1, 2
	)
	return []bpfInstruction{
		// Without CAP_PERFMON, the verifier requires an initialized stack.
		{unix.BPF_ST | unix.BPF_MEM | unix.BPF_DW, 0x0a, -16, 0},
		{unix.BPF_ST | unix.BPF_MEM | unix.BPF_DW, 0x0a, -8, 0},
		{unix.BPF_LDX | unix.BPF_MEM | unix.BPF_W, 0x12, 0, 0}, // r2 = skb.len - trailerSize
		{addImmediate, 0x02, 0, -trailerSize},
		{moveRegister, 0xa3, 0, 0}, // r3 = &trailer
		{addImmediate, 0x03, 0, -16},
		{moveImmediate, 0x04, 0, trailerSize},
		{callHelper, 0, 0, helperLoadBytes},
		{callHelper, 0, 0, helperBootTime},
		{load64, 0xa1, -16, 0}, // r1 = trailer.expiry
		{unix.BPF_JMP | unix.BPF_JGE | unix.BPF_X, 0x10, 2, 0},
		{moveImmediate, 0x00, 0, verdictNext},
		{exitProgram, 0, 0, 0},

		{unix.BPF_LD | unix.BPF_IMM | unix.BPF_DW, unix.BPF_PSEUDO_MAP_FD<<4 | 1, 0, int32(dropCountsFD)}, {},
		{moveRegister, 0xa2, 0, 0}, // r2 = &trailer.queueIndex
		{addImmediate, 0x02, 0, -8},
		{callHelper, 0, 0, helperMapLookup},
		{unix.BPF_JMP | unix.BPF_JEQ, 0x00, 2, 0},
		{moveImmediate, 0x01, 0, 1},
		{unix.BPF_STX | unix.BPF_ATOMIC | unix.BPF_DW, 0x10, 0, unix.BPF_ADD}, // *r0 += 1
		{moveImmediate, 0x00, 0, verdictDrop},
		{exitProgram, 0, 0, 0},
	}
}

// callBPF takes a prefix of union bpf_attr for a 64-bit machine.
func callBPF[Attributes any](command uintptr, attributes Attributes) (fd int, err error) {
	result, _, errno := unix.Syscall(unix.SYS_BPF, command, uintptr(unsafe.Pointer(&attributes)), unsafe.Sizeof(attributes))
	runtime.KeepAlive(attributes)
	switch errno {
	case 0:
		return int(result), nil
	case unix.EAGAIN: // A signal has interrupted the verifier.
		return callBPF(command, attributes)
	}
	return -1, errno
}

// attachExpiryFilter must precede the concurrent use of d, and detach must follow it. After an error, d works without the filter.
func (d tunDevice) attachExpiryFilter(linkIndex int) (detach func(), err error) {
	dropCountsFD, err := callBPF(unix.BPF_MAP_CREATE, struct{ mapType, keySize, valueSize, entryCount uint32 }{unix.BPF_MAP_TYPE_ARRAY, 4, 8, uint32(len(d))})
	if err != nil {
		return nil, fmt.Errorf("create a BPF map: %w", err)
	}
	linkFD, err := attachIngressProgram(linkIndex, buildExpiryProgram(dropCountsFD))
	detach = func() {
		for _, queue := range d {
			queue.hasExpiryFilter = false
		}
		_, _ = unix.Close(linkFD), unix.Close(dropCountsFD)
	}
	if err == nil {
		for index, queue := range d {
			queue.hasExpiryFilter, queue.index, queue.dropCountsFD = true, uint32(index), dropCountsFD
		}
		err = d[0].checkFilterClock()
	}
	if err != nil {
		detach()
		return nil, err
	}
	return detach, nil
}

func attachIngressProgram(linkIndex int, program []bpfInstruction) (linkFD int, err error) {
	programFD, err := callBPF(unix.BPF_PROG_LOAD, struct {
		programType, instructionCount uint32
		instructions                  *bpfInstruction
		license                       *byte
	}{unix.BPF_PROG_TYPE_SCHED_CLS, uint32(len(program)), &program[0], new(byte)})
	if err != nil {
		return -1, fmt.Errorf("load a BPF program: %w", err)
	}
	defer unix.Close(programFD)
	linkFD, err = callBPF(unix.BPF_LINK_CREATE, struct{ programFD, linkIndex, attachType uint32 }{uint32(programFD), uint32(linkIndex), unix.BPF_TCX_INGRESS})
	if err != nil {
		return -1, fmt.Errorf("attach a BPF program to link %d: %w", linkIndex, err)
	}
	return linkFD, nil
}

// checkFilterClock fails if the filter's clock is behind readClock, or far ahead, as in a time namespace.
func (q *tunQueue) checkFilterClock() error {
	const attemptCount, tolerance = 10, 5 * time.Millisecond
	invalidPacket := []byte{0x45}
	for range attemptCount {
		q.writeWithTrailer(nil, invalidPacket, readClock())
		dropsExpired := q.pollFilterDrop()
		q.writeWithTrailer(nil, invalidPacket, readClock()+tolerance)
		if dropsCurrent := q.pollFilterDrop(); dropsExpired && !dropsCurrent {
			return nil
		}
	}
	return errors.New("the kernel's CLOCK_BOOTTIME differs from that of the process")
}

// pollFilterDrop reports whether the filter has dropped a packet of q since the previous call.
func (q *tunQueue) pollFilterDrop() bool {
	previousCount := q.dropCount
	_, err := callBPF(unix.BPF_MAP_LOOKUP_ELEM, struct {
		mapFD uint64
		key   *uint32
		value *uint64
	}{uint64(q.dropCountsFD), &q.index, &q.dropCount})
	return err == nil && q.dropCount != previousCount
}

// writeWithTrailer omits the trailer without the filter. It builds its output in buffer, which may be nil.
func (q *tunQueue) writeWithTrailer(buffer, packet []byte, expiry time.Duration) bool {
	if !q.hasExpiryFilter {
		return q.writePacket(packet)
	}
	return q.writePacket(binary.NativeEndian.AppendUint32(binary.NativeEndian.AppendUint64(append(buffer, packet...), uint64(expiry)), q.index))
}

// clockSample converts times for the filter, because readClock is a system call. The clock had the value clock
// at some moment in the uncertainty before endTime.
type clockSample struct {
	clock, uncertainty  time.Duration
	endTime, expiryTime time.Time
}

func takeClockSample() clockSample {
	const lifetime = time.Millisecond
	start, clock, end := time.Now(), readClock(), time.Now()
	return clockSample{clock, end.Sub(start), end, start.Add(lifetime)}
}

// writePacketBefore writes packet unless expiry comes first. Only one goroutine at a time may call it.
func (q *tunQueue) writePacketBefore(packet []byte, expiry, now time.Time) (isWritten, hasExpired bool) {
	if routelease.HasExpired(expiry, now) {
		return false, true
	} else if !q.hasExpiryFilter {
		// Nothing checks again, so this check must immediately precede the write.
		hasExpired = routelease.HasExpired(expiry, time.Now())
		return !hasExpired && q.writePacket(packet), hasExpired
	}
	if routelease.HasExpired(q.clock.expiryTime, now) {
		q.clock = takeClockSample()
	}
	// The filter's expiry is early by at most the uncertainty, and never late.
	isWritten = q.writeWithTrailer(q.output[:0], packet, q.clock.clock+expiry.Sub(q.clock.endTime))
	if routelease.HasExpired(expiry.Add(-q.clock.uncertainty), time.Now()) && q.pollFilterDrop() {
		return false, true
	}
	return isWritten, false
}
