package blockstore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/placement"
	"evac/internal/cluster/placement/copyrank"
	"evac/internal/cluster/placement/diskrisk"
	"evac/internal/disk/replicastore"
	"evac/internal/format/wire"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// minStorageBackoff is how long a host refuses third copies after its storage has failed. The time
// doubles with each failure that follows within maxBackoff.
const minStorageBackoff = 5 * time.Second

var errHoldsCopy = wire.NewError("blockstore.holds_copy", "host holds a copy that a rebuild would overwrite")

var (
	createMethod  = transport.Method[createRequest, struct{}]{Name: "disk.v2.create", Class: linksched.ClassControl}
	prepareMethod = transport.Method[prepareRequest, struct{}]{Name: "disk.v2.prepare", Class: linksched.ClassControl}
)

// createRequest creates an empty, complete replica of a new disk.
type createRequest struct {
	Disk      ids.VMID `cbor:"1,keyasint,omitempty"`
	SizeBytes int64    `cbor:"2,keyasint,omitempty"`
	// GroupHosts are the initial members of the disk group.
	GroupHosts []ids.HostID `cbor:"3,keyasint,omitempty"`
	// OriginBytes is the part of a clone that its first checkpoint holds.
	OriginBytes int64 `cbor:"4,keyasint,omitempty"`
}

// prepareRequest creates or reuses a replica that is about to be added to the record.
type prepareRequest struct {
	Disk       ids.VMID           `cbor:"1,keyasint,omitempty"`
	SizeBytes  int64              `cbor:"2,keyasint,omitempty"`
	Version    diskrecord.Version `cbor:"3,keyasint,omitzero"`
	GroupHosts []ids.HostID       `cbor:"4,keyasint,omitempty"`
	// Demand decides which copies the replica may displace.
	Demand copyrank.Demand `cbor:"7,keyasint,omitzero"`
	// MinLifetime, if positive, lets a leaving host with that remaining lifetime accept the replica.
	MinLifetime time.Duration `cbor:"8,keyasint,omitempty"`
	// MayOverwrite permits the resync of a whole copy. Without it, the result is errHoldsCopy.
	MayOverwrite bool `cbor:"6,keyasint,omitempty"`
}

// admission holds the state by which a host accepts replicas.
type admission struct {
	mu sync.Mutex
	// pending holds the admitted replicas whose creation has not returned, and the reserved growths.
	pending        []*pendingReplica
	storageBackoff backoff
	// demands holds the replicas that wait for reservations to end, for demandLifetime.
	demands map[ids.VMID]*pendingReplica
}

type pendingReplica struct {
	disk      ids.VMID
	sizeBytes int64
	isGrowth  bool
	// rank is copyrank.Surplus for a new disk and a growth.
	rank copyrank.Rank
	// demandTime is when the replica first waited for reservations to end.
	demandTime time.Time
}

func (a *admission) recordStorageFailure() {
	a.mu.Lock()
	defer a.mu.Unlock()
	if time.Since(a.storageBackoff.until) > maxBackoff {
		a.storageBackoff = backoff{}
	}
	if !a.storageBackoff.isActive() {
		a.storageBackoff = a.storageBackoff.extend(minStorageBackoff, maxBackoff)
	}
}

func (a *admission) hasStorageFailed() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.storageBackoff.isActive()
}

func (s *Store) registerReplicaSetHandlers() {
	t := s.config.Transport
	placement.DiskLoadMethod.Handle(t, s.handleDiskLoad)
	placement.SharedDisksMethod.Handle(t, s.handleSharedDisks)
	verifyObjectMethod.Handle(t, s.handleVerifyObject)
	createMethod.Handle(t, s.handleCreate)
	prepareMethod.Handle(t, s.handlePrepare)
	reserveGrowthMethod.Handle(t, s.handleReserveGrowth)
	backlogMethod.Handle(t, s.handleBacklog)
	claimMethod.Handle(t, s.handleClaim)
	t.GetScheduler().SetLocalLeases(s.listLeases)
	copyLoadMethod.Handle(t, s.handleCopyLoad)
	deleteMethod.Handle(t, s.handleDelete)
	leaderVersionMethod.Handle(t, s.handleLeaderVersion)
	unreachableMethod.Handle(t, s.handleUnreachable)
	relayUnreachableMethod.Handle(t, s.handleRelayUnreachable)
	advanceMethod.Handle(t, s.handleAdvance)
	initializeMethod.Handle(t, s.handleInitialize)
	mergeMethod.Handle(t, s.handleMerge)
	restoreImageMethod.Handle(t, s.handleRestoreImage)
	unservedMethod.Handle(t, s.handleUnserved)
	salvageMethod.Handle(t, s.handleSalvage)
}

func (s *Store) getReserveBytes() int64 {
	return int64(float64(s.config.CapacityBytes) * s.config.ReserveFraction)
}

// getUsedBytesLocked includes the pending replicas. The caller must hold s.admission.mu.
func (s *Store) getUsedBytesLocked() int64 {
	var pendingBytes int64
	for _, pending := range s.admission.pending {
		pendingBytes += s.getMissingBytes(pending)
	}
	return pendingBytes + s.engine.GetUsedBytes()
}

func (s *Store) validateSpaceLocked(sizeBytes, reserveBytes int64) error {
	if freeBytes := s.config.CapacityBytes - reserveBytes - s.getUsedBytesLocked(); sizeBytes > freeBytes {
		return fmt.Errorf("%d bytes requested, %d of %d bytes free beside a reserve of %d: %w",
			sizeBytes, max(freeBytes, 0), s.config.CapacityBytes, reserveBytes, ErrNoCapacity)
	}
	return nil
}

// ReserveSpace subtracts bytes from the capacity until release is called. It returns ErrNoCapacity
// if they do not fit beside the evacuation reserve.
func (s *Store) ReserveSpace(bytes int64) (release func(), err error) {
	s.admission.mu.Lock()
	defer s.admission.mu.Unlock()
	if err := s.validateSpaceLocked(bytes, s.getReserveBytes()); err != nil {
		return nil, err
	}
	return s.engine.ReserveSpace(bytes)
}

// sumPrecedingBytes returns the used space, with the reserved growths of other disks, and their pending replicas of an earlier rank than request.
func (s *Store) sumPrecedingBytes(request prepareRequest) int64 {
	s.admission.mu.Lock()
	defer s.admission.mu.Unlock()
	usedBytes := s.engine.GetUsedBytes()
	for _, pending := range s.admission.pending {
		if pending.disk != request.Disk && (pending.isGrowth || pending.rank < request.Demand.Rank) {
			usedBytes += s.getMissingBytes(pending)
		}
	}
	return usedBytes
}

// admitReplica counts pending as used until release is called. A replica that may displace others is always
// admitted, so that no later rank takes the space that is freed for it.
func (s *Store) admitReplica(pending *pendingReplica, reserveBytes int64) (release func(), err error) {
	if err := replicastore.ValidateSize(pending.sizeBytes); err != nil {
		return nil, err
	}
	a := &s.admission
	a.mu.Lock()
	defer a.mu.Unlock()
	if missingBytes := s.getMissingBytes(pending); missingBytes > 0 && pending.rank >= copyrank.Surplus {
		if err := s.validateSpaceLocked(missingBytes, reserveBytes); err != nil {
			return nil, err
		}
	}
	a.pending = append(a.pending, pending)
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.pending = slices.DeleteFunc(a.pending, func(other *pendingReplica) bool { return other == pending })
	}, nil
}

func (s *Store) handleDiskLoad(ctx context.Context, from ids.HostID, request placement.DiskLoadRequest) (placement.DiskLoad, error) {
	_, err := s.engine.GetReplica(request.Disk)
	load := placement.DiskLoad{
		CapacityBytes: s.config.CapacityBytes, ReserveBytes: s.getReserveBytes(), HasReplica: err == nil,
		Host: s.getHostState(s.host).BuildReport(time.Now()), Occupancy: s.computeOccupancy(s.listLocalCopies(request.Disk)),
		HasStorageFailed: s.engine.GetWriteError() != nil || s.admission.hasStorageFailed(),
	}
	if len(request.Keep) == diskrecord.TargetReplicaCount-1 {
		subject := placement.SharedDisk{Disk: diskrisk.Disk{ID: request.Disk, Hosts: append(request.Keep, s.host)}}
		load.SharedDisks, _ = s.handleSharedDisks(ctx, from, placement.SharedDisksRequest{Subject: subject}) // It never fails.
	}
	for _, worker := range s.listWorkers() {
		if plan := worker.planRebuild(worker.getRecord()); plan.joinVersion != 0 && plan.rank <= copyrank.ComputeRank(len(request.Keep)) {
			load.PrecedingCopyCount++
		}
	}
	s.admission.mu.Lock()
	defer s.admission.mu.Unlock()
	load.UsedBytes = s.getUsedBytesLocked()
	return load, nil
}

func validateUnused(status replicastore.Status) error {
	if status.Fence != (diskrecord.Version{}) || isWritten(status) {
		return fmt.Errorf("replica has fence %s and progress %s: %w", status.Fence, status.Progress, ErrDiskExists)
	}
	return nil
}

func (s *Store) handleCreate(ctx context.Context, _ ids.HostID, request createRequest) (struct{}, error) {
	release, err := s.admitReplica(&pendingReplica{disk: request.Disk, sizeBytes: request.SizeBytes, rank: copyrank.Surplus}, s.getReserveBytes())
	if err != nil {
		return struct{}{}, err
	}
	defer release()
	replica, err := s.createReplica(ctx, request.Disk, request.SizeBytes, replicastore.State{Rebuilding: request.OriginBytes > 0}, request.GroupHosts)
	if err == nil && request.OriginBytes > 0 {
		err = replica.StartFromOrigin(ctx, request.OriginBytes)
	}
	if err != nil {
		return struct{}{}, err
	}
	status, err := replica.GetStatus()
	if err == nil && (status.Rebuilding || status.Progress.IsZero() != (request.OriginBytes == 0)) {
		err = fmt.Errorf("replica at %s was created for another origin: %w", status.Progress, ErrDiskExists)
	}
	return struct{}{}, errors.Join(err, validateUnused(status))
}

func (s *Store) handlePrepare(ctx context.Context, _ ids.HostID, request prepareRequest) (struct{}, error) {
	isLeaving := s.isLeaving(s.host)
	if isLeaving && (request.MinLifetime == 0 || placement.RetainHost(ctx, s.config.Transport, s.host, request.MinLifetime) != nil) {
		return struct{}{}, fmt.Errorf("host %s is leaving: %w", s.host, ErrNoCapacity)
	}
	request.Demand = request.Demand.AdjustToHost(s.getLifetime(s.host))
	if !request.Demand.Rank.IsUrgent() && s.admission.hasStorageFailed() {
		return struct{}{}, fmt.Errorf("host %s takes no third copy during its backoff: %w", s.host, replicastore.ErrStorageFailed)
	}
	progress, err := s.prepareReplica(ctx, request)
	if errors.Is(err, replicastore.ErrStorageFailed) {
		s.admission.recordStorageFailure()
	}
	if worker := s.getWorker(request.Disk); worker != nil && err == nil {
		s.setPreparedProgress(request.Disk, &progress)
		worker.isPreparedWhileLeaving.Store(isLeaving)
	}
	return struct{}{}, err
}

func (s *Store) setPreparedProgress(disk ids.VMID, progress *diskrecord.Stamp) {
	if worker := s.getWorker(disk); worker != nil {
		worker.mu.Lock()
		defer worker.mu.Unlock()
		worker.preparedProgress = progress
	}
}

// prepareReplica returns the progress that the replica had before.
func (s *Store) prepareReplica(ctx context.Context, request prepareRequest) (diskrecord.Stamp, error) {
	if err := s.engine.GetWriteError(); err != nil {
		return diskrecord.Stamp{}, err
	}
	if !request.MayOverwrite && slices.Contains(s.engine.ListUnservedDisks(), request.Disk) {
		return diskrecord.Stamp{}, errHoldsCopy // A rebuilding replica would prevent a salvage.
	}
	replica, err := s.engine.GetReplica(request.Disk)
	if err != nil {
		return diskrecord.Stamp{}, s.createRebuildingReplica(ctx, request)
	}
	status, err := replica.GetStatus()
	if err != nil {
		return status.Progress, err
	}
	if isWholeCopy(status) && !request.MayOverwrite {
		return status.Progress, errHoldsCopy
	}
	if err := s.retryWithDisplacement(ctx, request, func() error { return s.admitOutgrownCopy(replica, request.SizeBytes) }); err != nil {
		return status.Progress, err
	}
	s.config.Groups.AddHints(request.Disk.GetGroup(ids.KindDisk), request.GroupHosts)
	s.startWorker(request.Disk)
	return status.Progress, replica.BeginRebuild(ctx, request.Version)
}

func (s *Store) createRebuildingReplica(ctx context.Context, request prepareRequest) error {
	pending := &pendingReplica{disk: request.Disk, sizeBytes: request.SizeBytes, rank: request.Demand.Rank}
	release, err := s.admitReplica(pending, 0)
	if err != nil {
		return err
	}
	defer release()
	return s.retryWithDisplacement(ctx, request, func() error {
		if freeBytes := s.config.CapacityBytes - s.sumPrecedingBytes(request); s.getMissingBytes(pending) > freeBytes {
			return fmt.Errorf("%d bytes requested, %d bytes free beside the copies of earlier ranks: %w", request.SizeBytes, max(freeBytes, 0), ErrNoCapacity)
		}
		_, err := s.createReplica(ctx, request.Disk, request.SizeBytes, replicastore.State{Fence: request.Version, Rebuilding: true, IsFollowingChain: true}, request.GroupHosts)
		return err
	})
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
