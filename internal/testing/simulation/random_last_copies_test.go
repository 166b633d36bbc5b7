package simulation

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/placement"
	"evac/internal/control/hostcontrol"
)

// In these episodes the surviving hosts are full, leaving or both, and no host joins before the last deadline. Each revoked host
// ends on time, whatever it holds.

const (
	minLastCopyNotice = 20 * time.Second
	// laterNotice outlasts the other notices and the arrival of the replacements.
	laterNotice = 2*maxWindow + minLastCopyNotice + 3*maxOutage + time.Minute
)

// drawFullFleetOptions returns a fleet that admits one disk per host, and in which a third of the hosts can hold one copy of each.
func drawFullFleetOptions(seed uint64, groupSize int) Options {
	random := rand.New(rand.NewPCG(seed, 1<<36))
	return Options{Seed: seed, GroupSize: groupSize, HostCount: 6 + random.IntN(2), DiskBytes: 4 * DefaultDiskBytes, HasObjectStore: random.IntN(3) == 0}
}

func createVMsUntilRefusal(c *Cluster) {
	for index := 0; ; index++ {
		err := getAPIHost(c).CreateVM(&evacv1.VMSpec{Name: fmt.Sprint("vm-", index)})
		if errors.Is(err, placement.ErrNoCapacity) {
			c.WaitUntilConverged()
			return
		}
		c.RequireNoError(err)
	}
}

func (e *episode) planLastCopies() []string {
	hosts := e.drawHostOrder()
	survivorCount := 2 + e.random.IntN(2)
	survivors, revoked := hosts[:survivorCount], hosts[survivorCount:]
	plan := drawElement(e, []string{"StayingSurvivors", "StayingSurvivors", "DrainingSurvivors", "RevokedSurvivors"})
	// All hosts begin to leave at one instant, so that none is released.
	if change, isLeaving := map[string]hostcontrol.Change{"DrainingSurvivors": {Drain: true}, "RevokedSurvivors": {Revoke: true, Notice: laterNotice}}[plan]; isLeaving {
		for _, host := range hosts {
			host.GetNode().Controller.ApplyChange(change)
		}
		e.finish = func() { e.replaceLeavingHosts(survivors) }
	}
	for _, host := range revoked {
		// The delay lets the disks of the earlier hosts take second copies.
		delay, notice, outage := e.drawDuration(maxWindow), minLastCopyNotice+e.drawDuration(maxOutage), e.drawOutage()
		e.addAction(func() {
			time.Sleep(delay)
			e.revokeAndTerminate(host, notice)
		})
		e.addAction(func() {
			time.Sleep(2*maxWindow + minLastCopyNotice + maxOutage + outage)
			e.AddHostInZone(host.Zone)
		})
	}
	return []string{plan}
}

// replaceLeavingHosts fails the test fatally unless hosts are released beside as many new ones.
func (e *episode) replaceLeavingHosts(hosts []*Host) {
	for _, host := range hosts {
		e.AddHostInZone(host.Zone)
	}
	waitUntilReleased(e.Cluster, time.Minute, hosts...)
	for _, host := range hosts {
		host.Terminate()
	}
}
