package evacuation

import "evac/internal/base/ids"

// reserveOnwardRoom holds memory on a third host for vm, whose target leaves before this host does. It aborts the pre-copy
// if there is none. The reservation takes no other away, and lasts until the target has had time to make its own.
func (e *Evacuator) reserveOnwardRoom(vm *VM, reason error) {
	e.mu.Lock()
	m := e.migrations[vm.Key]
	var reservedHost ids.HostID
	if m != nil {
		reservedHost = m.onwardHost
	}
	e.mu.Unlock()
	demand := e.getEvacuationDemand(vm.Record)
	demand.TimeToDeadline = 0 // The deadline that counts is the target's.
	if reservedHost != 0 {
		demand.AllowsColocation = true
		if _, err := e.Placer.ReserveMemoryOn(e.ctx, reservedHost, demand); err == nil {
			return
		}
	}
	onward, err := e.Placer.ReserveRelocation(e.ctx, demand, vm.Record.Owner.Host, vm.Target.Host)
	if err != nil {
		e.cancelObservedMigration(vm, reason)
		return
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if m != nil {
		m.onwardHost = onward.Host
	}
}

// cancelOnwardRoom follows the abort of m, and precedes the next search for its VM.
func (e *Evacuator) cancelOnwardRoom(m *managedMigration, vm ids.VMID) {
	e.mu.Lock()
	reservedHost := m.onwardHost
	e.mu.Unlock()
	if reservedHost != 0 {
		e.Placer.CancelReservation(e.ctx, reservedHost, vm)
	}
}
