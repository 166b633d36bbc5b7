package multiraft

import (
	"bytes"
	"fmt"

	"github.com/klauspost/compress/zstd"

	"evac/internal/format/wire"
)

const (
	// minCompressedSnapshotBytes selects the snapshots of catalog shards, which grow with the fleet.
	minCompressedSnapshotBytes = 16 << 10
	maxSnapshotBytes           = 1 << 30
	// zstdMagic starts a zstd frame. In CBOR it would be a negative integer, which no snapshot is.
	zstdMagic = "\x28\xb5\x2f\xfd"
)

// encodeSnapshot returns the form in which s is sent: its wire encoding, in a zstd frame if that is large.
func encodeSnapshot(s snapshot) []byte {
	data := wire.Encode(s)
	if len(data) < minCompressedSnapshotBytes {
		return data
	}
	// The options are valid, so there is no error.
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	return encoder.EncodeAll(data, nil)
}

func decodeSnapshot(data []byte) (_ snapshot, err error) {
	if bytes.HasPrefix(data, []byte(zstdMagic)) {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxSnapshotBytes))
		defer decoder.Close()
		if data, err = decoder.DecodeAll(data, nil); err != nil {
			return snapshot{}, fmt.Errorf("decompress snapshot: %w", err)
		}
	}
	return wire.Decode[snapshot](data)
}
