package migration

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"evac/internal/memory"
	"evac/internal/memory/memorytest"
)

func TestPagesOfAnAdoptedCopyCountAsDelegatedDuringTheHandshake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		simulation := startSimulation(t, 1, simulatedLinkRate, Options{}, guestSpecification{pageCount: 100})
		simulation.network.SetLatency(10*time.Millisecond, 10*time.Millisecond)
		simulation.guest.pause()
		region := simulation.createRegion(100)
		current := copyRegion(t, simulation.guest.region, region)()
		sender := simulation.startAttemptInto(region, 2, SenderOptions{DelegatedPages: current}).sender
		sender.ResolveDelegated(slices.Collect(current.IterateAll()), false)
		for start := time.Now(); time.Since(start) < time.Second; time.Sleep(5 * time.Millisecond) {
			if progress := sender.GetProgress(); progress.DelegatedBytes != int64(current.GetCount())*memory.PageSize || progress.IsBacklogged {
				t.Fatalf("the progress after %v is %+v, expected %d delegated pages and no backlog", time.Since(start), progress, current.GetCount())
			}
		}
	})
}

func TestProcessRunsOnDamagedCopiesDuringPostcopy(t *testing.T) {
	cluster := startProcessCluster(t, testLinkRate, Options{FlowCount: 4})
	cluster.bootGuest(testSizeBytes, testPageCount*3/4, calmWorkload)
	for range 3 {
		target := memorytest.StartGuest(t, testSizeBytes)
		current := copyRegion(t, cluster.guest.Region, target.Region)()
		for page := int64(0); page < testPageCount; page += 37 {
			_, err := target.Region.GetFile().WriteAt(bytes.Repeat([]byte{1}, 200), page*memory.PageSize+page%2000)
			requireSuccess(t, err)
		}
		attempt := cluster.startAttemptInto(target, cluster.host%3+1, SenderOptions{DelegatedPages: current})
		if !attempt.handOff().Postcopy {
			t.Fatal("a handoff without a pre-copy is no post-copy")
		}
		attempt.resumeOnTarget()
		attempt.waitUntilComplete()
		attempt.sourceGuest.Close()
	}
	cluster.verifyGuest()
}
