package blockstore

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/replicastore"
	"evac/internal/format/wire"
	"evac/internal/network/transport"
)

// A copy stream carries frames of a 4-byte little-endian length and a CBOR value. The rebuilding
// replica sends one copyHeader and then copyRequests. The source answers each of them, in order,
// with a copyResponse.
const (
	maxFrameSize = 1 << 20
	// frameTimeout ends a copy whose stream makes no progress.
	frameTimeout = 20 * time.Second
	// digestPageSize bounds the digests of one response.
	digestPageSize = 1024
)

var errSourceBusy = wire.NewError("blockstore.source_busy", "source is serving its maximum number of copies")

type copyHeader struct {
	Disk ids.VMID
	// Generation is that of the source when it was surveyed.
	Generation uint64
	Rank       int
	// IsExclusive refuses to share the source with a copy of the same or a lower rank.
	IsExclusive bool
}

type copyRequest struct {
	Extent int64
	// ListDigests requests the digests from Extent on, instead of the blocks of Extent whose
	// stamps differ from Stamps.
	ListDigests bool
	Stamps      []diskrecord.Stamp
}

type copyResponse struct {
	Digests []replicastore.ExtentDigest
	Blocks  []replicastore.Block
	Error   *wire.Error
}

func closeOnTimeout(connection net.Conn) *time.Timer {
	return time.AfterFunc(frameTimeout, func() { connection.Close() })
}

func writeFrame(connection net.Conn, value any) error {
	payload := wire.Encode(value)
	defer closeOnTimeout(connection).Stop()
	frame := binary.LittleEndian.AppendUint32(make([]byte, 0, 4+len(payload)), uint32(len(payload)))
	_, err := connection.Write(append(frame, payload...))
	return err
}

func receiveFrame[T any](connection net.Conn) (T, error) {
	defer closeOnTimeout(connection).Stop()
	return readFrame[T](connection)
}

func readFrame[T any](reader io.Reader) (value T, err error) {
	var header [4]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return value, err
	}
	length := binary.LittleEndian.Uint32(header[:])
	if length > maxFrameSize {
		return value, fmt.Errorf("frame length %d exceeds %d", length, maxFrameSize)
	}
	payload := make([]byte, length)
	if _, err := io.ReadFull(reader, payload); err != nil {
		return value, err
	}
	return wire.Decode[T](payload)
}

func receiveResponse(connection net.Conn) (copyResponse, error) {
	response, err := receiveFrame[copyResponse](connection)
	if err != nil {
		return response, err
	}
	return response, response.Error.ToError()
}

func (s *Store) handleCopyStream(from ids.HostID, stream *transport.Stream) {
	defer stream.Close()
	defer context.AfterFunc(s.ctx, func() { stream.Close() })()
	if err := s.serveCopy(stream); err != nil {
		s.config.Logger.Debug("disk copy ended", "target", from, "error", err)
		_ = writeFrame(stream, copyResponse{Error: wire.ConvertError(err)}) // The peer may have closed the stream.
	}
}

func (s *Store) serveCopy(connection net.Conn) error {
	header, err := receiveFrame[copyHeader](connection)
	if err != nil {
		return err
	}
	replica, err := s.engine.GetReplica(header.Disk)
	if err != nil {
		return err
	}
	ctx, release, ok := s.outgoingCopies.tryAcquire(s.ctx, header.Rank, header.IsExclusive)
	if !ok {
		return errSourceBusy
	}
	defer release()
	defer context.AfterFunc(ctx, func() { connection.Close() })()

	var response copyResponse
	for {
		// The generation is checked after the read, so the data belongs to the surveyed chain.
		status, err := replica.GetStatus()
		if err != nil {
			return err
		}
		if err := status.ValidateGeneration(header.Generation); err != nil {
			return err
		}
		if err := writeFrame(connection, response); err != nil {
			return err
		}
		request, err := receiveFrame[copyRequest](connection)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		response = copyResponse{}
		if request.ListDigests {
			response.Digests, err = replica.ListDigests(request.Extent, digestPageSize)
		} else {
			response.Blocks, err = replica.ReadDifference(request.Extent, request.Stamps)
			s.reportCorruptBlocks(header.Disk, response.Blocks)
		}
		if err != nil {
			return err
		}
	}
}
