package checkpoint

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/replicastore"
	"evac/internal/network/linksched"
)

var zeroBlock [blockSize]byte

// ImageWriter stores a checkpoint that belongs to no disk. One goroutine uses it, and calls Close or Abort last.
type ImageWriter struct {
	writer    *Writer
	sizeBytes int64
	// offset is the end of the last write, and blocks has those of the extent before it.
	offset int64
	blocks []replicastore.Block
}

// NewImageWriter returns a writer of objects under prefix, which ends with a slash.
func NewImageWriter(ctx context.Context, store *objectstore.Store, prefix string, sizeBytes int64) *ImageWriter {
	return &ImageWriter{sizeBytes: sizeBytes, writer: NewWriter(ctx, Destination{
		Store: store, Prefix: prefix, Version: 1, Priority: objectstore.FixedPriority(linksched.ClassRepair), ObjectBytes: MaxObjectBytes,
	})}
}

// WriteAt takes whole blocks that follow those of the last call. It stores no zeros, and does not retain data.
func (w *ImageWriter) WriteAt(data []byte, offset int64) error {
	if offset < w.offset || offset%blockSize != 0 || len(data)%blockSize != 0 || offset > w.sizeBytes-int64(len(data)) {
		return fmt.Errorf("%d bytes at offset %d are not aligned to %d or not within %d to %d: %w",
			len(data), offset, blockSize, w.offset, w.sizeBytes, replicastore.ErrInvalidArgument)
	}
	w.offset = offset
	for content := range slices.Chunk(data, blockSize) {
		if len(w.blocks) > 0 && w.blocks[0].Index*blockSize/extentBytes != w.offset/extentBytes {
			if err := w.endExtent(); err != nil {
				return err
			}
		}
		if !bytes.Equal(content, zeroBlock[:]) {
			w.blocks = append(w.blocks, replicastore.Block{Index: w.offset / blockSize, Stamp: diskrecord.OriginStamp, Data: bytes.Clone(content)})
		}
		w.offset += blockSize
	}
	return nil
}

func (w *ImageWriter) endExtent() error {
	blocks := w.blocks
	w.blocks = nil
	return w.writer.AddExtent(diskrecord.Stamp{}, blocks)
}

// Close returns the name of the manifest.
func (w *ImageWriter) Close() (string, error) {
	defer w.Abort()
	if err := replicastore.ValidateSize(w.sizeBytes); err != nil {
		return "", err
	}
	if err := w.endExtent(); err != nil {
		return "", err
	}
	objects, err := w.writer.Flush()
	if err != nil {
		return "", err
	}
	return w.writer.PutManifest(Manifest{SizeBytes: w.sizeBytes, Stamp: diskrecord.OriginStamp, Objects: objects})
}

// Abort ends the uploads. DeleteAll removes what they have stored.
func (w *ImageWriter) Abort() { w.writer.Abort() }

// Copy stores the content of source under prefix, without its garbage, and returns the name of the manifest.
func Copy(ctx context.Context, source *Reader, store *objectstore.Store, prefix string) (string, error) {
	writer := NewImageWriter(ctx, store, prefix, source.Manifest.SizeBytes)
	defer writer.Abort()
	for first, end := int64(0), source.Manifest.getExtentCount(); first < end; first += MaxReadExtentCount {
		blocks, err := source.ReadExtents(ctx, first, min(first+MaxReadExtentCount, end))
		for index := 0; index < len(blocks) && err == nil; index++ {
			if err = writer.WriteAt(blocks[index].Data, blocks[index].Index*blockSize); blocks[index].Corrupt {
				err = diskrecord.ErrCorruptCheckpoint
			}
		}
		if err != nil {
			return "", err
		}
	}
	return writer.Close()
}
