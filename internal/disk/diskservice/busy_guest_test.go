//go:build !race

package diskservice_test

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// The disk needs over two thirds of the notice on an idle link, and its guest writes as fast as the links allow.
func TestDiskOfBusyGuestLeavesWithinTheNotice(t *testing.T) {
	t.Parallel()
	for name, guestHost := range map[string]string{"guest on a sender": "1", "guest elsewhere": "w"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				r := newDeadlineRun(t)
				r.requireSuccess(r.runSteps(strings.Split("cluster 6 witness random-data extents=10 kib-per-second=200; set replacement-delay=1m; latency 100us 1ms; "+
					"attach 1; write 0-1023 9m; close; boot "+guestHost+" 1ms; run 1s; revoke 30s 1 2 3", ";")))
			})
		})
	}
}

// The guest runs on the uploader, and fills its uplink with writes to new blocks.
func TestCheckpointsKeepUpWithBusyGuest(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const noticeBytes, writeBlockCount = 20 * 400 << 10, 16
		const writeInterval = 350 * time.Millisecond // The simulated link has no limit of its own.
		r := newDeadlineRun(t)
		r.runStep("cluster 3 store random-data extents=48 kib-per-second=400 expected-notice=20s")
		uploader := slices.MinFunc(r.listStorageHosts(), func(a, b *scenarioHost) int {
			return cmp.Compare(uint64(a.id)^uint64(r.disk.id), uint64(b.id)^uint64(r.disk.id))
		})
		r.runStep("attach " + uploader.name)
		var maxBacklogBytes int64
		for first := int64(0); first < int64(len(r.disk.blocks)); first += writeBlockCount {
			var data []byte
			for index := range int64(writeBlockCount) {
				data = append(data, r.disk.encodeBlock(first+index, 1)...)
			}
			r.requireSuccess(r.disk.device.WriteAt(r.newContext(time.Minute), data, first*blockSize))
			time.Sleep(writeInterval)
			maxBacklogBytes = max(maxBacklogBytes, uploader.service.GetCheckpointUsage().TailBytes)
		}
		if t.Logf("the backlog was at most %d bytes", maxBacklogBytes); maxBacklogBytes > noticeBytes/2 {
			t.Errorf("the backlog reached %d bytes, expected at most half of the %d that a notice carries", maxBacklogBytes, noticeBytes)
		}
	})
}

func TestSubstituteForgetsItsFailureOnceCheckpointsResume(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newDeadlineRun(t)
		defer r.guests.Wait()
		defer func() { r.stopLoad() }()
		countFailingHosts := func() (hostCount int) {
			for _, host := range r.listStorageHosts() {
				hostCount += len(host.service.GetCheckpointUsage().FailingDisks)
			}
			return hostCount
		}
		for _, step := range []string{"cluster 3 store checkpoint-interval=1ms", "boot w 50ms", "run 3s", "store down", "run 40s"} {
			r.runStep(step)
		}
		if hostCount := countFailingHosts(); hostCount < 2 {
			t.Fatalf("%d hosts report a failure during the outage, expected a substitute among them", hostCount)
		}
		r.runStep("store healthy")
		r.runStep("run 90s")
		if hostCount := countFailingHosts(); hostCount > 0 {
			t.Errorf("%d hosts report a failure 90 s after the outage, expected none", hostCount)
		}
	})
}
