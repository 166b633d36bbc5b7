package routelease

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog/addresspool"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/addressrecord"
	"evac/internal/network/transport/simnet"
)

// testCluster is six agents with real Raft nodes. The address group starts on the first three.
type testCluster struct {
	*testing.T
	network *simnet.Network
	members *membership.Static
	hosts   []ids.HostID
	nodes   []*multiraft.Node

	mu              sync.Mutex
	heartbeatCounts map[ids.HostID]int
}

func (c *testCluster) countHeartbeat(gateway ids.HostID, _ GatewayState, _ addresspool.Ranges) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.heartbeatCounts[gateway]++
}

// takeHeartbeatCounts returns the heartbeats of each gateway since the previous call.
func (c *testCluster) takeHeartbeatCounts() map[ids.HostID]int {
	c.mu.Lock()
	defer c.mu.Unlock()
	defer clear(c.heartbeatCounts)
	return maps.Clone(c.heartbeatCounts)
}

func (c *testCluster) requireSuccess(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *testCluster) newContext() context.Context {
	ctx, cancel := context.WithTimeout(c.Context(), time.Minute)
	c.Cleanup(cancel)
	return ctx
}

func startCluster(t *testing.T, seed uint64) *testCluster {
	c := &testCluster{T: t, network: simnet.New(seed), members: membership.NewStatic(), heartbeatCounts: map[ids.HostID]int{}}
	t.Cleanup(c.network.Close)
	for range 6 {
		fs := vfs.NewMem()
		host, err := multiraft.LoadHostID(fs, "raft")
		c.requireSuccess(err)
		peers, err := c.network.NewTransport(host)
		c.requireSuccess(err)
		monitor := liveness.New(peers, 1)
		t.Cleanup(monitor.Close)
		node, err := multiraft.Open(multiraft.Config{
			FS: fs, Directory: "raft", Transport: peers, Liveness: monitor, Logger: slog.New(slog.DiscardHandler),
			Machines: map[ids.GroupKind]multiraft.Machine{ids.KindAddress: addressrecord.Type.GetMachine()},
			Locate:   func(context.Context, ids.GroupID) []ids.HostID { return c.hosts },
		})
		c.requireSuccess(err)
		t.Cleanup(func() { _ = node.Close() })
		t.Cleanup(StartVoucher(peers, node, c.countHeartbeat).Close)
		c.members.Join(membership.Member{ID: host})
		c.hosts, c.nodes = append(c.hosts, host), append(c.nodes, node)
	}
	return c
}

func (c *testCluster) startGateway(host ids.HostID) *Table { return c.startClient(host).GetTable() }

func (c *testCluster) startClient(host ids.HostID) *Client {
	peers, err := c.network.NewTransport(host)
	c.requireSuccess(err)
	client := StartClient(peers, c.members.Join(membership.Member{ID: host, Role: membership.RoleGateway}), nil)
	c.Cleanup(client.Close)
	return client
}

func (c *testCluster) createGroup() {
	record := addressrecord.Record{Address: testAddress, Owner: 1, Epoch: 1}
	c.requireSuccess(addressrecord.Type.Create(c.newContext(), c.nodes[0], testVM, c.hosts[:3], record))
}

func (c *testCluster) setOwner(proposerIndex int, epoch ids.Epoch) {
	c.Helper()
	_, err := addressrecord.Type.Propose(c.newContext(), c.nodes[proposerIndex], testVM, addressrecord.SetOwner(ids.HostID(epoch), epoch))
	c.requireSuccess(err)
}

func TestRouteAppearsPromptlySurvivesChangesAndEndsWithGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 1)
		table := c.startGateway(100)
		time.Sleep(time.Second + 50*time.Millisecond)
		c.createGroup()
		time.Sleep(50 * time.Millisecond) // The next periodic heartbeat is later.
		expectVerdict(t, table, 1, VerdictAccepted)

		ctx, stopSampling := context.WithCancel(t.Context())
		defer stopSampling()
		go func() {
			for ; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
				if _, ok := table.GetRoute(testAddress); !ok && ctx.Err() == nil {
					t.Errorf("route has a gap at %v", time.Now())
					return
				}
			}
		}()
		random := rand.New(rand.NewPCG(1, 1))
		for epoch := ids.Epoch(2); epoch < 22; epoch++ {
			order := random.Perm(len(c.hosts))
			voters := []ids.HostID{c.hosts[order[0]], c.hosts[order[1]], c.hosts[order[2]]}
			c.requireSuccess(c.nodes[0].SetMembers(c.newContext(), testVM.GetGroup(ids.KindAddress), voters))
			c.setOwner(0, epoch)
			time.Sleep(time.Duration(50+random.IntN(1000)) * time.Millisecond)
			if route, _ := table.GetRoute(testAddress); route.Epoch != epoch {
				t.Errorf("route is %+v, expected epoch %d", route, epoch)
			}
		}
		stopSampling()
		c.requireSuccess(c.nodes[0].DestroyGroup(c.newContext(), testVM.GetGroup(ids.KindAddress)))
		time.Sleep(TakeoverDelay)
		expectVerdict(t, table, 21, VerdictNoLease)
	})
}

// The gateways are cut off together with up to two members, which the rest of the cluster replaces.
// With two, they hear a majority of the configuration that they knew.
func TestPartitionedGatewayRejectsOldEpochAfterTakeoverDelay(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, random := startCluster(t, seed), rand.New(rand.NewPCG(seed, 0))
				c.network.SetLatency(100*time.Microsecond, time.Duration(1+random.IntN(40))*time.Millisecond)
				partitioned, connected := c.startGateway(100), c.startGateway(101)
				c.createGroup()
				time.Sleep(2 * time.Second)
				expectVerdict(t, partitioned, 1, VerdictAccepted)

				moveToMinority := func(hostIndex int) {
					for _, other := range c.hosts[hostIndex+1:] {
						c.network.SetBlocked(c.hosts[hostIndex], other, true)
						c.network.SetBlocked(other, c.hosts[hostIndex], true)
					}
					time.Sleep(time.Duration(random.IntN(1000)) * time.Millisecond)
				}
				for _, host := range c.hosts[2:] {
					c.network.SetBlocked(100, host, true)
					c.network.SetBlocked(102, host, true)
				}
				moveToMinority(0)
				if seed%3 != 0 {
					c.requireSuccess(c.nodes[2].SetMembers(c.newContext(), testVM.GetGroup(ids.KindAddress), c.hosts[2:5]))
					moveToMinority(1)
				}
				c.setOwner(2, 2)
				restarted := c.startGateway(102)
				time.Sleep(TakeoverDelay)
				expectVerdict(t, connected, 1, VerdictStale)
				expectVerdict(t, connected, 2, VerdictAccepted)
				for step := range 400 {
					if step == 200 {
						c.network.Heal()
					}
					for _, table := range []*Table{partitioned, restarted} {
						if route, verdict := table.ObserveOwner(testVM, 1, 1); verdict == VerdictAccepted {
							t.Fatalf("step %d: old epoch was accepted with route %+v", step, route)
						}
					}
					time.Sleep(50 * time.Millisecond)
				}
				expectVerdict(t, partitioned, 2, VerdictAccepted)
			})
		})
	}
}

// The gateway hears both followers, and neither learns of the commit. Only the follower that
// acknowledged the entry can end the lease.
func TestReplicaStopsVouchingOnAppendWithoutLearningOfCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const latency = 10 * time.Millisecond
		c := startCluster(t, 1)
		c.network.SetLatency(latency, latency)
		table := c.startGateway(100)
		c.createGroup()
		time.Sleep(2 * time.Second)
		expectVerdict(t, table, 1, VerdictAccepted)

		leader, isolated, acknowledging := c.hosts[0], c.hosts[1], c.hosts[2]
		for _, pair := range [][2]ids.HostID{{100, leader}, {leader, isolated}, {isolated, acknowledging}} {
			c.network.SetBlocked(pair[0], pair[1], true)
			c.network.SetBlocked(pair[1], pair[0], true)
		}
		time.AfterFunc(latency*3/2, func() { c.network.SetBlocked(leader, acknowledging, true) })
		c.setOwner(0, 2)
		time.Sleep(TakeoverDelay)
		if record, _, _ := addressrecord.Type.GetLocal(c.nodes[2], testVM); record.Epoch != 1 {
			t.Fatalf("follower has applied %+v, so the test does not cover an unapplied entry", record)
		}
		expectVerdict(t, table, 1, VerdictNoLease)
	})
}
