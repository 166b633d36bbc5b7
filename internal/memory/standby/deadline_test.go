package standby

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/memory"
	"evac/internal/network/linksched"
)

// heapScale is the ratio of 143 GiB of guests to the heapGuestCount guests of host 1.
const (
	heapGuestCount = 6
	heapScale      = (143 << 30) / (heapGuestCount * testSizeBytes)
	heapLinkRate   = 1_250_000_000 / heapScale
	// heapWriteInterval writes each page of the working set every three minutes.
	heapWriteInterval = 3 * time.Minute / (testPageCount * 6 / 10)
)

var (
	heapShape   = clusterShape{hostCount: 7, linkRate: heapLinkRate, expectedNotice: 30 * time.Second, heapWriteInterval: heapWriteInterval}
	heapOptions = Options{RefreshBudget: DefaultRefreshBudget, CrossZoneBytesPerDay: DefaultCrossZoneBytesPerDay / heapScale}
)

// writeHeap changes 64 to 512 bytes at a time in 60% of the pages.
func (g *testGuest) writeHeap(ctx context.Context) {
	for workqueue.Sleep(ctx, g.heapWriteInterval) == nil {
		page, length := 10*g.random.IntN(testPageCount/10)+g.random.IntN(6), 64+g.random.IntN(449)
		offset := page*memory.PageSize + g.random.IntN(memory.PageSize-length)
		for index := range length {
			g.reference[offset+index] = byte(g.random.Uint32())
		}
		if g.region.WriteAsGuest(int64(offset), g.reference[offset:][:length]) != nil {
			return
		}
	}
}

func (c *testCluster) bootHeapGuests() (guests []*testGuest) {
	for range heapGuestCount {
		guests = append(guests, c.bootGuest(1))
	}
	return guests
}

func (c *testCluster) computeLinkTime(wireBytes float64) time.Duration {
	return time.Duration(wireBytes / linksched.ComputeCapacity(c.linkRate) * float64(time.Second))
}

func (c *testCluster) projectEvacuation(guests []*testGuest) (linkTime time.Duration) {
	for _, guest := range guests {
		linkTime += c.computeLinkTime(float64(guest.copy.GetStatus().EstimateWireBytes(guest.region.GetProfile(), c.linkRate)))
	}
	return linkTime
}

// evacuateGuests moves each guest to its holder, if that is usable, and returns the link time of what was sent. The
// guests write only during their own migrations, which frames on so slow a link would otherwise prolong.
func (c *testCluster) evacuateGuests(guests []*testGuest) (linkTime time.Duration) {
	for _, guest := range guests {
		guest.pauseGuest()
		guest.host.startLeaving()
	}
	for _, guest := range guests {
		target := c.hosts[2]
		if status := guest.copy.GetStatus(); status.GetAvoidedBytes() > 0 {
			target = c.hosts[status.Holder]
		}
		guest.resumeGuest()
		linkTime += c.computeLinkTime(guest.migrateGuest(target) * testSizeBytes * wireOverhead)
	}
	return linkTime
}

// measureTraffic returns the standby traffic of all hosts as a fraction of one link, and the bytes per day, at
// production scale, that the links have carried between host 1 and other zones.
func (c *testCluster) measureTraffic(duration time.Duration) (linkFraction, crossZoneBytesPerDay float64) {
	sumBytes := func() (sentBytes, crossZoneBytes float64) {
		for id, host := range c.hosts {
			sentBytes += float64(host.link.GetSentBytes(linksched.ClassStandby))
			if id%3 != 1 {
				crossZoneBytes += float64(host.link.GetSentBytes(linksched.ClassStandby) + host.link.GetReceivedBytes(linksched.ClassStandby))
			}
		}
		return sentBytes, crossZoneBytes
	}
	startBytes, startCrossZoneBytes := sumBytes()
	time.Sleep(duration)
	endBytes, endCrossZoneBytes := sumBytes()
	return (endBytes - startBytes) / duration.Seconds() / float64(c.linkRate), (endCrossZoneBytes - startCrossZoneBytes) / duration.Hours() * 24 * heapScale
}

// revokeHolder makes host supply nothing, as if its own VMs needed all of its link.
func (c *testCluster) revokeHolder(host ids.HostID) {
	c.hosts[host].startLeaving()
	c.network.Crash(host)
}

func (c *testCluster) countHeldCopies() (inZoneCount, remoteCount int) {
	for id, host := range c.hosts {
		if id%3 == 1 {
			inZoneCount += len(host.ListHeldCopies())
		} else {
			remoteCount += len(host.ListHeldCopies())
		}
	}
	return inZoneCount, remoteCount
}

func TestRefreshHoldsHalfOfNoticeThroughWavesInZone(t *testing.T) {
	runShapedCluster(t, heapShape, heapOptions, func(t *testing.T, c *testCluster) {
		guests := c.bootHeapGuests()
		time.Sleep(12 * time.Minute)
		if linkFraction, crossZoneBytes := c.measureTraffic(8 * time.Minute); linkFraction > 0.15 || crossZoneBytes > 200e9 {
			t.Errorf("refresh takes %.3f of the link and %.0f GB per day between zones, expected at most 0.15 and 200", linkFraction, crossZoneBytes/1e9)
		}
		if load := c.hosts[1].GetRefreshLoad(); load < 0.4 || load > 1 {
			t.Errorf("the refresh load is %.2f, expected 0.4 to 1", load)
		}
		c.revokeHolder(guests[0].copy.GetStatus().Holder)
		projected, actual := c.projectEvacuation(guests), c.evacuateGuests(guests)
		if actual > c.expectedNotice*6/10 || (projected-actual).Abs() > actual*3/10 {
			t.Errorf("the evacuation took %v of link time with a projection of %v and a notice of %v", actual, projected, c.expectedNotice)
		}
		for _, guest := range guests {
			if replicas := guest.copy.listReplicas(); !slices.ContainsFunc(replicas, (*replica).hasBeenFilled) {
				t.Errorf("the new owner of VM %s has inherited no filled replica", guest.vm)
			}
		}
	})
}

func (g *testGuest) listHolders() (holders []*testHost) {
	for _, r := range g.copy.listReplicas() {
		holders = append(holders, g.hosts[r.location.Holder])
	}
	return holders
}

// waitUntilZoneReplicasMatch returns when a load on another host would use both replicas in the guest's zone.
func (g *testGuest) waitUntilZoneReplicasMatch() {
	for start := time.Now(); time.Since(start) < 20*time.Minute; time.Sleep(time.Second) {
		g.copy.mu.Lock()
		ranked := g.copy.rankReplicasLocked(g.host.id)
		g.copy.mu.Unlock()
		if len(ranked) == MaxHolderCount && !slices.ContainsFunc(ranked, func(r *replica) bool {
			return !r.hasBeenFilled() || r.isInZone && !slices.Contains(g.copy.selectSimilar(ranked, ranked[0], secondaryPenalty/2), r)
		}) {
			return
		}
	}
	g.t.Fatalf("VM %s has no two similar replicas in its zone: %+v", g.vm, g.copy.GetStatus())
}

func TestLoadOnAnotherHostSharesLinksOfHoldersAndSendsPatches(t *testing.T) {
	runShapedCluster(t, heapShape, heapOptions, func(t *testing.T, c *testCluster) {
		guest := c.bootHeapGuests()[0]
		guest.waitUntilZoneReplicasMatch()
		holders := guest.listHolders()
		if sentFraction := guest.migrateGuest(c.selectOtherHost(append(holders, guest.host)...)); sentFraction > 0.2 {
			t.Errorf("the source sent %.2f of the memory", sentFraction)
		}
		for _, holder := range holders {
			if sentBytes := holder.link.GetSentBytes(linksched.ClassMigration); holder.id%3 == 1 && sentBytes < testSizeBytes/8 {
				t.Errorf("holder %d supplied only %d bytes", holder.id, sentBytes)
			}
		}
	})
}

func TestNewOwnerKnowsCurrentPagesOfReplicaThatItHasNotLoaded(t *testing.T) {
	runShapedCluster(t, heapShape, heapOptions, func(t *testing.T, c *testCluster) {
		guest := c.bootHeapGuests()[0]
		guest.waitUntilZoneReplicasMatch()
		replicas := guest.copy.listReplicas()
		formerBytes := map[location]int64{}
		for _, r := range replicas {
			formerBytes[r.location] = r.getStatus().CurrentBytes
		}
		guest.migrateGuest(c.hosts[replicas[0].location.Holder])
		inherited := guest.copy.listReplicas()
		if len(inherited) != len(replicas)-1 {
			t.Fatalf("the new owner has %d replicas, expected %d", len(inherited), len(replicas)-1)
		}
		for _, r := range inherited {
			if currentBytes := r.getStatus().CurrentBytes; currentBytes == 0 || currentBytes < formerBytes[r.location]*8/10 {
				t.Errorf("host %d has %d current bytes, expected about %d", r.location.Holder, currentBytes, formerBytes[r.location])
			}
		}
	})
}

func TestLoadOnAnotherHostOutlastsCrashOfOneHolder(t *testing.T) {
	runShapedCluster(t, heapShape, heapOptions, func(t *testing.T, c *testCluster) {
		guest := c.bootHeapGuests()[0]
		guest.waitUntilZoneReplicasMatch()
		attempt := guest.startAttempt(c.selectOtherHost(append(guest.listHolders(), guest.host)...))
		time.Sleep(3 * time.Second)
		c.network.Crash(attempt.delegation.replica.location.Holder)
		attempt.waitUntilLoaded()
		if sentFraction := attempt.finishAttempt(); sentFraction > 0.35 {
			t.Errorf("the source sent %.2f of the memory", sentFraction)
		}
	})
}

func TestReplicasSettleAfterRandomMovesBetweenZones(t *testing.T) {
	shape := clusterShape{hostCount: 9, linkRate: testLinkRate / 8, expectedNotice: time.Second, heapWriteInterval: heapWriteInterval / 8}
	runShapedCluster(t, shape, heapOptions, func(t *testing.T, c *testCluster) {
		guest, random := c.bootGuest(1), rand.New(rand.NewPCG(1, 1))
		for range 8 {
			time.Sleep(time.Duration(random.Int64N(int64(time.Minute))))
			attempt := guest.startAttempt(c.hosts[(guest.host.id+ids.HostID(random.IntN(8)))%9+1])
			if time.Sleep(time.Duration(random.Int64N(int64(5 * time.Second)))); random.IntN(3) == 0 {
				attempt.closeAttempt()
			} else {
				attempt.finishAttempt()
			}
		}
		time.Sleep(relocationDelay + 2*time.Minute)
		var inZoneCount, heldCount int
		for id, host := range c.hosts {
			if heldCount += len(host.ListHeldCopies()); id%3 == guest.host.id%3 {
				inZoneCount += len(host.ListHeldCopies())
			}
		}
		if inZoneCount != maxZoneReplicaCount || heldCount != MaxHolderCount {
			t.Errorf("%d of %d replicas are in the guest's zone, expected %d of %d", inZoneCount, heldCount, maxZoneReplicaCount, MaxHolderCount)
		}
	})
}

func TestLostColdReplicasAreReplacedWithinBudgetBetweenZones(t *testing.T) {
	runShapedCluster(t, heapShape, heapOptions, func(t *testing.T, c *testCluster) {
		guests := c.bootHeapGuests()
		time.Sleep(relocationDelay)
		for _, guest := range guests {
			guest.waitUntilZoneReplicasMatch()
			for _, r := range guest.copy.listReplicas() {
				if !r.isInZone {
					c.hosts[r.location.Holder].dropCopy(r.location.ID, "injected fault")
				}
			}
		}
		time.Sleep(time.Minute)
		_, crossZoneBytes := c.measureTraffic(15 * time.Minute)
		if _, remoteCount := c.countHeldCopies(); remoteCount != heapGuestCount || crossZoneBytes < 50e9 || crossZoneBytes > 200e9 {
			t.Errorf("%d replicas in other zones take %.0f GB per day", remoteCount, crossZoneBytes/1e9)
		}
	})
}

func TestHostThatMeetsItsNoticeKeepsOneReplicaWithinBudgets(t *testing.T) {
	longNotice, idleGuests := heapShape, heapShape
	longNotice.expectedNotice, longNotice.linkRate = 2*time.Minute, heapLinkRate*5/2
	idleGuests.heapWriteInterval *= 100
	for name, shape := range map[string]clusterShape{"long notice": longNotice, "idle guests": idleGuests} {
		t.Run(name, func(t *testing.T) {
			runShapedCluster(t, shape, heapOptions, func(t *testing.T, c *testCluster) {
				c.bootHeapGuests()
				time.Sleep(5 * time.Minute)
				linkFraction, crossZoneBytes := c.measureTraffic(15 * time.Minute)
				if inZoneCount, remoteCount := c.countHeldCopies(); linkFraction > DefaultRefreshBudget || crossZoneBytes == 0 || crossZoneBytes > 200e9 || inZoneCount != 0 || remoteCount != heapGuestCount {
					t.Errorf("%d replicas in the zone and %d elsewhere take %.4f of the link and %.0f GB per day between zones", inZoneCount, remoteCount, linkFraction, crossZoneBytes/1e9)
				}
			})
		})
	}
}

func TestRefreshOfOverloadedHostStaysWithinItsLimit(t *testing.T) {
	shape := heapShape
	shape.heapWriteInterval /= 5
	runShapedCluster(t, shape, heapOptions, func(t *testing.T, c *testCluster) {
		c.bootHeapGuests()
		time.Sleep(12 * time.Minute)
		if linkFraction, _ := c.measureTraffic(3 * time.Minute); linkFraction > 0.15 || linkFraction < 0.1 || c.hosts[1].GetRefreshLoad() < 1 {
			t.Errorf("refresh takes %.3f of the link at a load of %.2f, expected 0.1 to 0.15 at a load above 1", linkFraction, c.hosts[1].GetRefreshLoad())
		}
	})
}

// TestCompareHolderLayouts logs the table of journal/migration/standby-holders.md.
func TestCompareHolderLayouts(t *testing.T) {
	if os.Getenv("EVAC_COMPARE_LAYOUTS") == "" {
		t.Skip("EVAC_COMPARE_LAYOUTS is not set")
	}
	for layout, configure := range map[string]func(*Options){
		"two in zone and cold": func(*Options) {},
		"two in zone":          func(o *Options) { o.SameZone = true },
		"one in zone and cold": func(o *Options) { o.SingleZoneReplica = true },
		"one in another zone":  func(o *Options) { o.CrossZoneBytesPerDay *= 1000 },
	} {
		for _, revoked := range [][]ids.HostID{{4}, {4, 7}, {4, 7, 10, 13, 16, 19}} {
			t.Run(fmt.Sprintf("%s/%d of 7", layout, len(revoked)+1), func(t *testing.T) {
				shape, options := heapShape, heapOptions
				shape.hostCount = 21
				configure(&options)
				runShapedCluster(t, shape, options, func(t *testing.T, c *testCluster) {
					guests := c.bootHeapGuests()
					time.Sleep(50 * time.Minute)
					linkFraction, crossZoneBytes := c.measureTraffic(10 * time.Minute)
					for _, host := range revoked {
						c.revokeHolder(host)
					}
					projected, actual := c.projectEvacuation(guests), c.evacuateGuests(guests)
					t.Logf("%s: %.1f s, projected %.1f s, %.3f of the link, $%.2f per day", t.Name(), actual.Seconds(), projected.Seconds(), linkFraction, crossZoneBytes*0.02e-9)
				})
			})
		}
	}
}

func hasFallback(guest *testGuest) bool { return guest.copy.GetStatus().HasRemoteFallback }

func waitUntilAnyHasFallback(t *testing.T, guests []*testGuest) {
	t.Helper()
	for start := time.Now(); !slices.ContainsFunc(guests, hasFallback); time.Sleep(time.Second) {
		if time.Since(start) > 10*time.Minute {
			t.Fatalf("no guest has had a remote fallback within %v", time.Since(start))
		}
	}
}

// The additional probes take every stale page, which removes the sampling error of the estimates. They refresh no page.
func TestDecayedColdReplicaIsNoFallbackGivenLargeSample(t *testing.T) {
	const probeCount = 4
	runShapedCluster(t, heapShape, heapOptions, func(t *testing.T, c *testCluster) {
		guests := c.bootHeapGuests()
		waitUntilAnyHasFallback(t, guests)
		time.Sleep(10*time.Minute - probeCount*maintenanceInterval - maintenanceInterval/2)
		for range probeCount {
			for _, guest := range guests {
				for _, r := range guest.copy.listReplicas() {
					r.setGrant(refreshGrant{probePageCount: testPageCount})
				}
			}
			time.Sleep(maintenanceInterval)
		}
		if index := slices.IndexFunc(guests, hasFallback); index >= 0 {
			t.Errorf("guest %d has a remote fallback 10 minutes after the first guest had one", index)
		}
	})
}

func TestColdReplicaIsFallbackOnlyWhileNearlyCurrent(t *testing.T) {
	runShapedCluster(t, heapShape, heapOptions, func(t *testing.T, c *testCluster) {
		guests, start := c.bootHeapGuests(), time.Now()
		waitUntilAnyHasFallback(t, guests)
		time.Sleep(15 * time.Minute)
		// Each estimate is from a sample of eight pages, so a single one may be wrong.
		if count := len(guests) - len(slices.DeleteFunc(slices.Clone(guests), hasFallback)); count > len(guests)/3 {
			t.Errorf("%d guests have a remote fallback after %v of writes", count, time.Since(start))
		}
	})
}

func TestProbesAndRefreshOfColdReplicasStayWithinBudgetBetweenZones(t *testing.T) {
	options := heapOptions
	options.CrossZoneBytesPerDay *= 2
	runShapedCluster(t, heapShape, options, func(t *testing.T, c *testCluster) {
		const duration = 20 * time.Minute
		c.bootHeapGuests()
		time.Sleep(duration)
		startBytes := c.hosts[1].GetCrossZoneBytes()
		time.Sleep(duration)
		if bytesPerDay := (c.hosts[1].GetCrossZoneBytes() - startBytes) * int64(24*time.Hour/duration); bytesPerDay > options.CrossZoneBytesPerDay*103/100 {
			t.Errorf("%d bytes per day cross zones, expected at most %d", bytesPerDay, options.CrossZoneBytesPerDay)
		}
	})
}
