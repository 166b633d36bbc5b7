package simulation

import (
	"fmt"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/supervisor"
	"evac/internal/memory/standby"
)

func (p *process) isSuspending(vm ids.VMID) bool {
	return slices.ContainsFunc(p.node.Supervisor.ListInstances(), func(instance supervisor.InstanceStatus) bool {
		return instance.Key.VM == vm && instance.Outgoing != nil && instance.Outgoing.IsSuspension
	})
}

// allowLossOfSavedStatesLocked follows the crash of a host, which may have held any saved state.
func (o *oracle) allowLossOfSavedStatesLocked() {
	for _, vm := range o.vms {
		vm.mayRestart = vm.mayRestart || len(vm.boots) > 0 && vm.boots[len(vm.boots)-1].isSaved
	}
}

// checkSuspendedVMs requires that the pinned copies are exactly the saved states of the records, and that priorities
// decide which VMs are suspended.
func (s *clusterSnapshot) checkSuspendedVMs() error {
	var pinned []standby.PinnedCopy
	for _, p := range s.processes {
		pinned = append(pinned, p.node.Supervisor.Standby.ListPinnedCopies()...)
	}
	for _, record := range s.records {
		if !record.IsSuspended() {
			continue
		}
		index := slices.IndexFunc(pinned, func(listed standby.PinnedCopy) bool { return listed.Copy == record.SavedState.Copy })
		// A holder that has failed may return, so its state is kept while the VM could not restart either.
		if holder := record.SavedState.Copy.Holder; s.processes[holder] != nil && (index < 0 || s.staying[holder] == nil) {
			return fmt.Errorf("VM %s is suspended, but no host that stays has %+v", record.Spec.Name, record.SavedState.Copy)
		} else if index < 0 {
			continue
		}
		pinned = slices.Delete(pinned, index, index+1)
		if err := s.checkPriority(record); err != nil {
			return err
		}
	}
	if len(pinned) > 0 {
		return fmt.Errorf("no record names the pinned copies %+v", pinned)
	}
	return nil
}

func (s *clusterSnapshot) checkPriority(suspended vmrecord.Record) error {
	if suspended.SavedState.IsForDrain || suspended.IsDraining() {
		return nil
	}
	for id, host := range s.staying {
		load := s.processes[id].node.Controller.GetLoad().Memory
		obtainableBytes := load.GetAvailableBytes(true)
		for _, other := range s.records {
			if other.Owner.Host == id && other.Spec.Priority < suspended.Spec.Priority && other.AllowsSuspension() {
				obtainableBytes += other.Spec.MemoryBytes
			}
		}
		if load.ClosedReason == "" && obtainableBytes >= suspended.Spec.MemoryBytes {
			return fmt.Errorf("VM %s is suspended, although it fits on %s in place of VMs of lower priorities", suspended.Spec.Name, host.Name)
		}
	}
	return nil
}
