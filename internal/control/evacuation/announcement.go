package evacuation

import (
	"slices"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/supervisor"
)

// announcementPeriod lets a client that polls the host's status once per second learn of an optional move
// before its pause. No notice or request precedes such a move, and it can end within a fraction of a second.
const announcementPeriod = 3 * time.Second

// ListAnnouncedMoves returns the names of the VMs that this host is about to move, or is moving, of its own accord.
func (e *Evacuator) ListAnnouncedMoves() []string {
	e.mu.Lock()
	defer e.mu.Unlock()
	return slices.Clone(e.announcedMoves)
}

// announceAndMove reports whether instance has left. It gives up the move and its reservation on target
// unless isAllowed after announcementPeriod.
func (e *Evacuator) announceAndMove(instance supervisor.InstanceStatus, target vmrecord.Owner, isAllowed func() bool) bool {
	name := instance.Record.Spec.Name
	e.mu.Lock()
	e.announcedMoves = append(e.announcedMoves, name)
	e.mu.Unlock()
	e.warnGuest(instance, supervisor.Warning{IsMoveComing: true})
	defer func() {
		if !e.isLeaving() {
			e.Supervisor.WarnGuest(instance.Key, supervisor.Warning{})
		}
		e.mu.Lock()
		defer e.mu.Unlock()
		index := slices.Index(e.announcedMoves, name)
		e.announcedMoves = slices.Delete(e.announcedMoves, index, index+1)
	}()
	if workqueue.Sleep(e.ctx, announcementPeriod) == nil && isAllowed() {
		defer e.YieldLinkToDeadlines(instance.Key, target)()
		return e.moveQuietly(instance.Key, target, false)
	}
	// An evacuation may have reserved the same target meanwhile.
	if !e.isLeaving() {
		e.Placer.CancelReservation(e.ctx, target.Host, instance.Key.VM)
	}
	return false
}

func (e *Evacuator) isLeaving() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.leaving
}
