package apiserver

import (
	"context"
	"fmt"
	"sync"

	"connectrpc.com/connect"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/disk/diskclient"
)

const exportChunkBytes = 512 << 10

// chunkRead is a read of an export. data and err are valid once done is closed.
type chunkRead struct {
	offset int64
	data   []byte
	err    error
	done   chan struct{}
}

// ExportDisk implements the API call of the same name.
func (s *Server) ExportDisk(ctx context.Context, request *evacv1.ExportDiskRequest, stream *connect.ServerStream[evacv1.ExportDiskResponse]) error {
	if request.Snapshot != "" {
		return s.exportSnapshot(ctx, request, stream)
	}
	record, err := s.claimDisk(ctx, request)
	if err != nil {
		return err
	}
	device, err := s.attachDisk(ctx, record)
	if err != nil {
		return err
	}
	defer device.Close()
	if err := sendDisk(ctx, device, record.Spec.DiskBytes, stream); err != nil {
		return fmt.Errorf("export the disk of VM %s: %w", request.Name, err)
	}
	return nil
}

// claimDisk returns the record of a stopped VM with a whole disk, under an epoch for the export.
func (s *Server) claimDisk(ctx context.Context, request *evacv1.ExportDiskRequest) (vmrecord.Record, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	entry, err := s.readTargetVM(ctx, request.Name, request.VmId)
	if err != nil {
		return entry.Record, err
	}
	return vmrecord.Type.Propose(ctx, s.Groups, entry.Record.ID, vmrecord.ClaimDisk(entry.Record.Epoch))
}

func sendDisk(ctx context.Context, device *diskclient.Device, sizeBytes int64, stream *connect.ServerStream[evacv1.ExportDiskResponse]) error {
	listCtx, cancel := context.WithTimeout(ctx, diskRequestTimeout)
	ranges, err := device.ListAllocatedRanges(listCtx, 0, sizeBytes)
	cancel()
	if err != nil {
		return err
	}
	return sendRanges(ctx, device, ranges, sizeBytes, stream)
}

// exportSource is a disk or a snapshot.
type exportSource interface {
	ReadAt(ctx context.Context, data []byte, offset int64) error
}

// sendRanges sends zeros for everything outside ranges.
func sendRanges(ctx context.Context, device exportSource, ranges []diskclient.Range, sizeBytes int64, stream *connect.ServerStream[evacv1.ExportDiskResponse]) error {
	var readers sync.WaitGroup
	defer readers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	reads := make(chan *chunkRead, maxPendingRequests)
	readers.Go(func() { startReads(ctx, device, ranges, &readers, reads) })
	var sentBytes int64
	sendZerosUntil := func(offset int64) error {
		if offset == sentBytes {
			return nil
		}
		return stream.Send(&evacv1.ExportDiskResponse{ZeroBytes: offset - sentBytes})
	}
	for read := range reads {
		if <-read.done; read.err != nil {
			return fmt.Errorf("read at offset %d: %w", read.offset, read.err)
		}
		if isZero(read.data) {
			continue
		}
		if err := sendZerosUntil(read.offset); err != nil {
			return err
		}
		if err := stream.Send(&evacv1.ExportDiskResponse{Data: read.data}); err != nil {
			return err
		}
		sentBytes = read.offset + int64(len(read.data))
	}
	if ctx.Err() != nil {
		return ctx.Err() // startReads may have left out ranges.
	}
	return sendZerosUntil(sizeBytes)
}

// startReads sends the reads of ranges to reads in order, until ctx ends, and then closes it.
func startReads(ctx context.Context, device exportSource, ranges []diskclient.Range, readers *sync.WaitGroup, reads chan<- *chunkRead) {
	defer close(reads)
	for _, allocated := range ranges {
		for offset, end := allocated.Offset, allocated.Offset+allocated.Length; offset < end; offset += exportChunkBytes {
			read := &chunkRead{offset: offset, data: make([]byte, min(exportChunkBytes, end-offset)), done: make(chan struct{})}
			select {
			case reads <- read:
			case <-ctx.Done():
				return
			}
			readers.Go(func() {
				defer close(read.done)
				ctx, cancel := context.WithTimeout(ctx, diskRequestTimeout)
				defer cancel()
				read.err = device.ReadAt(ctx, read.data, read.offset)
			})
		}
	}
}
