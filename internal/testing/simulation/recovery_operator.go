package simulation

import (
	evacv1 "evac/api/evac/v1"
	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/operator/apiserver"
	"slices"
)

// deleteForkedCopies acts as an operator who deletes each reported fork, which keeps its host from taking a replica. Only
// a forced recovery causes one, and the oracle checks each removal. A refusal leaves the copy to the next call.
func (c *Cluster) deleteForkedCopies() {
	for _, host := range c.ListRunningHosts() {
		p := host.process.Load()
		if p == nil {
			continue
		}
		for _, disk := range p.node.Disks.GetUsage().Replicas {
			if c.isForkReported(disk, host.GetID()) {
				c.oracle.mu.Lock()
				name := c.oracle.vms[disk].name
				c.oracle.mu.Unlock()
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
