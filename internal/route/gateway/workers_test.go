package gateway

import (
	"context"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newIdleWorkerSet has shards whose descriptors never become readable.
func newIdleWorkerSet(t *testing.T, shardCount int) *workerSet {
	set := &workerSet{getInterval: func() time.Duration { return 0 }}
	for index := range shardCount {
		s := &shard{index: index}
		for source := range s.descriptors {
			descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
			requireNoError(t, err)
			t.Cleanup(func() { _ = unix.Close(descriptor) })
			s.descriptors[source] = descriptor
		}
		set.shards = append(set.shards, s)
	}
	ctx, cancel := context.WithCancel(t.Context())
	set.group, set.ctx = errgroup.WithContext(ctx)
	t.Cleanup(func() {
		cancel()
		requireNoError(t, set.group.Wait())
	})
	return set
}

func (s *workerSet) countWorkers() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.workers)
}

func TestWorkerSplitsOnlyUnderLoadAndMergesAfterIt(t *testing.T) {
	set := newIdleWorkerSet(t, 4)
	first, err := set.addWorker(slices.Clone(set.shards))
	requireNoError(t, err)
	defer first.closeWorker()
	applyLoad := func(duration time.Duration, percents ...time.Duration) {
		for index, percent := range percents {
			set.shards[index].busyTime = duration * percent / 100
		}
		requireNoError(t, first.balanceLoad(first.loadPeriodStart.Add(duration)))
	}
	if applyLoad(loadPeriod, 20, 20, 20, 10); set.countWorkers() != 1 {
		t.Fatalf("%d workers serve a load of 70%%, expected 1", set.countWorkers())
	}
	if applyLoad(loadPeriod, 5, 70, 5, 5); set.countWorkers() != 2 || !slices.Equal(first.shards, set.shards[1:2]) {
		t.Fatalf("%d workers, of which the first has %d shards, expected 2 and the flooded shard alone", set.countWorkers(), len(first.shards))
	}
	set.mu.Lock()
	first.loadPercent = 0
	set.mu.Unlock()
	for deadline := time.Now().Add(time.Minute); set.countWorkers() > 1; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the idle worker has not merged")
		}
	}
	first.takeNewShards()
	_, err = unix.Write(set.shards[3].descriptors[sourceDevice], []byte{1, 0, 0, 0, 0, 0, 0, 1})
	requireNoError(t, err)
	eventCount, err := first.pollBriefly(0)
	requireNoError(t, err)
	if event := first.events[0]; len(first.shards) != 4 || eventCount != 1 || event.Fd != 3 || event.Pad != sourceDevice {
		t.Errorf("the worker has %d shards and %d events, the first %+v, expected 4 shards and the event of the last one's device", len(first.shards), eventCount, event)
	}
}
