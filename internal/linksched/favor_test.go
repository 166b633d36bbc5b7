package linksched

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"evac/internal/ids"
)

func TestFavorSuspendsBulkTrafficOfOtherPeersForBoundedTime(t *testing.T) {
	const favoredPeer, otherPeer ids.HostID = 1, 2
	for _, direction := range []Direction{Egress, Ingress} {
		for _, favorDuration := range []time.Duration{100 * time.Millisecond, time.Hour} {
			synctest.Test(t, func(t *testing.T) {
				scheduler := New(testRate)
				defer scheduler.Close()
				ctx, cancel := context.WithTimeout(context.Background(), favorDuration)
				defer cancel()
				scheduler.FavorPeer(ctx, favoredPeer)
				// Each flow asks for a twentieth of the link, so only the favor can delay it.
				countGrants := func(peer ids.HostID, class Class, duration time.Duration) (grantCount int) {
					ctx, cancel := context.WithTimeout(context.Background(), duration)
					defer cancel()
					saturateFlow(ctx, scheduler.NewFlow(direction, peer, class), func(int) {
						grantCount++
						time.Sleep(30 * time.Millisecond)
					})
					return grantCount
				}
				duration := min(favorDuration, maxFavorDuration) - 10*time.Millisecond
				var flows sync.WaitGroup
				for _, flow := range []struct {
					peer        ids.HostID
					class       Class
					isSuspended bool
				}{{favoredPeer, ClassMigration, false}, {otherPeer, ClassUrgentRepair, false}, {otherPeer, ClassMigration, true}, {otherPeer, ClassRepair, true}} {
					flows.Go(func() {
						if count := countGrants(flow.peer, flow.class, duration); (count <= int(duration/floorInterval)) != flow.isSuspended {
							t.Errorf("flow %+v in direction %d got %d grants in %v", flow, direction, count, duration)
						}
					})
				}
				flows.Wait()
				if count := countGrants(otherPeer, ClassMigration, 140*time.Millisecond); count < 4 {
					t.Errorf("flow in direction %d got %d grants after the favor, expected at least 4", direction, count)
				}
			})
		}
	}
}
