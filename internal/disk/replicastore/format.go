package replicastore

import (
	"encoding/binary"
	"fmt"

	"github.com/klauspost/compress/snappy"
	"github.com/zeebo/xxh3"

	"evac/internal/base/ids"
	"evac/internal/format/wire"
)

const (
	formatVersion      = 1
	manifestHeaderSize = 12
	maxManifestSize    = 1 << 30
	frameHeaderSize    = 12
)

// manifest is the state of all replicas at a time not earlier than the start of Segment.
type manifest struct {
	Salt    uint64
	Segment uint64
	// SegmentBytes is the length that Segment reaches before its successor begins.
	SegmentBytes int64
	Replicas     []manifestReplica
}

type manifestReplica struct {
	FileID    uint64
	Disk      ids.VMID
	SizeBytes int64
	State     State
	Tail      []int64
	Allocated []uint64
	Length    int64
}

type mutationKind uint8

// The values are part of the disk format.
const (
	mutationCreate mutationKind = iota + 1
	// mutationUpdate replaces the state and writes the blocks.
	mutationUpdate
	// mutationAppend is a mutationUpdate whose blocks are the last batch.
	mutationAppend
	mutationDelete
)

// mutation is one journal record. It holds results, not conditions, so replay is idempotent.
type mutation struct {
	Kind      mutationKind
	FileID    uint64
	Disk      ids.VMID `cbor:",omitempty"`
	SizeBytes int64    `cbor:",omitempty"`
	State     State
	Blocks    []Block `cbor:",omitempty"`
}

func encodeManifest(content manifest) []byte {
	body := snappy.Encode(nil, wire.Encode(content))
	data := binary.LittleEndian.AppendUint32(nil, formatVersion)
	data = binary.LittleEndian.AppendUint64(data, xxh3.Hash(body))
	return append(data, body...)
}

func decodeManifest(data []byte) (manifest, error) {
	if len(data) < manifestHeaderSize {
		return manifest{}, fmt.Errorf("manifest has %d bytes, expected at least %d", len(data), manifestHeaderSize)
	}
	if version := binary.LittleEndian.Uint32(data); version != formatVersion {
		return manifest{}, fmt.Errorf("manifest has format version %d, expected %d", version, formatVersion)
	}
	body := data[manifestHeaderSize:]
	if actual, expected := xxh3.Hash(body), binary.LittleEndian.Uint64(data[4:]); actual != expected {
		return manifest{}, fmt.Errorf("manifest has checksum %016x, expected %016x", actual, expected)
	}
	if length, err := snappy.DecodedLen(body); err != nil || length > maxManifestSize {
		return manifest{}, fmt.Errorf("manifest length is invalid or exceeds %d bytes", maxManifestSize)
	}
	decoded, err := snappy.Decode(nil, body)
	if err != nil {
		return manifest{}, fmt.Errorf("decompress manifest: %w", err)
	}
	return wire.Decode[manifest](decoded)
}

// appendFrame appends a frame for the segment whose salt plus number is seed.
func appendFrame(buffer, payload []byte, seed uint64) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(payload)))
	buffer = binary.LittleEndian.AppendUint64(buffer, xxh3.Hash(payload)^seed)
	return append(buffer, payload...)
}

// splitFrames returns the payloads that precede the first torn frame or frame of another segment.
func splitFrames(data []byte, seed uint64) [][]byte {
	var payloads [][]byte
	for len(data) >= frameHeaderSize {
		length := int64(binary.LittleEndian.Uint32(data))
		if length == 0 || length > int64(len(data)-frameHeaderSize) {
			break
		}
		payload := data[frameHeaderSize : frameHeaderSize+length]
		if xxh3.Hash(payload)^seed != binary.LittleEndian.Uint64(data[4:]) {
			break
		}
		payloads = append(payloads, payload)
		data = data[frameHeaderSize+length:]
	}
	return payloads
}
