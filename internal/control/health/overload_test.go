package health

import (
	"flag"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/ids"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/membership"
	"evac/internal/network/transport/simnet"
)

var (
	fleetHostCount = flag.Int("fleet-hosts", 19, "number of hosts in the overload tests")
	fleetPeerCount = flag.Int("fleet-peers", 18, "number of hosts that each one watches in the overload tests")
)

type emptyOverlay struct{}

func (emptyOverlay) SendEcho(ids.HostID, []byte)           {}
func (emptyOverlay) IsHeartbeatOverdue(ids.HostID) bool    { return false }
func (emptyOverlay) HandleEchoes(func(ids.HostID, []byte)) {}

// fleet has the transports, heartbeats and health checks of agents in three zones, with jumbo frames.
type fleet struct {
	*simnet.Network
	monitors map[ids.HostID]*Monitor
}

func getZone(host ids.HostID) string { return fmt.Sprint(uint64(host) % 3) }

func runFleet(t *testing.T, test func(t *testing.T, f fleet)) {
	synctest.Test(t, func(t *testing.T) {
		f, members := fleet{simnet.New(1), map[ids.HostID]*Monitor{}}, membership.NewStatic()
		defer f.Close()
		f.SetMTU(9000)
		for index := range *fleetHostCount {
			host, files := ids.HostID(index+1), vfs.NewMem()
			link, err := f.NewTransport(host)
			if err != nil {
				t.Fatal(err)
			}
			ballast, err := OpenBallast(files, "")
			if err != nil {
				t.Fatal(err)
			}
			view := hoststate.View{Members: members.Join(membership.Member{ID: host, Zone: getZone(host), Role: membership.RoleAgent}), Liveness: liveness.New(link, 1)}
			defer view.Liveness.Close()
			link.EnableRelays(func(peer ids.HostID) []ids.HostID { return view.ListRelays(host, peer) })
			f.monitors[host] = New(Config{
				FS: files, Ballast: ballast, Transport: link, Members: view.Members, Liveness: view.Liveness, Overlay: emptyOverlay{},
				Logger: slog.New(slog.DiscardHandler),
			})
			defer f.monitors[host].Close()
		}
		for host, monitor := range f.monitors {
			for distance := 1; distance <= *fleetPeerCount/2; distance++ {
				peer := ids.HostID((int(host)-1+distance)%*fleetHostCount + 1)
				monitor.Liveness.Watch(peer)
				f.monitors[peer].Liveness.Watch(host)
			}
			monitor.Start(func([]Condition) {})
		}
		// Measurements start between two ticks.
		time.Sleep(1250 * time.Millisecond)
		test(t, f)
	})
}

// measureRate returns the mean number of datagrams per host and second.
func (f fleet) measureRate(duration time.Duration) int {
	sumCounts := func() (sum int) {
		for host := range f.monitors {
			sum += f.GetDatagramCount(host)
		}
		return sum
	}
	initialCount := sumCounts()
	time.Sleep(duration)
	return int(float64((sumCounts()-initialCount)/len(f.monitors)) / duration.Seconds())
}

func (f fleet) slowAllHosts(slowdown simnet.Slowdown) {
	for host := range f.monitors {
		f.SetSlowdown(host, slowdown)
	}
}

func (f fleet) countSuspects() (count int) {
	for _, monitor := range f.monitors {
		_, suspects := monitor.Liveness.ListWatchedHosts()
		count += len(suspects)
	}
	return count
}

func TestFleetRecoversFromLossOnLinksWithAPacketLimit(t *testing.T) {
	runFleet(t, func(t *testing.T, f fleet) {
		healthyRate := f.measureRate(time.Second)
		// The heartbeats ask for replies, and the budgets are the same for any number of peers.
		limit := 3*healthyRate + 300
		f.slowAllHosts(simnet.Slowdown{LossFraction: 0.4})
		initialRate := f.measureRate(6 * time.Second)
		lossyRate := f.measureRate(3 * time.Second)
		f.slowAllHosts(simnet.Slowdown{DatagramsPerSecond: limit})
		time.Sleep(5 * time.Second)
		finalRate := f.measureRate(time.Second)
		t.Logf("datagrams per host and second: %d healthy, %d and then %d under loss, %d afterwards", healthyRate, initialRate, lossyRate, finalRate)
		if lossyRate > limit {
			t.Errorf("a host sends %d datagrams per second under loss, expected at most %d", lossyRate, limit)
		}
		if count := f.countSuspects(); count > 0 || finalRate > 2*healthyRate {
			t.Errorf("after the loss, %d watches are suspect and a host sends %d datagrams per second, expected none and at most %d", count, finalRate, 2*healthyRate)
		}
	})
}

func TestRelaysBridgeAZoneCutWithinTheBudget(t *testing.T) {
	runFleet(t, func(t *testing.T, f fleet) {
		healthyRate := f.measureRate(time.Second)
		for from := range f.monitors {
			for to := range f.monitors {
				if zones := getZone(from) + getZone(to); zones == "01" || zones == "10" {
					f.SetBlocked(from, to, true)
				}
			}
		}
		for range 16 {
			if time.Sleep(250 * time.Millisecond); f.countSuspects() > 0 {
				t.Fatalf("%d watches are suspect, expected none", f.countSuspects())
			}
		}
		cutRate, limit := f.measureRate(2*time.Second), 3*healthyRate+300
		t.Logf("datagrams per host and second: %d healthy, %d during the cut", healthyRate, cutRate)
		if cutRate > limit {
			t.Errorf("a host sends %d datagrams per second, expected at most %d", cutRate, limit)
		}
	})
}
