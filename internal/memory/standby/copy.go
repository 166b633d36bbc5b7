package standby

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/memory"
)

const (
	// startDelay keeps a first fill away from the boot or the evacuation that brought the guest.
	startDelay    = 3 * time.Second
	renewInterval = 10 * time.Second
	// relocationDelay is how long a copy is kept outside the preferred zones, for example after
	// its VM moved into the holder's zone. More notices are likely soon after a first one.
	relocationDelay = 5 * time.Minute
)

// Guest identifies the memory of a running VM.
type Guest struct {
	VM     ids.VMID
	Name   string
	Region *memory.Region
	// PublishHolder records the holder, or zero, for operators. A failed call is repeated.
	PublishHolder func(ctx context.Context, holder ids.HostID) error
}

// Status describes a Copy. It is zero while there is no available holder.
type Status struct {
	Holder ids.HostID
	// CurrentBytes counts the pages that need not cross the owner's link.
	CurrentBytes int64
	// LoadBytesPerSecond is how fast the holder can supply pages, or zero if no limit is known.
	LoadBytesPerSecond int64
	// IsHolderIneligible is set if the holder could not be the target at the last renewal.
	IsHolderIneligible bool
	// IsResident is set if the holder had the copy in memory at the last renewal. As the target it then
	// adopts the copy, and LoadBytesPerSecond is the rate of the verification.
	IsResident bool
	// IsHolderLeaving is set if the holder supplies pages only with the link time that its own VMs leave.
	// CurrentBytes is then zero, because no plan may depend on it.
	IsHolderLeaving bool
}

// Copy is the owner's side of one guest's standby copy. It is safe for concurrent use.
type Copy struct {
	manager *Manager
	guest   Guest
	tracker *memory.Tracker
	ctx     context.Context
	cancel  context.CancelFunc
	tasks   sync.WaitGroup
	// granted wakes the uploader, and uploadFailed makes the holder be checked at once.
	granted, uploadFailed chan struct{}

	mu sync.Mutex
	// location changes only while no uploader runs.
	location location
	// The three sets are disjoint, and together hold every non-zero page as of the last collection.
	// A stale page was uploaded and then written; an unsent page has not reached this holder.
	current, stale, unsent *memory.Bitmap
	grant                  refreshGrant
	loadBytesPerSecond     int64
	isHolderIneligible     bool
	isResident             bool
	// delegationCount is positive during a migration, which suspends uploads.
	delegationCount int
	// wasDelegated is set if the latest migration told its target of the copy.
	wasDelegated bool
}

// TrackGuest starts to maintain a copy of a guest that has booted, or that load, which may be nil,
// has brought here. The region must stay open until the Copy is closed.
func (m *Manager) TrackGuest(guest Guest, load *Load) *Copy {
	pageCount := guest.Region.GetPageCount()
	c := &Copy{
		manager: m, guest: guest, tracker: guest.Region.NewTracker(), granted: make(chan struct{}, 1), uploadFailed: make(chan struct{}, 1),
		current: memory.NewBitmap(pageCount), stale: memory.NewBitmap(pageCount), unsent: memory.NewBitmap(pageCount),
	}
	c.ctx, c.cancel = context.WithCancel(m.ctx)
	c.tracker.Collect(c.unsent)
	switch inherited := load.getLocation(); {
	case inherited.Holder == 0:
	case inherited.Holder == m.config.Transport.GetHost() || m.config.Disabled:
		m.removeCopy(inherited)
	default:
		c.location, c.current = inherited, load.receiver.GetDelegatedPages()
		c.unsent.RemoveAll(c.current)
	}
	if !m.config.Disabled {
		m.mu.Lock()
		m.copies[c] = struct{}{}
		m.mu.Unlock()
		c.tasks.Go(c.maintainHolder)
	}
	return c
}

// Close stops the uploads. The holder's file is removed unless the guest has migrated to a target
// that inherits it.
func (c *Copy) Close(hasMigrated bool) {
	c.manager.mu.Lock()
	delete(c.manager.copies, c)
	c.manager.mu.Unlock()
	c.cancel()
	c.tasks.Wait()
	c.tracker.Close()
	c.mu.Lock()
	abandoned, isInherited := c.location, hasMigrated && c.wasDelegated
	c.mu.Unlock()
	if !isInherited {
		c.manager.removeCopy(abandoned)
	}
}

// GetStatus returns the state as of the last maintenance interval.
func (c *Copy) GetStatus() Status {
	c.mu.Lock()
	status := Status{
		Holder: c.location.Holder, CurrentBytes: int64(c.current.GetCount()) * memory.PageSize,
		LoadBytesPerSecond: c.loadBytesPerSecond, IsHolderIneligible: c.isHolderIneligible, IsResident: c.isResident,
	}
	c.mu.Unlock()
	if status.Holder == 0 || !c.manager.isHolderAvailable(status.Holder) {
		return Status{}
	}
	if c.manager.isHolderLeaving(status.Holder) {
		return Status{Holder: status.Holder, IsHolderIneligible: true, IsHolderLeaving: true}
	}
	return status
}

// removeCopy asks the holder in the background. If that fails, the lease removes the file.
func (m *Manager) removeCopy(removed location) {
	if removed.Holder == 0 {
		return
	}
	m.startTask(func() {
		ctx, cancel := context.WithTimeout(m.ctx, requestTimeout)
		defer cancel()
		_, _ = removeMethod.Call(ctx, m.config.Transport, removed.Holder, removed.ID)
	})
}

// collectWritesLocked applies the writes that scans have found.
func (c *Copy) collectWritesLocked() {
	c.tracker.Collect(c.unsent)
	c.stale.AddAll(c.current)
	c.current.RemoveAll(c.unsent)
	c.stale.RemoveAll(c.current)
	c.unsent.RemoveAll(c.stale)
}

// isSuspended reports whether the link or the guest is needed for a migration.
func (c *Copy) isSuspended() bool {
	c.mu.Lock()
	isDelegated := c.delegationCount > 0
	c.mu.Unlock()
	return isDelegated || c.manager.isHostLeaving() || c.guest.Region.GetMissingCount() > 0
}

// holderState belongs to the maintainHolder goroutine.
type holderState struct {
	// stopUploader returns when the uploader has ended.
	stopUploader func()
	renewTime    time.Time
	// failedHolder is not chosen in the next attempt.
	failedHolder   ids.HostID
	relocationTime time.Time
}

// maintainHolder keeps the copy on an available holder until the Copy is closed.
func (c *Copy) maintainHolder() {
	if workqueue.Sleep(c.ctx, startDelay) != nil {
		return
	}
	state := holderState{stopUploader: c.startUploader(c.getLocation()), renewTime: time.Now(), relocationTime: time.Now().Add(relocationDelay)}
	defer func() { state.stopUploader() }()
	var publishedHolder ids.HostID
	for isPublished := false; ; {
		c.renewCopy(&state)
		c.replaceHolder(&state)
		if holder := c.getLocation().Holder; (!isPublished || holder != publishedHolder) && !c.isSuspended() {
			ctx, cancel := context.WithTimeout(c.ctx, requestTimeout)
			publishedHolder, isPublished = holder, c.guest.PublishHolder(ctx, holder) == nil
			cancel()
		}
		select {
		case <-time.After(workqueue.AlignDelay(renewInterval)):
		case <-c.uploadFailed:
		case <-c.ctx.Done():
			return
		}
	}
}

func (c *Copy) getLocation() location {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.location
}

// renewCopy extends the lease, or gives the copy up. Timeouts alone do that only when the lease has
// ended, because new fills would add to the overload that is their usual cause.
func (c *Copy) renewCopy(state *holderState) {
	held := c.getLocation()
	if held.Holder == 0 {
		return
	}
	// An owner that cannot upload keeps the copy, which may still supply pages to its migration.
	if c.manager.isHolderLeaving(held.Holder) && !c.isSuspended() {
		c.setLocation(state, location{})
		return
	}
	ctx, cancel := context.WithTimeout(c.ctx, requestTimeout)
	defer cancel()
	reply, err := renewMethod.Call(ctx, c.manager.config.Transport, held.Holder, renewRequest{ID: held.ID, Share: c.computeShare()})
	if err == nil || c.ctx.Err() != nil {
		state.renewTime = time.Now()
		c.updateLoadRate(held.Holder, reply)
		if reply.HasLostPages {
			_ = c.fetchLosses(held) // After a failure the next renewal repeats it.
		}
		return
	}
	if errors.Is(err, errUnknownCopy) || time.Since(state.renewTime) > leaseDuration || !c.manager.isHolderAvailable(held.Holder) {
		// During a migration, a target that is the holder removes the copy on purpose.
		if !c.isSuspended() {
			c.manager.config.Logger.Info("standby copy lost", "vm", c.guest.Name, "holder", held.Holder, "error", err)
		}
		state.failedHolder = held.Holder
		c.setLocation(state, location{})
	}
}

// updateLoadRate limits the rate to the holder's link if the holder cannot be the target.
func (c *Copy) updateLoadRate(holder ids.HostID, reply renewal) {
	rate := reply.ReadBytesPerSecond
	if reply.IsResident {
		rate = VerifiedBytesPerSecond
	}
	member, _ := c.manager.config.Members.GetMember(holder)
	isHolderIneligible := reply.FreeMemoryBytes < c.guest.Region.GetSize() || member.Cordoned || member.LastResort
	if isHolderIneligible {
		linkRate := int64(float64(member.LinkBytesPerSecond) * memory.PageSize / c.estimateWireBytesPerPage())
		rate = min(cmp.Or(rate, linkRate), linkRate)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.loadBytesPerSecond, c.isHolderIneligible, c.isResident = rate, isHolderIneligible, reply.IsResident
}

// replaceHolder creates a copy if there is none, or if it has been in the wrong zone for long.
func (c *Copy) replaceHolder(state *holderState) {
	holder := c.getLocation().Holder
	if c.isSuspended() || holder != 0 && (time.Now().Before(state.relocationTime) || c.manager.isInPreferredZone(holder)) {
		return
	}
	request := copyRequest{VM: c.guest.VM, Name: c.guest.Name, PageCount: c.guest.Region.GetPageCount(), Share: c.computeShare()}
	created, err := c.manager.createCopy(c.ctx, request, state.failedHolder, holder == 0)
	state.failedHolder, state.relocationTime = 0, time.Now().Add(relocationDelay)
	if err != nil {
		c.manager.config.Logger.Debug("no standby holder", "vm", c.guest.Name, "error", err)
		return
	}
	c.setLocation(state, created)
	c.renewCopy(state)
}

// setLocation replaces the copy by an empty one, or by none.
func (c *Copy) setLocation(state *holderState, next location) {
	state.stopUploader()
	c.mu.Lock()
	previous := c.location
	c.location, c.wasDelegated, c.isHolderIneligible, c.isResident = next, false, false, false
	c.collectWritesLocked()
	for _, uploaded := range [...]*memory.Bitmap{c.current, c.stale} {
		c.unsent.AddAll(uploaded)
		uploaded.Clear()
	}
	c.mu.Unlock()
	c.manager.removeCopy(previous)
	state.stopUploader, state.renewTime = c.startUploader(next), time.Now()
}
