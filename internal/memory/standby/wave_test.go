package standby

import (
	"slices"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/placement"
	"evac/internal/network/linksched"
)

// startWave gives the other hosts in the zone of host 1 a notice, and every remaining host an evacuee's reservation.
func (c *testCluster) startWave() {
	for id, host := range c.hosts {
		if id%3 == 1 && id != 1 {
			host.startLeaving()
			host.liveness.SetLeaving(true, time.Now().Add(c.expectedNotice))
		} else {
			requireSuccess(c.t, host.config.Ledger.Reserve(placement.Demand{VM: ids.VMID(100 + id), MemoryBytes: testSizeBytes, Displaced: true}))
		}
	}
}

func TestHostWithoutNoticeRefreshesRemoteReplicasOnlyDuringAWave(t *testing.T) {
	shape := heapShape
	shape.detectsWaves = true
	runShapedCluster(t, shape, heapOptions, func(t *testing.T, c *testCluster) {
		guests := c.bootHeapGuests()
		time.Sleep(4 * time.Minute)
		sumRemoteMissingFractions := func() (sum float64) {
			for _, guest := range guests {
				replicas := guest.copy.listReplicas()
				sum += replicas[slices.IndexFunc(replicas, func(r *replica) bool { return !r.isInZone })].getMissingFraction()
			}
			return sum
		}
		before := sumRemoteMissingFractions()
		c.startWave()
		time.Sleep(placement.ReservationTTL - time.Second)
		if after := sumRemoteMissingFractions(); after > before*2/3 {
			t.Errorf("the missing fractions of the remote replicas add up to %.2f before the wave and to %.2f in it, expected a third less", before, after)
		}
		time.Sleep(2 * time.Minute)
		if _, crossZoneBytes := c.measureTraffic(2 * time.Minute); crossZoneBytes > 2*DefaultCrossZoneBytesPerDay {
			t.Errorf("%.0f GB per day cross zones after the wave, expected about the budget", crossZoneBytes/1e9)
		}
		c.evacuateGuests(guests)
	})
}

func TestFillsOfOtherZonesWaitUntilTheVMsOfAWaveHaveLeft(t *testing.T) {
	shape := heapShape
	shape.detectsWaves = true
	runShapedCluster(t, shape, heapOptions, func(t *testing.T, c *testCluster) {
		time.Sleep(time.Second)
		c.hosts[4].liveness.SetMigrating(true)
		c.startWave()
		time.Sleep(placement.ReservationTTL)
		guest, fillTime := c.bootGuest(2), startDelay+maintenanceInterval+2*c.computeLinkTime(testSizeBytes)
		if time.Sleep(fillTime); !guest.copy.isFirstFillRunning() {
			t.Errorf("the guest has a filled replica during the wave: %+v", guest.copy.GetStatus())
		}
		c.hosts[4].liveness.SetMigrating(false)
		if time.Sleep(fillTime); guest.copy.isFirstFillRunning() {
			t.Errorf("the guest has no filled replica %v after the last migration: %+v", fillTime, guest.copy.GetStatus())
		}
	})
}

// A copy of all guests takes about four notices.
func TestFirstFillsThatTheNoticeNeedsPrecedeOtherFillsAndIgnoreBusyCPUs(t *testing.T) {
	shape := heapShape
	shape.busyFraction = 1
	runShapedCluster(t, shape, heapOptions, func(t *testing.T, c *testCluster) {
		guests := c.bootHeapGuests()
		time.Sleep(c.computeLinkTime(heapGuestCount*testSizeBytes) * 5 / 4)
		for _, guest := range guests {
			if guest.copy.isFirstFillRunning() {
				t.Errorf("VM %s has no filled replica after %d standby bytes", guest.vm, guest.host.link.GetSentBytes(linksched.ClassStandby))
			}
		}
	})
}

func TestFurtherFillWaitsForTheFirstFillOfANewGuest(t *testing.T) {
	options := heapOptions
	options.SameZone = true
	runShapedCluster(t, heapShape, options, func(t *testing.T, c *testCluster) {
		guests := c.bootHeapGuests()
		for !slices.ContainsFunc(guests, func(guest *testGuest) bool { return len(guest.copy.listReplicas()) == 2 }) {
			time.Sleep(time.Second)
		}
		added := c.bootGuest(1)
		if time.Sleep(startDelay + 2*c.computeLinkTime(testSizeBytes)); added.copy.isFirstFillRunning() {
			t.Errorf("the new guest has no filled replica after twice its link time: %+v", added.copy.GetStatus())
		}
	})
}
