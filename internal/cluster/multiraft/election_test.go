package multiraft

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"evac/internal/base/ids"
)

func TestCrashedLeaderOfQuiescedGroupIsReplaced(t *testing.T) {
	t.Parallel()
	runCluster(t, 4, 1, func(c *testCluster) {
		c.createRegister(0, 1, 2)
		c.incrementRegister(3, 0)
		c.requireQuiescence()
		c.crashHost(0)
		start := time.Now()
		c.incrementRegister(3, 1)
		if elapsed := time.Since(start); elapsed > 2*time.Second {
			c.t.Errorf("failover took %v of virtual time", elapsed)
		}
		c.t.Logf("failover took %v", time.Since(start))
		c.requireQuiescence()
		c.startHost(0)
		c.waitUntilSettled(2, 0, 1, 2)
		c.requireQuiescence()
	})
}

func TestLaggingQuiescedFollowerDoesNotBlockElection(t *testing.T) {
	t.Parallel()
	for _, lagging := range []int{1, 2} {
		runCluster(t, 3, 1, func(c *testCluster) {
			c.createRegister(0, 1, 2)
			c.requireQuiescence()
			c.network.Isolate(c.hosts[lagging].id)
			c.incrementRegister(0, 0)
			time.Sleep(time.Second)
			c.network.Heal()
			c.network.Isolate(c.hosts[0].id)
			c.waitUntil(2500*time.Millisecond, "a follower leads", func() bool { return c.findLeader(1, 2) >= 0 })
			c.waitUntil(3*time.Second, "the isolated leader has stepped down", func() bool { return c.findLeader(0) < 0 })
			c.incrementRegister(lagging, 1)
		})
	}
}

func TestSplitVoteDoesNotWaitForElectionTimeout(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 1, func(c *testCluster) {
		c.createRegister(0, 1, 2)
		c.requireQuiescence()
		c.network.Isolate(c.hosts[0].id)
		c.waitUntil(3*time.Second, "a follower leads", func() bool { return c.findLeader(1, 2) >= 0 })
		time.Sleep(time.Second)
		// MsgTimeoutNow skips the pre-vote, so both become candidates of the next term at once.
		term := uint64(10)
		for _, index := range []int{1, 2} {
			node := c.getNode(index)
			node.postTask(func() {
				for _, r := range node.replicas {
					r.stepMessage(&pb.Message{Type: pb.MsgTimeoutNow.Enum(), From: new(uint64(1)), To: new(r.id), Term: new(term)})
					r.wakeReplica()
				}
			})
		}
		synctest.Wait()
		c.waitUntil((electionTicks-2)*tickInterval, "a candidate leads", func() bool { return c.findLeader(1, 2) >= 0 })
	})
}

func TestFollowerWithoutLinkToLeaderDoesNotDisruptIt(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 1, func(c *testCluster) {
		c.createRegister(0, 1, 2)
		c.requireQuiescence()
		c.network.SetBlocked(c.hosts[0].id, c.hosts[2].id, true)
		time.Sleep(20 * time.Second)
		if count := c.getNode(1).GetStats().ElectionCount + c.getNode(2).GetStats().ElectionCount; count != 0 {
			c.t.Errorf("followers won %d elections", count)
		}
		c.network.Heal()
		c.requireQuiescence()
	})
}

func TestProposalsContinueWhileLeavingHostTransfersLeadership(t *testing.T) {
	t.Parallel()
	runCluster(t, 4, 1, func(c *testCluster) {
		c.createRegister(0, 1, 2)
		c.incrementRegister(3, 0)
		c.incrementRegister(1, 1)
		c.requireQuiescence()
		var slowest time.Duration
		for value := 2; value < 50; value++ {
			if value == 10 {
				c.hosts[0].monitor.SetLeaving(true, time.Time{})
			}
			start := time.Now()
			c.incrementRegister(3, value)
			slowest = max(slowest, time.Since(start))
		}
		if c.findLeader(1, 2) < 0 || slowest > 15*time.Millisecond {
			c.t.Errorf("leader is host %d, and the slowest proposal took %v of virtual time", c.findLeader(0, 1, 2), slowest)
		}
		c.t.Logf("slowest proposal took %v", slowest)
		c.requireQuiescence()
	})
}

func TestDiskGroupFollowsLeaderOfVMGroup(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 1, func(c *testCluster) {
		diskGroup := testVM.GetGroup(ids.KindDisk)
		c.createRegister(0, 1, 2)
		c.requireSuccess(c.getNode(0).CreateGroup(c.newContext(requestTimeout), diskGroup, c.getIDs(1, 2, 0), nil))
		c.requireQuiescence()
		if info, _ := c.getNode(0).GetLocalInfo(diskGroup); !info.IsLeader {
			c.t.Errorf("disk group is %+v on the leader of the VM group", info)
		}
	})
}

func TestLeaderWithStalledDiskTransfersLeadership(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 1, func(c *testCluster) {
		c.createRegister(0, 1, 2)
		c.requireQuiescence()
		resume := make(chan struct{})
		defer close(resume)
		c.setFaultInjector(0, func(operation errorfs.Op) error {
			if isSync(operation) {
				<-resume
			}
			return nil
		})
		c.incrementRegister(1, 0)
		c.waitUntil(requestTimeout, "a follower leads", func() bool { return c.findLeader(1, 2) >= 0 })
	})
}

func TestMassWakeUpHasBoundedTraffic(t *testing.T) {
	t.Parallel()
	runCluster(t, 4, 1, func(c *testCluster) {
		const groupCount, toggleCount, maxMessagesPerToggle = 300, 3, 60
		var creations sync.WaitGroup
		for id := range ids.VMID(groupCount) {
			creations.Go(func() {
				if err := register.Create(c.newContext(requestTimeout), c.getNode(0), id, c.getIDs(0, 1, 2), 0); err != nil {
					c.t.Error(err)
				}
			})
		}
		creations.Wait()
		c.incrementRegister(3, 0)
		c.requireQuiescence()
		before, value := c.countMessages(), 1
		for range toggleCount {
			c.crashHost(2)
			for step := range 40 {
				if step == 20 {
					c.startHost(2)
				}
				start := time.Now()
				c.incrementRegister(3, value)
				if value++; time.Since(start) > 10*time.Millisecond {
					c.t.Errorf("proposal took %v of virtual time", time.Since(start))
				}
				time.Sleep(150 * time.Millisecond)
			}
		}
		c.requireQuiescence()
		count := (c.countMessages() - before) / groupCount / toggleCount
		if c.t.Logf("%d messages per group and restart", count); count > maxMessagesPerToggle {
			c.t.Errorf("limit of %d messages is exceeded", maxMessagesPerToggle)
		}
	})
}

func TestElectionFinishesAlthoughSyncsOutlastItsTimeout(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		runCluster(t, 5, seed, func(c *testCluster) {
			c.createRegister(0, 1, 2, 3, 4)
			c.incrementRegister(0, 0)
			leader := c.findLeader(0, 1, 2, 3, 4)
			c.crashHost(leader)
			for index := range c.hosts {
				// Each volume completes its syncs once per period, at its own offset.
				const period = 3 * time.Second
				offset := time.Duration(index*int(seed)) * 130 * time.Millisecond
				c.setFaultInjector(index, func(operation errorfs.Op) error {
					if now := time.Now().Add(offset); isSync(operation) {
						time.Sleep(now.Truncate(period).Add(period).Sub(now))
					}
					return nil
				})
			}
			_, err := register.Propose(c.newContext(time.Minute), c.getNode((leader+1)%5), testVM, swapCommand{1, 2})
			if !IsRejected(err) { // A repeated delivery is rejected.
				c.requireSuccess(err)
			}
		})
	}
}

// Only the leader of the disk group knows of the lost replica, and only that of the VM group would replace it.
func TestDiskGroupWithLostReplicaFollowsLeaderOfVMGroupAfterFailedTransfer(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 1, func(c *testCluster) {
		diskGroup := testVM.GetGroup(ids.KindDisk)
		c.createRegister(0, 1, 2)
		c.requireQuiescence()
		backup := c.copyDisk(2)
		c.requireSuccess(c.getNode(1).CreateGroup(c.newContext(requestTimeout), diskGroup, c.getIDs(1, 2, 0), nil))
		time.Sleep(tickInterval / 2)
		inspectReplica(c, 1, func(r *replica) bool {
			disk := r.node.replicas[diskGroup]
			disk.leadership.transferFailures[disk.storage.Config.Members[2].ID] = time.Now()
			return true
		})
		c.requireQuiescence()
		c.crashHost(2)
		c.hosts[2].fs = backup
		c.startHost(2)
		c.waitUntil(requestTimeout, "the leader of the VM group knows of the lost replica or has restored it", func() bool {
			info, _ := c.getNode(0).GetLocalInfo(diskGroup)
			_, isRestored := c.getNode(2).GetLocalInfo(diskGroup)
			return isRestored || len(info.Unverified) > 0
		})
	})
}
