package placement

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/membership"
	"evac/internal/network/transport"
	"evac/internal/network/transport/simnet"
)

func TestSampleWaitsForTheUsualRoundTrip(t *testing.T) {
	roundTrips := []time.Duration{time.Millisecond, 1500 * time.Millisecond, time.Hour}
	for delayFactor, expected := range map[int][]ids.HostID{1: {0}, 8: {0, 1}} {
		synctest.Test(t, func(t *testing.T) {
			network := simnet.New(1)
			defer network.Close()
			local, err := network.NewTransport(9)
			if err != nil {
				t.Fatal(err)
			}
			local.SetCongestion(transport.Congestion{DelayFactor: delayFactor})
			hosts := fetchAnswers(t.Context(), local, []membership.Member{{ID: 0}, {ID: 1}, {ID: 2}}, func(ctx context.Context, host membership.Member) (ids.HostID, error) {
				return host.ID, workqueue.Sleep(ctx, roundTrips[host.ID])
			}, func(ids.HostID) bool { return true })
			if !slices.Equal(hosts, expected) {
				t.Errorf("with the delay factor %d the hosts %v have answered, expected %v", delayFactor, hosts, expected)
			}
		})
	}
}
