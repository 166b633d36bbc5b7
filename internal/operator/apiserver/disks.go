package apiserver

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/disk/blockstore"
	"evac/internal/vm/driver"
)

const (
	// diskChunkBytes is the unit of an export. With its framing it is less than maxRequestBytes.
	diskChunkBytes = 512 << 10
	// maxPendingChunks is the number of chunks that an import writes concurrently.
	maxPendingChunks = 8
	// chunkTimeout ends a transfer whose disk has become unavailable.
	chunkTimeout = time.Minute
)

// streamInterceptor authorizes the streaming calls, which have no timeout.
type streamInterceptor struct {
	connect.UnaryInterceptorFunc
	authorizeCall func(http.Header, connect.Spec) error
}

func (i streamInterceptor) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, connection connect.StreamingHandlerConn) error {
		if err := i.authorizeCall(connection.RequestHeader(), connection.Spec()); err != nil {
			return err
		}
		err := next(ctx, connection)
		if errors.Is(err, blockstore.ErrStaleEpoch) {
			return newError(connect.CodeAborted, "the VM was started, or another import or export took its disk: %w", err)
		}
		return convertError(err)
	}
}

// claimDisk attaches the disk of a stopped VM under an epoch of its own, so that the next start,
// import or export fences the device. It changes nothing if the disk is smaller than minBytes.
func (s *Server) claimDisk(ctx context.Context, name string, minBytes int64) (device *blockstore.Device, sizeBytes int64, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	entry, err := s.readVM(ctx, name)
	if err != nil {
		return nil, 0, err
	}
	record := entry.Record
	if sizeBytes = record.Spec.DiskBytes; minBytes < 0 || minBytes > sizeBytes {
		return nil, 0, newError(connect.CodeInvalidArgument, "an image of %d bytes does not fit the %d bytes of the disk of VM %s", minBytes, sizeBytes, name)
	}
	if record.Intent != vmrecord.IntentStopped || record.HasOwner() {
		return nil, 0, newError(connect.CodeFailedPrecondition, "VM %s is not stopped; run evac vm stop %[1]s", name)
	}
	if record, err = vmrecord.Type.Propose(ctx, s.Groups, record.ID, vmrecord.ClaimDisk(record.Epoch)); err != nil {
		return nil, 0, err
	}
	device = s.Provisioner.Disks.Attach(record.ID, sizeBytes, record.Epoch)
	if err := device.WaitUntilReady(ctx); err != nil {
		device.Close()
		return nil, 0, fmt.Errorf("attach the disk of VM %s: %w", name, err)
	}
	return device, sizeBytes, nil
}

// ImportDisk implements the API call of the same name.
func (s *Server) ImportDisk(ctx context.Context, stream *connect.ClientStream[evacv1.ImportDiskRequest]) (*evacv1.ImportDiskResponse, error) {
	if !stream.Receive() {
		return nil, cmp.Or(stream.Err(), newError(connect.CodeInvalidArgument, "the stream has no message"))
	}
	imageBytes := stream.Msg().SizeBytes
	device, _, err := s.claimDisk(ctx, stream.Msg().Name, imageBytes)
	if err != nil {
		return nil, err
	}
	defer device.Close()
	writes, ctx := errgroup.WithContext(ctx)
	writes.SetLimit(maxPendingChunks)
	var receivedBytes int64
	for hasMessage := true; hasMessage && ctx.Err() == nil; hasMessage = stream.Receive() {
		data, offset := stream.Msg().Data, receivedBytes
		receivedBytes += int64(len(data))
		if receivedBytes > imageBytes || receivedBytes < imageBytes && len(data)%driver.BlockSize != 0 {
			err = newError(connect.CodeInvalidArgument, "%d bytes at offset %d exceed size_bytes %d or are not a multiple of %d", len(data), offset, imageBytes, driver.BlockSize)
			break
		}
		if len(data) > 0 {
			writes.Go(func() error { return importChunk(ctx, device, data, offset) })
		}
	}
	if err := cmp.Or(writes.Wait(), err, stream.Err()); err != nil {
		return nil, err
	}
	if receivedBytes < imageBytes {
		return nil, newError(connect.CodeInvalidArgument, "the stream ended after %d of %d bytes", receivedBytes, imageBytes)
	}
	return &evacv1.ImportDiskResponse{}, nil
}

func isZero(data []byte) bool { return bytes.Count(data, []byte{0}) == len(data) }

// importChunk pads data to whole blocks. It does not write zeros over zeros, so the disk stays sparse.
func importChunk(ctx context.Context, device driver.BlockDevice, data []byte, offset int64) error {
	ctx, cancel := context.WithTimeout(ctx, chunkTimeout)
	defer cancel()
	data = append(data, make([]byte, roundUpToBlock(int64(len(data)))-int64(len(data)))...)
	if isZero(data) {
		stored := make([]byte, len(data))
		if err := device.ReadAt(ctx, stored, offset); err != nil || isZero(stored) {
			return err
		}
	}
	return device.WriteAt(ctx, data, offset)
}

// ExportDisk implements the API call of the same name.
func (s *Server) ExportDisk(ctx context.Context, request *evacv1.ExportDiskRequest, stream *connect.ServerStream[evacv1.ExportDiskResponse]) error {
	device, sizeBytes, err := s.claimDisk(ctx, request.Name, 0)
	if err != nil {
		return err
	}
	defer device.Close()
	buffer := make([]byte, diskChunkBytes)
	for offset := int64(0); offset < sizeBytes; offset += diskChunkBytes {
		response := &evacv1.ExportDiskResponse{Data: buffer[:min(diskChunkBytes, sizeBytes-offset)]}
		readCtx, cancel := context.WithTimeout(ctx, chunkTimeout)
		err := device.ReadAt(readCtx, response.Data, offset)
		cancel()
		if err != nil {
			return fmt.Errorf("read the disk of VM %s at offset %d: %w", request.Name, offset, err)
		}
		if isZero(response.Data) {
			response = &evacv1.ExportDiskResponse{ZeroBytes: int64(len(response.Data))}
		}
		if err := stream.Send(response); err != nil {
			return err
		}
	}
	return nil
}
