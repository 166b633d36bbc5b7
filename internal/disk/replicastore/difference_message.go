package replicastore

import "fmt"

// The message with a whole extent has the layout of a slot: its header and descriptors fit in the entry
// page, and its data follows. Both ends of a copy therefore keep it in the buffer of their file I/O.

// Difference is the result of ReadDifference.
type Difference struct {
	Blocks []Block
	// Status is that of the source at the time of the read.
	Status Status
	// buffer has the data of Blocks at their positions in the slot.
	buffer *slotBuffer
}

// EncodeInPlace returns the bytes of AppendBlocks(header, d.Blocks), and invalidates d.Blocks. header
// must not exceed 1 KiB.
func (d Difference) EncodeInPlace(header []byte) []byte {
	start, end := BlockSize-len(header)-len(d.Blocks)*descriptorSize, BlockSize
	appendDescriptors(append(d.buffer[:start], header...), d.Blocks)
	for _, block := range d.Blocks {
		end += copy(d.buffer[end:], block.Data)
	}
	return d.buffer[start:end]
}

// ReserveResponse returns the space for the message that answers i. StageExtent, which must then get
// the blocks of that message, overwrites it. ReleaseResponse follows the last use.
func (i *Inventory) ReserveResponse(length int) ([]byte, error) {
	if length > slotBytes {
		return nil, fmt.Errorf("message of %d bytes for extent %d exceeds %d: %w", length, i.Extent, slotBytes, ErrInvalidArgument)
	}
	i.response = acquireSlotBuffer()
	// At the end of the buffer, no block is before its position in the slot, as newSlotImage requires.
	return i.response[slotBytes-length:], nil
}

// ReleaseResponse invalidates the result of ReserveResponse, if there is one.
func (i *Inventory) ReleaseResponse() {
	if i.response != nil {
		i.takeSlotBuffer().releaseBuffer()
	}
}

// takeSlotBuffer passes the buffer of the response, or else another one, to the caller.
func (i *Inventory) takeSlotBuffer() (buffer *slotBuffer) {
	if buffer, i.response = i.response, nil; buffer == nil {
		return acquireSlotBuffer()
	}
	return buffer
}
