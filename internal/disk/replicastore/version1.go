package replicastore

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/bits-and-blooms/bitset"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/format/wire"
)

// A replica file of format version 1 is a valid first data file, in which the position of each slot
// is its extent. The migration therefore moves no block. It replays the old journal into those files,
// which is idempotent, and builds the tables from their entry pages. The directory remains valid in
// version 1 until the manifest is replaced.

const (
	version1FrameHeaderSize = 12
	version1Create          = 1
	version1Delete          = 4
	// migrationConcurrency bounds the entry pages that are read at a time.
	migrationConcurrency = 64
	migrationLogInterval = 10 * time.Second
)

type version1Manifest struct {
	Salt    uint64 `cbor:"1,keyasint" v1:"Salt"`
	Segment uint64 `cbor:"2,keyasint" v1:"Segment"`
	// SegmentBytes is the length that Segment reaches before its successor begins.
	SegmentBytes int64                     `cbor:"3,keyasint" v1:"SegmentBytes"`
	Replicas     []version1ManifestReplica `cbor:"4,keyasint" v1:"Replicas"`
}

type version1ManifestReplica struct {
	FileID    fileID        `cbor:"1,keyasint" v1:"FileID"`
	Disk      ids.VMID      `cbor:"2,keyasint" v1:"Disk"`
	SizeBytes int64         `cbor:"3,keyasint" v1:"SizeBytes"`
	State     version1State `cbor:"4,keyasint" v1:"State"`
	Tail      []int64       `cbor:"5,keyasint" v1:"Tail"`
	Allocated []uint64      `cbor:"6,keyasint" v1:"Allocated"`
	Length    int64         `cbor:"7,keyasint" v1:"Length"`
}

type version1State struct {
	Fence    diskrecord.Version `cbor:"1,keyasint" v1:"Fence"`
	Progress diskrecord.Stamp   `cbor:"2,keyasint" v1:"Progress"`
	// Acknowledged is the predecessor of Progress, because a writer had one batch in flight.
	Acknowledged diskrecord.Stamp `cbor:"3,keyasint" v1:"Previous"`
	Rebuilding   bool             `cbor:"4,keyasint" v1:"Rebuilding"`
	First        diskrecord.Stamp `cbor:"5,keyasint" v1:"First"`
	Base         diskrecord.Stamp `cbor:"6,keyasint" v1:"Base"`
}

type version1Mutation struct {
	Kind      uint8           `cbor:"1,keyasint" v1:"Kind"`
	FileID    fileID          `cbor:"2,keyasint" v1:"FileID"`
	Disk      ids.VMID        `cbor:"3,keyasint" v1:"Disk"`
	SizeBytes int64           `cbor:"4,keyasint" v1:"SizeBytes"`
	State     version1State   `cbor:"5,keyasint" v1:"State"`
	Blocks    []version1Block `cbor:"6,keyasint" v1:"Blocks"`
}

type version1Block struct {
	_       struct{} `cbor:",toarray"`
	Index   int64
	Stamp   diskrecord.Stamp
	Data    []byte
	Corrupt bool
}

// version1Replica is a replica after the records that have been read so far.
type version1Replica struct {
	disk      ids.VMID
	sizeBytes int64
	state     version1State
	// allocated has the extents that have been written.
	allocated *bitset.BitSet
	// journaled has the blocks of the records, in order.
	journaled []Block
}

// splitVersion1Frames returns the payloads that precede the first invalid frame, and the length of
// their frames. A frame is: payload length (4) | XXH3 of the payload xor seed (8) | payload.
func splitVersion1Frames(data []byte, seed uint64) (payloads [][]byte, length int) {
	for len(data)-length >= version1FrameHeaderSize {
		rest := data[length:]
		end := version1FrameHeaderSize + int(binary.LittleEndian.Uint32(rest))
		if end == version1FrameHeaderSize || end > len(rest) || xxh3.Hash(rest[version1FrameHeaderSize:end])^seed != binary.LittleEndian.Uint64(rest[4:]) {
			break
		}
		payloads, length = append(payloads, rest[version1FrameHeaderSize:end]), length+end
	}
	return payloads, length
}

func (r *recovery) migrateVersion1(encodedManifest []byte) error {
	stored, err := wire.Decode[version1Manifest](encodedManifest)
	if err != nil {
		return err
	}
	sources := make(map[fileID]*version1Replica)
	for _, listed := range stored.Replicas {
		sources[listed.FileID] = &version1Replica{disk: listed.Disk, sizeBytes: listed.SizeBytes, state: listed.State, allocated: bitset.From(listed.Allocated)}
	}
	for _, segment := range []uint64{stored.Segment, stored.Segment + 1} {
		data, err := r.directory.readFile(getJournalName(segment))
		if err != nil {
			return err
		}
		payloads, length := splitVersion1Frames(data, stored.Salt+segment)
		for _, payload := range payloads {
			if err := r.readVersion1Mutation(sources, payload); err != nil {
				return fmt.Errorf("journal segment %d of format version 1: %w", segment, err)
			}
		}
		if int64(length) < stored.SegmentBytes { // Only a full segment has a successor.
			break
		}
	}
	for id, source := range sources {
		state := source.state
		replica, err := r.openReplica(newReplicaIdentity(id, source.disk, source.sizeBytes), State{
			Fence: state.Fence, Progress: state.Progress, Acknowledged: state.Acknowledged, Rebuilding: state.Rebuilding, First: state.First, Base: state.Base,
		})
		if err == nil {
			err = replica.replayVersion1Blocks(source)
		}
		if err != nil {
			return err
		}
	}
	if err := r.loadVersion1Pages(sources); err != nil {
		return err
	}
	for _, replica := range r.replicas {
		replica.recordNumber = 1
		if err := replica.inspectTable(nil); err != nil {
			return err
		}
	}
	return nil
}

func (r *recovery) loadVersion1Pages(sources map[fileID]*version1Replica) error {
	var totalCount, startedCount uint
	for _, source := range sources {
		totalCount += source.allocated.Count()
	}
	logger := r.config.Logger.With("replicas", len(sources), "total_extents", totalCount)
	logger.Info("migrating disk replicas from format version 1")
	reads, ctx := errgroup.WithContext(context.Background())
	reads.SetLimit(migrationConcurrency)
	startTime, logTime := time.Now(), time.Now()
	for id, source := range sources {
		for extent := range source.allocated.EachSet() {
			if ctx.Err() != nil {
				return reads.Wait()
			}
			reads.Go(func() error { return r.replicas[id].loadVersion1Page(int64(extent)) })
			if startedCount++; time.Since(logTime) >= migrationLogInterval {
				logTime = time.Now()
				remainingTime := time.Since(startTime) / time.Duration(startedCount) * time.Duration(totalCount-startedCount)
				logger.Info("migration of disk replicas continues", "read_extents", startedCount, "remaining_time", remainingTime.Round(time.Second))
			}
		}
	}
	return reads.Wait()
}

func (r *recovery) readVersion1Mutation(sources map[fileID]*version1Replica, payload []byte) error {
	mutation, err := wire.Decode[version1Mutation](payload)
	if err != nil {
		return err
	}
	source := sources[mutation.FileID]
	switch {
	case source == nil && mutation.Kind == version1Create:
		source = &version1Replica{disk: mutation.Disk, sizeBytes: mutation.SizeBytes, allocated: new(bitset.BitSet)}
		sources[mutation.FileID] = source
	case source == nil:
		return nil // The replica was deleted before the manifest was written.
	case mutation.Kind == version1Delete:
		delete(sources, mutation.FileID)
		return r.directory.resumeDeletion(mutation.FileID, source.disk)
	}
	source.state = mutation.State
	for _, block := range mutation.Blocks {
		source.journaled = append(source.journaled, Block{Index: block.Index, Stamp: block.Stamp, Data: block.Data, Corrupt: block.Corrupt})
	}
	return nil
}

func (r *Replica) replayVersion1Blocks(source *version1Replica) error {
	file := r.files.data[0]
	for _, block := range source.journaled {
		if err := validateBlocks([]Block{block}, 0, r.getBlockCount()); err != nil {
			return err
		}
		if err := writeVersion1Block(file, block); err != nil {
			return err
		}
		source.allocated.Set(uint(block.Index / ExtentBlockCount))
	}
	return nil
}

func (r *Replica) loadVersion1Page(extent int64) error {
	if err := r.validateExtent(extent); err != nil {
		return err
	}
	content := new(page)
	if err := r.files.data[0].readRange(content[:], extent*slotBytes); err != nil {
		return fmt.Errorf("read entries of extent %d of disk %s: %w", extent, r.GetDisk(), err)
	}
	hasChanged := markInvalidEntries(content, r.state.Progress)
	value := content.summarizePage(row{Slot: newSlotID(0, uint(extent), len(r.files.data))})
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.table.setRow(extent, value); hasChanged {
		r.pages[extent] = &cachedPage{content: content, isDirty: true}
	}
	return nil
}

// writeVersion1Block writes block as version 1 does, which marks a corrupt block by a wrong checksum.
func writeVersion1Block(file *storageFile, block Block) error {
	stored, data := newEntry(block), block.Data
	if len(data) == 0 {
		data = make([]byte, BlockSize)
	}
	if block.Corrupt {
		stored = entry{Stamp: block.Stamp, Checksum: ^computeChecksum(block.Index, block.Stamp, data)}
	}
	content, slotOffset := new(page), block.Index/ExtentBlockCount*slotBytes
	content.setEntry(0, stored)
	return errors.Join(file.writeRange(data, slotOffset+getOffsetInSlot(block.Index)),
		file.writeRange(content[:entrySize], slotOffset+block.Index%ExtentBlockCount*entrySize))
}

// markInvalidEntries makes the entries damaged that version 1 cannot have written for an intact block
// of a written extent. The others have no digest to compare with; only peers can tell if they are outdated.
func markInvalidEntries(content *page, progress diskrecord.Stamp) (hasChanged bool) {
	isZeroed := computeDigest(content) == 0
	for index := range int64(ExtentBlockCount) {
		if stored := content.getEntry(index); isZeroed || stored.State != statePresent || progress.IsBefore(stored.Stamp) || stored.Stamp.IsZero() != (stored.Checksum == 0) {
			content.setEntry(index, entry{Stamp: progress, State: stateDamaged})
			hasChanged = true
		}
	}
	return hasChanged
}

// eraseVersion1Journal overwrites the unencrypted blocks in the journal files.
func (r *recovery) eraseVersion1Journal() error {
	for _, file := range r.next.files {
		length, err := file.getLength()
		if err != nil {
			return err
		}
		if err := file.writeRange(make([]byte, length), 0); err != nil {
			return err
		}
	}
	return syncFiles(r.next.files[:])
}
