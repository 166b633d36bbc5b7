package supervisor

import (
	"context"
	"time"

	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/lifecycle"
	"evac/internal/memory/migration"
)

const (
	// minDrainTime lets the VM leave the gateways' DNS, and their answers expire, before a guest counts as having no clients.
	minDrainTime      = 7 * time.Second
	drainPollInterval = 500 * time.Millisecond
)

// findDrainEnd returns why drain ends at now, or the empty string.
func findDrainEnd(drain vmrecord.Drain, clientCount int, isCountKnown bool, now time.Time) string {
	switch {
	case !now.Before(drain.EndTime):
		return "its timeout has passed"
	case isCountKnown && clientCount == 0 && now.Sub(drain.StartTime) >= minDrainTime:
		return "the guest has no clients"
	}
	return ""
}

// superviseDrain proposes the end of the VM's drain. Any later owner continues it, and the loss of the guest ends it too.
func (i *instance) superviseDrain() {
	for delay := drainPollInterval; i.drainChanged.Wait(i.ctx, delay); {
		record := i.getRecord()
		if delay = 0; !record.IsDraining() {
			continue
		}
		clientCount, isCountKnown := i.clients.CountClients()
		reason := findDrainEnd(record.Drain, clientCount, isCountKnown, time.Now())
		// The packets of a guest that does not run here are held, or go to another host.
		if delay = drainPollInterval; reason == "" || i.getState().Guest != lifecycle.GuestRunning {
			continue
		}
		ctx, cancel := context.WithTimeout(i.ctx, attemptTimeout)
		if _, err := vmrecord.Type.Propose(ctx, i.Groups, i.key.VM, vmrecord.EndDrain(record.Drain.EndTime, reason)); err != nil {
			i.logger.Debug("ending the drain failed and will be repeated", "error", err)
		}
		cancel()
	}
}

// CountClients returns those of an instance, or nil if their number is unknown; see firewall.ClientTable.
func (s *Supervisor) CountClients(key migration.Key) *int32 {
	if i, err := s.getInstance(key); err == nil {
		if count, isKnown := i.clients.CountClients(); isKnown {
			return new(int32(count))
		}
	}
	return nil
}
