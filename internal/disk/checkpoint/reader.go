package checkpoint

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"sync"

	"github.com/bits-and-blooms/bitset"
	"golang.org/x/sync/errgroup"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/replicastore"
	"evac/internal/format/wire"
)

const (
	// maxGetCount bounds the concurrent requests of one call.
	maxGetCount = 16
	// MaxReadExtentCount bounds one call of ReadExtents. Each call costs a request per layer.
	MaxReadExtentCount = 128
)

// Reader reads one checkpoint. It is safe for concurrent use. An object that has been collected meanwhile
// fails a read with objectstore.ErrNotFound.
type Reader struct {
	// Name is that of the manifest's object.
	Name     string
	Manifest Manifest
	store    *objectstore.Store
	priority objectstore.Priority
	// indexes has a []frameEntry by object name.
	indexes *sync.Map
}

// Open loads the manifest name. priority applies to all reads.
func Open(ctx context.Context, store *objectstore.Store, name string, priority objectstore.Priority) (*Reader, error) {
	manifest, err := LoadManifest(ctx, store, name, priority)
	if err != nil {
		return nil, err
	}
	return &Reader{Name: name, Manifest: manifest, store: store, priority: priority, indexes: new(sync.Map)}, nil
}

// WithPriority returns a Reader that shares the cache of r.
func (r *Reader) WithPriority(priority objectstore.Priority) *Reader {
	return &Reader{Name: r.Name, Manifest: r.Manifest, store: r.store, priority: priority, indexes: r.indexes}
}

// AdoptCache spares r the requests for the indexes that the Reader of an earlier checkpoint has loaded.
func (r *Reader) AdoptCache(earlier *Reader) {
	for _, object := range r.Manifest.Objects {
		if index, isLoaded := earlier.indexes.Load(object.Name); isLoaded {
			r.indexes.Store(object.Name, index)
		}
	}
}

func (r *Reader) loadIndex(ctx context.Context, object Object) ([]frameEntry, error) {
	if index, isLoaded := r.indexes.Load(object.Name); isLoaded {
		return index.([]frameEntry), nil
	}
	data, err := r.store.GetRange(ctx, object.Name, object.IndexOffset, object.SizeBytes-object.IndexOffset, r.priority)
	if err != nil {
		return nil, err
	}
	index, err := wire.Decode[[]frameEntry](data)
	offset := int64(0)
	for _, frame := range index {
		if frame.Offset == offset && frame.LengthBytes > 0 && frame.LengthBytes <= object.IndexOffset {
			offset += frame.LengthBytes
		} else {
			offset = -1
			break
		}
	}
	if err != nil || offset != object.IndexOffset {
		return nil, fmt.Errorf("the index of object %s does not describe its %d bytes: %w", object.Name, object.IndexOffset, objectstore.ErrDamaged)
	}
	r.indexes.Store(object.Name, index)
	return index, nil
}

// readObject returns the blocks that object has of the extents from first up to end, with at most two requests.
func (r *Reader) readObject(ctx context.Context, object Object, first, end int64) (blocks []replicastore.Block, err error) {
	index, err := r.loadIndex(ctx, object)
	frames := slices.DeleteFunc(slices.Clone(index), func(frame frameEntry) bool {
		return !object.overlapsExtents(max(frame.First, first), min(frame.End, end))
	})
	if len(frames) == 0 {
		return nil, err
	}
	start, last := frames[0].Offset, frames[len(frames)-1]
	data, err := r.store.GetRange(ctx, object.Name, start, last.Offset+last.LengthBytes-start, r.priority)
	if err != nil {
		return nil, err
	}
	for _, frame := range frames {
		decoded, err := decodeFrame(data[frame.Offset-start:][:frame.LengthBytes], first, end)
		if err != nil {
			return nil, fmt.Errorf("object %s at offset %d: %w", object.Name, frame.Offset, err)
		}
		blocks = append(blocks, decoded...)
	}
	return blocks, nil
}

// WithSize returns a reader that shares the cache of r, for the disk at another size. Its new blocks were never written.
func (r *Reader) WithSize(sizeBytes int64) *Reader {
	resized := r.WithPriority(r.priority)
	resized.Manifest.SizeBytes = sizeBytes
	return resized
}

// SplitObjects returns the objects of r that earlier, a checkpoint of the same disk, also lists, and a reader of the others.
func (r *Reader) SplitObjects(earlier Manifest) (shared Manifest, changes *Reader) {
	isShared := map[string]bool{}
	for _, object := range earlier.Objects {
		isShared[object.Name] = true
	}
	changes = r.WithPriority(r.priority)
	changes.Manifest.Objects = nil
	for _, object := range r.Manifest.Objects {
		if isShared[object.Name] {
			shared.Objects = append(shared.Objects, object)
		} else {
			changes.Manifest.Objects = append(changes.Manifest.Objects, object)
		}
	}
	return shared, changes
}

// ReadExtents returns every block of the extents from first up to end. One that was never written has no stamp.
func (r *Reader) ReadExtents(ctx context.Context, first, end int64) ([]replicastore.Block, error) {
	if first < 0 || first >= end || end > min(r.Manifest.getExtentCount(), first+MaxReadExtentCount) {
		return nil, fmt.Errorf("extents %d up to %d are not 1 to %d of the disk's %d: %w",
			first, end, MaxReadExtentCount, r.Manifest.getExtentCount(), replicastore.ErrInvalidArgument)
	}
	objects := slices.DeleteFunc(slices.Clone(r.Manifest.Objects), func(object Object) bool { return !object.overlapsExtents(first, end) })
	layers := make([][]replicastore.Block, len(objects))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxGetCount)
	for position, object := range objects {
		reads.Go(func() (err error) {
			layers[position], err = r.readObject(ctx, object, first, end)
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	firstBlock := first * replicastore.ExtentBlockCount
	blocks := make([]replicastore.Block, min(end*extentBytes, r.Manifest.SizeBytes)/blockSize-firstBlock)
	for position := range blocks {
		blocks[position].Index = firstBlock + int64(position)
	}
	// A block in a replaced part of an object is also in a later object, which overwrites it here.
	for position, layer := range layers {
		for _, block := range layer {
			if objects[position].IsInherited {
				block.Stamp = diskrecord.OriginStamp
			}
			if block.Index-firstBlock < int64(len(blocks)) {
				blocks[block.Index-firstBlock] = block
			}
		}
	}
	return blocks, nil
}

// ReadAt fills data from offset on. Both must be multiples of the block size, and within the disk.
func (r *Reader) ReadAt(ctx context.Context, data []byte, offset int64) error {
	limit := offset + int64(len(data))
	if offset < 0 || offset%blockSize != 0 || limit%blockSize != 0 || limit > r.Manifest.SizeBytes {
		return fmt.Errorf("%d bytes at offset %d are not aligned to %d or exceed the size %d: %w",
			len(data), offset, blockSize, r.Manifest.SizeBytes, replicastore.ErrInvalidArgument)
	}
	for first, end := offset/extentBytes, (limit+extentBytes-1)/extentBytes; first < end; first += MaxReadExtentCount {
		blocks, err := r.ReadExtents(ctx, first, min(first+MaxReadExtentCount, end))
		if err != nil {
			return err
		}
		for _, block := range blocks {
			if start := block.Index * blockSize; start >= offset && start < limit {
				if block.Corrupt {
					return fmt.Errorf("block %d: %w", block.Index, diskrecord.ErrCorruptCheckpoint)
				}
				destination := data[start-offset:][:blockSize]
				clear(destination[copy(destination, block.Data):])
			}
		}
	}
	return nil
}

// ListExtents returns, in ascending order, the extents outside which every byte is zero. It reads every index.
func (r *Reader) ListExtents(ctx context.Context) (extents []int64, err error) {
	var mu sync.Mutex
	var listed bitset.BitSet
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxGetCount)
	for _, object := range r.Manifest.Objects {
		reads.Go(func() error {
			index, err := r.loadIndex(ctx, object)
			for _, frame := range index {
				frameExtents, err := r.listFrameExtents(ctx, object, frame)
				if err != nil {
					return err
				}
				mu.Lock()
				for _, extent := range frameExtents {
					if extent >= 0 && extent < r.Manifest.getExtentCount() {
						listed.Set(uint(extent))
					}
				}
				mu.Unlock()
			}
			return err
		})
	}
	err = reads.Wait()
	for extent := range listed.EachSet() {
		extents = append(extents, int64(extent))
	}
	return extents, err
}

// listFrameExtents returns at least the extents in which frame has data or a corrupt block. It reads only a frame
// whose range must include holes or discarded extents.
func (r *Reader) listFrameExtents(ctx context.Context, object Object, frame frameEntry) (extents []int64, _ error) {
	if frame.End <= frame.First+minFrameDataBytes/blockSize {
		for extent := frame.First; extent < frame.End; extent++ {
			extents = append(extents, extent)
		}
		return extents, nil
	}
	compressed, err := r.store.GetRange(ctx, object.Name, frame.Offset, frame.LengthBytes, r.priority)
	if err != nil {
		return nil, err
	}
	header, blocks, err := parseFrame(compressed)
	for _, block := range blocks {
		extents = append(extents, block.Index/replicastore.ExtentBlockCount)
	}
	for _, discard := range header.Discards {
		if discard.Corrupt {
			extents = append(extents, discard.First/replicastore.ExtentBlockCount)
		}
	}
	return extents, err
}

// VerifyObject reads and authenticates every byte of an object.
func (r *Reader) VerifyObject(ctx context.Context, name string) error {
	_, err := r.store.Get(ctx, name, r.priority)
	return err
}

// RepairManifest stores the missing or damaged one of the manifest's two objects again.
func (r *Reader) RepairManifest(ctx context.Context) error {
	data, err := r.store.Get(ctx, r.Name, r.priority)
	copied, copyErr := r.store.Get(ctx, GetCopyName(r.Name), r.priority)
	switch {
	case objectstore.MayObjectBeLost(err) && copyErr == nil:
		return r.store.PutVerified(ctx, r.Name, copied, r.priority)
	case objectstore.MayObjectBeLost(copyErr) && err == nil:
		return r.store.PutVerified(ctx, GetCopyName(r.Name), data, r.priority)
	}
	return cmp.Or(err, copyErr)
}

// ObjectError is the failure of Verify at one block object.
type ObjectError struct {
	Name string
	Err  error
}

func (e *ObjectError) Error() string { return e.Err.Error() }
func (e *ObjectError) Unwrap() error { return e.Err }

// Verify reads the manifest again, checks that the store lists every object at its size, and reads the end of the
// oldest one, which a lifecycle rule would archive first. It does not find damaged blocks.
func (r *Reader) Verify(ctx context.Context) error {
	if _, err := LoadManifest(ctx, r.store, r.Name, r.priority); err != nil {
		return err
	}
	sizes, isListed := map[string]int64{}, map[string]bool{}
	for _, object := range r.Manifest.Objects {
		if directory := path.Dir(object.Name) + "/"; !isListed[directory] {
			listed, err := r.store.List(ctx, directory)
			if err != nil {
				return err
			}
			for _, info := range listed {
				sizes[info.Name] = info.SizeBytes
			}
			isListed[directory] = true
		}
		if expectedBytes := objectstore.ComputeStoredBytes(object.SizeBytes); sizes[object.Name] != expectedBytes {
			err := fmt.Errorf("object %s is listed with %d of its %d bytes: %w", object.Name, sizes[object.Name], expectedBytes, objectstore.ErrNotFound)
			return &ObjectError{object.Name, err}
		}
	}
	if len(r.Manifest.Objects) == 0 {
		return nil
	}
	oldest := r.Manifest.Objects[0]
	if _, err := r.store.GetRange(ctx, oldest.Name, oldest.SizeBytes-1, 1, r.priority); err != nil {
		return &ObjectError{oldest.Name, err}
	}
	return nil
}
