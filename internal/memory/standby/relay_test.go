package standby

import (
	"testing"
	"time"

	"evac/internal/disk/objectstore"
	"evac/internal/disk/objectstore/objectstoretest"
	"evac/internal/network/linksched"
)

func TestFillToAnotherZoneUsesTheObjectStoreWhileItWorks(t *testing.T) {
	for name, faults := range map[string]objectstoretest.Faults{
		"healthy": {}, "down": {IsDown: true}, "damaging": {DamageFraction: 1}, "losing": {MissingFraction: 1}, "stalled": {Latency: time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			bucket := objectstoretest.NewBucket()
			bucket.SetFaults(faults)
			shape := clusterShape{hostCount: 3, linkRate: testLinkRate, getObjectStore: func(host *testHost) *objectstore.Store { return bucket.OpenStore(host.link) }}
			runShapedCluster(t, shape, defaultOptions, func(t *testing.T, c *testCluster) {
				guest := c.bootGuest(1)
				time.Sleep(time.Minute)
				holder := guest.waitUntilFilled()
				directFraction := float64(guest.host.GetCrossZoneBytes()) / testSizeBytes
				if name == "healthy" && (directFraction > 0.25 || len(bucket.ListObjects()) > 0) || name != "healthy" && directFraction < 0.6 {
					t.Errorf("%.2f of the memory crossed zones directly, and the bucket has %v", directFraction, bucket.ListObjects())
				}
				requireOnlyHotPagesSent(t, guest.migrateGuest(holder))
			})
		})
	}
}

func TestFillThatWaitsForTheLinkStaysInTheObjectStore(t *testing.T) {
	bucket := objectstoretest.NewBucket()
	shape := clusterShape{hostCount: 3, linkRate: testLinkRate, getObjectStore: func(host *testHost) *objectstore.Store { return bucket.OpenStore(host.link) }}
	runShapedCluster(t, shape, defaultOptions, func(t *testing.T, c *testCluster) {
		guest := c.bootGuest(1)
		guest.pauseGuest()
		repair := guest.host.link.NewFlow(linksched.Egress, 2, linksched.ClassRepair)
		for start := time.Now(); time.Since(start) < time.Minute; {
			quantumBytes := repair.GetLimits().QuantumBytes
			<-repair.RequestBytes(quantumBytes)
			repair.RecordTransfer(quantumBytes, quantumBytes)
		}
		guest.waitUntilFilled()
		if directFraction := float64(guest.host.GetCrossZoneBytes()) / testSizeBytes; directFraction > 0.1 {
			t.Errorf("%.2f of the memory crossed zones directly", directFraction)
		}
	})
}

func TestDirectFillsToOtherZonesStayWithinTheirBudget(t *testing.T) {
	runCluster(t, 3, Options{CrossZoneBytesPerDay: 24 * testSizeBytes}, func(t *testing.T, c *testCluster) {
		owner := c.hosts[1]
		owner.fillLimiter.ReserveN(time.Now(), owner.fillLimiter.Burst())
		guest := c.bootGuest(1)
		guest.pauseGuest()
		time.Sleep(30 * time.Minute)
		if byteCount := owner.GetCrossZoneBytes(); byteCount < testSizeBytes/4 || byteCount > testSizeBytes*55/100 {
			t.Errorf("the fill sent %d bytes in half an hour, expected at most about half of the hourly %d", byteCount, testSizeBytes)
		}
	})
}

func TestRelayedRefreshSendsFewPacksAndKeepsUp(t *testing.T) {
	const minuteCount, pagesPerSecond = 5, 2
	bucket := objectstoretest.NewBucket()
	shape := clusterShape{hostCount: 3, linkRate: testLinkRate, getObjectStore: func(host *testHost) *objectstore.Store { return bucket.OpenStore(host.link) }}
	// The smallest pack has 32 KiB, which is less than the guest writes in one maintenanceInterval.
	runShapedCluster(t, shape, Options{RefreshBudget: DefaultRefreshBudget, CrossZoneBytesPerDay: packsPerBudget * 32 << 10}, func(t *testing.T, c *testCluster) {
		guest := c.bootGuest(1)
		guest.pauseGuest()
		guest.waitUntilFilled()
		countPuts := func() int64 {
			return guest.host.getObjectStore().GetStatistics().RequestCounts[objectstore.OperationPut]
		}
		initialCount, initialDirectBytes := countPuts(), guest.host.GetCrossZoneBytes()
		for page := range minuteCount * 60 * pagesPerSecond {
			requireSuccess(t, guest.writePage(page))
			time.Sleep(time.Second / pagesPerSecond)
		}
		time.Sleep(2 * maxDeferral)
		if count := countPuts() - initialCount; count < minuteCount-1 || count > 2*(minuteCount+2) {
			t.Errorf("the refresh has stored %d packs in %d minutes, expected one or two per minute", count, minuteCount)
		}
		if directBytes := guest.host.GetCrossZoneBytes() - initialDirectBytes; directBytes > testSizeBytes/5 {
			t.Errorf("%d bytes have crossed zones directly, expected at most %d", directBytes, testSizeBytes/5)
		}
		if status := guest.copy.GetStatus(); status.CurrentBytes < testSizeBytes*9/10 {
			t.Errorf("the status is %+v, expected a current copy of %d bytes", status, testSizeBytes)
		}
	})
}
