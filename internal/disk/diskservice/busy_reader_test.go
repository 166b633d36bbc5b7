//go:build !race

package diskservice_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"evac/internal/network/linksched"
)

// The disk needs over two thirds of the notice on an idle link. The reads of its guest together outlast the timeout of one.
func TestDiskOfBusyReaderLeavesWithinTheNotice(t *testing.T) {
	t.Parallel()
	const readerCount, readBlockCount, linkRate, readTime = 64, 32, 800 << 10, 20 * time.Second
	for name, test := range map[string]struct {
		guestHost string
		// The guest reads between these parts of a link.
		minFraction, maxFraction float64
	}{"guest on the receiver": {"4", 0.005, 0.1}, "guest elsewhere": {"w", 0.3, 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				r := newDeadlineRun(t)
				for _, step := range []string{
					"cluster 4 witness random-data extents=48 kib-per-second=800", "set replacement-delay=1m", "latency 100us 1ms",
					"attach 1", "write all 9m", "close", "boot " + test.guestHost + " 0s", "run 1s", "revoke 42s 1 2 3", "run 2s",
				} {
					r.runStep(step)
				}
				ctx, cancel := context.WithTimeout(t.Context(), readTime)
				defer cancel()
				link := r.guestHost.config.Transport.GetScheduler()
				initialBytes := link.GetReceivedBytes(linksched.ClassGuestIO)
				var readBytes atomic.Int64
				for index, device := int64(0), r.disk.device; index < readerCount; index++ {
					r.guests.Go(func() {
						data := make([]byte, readBlockCount*blockSize)
						for device.ReadAt(ctx, data, (int64(len(r.disk.blocks))-(index%8+1)*readBlockCount)*blockSize) == nil {
							readBytes.Add(int64(len(data)))
						}
					})
				}
				r.runFor(readTime)
				linkBytes := linkRate * readTime.Seconds()
				readFraction, receivedFraction := float64(readBytes.Load())/linkBytes, float64(link.GetReceivedBytes(linksched.ClassGuestIO)-initialBytes)/linkBytes
				if t.Logf("the guest has read %.3f of a link, and its host has received %.3f", readFraction, receivedFraction); readFraction < test.minFraction || receivedFraction > test.maxFraction {
					t.Errorf("expected to read at least %.3f, and to receive at most %.3f", test.minFraction, test.maxFraction)
				}
				r.requireSuccess(r.runSteps(nil))
			})
		})
	}
}
