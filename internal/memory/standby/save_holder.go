package standby

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/hoststate"
	"evac/internal/memory"
)

// SaveOption describes the copy that BeginSave would use.
type SaveOption struct {
	// IsPossible is false if no host can get a copy. Holder is zero for a new one.
	IsPossible bool
	Holder     ids.HostID
	// IsUnlikely is set if a new copy is needed, and no host has accepted the latest request for one.
	IsUnlikely bool
	// CurrentBytes need not be sent, but the holder reads them at ReadBytesPerSecond, which is zero if it is unknown.
	CurrentBytes, ReadBytesPerSecond int64
}

// findSaveCopyLocked returns the replica on a staying holder that lacks the fewest pages. Without one it returns nil, and
// the reserved copy or zero.
func (c *Copy) findSaveCopyLocked(excluded []ids.HostID) (best *replica, _ location) {
	isUsable := func(holder ids.HostID) bool {
		return c.manager.isHolderAvailable(holder) && !c.manager.isHolderLeaving(holder) && !slices.Contains(excluded, holder)
	}
	for _, r := range c.replicas {
		if isUsable(r.location.Holder) && (best == nil || r.getStatus().CurrentBytes > best.getStatus().CurrentBytes) {
			best = r
		}
	}
	switch {
	case best != nil:
		return best, best.location
	case isUsable(c.reserved.Holder) && time.Since(c.reservationTime) < leaseDuration-renewInterval:
		return nil, c.reserved
	}
	return nil, location{}
}

// GetSaveOption asks no other host.
func (c *Copy) GetSaveOption(excluded []ids.HostID) SaveOption {
	c.mu.Lock()
	r, destination := c.findSaveCopyLocked(excluded)
	wasRefused := c.wasRefused
	c.mu.Unlock()
	if destination.Holder == 0 {
		return SaveOption{IsPossible: !c.manager.config.Disabled && c.manager.hasPossibleHolder(excluded), IsUnlikely: wasRefused}
	}
	option := SaveOption{IsPossible: true, Holder: destination.Holder}
	if r != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		option.CurrentBytes, option.ReadBytesPerSecond = int64(r.current.GetCount())*memory.PageSize, r.fileBytesPerSecond
	}
	return option
}

func (m *Manager) hasPossibleHolder(excluded []ids.HostID) bool {
	for _, member := range hoststate.ListGossipedMembers(m.config.Members, hoststate.State.CanHoldReplica) {
		if member.ID != m.config.Transport.GetHost() && !slices.Contains(excluded, member.ID) {
			return true
		}
	}
	return false
}

// ReserveHolder returns nil when a host other than the excluded ones has confirmed that it keeps disk space for the
// guest's saved state. The reservation lasts for leaseDuration, and a further call renews it.
func (c *Copy) ReserveHolder(ctx context.Context, excluded []ids.HostID) error {
	select {
	case c.reservationSlot <- struct{}{}:
		defer func() { <-c.reservationSlot }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	c.mu.Lock()
	r, destination := c.findSaveCopyLocked(excluded)
	c.mu.Unlock()
	if destination.Holder != 0 {
		err := c.renewSaveCopy(ctx, r, destination)
		if r == nil && err == nil {
			c.replaceReservedCopy(destination)
		}
		if r != nil || !errors.Is(err, errUnknownCopy) {
			return err
		}
		c.replaceReservedCopy(location{})
	}
	request := c.newCopyRequest(0)
	request.Purpose = purposeSavedState
	created, err := c.manager.createCopy(ctx, request, holderConstraints{acceptsAnyZone: true, excluded: excluded, demand: c.guest.Demand})
	if err == nil {
		c.replaceReservedCopy(created)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.wasRefused = err != nil
	return err
}

// renewSaveCopy takes the results of findSaveCopyLocked.
func (c *Copy) renewSaveCopy(ctx context.Context, r *replica, destination location) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request := renewRequest{ID: destination.ID}
	if r != nil {
		request.Share = c.computeReplicaShare(destination == c.getLocation())
	}
	_, err := renewMethod.Call(ctx, c.manager.config.Transport, destination.Holder, request)
	if errors.Is(err, errUnknownCopy) {
		workqueue.Notify(c.changed) // maintainReplicas gives a lost replica up.
	}
	if err != nil {
		return fmt.Errorf("renew the copy on host %s: %w", destination.Holder, err)
	}
	return nil
}

// replaceReservedCopy follows a creation or a renewal. It removes any other previous copy, unless that is pinned.
func (c *Copy) replaceReservedCopy(reserved location) {
	c.mu.Lock()
	previous := c.reserved
	c.reserved, c.reservationTime = reserved, time.Now()
	c.mu.Unlock()
	if previous.Holder != 0 && previous != reserved {
		c.manager.removeCopy(previous)
	}
}
