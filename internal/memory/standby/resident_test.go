package standby

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/placement"
	"evac/internal/memory"
	"evac/internal/network/linksched"
)

// foreignVM has no standby copy.
const foreignVM ids.VMID = 1000

// occupyMemory allocates all memory of the host except for the size of freeCount guests.
func (h *testHost) occupyMemory(t *testing.T, freeCount int64) (release func()) {
	t.Helper()
	ledger := h.config.Ledger
	release, err := ledger.Acquire(placement.Demand{VM: foreignVM, MemoryBytes: ledger.GetMemoryLoad().GetAvailableBytes(true) - freeCount*testSizeBytes})
	requireSuccess(t, err)
	return release
}

func (g *testGuest) requireResident(expected bool) {
	g.t.Helper()
	if status := g.copy.GetStatus(); status.IsResident != expected {
		g.t.Fatalf("VM %s has the status %+v, expected IsResident=%t", g.vm, status, expected)
	}
}

// changePages rewrites, partly rewrites or clears count pages.
func (g *testGuest) changePages(random *rand.Rand, count int) {
	g.pauseGuest()
	defer g.resumeGuest()
	for range count {
		page := random.IntN(testPageCount)
		content := g.reference[page*memory.PageSize:][:memory.PageSize]
		switch random.IntN(3) {
		case 0:
			requireSuccess(g.t, g.writePage(page))
		case 1:
			content[random.IntN(len(content))]++
		case 2:
			clear(content)
		}
		requireSuccess(g.t, g.region.WriteAsGuest(int64(page)*memory.PageSize, content))
	}
}

func (a *testAttempt) abortAfter(duration time.Duration) {
	ctx, cancel := context.WithTimeout(a.t.Context(), duration)
	defer cancel()
	_ = a.sender.Precopy(ctx)
	a.closeAttempt()
}

func TestTargetAdoptsResidentCopyWithoutItsDisk(t *testing.T) {
	runResidentCluster(t, 3, defaultOptions, func(t *testing.T, c *testCluster) {
		guest := c.bootGuest(1)
		for range 2 {
			holder := guest.waitUntilFilled()
			guest.requireResident(true)
			// A failed write-back of the fill would drop the copy.
			time.Sleep(2 * writebackCheckInterval)
			holder.isDiskFailing.Store(true)
			requireOnlyHotPagesSent(t, guest.startAttempt(holder).finishAttempt())
			holder.isDiskFailing.Store(false)
			if load := holder.config.Ledger.GetMemoryLoad(); load.CachedBytes != 0 || load.UsedBytes != testSizeBytes || len(holder.ListHeldCopies()) != 0 {
				t.Fatalf("the new owner has the load %+v and the copies %v", load, holder.ListHeldCopies())
			}
		}
	})
}

func TestAbortedMoveReturnsPatchedCopy(t *testing.T) {
	runResidentCluster(t, 3, defaultOptions, func(t *testing.T, c *testCluster) {
		guest := c.bootGuest(1)
		holder := guest.waitUntilFilled()
		guest.pauseGuest()
		original := bytes.Clone(guest.reference)
		guest.resumeGuest()
		guest.changePages(rand.New(rand.NewPCG(1, 1)), 200)
		aborted := guest.startAttempt(holder)
		aborted.abortAfter(time.Minute)
		if sentBytes := aborted.sender.GetProgress().SentBytes; !aborted.memory.IsAdopted || sentBytes == 0 {
			t.Fatalf("the aborted attempt has IsAdopted=%t and sent %d bytes", aborted.memory.IsAdopted, sentBytes)
		}
		// The guest's pages equal their uploads again, but those of the copy do not.
		guest.pauseGuest()
		for offset := 0; offset < testSizeBytes; offset += memory.PageSize {
			if content := original[offset:][:memory.PageSize]; !bytes.Equal(content, guest.reference[offset:][:memory.PageSize]) {
				requireSuccess(t, guest.region.WriteAsGuest(int64(offset), content))
			}
		}
		guest.reference = original
		guest.resumeGuest()
		attempt := guest.startAttempt(holder)
		if sentFraction := attempt.finishAttempt(); !attempt.memory.IsAdopted || sentFraction > maxHotFraction+0.2 {
			t.Errorf("the second attempt has IsAdopted=%t and sent %.3f of the memory", attempt.memory.IsAdopted, sentFraction)
		}
	})
}

func TestStalePagesTravelAsPatchesToHolder(t *testing.T) {
	for _, isFilesOnly := range []bool{false, true} {
		t.Run(fmt.Sprint("files only=", isFilesOnly), func(t *testing.T) {
			runResidentCluster(t, 2, Options{FilesOnly: isFilesOnly}, func(t *testing.T, c *testCluster) {
				guest := c.bootGuest(1)
				holder := guest.waitUntilFilled()
				guest.pauseGuest()
				for offset := 0; offset < testSizeBytes; offset += 2 * memory.PageSize {
					guest.reference[offset]++
					requireSuccess(t, guest.region.WriteAsGuest(int64(offset), guest.reference[offset:][:1]))
				}
				guest.resumeGuest()
				if sentFraction := guest.migrateGuest(holder); sentFraction > maxHotFraction+0.05 {
					t.Errorf("the source sent %.3f of the memory after small writes to half of its pages", sentFraction)
				}
			})
		})
	}
}

func TestDamagedResidentCopyCostsOnlyTime(t *testing.T) {
	runResidentCluster(t, 2, defaultOptions, func(t *testing.T, c *testCluster) {
		guest := c.bootGuest(1)
		holder := guest.waitUntilFilled()
		// Page 1 of each block is zero in the guest, and page 2 is cold.
		for block := range uint32(testPageCount / blockPages) {
			_, err := holder.listByShare()[0].storeInMemory(selection{block: block, mask: 0b110}, bytes.Repeat([]byte{0xa5}, 2*memory.PageSize))
			requireSuccess(t, err)
		}
		guest.startAttempt(holder).finishAttempt()
	})
}

func TestFileReplacesCopyThatIsEvictedDuringMigration(t *testing.T) {
	for _, delay := range []time.Duration{0, 300 * time.Millisecond} {
		t.Run(fmt.Sprint("delay=", delay), func(t *testing.T) {
			runResidentCluster(t, 3, defaultOptions, func(t *testing.T, c *testCluster) {
				guest := c.bootGuest(1)
				holder := guest.waitUntilFilled()
				time.Sleep(2 * writebackCheckInterval)
				guest.requireResident(true)
				attempt := guest.startAttempt(c.selectOtherHost(guest.host, holder))
				time.Sleep(delay)
				holder.occupyMemory(t, 0)
				attempt.waitUntilLoaded()
				requireOnlyHotPagesSent(t, attempt.finishAttempt())
				if holder.listByShare()[0].isResident() {
					t.Error("the copy is resident on a full host")
				}
			})
		})
	}
}

func TestOwnerUploadsPagesThatEvictionDiscarded(t *testing.T) {
	runResidentCluster(t, 3, defaultOptions, func(t *testing.T, c *testCluster) {
		for _, host := range c.hosts {
			host.disk.syncLatency.Store(int64(5 * time.Second))
		}
		guest := c.bootGuest(1)
		holder := guest.waitUntilFilled()
		if storedBytes := holder.getStoredBytes(t); storedBytes > testSizeBytes/2 {
			t.Fatalf("the holder has written %d bytes to a busy disk", storedBytes)
		}
		holder.occupyMemory(t, 0)
		holder.disk.syncLatency.Store(0)
		time.Sleep(renewInterval + fillDuration)
		guest.requireResident(false)
		requireOnlyHotPagesSent(t, guest.migrateGuest(c.selectOtherHost(guest.host, holder)))
	})
}

func TestCopyBecomesResidentFromItsFile(t *testing.T) {
	runResidentCluster(t, 2, defaultOptions, func(t *testing.T, c *testCluster) {
		release, guest := c.hosts[2].occupyMemory(t, 0), c.bootGuest(1)
		holder := guest.waitUntilFilled()
		guest.requireResident(false)
		sentBytes := guest.host.link.GetSentBytes(linksched.ClassStandby)
		release()
		time.Sleep(2*renewInterval + 2*writebackCheckInterval)
		guest.requireResident(true)
		if sentBytes = guest.host.link.GetSentBytes(linksched.ClassStandby) - sentBytes; sentBytes > testSizeBytes/2 {
			t.Errorf("the owner has uploaded %d bytes again", sentBytes)
		}
		requireOnlyHotPagesSent(t, guest.startAttempt(holder).finishAttempt())
	})
}

func TestGuestThatDominatesItsHostDisplacesOtherCopies(t *testing.T) {
	runResidentCluster(t, 2, defaultOptions, func(t *testing.T, c *testCluster) {
		holder := c.hosts[2]
		holder.occupyMemory(t, 1)
		_, err := holder.handleCreate(t.Context(), 3, copyRequest{ID: 1, VM: 99, PageCount: testPageCount, Share: 0.1})
		requireSuccess(t, err)
		displaced := holder.listByShare()[0]
		wasResident, guest := displaced.isResident(), c.bootGuest(1)
		guest.waitUntilFilled()
		guest.requireResident(true)
		if !wasResident || displaced.isResident() {
			t.Errorf("the copy with share 0.1 went from resident=%t to %t", wasResident, displaced.isResident())
		}
	})
}

func TestBootingGuestGetsZeroMemoryInPlaceOfResidentCopy(t *testing.T) {
	for name, vm := range map[string]ids.VMID{"create": foreignVM, "restart": 1} {
		t.Run(name, func(t *testing.T) {
			runResidentCluster(t, 2, defaultOptions, func(t *testing.T, c *testCluster) {
				c.hosts[2].occupyMemory(t, 1)
				guest := c.bootGuest(1)
				holder, start := guest.waitUntilFilled(), time.Now()
				guest.requireResident(true)
				guestMemory, release := holder.provideMemory(t, vm, false)
				defer release()
				content := make([]byte, testSizeBytes)
				requireSuccess(t, guestMemory.Region.ReadAsGuest(0, content))
				if zeroCount := bytes.Count(content, []byte{0}); zeroCount != testSizeBytes {
					t.Errorf("%d of %d bytes are zero", zeroCount, testSizeBytes)
				}
				if excessBytes := holder.config.Ledger.GetExcessBytes(); excessBytes != 0 || time.Since(start) >= maxMemoryDelay || holder.listByShare()[0].isResident() {
					t.Errorf("the copy is resident or exceeds the capacity by %d bytes after %v", excessBytes, time.Since(start))
				}
			})
		})
	}
}

func TestWritebackCoalescesRefreshes(t *testing.T) {
	runResidentCluster(t, 2, defaultOptions, func(t *testing.T, c *testCluster) {
		holder, request := c.hosts[2], copyRequest{ID: 1, VM: 1, PageCount: blockPages}
		_, err := holder.handleCreate(t.Context(), 1, request)
		requireSuccess(t, err)
		held := holder.listByShare()[0]
		for start := time.Now(); time.Since(start) < rewriteInterval*5/2; time.Sleep(time.Second) {
			requireSuccess(t, holder.storePages(held, selection{mask: 1}, make([]byte, memory.PageSize), blockImage{buffer: newBlockBuffer()}))
			_, err := holder.handleRenew(t.Context(), 1, renewRequest{ID: request.ID})
			requireSuccess(t, err)
		}
		if version := held.file.getVersion(0); version.generation != 0 || version.getPageVersion(0) != 3 {
			t.Errorf("the block has the version %+v, expected one first write and two rewrites", version)
		}
	})
}

func TestWritebackDelaysNoUploadToAnotherFile(t *testing.T) {
	runResidentCluster(t, 2, defaultOptions, func(t *testing.T, c *testCluster) {
		holder, contents := c.hosts[2], make([]byte, memory.PageSize)
		holder.occupyMemory(t, 1)
		holder.disk.syncLatency.Store(int64(toleratedSyncLatency))
		for index := range 2 {
			_, err := holder.handleCreate(t.Context(), 1, copyRequest{ID: copyID(index), VM: ids.VMID(index), PageCount: testPageCount})
			requireSuccess(t, err)
		}
		resident, other := holder.listByShare()[0], holder.listByShare()[1]
		time.Sleep(time.Millisecond)
		requireSuccess(t, holder.storePages(resident, selection{mask: 1}, contents, blockImage{buffer: newBlockBuffer()}))
		time.Sleep(writebackCheckInterval)
		start := time.Now()
		requireSuccess(t, holder.storePages(other, selection{mask: 1}, contents, blockImage{buffer: newBlockBuffer()}))
		if elapsed := time.Since(start); elapsed > 0 || other.file.getWrittenMask(0) != 1 || resident.file.getWrittenMask(0) != 0 {
			t.Errorf("the upload took %v, or did not reach its file before the write-back", elapsed)
		}
	})
}

func TestLeavingHolderServesItsCopyUntilOwnerReplacesIt(t *testing.T) {
	runResidentCluster(t, 4, defaultOptions, func(t *testing.T, c *testCluster) {
		guest := c.bootGuest(1)
		holder := guest.waitUntilFilled()
		holder.startLeaving()
		if status := guest.copy.GetStatus(); !status.IsHolderUnreliable || status.CurrentBytes != 0 {
			t.Errorf("the status is %+v, expected a leaving holder without current bytes", status)
		}
		requireOnlyHotPagesSent(t, guest.migrateGuest(c.selectOtherHost(guest.host, holder)))
		if next := guest.waitUntilFilled(); next == holder || len(holder.ListHeldCopies()) != 0 {
			t.Errorf("host %d holds the copy, and the leaving host %d holds %v", next.id, holder.id, holder.ListHeldCopies())
		}
	})
}

func TestMemorySurvivesRandomAbortsAndEvictions(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runResidentCluster(t, 3, Options{RefreshBudget: 0.2, CrossZoneBytesPerDay: DefaultCrossZoneBytesPerDay}, func(t *testing.T, c *testCluster) {
				guest, random := c.bootGuest(1), rand.New(rand.NewPCG(seed, 2))
				evictCopies := func() {
					if host := c.hosts[guest.copy.GetStatus().Holder]; host != nil && random.IntN(4) == 0 {
						host.occupyMemory(t, 0)()
					}
				}
				for range 10 {
					time.Sleep(time.Duration(random.Int64N(int64(2 * fillDuration))))
					guest.changePages(random, random.IntN(200))
					evictCopies()
					attempt := guest.startAttempt(c.hosts[(guest.host.id+ids.HostID(random.IntN(2)))%3+1])
					time.Sleep(time.Duration(random.Int64N(int64(200 * time.Millisecond))))
					evictCopies()
					if random.IntN(2) == 0 {
						attempt.abortAfter(time.Duration(random.Int64N(int64(300 * time.Millisecond))))
					} else {
						attempt.finishAttempt()
					}
				}
				time.Sleep(fillDuration)
				guest.startAttempt(c.hosts[guest.copy.GetStatus().Holder]).finishAttempt()
			})
		})
	}
}
