package hoststate

import (
	"testing"
	"testing/synctest"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/membership"
	"evac/internal/network/transport/simnet"
)

// Host 1 watches a zone of hostCount hosts, whose links need 100 s for their memory. The result is that for host 2.
func TestWaveEndangersTheSpotHostsThatDependOnTheirNotice(t *testing.T) {
	for name, row := range map[string]struct {
		hostCount, leavingCount ids.HostID
		isDrain                 bool
		change                  func(*membership.Member)
		expected                bool
	}{
		"two of 16":    {hostCount: 16, leavingCount: 2, expected: true},
		"two of 17":    {hostCount: 17, leavingCount: 2},
		"one of 4":     {hostCount: 4, leavingCount: 1},
		"drains":       {hostCount: 4, leavingCount: 2, isDrain: true},
		"another zone": {hostCount: 4, leavingCount: 2, change: func(member *membership.Member) { member.Zone = "b" }},
		"on demand":    {hostCount: 4, leavingCount: 2, change: func(member *membership.Member) { member.OnDemand = true }},
		"long notice":  {hostCount: 4, leavingCount: 2, change: func(member *membership.Member) { member.ExpectedNotice = 2 * time.Minute }},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network, members, views := simnet.New(1), membership.NewStatic(), map[ids.HostID]View{}
				t.Cleanup(network.Close)
				for host := ids.HostID(1); host <= row.hostCount; host++ {
					peers, err := network.NewTransport(host)
					if err != nil {
						t.Fatal(err)
					}
					member := membership.Member{ID: host, Zone: "a", Role: membership.RoleAgent, MemoryBytes: 100, LinkBytesPerSecond: 1, ExpectedNotice: 30 * time.Second}
					if host == 2 && row.change != nil {
						row.change(&member)
					}
					views[host] = View{Members: members.Join(member), Liveness: liveness.New(peers, 1)}
					t.Cleanup(views[host].Liveness.Close)
					views[1].Liveness.Watch(host)
				}
				detector, stop := StartWaveDetector(views[1])
				defer stop()
				time.Sleep(time.Second)
				deadline := time.Now().Add(30 * time.Second)
				if row.isDrain {
					deadline = time.Time{}
				}
				for index := range row.leavingCount {
					views[row.hostCount-index].Liveness.SetLeaving(true, deadline)
				}
				time.Sleep(100 * time.Millisecond)
				if actual := detector.IsEndangered(2); actual != row.expected {
					t.Errorf("IsEndangered is %t, expected %t", actual, row.expected)
				}
				if time.Sleep(waveDuration); detector.IsEndangered(2) {
					t.Errorf("the host is still endangered after %v", waveDuration)
				}
			})
		})
	}
}
