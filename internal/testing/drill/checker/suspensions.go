package checker

import (
	"math"
	"slices"
)

// suspension is a period in which a VM's events say that its guest was stored on a disk.
type suspension struct {
	interval
	// epoch is that of the suspended event, and resumedEpoch that of the resumed event or zero.
	epoch, resumedEpoch uint64
	// host ran the guest before.
	host string
}

// findSuspensions precedes completeMigrations.
func (c *checker) findSuspensions(vm *vmHistory) {
	for _, event := range vm.events {
		if event.Type == "suspended" && !vm.isSuspensionEpoch(event.Epoch) {
			vm.suspensions = append(vm.suspensions, &suspension{interval: interval{event.Time, math.MaxInt64}, epoch: event.Epoch, host: event.PreviousHost})
			c.result.Counts.Suspensions++
		}
	}
	for _, s := range vm.suspensions {
		for _, event := range vm.events {
			if isEnd := event.Type == "resumed" || isBootEvent(event); isEnd && event.Epoch > s.epoch && event.Time < s.end {
				s.end, s.resumedEpoch = event.Time, event.Epoch
			}
		}
	}
}

// isSuspensionEpoch reports whether the change to epoch was a part of a suspension, and so no migration.
func (vm *vmHistory) isSuspensionEpoch(epoch uint64) bool {
	return slices.ContainsFunc(vm.suspensions, func(s *suspension) bool { return epoch == s.epoch || epoch == s.resumedEpoch })
}

func (vm *vmHistory) wasSuspendedDuring(period interval) bool {
	return slices.ContainsFunc(vm.suspensions, func(s *suspension) bool { return s.overlaps(period) })
}

// wasSuspendedBy reports a suspension on the revoked host, or on any host before that one was gone.
func (vm *vmHistory) wasSuspendedBy(first *instance, r *revocation) bool {
	return slices.ContainsFunc(vm.suspensions, func(s *suspension) bool {
		return s.epoch > first.epoch && (s.host == r.host.Name || s.start <= r.gone)
	})
}
