package simulation

import (
	"fmt"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/catalog/hostpool"
)

// Each host has space for one copy, and the sums of the disks fit on eight hosts.
func TestPoolKeepsAHostForEachCopyOfALargeDisk(t *testing.T) {
	t.Parallel()
	const diskCount, copyCount = 4, 12
	spec := newPoolSpec(24)
	spec.MinHosts = new(int32(copyCount + 3))
	runPoolCluster(t, 1, spec, func(t *testing.T, p *poolCluster) {
		for index := range diskCount {
			vm := &evacv1.VMSpec{Name: fmt.Sprint("vm-", index), DiskBytes: p.options.DiskBytes/2 + DefaultDiskBytes}
			p.WaitUntil(time.Minute, func() error { return p.getController().CreateVM(vm) })
		}
		listHolders := func() (instanceIDs []string) {
			for _, id := range p.listInstanceIDs(hostpool.Spot) {
				if host := p.getMachine(id).host; host != nil && len(host.GetNode().Disks.GetUsage().Replicas) > 0 {
					instanceIDs = append(instanceIDs, id)
				}
			}
			return instanceIDs
		}
		spec.MinHosts = nil
		p.putSpec()
		for range 3 {
			time.Sleep(2 * time.Minute)
			p.waitUntilPlanned()
			holders := listHolders()
			if len(holders) != copyCount {
				t.Fatalf("%d hosts have a copy, expected %d", len(holders), copyCount)
			}
			p.cloud.ReclaimInstance(holders[0], poolNotice)
		}
		time.Sleep(2 * poolNotice)
		p.waitUntilPlanned()
		p.WaitUntilConverged()
	})
}
