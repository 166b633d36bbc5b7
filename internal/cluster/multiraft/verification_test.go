package multiraft

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	pb "go.etcd.io/raft/v3/raftpb"
)

// rollBackHost restarts a host from image.
func (c *testCluster) rollBackHost(index int, image *vfs.MemFS) {
	c.crashHost(index)
	c.hosts[index].fs = image.CrashClone(vfs.CrashCloneCfg{})
	c.startHost(index)
}

func listIndexes(count int) (indexes []int) {
	for index := range count {
		indexes = append(indexes, index)
	}
	return indexes
}

// inspectReplica returns the result of read, which runs on the event loop of a host.
func inspectReplica[T any](c *testCluster, index int, read func(*replica) T) T {
	node := c.getNode(index)
	result, err := callOnLoop(c.t.Context(), node, func(respond func(T)) { respond(read(node.replicas[testGroup])) })
	c.requireSuccess(err)
	return result
}

func TestRolledBackVoterCannotElectStaleLeader(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 1, func(c *testCluster) {
		c.createRegister(0, 1, 2)
		c.requireQuiescence()
		backup := c.copyDisk(1)
		c.network.Isolate(c.hosts[2].id)
		c.incrementRegister(0, 0)
		time.Sleep(time.Minute)
		c.crashHost(0)
		c.crashHost(1)
		c.network.Heal()
		c.hosts[1].fs = backup
		c.startHost(1)
		c.requireUnavailable(2)
		if c.getInfo(1).Settled {
			c.t.Error("unverified replica is settled")
		}
		c.startHost(0)
		c.incrementRegister(2, 1)
	})
}

func TestRolledBackVoterCatchesUpAndCurrentStoreStaysValid(t *testing.T) {
	t.Parallel()
	for _, voterCount := range []int{2, 3, 4, 5} {
		runCluster(t, voterCount, 1, func(c *testCluster) {
			voters := listIndexes(voterCount)
			c.createRegister(voters...)
			c.requireQuiescence()
			old := c.copyDisk(1)
			c.incrementRegister(0, 0)
			c.waitUntilSettled(1, voters...)
			current, configIndex := c.copyDisk(1), c.getInfo(1).ConfigIndex
			for index, image := range []*vfs.MemFS{old, current, old} {
				c.rollBackHost(1, image)
				c.waitUntilSettled(index+1, voters...)
				c.incrementRegister(1, index+1)
			}
			c.requireQuiescence()
			if info := c.getInfo(1); info.ConfigIndex != configIndex {
				c.t.Errorf("configuration is %+v, expected the one with index %d", info, configIndex)
			}
		})
	}
}

func TestRestartBesideDeadVoterNeedsFiveVoters(t *testing.T) {
	t.Parallel()
	for _, voterCount := range []int{3, 4, 5} {
		runCluster(t, voterCount, 1, func(c *testCluster) {
			c.createRegister(listIndexes(voterCount)...)
			c.incrementRegister(0, 0)
			c.crashHost(0)
			c.crashHost(1)
			c.startHost(1)
			if voterCount < 5 {
				c.requireUnavailable(2)
				return
			}
			c.waitUntilSettled(1, 1)
			// The restarted voter is now part of every quorum.
			c.crashHost(2)
			c.incrementRegister(1, 1)
		})
	}
}

func TestPowerLossWithDeadVoterAndRollbackLosesNoCommit(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		runCluster(t, 5, seed, func(c *testCluster) {
			c.createRegister(0, 1, 2, 3, 4)
			c.requireQuiescence()
			old := c.copyDisk(1)
			c.crashHost(3)
			c.crashHost(4)
			c.incrementRegister(0, 0)
			for index := range 3 {
				c.crashHost(index)
			}
			// Only host 2 still has the commit, and it starts last.
			c.rollBackHost(1, old)
			c.startHost(3)
			c.startHost(4)
			c.requireUnavailable(3)
			c.startHost(2)
			c.incrementRegister(3, 1)
			c.waitUntilSettled(2, 1, 2, 3, 4)
		})
	}
}

// Hosts 0, 1 and 2 commit an entry. Host 1 is rolled back, and is verified by hosts 2, 3 and 4, of which
// host 2 then fails. Hosts 1, 3 and 4 are a majority without the entry.
func TestVerifiedVoterThatHasNotCaughtUpElectsNoStaleLeader(t *testing.T) {
	t.Parallel()
	runCluster(t, 5, 1, func(c *testCluster) {
		c.createRegister(0, 1, 2, 3, 4)
		c.requireQuiescence()
		old := c.copyDisk(1)
		c.network.Isolate(c.hosts[3].id)
		c.network.Isolate(c.hosts[4].id)
		c.incrementRegister(0, 0)
		c.crashHost(0)
		c.crashHost(1)
		time.Sleep(time.Minute) // The connections time out with the entries that they hold.
		// Host 2 can then report, but never campaign.
		inspectReplica(c, 2, func(r *replica) bool {
			r.verified = false
			return true
		})
		c.network.Heal()
		c.rollBackHost(1, old)
		c.waitUntil(requestTimeout, "host 1 is verified", func() bool { return inspectReplica(c, 1, (*replica).isActive) })
		c.crashHost(2)
		c.requireUnavailable(3)
		if c.getInfo(1).Settled {
			c.t.Error("the rolled-back voter is settled without the committed entry")
		}
		c.startHost(2)
		c.incrementRegister(3, 1)
	})
}

// The stale voters 1, 3 and 4 are a majority of the first configuration, which hosts 5 and 6 have left
// behind together with hosts 0, 1 and 2.
func TestVoterRolledBackAcrossMembershipChangeObeysNewestConfiguration(t *testing.T) {
	t.Parallel()
	runCluster(t, 7, 1, func(c *testCluster) {
		c.createRegister(0, 1, 2, 3, 4)
		c.requireQuiescence()
		old := c.copyDisk(1)
		c.network.Isolate(c.hosts[3].id)
		c.network.Isolate(c.hosts[4].id)
		c.setMembers(0, 0, 1, 2, 5, 6)
		c.network.Isolate(c.hosts[2].id)
		c.incrementRegister(0, 0)
		for _, index := range []int{0, 1, 5, 6} {
			c.crashHost(index)
		}
		time.Sleep(time.Minute)
		c.network.Heal()
		c.rollBackHost(1, old)
		c.requireUnavailable(1)
		if inspectReplica(c, 1, (*replica).isActive) {
			c.t.Error("host 1 was verified by the voters of the first configuration")
		}
		c.startHost(5)
		c.startHost(6)
		c.incrementRegister(1, 1)
	})
}

func TestRestartedVoterAbstainsInFenceTermAndSyncsTermBeforePreVote(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 1, func(c *testCluster) {
		c.createRegister(0, 1, 2)
		c.requireQuiescence()
		for index := range c.hosts {
			c.crashHost(index)
		}
		for index := range c.hosts {
			c.startHost(index)
		}
		c.waitUntil(requestTimeout, "host 1 is verified", func() bool { return inspectReplica(c, 1, (*replica).isActive) })
		c.network.Isolate(c.hosts[1].id)
		requestVote := func(messageType pb.MessageType, term uint64) replicaRecord {
			return inspectReplica(c, 1, func(r *replica) replicaRecord {
				last := r.storage.getLastPosition()
				r.handleRaftMessage(c.hosts[0].id, &envelope{From: 1, To: r.id, message: &pb.Message{
					Type: messageType.Enum(), From: new(uint64(1)), To: new(r.id), Term: new(term), LogTerm: new(last.Term), Index: new(last.Index),
				}})
				r.processReady()
				return r.storage.replicaRecord
			})
		}
		fenceTerm := inspectReplica(c, 1, func(r *replica) uint64 { return r.abstentionTerm })
		if record := requestVote(pb.MsgVote, fenceTerm); fenceTerm <= 2 || record.Vote != 0 {
			c.t.Errorf("state is %+v after a vote request in term %d, expected no vote and a term above 2", record, fenceTerm)
		}
		if record := requestVote(pb.MsgPreVote, 100); record.Term != 99 {
			c.t.Errorf("term is %d after a pre-vote for term 100, expected 99", record.Term)
		}
	})
}

func TestVoterThatMissedCreationReportsAfterPowerLoss(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 1, func(c *testCluster) {
		c.createRegisterWithoutFirstHost()
		c.incrementRegister(1, 0)
		for index := range c.hosts {
			c.crashHost(index)
		}
		c.network.Heal()
		for index := range c.hosts {
			c.startHost(index)
		}
		c.incrementRegister(0, 1)
	})
}

// The host has no replica after the rollback and so sends nothing. It is never suspect, and the
// leader's first heartbeats after the restart are lost with the old connection.
func TestQuiescedLeaderRepairsRollbackToBeforeReplicaExisted(t *testing.T) {
	t.Parallel()
	for outage := time.Duration(0); outage < time.Second; outage += 250 * time.Millisecond {
		runCluster(t, 3, 1, func(c *testCluster) {
			c.createRegister(0, 1)
			backup := c.copyDisk(2)
			c.setMembers(0, 0, 1, 2)
			c.requireQuiescence()
			c.crashHost(2)
			time.Sleep(outage)
			c.hosts[2].fs = backup
			c.startHost(2)
			c.waitUntil(requestTimeout, "host 2 is listed", func() bool { return slices.Equal(c.getInfo(0).Unverified, c.getIDs(2)) })
			c.setMembers(0, 0, 1, 2)
			c.waitUntilSettled(0, 0, 1, 2)
		})
	}
}

// Only the log position that the former leader reports prevents the loss of the commit.
func TestCommitSurvivesPowerLossCombinedWithRollback(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		runCluster(t, 3, seed, func(c *testCluster) {
			c.createRegister(0, 1, 2)
			c.requireQuiescence()
			backup := c.copyDisk(1)
			c.crashHost(2)
			c.incrementRegister(0, 0)
			c.crashHost(0)
			c.crashHost(1)
			c.hosts[1].fs = backup
			for index := range c.hosts {
				c.startHost(index)
			}
			c.incrementRegister(2, 1)
		})
	}
}

func TestUnverifiableMemberGetsNewReplica(t *testing.T) {
	t.Parallel()
	runCluster(t, 5, 1, func(c *testCluster) {
		c.createRegister(0, 1, 2, 3, 4)
		c.incrementRegister(0, 0)
		c.crashHost(4)
		c.crashHost(3)
		c.network.SetBlocked(c.hosts[3].id, c.hosts[2].id, true)
		c.startHost(3)
		c.waitUntil(requestTimeout, "host 3 is listed", func() bool { return slices.Equal(c.getInfo(0).Unverified, c.getIDs(3)) })
		c.setMembers(0, 0, 1, 2, 3, 4)
		c.waitUntilSettled(1, 3)
		c.network.Heal()
		c.crashHost(0)
		c.incrementRegister(3, 1)
		c.requireQuiescence()
	})
}

// Host 2 gets a learner in place of its lost voter. Another target removes the learner, but cannot remove the voter.
func TestAbandonedReplacementStillReportsForItsVoter(t *testing.T) {
	t.Parallel()
	runCluster(t, 4, 1, func(c *testCluster) {
		empty := c.copyDisk(2)
		c.createRegister(0, 1, 2)
		c.requireQuiescence()
		c.crashHost(3)
		c.rollBackHost(2, empty)
		c.waitUntil(requestTimeout, "host 2 is listed", func() bool { return slices.Equal(c.getInfo(0).Unverified, c.getIDs(2)) })
		for _, target := range [][]int{{0, 1, 2, 3}, {0, 1, 3}} {
			err := c.getNode(0).SetMembers(c.newContext(5*time.Second), testGroup, c.getIDs(target...))
			if info := c.getInfo(0); err == nil || len(info.Learners) != len(target)-3 {
				c.t.Fatalf("SetMembers of %v returned %v and left %+v", target, err, info)
			}
		}
		c.replaceDisks(c.copyDisk(0), c.copyDisk(1), c.copyDisk(2))
		c.incrementRegister(0, 0)
		c.setMembers(0, 0, 1)
		c.waitUntil(requestTimeout, "host 2 has no replica", func() bool { return !c.hasReplica(2) })
	})
}

// The learner has an entry that the leader sent but did not sync, and the joint configuration that
// promotes it is not committed. The voters must not wait for a candidate with that entry.
func TestLearnerWithLongestLogDoesNotBlockElection(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 1, func(c *testCluster) {
		const syncDelay = 500 * time.Millisecond
		c.network.SetLatency(time.Millisecond, time.Millisecond)
		c.createRegister(0, 1)
		c.requireQuiescence()
		leaderIndex := c.findLeader(0, 1)
		leader := c.getNode(leaderIndex)
		delaySyncOnceLearnerExists := func(operation errorfs.Op) error {
			if info, _ := leader.GetLocalInfo(testGroup); isSync(operation) && len(info.Learners) > 0 {
				time.Sleep(syncDelay)
			}
			return nil
		}
		c.setFaultInjector(1-leaderIndex, delaySyncOnceLearnerExists)
		var requests sync.WaitGroup // The crash of the leader ends both requests.
		requests.Go(func() { _ = leader.SetMembers(c.newContext(requestTimeout), testGroup, c.getIDs(0, 1, 2)) })
		c.waitUntil(requestTimeout, "the learner has the joint configuration", func() bool { return slices.ContainsFunc(c.getReport(2).Pending, configuration.isJoint) })
		time.Sleep(10 * time.Millisecond)
		c.setFaultInjector(leaderIndex, delaySyncOnceLearnerExists)
		jointPosition := c.getReport(2).Last
		requests.Go(func() { _, _ = register.Propose(c.newContext(requestTimeout), leader, testVM, swapCommand{0, -1}) })
		c.waitUntil(syncDelay/2, "the learner has the next entry", func() bool { return jointPosition.isBefore(c.getReport(2).Last) })
		time.Sleep(10 * time.Millisecond)
		var crashes sync.WaitGroup
		for index := range c.hosts {
			crashes.Go(func() { c.crashHost(index) })
		}
		crashes.Wait()
		requests.Wait()
		for index := range c.hosts {
			c.setFaultInjector(index, nil)
			c.startHost(index)
		}
		c.incrementRegister(0, 0)
	})
}

func (c *testCluster) getReport(index int) report {
	node := c.getNode(index)
	created, err := callOnLoop(c.t.Context(), node, func(respond func(report)) { respond(node.createReport(testGroup, 0)) })
	c.requireSuccess(err)
	return created
}
