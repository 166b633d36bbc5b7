package replicaserver

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/placement"
	"evac/internal/cluster/placement/copyrank"
	"evac/internal/cluster/placement/diskrisk"
	"evac/internal/disk/diskprotocol"
	"evac/internal/disk/replicastore"
)

const (
	// demandLifetime exceeds the time until a leader repeats a refused request.
	demandLifetime = 10 * time.Second
	// A replica waits this long for reservations to end, which is a part of the leader's timeout.
	reservationWaitTime     = 300 * time.Millisecond
	reservationPollInterval = 20 * time.Millisecond
	// secondCopyWaitTime replaces reservationWaitTime before a second copy yields, and spans several requests.
	secondCopyWaitTime = 2 * time.Second
)

// spaceClaim is the size that the replica of a disk is about to have.
type spaceClaim struct {
	disk      ids.VMID
	sizeBytes int64
	// expiryTime is zero for a creation that is in progress.
	expiryTime time.Time
	// isWaiting is set while space is being freed for demand. demandTime is when that first waited for reservations.
	isWaiting  bool
	demand     copyrank.Demand
	demandTime time.Time
	// thirdCopyBytes is the space that demand can take from other disks before it needs that of a saved state.
	thirdCopyBytes int64
}

// capacity admits replicas, growths and reservations.
type capacity struct {
	replicas *replicaSet
	demanded workqueue.Signal

	mu sync.Mutex
	// claims has the admitted creations and growths.
	claims []*spaceClaim
	// demands has the replicas that reservations have kept out.
	demands map[ids.VMID]spaceClaim
}

func newCapacity(replicas *replicaSet) *capacity {
	return &capacity{replicas: replicas, demanded: workqueue.NewSignal(), demands: make(map[ids.VMID]spaceClaim)}
}

func (c *capacity) registerAdmissionHandlers() {
	t := c.replicas.config.Node.Transport
	diskprotocol.PrepareMethod.Handle(t, c.handlePrepare)
	diskprotocol.ReserveGrowthMethod.Handle(t, c.handleReserveGrowth)
	placement.DiskLoadMethod.Handle(t, c.handleDiskLoad)
	placement.SharedDisksMethod.Handle(t, c.replicas.handleSharedDisks)
	diskprotocol.BacklogMethod.Handle(t, c.replicas.handleBacklog)
	diskprotocol.ClaimMethod.Handle(t, c.replicas.handleClaim)
}

func (c *capacity) getReserveBytes() int64 {
	return int64(float64(c.replicas.config.CapacityBytes) * c.replicas.config.ReserveFraction)
}

// getMissingBytes returns the part of claim that the engine does not count yet.
func (c *capacity) getMissingBytes(claim spaceClaim) int64 {
	if replica, err := c.replicas.engine.GetReplica(claim.disk); err == nil {
		return max(claim.sizeBytes-replica.GetSizeBytes(), 0)
	}
	return claim.sizeBytes
}

func (c *capacity) getUsedBytesLocked() (usedBytes int64) {
	c.claims = slices.DeleteFunc(c.claims, func(claim *spaceClaim) bool { return !claim.expiryTime.IsZero() && time.Now().After(claim.expiryTime) })
	for _, claim := range c.claims {
		usedBytes += c.getMissingBytes(*claim)
	}
	return usedBytes + c.replicas.engine.GetUsedBytes()
}

func (c *capacity) validateSpaceLocked(sizeBytes, reserveBytes int64) error {
	capacityBytes := c.replicas.config.CapacityBytes
	if freeBytes := capacityBytes - reserveBytes - c.getUsedBytesLocked(); sizeBytes > max(freeBytes, 0) {
		return fmt.Errorf("%d bytes requested, %d of %d bytes free beside a reserve of %d: %w",
			sizeBytes, max(freeBytes, 0), capacityBytes, reserveBytes, replicastore.ErrNoCapacity)
	}
	return nil
}

// ReserveSpace subtracts sizeBytes from the capacity until release is called. It returns replicastore.ErrNoCapacity if they do
// not fit beside the evacuation reserve and the demanded replicas.
func (c *capacity) ReserveSpace(sizeBytes int64) (release func(), err error) {
	demandedBytes, _ := c.sumDemandedBytes()
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.validateSpaceLocked(sizeBytes, max(c.getReserveBytes(), demandedBytes)); err != nil {
		return nil, err
	}
	return c.replicas.engine.ReserveSpace(sizeBytes)
}

// RestoreReservation is ReserveSpace for a file that already exists, which may be inside the evacuation reserve.
func (c *capacity) RestoreReservation(sizeBytes int64) (release func(), err error) {
	return c.replicas.engine.ReserveSpace(sizeBytes)
}

// GetDemandSignal returns a signal for one receiver, which is notified when Usage.DemandedBytes may have risen.
func (c *capacity) GetDemandSignal() workqueue.Signal { return c.demanded }

// sumDemandedBytes returns both fields of Usage for the demands.
func (c *capacity) sumDemandedBytes() (demandedBytes, urgentBytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.demands, func(_ ids.VMID, demand spaceClaim) bool { return time.Now().After(demand.expiryTime) })
	var thirdCopyBytes int64
	for _, claim := range c.demands {
		missingBytes := c.getMissingBytes(claim)
		if demandedBytes += missingBytes; claim.demand.MayDisplaceSavedState() {
			urgentBytes, thirdCopyBytes = urgentBytes+missingBytes, max(thirdCopyBytes, claim.thirdCopyBytes)
		}
	}
	return demandedBytes, max(urgentBytes-thirdCopyBytes, 0)
}

// claimSpace counts claim as used until it expires or is removed.
func (c *capacity) claimSpace(claim *spaceClaim, reserveBytes int64) error {
	if err := replicastore.ValidateSize(claim.sizeBytes); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	err := c.validateSpaceLocked(c.getMissingBytes(*claim), reserveBytes)
	if err == nil {
		c.claims = append(c.claims, claim)
	}
	return err
}

func (c *capacity) removeClaims(isRemoved func(*spaceClaim) bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.claims = slices.DeleteFunc(c.claims, isRemoved)
}

// demandSpace asks the owners of reservations to release them for claim. It returns for how long its disk has waited.
func (c *capacity) demandSpace(claim spaceClaim) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	claim.expiryTime, claim.demandTime = now.Add(demandLifetime), now
	if previous := c.demands[claim.disk]; now.Before(previous.expiryTime) {
		claim.demandTime = previous.demandTime
	}
	c.demands[claim.disk] = claim
	c.demanded.Notify()
	return now.Sub(claim.demandTime)
}

// tryGrant returns the bytes that the waiting claim lacks beside the granted ones and those of earlier ranks, or grants it and returns zero.
func (c *capacity) tryGrant(claim *spaceClaim) (missingBytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	missingBytes = c.getUsedBytesLocked() - c.replicas.config.CapacityBytes
	for _, other := range c.claims {
		if other != claim && other.isWaiting && other.demand.Rank >= claim.demand.Rank {
			missingBytes -= c.getMissingBytes(*other)
		}
	}
	if claim.isWaiting = missingBytes > 0 && c.getMissingBytes(*claim) > 0; !claim.isWaiting {
		return 0
	}
	return missingBytes
}

// claimByRank is claimSpace for a replica that may displace others. It counts claim even if it fails, so that no later rank takes
// the space that is being freed.
func (c *capacity) claimByRank(ctx context.Context, claim *spaceClaim, demand copyrank.Demand) error {
	if err := replicastore.ValidateSize(claim.sizeBytes); err != nil {
		return err
	}
	c.mu.Lock()
	claim.demand, claim.isWaiting, c.claims = demand, true, append(c.claims, claim)
	c.mu.Unlock()
	for missingBytes := c.tryGrant(claim); missingBytes > 0; missingBytes = c.tryGrant(claim) {
		if !c.freeSpace(ctx, *claim, demand, missingBytes) {
			return fmt.Errorf("%d bytes requested, %d bytes missing beside the copies of earlier ranks: %w", claim.sizeBytes, missingBytes, replicastore.ErrNoCapacity)
		}
	}
	return nil
}

// freeSpace waits for reservations to end, or displaces one copy, provided that missingBytes can be freed. It reports whether it has done so.
func (c *capacity) freeSpace(ctx context.Context, claim spaceClaim, demand copyrank.Demand, missingBytes int64) bool {
	copies := c.replicas.listLocalCopies(claim.disk)
	occupancy := c.replicas.computeOccupancy(copies)
	victim, isFeasible := demand.FindVictimRank(occupancy, missingBytes)
	var waitTime time.Duration
	if isFeasible && occupancy[copyrank.Standby] > 0 {
		claim.thirdCopyBytes = occupancy[copyrank.Third] + occupancy[copyrank.Surplus]
		if waitTime = c.demandSpace(claim); waitTime < reservationWaitTime {
			return workqueue.SleepWhileActive(ctx, reservationPollInterval)
		}
		// Reservations that are slow to end must not cost a deadline.
		occupancy[copyrank.Standby] = 0
		victim, isFeasible = demand.FindVictimRank(occupancy, missingBytes)
		isFeasible = isFeasible && (victim > copyrank.Second || waitTime >= secondCopyWaitTime)
	}
	isFreed := isFeasible && slices.ContainsFunc(copies, func(listed localCopy) bool {
		return listed.rank >= min(victim, copyrank.Third) && demand.MayDisplace(listed.rank) && listed.yieldSpace(ctx, claim.disk)
	})
	if !isFreed && waitTime >= secondCopyWaitTime { // The third copies do not yield.
		claim.thirdCopyBytes = 0
		c.demandSpace(claim)
	}
	return isFreed
}

// admitReplica claims the space of request, if the host takes such a replica.
func (c *capacity) admitReplica(ctx context.Context, claim *spaceClaim, request diskprotocol.PrepareRequest) error {
	r := c.replicas
	state := r.config.Node.Hosts.GetState(r.host)
	retention := placement.RetentionRequest{MinLifetime: request.MinLifetime, AcceptsRelease: true}
	switch demand := request.Demand.AdjustToHost(state.GetRemainingLifetime(time.Now())); {
	case request.Version == (diskrecord.Version{}):
		return c.claimSpace(claim, c.getReserveBytes())
	case state.IsLeaving() && (request.MinLifetime == 0 || placement.RetainHost(ctx, r.config.Node.Transport, r.host, retention) != nil):
		return fmt.Errorf("host %s is leaving: %w", r.host, replicastore.ErrNoCapacity)
	case !demand.Rank.IsUrgent() && r.storageBackoff.isActive():
		return fmt.Errorf("host %s takes no third copy during the backoff after a failure of its storage: %w", r.host, replicastore.ErrNoCapacity)
	case demand.MayDisplace(copyrank.Standby):
		return c.claimByRank(ctx, claim, demand)
	}
	return c.claimSpace(claim, 0)
}

func (c *capacity) handlePrepare(ctx context.Context, _ ids.HostID, request diskprotocol.PrepareRequest) (struct{}, error) {
	claim := &spaceClaim{disk: request.Disk, sizeBytes: request.SizeBytes}
	defer c.removeClaims(func(other *spaceClaim) bool { return other == claim })
	err := c.admitReplica(ctx, claim, request)
	if err == nil {
		err = c.replicas.prepareCopy(ctx, request)
		c.replicas.storageBackoff.observeError(err)
	}
	return struct{}{}, err
}

// prepareCopy creates the copy of an admitted request, or keeps the existing one.
func (r *replicaSet) prepareCopy(ctx context.Context, request diskprotocol.PrepareRequest) error {
	t, err := r.prepareTracker(request.Disk, request.Version)
	if err != nil {
		return err
	}
	defer t.endPreparation()
	r.config.Node.Groups.AddHints(request.Disk.GetGroup(ids.KindDisk), request.GroupHosts)
	existing, err := r.engine.GetCopy(request.Disk)
	if err == nil && request.Version == (diskrecord.Version{}) {
		if _, err := t.validateUnused(existing); err != nil {
			return err
		}
	} else if err == nil {
		if err := t.validateAddition(ctx, existing, request.Version); err != nil {
			return err
		}
	}
	isNew := errors.Is(err, replicastore.ErrNotFound)
	createCopy := r.engine.CreateCopy
	if request.IsMember {
		createCopy = r.engine.RecreateCopy
	}
	local, err := createCopy(ctx, request.Disk, request.SizeBytes)
	if err == nil && isNew {
		t.verification.markVerified(local.GetIncarnation())
		r.marks.exposeRollback(local)
	}
	return err
}

func (c *capacity) handleReserveGrowth(_ context.Context, _ ids.HostID, request diskprotocol.GrowthRequest) (struct{}, error) {
	c.removeClaims(func(claim *spaceClaim) bool { return claim.disk == request.Disk && !claim.expiryTime.IsZero() })
	if request.SizeBytes == 0 {
		return struct{}{}, nil
	}
	claim := &spaceClaim{disk: request.Disk, sizeBytes: request.SizeBytes, expiryTime: time.Now().Add(additionTimeout)}
	if err := c.claimSpace(claim, c.getReserveBytes()); err != nil {
		local, _ := c.replicas.config.Node.Hosts.Members.GetMember(c.replicas.host)
		return struct{}{}, fmt.Errorf("%w: disk: host %s has a replica: %s", placement.ErrNoCapacity, local.Name, err.Error())
	}
	return struct{}{}, nil
}

// tryGrowth reports whether local has at least sizeBytes afterwards. A replica that a growth has not asked, because it was behind, keeps its
// size until the host has room. It supplies what it has meanwhile, and receives nothing.
func (t *tracker) tryGrowth(local *replicastore.Copy, sizeBytes int64) bool {
	if sizeBytes <= local.GetSizeBytes() {
		return true
	}
	c, record := t.capacity, t.getRecord()
	own, _ := record.GetReplica(t.host)
	wasAsked := sizeBytes <= record.SizeBytes && (record.Log.HasMember(t.host) || own.Complete && !record.Log.IsOpen())
	c.mu.Lock()
	isReserved := slices.ContainsFunc(c.claims, func(claim *spaceClaim) bool { return claim.disk == t.disk && claim.sizeBytes >= sizeBytes })
	c.mu.Unlock()
	if claim := (&spaceClaim{disk: t.disk, sizeBytes: sizeBytes}); !wasAsked && !isReserved {
		if c.claimSpace(claim, 0) != nil {
			return false
		}
		defer c.removeClaims(func(other *spaceClaim) bool { return other == claim })
	}
	local.Grow(sizeBytes)
	t.fillWake.Notify()
	return true
}

func (c *capacity) handleDiskLoad(_ context.Context, _ ids.HostID, request placement.DiskLoadRequest) (placement.DiskLoad, error) {
	r := c.replicas
	_, err := r.engine.GetCopy(request.Disk)
	load := placement.DiskLoad{
		CapacityBytes: r.config.CapacityBytes, ReserveBytes: c.getReserveBytes(), HasReplica: err == nil,
		HasStorageFailed: r.engine.GetWriteError() != nil || r.storageBackoff.isActive(), Occupancy: r.computeOccupancy(r.listLocalCopies(request.Disk)),
		Host: r.config.Node.Hosts.GetState(r.host).BuildReport(time.Now()), PrecedingCopyCount: r.receiver.CountFillsUpTo(copyrank.ComputeRank(len(request.Keep))),
	}
	if len(request.Keep) == diskrecord.TargetReplicaCount-1 {
		subject := placement.SharedDisk{Disk: diskrisk.Disk{ID: request.Disk, Hosts: append(request.Keep, r.host)}}
		load.SharedDisks = r.announcements.AnswerRequest(placement.SharedDisksRequest{Subject: subject}, r.listRecordedDisks)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	load.UsedBytes = c.getUsedBytesLocked()
	return load, nil
}
