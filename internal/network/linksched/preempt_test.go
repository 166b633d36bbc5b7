package linksched

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"evac/internal/base/ids"
)

func TestPreemptionSuspendsBulkTrafficOfOtherPeersForBoundedTime(t *testing.T) {
	const preemptingPeer, otherPeer ids.HostID = 1, 2
	for _, direction := range []Direction{Egress, Ingress} {
		for _, preemptionDuration := range []time.Duration{100 * time.Millisecond, time.Hour} {
			synctest.Test(t, func(t *testing.T) {
				scheduler := New(testRate)
				defer scheduler.Close()
				ctx, cancel := context.WithTimeout(context.Background(), preemptionDuration)
				defer cancel()
				scheduler.PreemptForPeer(ctx, preemptingPeer)
				// Each flow asks for a twentieth of the link, so only the preemption can delay it.
				countGrants := func(peer ids.HostID, class Class, duration time.Duration) (grantCount int) {
					ctx, cancel := context.WithTimeout(context.Background(), duration)
					defer cancel()
					saturateFlow(ctx, scheduler.NewFlow(direction, peer, class), func(int) {
						grantCount++
						time.Sleep(30 * time.Millisecond)
					})
					return grantCount
				}
				duration := min(preemptionDuration, maxPreemptionDuration) - 10*time.Millisecond
				var flows sync.WaitGroup
				for _, flow := range []struct {
					peer        ids.HostID
					class       Class
					isSuspended bool
				}{{preemptingPeer, ClassMigration, false}, {otherPeer, ClassUrgentRepair, false}, {otherPeer, ClassMigration, true}, {otherPeer, ClassRepair, true}} {
					flows.Go(func() {
						if count := countGrants(flow.peer, flow.class, duration); (count <= int(duration/floorInterval)) != flow.isSuspended {
							t.Errorf("flow %+v in direction %d got %d grants in %v", flow, direction, count, duration)
						}
					})
				}
				flows.Wait()
				if count := countGrants(otherPeer, ClassMigration, 140*time.Millisecond); count < 4 {
					t.Errorf("flow in direction %d got %d grants after the preemption, expected at least 4", direction, count)
				}
			})
		}
	}
}

func TestLossSuspendsOnlyStandbyCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := New(testRate)
		defer scheduler.Close()
		for _, isCongested := range []bool{true, false} {
			scheduler.SetCongested(isCongested)
			for _, direction := range []Direction{Egress, Ingress} {
				for _, class := range []Class{ClassMigration, ClassRepair, ClassStandby} {
					ctx, cancel := context.WithTimeout(context.Background(), time.Second)
					grantCount := 0
					saturateFlow(ctx, scheduler.NewFlow(direction, 1, class), func(int) { grantCount++ })
					cancel()
					if isSuspended := grantCount <= int(time.Second/floorInterval); isSuspended != (isCongested && class == ClassStandby) {
						t.Errorf("with isCongested %v, class %v got %d grants in direction %d in one second", isCongested, class, grantCount, direction)
					}
				}
			}
		}
	})
}
