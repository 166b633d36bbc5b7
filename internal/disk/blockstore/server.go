package blockstore

import (
	"context"
	"errors"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/base/runtimetune"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/replicastore"
	"evac/internal/format/wire"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// The names carry the version of the protocol.
const (
	recordMessageName = "disk.v2.record"
	copyStreamName    = "disk.v2.copy"
)

var (
	sealMethod    = transport.Method[sealRequest, replicastore.Status]{Name: "disk.v2.seal", Class: linksched.ClassControl}
	verifyMethod  = transport.Method[verifyRequest, struct{}]{Name: "disk.v2.verify", Class: linksched.ClassControl}
	summaryMethod = transport.Method[summaryRequest, replicastore.Summary]{Name: "disk.v2.summary", Class: linksched.ClassGuestIO}

	// The payloads of these methods are results of replicastore.EncodeMessage.
	writeMethod   = transport.RawMethod{Name: "disk.v2.write", Class: linksched.ClassGuestIO}
	readMethod    = transport.RawMethod{Name: "disk.v2.read", Class: linksched.ClassGuestIO}
	changesMethod = transport.RawMethod{Name: "disk.v2.changes", Class: linksched.ClassGuestIO}
)

// recordMessage is sent by the leader of a disk group after each change.
type recordMessage struct {
	Disk   ids.VMID          `cbor:"1,keyasint"`
	Record diskrecord.Record `cbor:"2,keyasint"`
}

// sealRequest raises the fence to Version. A zero Version only reads the status.
type sealRequest struct {
	Disk    ids.VMID           `cbor:"1,keyasint"`
	Version diskrecord.Version `cbor:"2,keyasint,omitzero"`
	// JoinVersion is for predatesJoin. Such a replica is not sealed, because its fence is the evidence.
	JoinVersion uint64 `cbor:"3,keyasint,omitempty"`
}

type verifyRequest struct {
	Disk       ids.VMID `cbor:"1,keyasint"`
	Generation uint64   `cbor:"2,keyasint"`
	// Version, unless zero, is that of the record by which the replicas were compared. It must be current.
	Version diskrecord.Version `cbor:"3,keyasint,omitzero"`
}

// writeRequest precedes the blocks of Batch. It is the same for all replicas.
type writeRequest struct {
	Disk    ids.VMID           `cbor:"1,keyasint"`
	Version diskrecord.Version `cbor:"2,keyasint"`
	Batch   replicastore.Batch `cbor:"3,keyasint"`
	// RebuildingHosts are those whose replicas are not complete under Version.
	RebuildingHosts []ids.HostID `cbor:"4,keyasint,omitempty"`
	// SizeBytes is that of the device.
	SizeBytes int64 `cbor:"5,keyasint,omitempty"`
}

// readRequest is answered with a replicastore.Status and the blocks.
type readRequest struct {
	Disk  ids.VMID `cbor:"1,keyasint"`
	First int64    `cbor:"2,keyasint"`
	Count int64    `cbor:"3,keyasint"`
}

type changesRequest struct {
	Disk  ids.VMID         `cbor:"1,keyasint"`
	After diskrecord.Stamp `cbor:"2,keyasint,omitzero"`
}

// changesResponse precedes the blocks of Batch.
type changesResponse struct {
	Batch  replicastore.Batch  `cbor:"1,keyasint"`
	Status replicastore.Status `cbor:"2,keyasint"`
}

type summaryRequest struct {
	Disk        ids.VMID `cbor:"1,keyasint"`
	FirstExtent int64    `cbor:"2,keyasint,omitempty"`
	MaxCount    int      `cbor:"3,keyasint"`
	// Checkpoint becomes that of the summary.
	Checkpoint diskrecord.Stamp `cbor:"4,keyasint,omitzero"`
}

func (s *Store) registerHandlers() {
	t := s.config.Transport
	sealMethod.Handle(t, s.handleSeal)
	verifyMethod.Handle(t, s.handleVerify)
	writeMethod.Handle(t, s.handleWrite)
	readMethod.Handle(t, s.handleRead)
	changesMethod.Handle(t, s.handleChanges)
	earlierBlocksMethod.Handle(t, s.handleEarlierBlocks)
	offerRepairMethod.Handle(t, s.handleOfferRepair)
	tailMethod.Handle(t, s.handleTail)
	inspectMethod.Handle(t, s.handleInspect)
	summaryMethod.Handle(t, s.handleSummary)
	describeMethod.Handle(t, s.handleDescribe)
	deleteForkMethod.Handle(t, s.handleDeleteFork)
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
	witness := s.witness.getEntry(request.Disk) // It is read first, so that no concurrent write puts it ahead.
	status, err := replica.GetStatus()
	if err != nil || !predatesJoin(status, request.JoinVersion) {
		status, err = replica.Seal(ctx, request.Version)
	}
	if status.SizeBytes = replica.GetSizeBytes(); !status.Verified {
		status.Witness = witness
	}
	if worker := s.getWorker(request.Disk); worker != nil {
		worker.describeCheckpointState(&status)
		status.IsRebuildStalled = status.Rebuilding && worker.isRebuildStalled()
	}
	return status, err
}

func (s *Store) handleVerify(ctx context.Context, _ ids.HostID, request verifyRequest) (struct{}, error) {
	replica, err := s.engine.GetReplica(request.Disk)
	if err != nil {
		return struct{}{}, err
	}
	// validateWriter skips a verified replica, so the record replaces any fence that the restart has lost.
	record, err := s.readRecord(ctx, request.Disk)
	if err != nil {
		return struct{}{}, err
	}
	// An outdated record can name a removed replica, whose agreement rules out no rollback.
	if request.Version != (diskrecord.Version{}) && request.Version != record.GetVersion() {
		return struct{}{}, diskrecord.ErrVersionMismatch
	}
	return struct{}{}, replica.MarkVerified(ctx, request.Generation, record.GetVersion())
}

// validateWriter compares the writer of an unverified replica with the record. The replica's fence
// may have been rolled back or never stored, and a batch that fits its chain verifies it.
func (s *Store) validateWriter(ctx context.Context, replica *replicastore.Replica, version diskrecord.Version) error {
	status, err := replica.GetStatus()
	if err != nil || status.Verified || status.Rebuilding {
		return err
	}
	record, err := s.readRecord(ctx, replica.GetDisk())
	if err != nil {
		return err
	}
	return replica.ValidateFence(record.GetVersion(), version)
}

func (s *Store) handleWrite(ctx context.Context, from ids.HostID, payload []byte) ([]byte, error) {
	runtimetune.GrowStack()
	request, blocks, err := replicastore.DecodeMessage[writeRequest](payload)
	if err != nil {
		return nil, err
	}
	replica, err := s.engine.GetReplica(request.Disk)
	if err != nil {
		return nil, err
	}
	request.Batch.Blocks = blocks
	replica.Grow(request.SizeBytes)
	if err = s.validateWriter(ctx, replica, request.Version); err == nil {
		err = replica.WriteBatch(ctx, request.Version, request.Batch, !slices.Contains(request.RebuildingHosts, s.host))
		s.witness.changed.Notify()
	}
	if errors.Is(err, replicastore.ErrStorageFailed) {
		s.notifyStorageFailure(request.Disk)
	}
	if errors.Is(err, ErrStaleEpoch) {
		s.staleWriteCount.Add(int64(len(blocks) + len(request.Batch.Ranges)))
	}
	if err != nil {
		return nil, err
	}
	return nil, s.delayAcknowledgement(ctx, from, request.Disk, blocks)
}

// decodeReplicaRequest returns a request without blocks, and the local replica of its disk.
func decodeReplicaRequest[Request any](s *Store, payload []byte, getDisk func(Request) ids.VMID) (Request, *replicastore.Replica, error) {
	request, _, err := replicastore.DecodeMessage[Request](payload)
	if err != nil {
		return request, nil, err
	}
	replica, err := s.engine.GetReplica(getDisk(request))
	return request, replica, err
}

func (s *Store) handleRead(ctx context.Context, from ids.HostID, payload []byte) ([]byte, error) {
	request, replica, err := decodeReplicaRequest(s, payload, func(request readRequest) ids.VMID { return request.Disk })
	if err != nil {
		return nil, err
	}
	blocks, status, err := replica.ReadBlocks(request.First, request.Count)
	if !status.Rebuilding && slices.ContainsFunc(blocks, func(block replicastore.Block) bool { return !block.IsIntact() }) {
		if worker := s.getWorker(request.Disk); worker != nil && (status.AbsentExtentCount > 0 || !slices.Contains(worker.getRecord().ListFullHosts(), s.host)) {
			worker.supplyAbsentBlocks(ctx, replica, blocks)
		}
	}
	if err == nil {
		err = s.waitForLink(ctx, linksched.Egress, from, request.Disk, blocks)
	}
	return replicastore.EncodeMessage(status, blocks), err
}

func (s *Store) handleChanges(ctx context.Context, _ ids.HostID, payload []byte) ([]byte, error) {
	request, replica, err := decodeReplicaRequest(s, payload, func(request changesRequest) ids.VMID { return request.Disk })
	if err != nil {
		return nil, err
	}
	policy := replicastore.AcceptCorruptBlocks
	if !s.hasNoDeadline(s.host) {
		policy = replicastore.AcceptUnreadableBlocks // No other block can leave this host before the last batches.
	}
	batch, status, err := replica.ReadChangesWithPolicy(request.After, policy)
	if batch.SpreadsCorruption(batch.Previous) && replica.RepairFromUndoLog(ctx) == nil {
		batch, status, err = replica.ReadChangesWithPolicy(request.After, policy)
	}
	return replicastore.EncodeMessage(changesResponse{Batch: batch, Status: status}, batch.Blocks), err
}

func (s *Store) handleSummary(_ context.Context, _ ids.HostID, request summaryRequest) (replicastore.Summary, error) {
	replica, err := s.engine.GetReplica(request.Disk)
	if err != nil {
		return replicastore.Summary{}, err
	}
	summary, err := replica.SummarizeExtents(request.FirstExtent, min(max(request.MaxCount, 1), maxSummaryExtentCount))
	if !request.Checkpoint.IsZero() {
		summary.Checkpoint, summary.TailBytes = request.Checkpoint, replica.EstimateTailBytes(request.Checkpoint)
	}
	return summary, err
}
