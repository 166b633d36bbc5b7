package replicastore

import (
	"errors"
	"io/fs"
	"slices"
)

// A disk only grows, and its new blocks were never written, so replicas of different sizes agree on every block that
// both have. A replica therefore takes a larger size in memory at once. Each later record has that size, so no block
// is durable beyond the durable size.
//
// The index file has room only for the size at the creation. A grown replica also has an extension file:
//
//	description, with room for MaxSizeBytes | two positions per further table chunk

const maxChunkCount = MaxSizeBytes / ExtentBytes / chunkRowCount

// Grow raises the size to sizeBytes, which the disk's record has had, whatever the free capacity. It writes nothing.
func (r *Replica) Grow(sizeBytes int64) {
	if sizeBytes > r.GetSizeBytes() && ValidateSize(sizeBytes) == nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.growLocked(sizeBytes)
	}
}

func (r *Replica) growLocked(sizeBytes int64) {
	if sizeBytes > r.GetSizeBytes() {
		r.table.growTable(countExtents(sizeBytes / BlockSize))
		r.sizeBytes.Store(sizeBytes)
	}
}

// GetGrownBytes returns the size of the disk, or zero if that is still the one at the replica's creation.
func (r *Replica) GetGrownBytes() int64 {
	if sizeBytes := r.GetSizeBytes(); sizeBytes > r.identity.SizeBytes {
		return sizeBytes
	}
	return 0
}

// applyGrowthLocked takes the GrownBytes of a record or a description. It requires r.mu.
func (r *Replica) applyGrowthLocked(grownBytes int64) error {
	if grownBytes <= r.recordedBytes {
		return nil
	}
	if err := ValidateSize(grownBytes); err != nil {
		return err
	}
	r.growLocked(grownBytes)
	r.recordedBytes = grownBytes
	return r.openExtension()
}

// openExtension does not sync the directory, which precedes every manifest.
func (r *Replica) openExtension() error {
	if r.files.extension.Load() != nil {
		return nil
	}
	file, err := r.files.directory.openStorageFile(getDataName(r.identity.FileID, extensionFileNumber))
	r.files.extension.Store(file)
	return err
}

func (f *replicaFiles) listFiles() []*storageFile {
	if extension := f.extension.Load(); extension != nil {
		return append(slices.Clip(f.all), extension)
	}
	return f.all
}

func (f *replicaFiles) locateChunk(reference chunkReference) (file *storageFile, offset int64) {
	if reference.Index < f.chunkCount {
		return f.index, getChunkOffset(reference)
	}
	reference.Index -= f.chunkCount
	return f.extension.Load(), getDescriptionBytes(maxChunkCount) + getChunkOffset(reference)
}

// findIdentity returns the identity of an orphan, which may have been created with any size. It looks for the
// description at the position for expectedBytes, and then at every other.
func (d directory) findIdentity(orphan Orphan, expectedBytes int64) (replicaIdentity, error) {
	index, err := d.openStorageFile(getIndexName(orphan.fileID, orphan.Disk))
	if err != nil {
		return replicaIdentity{}, err
	}
	defer index.Close()
	length, err := index.getLength()
	for attempt := int64(0); err == nil && attempt <= min(length/(2*BlockSize), maxChunkCount); attempt++ {
		files := replicaFiles{chunkCount: attempt}
		if attempt == 0 {
			files.chunkCount = countChunks(countExtents(expectedBytes / BlockSize))
		}
		offset, limit := files.locateDescription()
		found, err := readDescription(index, offset, limit)
		if !errors.Is(err, ErrNotFound) && (err != nil || found.Identity.FileID == orphan.fileID && found.Identity.Disk == orphan.Disk) {
			return found.Identity, err
		}
	}
	if err == nil {
		err = ErrNotFound
	}
	return replicaIdentity{}, err
}

// readLatestDescription returns ErrNotFound unless an intact description has the replica's identity.
func (r *Replica) readLatestDescription() (manifestReplica, error) {
	d := r.files.directory
	if _, err := d.fs.Stat(d.getPath(getDataName(r.identity.FileID, extensionFileNumber))); !errors.Is(err, fs.ErrNotExist) {
		if err := r.openExtension(); err != nil {
			return manifestReplica{}, err
		}
		found, err := readDescription(r.files.extension.Load(), 0, getDescriptionBytes(maxChunkCount))
		if !errors.Is(err, ErrNotFound) && (err != nil || found.Identity == r.identity) {
			return found, err
		}
	}
	offset, length := r.files.locateDescription()
	found, err := readDescription(r.files.index, offset, length)
	if err == nil && found.Identity != r.identity {
		err = ErrNotFound
	}
	return found, err
}
