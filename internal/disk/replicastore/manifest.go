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
	formatVersion      = 2
	manifestHeaderSize = 12
	maxManifestSize    = 1 << 30
)

// manifest is the state of all replicas at a time not earlier than the start of a journal segment.
type manifest struct {
	Start    journalPosition   `cbor:"1,keyasint"`
	Replicas []manifestReplica `cbor:"2,keyasint,omitempty"`
	// HasPlaintextJournal is set from a migration until the journal of version 1 has been overwritten.
	HasPlaintextJournal bool `cbor:"3,keyasint,omitempty"`
}

// replicaIdentity has the properties of a replica that never change.
type replicaIdentity struct {
	FileID        fileID   `cbor:"1,keyasint"`
	Disk          ids.VMID `cbor:"2,keyasint"`
	SizeBytes     int64    `cbor:"3,keyasint"`
	DataFileCount int      `cbor:"4,keyasint"`
}

type manifestReplica struct {
	Identity replicaIdentity `cbor:"1,keyasint"`
	State    State           `cbor:"2,keyasint,omitzero"`
	// RecordNumber is that of the last journal record that State and Chunks include.
	RecordNumber uint64           `cbor:"3,keyasint,omitempty"`
	Chunks       []chunkReference `cbor:"4,keyasint,omitempty"`
	// FileLengths are lower bounds on the lengths of the data files and then of the index file.
	FileLengths []int64 `cbor:"5,keyasint,omitempty"`
	// GrownBytes, unless zero, replaces Identity.SizeBytes as the size of the disk.
	GrownBytes int64 `cbor:"6,keyasint,omitempty"`
	// Undo is omitted from the description in the index file.
	Undo []undoBatch `cbor:"7,keyasint,omitempty"`
	// Copy is set for the files of a Copy.
	Copy *storedCopy `cbor:"8,keyasint,omitempty"`
	// Parity is omitted from the description in the index file; see table_parity.go.
	Parity [][]byte `cbor:"9,keyasint,omitempty"`
}

func newReplicaIdentity(id fileID, disk ids.VMID, sizeBytes int64) replicaIdentity {
	return replicaIdentity{FileID: id, Disk: disk, SizeBytes: sizeBytes, DataFileCount: selectDataFileCount(sizeBytes)}
}

func (i replicaIdentity) validateIdentity() error {
	if i.DataFileCount < 1 || i.DataFileCount > maxDataFileCount {
		return fmt.Errorf("disk %s has %d data files, expected 1 to %d: %w", i.Disk, i.DataFileCount, maxDataFileCount, ErrInvalidArgument)
	}
	return ValidateSize(i.SizeBytes)
}

func encodeManifest(content manifest) []byte {
	body := snappy.Encode(nil, wire.Encode(content))
	data := binary.LittleEndian.AppendUint32(nil, formatVersion)
	data = binary.LittleEndian.AppendUint64(data, xxh3.Hash(body))
	return append(data, body...)
}

// unpackManifest returns the format version and the CBOR of a manifest file.
func unpackManifest(data []byte) (version uint32, encoded []byte, err error) {
	if len(data) < manifestHeaderSize {
		return 0, nil, fmt.Errorf("manifest has %d bytes, expected at least %d", len(data), manifestHeaderSize)
	}
	if version = binary.LittleEndian.Uint32(data); version < 1 || version > formatVersion {
		return 0, nil, fmt.Errorf("manifest has format version %d, expected 1 to %d", version, formatVersion)
	}
	body := data[manifestHeaderSize:]
	if actual, expected := xxh3.Hash(body), binary.LittleEndian.Uint64(data[4:]); actual != expected {
		return 0, nil, fmt.Errorf("manifest has checksum %016x, expected %016x", actual, expected)
	}
	if length, err := snappy.DecodedLen(body); err != nil || length > maxManifestSize {
		return 0, nil, fmt.Errorf("manifest length is invalid or exceeds %d bytes", maxManifestSize)
	}
	if encoded, err = snappy.Decode(nil, body); err != nil {
		return 0, nil, fmt.Errorf("decompress manifest: %w", err)
	}
	return version, encoded, nil
}
