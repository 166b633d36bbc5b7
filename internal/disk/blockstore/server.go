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
	createMethod    = transport.Method[createRequest, struct{}]{Name: "disk.v1.create", Class: linksched.ClassControl}
	prepareMethod   = transport.Method[prepareRequest, struct{}]{Name: "disk.v1.prepare", Class: linksched.ClassControl}
	deleteMethod    = transport.Method[deleteRequest, struct{}]{Name: "disk.v1.delete", Class: linksched.ClassControl}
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

// createRequest creates an empty, complete replica of a new disk.
type createRequest struct {
	Disk      ids.VMID
	SizeBytes int64
	// GroupHosts are the initial members of the disk group.
	GroupHosts []ids.HostID
}

// prepareRequest creates or reuses a replica that is about to be added to the record.
type prepareRequest struct {
	Disk       ids.VMID
	SizeBytes  int64
	Version    diskrecord.Version
	GroupHosts []ids.HostID
	// IdleRank, if set, makes the host refuse if more than QueueLimit rebuilds would precede one of that rank.
	IdleRank   *int
	QueueLimit int
}

type deleteRequest struct {
	Disk ids.VMID
	// OnlyIfUnused keeps a replica that has been fenced or written.
	OnlyIfUnused bool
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
	createMethod.Handle(t, s.handleCreate)
	prepareMethod.Handle(t, s.handlePrepare)
	backlogMethod.Handle(t, s.handleBacklog)
	deleteMethod.Handle(t, s.handleDelete)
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

func validateUnused(status replicastore.Status) error {
	if status.State != (replicastore.State{}) {
		return fmt.Errorf("replica has fence %s and progress %s: %w", status.Fence, status.Progress, ErrDiskExists)
	}
	return nil
}

func (s *Store) handleCreate(ctx context.Context, _ ids.HostID, request createRequest) (struct{}, error) {
	replica, err := s.createReplica(ctx, request.Disk, request.SizeBytes, replicastore.State{}, request.GroupHosts)
	if err != nil {
		return struct{}{}, err
	}
	status, err := replica.GetStatus()
	return struct{}{}, errors.Join(err, validateUnused(status))
}

func (s *Store) handlePrepare(ctx context.Context, _ ids.HostID, request prepareRequest) (struct{}, error) {
	if s.isLeaving(s.host) {
		return struct{}{}, fmt.Errorf("host %s is leaving: %w", s.host, ErrNoCapacity)
	}
	if request.IdleRank != nil {
		if err := s.claimIdleLink(ctx, backlogRequest{Rank: *request.IdleRank, QueueLimit: request.QueueLimit}); err != nil {
			return struct{}{}, err
		}
	}
	state := replicastore.State{Fence: request.Version, Rebuilding: true}
	replica, err := s.engine.GetReplica(request.Disk)
	if err == nil {
		s.startWorker(request.Disk)
		return struct{}{}, replica.BeginRebuild(ctx, request.Version)
	}
	_, err = s.createReplica(ctx, request.Disk, request.SizeBytes, state, request.GroupHosts)
	return struct{}{}, err
}

func (s *Store) createReplica(ctx context.Context, disk ids.VMID, sizeBytes int64, state replicastore.State,
	groupHosts []ids.HostID,
) (*replicastore.Replica, error) {
	replica, err := s.engine.CreateReplica(ctx, disk, sizeBytes, state)
	if replica != nil { // The creation may complete after a timeout.
		s.config.Groups.AddHints(disk.GetGroup(ids.KindDisk), groupHosts)
		s.startWorker(disk)
	}
	return replica, err
}

func (s *Store) handleDelete(ctx context.Context, _ ids.HostID, request deleteRequest) (struct{}, error) {
	replica, err := s.engine.GetReplica(request.Disk)
	if err == nil {
		err = replica.Delete(ctx, func(status replicastore.Status) error {
			if request.OnlyIfUnused {
				return validateUnused(status)
			}
			return nil
		})
	}
	if worker := s.getWorker(request.Disk); worker != nil {
		worker.wake.Notify()
	}
	if errors.Is(err, replicastore.ErrNotFound) {
		err = nil
	}
	return struct{}{}, err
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
