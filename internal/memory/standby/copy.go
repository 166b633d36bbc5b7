package standby

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/placement"
	"evac/internal/memory"
)

const (
	// startDelay keeps a first fill away from the boot or the evacuation that brought the guest.
	startDelay    = 3 * time.Second
	renewInterval = 10 * time.Second
	// secondaryShareFactor lets the primary replica of nearly any guest displace another replica from memory.
	secondaryShareFactor = 1.0 / 64
)

// Guest identifies the memory of a running VM.
type Guest struct {
	VM     ids.VMID
	Name   string
	Region *memory.Region
	// Demand holds the driver and the platform that a target needs.
	Demand placement.Demand
	// PublishHolder records the primary holder, or zero, for operators. A failed call is repeated.
	PublishHolder func(ctx context.Context, holder ids.HostID) error
}

// Copy is the owner's side of one guest's standby replicas. It is safe for concurrent use.
type Copy struct {
	manager *Manager
	guest   Guest
	ctx     context.Context
	cancel  context.CancelFunc
	tasks   sync.WaitGroup
	// changed makes maintainReplicas run at once.
	changed chan struct{}
	// reservationSlot serializes the calls of ReserveHolder.
	reservationSlot chan struct{}

	mu sync.Mutex
	// replicas starts with the primary one. Only maintainReplicas replaces the slice, and nothing modifies it.
	replicas []*replica
	// zoneReplicaCount is the number of replicas that the guest needs in this host's zone.
	zoneReplicaCount int
	// willStayAtHome is set if the guest runs in its home zone, and its expected notice would keep it there.
	willStayAtHome    bool
	divergence        divergenceMeter
	refreshLoad       float64
	firstFillDeadline time.Time
	// wasRefused is set if no host has accepted the latest request for a replica.
	wasRefused bool
	// reserved is the empty copy that ReserveHolder has created for a guest without a usable replica, or zero.
	reserved location
	// reservationTime is when its lease was last requested.
	reservationTime time.Time
	// delegationCount is positive during a migration, which suspends uploads.
	delegationCount int
	// omitsBases is set if the latest migration loads no stale pages although their patches may pay.
	omitsBases bool
	// delegated is the replica of the latest migration, and handedOver holds those of which it told its target.
	delegated  *replica
	handedOver []location
}

// TrackGuest starts to maintain a copy of a guest that has booted, or that load, which may be nil,
// has brought here. The region must stay open until the Copy is closed.
func (m *Manager) TrackGuest(guest Guest, load *Load) *Copy {
	c := &Copy{manager: m, guest: guest, changed: make(chan struct{}, 1), reservationSlot: make(chan struct{}, 1)}
	c.ctx, c.cancel = context.WithCancel(m.ctx)
	if load != nil {
		c.inheritReplicas(load)
	}
	if !m.config.Disabled {
		c.firstFillDeadline = time.Now().Add(firstFillTimeout)
		m.mu.Lock()
		m.copies[c] = struct{}{}
		m.mu.Unlock()
		c.tasks.Go(c.maintainReplicas)
		c.tasks.Go(c.maintainReadMapping)
	}
	return c
}

func (m *Manager) listCopies() []*Copy {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Collect(maps.Keys(m.copies))
}

// Close stops the uploads. Each replica is removed unless the guest has migrated to a target that inherits it.
func (c *Copy) Close(hasMigrated bool) {
	c.manager.mu.Lock()
	delete(c.manager.copies, c)
	c.manager.mu.Unlock()
	c.cancel()
	c.tasks.Wait()
	c.replaceReservedCopy(location{})
	c.mu.Lock()
	replicas, handedOver := c.replicas, c.handedOver
	c.replicas = nil
	c.mu.Unlock()
	for _, r := range replicas {
		r.stopUploader()
		r.tracker.Close()
		if !hasMigrated || !slices.Contains(handedOver, r.location) {
			c.manager.removeCopy(r.location)
		}
	}
}

// removeCopy asks the holder in the background. If that fails, the lease removes the file.
func (m *Manager) removeCopy(removed location) {
	m.startTask(func() {
		ctx, cancel := context.WithTimeout(m.ctx, requestTimeout)
		defer cancel()
		_, _ = removeMethod.Call(ctx, m.config.Transport, removed.Holder, removed.ID)
	})
}

func (c *Copy) listReplicas() []*replica {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.replicas
}

// getLocation returns that of the primary replica, or zero.
func (c *Copy) getLocation() location {
	if replicas := c.listReplicas(); len(replicas) > 0 {
		return replicas[0].location
	}
	return location{}
}

// isSuspended reports whether the link or the guest is needed for a migration.
func (c *Copy) isSuspended() bool {
	c.mu.Lock()
	isDelegated := c.delegationCount > 0
	c.mu.Unlock()
	return isDelegated || c.manager.isHostLeaving() || c.guest.Region.GetMissingCount() > 0
}

// maintainReplicas keeps the replicas on available holders until the Copy is closed.
func (c *Copy) maintainReplicas() {
	if workqueue.Sleep(c.ctx, startDelay) != nil {
		return
	}
	for _, inherited := range c.listReplicas() {
		c.startUploader(inherited)
	}
	state := layoutState{relocationTime: time.Now().Add(relocationDelay)}
	var publishedHolder ids.HostID
	for isPublished := false; ; {
		for _, r := range c.listReplicas() {
			if !c.renewReplica(r) {
				c.removeReplica(r)
				state.failedHolders = append(state.failedHolders, r.location.Holder)
			}
		}
		if !c.isSuspended() {
			c.adjustLayout(&state)
		}
		if holder := c.getLocation().Holder; (!isPublished || holder != publishedHolder) && !c.isSuspended() {
			ctx, cancel := context.WithTimeout(c.ctx, requestTimeout)
			publishedHolder, isPublished = holder, c.guest.PublishHolder(ctx, holder) == nil
			cancel()
		}
		select {
		case <-time.After(workqueue.AlignDelay(renewInterval)):
		case <-c.changed:
		case <-c.ctx.Done():
			return
		}
	}
}

func (c *Copy) computeReplicaShare(isPrimary bool) float64 {
	if isPrimary {
		return c.computeShare()
	}
	return c.computeShare() * secondaryShareFactor
}

// platformCheckInterval is how often a holder is asked whether it could run the guest.
const platformCheckInterval = 30 * time.Second

// renewReplica extends the lease, and returns false if r must be given up. Timeouts alone cause that only when
// the lease has ended, because new fills would add to the overload that is their usual cause.
func (c *Copy) renewReplica(r *replica) bool {
	m, holder := c.manager, r.location.Holder
	// An owner that cannot upload keeps the replica, which may still supply pages to its migration.
	if m.isHolderLeaving(holder) && !c.isSuspended() {
		return false
	}
	ctx, cancel := context.WithTimeout(c.ctx, requestTimeout)
	defer cancel()
	reply, err := renewMethod.Call(ctx, m.config.Transport, holder, renewRequest{ID: r.location.ID, Share: c.computeReplicaShare(r.location == c.getLocation())})
	if err == nil || c.ctx.Err() != nil {
		r.renewTime = time.Now()
		if time.Since(r.platformCheckTime) >= platformCheckInterval {
			r.platformCheckTime, r.isUnableToRun = time.Now(), placement.IsUnableToRun(ctx, m.config.Transport, holder, c.guest.Demand)
		}
		r.recordRenewal(reply)
		if reply.HasLostPages {
			_ = c.fetchLosses(r) // After a failure the next renewal repeats it.
		}
		return true
	}
	isLost := errors.Is(err, errUnknownCopy) || time.Since(r.renewTime) > leaseDuration || !m.isHolderAvailable(holder)
	// During a migration, a target that is the holder removes the copy on purpose.
	if isLost && !c.isSuspended() {
		m.config.Logger.Info("standby copy lost", "vm", c.guest.Name, "holder", holder, "error", err)
	}
	return !isLost
}

func (c *Copy) addReplica(created location, isCold bool) {
	r := c.newReplica(created)
	if isCold {
		r.skipFill()
	}
	c.mu.Lock()
	c.replicas = append(slices.Clip(c.replicas), r)
	c.mu.Unlock()
	c.startUploader(r)
	c.renewReplica(r) // The next renewal acts on a failure.
}

func excludeReplica(replicas []*replica, excluded *replica) []*replica {
	return slices.DeleteFunc(slices.Clone(replicas), func(r *replica) bool { return r == excluded })
}

func (c *Copy) removeReplica(removed *replica) {
	removed.stopUploader()
	c.mu.Lock()
	c.replicas = excludeReplica(c.replicas, removed)
	c.mu.Unlock()
	removed.tracker.Close()
	c.manager.removeCopy(removed.location)
}
