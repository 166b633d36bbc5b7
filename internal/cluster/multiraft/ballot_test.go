package multiraft

import (
	"math"
	"testing"
	"time"

	"evac/internal/format/wire"
)

// deliverFenceRequest gives each of recipients the last round of the verification of a boot of host 1.
func (c *testCluster) deliverFenceRequest(boot bootID, recipients ...int) {
	term := inspectReplica(c, recipients[0], func(r *replica) uint64 { return r.storage.replicaRecord.Term })
	c.deliverBallot(ballot{ReplicaID: 2, Term: term + 1, Origin: boot}, term+1, recipients...)
}

// deliverBallot gives each of recipients a request of host 1 to sync term.
func (c *testCluster) deliverBallot(sent ballot, term uint64, recipients ...int) {
	for _, index := range recipients {
		node := c.getNode(index)
		node.receiveBatch(c.hosts[1].id, wire.Encode(messageBatch{Version: protocolVersion, Cluster: node.cluster, Boot: sent.Origin, Envelopes: []envelope{
			{Kind: kindVerify, Group: testGroup, From: 2, Payload: wire.Encode(verifyRequest{Term: term}), Ballots: ballotTable{sent}},
		}}))
	}
}

// The leader may have counted acknowledgements of the displaced origin towards entries that are not committed yet.
func TestLeaderStepsDownForBallot(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 1, func(c *testCluster) {
		c.createRegister(0, 1, 2)
		c.requireQuiescence()
		c.network.Isolate(c.hosts[1].id)
		c.network.Isolate(c.hosts[2].id)
		before := c.getInfo(0)
		c.deliverBallot(ballot{ReplicaID: 2, Term: 2, Origin: 1}, 0, 0)
		time.Sleep(time.Millisecond)
		if after := c.getInfo(0); !before.IsLeader || after.IsLeader || after.OriginDigest == before.OriginDigest {
			t.Errorf("the ballot has changed %+v to %+v, expected a follower with another OriginDigest", before, after)
		}
	})
}

// The copy may have acknowledged entries, so the original is in the position of a rolled-back voter.
func TestProcessDoesNotVoteAfterCopyOfItsStoreWasVerified(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 1, func(c *testCluster) {
		c.createRegister(0, 1, 2)
		c.requireQuiescence()
		original := c.getNode(1)
		c.network.Isolate(c.hosts[1].id)
		c.deliverFenceRequest(original.boot+1, 0, 2)
		time.Sleep(time.Minute)
		c.crashHost(0)
		c.network.Heal()
		c.requireUnavailable(2)
		c.waitUntil(requestTimeout, "the original has stopped", func() bool { return original.Err() != nil })
		c.crashHost(1)
		c.startHost(1)
		c.startHost(0)
		c.incrementRegister(1, 0)
		c.waitUntilSettled(1, 0, 1, 2)
	})
}

func TestDelayedVerificationOfEarlierBootDoesNotStopHost(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 1, func(c *testCluster) {
		c.createRegister(0, 1, 2)
		c.requireQuiescence()
		c.network.Isolate(c.hosts[1].id)
		c.crashHost(1)
		c.startHost(1)
		earlier := ballot{ReplicaID: 2, BootCount: 2, Origin: math.MaxUint64}
		c.crashHost(1)
		c.network.Heal()
		c.startHost(1)
		c.waitUntilSettled(0, 0, 1, 2)
		earlier.Term = inspectReplica(c, 1, func(r *replica) uint64 { return r.storage.Ballots.getBallot(r.id).Term })
		c.deliverBallot(earlier, earlier.Term, 0, 2)
		time.Sleep(time.Minute)
		c.crashHost(0)
		c.incrementRegister(1, 0)
		c.requireSuccess(c.getNode(1).Err())
	})
}

// The copy and host 0 have a majority of their own, so the original and host 2 must not get one.
func TestDisplacementOutlastsRestartOfItsWitness(t *testing.T) {
	t.Parallel()
	for name, stopWitness := range map[string]func(*testCluster, int){"kill": (*testCluster).killProcess, "reboot": (*testCluster).crashHost} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, 1, func(c *testCluster) {
				c.createRegister(0, 1, 2)
				c.requireQuiescence()
				original := c.getNode(1)
				c.network.Isolate(c.hosts[1].id)
				c.deliverFenceRequest(original.boot+1, 0, 2)
				time.Sleep(time.Minute)
				stopWitness(c, 2)
				c.startHost(2)
				time.Sleep(time.Minute)
				c.crashHost(0)
				c.network.Heal()
				c.requireUnavailable(2)
				c.waitUntil(requestTimeout, "the original has stopped", func() bool { return original.Err() != nil })
			})
		})
	}
}
