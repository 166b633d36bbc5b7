package migration

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"evac/internal/base/ids"
	"evac/internal/memory"
	"evac/internal/memory/memorytest"
)

// copyRegion copies the populated pages of source, and returns a function that lists those which
// the guest has not written since.
func copyRegion(t testing.TB, source, target *memory.Region) (getCurrentPages func() *memory.Bitmap) {
	requireSuccess(t, source.Scan())
	tracker, copied := source.NewTracker(), memory.NewBitmap(source.GetPageCount())
	tracker.Collect(copied)
	contents := make([]byte, memory.MaxBatchPages*memory.PageSize)
	for pages := range slices.Chunk(slices.Collect(copied.IterateAll()), memory.MaxBatchPages) {
		// As in a standby upload, the second read moves the pages to the active list.
		for range 2 {
			requireSuccess(t, source.ReadPages(t.Context(), pages, contents, 0))
		}
		requireSuccess(t, target.InstallPages(pages, contents[:len(pages)*memory.PageSize]))
	}
	target.KeepPageTables()
	return func() *memory.Bitmap {
		defer tracker.Close()
		requireSuccess(t, source.Scan())
		written := memory.NewBitmap(source.GetPageCount())
		tracker.Collect(written)
		copied.RemoveAll(written)
		return copied
	}
}

// damagePages changes one byte in each of count random pages of a simulated region, without tracking.
func damagePages(t testing.TB, random *rand.Rand, region *memory.Region, count int) {
	for range count {
		page, content := []uint32{random.Uint32N(region.GetPageCount())}, make([]byte, memory.PageSize)
		requireSuccess(t, region.ReadPages(t.Context(), page, content, 0))
		content[random.IntN(memory.PageSize)]++
		requireSuccess(t, region.InstallPages(page, content))
	}
}

// startAttemptIntoCopy damages a new copy of the guest, or abortedRegion, and claims that random
// pages of it are current.
func (s *simulation) startAttemptIntoCopy(random *rand.Rand, abortedRegion *memory.Region, target ids.HostID, options SenderOptions) *simulatedAttempt {
	region := s.createRegion(s.guest.specification.pageCount)
	if abortedRegion != nil {
		detached, err := abortedRegion.Detach()
		requireSuccess(s.t, err)
		s.t.Cleanup(func() { _ = detached.Close() })
		region = detached
	} else if random.IntN(3) > 0 {
		copyRegion(s.t, s.guest.region, region)()
	}
	damagePages(s.t, random, region, 40)
	options.DelegatedPages = memory.NewBitmap(region.GetPageCount())
	for range region.GetPageCount() {
		options.DelegatedPages.Add(random.Uint32N(region.GetPageCount()))
	}
	attempt := s.startAttemptInto(region, target, options)
	time.Sleep(time.Duration(random.IntN(2)) * 100 * time.Millisecond)
	attempt.sender.ResolveDelegated(slices.Collect(options.DelegatedPages.IterateAll()), false)
	return attempt
}

func TestPatchesShortenThePauseOnASlowLink(t *testing.T) {
	var pauseBytes [2]int64
	for index, options := range []Options{{DisablePatches: true}, {}} {
		synctest.Test(t, func(t *testing.T) {
			simulation := startSimulation(t, 1, 600_000, options, guestSpecification{pageCount: 400, workingSetFraction: 0.02, pagesPerSecond: 200, writeBytes: 64})
			time.Sleep(5 * time.Second)
			attempt := simulation.startAttempt(2, SenderOptions{})
			requireSuccess(t, attempt.sender.Precopy(simulation.ctx))
			// The guest runs on while the target contacts the VM's group.
			time.Sleep(2 * requestInterval)
			sentBytes := attempt.receiver.GetProgress().SentBytes
			attempt.cutOver()
			attempt.waitUntilComplete()
			pauseBytes[index] = attempt.receiver.GetProgress().SentBytes - sentBytes
			simulation.guest.verifyMemory()
		})
	}
	if t.Logf("bytes without and with patches: %d", pauseBytes); pauseBytes[1] > pauseBytes[0]/5 {
		t.Error("expected patches to save four fifths of the bytes from the pause on")
	}
}

func TestFewHotPagesDoNotForcePostcopyOnASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// In address order, the pages of the network thread are invalidated while most others remain.
		simulation := startSimulation(t, 1, 300_000, Options{DisableStableFirst: true}, guestSpecification{pageCount: 300, writeBytes: 64})
		if result := simulation.migrateGuest(2, SenderOptions{}); result.postcopy {
			t.Errorf("a guest that writes %d pages needed post-copy", networkPageCount)
		}
	})
}

func TestOldCopyIsVerifiedAndPatched(t *testing.T) {
	for name, test := range map[string]struct {
		specification guestSpecification
		maxRatio      float64
	}{
		"partial writes": {guestSpecification{pageCount: 8192, workingSetFraction: 0.6, pagesPerSecond: 160, writeBytes: 288}, 0.25},
		"whole pages":    {guestSpecification{pageCount: 8192, workingSetFraction: 0.15, pagesPerSecond: 160}, 0.2},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				simulation := startSimulation(t, 1, simulatedLinkRate, Options{}, test.specification)
				region := simulation.createRegion(test.specification.pageCount)
				getCurrentPages := copyRegion(t, simulation.guest.region, region)
				time.Sleep(time.Minute)
				start := time.Now()
				attempt := simulation.startAttemptInto(region, 2, SenderOptions{DelegatedPages: getCurrentPages()})
				requireSuccess(t, attempt.sender.Precopy(simulation.ctx))
				isPostcopy := attempt.cutOver().Postcopy
				attempt.waitUntilComplete()
				ratio := time.Since(start).Seconds() * simulatedLinkRate / float64(region.GetSize())
				t.Logf("ratio %.3f, sent %.3f, post-copy %t", ratio, float64(attempt.sender.GetProgress().SentBytes)/float64(region.GetSize()), isPostcopy)
				if ratio > test.maxRatio || isPostcopy {
					t.Errorf("expected a pre-copy with a ratio of at most %.2f", test.maxRatio)
				}
				simulation.guest.verifyMemory()
			})
		})
	}
}

func TestPageIsSentWholeAfterItsPatchIsRejected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const page = 50
		simulation := startSimulation(t, 1, simulatedLinkRate, Options{}, guestSpecification{pageCount: 100, writeBytes: 64})
		simulation.network.SetLatency(2*time.Millisecond, 2*time.Millisecond)
		region := simulation.createRegion(100)
		copyRegion(t, simulation.guest.region, region)()
		attempt := simulation.startAttemptInto(region, 2, SenderOptions{})
		go func() {
			// Another block of the base changes between any query and its patch.
			for step := 0; simulation.ctx.Err() == nil; step++ {
				time.Sleep(time.Millisecond)
				attempt.receiver.installMu.Lock()
				isUntrusted := attempt.receiver.untrusted.Contains(page)
				if isUntrusted {
					_ = region.WriteAsGuest(int64(page*memory.PageSize+step*131%memory.PageSize), []byte{byte(step)})
				}
				if attempt.receiver.installMu.Unlock(); !isUntrusted {
					return
				}
			}
		}()
		requireSuccess(t, attempt.sender.Precopy(simulation.ctx))
		attempt.cutOver()
		attempt.waitUntilComplete()
		simulation.guest.verifyMemory()
	})
}

func TestUntrackedWritesToEitherMemfdAreCaught(t *testing.T) {
	cluster := startProcessCluster(t, testLinkRate, Options{FlowCount: 4})
	cluster.bootGuest(testSizeBytes, testPageCount*3/4, calmWorkload)
	target := memorytest.StartGuest(t, testSizeBytes)
	getCurrentPages := copyRegion(t, cluster.guest.Region, target.Region)
	for page, region := range map[int64]*memory.Region{10: cluster.guest.Region, 20: target.Region, testPageCount - 1: target.Region} {
		_, err := region.GetFile().WriteAt([]byte("untracked"), page*memory.PageSize+100)
		requireSuccess(t, err)
	}
	attempt := cluster.startAttemptInto(target, 2, SenderOptions{DelegatedPages: getCurrentPages()})
	requireSuccess(t, attempt.sender.Precopy(cluster.ctx))
	attempt.handOff()
	attempt.waitUntilComplete()
	if sentBytes := attempt.sender.GetProgress().SentBytes; sentBytes > testSizeBytes/20 {
		t.Errorf("sent %d of %d bytes", sentBytes, testSizeBytes)
	}
	target.Kill()
	detached, err := target.Region.Detach()
	requireSuccess(t, err)
	defer detached.Close()
	requireEqualMemory(t, cluster.guest.Region, detached)
}
