package linksched

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"evac/internal/base/ids"
)

func TestReceiverOrdersSendersByGrantRankUntilThatExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := New(testRate)
		defer scheduler.Close()
		ctx, cancel := context.WithCancel(t.Context())
		var flows sync.WaitGroup
		defer flows.Wait()
		defer cancel()
		var receivedBytes [2]atomic.Int64
		var lastFlow *Flow
		for index := range receivedBytes {
			flow := scheduler.NewFlow(Ingress, ids.HostID(index+1), ClassMigration)
			flow.SetVM(ids.VMID(index + 1))
			lastFlow = flow
			flows.Go(func() { saturateFlow(ctx, flow, func(wireBytes int) { receivedBytes[index].Add(int64(wireBytes)) }) })
		}
		for index, step := range []struct {
			ranks         map[ids.VMID]int
			delay         time.Duration
			senderRank    int
			expectedShare float64
		}{
			{nil, 0, 0, 0.5}, {map[ids.VMID]int{2: 1}, 0, 0, 1}, {map[ids.VMID]int{1: 2, 2: 1}, 0, 0, 0},
			{map[ids.VMID]int{2: 1}, 2 * LeaseLifetime, 0, 0.5}, {map[ids.VMID]int{2: 1}, 0, -1, 0.5},
		} {
			scheduler.SetGrantRanks(step.ranks)
			lastFlow.SetPriority(ClassMigration, step.senderRank)
			time.Sleep(step.delay)
			receivedBytes[0].Store(0)
			receivedBytes[1].Store(0)
			time.Sleep(LeaseLifetime * 9 / 10)
			first, second := float64(receivedBytes[0].Load()), float64(receivedBytes[1].Load())
			if share := first / (first + second); share < step.expectedShare-0.05 || share > step.expectedShare+0.05 || min(first, second) == 0 {
				t.Errorf("step %d: the VMs have received %.0f and %.0f bytes, expected a share of %.1f for the first, and some for each", index, first, second, step.expectedShare)
			}
		}
	})
}
