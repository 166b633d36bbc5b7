package replicastore

import (
	"encoding/binary"
	"fmt"
	"slices"

	"evac/internal/base/bufferpool"
	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/format/wire"
)

// Block data is never encoded as CBOR. A message or a journal record is
//
//	header length (4) | CBOR header | body
//
// and the body of a message is a descriptor per block, and then the data of those with flagData. A
// descriptor is
//
//	flag (1) | index (4) | epoch (8) | sequence (8)
const (
	frameLengthSize  = 4
	headerLengthSize = 4
	stampSize        = 16
	descriptorSize   = 5 + stampSize
)

// A block has at most one flag.
const (
	flagData = 1 + iota
	flagCorrupt
	flagUnavailable
)

// AppendHeader appends the part of a message that precedes its body.
func AppendHeader(buffer []byte, header any) []byte {
	encoded := wire.Encode(header)
	return append(binary.LittleEndian.AppendUint32(buffer, uint32(len(encoded))), encoded...)
}

// ComputeBodyLength returns the number of bytes that AppendBlocks appends.
func ComputeBodyLength(blocks []Block) int {
	length := len(blocks) * descriptorSize
	for _, block := range blocks {
		length += len(block.Data)
	}
	return length
}

// AppendBlocks appends the body of a message.
func AppendBlocks(buffer []byte, blocks []Block) []byte {
	buffer = appendDescriptors(slices.Grow(buffer, ComputeBodyLength(blocks)), blocks)
	for _, block := range blocks {
		buffer = append(buffer, block.Data...)
	}
	return buffer
}

func appendDescriptors(buffer []byte, blocks []Block) []byte {
	for _, block := range blocks {
		flag := byte(0)
		switch {
		case len(block.Data) > 0:
			flag = flagData
		case block.Corrupt:
			flag = flagCorrupt
		case block.Unavailable:
			flag = flagUnavailable
		}
		buffer = binary.LittleEndian.AppendUint32(append(buffer, flag), uint32(block.Index))
		buffer = appendStamp(buffer, block.Stamp)
	}
	return buffer
}

// EncodeMessage returns a message with header and blocks.
func EncodeMessage(header any, blocks []Block) []byte {
	return AppendBlocks(AppendHeader(nil, header), blocks)
}

// EncodeFrame returns the length of a message (4 bytes) and then the message, in a pooled buffer.
func EncodeFrame(header any, blocks []Block) *bufferpool.Buffer {
	encodedHeader := AppendHeader(nil, header)
	length := len(encodedHeader) + ComputeBodyLength(blocks)
	buffer := bufferpool.Acquire(frameLengthSize + length)
	buffer.Bytes = AppendBlocks(append(binary.LittleEndian.AppendUint32(buffer.Bytes[:0], uint32(length)), encodedHeader...), blocks)
	return buffer
}

// DecodeMessage returns the parts of message. The data of the blocks refers to message.
func DecodeMessage[Header any](message []byte) (header Header, blocks []Block, err error) {
	header, body, err := splitMessage[Header](message)
	if err != nil {
		return header, nil, err
	}
	blocks = make([]Block, 0, (len(body)+BlockSize)/(descriptorSize+BlockSize))
	for dataBytes := 0; len(body) > dataBytes; body = body[descriptorSize:] {
		flag := body[0]
		if flag == flagData {
			dataBytes += BlockSize
		}
		if flag > flagUnavailable || len(body) < descriptorSize+dataBytes || len(blocks) == MaxBlockCount {
			return header, nil, fmt.Errorf("block %d of a message has flag %d and %d bytes: %w", len(blocks), flag, len(body), ErrInvalidArgument)
		}
		block := Block{
			Index: int64(binary.LittleEndian.Uint32(body[1:])), Stamp: decodeStamp(body[5:]),
			Corrupt: flag == flagCorrupt, Unavailable: flag == flagUnavailable,
		}
		if flag == flagData {
			block.Data = []byte{} // Its position depends on the number of descriptors.
		}
		blocks = append(blocks, block)
	}
	for position := range blocks {
		if block := &blocks[position]; block.Data != nil {
			block.Data, body = body[:BlockSize:BlockSize], body[BlockSize:]
		}
	}
	return header, blocks, nil
}

func splitMessage[Header any](message []byte) (header Header, body []byte, err error) {
	if len(message) < headerLengthSize || int(binary.LittleEndian.Uint32(message)) > len(message)-headerLengthSize {
		return header, nil, fmt.Errorf("message of %d bytes is shorter than its header: %w", len(message), ErrInvalidArgument)
	}
	end := headerLengthSize + int(binary.LittleEndian.Uint32(message))
	header, err = wire.Decode[Header](message[headerLengthSize:end])
	return header, message[end:], err
}

func appendStamp(buffer []byte, stamp diskrecord.Stamp) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer, uint64(stamp.Epoch)), stamp.Sequence)
}

func decodeStamp(encoded []byte) diskrecord.Stamp {
	return diskrecord.Stamp{Epoch: ids.Epoch(binary.LittleEndian.Uint64(encoded)), Sequence: binary.LittleEndian.Uint64(encoded[8:])}
}
