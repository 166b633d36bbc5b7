package hostcontrol

import (
	"context"
	"fmt"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/ownership/vmrecord"
)

// minReportedDeadlineChange hides the rounding of a cloud that repeats its notice.
const minReportedDeadlineChange = time.Second

// reportedState is the State that the host's events have described so far. Events are derived from the
// difference to the current State, so none depends on the process that saw the change.
type reportedState struct {
	Deadline   time.Time `json:"deadline,omitzero"`
	IsDraining bool      `json:"draining,omitempty"`
	IsReleased bool      `json:"released,omitempty"`
	// LeavingSince is the time of the event that started the current notice or drain.
	LeavingSince time.Time `json:"leaving_since,omitzero"`
}

// deriveEvents returns the events that bring r up to date.
func (r *reportedState) deriveEvents(state State, isReleased bool, now time.Time) (events []catalog.Event) {
	addEvent := func(eventType vmrecord.EventType, message string, demand *catalog.Demand) {
		events = append(events, catalog.Event{Event: vmrecord.Event{Time: now, Type: eventType, Message: message}, Demand: demand})
	}
	if !r.IsDraining && r.Deadline.IsZero() {
		r.LeavingSince = now
	}
	// The catalog forgets the release of a host that is neither revoked nor draining, so a drain precedes the end of a notice.
	if state.Draining && !r.IsDraining && state.Deadline.IsZero() {
		r.IsDraining = true
		addEvent(vmrecord.EventHostDraining, "", nil)
	}
	switch notice := state.Deadline.Sub(now).Round(time.Millisecond); {
	case state.Deadline.Sub(r.Deadline).Abs() < minReportedDeadlineChange:
	case r.Deadline.IsZero():
		r.IsReleased = false
		addEvent(vmrecord.EventHostRevoked, fmt.Sprintf("notice of %v", notice), &catalog.Demand{})
	case state.Deadline.IsZero() && now.Before(r.Deadline):
		addEvent(vmrecord.EventHostNoticeEnded, "the notice was withdrawn", nil)
	case state.Deadline.IsZero():
		addEvent(vmrecord.EventHostNoticeEnded, "the host still runs after its deadline", nil)
	case state.Deadline.Before(r.Deadline):
		addEvent(vmrecord.EventHostRevoked, fmt.Sprintf("notice shortened to %v", notice), nil)
	default:
		addEvent(vmrecord.EventHostRevoked, fmt.Sprintf("notice extended to %v", notice), nil)
	}
	if len(events) > 0 {
		r.Deadline = state.Deadline
	}
	if state.Draining && !r.IsDraining {
		addEvent(vmrecord.EventHostDraining, "", nil)
	} else if !state.Draining && r.IsDraining {
		addEvent(vmrecord.EventHostDrainEnded, "", nil)
	}
	if r.IsDraining = state.Draining; !state.IsLeaving() {
		*r = reportedState{}
	} else if isReleased && !r.IsReleased {
		r.IsReleased = true
		addEvent(vmrecord.EventHostReleased, fmt.Sprintf("after %v", now.Sub(r.LeavingSince).Round(releasePollInterval)), nil)
	}
	return events
}

// reportChangesLocked passes the events that are due to the outbox.
func (c *Controller) reportChangesLocked(isReleased bool) {
	events := c.inputs.Reported.deriveEvents(c.inputs.getState(), isReleased, time.Now())
	c.Disks.SetReleased(c.retention.isReleased || c.inputs.Reported.IsReleased)
	for index := range events {
		event := &events[index]
		event.ID, event.Host, event.HostID = catalog.NewEventID(), c.Name, c.Transport.GetHost()
		if event.Demand != nil {
			load := c.GetLoad()
			member, _ := c.Members.GetMember(event.HostID)
			*event.Demand = catalog.Demand{MemoryBytes: load.Memory.UsedBytes, DiskBytes: load.DiskUsedBytes, Zone: member.Zone}
		}
	}
	c.outbox.addEvents(events)
}

// watchRelease calls reportRelease while the host is leaving and is not released, and checkIdentity while it has no identity.
func (c *Controller) watchRelease() {
	for c.ctx.Err() == nil {
		var poll <-chan time.Time
		if c.reportRelease(c.ctx) || c.checkIdentity() {
			poll = time.After(releasePollInterval)
		}
		select {
		case <-poll:
		case <-c.releaseSignal:
		case <-c.ctx.Done():
		}
	}
}

// checkIdentity ends the cordon of a staying host that has regained an identity.
func (c *Controller) checkIdentity() (isPending bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	isPending = c.inputs.lacksIdentity && !c.inputs.getState().IsLeaving()
	if isPending && c.CanRestart() && c.ctx.Err() == nil {
		c.setInputsLocked(c.inputs)
	}
	return isPending
}

// reportRelease lets Status.Released turn true only after host_released has left the host, because
// whoever reads that field may terminate the host at once.
func (c *Controller) reportRelease(ctx context.Context) (isPending bool) {
	inputs := c.getInputs()
	if !inputs.getState().IsLeaving() {
		return false
	}
	checkTime, isReleased, deadline := time.Now(), inputs.Reported.IsReleased, inputs.getState().Deadline
	var status Status
	if !isReleased {
		status = c.buildStatus(StatusRequest{})
		c.announceVotes(status, inputs.Reported.LeavingSince)
	}
	if status.Released {
		c.runWhileLeaving(inputs.Reported.LeavingSince, func() {
			isReleased = c.retention.tryRelease(checkTime)
			c.Disks.SetReleased(isReleased)
		})
	}
	// The drain of a shutdown sets none of these fields: that host is expected back.
	isEnding := time.Until(deadline) < discardLeadTime && time.Since(deadline) < discardLagTime
	isDiscarded := isReleased && (inputs.Draining || inputs.DrainedByPool || inputs.isRevokedByCloud) || !deadline.IsZero() && (isReleased || isEnding)
	c.runWhileLeaving(inputs.Reported.LeavingSince, func() { c.SetDiscarded(isDiscarded) })
	if !isReleased {
		return true
	}
	if isDiscarded {
		c.eraseData(ctx)
	}
	c.runWhileLeaving(inputs.Reported.LeavingSince, func() { c.reportChangesLocked(true) })
	c.outbox.waitUntilReplicated(ctx)
	c.runWhileLeaving(inputs.Reported.LeavingSince, func() { c.isReleaseReported.Store(true) })
	return false
}

// runWhileLeaving calls action under the mutex if the host has been leaving without a break from since on.
func (c *Controller) runWhileLeaving(since time.Time, action func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.inputs.Reported.LeavingSince.Equal(since) {
		action()
	}
}

// GetStatus returns the host's current status.
func (c *Controller) GetStatus(request StatusRequest) Status {
	// The revision is read first, so that it is never later than the state.
	revision := c.getRevision()
	status := c.buildStatus(request)
	status.Revision = revision
	if status.Released && !c.isReleaseReported.Load() {
		status.Released = false
		workqueue.Notify(c.releaseSignal)
	}
	return status
}
