package replicastore

import (
	"encoding/binary"
	"fmt"

	"evac/internal/format/wire"
)

// An index file repeats its replica's element of the manifest. Only a salvage reads that description. It is
//
//	length (4) | result of encodeManifest for the one replica
//
// and has at most descriptionBaseBytes, plus descriptionChunkBytes for each table chunk.
const (
	descriptionLengthSize = 4
	descriptionBaseBytes  = 1024
	descriptionChunkBytes = 20
)

// locateDescription returns the whole blocks that follow the table chunks.
func (f *replicaFiles) locateDescription() (offset, length int64) {
	return (1 + 2*f.chunkCount) * BlockSize, (descriptionBaseBytes + descriptionChunkBytes*f.chunkCount + BlockSize - 1) &^ (BlockSize - 1)
}

// writeDescription does not sync.
func (f *replicaFiles) writeDescription(description manifestReplica) error {
	encoded := encodeManifest(manifest{Replicas: []manifestReplica{description}})
	data := append(binary.LittleEndian.AppendUint32(nil, uint32(len(encoded))), encoded...)
	offset, _ := f.locateDescription()
	return f.index.writeRange(append(data, make([]byte, -len(data)&(BlockSize-1))...), offset)
}

// readDescription returns ErrNotFound unless the description is intact and has identity.
func (f *replicaFiles) readDescription(identity replicaIdentity) (manifestReplica, error) {
	offset, length := f.locateDescription()
	data := make([]byte, length)
	if err := f.index.readRange(data, offset); err != nil {
		return manifestReplica{}, err
	}
	end := min(descriptionLengthSize+int64(binary.LittleEndian.Uint32(data)), length)
	if _, encoded, err := unpackManifest(data[descriptionLengthSize:end]); err == nil {
		if stored, err := wire.Decode[manifest](encoded); err == nil && len(stored.Replicas) == 1 && stored.Replicas[0].Identity == identity {
			return stored.Replicas[0], nil
		}
	}
	return manifestReplica{}, fmt.Errorf("%s does not describe a disk of %d bytes: %w", f.index.name, identity.SizeBytes, ErrNotFound)
}
