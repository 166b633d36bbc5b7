package replicastore

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"sync/atomic"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"evac/internal/base/ids"
)

const (
	// A replica has one data file per dataFileShareBytes of its size, and at most maxDataFileCount.
	dataFileShareBytes = 256 << 20
	maxDataFileCount   = 8
	// The extension file is named like a further data file.
	extensionFileNumber = maxDataFileCount
	// The first block of an index file is: journal key (journalKeySize) | XXH3 of the key (8).
	journalKeySize = 16
)

// replicaFiles are the open files of one replica. The other fields than extension do not change after openReplicaFiles.
type replicaFiles struct {
	// all has the data files and then the index file.
	all, data  []*storageFile
	index      *storageFile
	chunkCount int64
	journalKey cipher.Block
	// header is the first block of index.
	header    []byte
	directory directory
	// extension is set once, before a record or a manifest with a larger size takes effect.
	extension atomic.Pointer[storageFile]
}

func selectDataFileCount(sizeBytes int64) int {
	return int(min(max(sizeBytes/dataFileShareBytes, 1), maxDataFileCount))
}

// openReplicaFiles creates the files that are missing. The caller syncs the directory.
func (d directory) openReplicaFiles(id fileID, disk ids.VMID, dataFileCount, chunkCount int) (*replicaFiles, error) {
	f := &replicaFiles{chunkCount: int64(chunkCount), directory: d}
	for number := range dataFileCount + 1 {
		name := getIndexName(id, disk)
		if number < dataFileCount {
			name = getDataName(id, number)
		}
		file, err := d.openStorageFile(name)
		if err != nil {
			f.closeFiles()
			return nil, err
		}
		f.all = append(f.all, file)
	}
	f.data, f.index = f.all[:dataFileCount], f.all[dataFileCount]
	if err := f.loadJournalKey(); err != nil {
		f.closeFiles()
		return nil, err
	}
	return f, nil
}

// loadJournalKey replaces a missing or damaged key. Data under the old one then fails its checksums.
func (f *replicaFiles) loadJournalKey() (err error) {
	header := make([]byte, BlockSize)
	if err := f.directory.readOrClear(f.index, header, 0); err != nil {
		return err
	}
	key := header[:journalKeySize]
	if xxh3.Hash(key) != binary.LittleEndian.Uint64(header[journalKeySize:]) {
		rand.Read(key)
		binary.LittleEndian.PutUint64(header[journalKeySize:], xxh3.Hash(key))
		if err := f.index.writeRange(header, 0); err != nil {
			return err
		}
		if err := f.index.syncWrites(); err != nil {
			return err
		}
	}
	f.header = header
	f.journalKey, err = aes.NewCipher(key)
	return err
}

// applyKeystream encrypts or decrypts the data of a journal record in place.
func (f *replicaFiles) applyKeystream(data, nonce []byte) {
	if len(data) > 0 {
		cipher.NewCTR(f.journalKey, nonce).XORKeyStream(data, data)
	}
}

// encryptData encrypts data in place under a new nonce, which is nil if data is empty.
func (f *replicaFiles) encryptData(data []byte) (nonce []byte) {
	if len(data) > 0 {
		nonce = make([]byte, aes.BlockSize)
		rand.Read(nonce)
		f.applyKeystream(data, nonce)
	}
	return nonce
}

// validateCiphertext checks that data and nonce can be the result of encryptData for blockCount blocks.
func validateCiphertext(data, nonce []byte, blockCount int) error {
	if len(data) != blockCount*BlockSize || blockCount > 0 && len(nonce) != aes.BlockSize {
		return fmt.Errorf("%d bytes of data with a nonce of %d, expected %d blocks: %w", len(data), len(nonce), blockCount, ErrInvalidArgument)
	}
	return nil
}

func (f *replicaFiles) closeFiles() {
	for _, file := range f.listFiles() {
		_ = file.Close() // The journal still holds whatever has not been synced.
	}
}

func (f *replicaFiles) locateSlot(slot slotID) (file *storageFile, offset int64) {
	number, position := slot.locateSlot(len(f.data))
	return f.data[number], int64(position) * slotBytes
}

// locatePage returns the position of the entry page of a row that has a slot.
func (f *replicaFiles) locatePage(value row) (file *storageFile, offset int64) {
	if value.IsAlternate {
		offset, length := f.locateDescription()
		return f.index, offset + length + int64(value.Slot-1)*BlockSize
	}
	return f.locateSlot(value.Slot)
}

func getChunkOffset(reference chunkReference) int64 {
	if reference.IsAlternate {
		return (2 + 2*reference.Index) * BlockSize
	}
	return (1 + 2*reference.Index) * BlockSize
}

// readPage returns the stored entry page of a row that has a slot, or nil if it does not have the row's digest.
func (f *replicaFiles) readPage(value row) (*page, error) {
	content := new(page)
	file, offset := f.locatePage(value)
	if err := file.readRange(content[:], offset); err != nil || computeDigest(content) != value.Digest {
		return nil, err
	}
	return content, nil
}

// syncFiles syncs files concurrently.
func syncFiles(files []*storageFile) error {
	var syncs errgroup.Group
	for _, file := range files {
		syncs.Go(file.syncWrites)
	}
	return syncs.Wait()
}
