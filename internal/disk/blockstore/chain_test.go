package blockstore

import (
	"slices"
	"testing"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/placement/copyrank"
	"evac/internal/disk/replicastore"
)

func (c *testCluster) getTestReplica(host hostNumber) *replicastore.Replica {
	c.t.Helper()
	replica, err := c.hosts[host].store.engine.GetReplica(testDisk)
	requireNoError(c.t, err)
	return replica
}

// After the copy, a takeover reaches only the target. The sources may have a batch that it has discarded.
func TestPromotionRequiresSourceOnLocalChain(t *testing.T) {
	for _, expected := range []error{nil, replicastore.ErrDiverged} {
		runCluster(t, clusterOptions{hostCount: 2, pinsGroups: true}, func(t *testing.T, c *testCluster) {
			device := c.attachDisk(1, 1)
			c.fillDisk(device, 1)
			c.startHost(3)
			store := c.hosts[3].store
			store.incomingCopies.TryAcquire(t.Context(), copyrank.First, 0) // A last copy delays the worker's own attempt.
			c.waitUntil("host 3 is in the set", func() bool { return c.readRecord().HasReplica(3) })
			record, err := store.readRecord(t.Context(), testDisk)
			requireNoError(t, err)
			attempt := &rebuildAttempt{worker: store.getWorker(testDisk), replica: c.getTestReplica(3), plan: store.planRebuildOn(record, store.host, false)}
			attempt.selectSources(t.Context(), record)
			generation, err := attempt.runPass(t.Context())
			requireNoError(t, err)
			_, head := device.getState()
			stamps := map[hostNumber]diskrecord.Stamp{3: {Epoch: 2}}
			if expected != nil {
				stamps[1], stamps[2] = replicastore.GetNextStamp(head), replicastore.GetNextStamp(head)
			}
			for host, stamp := range stamps {
				batch := replicastore.Batch{Stamp: stamp, Previous: head, Acknowledged: head}
				requireNoError(t, c.getTestReplica(host).WriteBatch(t.Context(), record.GetVersion(), batch, false))
			}
			requireError(t, attempt.promoteReplica(t.Context(), generation), expected)
			if isPromoted := slices.Contains(c.readRecord().ListCompleteHosts(), 3); isPromoted != (expected == nil) {
				t.Fatalf("record is %+v after a promotion with error %v", c.readRecord(), expected)
			}
		})
	}
}

// A paused controller has prepared host 3 before another one added and removed it. Without a new
// preparation, the replica would still count as one that has every batch since its creation.
func TestDelayedAdditionSkipsHostThatWasRemovedSinceItsPreparation(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 2, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		oldRecord, _ := c.attachDisk(1, 1).getState()
		c.startHost(3)
		c.waitUntilReplicasAre(1, 2, 3)
		c.network.Isolate(c.hosts[3].id)
		c.waitUntilReplicasAre(1, 2)
		record := newController(c.getObserver(), testDisk).commitAdditions(t.Context(), oldRecord.GetVersion(), oldRecord, c.getIDs(3), diskrecord.TargetReplicaCount)
		if record.HasReplica(c.hosts[3].id) {
			t.Fatalf("record is %+v, expected no replica on host 3", record)
		}
	})
}

// The replica may have been rolled back since it confirmed the second batch. The first one would verify it.
func TestRepeatedBatchInvalidatesConfirmationsOfLaterBatches(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 1, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(1, 1)
		record, head := device.getState()
		batches := newPipeline(device)
		batches.acknowledged, batches.sent = head, head
		startRound := func() *round {
			r := batches.startRound(replicastore.Batch{Stamp: replicastore.GetNextStamp(batches.sent), Previous: batches.sent})
			r.getDelivery(record.Replicas[0]).version = record.GetVersion()
			return r
		}
		first, second := startRound(), startRound()
		second.getDelivery(record.Replicas[0]).isAcknowledged = true
		if first.sendRequests(record); second.sendRequests(record) {
			t.Fatal("the second batch counts as delivered after the first one was repeated")
		}
	})
}
