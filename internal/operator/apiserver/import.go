package apiserver

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/disk/diskclient"
	"evac/internal/disk/diskprotocol"
	"evac/internal/vm/driver"
)

const (
	// importExtentBytes is the size and alignment of the writes that a replica stores fastest.
	importExtentBytes = 1 << 20
	// maxPendingRequests is the number of concurrent disk requests of an import or export.
	maxPendingRequests = 16
	// diskRequestTimeout ends a transfer whose disk has become unavailable.
	diskRequestTimeout = 2 * time.Minute
	// paddingReadTimeout is the interval at which a waiting read is compared with the evidence of a loss.
	paddingReadTimeout = 15 * time.Second
)

// attachDisk attaches the disk under the epoch of record, so that a later epoch fences the device.
func (s *Server) attachDisk(ctx context.Context, record vmrecord.Record) (*diskclient.Device, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	attach := s.Provisioner.Disks.Attach
	if record.HasUnfinishedImport() {
		attach = s.Provisioner.Disks.AttachForImport
	}
	device := attach(record.ID, record.Spec.DiskBytes, record.Epoch)
	if err := device.WaitUntilReady(ctx); err != nil {
		device.Close()
		return nil, fmt.Errorf("attach the disk of VM %s: %w", record.Spec.Name, err)
	}
	return device, nil
}

// ImportDisk implements the API call of the same name.
func (s *Server) ImportDisk(ctx context.Context, stream *connect.ClientStream[evacv1.ImportDiskRequest]) (*evacv1.ImportDiskResponse, error) {
	if !stream.Receive() {
		return nil, cmp.Or(stream.Err(), newError(connect.CodeInvalidArgument, "the stream has no message"))
	}
	record, err := s.beginImport(ctx, stream.Msg())
	if err != nil {
		return nil, err
	}
	device, err := s.attachDisk(ctx, record)
	if err != nil {
		return nil, err
	}
	defer device.Close()
	padding, err := readPadding(ctx, device, stream.Msg().SizeBytes, s.newLossCheck(record))
	if err != nil {
		return nil, err
	}
	if err := writeImage(ctx, device, maxPendingRequests, stream, padding); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if err := device.FinishImport(ctx); err != nil {
		return nil, err
	}
	if record, err = vmrecord.Type.Propose(ctx, s.Groups, record.ID, vmrecord.FinishImport(record.ImportID)); err != nil {
		return nil, err
	}
	s.publishRecord(ctx, record)
	return &evacv1.ImportDiskResponse{}, nil
}

// lossCheck reports whether the block at offset is known to be in no replica and no object.
type lossCheck func(ctx context.Context, offset int64) bool

func (s *Server) newLossCheck(record vmrecord.Record) lossCheck {
	return func(ctx context.Context, offset int64) bool {
		return s.Provisioner.Disks.IsObjectOfBlockLost(ctx, record.ID, offset)
	}
}

// readPadding returns the disk's bytes from imageBytes to the end of their block, which an import must keep. It fails
// if the block is lost, and names the size of an image that replaces it.
func readPadding(ctx context.Context, device exportSource, imageBytes int64, isLost lossCheck) ([]byte, error) {
	tailBytes := imageBytes % driver.BlockSize
	if tailBytes == 0 {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, diskRequestTimeout)
	defer cancel()
	for block, offset := make([]byte, driver.BlockSize), imageBytes-tailBytes; ; {
		readCtx, cancelRead := context.WithTimeout(ctx, paddingReadTimeout)
		err := device.ReadAt(readCtx, block, offset)
		hasTimedOut := readCtx.Err() != nil && ctx.Err() == nil
		switch cancelRead(); {
		case err == nil:
			return block[tailBytes:], nil
		case errors.Is(err, diskprotocol.ErrCorrupt), hasTimedOut && isLost(ctx, offset):
			return nil, newError(connect.CodeFailedPrecondition, "the image of %d bytes ends inside a block that is lost, so the bytes after it cannot be kept; pad the image to %d bytes",
				imageBytes, roundUpToBlock(imageBytes))
		case !hasTimedOut:
			return nil, fmt.Errorf("read the block in which the image of %d bytes ends: %w", imageBytes, err)
		}
	}
}

// probeDisk does what an import does before its first write, under an epoch that leaves the VM able to start.
func (s *Server) probeDisk(ctx context.Context, vm ids.VMID, request *evacv1.ImportDiskRequest) error {
	claimCtx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	record, err := vmrecord.Type.Read(claimCtx, s.Groups, vm)
	if err != nil || record.HasUnfinishedImport() {
		return err
	} else if err := cmp.Or(s.requireRevision(ctx, request.Revision)(record), record.ValidateStopped()); err != nil {
		return err
	} else if err := s.Provisioner.Disks.ValidateNotLost(claimCtx, vm); err != nil {
		return fmt.Errorf("the disk of VM %s is unchanged: %w", record.Spec.Name, err)
	}
	if record, err = vmrecord.Type.Propose(claimCtx, s.Groups, vm, vmrecord.ClaimDisk(record.Epoch)); err != nil {
		return err
	}
	device, err := s.attachDisk(ctx, record)
	if errors.Is(err, diskprotocol.ErrPartialImport) { // The VM cannot start anyway.
		return nil
	} else if err != nil {
		return err
	}
	defer device.Close()
	_, err = readPadding(ctx, device, request.SizeBytes, s.newLossCheck(record))
	return err
}

// beginImport records the import before its first write.
func (s *Server) beginImport(ctx context.Context, request *evacv1.ImportDiskRequest) (vmrecord.Record, error) {
	lookupCtx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	entry, err := s.findVMToErase(lookupCtx, request.Name, request.VmId)
	if err != nil {
		return entry.Record, err
	}
	if diskBytes := entry.Record.Spec.DiskBytes; request.SizeBytes <= 0 || request.SizeBytes > diskBytes {
		return entry.Record, newError(connect.CodeInvalidArgument, "the image has %d bytes, expected 1 to the %d bytes of the disk of VM %s", request.SizeBytes, diskBytes, request.Name)
	}
	if err := s.Provisioner.ValidateFirstUse(lookupCtx, entry); err != nil {
		return entry.Record, err
	} else if err := s.probeDisk(ctx, entry.Record.ID, request); err != nil {
		return entry.Record, err
	}
	ctx, cancel = context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return s.Provisioner.BeginImport(ctx, entry.Record.ID, vmrecord.NewImportID(), "", s.requireRevision(ctx, request.Revision))
}

// importDestination is a disk or an image.
type importDestination interface {
	WriteAt(ctx context.Context, data []byte, offset int64) error
	DiscardRange(ctx context.Context, offset, length int64) error
}

type importMessage[Message any] interface {
	*Message
	GetSizeBytes() int64
	GetData() []byte
	GetZeroBytes() int64
}

// writeImage returns when the current message of stream and all later ones are durable. padding, or else zeros, fills the last block.
func writeImage[Message any, Pointer importMessage[Message]](ctx context.Context, device importDestination, concurrency int, stream *connect.ClientStream[Message], padding []byte) (err error) {
	writer := &imageWriter{device: device}
	writer.requests, writer.ctx = errgroup.WithContext(ctx)
	writer.requests.SetLimit(concurrency)
	imageBytes := Pointer(stream.Msg()).GetSizeBytes()
	remainingBytes := imageBytes
	for hasMessage := true; hasMessage && writer.ctx.Err() == nil; hasMessage = stream.Receive() {
		data, zeroBytes := Pointer(stream.Msg()).GetData(), Pointer(stream.Msg()).GetZeroBytes()
		if zeroBytes < 0 || zeroBytes > remainingBytes-int64(len(data)) {
			err = newError(connect.CodeInvalidArgument, "%d bytes of data and zero_bytes %d at offset %d do not fit size_bytes %d",
				len(data), zeroBytes, imageBytes-remainingBytes, imageBytes)
			break
		}
		remainingBytes -= int64(len(data)) + zeroBytes
		writer.appendData(data)
		writer.appendZeros(zeroBytes)
	}
	if remainingBytes == 0 {
		writer.appendData(padding)
		writer.appendZeros(roundUpToBlock(imageBytes) - imageBytes - int64(len(padding)))
		writer.flushExtent()
		writer.flushHole()
	}
	if err = cmp.Or(writer.requests.Wait(), err, stream.Err()); err == nil && remainingBytes > 0 {
		err = newError(connect.CodeInvalidArgument, "the stream ended after %d of %d bytes", imageBytes-remainingBytes, imageBytes)
	}
	return err
}

// imageWriter turns consecutive bytes into concurrent writes of whole extents, and discards for
// each run of zero extents.
type imageWriter struct {
	ctx      context.Context
	device   importDestination
	requests *errgroup.Group
	// The holeBytes before offset have yet to be discarded, and extent has yet to be written at offset.
	offset, holeBytes int64
	extent            []byte
}

func isZero(data []byte) bool { return bytes.Count(data, []byte{0}) == len(data) }

func (w *imageWriter) appendData(data []byte) {
	for len(data) > 0 {
		if w.extent == nil {
			w.extent = make([]byte, 0, importExtentBytes)
		}
		length := min(len(data), importExtentBytes-len(w.extent))
		if w.extent, data = append(w.extent, data[:length]...), data[length:]; len(w.extent) == importExtentBytes {
			w.flushExtent()
		}
	}
}

func (w *imageWriter) appendZeros(byteCount int64) {
	if len(w.extent) > 0 {
		paddingBytes := min(byteCount, int64(importExtentBytes-len(w.extent)))
		w.appendData(make([]byte, paddingBytes))
		byteCount -= paddingBytes
	}
	tailBytes := byteCount % importExtentBytes
	w.offset += byteCount - tailBytes
	w.holeBytes += byteCount - tailBytes
	w.appendData(make([]byte, tailBytes))
}

func (w *imageWriter) flushExtent() {
	data, offset := w.extent, w.offset
	if isZero(data) {
		w.holeBytes += int64(len(data))
	} else {
		w.flushHole()
		w.startRequest(func(ctx context.Context) error { return w.device.WriteAt(ctx, data, offset) })
	}
	w.extent, w.offset = nil, offset+int64(len(data))
}

func (w *imageWriter) flushHole() {
	// A discard takes a round trip per 12 MiB while a replica is rebuilding, and each request has diskRequestTimeout.
	const maxDiscardBytes = 256 << 20
	for w.holeBytes > 0 {
		offset, length := w.offset-w.holeBytes, min(w.holeBytes, maxDiscardBytes)
		w.startRequest(func(ctx context.Context) error { return w.device.DiscardRange(ctx, offset, length) })
		w.holeBytes -= length
	}
}

func (w *imageWriter) startRequest(request func(context.Context) error) {
	w.requests.Go(func() error {
		ctx, cancel := context.WithTimeout(w.ctx, diskRequestTimeout)
		defer cancel()
		return request(ctx)
	})
}
