package multiraft

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"evac/internal/base/ids"
	"evac/internal/format/version"
)

// tableMachine executes commands of the form "put KEY", "delete KEY", "reject KEY" and "panic KEY".
type tableMachine struct{}

func (tableMachine) Apply(state *State, command []byte) ([]byte, error) {
	verb, key, _ := strings.Cut(string(command), " ")
	state.Put(key, nil)
	switch verb {
	case "delete":
		state.Delete(key)
	case "reject":
		return nil, errMismatch
	case "panic":
		panic(key)
	}
	return nil, nil
}

func (tableMachine) GetRequiredVersion([]byte) (version.Number, error) { return version.V2, nil }

func (tableMachine) Query(state *State, prefix []byte) (keys []byte, err error) {
	state.Scan(string(prefix), func(key string, _ []byte) bool {
		keys = append(keys, key+";"...)
		return true
	})
	return keys, nil
}

func TestGroupsOfEverySizeCommitAndQuiesce(t *testing.T) {
	t.Parallel()
	for _, indexes := range [][]int{{0}, {1, 0}, {2, 0, 1}, {0, 1, 2, 3, 4}} {
		t.Run(fmt.Sprint(len(indexes)), func(t *testing.T) {
			runCluster(t, 6, 1, func(c *testCluster) {
				c.createRegister(indexes...)
				c.incrementRegister(5, 0)
				c.createRegister(indexes...)
				value, err := register.Propose(c.newContext(time.Second), c.getNode(5), testVM, swapCommand{8, 9})
				if value != 1 || !IsRejected(err) || !errors.Is(err, errMismatch) {
					c.t.Fatalf("rejected swap returned %d, %v", value, err)
				}
				c.waitUntilSettled(1, indexes...)
				c.requireQuiescence()
				info, err := c.getNode(5).GetGroupInfo(c.newContext(time.Second), testGroup)
				if err != nil || info.Leader != c.hosts[indexes[0]].id || !isSameHostSet(info.Voters, c.getIDs(indexes...)) {
					c.t.Fatalf("GetGroupInfo returned %+v, %v", info, err)
				}
				c.requireQuiescence()
			})
		})
	}
}

func TestProposalTakesOneRoundTripAndOneSync(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 1, func(c *testCluster) {
		const latency, syncDuration = 5 * time.Millisecond, 3 * time.Millisecond
		c.network.SetLatency(latency, latency)
		c.createRegister(0, 1, 2)
		c.requireQuiescence()
		for index := range c.hosts {
			c.setFaultInjector(index, func(operation errorfs.Op) error {
				if isSync(operation) {
					time.Sleep(syncDuration)
				}
				return nil
			})
		}
		start := time.Now()
		c.incrementRegister(0, 0)
		if elapsed := time.Since(start); elapsed != 2*latency+syncDuration {
			c.t.Errorf("proposal took %v of virtual time, expected %v", elapsed, 2*latency+syncDuration)
		}
		time.Sleep(latency + time.Microsecond)
		if value, info, _ := register.GetLocal(c.getNode(2), testVM); value != 1 || !info.Settled {
			c.t.Errorf("follower has value %d and %+v one latency after the commit", value, info)
		}
	})
}

func TestSettledIsFalseBeforeAppendIsAcknowledged(t *testing.T) {
	t.Parallel()
	runCluster(t, 2, 1, func(c *testCluster) {
		c.createRegister(0, 1)
		c.requireQuiescence()
		var notifiedCount atomic.Int32
		for index := range c.hosts {
			node := c.getNode(index)
			defer node.OnChange(ids.KindVM, func(ids.GroupID) {
				if _, info, _ := register.GetLocal(node, testVM); !info.Settled {
					notifiedCount.Add(1)
				}
			})()
		}
		c.incrementRegister(0, 0)
		if notifiedCount.Load() != 2 {
			c.t.Errorf("%d replicas were unsettled before the commit, expected 2", notifiedCount.Load())
		}
	})
}

func TestBootstrappedGroupGrowsAndKeepsStateAcrossRestarts(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 1, func(c *testCluster) {
		group := ids.GroupID{Kind: ids.KindCatalog}
		c.crashHost(0)
		c.requireSuccess(Bootstrap(c.hosts[0].fs, testDirectory, c.network.GetAuthority().GetClusterID(), []ids.GroupID{group}))
		c.startHost(0)
		for _, command := range []string{"put a2", "put b", "put a1", "put a3", "reject a4", "panic a5", "delete a3"} {
			_, err := c.getNode(1).Propose(c.newContext(requestTimeout), group, []byte(command))
			if expected := strings.HasPrefix(command, "reject") || strings.HasPrefix(command, "panic"); IsRejected(err) != expected {
				c.t.Fatalf("command %q returned %v", command, err)
			}
		}
		for _, voters := range [][]int{{0}, {0, 1}, {2, 1, 0}, {2}} {
			c.requireSuccess(c.getNode(1).SetMembers(c.newContext(requestTimeout), group, c.getIDs(voters...)))
			for index := range c.hosts {
				c.crashHost(index)
			}
			for index := range c.hosts {
				c.startHost(index)
			}
			if keys, err := c.getNode(1).Query(c.newContext(requestTimeout), group, []byte("a")); string(keys) != "a1;a2;" {
				c.t.Fatalf("query with voters %v returned %q, %v", voters, keys, err)
			}
		}
	})
}

func TestDestroyedGroupStaysDestroyed(t *testing.T) {
	t.Parallel()
	runCluster(t, 4, 1, func(c *testCluster) {
		c.createRegister(0, 1, 2)
		c.crashHost(2)
		for range 2 {
			c.requireSuccess(c.getNode(3).DestroyGroup(c.newContext(requestTimeout), testGroup))
		}
		time.Sleep(10 * time.Second)
		c.crashHost(0)
		c.startHost(0)
		c.startHost(2)
		c.waitUntil(5*time.Second, "replicas are deleted", func() bool { return !c.hasReplica(0) && !c.hasReplica(1) && !c.hasReplica(2) })
		_, readErr := register.Read(c.newContext(requestTimeout), c.getNode(3), testVM)
		createErr := register.Create(c.newContext(requestTimeout), c.getNode(3), testVM, c.getIDs(0, 1, 2), 0)
		_, unknownErr := register.Read(c.newContext(requestTimeout), c.getNode(3), testVM+1)
		if !errors.Is(readErr, ErrGroupNotFound) || !errors.Is(createErr, ErrGroupNotFound) || !errors.Is(unknownErr, ErrGroupUnknown) {
			c.t.Errorf("read: %v; create: %v; read of an unknown group: %v", readErr, createErr, unknownErr)
		}
		c.requireQuiescence()
	})
}

func TestPurgeOfOneReplicaReachesQuiescedGroup(t *testing.T) {
	t.Parallel()
	for index := range 3 {
		runCluster(t, 3, 1, func(c *testCluster) {
			c.createRegister(0, 1, 2)
			c.requireQuiescence()
			c.requireSuccess(c.getNode(index).PurgeGroup(c.newContext(requestTimeout), testGroup, nil))
			c.waitUntil(requestTimeout, "replicas are deleted", func() bool { return !c.hasReplica(0) && !c.hasReplica(1) && !c.hasReplica(2) })
		})
	}
}

// createRegisterWithoutFirstHost isolates host 0 after it has reported its boot, and before the
// request to create its replica arrives.
func (c *testCluster) createRegisterWithoutFirstHost() {
	c.t.Helper()
	const latency = 10 * time.Millisecond
	c.network.SetLatency(latency, latency)
	var isolation sync.Once
	defer c.getNode(1).OnChange(ids.KindVM, func(ids.GroupID) { isolation.Do(func() { c.network.Isolate(c.hosts[0].id) }) })()
	c.requireSuccess(register.Create(c.newContext(requestTimeout), c.getNode(1), testVM, c.getIDs(0, 1, 2), 0))
	if c.hasReplica(0) {
		c.t.Fatal("host 0 has a replica, expected it to miss the creation")
	}
}

func TestCreationNeedsOneAnswerFromEveryHost(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 1, func(c *testCluster) {
		c.crashHost(0)
		err := register.Create(c.newContext(requestTimeout), c.getNode(1), testVM, c.getIDs(0, 1, 2), 0)
		if !errors.Is(err, context.DeadlineExceeded) || c.hasReplica(1) || c.hasReplica(2) {
			c.t.Errorf("creation returned %v, expected a timeout and no replicas\n%s", err, c.describeGroup())
		}
	})
}

func TestMemberThatMissedCreationRestoresQuorumAfterLossOfVoter(t *testing.T) {
	t.Parallel()
	for _, lostIndex := range []int{1, 2} {
		runCluster(t, 3, 1, func(c *testCluster) {
			c.createRegisterWithoutFirstHost()
			c.incrementRegister(1, 0)
			c.crashHost(lostIndex)
			time.Sleep(time.Minute) // The connections to host 0 time out with the messages that they hold.
			c.network.Heal()
			c.incrementRegister(0, 1)
		})
	}
}

func TestMemberThatMissedCreationJoins(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 1, func(c *testCluster) {
		c.createRegisterWithoutFirstHost()
		c.crashHost(0)
		c.network.Heal()
		c.incrementRegister(1, 0)
		c.requireQuiescence()
		c.startHost(0)
		c.waitUntilSettled(1, 0, 1, 2)
	})
}

func TestStorageErrorFailsNode(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 1, func(c *testCluster) {
		c.createRegister(0, 1, 2)
		c.waitUntilSettled(0, 0, 1, 2)
		c.setFaultInjector(0, func(operation errorfs.Op) error {
			if isSync(operation) {
				return errorfs.ErrInjected
			}
			return nil
		})
		c.incrementRegister(1, 0)
		if err := c.getNode(0).Err(); err == nil || c.getInfo(0).Settled {
			c.t.Errorf("host with a failed disk has error %v and %+v", err, c.getInfo(0))
		}
	})
}
