package checkpoint

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/replicastore"
	"evac/internal/format/wire"
)

const (
	// MaxObjectBytes is the default size at which an object ends. Requests then cost little beside storage.
	MaxObjectBytes = 32 << 20
	// maxPutCount bounds the objects of one Writer that are in flight. One connection carries about 90 MB/s.
	maxPutCount = 3
)

// Destination describes where and how a Writer stores objects.
type Destination struct {
	Store    *objectstore.Store
	Prefix   string
	Version  uint64
	Priority objectstore.Priority
	// ObjectBytes is the size at which an object ends.
	ObjectBytes int
}

// Writer packs blocks into objects, and uploads them and reads them back in the background. One goroutine uses it, and calls
// Flush or Abort last.
type Writer struct {
	destination Destination
	// ctx ends with the first failed upload.
	ctx    context.Context
	cancel context.CancelCauseFunc
	puts   sync.WaitGroup
	// buffers has one element for each object that may be started.
	buffers chan []byte

	frame   frameBuilder
	data    []byte
	index   []frameEntry
	current Object
	objects []Object
	names   []string
}

// NewWriter returns a Writer whose uploads end with ctx.
func NewWriter(ctx context.Context, destination Destination) *Writer {
	w := &Writer{destination: destination, buffers: make(chan []byte, maxPutCount+1)}
	w.ctx, w.cancel = context.WithCancelCause(ctx)
	for range maxPutCount {
		w.buffers <- nil
	}
	return w
}

// AddExtent takes the intact or corrupt blocks of one extent whose stamps are greater than after, and retains their
// data. Extents ascend between two calls of Flush.
func (w *Writer) AddExtent(after diskrecord.Stamp, blocks []replicastore.Block) error {
	if len(blocks) == 0 {
		return context.Cause(w.ctx)
	}
	extent, dataBytes := blocks[0].Index/replicastore.ExtentBlockCount, int64(0)
	for _, block := range blocks {
		if dataBytes += int64(len(block.Data)); block.Unavailable {
			return fmt.Errorf("block %d is unreadable: %w", block.Index, replicastore.ErrIncomplete)
		}
	}
	if slices.ContainsFunc(blocks, func(block replicastore.Block) bool { return block.Corrupt }) {
		w.current.CorruptExtents = append(w.current.CorruptExtents, extent)
	}
	if spans := w.current.Spans; len(spans) == 0 || spans[len(spans)-1].After != after {
		w.current.Spans = append(spans, Span{First: extent, After: after})
	}
	span := &w.current.Spans[len(w.current.Spans)-1]
	span.End, span.DataBytes, w.current.DataBytes = extent+1, span.DataBytes+dataBytes, w.current.DataBytes+dataBytes
	if w.frame.addExtent(extent, blocks); w.frame.isFull() {
		w.endFrame()
	}
	if len(w.data) >= w.destination.ObjectBytes {
		w.endObject()
	}
	return context.Cause(w.ctx)
}

func (w *Writer) endFrame() {
	if !w.frame.isEmpty() {
		data, entry := w.frame.appendFrame(w.data)
		w.data, w.index = data, append(w.index, entry)
	}
}

func (w *Writer) endObject() {
	if w.endFrame(); len(w.index) == 0 {
		return
	}
	object, data := w.current, append(w.data, wire.Encode(w.index)...)
	object.Name, object.IndexOffset, object.SizeBytes = w.reserveName(blocksSuffix), int64(len(w.data)), int64(len(data))
	w.objects, w.current, w.index, w.data = append(w.objects, object), Object{}, nil, <-w.buffers
	w.puts.Go(func() {
		if err := w.destination.Store.PutVerified(w.ctx, object.Name, data, w.destination.Priority); err != nil {
			w.cancel(err)
		}
		w.buffers <- data[:0]
	})
}

func (w *Writer) reserveName(suffix string) string {
	w.names = append(w.names, generateName(w.destination.Prefix, w.destination.Version, suffix))
	return w.names[len(w.names)-1]
}

// Flush returns the objects since its last call, once they are stored.
func (w *Writer) Flush() (objects []Object, err error) {
	w.endObject()
	w.puts.Wait()
	objects, w.objects = w.objects, nil
	return objects, context.Cause(w.ctx)
}

// PutManifest follows Flush, and returns the name of the stored manifest.
func (w *Writer) PutManifest(manifest Manifest) (string, error) {
	name, data := w.reserveName(manifestSuffix), encodeManifest(manifest)
	w.names = append(w.names, GetCopyName(name))
	var puts errgroup.Group
	for _, name := range []string{name, GetCopyName(name)} {
		puts.Go(func() error { return w.destination.Store.PutVerified(w.ctx, name, data, w.destination.Priority) })
	}
	return name, puts.Wait()
}

// Abort ends the uploads, and returns the names of all objects that may have been stored.
func (w *Writer) Abort() []string {
	w.cancel(context.Canceled)
	w.puts.Wait()
	return slices.Clone(w.names)
}
