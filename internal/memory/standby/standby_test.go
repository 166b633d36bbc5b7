package standby

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/ids"
	"evac/internal/cluster/placement"
	"evac/internal/memory"
	"evac/internal/network/linksched"
)

// maxHotFraction bounds the share of memory that a migration with a complete copy sends.
const maxHotFraction = 0.12

var defaultOptions = Options{RefreshBudget: DefaultRefreshBudget, CrossZoneBytesPerDay: DefaultCrossZoneBytesPerDay}

func requireOnlyHotPagesSent(t *testing.T, sentFraction float64) {
	t.Helper()
	if sentFraction > maxHotFraction {
		t.Fatalf("the source sent %.3f of the memory, expected at most %.2f", sentFraction, maxHotFraction)
	}
}

func TestGuestThatLandsOnItsHolderSendsOnlyHotPagesAndIsReseeded(t *testing.T) {
	runCluster(t, 3, defaultOptions, func(t *testing.T, c *testCluster) {
		guest := c.bootGuest(1)
		holder := guest.waitUntilFilled()
		requireOnlyHotPagesSent(t, guest.migrateGuest(holder))
		if receivedBytes := holder.link.GetReceivedBytes(linksched.ClassMigration); float64(receivedBytes) > maxHotFraction*testSizeBytes {
			t.Errorf("the holder received %d bytes for the migration", receivedBytes)
		}
		next := guest.waitUntilFilled()
		if next == holder || len(holder.listFiles(t)) != 0 || holder.disk.usedBytes.Load() != 0 {
			t.Fatalf("host %d holds the copy; the new owner has the files %v", next.id, holder.listFiles(t))
		}
		requireOnlyHotPagesSent(t, guest.migrateGuest(next))
	})
}

func TestCopyStaysValidAcrossMovesAndAbortedAttempts(t *testing.T) {
	runCluster(t, 4, defaultOptions, func(t *testing.T, c *testCluster) {
		guest := c.bootGuest(1)
		holder, first := guest.waitUntilFilled(), guest.host
		second := c.selectOtherHost(first, holder)
		for index, target := range []*testHost{second, c.selectOtherHost(first, second, holder), first} {
			for _, abortedTarget := range []*testHost{holder, target} {
				attempt := guest.startAttempt(abortedTarget)
				ctx, cancel := context.WithTimeout(t.Context(), time.Duration(index+1)*100*time.Millisecond)
				_ = attempt.sender.Precopy(ctx)
				cancel()
				attempt.closeAttempt()
			}
			// A cold page changes between the moves, so that an inherited bitmap must lose it.
			guest.pauseGuest()
			requireSuccess(t, guest.writePage(3+index))
			guest.resumeGuest()
			requireOnlyHotPagesSent(t, guest.migrateGuest(target))
			if status := guest.copy.GetStatus(); status.Holder != holder.id || status.CurrentBytes < testSizeBytes*8/10 {
				t.Fatalf("move %d left the status %+v, expected a complete copy on host %d", index, status, holder.id)
			}
		}
		time.Sleep(2 * leaseDuration)
		requireOnlyHotPagesSent(t, guest.migrateGuest(second))
	})
}

func overwriteFile(t *testing.T, holder *testHost, data []byte, offset int64) {
	file, err := holder.fs.OpenReadWrite(holder.fs.PathJoin(testDirectory, holder.listFiles(t)[0]), vfs.WriteCategoryUnspecified)
	requireSuccess(t, err)
	_, err = file.WriteAt(data, offset)
	requireSuccess(t, err)
	requireSuccess(t, file.Close())
}

// holderFaults each prepare a fault on a filled copy, and return the function that injects it.
var holderFaults = map[string]func(*testGuest, *testHost) func(){
	"crash": func(g *testGuest, holder *testHost) func() {
		return func() { g.network.Crash(holder.id) }
	},
	"restart on an old disk": func(g *testGuest, holder *testHost) func() {
		snapshot := holder.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
		return func() {
			g.network.Crash(holder.id)
			g.startHost(holder.id, snapshot)
		}
	},
	"dropped copy": func(g *testGuest, holder *testHost) func() {
		return func() { holder.dropCopy(g.copy.getLocation().ID, "injected fault") }
	},
	"disk failure": func(_ *testGuest, holder *testHost) func() {
		return func() { holder.isDiskFailing.Store(true) }
	},
	"flipped bits": func(g *testGuest, holder *testHost) func() {
		return func() {
			for offset := int64(testSizeBytes / 2); offset < testSizeBytes-3; offset += 2*memory.PageSize + 13 {
				overwriteFile(g.t, holder, []byte{0xff, 0, 0xff}, offset)
			}
			// Patches repair those with too few bytes to show in the total.
			overwriteFile(g.t, holder, make([]byte, testSizeBytes/8), testSizeBytes*7/8)
		}
	},
	"rolled-back file": func(g *testGuest, holder *testHost) func() {
		g.pauseGuest()
		file, err := holder.fs.Open(holder.fs.PathJoin(testDirectory, holder.listFiles(g.t)[0]))
		requireSuccess(g.t, err)
		previous, err := io.ReadAll(file)
		requireSuccess(g.t, errors.Join(err, file.Close()))
		for page := testPageCount - 200; page < testPageCount; page++ {
			requireSuccess(g.t, g.writePage(page))
		}
		g.resumeGuest()
		time.Sleep(time.Minute)
		return func() { overwriteFile(g.t, holder, previous, 0) }
	},
}

func TestHolderFaultDuringLoadCostsOnlyTime(t *testing.T) {
	for name, prepareFault := range holderFaults {
		for _, delay := range []time.Duration{0, 300 * time.Millisecond} {
			t.Run(fmt.Sprintf("%s after %v", name, delay), func(t *testing.T) {
				runCluster(t, 4, defaultOptions, func(t *testing.T, c *testCluster) {
					guest := c.bootGuest(1)
					holder := guest.waitUntilFilled()
					injectFault := prepareFault(guest, holder)
					attempt := guest.startAttempt(c.selectOtherHost(guest.host, holder))
					time.Sleep(delay)
					injectFault()
					attempt.waitUntilLoaded()
					if sentFraction := attempt.finishAttempt(); sentFraction < maxHotFraction {
						t.Errorf("the source sent only %.3f of the memory, so the fault had no effect", sentFraction)
					}
					time.Sleep(leaseDuration + 2*renewInterval)
					requireOnlyHotPagesSent(t, guest.migrateGuest(guest.waitUntilFilled()))
				})
			})
		}
	}
}

func TestSourceUsesItsIdleLinkWhileHolderIsSilent(t *testing.T) {
	runCluster(t, 3, defaultOptions, func(t *testing.T, c *testCluster) {
		guest := c.bootGuest(1)
		holder := guest.waitUntilFilled()
		c.network.Isolate(holder.id)
		start := time.Now()
		sentFraction := guest.startAttempt(c.selectOtherHost(guest.host, holder)).finishAttempt()
		linkTime := time.Duration(sentFraction * testSizeBytes / testLinkRate * float64(time.Second))
		if elapsed := time.Since(start); elapsed > linkTime*5/4 {
			t.Errorf("the migration took %v of virtual time for %v of link time", elapsed, linkTime)
		}
	})
}

func TestMemorySurvivesRandomMovesDuringUploads(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runCluster(t, 4, Options{RefreshBudget: 0.2, CrossZoneBytesPerDay: DefaultCrossZoneBytesPerDay}, func(t *testing.T, c *testCluster) {
				guest, random := c.bootGuest(1), rand.New(rand.NewPCG(seed, 1))
				for range 8 {
					time.Sleep(time.Duration(random.Int64N(int64(fillDuration))))
					guest.pauseGuest()
					for range random.IntN(100) {
						requireSuccess(t, guest.writePage(random.IntN(testPageCount)))
					}
					guest.resumeGuest()
					attempt := guest.startAttempt(c.hosts[(guest.host.id+ids.HostID(random.IntN(3)))%4+1])
					time.Sleep(time.Duration(random.Int64N(int64(time.Second))))
					if random.IntN(3) == 0 {
						attempt.closeAttempt()
					} else {
						attempt.finishAttempt()
					}
				}
				guest.verifyMemory()
			})
		})
	}
}

func TestRefreshStaysWithinBudgetAndSkipsHotPages(t *testing.T) {
	runCluster(t, 2, defaultOptions, func(t *testing.T, c *testCluster) {
		guest := c.bootGuest(1)
		guest.waitUntilFilled()
		guest.pauseGuest()
		for page := range testPageCount {
			requireSuccess(t, guest.writePage(page))
		}
		guest.resumeGuest()
		time.Sleep(30 * time.Second)
		measureFraction := func(duration time.Duration) float64 {
			sentBytes := guest.host.link.GetSentBytes(linksched.ClassStandby)
			time.Sleep(duration)
			return float64(guest.host.link.GetSentBytes(linksched.ClassStandby)-sentBytes) / duration.Seconds() / testLinkRate
		}
		if fraction := measureFraction(40 * time.Second); fraction < 0.8*DefaultRefreshBudget || fraction > 1.1*DefaultRefreshBudget {
			t.Errorf("refresh used %.4f of the link, expected %v", fraction, DefaultRefreshBudget)
		}
		time.Sleep(time.Minute)
		if fraction := measureFraction(time.Minute); fraction != 0 {
			t.Errorf("hot pages used %.4f of the link", fraction)
		}
		requireOnlyHotPagesSent(t, guest.migrateGuest(c.hosts[2]))
	})
}

func TestHoldersAreSpreadOverPreferredZones(t *testing.T) {
	for _, isSameZone := range []bool{false, true} {
		t.Run(fmt.Sprint("same zone=", isSameZone), func(t *testing.T) {
			runCluster(t, 9, Options{SameZone: isSameZone}, func(t *testing.T, c *testCluster) {
				for range 6 {
					c.bootGuest(1)
				}
				time.Sleep(startDelay + time.Second)
				for id, host := range c.hosts {
					expectedCount := 0
					if isSameZone && id%3 == 1 && id != 1 {
						expectedCount = 3
					} else if !isSameZone && id%3 != 1 {
						expectedCount = 1
					}
					if names := host.ListHeldCopies(); len(names) != expectedCount {
						t.Errorf("host %d holds %v, expected %d copies", id, names, expectedCount)
					}
				}
			})
		})
	}
}

func TestCopyMovesOutOfZoneThatItsGuestEntered(t *testing.T) {
	runCluster(t, 6, defaultOptions, func(t *testing.T, c *testCluster) {
		guest := c.bootGuest(1)
		holder := guest.waitUntilFilled()
		guest.migrateGuest(c.hosts[(holder.id+2)%6+1])
		time.Sleep(relocationDelay + 2*renewInterval)
		if next := guest.waitUntilFilled(); next.id%3 == guest.host.id%3 || len(holder.listFiles(t)) != 0 {
			t.Errorf("host %d holds the copy of a guest on host %d; host %d has %v", next.id, guest.host.id, holder.id, holder.listFiles(t))
		}
	})
}

func TestFileIsRemoved(t *testing.T) {
	for name, test := range map[string]struct {
		removeCause func(*testGuest, *testHost)
		timeout     time.Duration
	}{
		"guest ends":       {func(g *testGuest, _ *testHost) { g.copy.Close(false) }, time.Second},
		"owner crashes":    {func(g *testGuest, _ *testHost) { g.network.Crash(g.host.id) }, leaseDuration + maintenanceInterval + time.Second},
		"holder leaves":    {func(_ *testGuest, holder *testHost) { holder.startLeaving() }, renewInterval + time.Second},
		"replica refused":  {func(_ *testGuest, holder *testHost) { holder.disk.demandedBytes.Add(20 * testSizeBytes) }, maintenanceInterval + time.Second},
		"disk nearly full": {func(_ *testGuest, holder *testHost) { holder.disk.usedBytes.Add(18 * testSizeBytes) }, maintenanceInterval + time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 2, defaultOptions, func(t *testing.T, c *testCluster) {
				guest := c.bootGuest(1)
				holder := guest.waitUntilFilled()
				if usedBytes := holder.disk.usedBytes.Load(); usedBytes != testSizeBytes || len(holder.listFiles(t)) != 1 {
					t.Fatalf("the files %v count as %d bytes, expected %d", holder.listFiles(t), usedBytes, testSizeBytes)
				}
				test.removeCause(guest, holder)
				usedBytes := holder.disk.usedBytes.Load()
				for _, duration := range []time.Duration{test.timeout, time.Minute} {
					time.Sleep(duration)
					if names := holder.listFiles(t); len(names) != 0 || holder.disk.usedBytes.Load() > max(0, usedBytes-testSizeBytes) {
						t.Fatalf("the holder has the files %v and uses %d bytes", names, holder.disk.usedBytes.Load())
					}
				}
			})
		})
	}
}

func TestFullDiskDropsCopiesOfLeavingOwnersLast(t *testing.T) {
	runCluster(t, 3, defaultOptions, func(t *testing.T, c *testCluster) {
		holder := c.hosts[3]
		for index, owner := range []ids.HostID{1, 2, 2, 2, 2, 2, 2, 2} {
			request := copyRequest{ID: copyID(index), VM: ids.VMID(index), Name: fmt.Sprint(index), PageCount: testPageCount, Share: float64(index)}
			_, err := holder.handleCreate(t.Context(), owner, request)
			requireSuccess(t, err)
		}
		c.hosts[1].startLeaving()
		holder.disk.usedBytes.Add(16 * testSizeBytes)
		time.Sleep(maintenanceInterval + time.Second)
		if names := fmt.Sprint(holder.ListHeldCopies()); names != "[0 7]" {
			t.Errorf("the holder has kept %s, expected the leaving owner's copy 0 and the highest share 7", names)
		}
	})
}

func TestDisabledHostsSendNothingAhead(t *testing.T) {
	runCluster(t, 2, Options{Disabled: true}, func(t *testing.T, c *testCluster) {
		guest := c.bootGuest(1)
		time.Sleep(fillDuration)
		if sentFraction := guest.migrateGuest(c.hosts[2]); sentFraction < 0.7 || c.hosts[1].link.GetSentBytes(linksched.ClassStandby) != 0 {
			t.Errorf("the migration sent %.3f of the memory after %d standby bytes", sentFraction, c.hosts[1].link.GetSentBytes(linksched.ClassStandby))
		}
	})
}

func TestUploadsYieldToExpectedEvacuee(t *testing.T) {
	for name, host := range map[string]ids.HostID{"on the owner": 1, "on the holder": 2} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 2, defaultOptions, func(t *testing.T, c *testCluster) {
				guest := c.bootGuest(1)
				requireSuccess(t, c.hosts[host].config.Ledger.Reserve(placement.Demand{VM: 9, MemoryBytes: 1, Displaced: true}))
				time.Sleep(placement.ReservationTTL - time.Second)
				if sentBytes := guest.host.link.GetSentBytes(linksched.ClassStandby); sentBytes > testSizeBytes/2 {
					t.Errorf("%d bytes were uploaded", sentBytes)
				}
				guest.waitUntilFilled()
			})
		})
	}
}

func TestUploadsSlowDownWhileHolderSyncsSlowly(t *testing.T) {
	runCluster(t, 2, defaultOptions, func(t *testing.T, c *testCluster) {
		holder := c.hosts[2]
		holder.disk.syncLatency.Store(int64(5 * time.Second))
		guest := c.bootGuest(1)
		time.Sleep(fillDuration)
		maxBytes := int64(fillDuration/maxBlockDelay) * blockBytes
		if storedBytes := holder.getStoredBytes(t); storedBytes == 0 || storedBytes > maxBytes {
			t.Errorf("the holder has stored %d bytes, expected 1 to %d", storedBytes, maxBytes)
		}
		holder.disk.syncLatency.Store(0)
		guest.waitUntilFilled()
	})
}

func TestLeavingHolderRemovesFilesOnlyAfterItsGuestsHaveLeft(t *testing.T) {
	runCluster(t, 2, defaultOptions, func(t *testing.T, c *testCluster) {
		holder := c.bootGuest(1).waitUntilFilled()
		local := c.bootGuest(holder.id)
		holder.startLeaving()
		time.Sleep(maxRemovalDelay / 2)
		if held, names := holder.ListHeldCopies(), holder.listFiles(t); len(held) != 0 || len(names) != 1 {
			t.Errorf("the holder has the copies %v and the files %v, expected only one file", held, names)
		}
		local.copy.Close(false)
		time.Sleep(time.Second)
		if names := holder.listFiles(t); len(names) != 0 {
			t.Errorf("the holder has the files %v after its last guest", names)
		}
	})
}

func TestWaitingRemovalsShareOnePollOfDiskUsage(t *testing.T) {
	runCluster(t, 2, defaultOptions, func(t *testing.T, c *testCluster) {
		const copyCount, duration = 8, 4 * time.Second
		holder := c.hosts[2]
		for index := range copyCount {
			_, err := holder.handleCreate(t.Context(), 1, copyRequest{ID: copyID(index), VM: ids.VMID(index), PageCount: 1})
			requireSuccess(t, err)
		}
		release := holder.yieldToMigration()
		for index := range copyCount {
			holder.dropCopy(copyID(index), "test")
		}
		holder.disk.usageCallCount.Store(0)
		time.Sleep(duration)
		maxCallCount := int64(duration/truncationInterval) + 2
		if count, names := holder.disk.usageCallCount.Load(), holder.listFiles(t); count > maxCallCount || len(names) != copyCount {
			t.Errorf("%d calls of GetUsage and %d files, expected at most %d and %d", count, len(names), maxCallCount, copyCount)
		}
		release()
		time.Sleep(quietDelay + (copyCount+1)*truncationInterval)
		if names := holder.listFiles(t); len(names) != 0 {
			t.Errorf("the holder has the files %v after the migration", names)
		}
	})
}

func TestSourceSendsPagesWhileHolderSyncsSlowly(t *testing.T) {
	runCluster(t, 2, defaultOptions, func(t *testing.T, c *testCluster) {
		guest := c.bootGuest(1)
		holder := guest.waitUntilFilled()
		holder.disk.syncLatency.Store(int64(time.Second))
		if sentFraction := guest.startAttempt(holder).finishAttempt(); sentFraction < maxHotFraction {
			t.Errorf("the source sent only %.3f of the memory, so the load did not yield", sentFraction)
		}
	})
}
