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

func getDescriptionBytes(chunkCount int64) int64 {
	return (descriptionBaseBytes + descriptionChunkBytes*chunkCount + BlockSize - 1) &^ (BlockSize - 1)
}

// locateDescription returns the whole blocks that follow the table chunks.
func (f *replicaFiles) locateDescription() (offset, length int64) {
	return (1 + 2*f.chunkCount) * BlockSize, getDescriptionBytes(f.chunkCount)
}

// writeDescription does not sync.
func (f *replicaFiles) writeDescription(description manifestReplica) error {
	description.Copy, description.Parity = description.Copy.abbreviateForDescription(), nil
	encoded := encodeManifest(manifest{Replicas: []manifestReplica{description}})
	data := append(binary.LittleEndian.AppendUint32(nil, uint32(len(encoded))), encoded...)
	data = append(data, make([]byte, -len(data)&(BlockSize-1))...)
	if description.GrownBytes > 0 {
		return f.extension.Load().writeRange(data, 0)
	}
	offset, _ := f.locateDescription()
	return f.index.writeRange(data, offset)
}

// readDescription returns ErrNotFound unless file has an intact description of at most maxLength bytes at offset.
func readDescription(file *storageFile, offset, maxLength int64) (manifestReplica, error) {
	data := make([]byte, BlockSize)
	if err := file.readRange(data, offset); err != nil {
		return manifestReplica{}, err
	}
	end := descriptionLengthSize + int64(binary.LittleEndian.Uint32(data))
	if end <= maxLength && binary.LittleEndian.Uint32(data[descriptionLengthSize:]) == formatVersion {
		data = make([]byte, (end+BlockSize-1)&^(BlockSize-1))
		if err := file.readRange(data, offset); err != nil {
			return manifestReplica{}, err
		}
		if _, encoded, err := unpackManifest(data[descriptionLengthSize:end]); err == nil {
			if stored, err := wire.Decode[manifest](encoded); err == nil && len(stored.Replicas) == 1 {
				return stored.Replicas[0], nil
			}
		}
	}
	return manifestReplica{}, fmt.Errorf("%s has no description at offset %d: %w", file.name, offset, ErrNotFound)
}
