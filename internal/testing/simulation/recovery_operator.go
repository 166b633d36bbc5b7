package simulation

import (
	"fmt"
	"slices"
	"strings"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/operator/apiserver"
)

// acceptJustifiedLoss acts as an operator who consents to a loss of data only after call has refused to go without it.
// A refusal fails the test if no fault since the last convergence explains it.
func (c *Cluster) acceptJustifiedLoss(name string, call func(acceptsDataLoss bool) error) error {
	wasUndisturbed := c.isDiskUndisturbed(name)
	err := call(false)
	if err == nil || !strings.Contains(err.Error(), "--accept-data-loss") && !strings.Contains(err.Error(), "no host with a current copy") {
		return err
	}
	if wasUndisturbed && c.isDiskUndisturbed(name) && strings.Contains(err.Error(), "--accept-data-loss") {
		c.t.Errorf("VM %s has a working disk without a fork, and its deletion was refused: %v", name, err)
	}
	return call(true)
}

// isDiskUndisturbed reports whether a running host has a complete replica of each VM with name, which has had no fault and has no fork.
func (c *Cluster) isDiskUndisturbed(name string) bool {
	var disks []ids.VMID
	hasFault := false
	c.oracle.forEachVM(name, func(vm *vmModel) {
		if !vm.isDiskDeleted {
			disks, hasFault = append(disks, vm.id), hasFault || vm.mayRestart || vm.mayLoseDisk
		}
	})
	return len(disks) > 0 && !hasFault && !slices.ContainsFunc(disks, func(disk ids.VMID) bool {
		record := c.getLatestDiskRecord(disk)
		hosts := record.ListCompleteHosts()
		return record.Lost || len(record.ForkedHosts) > 0 || len(hosts) == 0 || slices.ContainsFunc(hosts, c.mayBeUnreachable)
	})
}

func (c *Cluster) mayBeUnreachable(host ids.HostID) bool {
	p := c.findProcess(host)
	if p == nil {
		return true
	}
	member, _ := p.node.API.Members.GetMember(host)
	return !member.Alive
}

// deleteForkedCopies acts as an operator who deletes each reported fork, which keeps its host from taking a replica. One
// that no lost write explains fails the test, and the oracle checks each removal. A refusal leaves the copy to the next call.
func (c *Cluster) deleteForkedCopies() {
	for _, host := range c.ListRunningHosts() {
		p := host.process.Load()
		if p == nil {
			continue
		}
		for _, disk := range p.node.Disks.GetUsage().Replicas {
			if c.isForkReported(disk, host.GetID()) {
				c.oracle.mu.Lock()
				name, mayHaveFork := c.oracle.vms[disk].name, c.oracle.vms[disk].mayHaveFork
				c.oracle.mu.Unlock()
				if !mayHaveFork {
					c.RequireNoError(fmt.Errorf("the copy of %s on %s is reported as forked, although no recovery can have lost a write", name, host.Name))
				}
				_, err := CallAPI(host, (*apiserver.Server).DeleteForkedCopy, &evacv1.DeleteForkedCopyRequest{Name: name, VmId: disk.String(), Host: host.Name})
				c.Logf("the deletion of the forked copy of %s on %s returned %v", name, host.Name, err)
			}
		}
	}
}

func (c *Cluster) isForkReported(disk ids.VMID, forkHost ids.HostID) bool {
	return slices.ContainsFunc(c.ListRunningHosts(), func(host *Host) bool {
		p := host.process.Load()
		if p == nil {
			return false
		}
		record, info, _ := diskrecord.Type.GetLocal(p.node.Groups, disk)
		return info.IsLeader && slices.Contains(record.ForkedHosts, forkHost)
	})
}

// getLatestDiskRecord returns the highest version that a running host has applied.
func (c *Cluster) getLatestDiskRecord(disk ids.VMID) (latest diskrecord.Record) {
	for _, host := range c.ListHosts() {
		if p := host.process.Load(); p != nil {
			if record, _, _ := diskrecord.Type.GetLocal(p.node.Groups, disk); record.GetVersion().Compare(latest.GetVersion()) > 0 {
				latest = record
			}
		}
	}
	return latest
}
