// Package protocol defines the messages between the process driver and evac-guest.
//
// The guest inherits a Unix stream socket as descriptor 3 and its memfd as descriptor 4. It reads from
// descriptor 5 the user and group ID to switch to (4 bytes each, little-endian, or zeros), and
// sends a Hello with its userfaultfd attached. All later data in both directions is frames:
//
//	| kind (1 byte) | payload size (3 bytes, little-endian) | payload |
//
// One ordered stream carries packets, disk I/O and control. The guest has therefore processed
// every packet that precedes KindPause, and the driver has received every packet that precedes
// KindPaused. From KindPause until KindResume, and before KindBoot, the driver sends no packets
// and no disk results.
//
// When the stream ends, the guest waits on descriptor 5, a SOCK_SEQPACKET socket, for one KindBoot frame with a new
// stream attached. The payload is empty unless the guest is to boot if it has not started. It then runs, and issues
// its incomplete disk requests again.
package protocol

import (
	"encoding/binary"
	"fmt"
)

// Version covers these messages and the layout of guest memory.
const Version = 2

// Descriptors that the guest inherits.
const (
	SocketDescriptor   = 3
	MemoryDescriptor   = 4
	AdoptionDescriptor = 5
)

// Limits of the guest's memory and devices. BlockSize and MTU equal those of package driver,
// which the guest does not link.
const (
	MinimumMemoryBytes = 1 << 20
	MTU                = 1340
	BlockSize          = 4096
	// MaximumRequestBlocks limits the size of a disk request.
	MaximumRequestBlocks = 64
	// DiskSlotCount limits the disk requests in flight. Each has a distinct slot.
	DiskSlotCount = 128
)

// Kind identifies the payload of a frame.
type Kind uint8

// Frame kinds, with their payloads.
const (
	KindPacket     Kind = iota + 1 // Both directions: an IPv4 packet.
	KindBoot                       // To the guest: the boot ID (8 bytes), then workload.Options.
	KindPause                      // To the guest: empty.
	KindPaused                     // To the driver: a DeviceState.
	KindResume                     // To the guest: a DeviceState, or empty to cancel its own pause.
	KindThrottle                   // To the guest: the fraction as a float64.
	KindDiskRead                   // To the driver: a DiskRequest.
	KindDiskWrite                  // To the driver: a DiskRequest, then the data.
	KindDiskDone                   // To the guest: the slot (1 byte), then the data of a read.
	KindDiskFailed                 // To the guest: the slot (1 byte).
	KindPing                       // Both directions: empty. The guest returns it in any state.
)

const (
	// HeaderSize is the size of a frame header.
	HeaderSize = 4
	// MaximumFrameSize limits the size of a frame, including its header.
	MaximumFrameSize = HeaderSize + DiskRequestSize + MaximumRequestBlocks*BlockSize
)

// AppendHeader appends the header of a frame whose payload has payloadSize bytes.
func AppendHeader(buffer []byte, kind Kind, payloadSize int) []byte {
	return binary.LittleEndian.AppendUint32(buffer, uint32(payloadSize)<<8|uint32(kind))
}

// AppendFrame appends a whole frame.
func AppendFrame(buffer []byte, kind Kind, payload []byte) []byte {
	return append(AppendHeader(buffer, kind, len(payload)), payload...)
}

// Decoder splits a byte stream into frames. Its buffer grows to the largest frame.
type Decoder struct {
	buffer     []byte
	start, end int
}

const initialBufferSize = 32 << 10

// GetBuffer returns non-empty space for the next read. It invalidates earlier payloads. The caller
// must have called DecodeFrame until it returned no frame.
func (d *Decoder) GetBuffer() []byte {
	if d.start > 0 {
		d.start, d.end = 0, copy(d.buffer, d.buffer[d.start:d.end])
	}
	if d.buffer == nil {
		d.buffer = make([]byte, initialBufferSize)
	} else if d.end == len(d.buffer) {
		d.buffer = append(make([]byte, 0, MaximumFrameSize), d.buffer...)[:MaximumFrameSize]
	}
	return d.buffer[d.end:]
}

// CommitBytes records that byteCount bytes were read into the result of GetBuffer.
func (d *Decoder) CommitBytes(byteCount int) { d.end += byteCount }

// DecodeFrame returns the next frame, or kind 0 if it is incomplete.
func (d *Decoder) DecodeFrame() (kind Kind, payload []byte, err error) {
	data := d.buffer[d.start:d.end]
	if len(data) < HeaderSize {
		return 0, nil, nil
	}
	kind, size := Kind(data[0]), HeaderSize+int(binary.LittleEndian.Uint32(data)>>8)
	if kind == 0 || size > MaximumFrameSize {
		return 0, nil, fmt.Errorf("frame has kind %d and size %d; expected a non-zero kind and at most %d bytes",
			kind, size, MaximumFrameSize)
	}
	if len(data) < size {
		return 0, nil, nil
	}
	d.start += size
	return kind, data[HeaderSize:size:size], nil
}

// Hello is the guest's first message, in the little-endian encoding of package encoding/binary.
type Hello struct {
	Version       uint64
	MemoryAddress uint64
}

// DiskRequestSize is the size of an encoded DiskRequest.
const DiskRequestSize = 10

// DiskRequest addresses BlockCount blocks from FirstBlock on.
type DiskRequest struct {
	Slot       uint8
	BlockCount uint8
	FirstBlock uint64
}

// AppendTo appends the encoded request.
func (r DiskRequest) AppendTo(buffer []byte) []byte {
	return binary.LittleEndian.AppendUint64(append(buffer, r.Slot, r.BlockCount), r.FirstBlock)
}

// ParseDiskRequest returns the request at the start of payload and the data that follows it. It
// checks the request against a disk of diskBlockCount blocks.
func ParseDiskRequest(payload []byte, diskBlockCount uint64) (DiskRequest, []byte, error) {
	if len(payload) < DiskRequestSize {
		return DiskRequest{}, nil, fmt.Errorf("disk request has %d bytes, expected at least %d", len(payload), DiskRequestSize)
	}
	r := DiskRequest{Slot: payload[0], BlockCount: payload[1], FirstBlock: binary.LittleEndian.Uint64(payload[2:])}
	if r.Slot >= DiskSlotCount || r.BlockCount == 0 || r.BlockCount > MaximumRequestBlocks ||
		r.FirstBlock > diskBlockCount || uint64(r.BlockCount) > diskBlockCount-r.FirstBlock {
		return DiskRequest{}, nil, fmt.Errorf("disk request in slot %d for %d blocks from block %d is out of range for a disk of %d blocks",
			r.Slot, r.BlockCount, r.FirstBlock, diskBlockCount)
	}
	return r, payload[DiskRequestSize:], nil
}

// DeviceStateSize is the size of an encoded DeviceState.
const DeviceStateSize = 32

// DeviceState identifies one pause. Guest memory holds a copy, which the guest compares on resume.
type DeviceState struct {
	MemoryBytes uint64
	BootID      uint64
	PauseCount  uint64
}

// AppendTo appends Version and the state.
func (s DeviceState) AppendTo(buffer []byte) []byte {
	for _, value := range [...]uint64{Version, s.MemoryBytes, s.BootID, s.PauseCount} {
		buffer = binary.LittleEndian.AppendUint64(buffer, value)
	}
	return buffer
}

// ParseDeviceState is the inverse of DeviceState.AppendTo.
func ParseDeviceState(data []byte) (DeviceState, error) {
	if len(data) != DeviceStateSize {
		return DeviceState{}, fmt.Errorf("device state has %d bytes, expected %d", len(data), DeviceStateSize)
	}
	if version := binary.LittleEndian.Uint64(data); version != Version {
		return DeviceState{}, fmt.Errorf("device state has version %d, expected %d", version, Version)
	}
	return DeviceState{
		MemoryBytes: binary.LittleEndian.Uint64(data[8:]),
		BootID:      binary.LittleEndian.Uint64(data[16:]),
		PauseCount:  binary.LittleEndian.Uint64(data[24:]),
	}, nil
}
