package simulation

import (
	"fmt"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/evacuation"
)

const sharedLinkMemoryBytes = 16 * DefaultMemoryBytes

// runSharedLinkCluster puts the VMs batch and important on two hosts, and adds their only target. Each VM needs about 3.5 s of its link.
func runSharedLinkCluster(t *testing.T, hasStandby bool, test func(c *Cluster, batchHost, importantHost *Host)) {
	runSharedLinkClusterOfRate(t, hasStandby, 4e6, test)
}

func runSharedLinkClusterOfRate(t *testing.T, hasStandby bool, linkRate int64, test func(c *Cluster, batchHost, importantHost *Host)) {
	const memoryBytes = sharedLinkMemoryBytes
	options := Options{GroupSize: 3, HostCount: 6, MemoryBytes: 8 * memoryBytes, DiskBytes: 256 << 20, LinkBytesPerSecond: linkRate}
	if !hasStandby {
		options.ConfigureNode = disableStandby
	}
	runParallelCluster(t, options, func(_ *testing.T, c *Cluster) {
		batchHost, importantHost := c.ListHosts()[0], c.ListHosts()[3]
		createVMsOn(c, batchHost, &evacv1.VMSpec{Name: "batch", MemoryBytes: memoryBytes})
		createVMsOn(c, importantHost, &evacv1.VMSpec{Name: "important", MemoryBytes: memoryBytes, Priority: 1})
		setCordoned(c, false, c.ListHosts()...)
		if time.Sleep(30 * time.Second); hasStandby {
			waitUntilStandbyFilled(c, "batch")
			waitUntilStandbyFilled(c, "important")
		}
		setCordoned(c, true, c.ListHosts()...)
		c.AddHost()
		time.Sleep(2 * time.Second)
		test(c, batchHost, importantHost)
	})
}

func TestLowerPriorityOfAnotherSourceYieldsTheTargetsLink(t *testing.T) {
	const notice = 5500*time.Millisecond + evacuation.StopMargin
	t.Parallel()
	for _, hasStandby := range []bool{false, true} {
		t.Run(fmt.Sprint("standby=", hasStandby), func(t *testing.T) {
			runSharedLinkCluster(t, hasStandby, func(c *Cluster, batchHost, importantHost *Host) {
				c.AllowRestart("batch")
				c.RequireNoError(batchHost.Revoke(notice))
				time.Sleep(500 * time.Millisecond)
				c.RequireNoError(importantHost.Revoke(notice))
				time.Sleep(notice + restartLimit)
				requireBootCount(c, "important", 1)
				if !hasStandby && !hasEvent(c, "batch", vmrecord.EventRestartExpected) {
					c.t.Error("batch has no event restart_expected")
				}
			})
		})
	}
}

func TestVMThatHasYieldedALinkMovesAfterwards(t *testing.T) {
	runSharedLinkCluster(t, false, func(c *Cluster, batchHost, importantHost *Host) {
		c.RequireNoError(batchHost.Revoke(10 * time.Second))
		time.Sleep(500 * time.Millisecond)
		c.RequireNoError(importantHost.Revoke(6 * time.Second))
		time.Sleep(10*time.Second + restartLimit)
		requireBootCount(c, "important", 1)
		requireBootCount(c, "batch", 1)
		if count := countEvents(c, "batch", vmrecord.EventMigrationAborted); count != 0 {
			c.t.Errorf("batch has %d aborted migrations, expected none", count)
		}
	})
}

func TestNoMigrationYieldsALinkThatHasTimeForAll(t *testing.T) {
	runSharedLinkCluster(t, false, func(c *Cluster, batchHost, importantHost *Host) {
		c.RequireNoError(batchHost.Revoke(10 * time.Second))
		c.RequireNoError(importantHost.Revoke(10 * time.Second))
		time.Sleep(10*time.Second + restartLimit)
		requireBootCount(c, "important", 1)
		requireBootCount(c, "batch", 1)
		if count := countEvents(c, "batch", vmrecord.EventMigrationAborted); count != 0 {
			c.t.Errorf("batch has %d aborted migrations, expected none", count)
		}
	})
}

func TestLaterDeadlineOfAnotherSourceYieldsTheTargetsLink(t *testing.T) {
	t.Parallel()
	// A standby load that its target has refused asks again after a second.
	for hasStandby, notice := range map[bool]time.Duration{false: 5 * time.Second, true: 7 * time.Second} {
		t.Run(fmt.Sprint("standby=", hasStandby), func(t *testing.T) {
			runSharedLinkCluster(t, hasStandby, func(c *Cluster, batchHost, importantHost *Host) {
				c.RequireNoError(importantHost.Revoke(time.Minute))
				c.RequireNoError(batchHost.Revoke(notice))
				time.Sleep(time.Minute + restartLimit)
				requireBootCount(c, "important", 1)
				requireBootCount(c, "batch", 1)
			})
		})
	}
}

// Both VMs fit in turn, but neither has the time to start over.
func TestSlightlyLaterDeadlineOfAnotherSourceYieldsTheTargetsLink(t *testing.T) {
	runSharedLinkCluster(t, false, func(c *Cluster, batchHost, importantHost *Host) {
		c.RequireNoError(importantHost.Revoke(12 * time.Second))
		c.RequireNoError(batchHost.Revoke(5 * time.Second))
		time.Sleep(12*time.Second + restartLimit)
		requireBootCount(c, "important", 1)
		requireBootCount(c, "batch", 1)
	})
}

func TestPriorityThatWaitsBehindOtherVMsClaimsTheTargetsLink(t *testing.T) {
	runSharedLinkCluster(t, false, func(c *Cluster, batchHost, importantHost *Host) {
		var specs []*evacv1.VMSpec
		for index := range 10 {
			specs = append(specs, &evacv1.VMSpec{Name: fmt.Sprint("first-", index), MemoryBytes: 3 * DefaultMemoryBytes, Priority: 2})
		}
		createVMsOn(c, importantHost, specs...)
		setCordoned(c, true, importantHost)
		setCordoned(c, false, c.ListHosts()[len(c.ListHosts())-1])
		time.Sleep(30 * time.Second)
		const notice = 13 * time.Second
		c.AllowRestart("batch")
		c.RequireNoError(batchHost.Revoke(notice))
		c.RequireNoError(importantHost.Revoke(notice))
		time.Sleep(notice + restartLimit)
		requireBootCount(c, "important", 1)
	})
}

func TestVMThatCannotFitItsTargetsLinkLeavesItToOneThatFits(t *testing.T) {
	options := slowMoveOptions
	options.LinkBytesPerSecond = 16 * DefaultMemoryBytes
	var memberCount int
	options.ConfigureMember = func(member *membership.Member) {
		if memberCount++; memberCount > options.HostCount {
			member.LinkBytesPerSecond /= 16
		}
	}
	runParallelCluster(t, options, func(_ *testing.T, c *Cluster) {
		const notice = 10 * time.Second
		source := c.ListHosts()[0]
		createVMsOn(c, source, &evacv1.VMSpec{Name: "large", MemoryBytes: 20 * DefaultMemoryBytes, Priority: 1}, &evacv1.VMSpec{Name: "small", MemoryBytes: 4 * DefaultMemoryBytes})
		c.AddHost()
		time.Sleep(30 * time.Second)
		c.AllowRestart("large")
		c.RequireNoError(source.Revoke(notice))
		time.Sleep(notice + restartLimit)
		requireBootCount(c, "small", 1)
	})
}

func TestRequestedMoveYieldsTheTargetsLinkWithoutAnAbort(t *testing.T) {
	t.Parallel()
	for _, notice := range []time.Duration{5500 * time.Millisecond, 12 * time.Second} {
		t.Run(fmt.Sprint("notice=", notice), func(t *testing.T) {
			runSharedLinkCluster(t, false, func(c *Cluster, batchHost, importantHost *Host) {
				target := c.ListHosts()[len(c.ListHosts())-1]
				c.tasks.Go(func() { _ = batchHost.MigrateVM("batch", target) }) // The events show its outcome.
				time.Sleep(500 * time.Millisecond)
				c.RequireNoError(importantHost.Revoke(notice))
				time.Sleep(notice + restartLimit)
				requireBootCount(c, "important", 1)
				requireBootCount(c, "batch", 1)
				if count := countEvents(c, "batch", vmrecord.EventMigrationAborted); count != 0 {
					c.t.Errorf("batch has %d aborted migrations, expected none", count)
				}
			})
		})
	}
}

func TestVMThatYieldsToAnEarlierDeadlineKeepsItsRoom(t *testing.T) {
	runSharedLinkCluster(t, false, func(c *Cluster, batchHost, importantHost *Host) {
		ledger := c.ListHosts()[len(c.ListHosts())-1].GetNode().Supervisor.Ledger
		c.RequireNoError(importantHost.Revoke(time.Minute))
		time.Sleep(500 * time.Millisecond)
		c.RequireNoError(batchHost.Revoke(5500 * time.Millisecond))
		var peakBytes int64
		for end := time.Now().Add(4 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Microsecond) {
			usedBytes := ledger.GetMemoryLoad().UsedBytes
			if peakBytes = max(peakBytes, min(usedBytes, 2*sharedLinkMemoryBytes)); usedBytes < peakBytes {
				c.t.Fatalf("the target holds %d bytes, expected still %d", usedBytes, peakBytes)
			}
		}
		time.Sleep(restartLimit)
		requireBootCount(c, "batch", 1)
		if count := countEvents(c, "important", vmrecord.EventMigrationAborted); count != 0 {
			c.t.Errorf("important has %d aborted migrations, expected none", count)
		}
	})
}

// The wait outlasts the stall timeouts of a pre-copy and of a standby load.
func TestMigrationThatWaitsLongForTheTargetsLinkIsNotAborted(t *testing.T) {
	t.Parallel()
	for _, hasStandby := range []bool{false, true} {
		t.Run(fmt.Sprint("standby=", hasStandby), func(t *testing.T) {
			runSharedLinkClusterOfRate(t, hasStandby, 1e6, func(c *Cluster, batchHost, importantHost *Host) {
				c.RequireNoError(importantHost.Revoke(2 * time.Minute))
				time.Sleep(time.Second)
				c.RequireNoError(batchHost.Revoke(18 * time.Second))
				time.Sleep(45 * time.Second)
				for _, name := range []string{"batch", "important"} {
					// A suspension would keep the boot count too.
					requireBootCount(c, name, 1)
					if count := countEvents(c, name, vmrecord.EventMigrationAborted); count != 0 || !hasEvent(c, name, vmrecord.EventMigrated) {
						c.t.Errorf("%s has %d aborted migrations, expected none and a complete one", name, count)
					}
				}
			})
		})
	}
}
