package blockstore

import (
	"context"
	"errors"
	"fmt"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/replicastore"
	"evac/internal/format/wire"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// The names carry the version of the protocol.
const (
	recordMessageName = "disk.v1.record"
	copyStreamName    = "disk.v1.copy"
)

var (
	sealMethod      = transport.Method[sealRequest, replicastore.Status]{Name: "disk.v1.seal", Class: linksched.ClassControl}
	verifyMethod    = transport.Method[verifyRequest, struct{}]{Name: "disk.v1.verify", Class: linksched.ClassControl}
	writeMethod     = transport.Method[writeRequest, struct{}]{Name: "disk.v1.write", Class: linksched.ClassGuestIO}
	readMethod      = transport.Method[readRequest, readResponse]{Name: "disk.v1.read", Class: linksched.ClassGuestIO}
	lastBatchMethod = transport.Method[lastBatchRequest, lastBatchResponse]{Name: "disk.v1.last_batch", Class: linksched.ClassGuestIO}
)

// recordMessage is sent by the leader of a disk group after each change.
type recordMessage struct {
	Disk   ids.VMID
	Record diskrecord.Record
}

// sealRequest raises the fence to Version. A zero Version only reads the status.
type sealRequest struct {
	Disk    ids.VMID
	Version diskrecord.Version
}

type verifyRequest struct {
	Disk       ids.VMID
	Generation uint64
}

type writeRequest struct {
	Disk       ids.VMID
	Version    diskrecord.Version
	Batch      replicastore.Batch
	IsComplete bool
}

type readRequest struct {
	Disk         ids.VMID
	First, Count int64
}

type readResponse struct {
	Blocks []replicastore.Block
	Status replicastore.Status
}

type lastBatchRequest struct {
	Disk  ids.VMID
	After diskrecord.Stamp
}

type lastBatchResponse struct {
	Batch  replicastore.Batch
	Status replicastore.Status
}

func (s *Store) registerHandlers() {
	t := s.config.Transport
	sealMethod.Handle(t, s.handleSeal)
	verifyMethod.Handle(t, s.handleVerify)
	writeMethod.Handle(t, s.handleWrite)
	readMethod.Handle(t, s.handleRead)
	allocationMethod.Handle(t, s.handleAllocation)
	lastBatchMethod.Handle(t, s.handleLastBatch)
	t.HandleMessage(recordMessageName, s.handleRecordMessage)
	t.HandleStream(copyStreamName, s.handleCopyStream)
}

func (s *Store) handleRecordMessage(from ids.HostID, payload []byte) {
	message, err := wire.Decode[recordMessage](payload)
	if err != nil {
		s.config.Logger.Warn("invalid disk record message", "from", from, "error", err)
		return
	}
	s.config.Groups.AddHints(message.Disk.GetGroup(ids.KindDisk), []ids.HostID{from})
	s.distributeRecord(message.Disk, message.Record)
}

func (s *Store) handleSeal(ctx context.Context, _ ids.HostID, request sealRequest) (replicastore.Status, error) {
	replica, err := s.engine.GetReplica(request.Disk)
	if err != nil {
		return replicastore.Status{}, err
	}
	return replica.Seal(ctx, request.Version)
}

func (s *Store) handleVerify(ctx context.Context, _ ids.HostID, request verifyRequest) (struct{}, error) {
	replica, err := s.engine.GetReplica(request.Disk)
	if err != nil {
		return struct{}{}, err
	}
	return struct{}{}, replica.MarkVerified(ctx, request.Generation)
}

// validateWriter compares the writer of an unverified replica with the record. The replica's fence
// may have been rolled back with its blocks, and a batch that fits its chain verifies it.
func (s *Store) validateWriter(ctx context.Context, replica *replicastore.Replica, version diskrecord.Version) error {
	status, err := replica.GetStatus()
	if err != nil || status.Verified || status.Rebuilding {
		return err
	}
	record, err := s.readRecord(ctx, replica.GetDisk())
	if err == nil && version.CompareWriter(record.GetVersion()) < 0 {
		err = fmt.Errorf("disk %s: request version %s is less than record version %s: %w", replica.GetDisk(), version, record.GetVersion(), ErrStaleEpoch)
	}
	return err
}

func (s *Store) handleWrite(ctx context.Context, _ ids.HostID, request writeRequest) (struct{}, error) {
	replica, err := s.engine.GetReplica(request.Disk)
	if err != nil {
		return struct{}{}, err
	}
	if err = s.validateWriter(ctx, replica, request.Version); err == nil {
		err = replica.WriteBatch(ctx, request.Version, request.Batch, request.IsComplete)
	}
	if errors.Is(err, ErrStaleEpoch) {
		s.staleWriteCount.Add(int64(len(request.Batch.Blocks)))
	}
	return struct{}{}, err
}

func (s *Store) handleRead(_ context.Context, _ ids.HostID, request readRequest) (readResponse, error) {
	replica, err := s.engine.GetReplica(request.Disk)
	if err != nil {
		return readResponse{}, err
	}
	blocks, status, err := replica.ReadBlocks(request.First, request.Count)
	s.reportCorruptBlocks(request.Disk, blocks)
	return readResponse{Blocks: blocks, Status: status}, err
}

func (s *Store) handleLastBatch(_ context.Context, _ ids.HostID, request lastBatchRequest) (lastBatchResponse, error) {
	replica, err := s.engine.GetReplica(request.Disk)
	if err != nil {
		return lastBatchResponse{}, err
	}
	batch, status, err := replica.ReadLastBatch(request.After)
	s.reportCorruptBlocks(request.Disk, batch.Blocks)
	return lastBatchResponse{Batch: batch, Status: status}, err
}

// callHost performs a control request with callTimeout.
func callHost[Request, Response any](ctx context.Context, s *Store, method transport.Method[Request, Response],
	host ids.HostID, request Request,
) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, err := method.Call(ctx, s.config.Transport, host, request)
	if err != nil {
		err = fmt.Errorf("%s on host %s: %w", method.Name, host, err)
	}
	return response, err
}
