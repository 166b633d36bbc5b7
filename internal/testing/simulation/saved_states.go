package simulation

import (
	"fmt"
	"maps"
	"slices"

	"github.com/fxamacker/cbor/v2"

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

// savedCopyModel is a sealed copy of a boot's memory. The oracle sees it pass to the keeper of its host.
type savedCopyModel struct {
	host *Host
	// isLost is set once that keeper has ended.
	isLost bool
}

// getSavedBoot returns nil unless the latest boot is suspended, or about to be.
func (vm *vmModel) getSavedBoot() *bootModel {
	if vm == nil || len(vm.boots) == 0 || !vm.boots[len(vm.boots)-1].isSaved {
		return nil
	}
	return vm.boots[len(vm.boots)-1]
}

// addSavedCopyLocked takes an argument of standby.Keeper.KeepData.
func (o *oracle) addSavedCopyLocked(host *Host, data *[]byte) {
	var kept struct {
		VM ids.VMID `cbor:"7,keyasint"`
	}
	if err := cbor.Unmarshal(*data, &kept); err != nil {
		o.cluster.reportViolation("the keeper of %s receives invalid data: %v", host.Name, err)
	}
	if boot := o.vms[kept.VM].getSavedBoot(); boot != nil {
		boot.savedCopies[data] = &savedCopyModel{host: host}
	}
}

func (o *oracle) removeSavedCopyLocked(data *[]byte) {
	for _, vm := range o.vms {
		if boot := vm.getSavedBoot(); boot != nil {
			delete(boot.savedCopies, data)
		}
	}
}

// recordKeeperLossLocked follows the crash of host.
func (o *oracle) recordKeeperLossLocked(host *Host) {
	for _, vm := range o.vms {
		if boot := vm.getSavedBoot(); boot != nil {
			for _, saved := range boot.savedCopies {
				saved.isLost = saved.isLost || saved.host == host
			}
		}
	}
}

// mayLoseSavedStateLocked reports whether a fault has affected the host of every copy of the suspended vm.
func (o *oracle) mayLoseSavedStateLocked(vm *vmModel) bool {
	boot := vm.getSavedBoot()
	if boot == nil {
		return false
	}
	for _, saved := range boot.savedCopies {
		isFaulty := slices.ContainsFunc(slices.Collect(maps.Keys(o.faulty)), func(p *process) bool { return p.host == saved.host })
		if !saved.isLost && !isFaulty && saved.host.IsRunning() {
			return false
		}
	}
	return len(boot.savedCopies) > 0
}

// checkSavedStateRemoval requires that another host has had a copy, unless the memory is in a guest again or may be lost.
func (p *process) checkSavedStateRemoval(id ids.VMID) error {
	o := p.cluster.oracle
	o.mu.Lock()
	defer o.mu.Unlock()
	vm := o.vms[id]
	boot := vm.getSavedBoot()
	if boot == nil || vm.mayRestart || len(vm.guests) > 0 || o.retained[id] == "" || o.mayLoseSavedStateLocked(vm) {
		return nil
	}
	for _, saved := range boot.savedCopies {
		if saved.host != p.host {
			return nil
		}
	}
	return fmt.Errorf("that is the only memory of VM %s", vm.name)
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
		hasHolder := false
		for _, named := range record.SavedState.ListCopies() {
			index := slices.IndexFunc(pinned, func(listed standby.PinnedCopy) bool { return listed.Copy == named.Copy })
			// A holder that has failed may return, so its state is kept while the VM could not restart either.
			if holder := named.Copy.Holder; s.processes[holder] != nil && (index < 0 || s.staying[holder] == nil) {
				return fmt.Errorf("VM %s is suspended, but no host that stays has %+v", record.Spec.Name, named.Copy)
			} else if index >= 0 {
				pinned, hasHolder = slices.Delete(pinned, index, index+1), true
			}
		}
		if !hasHolder {
			continue
		}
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
