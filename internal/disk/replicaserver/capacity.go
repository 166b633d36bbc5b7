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
)

// spaceClaim is the size that the replica of a disk is about to have.
type spaceClaim struct {
	disk      ids.VMID
	sizeBytes int64
	// expiryTime is zero for a creation that is in progress.
	expiryTime time.Time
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
}

func (c *capacity) getReserveBytes() int64 {
	return int64(float64(c.replicas.config.CapacityBytes) * c.replicas.config.ReserveFraction)
}

// getMissingBytes returns the part of claim that the engine does not count yet.
func (c *capacity) getMissingBytes(claim spaceClaim) int64 {
	if replica, err := c.replicas.engine.GetReplica(claim.disk); err == nil {
		return max(claim.sizeBytes-replica.GetChargedBytes(), 0)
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
	demandedBytes := c.sumDemandedBytes()
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.validateSpaceLocked(sizeBytes, max(c.getReserveBytes(), demandedBytes)); err != nil {
		return nil, err
	}
	return c.replicas.engine.ReserveSpace(sizeBytes)
}

// GetDemandSignal returns a signal for one receiver, which is notified when Usage.DemandedBytes may have risen.
func (c *capacity) GetDemandSignal() workqueue.Signal { return c.demanded }

func (c *capacity) sumDemandedBytes() (demandedBytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.demands, func(_ ids.VMID, demand spaceClaim) bool { return time.Now().After(demand.expiryTime) })
	for _, demand := range c.demands {
		demandedBytes += c.getMissingBytes(demand)
	}
	return demandedBytes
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

// demandSpace asks the owners of reservations to release them, and reports whether claim would fit then.
func (c *capacity) demandSpace(claim spaceClaim) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.validateSpaceLocked(c.getMissingBytes(claim), -c.replicas.engine.GetReservedBytes()) != nil {
		return false
	}
	claim.expiryTime = time.Now().Add(demandLifetime)
	c.demands[claim.disk] = claim
	c.demanded.Notify()
	return true
}

func (c *capacity) handlePrepare(ctx context.Context, _ ids.HostID, request diskprotocol.PrepareRequest) (struct{}, error) {
	r, isNewDisk, reserveBytes := c.replicas, request.Version == (diskrecord.Version{}), int64(0)
	state := r.config.Node.Hosts.GetState(r.host)
	if isNewDisk {
		reserveBytes = c.getReserveBytes()
	} else if state.IsLeaving() && (request.MinLifetime == 0 || placement.RetainHost(ctx, r.config.Node.Transport, r.host, request.MinLifetime) != nil) {
		return struct{}{}, fmt.Errorf("host %s is leaving: %w", r.host, replicastore.ErrNoCapacity)
	}
	mayDemand := !isNewDisk && request.Demand.AdjustToHost(state.GetRemainingLifetime(time.Now())).MayDisplace(copyrank.Standby)
	claim := &spaceClaim{disk: request.Disk, sizeBytes: request.SizeBytes}
	err := c.claimSpace(claim, reserveBytes)
	for deadline := time.Now().Add(reservationWaitTime); mayDemand && errors.Is(err, replicastore.ErrNoCapacity); {
		if !c.demandSpace(*claim) || time.Now().After(deadline) || !workqueue.SleepWhileActive(ctx, reservationPollInterval) {
			break
		}
		err = c.claimSpace(claim, reserveBytes)
	}
	if err != nil {
		return struct{}{}, err
	}
	defer c.removeClaims(func(other *spaceClaim) bool { return other == claim })
	return struct{}{}, r.prepareCopy(ctx, request)
}

// prepareCopy creates the copy of an admitted request, or keeps the existing one.
func (r *replicaSet) prepareCopy(ctx context.Context, request diskprotocol.PrepareRequest) error {
	t, err := r.prepareTracker(request.Disk, request.Version)
	if err != nil {
		return err
	}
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
	local, err := r.engine.CreateCopy(ctx, request.Disk, request.SizeBytes)
	if err == nil && isNew {
		t.verification.markVerified(local.GetIncarnation())
		r.marks.exposeRollback(local)
	}
	t.recordWake.Notify()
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

func (c *capacity) handleDiskLoad(_ context.Context, _ ids.HostID, request placement.DiskLoadRequest) (placement.DiskLoad, error) {
	r := c.replicas
	_, err := r.engine.GetCopy(request.Disk)
	load := placement.DiskLoad{
		CapacityBytes: r.config.CapacityBytes, ReserveBytes: c.getReserveBytes(), HasReplica: err == nil, HasStorageFailed: r.engine.GetWriteError() != nil,
		Host: r.config.Node.Hosts.GetState(r.host).BuildReport(time.Now()), PrecedingCopyCount: r.receiver.CountFillsUpTo(copyrank.ComputeRank(len(request.Keep))),
	}
	if len(request.Keep) == diskrecord.TargetReplicaCount-1 {
		subject := placement.SharedDisk{Disk: diskrisk.Disk{ID: request.Disk, Hosts: append(request.Keep, r.host)}}
		load.SharedDisks = r.announcements.AnswerRequest(placement.SharedDisksRequest{Subject: subject}, r.listRecordedDisks)
	}
	load.Occupancy[copyrank.Standby] = r.engine.GetReservedBytes()
	c.mu.Lock()
	defer c.mu.Unlock()
	load.UsedBytes = c.getUsedBytesLocked()
	return load, nil
}
