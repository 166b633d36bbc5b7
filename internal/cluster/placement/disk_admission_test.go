package placement

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/placement/diskrisk"
)

// joinSpotHosts returns the view of hosts 1 to hostCount in three zones. Each link carries 108 MB of copies during a notice.
func joinSpotHosts(hostCount int) (members membership.Directory) {
	static := membership.NewStatic()
	for index := range hostCount {
		members = static.Join(membership.Member{
			ID: ids.HostID(index + 1), Role: membership.RoleAgent, Zone: fmt.Sprint(index % 3), DiskBytes: 1e10, LinkBytesPerSecond: 1e6, ExpectedNotice: 2 * time.Minute,
		})
	}
	return members
}

// generateDisks returns disks 1 to diskCount, each with a replica in every zone of joinSpotHosts.
func generateDisks(hostCount, diskCount int, diskBytes int64) []diskrisk.Disk {
	random, disks := rand.New(rand.NewPCG(1, 2)), make([]diskrisk.Disk, diskCount)
	for index := range disks {
		disks[index] = diskrisk.Disk{ID: ids.VMID(index + 1), Bytes: diskBytes}
		for zone := range 3 {
			disks[index].Hosts = append(disks[index].Hosts, ids.HostID(1+zone+3*random.IntN(hostCount/3)))
		}
	}
	return disks
}

// admitConcurrently returns the number of disks without a risk.
func admitConcurrently(t *testing.T, admitter *diskAdmitter, disks []diskrisk.Disk) int {
	var admittedCount atomic.Int32
	var calls sync.WaitGroup
	for _, disk := range disks {
		calls.Go(func() {
			if risk, err := admitter.admitDisk(t.Context(), admissionRequest{Disk: disk}); err != nil {
				t.Errorf("admit disk %s: %v", disk.ID, err)
			} else if risk == (DiskRisk{}) {
				admittedCount.Add(1)
			}
		})
	}
	calls.Wait()
	return int(admittedCount.Load())
}

// testCatalog takes listingTime to return the disks that it had at the start of a listing.
type testCatalog struct {
	disks        []diskrisk.Disk
	listingTime  time.Duration
	listingCount int
}

func (c *testCatalog) listRecorded(context.Context) RecordedDisks {
	recorded := RecordedDisks{Used: c.disks, Replicas: c.disks}
	c.listingCount++
	time.Sleep(c.listingTime)
	return recorded
}

func TestAdmissionsOfLargeFleetShareListings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disks := generateDisks(90, 1200, 1e5)
		catalog := &testCatalog{disks: disks[:1000], listingTime: 50 * time.Millisecond}
		admitter := newDiskAdmitter(joinSpotHosts(90), catalog.listRecorded)
		if count := admitConcurrently(t, admitter, disks[1000:1199]); count != 199 || catalog.listingCount != 1 {
			t.Errorf("%d disks were admitted with %d listings, expected 199 with 1", count, catalog.listingCount)
		}
		if time.Sleep(maxListingLifetime); admitConcurrently(t, admitter, disks[1199:]) != 1 || catalog.listingCount != 2 {
			t.Errorf("the catalog was listed %d times, expected a second listing after %v", catalog.listingCount, maxListingLifetime)
		}
	})
}

// Nine hosts have time for the second copies of two disks of 80 MB.
func TestBatchAdmitsExactlyTheDisksThatFit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disks, catalog := generateDisks(9, 20, 8e7), &testCatalog{listingTime: time.Second}
		admitter := newDiskAdmitter(joinSpotHosts(9), catalog.listRecorded)
		if count := admitConcurrently(t, admitter, disks); count != 2 {
			t.Fatalf("%d concurrent disks were admitted, expected 2", count)
		}
		// The admissions expire during the next listing, which lacks their disks.
		time.Sleep(announcementLifetime - 3*catalog.listingTime/2)
		if count := admitConcurrently(t, admitter, []diskrisk.Disk{{ID: 99, Hosts: disks[0].Hosts, Bytes: 8e7}}); count != 0 {
			t.Error("a third disk was admitted")
		}
	})
}

func TestReusedListingRefusesNoDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disks := generateDisks(9, 3, 8e7)
		catalog := &testCatalog{disks: disks[:2]}
		admitter := newDiskAdmitter(joinSpotHosts(9), catalog.listRecorded)
		refusedCount := 1 - admitConcurrently(t, admitter, disks[2:])
		catalog.disks = disks[:1]
		if admittedCount := admitConcurrently(t, admitter, disks[2:]); refusedCount != 1 || admittedCount != 1 {
			t.Errorf("%d disks were refused before a deletion and %d admitted after it, expected 1 and 1", refusedCount, admittedCount)
		}
	})
}

func TestAgentWithAnIncompleteViewAssessesNoDisk(t *testing.T) {
	oversized := diskrisk.Disk{ID: 1, Bytes: 1e9, Hosts: []ids.HostID{1, 2, 6}}
	for _, test := range []struct {
		knownCount, agentCount int
		expectsError           bool
	}{{1, 6, true}, {5, 6, true}, {6, 13, true}, {6, 7, false}} {
		admitter := newDiskAdmitter(joinSpotHosts(test.knownCount), (&testCatalog{}).listRecorded)
		risk, err := admitter.admitDisk(t.Context(), admissionRequest{Disk: oversized, AgentCount: test.agentCount, RunningHosts: oversized.Hosts})
		if (err != nil) != test.expectsError || err == nil && !risk.FirstCopy.IsAtRisk() {
			t.Errorf("%+v: the result is %+v with error %v", test, risk, err)
		}
	}
}

func BenchmarkAdmissionInLargeFleet(b *testing.B) {
	disks, members := generateDisks(400, 6001, 1e5), joinSpotHosts(400)
	for b.Loop() {
		assessAdmissions(BuildFleet(members), []admissionRequest{{Disk: disks[6000]}}, disks[3000:6000], RecordedDisks{disks[:6000], disks[:6000]})
	}
}
