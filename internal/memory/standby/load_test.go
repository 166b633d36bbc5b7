package standby

import (
	"fmt"
	"testing"
	"time"
)

// fillDisk raises the usage of the host's disk to fraction, as the repairs after a notice do.
func (h *testHost) fillDisk(fraction float64) {
	h.disk.usedBytes.Store(int64(fraction * float64(h.disk.GetUsage().CapacityBytes)))
}

func TestRepairsAfterNoticeDoNotDropCopyOfLeavingOwner(t *testing.T) {
	runCluster(t, 3, defaultOptions, func(t *testing.T, c *testCluster) {
		guest := c.bootGuest(1)
		holder := guest.waitUntilFilled()
		guest.host.startLeaving()
		holder.fillDisk(0.95)
		holder.expireCopies()
		requireOnlyHotPagesSent(t, guest.migrateGuest(holder))
	})
}

// The repairs and the migration can reach the holder before the gossip about the notice does.
func TestRepairsDoNotDropCopyDuringLoadOnHolder(t *testing.T) {
	runCluster(t, 3, defaultOptions, func(t *testing.T, c *testCluster) {
		guest := c.bootGuest(1)
		holder := guest.waitUntilFilled()
		attempt := guest.startAttempt(holder)
		holder.fillDisk(0.95)
		holder.expireCopies()
		attempt.waitUntilLoaded()
		requireOnlyHotPagesSent(t, attempt.finishAttempt())
	})
}

func TestFullDiskDropsCopyOfLeavingOwner(t *testing.T) {
	runCluster(t, 3, defaultOptions, func(t *testing.T, c *testCluster) {
		guest := c.bootGuest(1)
		holder := guest.waitUntilFilled()
		guest.host.startLeaving()
		holder.fillDisk(0.99)
		holder.expireCopies()
		if names := holder.ListHeldCopies(); len(names) != 0 {
			t.Errorf("the holder has kept the copies %v, expected none", names)
		}
	})
}

func TestLoadResumesAfterTargetClosesStream(t *testing.T) {
	for _, delay := range []time.Duration{0, 400 * time.Millisecond} {
		t.Run(fmt.Sprint("after ", delay), func(t *testing.T) {
			runCluster(t, 4, defaultOptions, func(t *testing.T, c *testCluster) {
				guest := c.bootGuest(1)
				target := c.selectOtherHost(guest.host, guest.waitUntilFilled())
				attempt := guest.startAttempt(target)
				time.Sleep(delay)
				attempt.load.Close()
				time.Sleep(loadRetryDelay / 2)
				attempt.load = target.AcceptLoad(attempt.load.key, attempt.targetRegion, attempt.receiver)
				attempt.waitUntilLoaded()
				// The source sends the blocks that the target had installed but not reported.
				if sentFraction := attempt.finishAttempt(); sentFraction > 2*maxHotFraction {
					t.Errorf("the source sent %.3f of the memory, expected at most %.2f", sentFraction, 2*maxHotFraction)
				}
			})
		})
	}
}
