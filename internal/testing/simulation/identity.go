package simulation

import (
	"fmt"
	"maps"
	"slices"
	"strconv"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/vmrecord"
)

// This file checks the ID, the name, the address and the spec of each VM.

const updateCountLabel = "update-count"

func getUpdateCount(labels map[string]string) int {
	count, _ := strconv.Atoi(labels[updateCountLabel]) // A VM without the label has had no update.
	return count
}

func parseVMID(vm *evacv1.VM) ids.VMID {
	id, _ := ids.Parse[ids.VMID](vm.Id) // No record has ID 0, so checkRecords reports an invalid one.
	return id
}

// recordCreation ignores a nil vm.
func (o *oracle) recordCreation(vm *evacv1.VM) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if vm != nil {
		o.retained[parseVMID(vm)] = vm.Spec.Name
	}
}

func (o *oracle) recordUpdate(vm *evacv1.VM) {
	o.mu.Lock()
	defer o.mu.Unlock()
	id, count := parseVMID(vm), getUpdateCount(vm.Spec.Labels)+1
	if slices.Contains(o.updateCounts[id], count) {
		o.cluster.reportViolation("two updates of VM %s to the count %d were acknowledged", vm.Spec.Name, count)
	}
	o.updateCounts[id] = append(o.updateCounts[id], count)
}

// AllowDeletion permits the removal of the VM that has name now, until the cluster has converged.
func (c *Cluster) AllowDeletion(name string) {
	c.oracle.mu.Lock()
	defer c.oracle.mu.Unlock()
	maps.DeleteFunc(c.oracle.retained, func(_ ids.VMID, other string) bool { return other == name })
}

// AllowLostChanges is allowRecoveryOfVMs for every VM.
func (c *Cluster) AllowLostChanges() { c.allowRecoveryOfVMs(func(ids.VMID) bool { return true }) }

// allowRecoveryOfVMs accepts a restart, and the loss of earlier events and updates, for each VM whose groups a forced recovery rebuilds.
func (c *Cluster) allowRecoveryOfVMs(isRebuilt func(ids.VMID) bool) {
	c.oracle.mu.Lock()
	defer c.oracle.mu.Unlock()
	maps.DeleteFunc(c.oracle.updateCounts, func(id ids.VMID, _ []int) bool { return isRebuilt(id) })
	for id, vm := range c.oracle.vms {
		if isRebuilt(id) {
			vm.mayRestart = true
			for _, boot := range vm.boots {
				boot.mayLackEvent = true
			}
		}
	}
}

// checkIdentityLocked is called when g begins to execute. The guest of a deleted VM may outlive its name
// and address on a host that a fault has affected; checkSenderLocked then requires that it is fenced.
func (g *guest) checkIdentityLocked() {
	for id, vm := range g.oracle.vms {
		for other := range vm.guests {
			if vm == g.vm || !other.isRunningLocked() || other.config.Name != g.config.Name && other.config.Address != g.config.Address {
				continue
			}
			if vm.successors = append(vm.successors, g.vm); g.oracle.retained[id] != "" || !vm.mayRestart {
				g.reportViolation("it runs at %s, and shares its name or address with the running VM %s (%s) at %s on %s",
					g.config.Address, other.config.Name, id, other.config.Address, other.process.host.Name)
			}
		}
	}
}

// checkSenderLocked is called when a packet of vm has passed a gateway.
func (o *oracle) checkSenderLocked(vm *vmModel) {
	for _, successor := range vm.successors {
		if !successor.lastPacketTime.IsZero() {
			o.cluster.reportViolation("a packet of VM %s passed a gateway after one of VM %s, which has taken its name or address", vm.name, successor.name)
		}
	}
}

// checkRecords takes the records of all VMs.
func (o *oracle) checkRecords(records []vmrecord.Record) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	missing, holders := maps.Clone(o.retained), map[any]ids.VMID{}
	for _, record := range records {
		delete(missing, record.ID)
		if count, expected := getUpdateCount(record.Spec.Labels), slices.Max(append([]int{0}, o.updateCounts[record.ID]...)); count < expected {
			return fmt.Errorf("VM %s has %d updates, expected at least the %d acknowledged ones", record.Spec.Name, count, expected)
		}
		for _, key := range []any{record.Spec.Name, record.Address} {
			if other, isTaken := holders[key]; isTaken {
				return fmt.Errorf("VMs %s and %s both have %v", other, record.ID, key)
			}
			holders[key] = record.ID
		}
	}
	if len(missing) > 0 {
		return fmt.Errorf("VMs %v are gone, although their deletion was not requested", missing)
	}
	return nil
}
