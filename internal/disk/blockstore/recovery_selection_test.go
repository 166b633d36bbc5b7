package blockstore

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/diskcopy"
)

// epochAfterRecovery exceeds the epoch of the first recovery of a test.
const epochAfterRecovery = 2 * RecoveryEpochGap

func (c *testCluster) surveyCopies(store *Store) diskcopy.Survey {
	return store.SurveyCopies(c.t.Context(), testDisk, membership.ListAgents(store.config.Members))
}

// selectAutomatically returns a selection without a named source, which needs an answer of hosts.
func (c *testCluster) selectAutomatically(store *Store, hosts ...hostNumber) diskcopy.Selection {
	return diskcopy.Selection{Epoch: c.surveyCopies(store).Epoch + 1, AttachedEpoch: 1, SizeBytes: testSizeBytes, RequiredHosts: c.getIDs(hosts...)}
}

// selectSource returns the selection of an operator who names host, whose holes no other replica fills.
func (c *testCluster) selectSource(store *Store, host hostNumber) diskcopy.Selection {
	c.t.Helper()
	var selection diskcopy.Selection
	c.waitUntil("the source has answered", func() bool {
		survey := c.surveyCopies(store)
		index := slices.IndexFunc(survey.Replicas, func(report diskcopy.Report) bool { return report.Host == c.hosts[host].id })
		if index >= 0 {
			source := &survey.Replicas[index]
			selection = diskcopy.Selection{
				Epoch: max(survey.Epoch, source.FenceEpoch) + RecoveryEpochGap, SizeBytes: testSizeBytes, RequiredHosts: c.getIDs(host), Source: source, IsNamed: true,
			}
		}
		return index >= 0
	})
	selection.Acknowledged = selection.GetEnd()
	return selection
}

func (c *testCluster) executeSelection(store *Store, selection diskcopy.Selection) error {
	ctx := c.newContext(2 * time.Minute)
	if err := store.CommitSelection(ctx, testDisk, selection); err != nil {
		return err
	}
	return store.RestoreReplica(ctx, testDisk, selection)
}

// recoverFromStaleReplica requires that the survey reports the replica on host as stale.
func (c *testCluster) recoverFromStaleReplica(host hostNumber) {
	c.t.Helper()
	selection := c.selectSource(c.getObserver(), host)
	if !selection.Source.IsStale {
		c.t.Fatalf("the report is %+v, expected a stale replica", selection.Source)
	}
	requireNoError(c.t, c.executeSelection(c.getObserver(), selection))
}

// requireProvenLoss requires a survey from which a plan can tell that the image on host lacks an acknowledged write.
func (c *testCluster) requireProvenLoss(host hostNumber) {
	c.t.Helper()
	end, survey := c.selectSource(c.getObserver(), host).GetEnd(), c.surveyCopies(c.getObserver())
	if !end.IsBefore(survey.Acknowledged) && !slices.ContainsFunc(survey.Replicas, func(report diskcopy.Report) bool { return end.IsBefore(report.Acknowledged) }) {
		c.t.Fatalf("the survey is %+v, expected an acknowledged write after %s", survey, end)
	}
}

func (c *testCluster) describeLatestCheckpoint() diskcopy.Report {
	reader, err := checkpoint.OpenLatestStored(c.t.Context(), c.options.bucket.OpenStore(nil), testDisk, getFetchPriority)
	requireNoError(c.t, err)
	manifest := reader.Manifest
	return diskcopy.Report{Checkpoint: manifest.Describe(reader.Name), Lineage: manifest.Lineage, Last: manifest.Stamp, Acknowledged: manifest.Stamp}
}

func (c *testCluster) recoverFromCheckpoint(store *Store, isNamed bool, requiredHosts ...hostNumber) error {
	source := c.describeLatestCheckpoint()
	return c.executeSelection(store, diskcopy.Selection{
		Epoch: source.Last.Epoch + RecoveryEpochGap, SizeBytes: testSizeBytes, RequiredHosts: c.getIDs(requiredHosts...),
		Acknowledged: source.Last, Source: &source, IsNamed: isNamed,
	})
}

func (c *testCluster) waitUntilForked(host hostNumber) {
	c.t.Helper()
	c.waitUntil("the copy is reported as forked", func() bool { return slices.Equal(c.readRecord().ForkedHosts, c.getIDs(host)) })
}

// The tail replaces one and a half extents. With a restart, host 5 may also have a part of it.
func TestOperatorRestoresFormerCopyAfterUnfinishedTailCopy(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true, linkRate: slowLinkRate}, func(t *testing.T, c *testCluster) {
			loseSourceOfTailHolder(c, testBlockCount/2)
			c.startHost(2)
			c.waitUntil("host 2 has a gap", func() bool { return !c.getStatus(2).First.IsZero() })
			if restarts {
				c.startHost(5)
			}
			c.waitUntil("host 2 has copied an extent", func() bool { return bytes.Equal(c.readLocalBlocks(2)[0].Data, makeBlock(2)) })
			c.crashHost(4)
			if restarts {
				c.hosts[2].stop() // The page cache outlasts the process.
				c.startHost(2)
			}
			c.waitUntil("the disk is lost", func() bool { return c.readRecord().Lost })
			store := c.getObserver()
			requireError(t, store.ForceRecoverDisk(c.newContext(time.Minute), testDisk), ErrDiskLost)
			c.requireProvenLoss(2)
			requireNoError(t, c.executeSelection(store, c.selectSource(store, 2)))
			if !restarts {
				c.startHost(5)
			}
			c.waitUntil("host 5 has a replica or a forked part of the tail", func() bool { return c.readRecord().HasReplica(5) || len(c.readRecord().ForkedHosts) > 0 })
			if len(c.readRecord().ForkedHosts) > 0 {
				requireNoError(t, store.DeleteFork(t.Context(), testDisk, c.hosts[5].id))
			}
			device := c.attachDisk(2, epochAfterRecovery)
			for index := range int64(testBlockCount) {
				c.requireBlock(device, index, 1)
			}
			c.waitUntilReplicasAre(2, 5)
			c.requireIdenticalReplicas(device)
		})
	}
}

// Host 2 has the disk up to its removal, and host 4 the later batches.
func TestNamedSourceTakesItsOlderBlocksFromAnotherReplica(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true, linkRate: slowLinkRate}, func(t *testing.T, c *testCluster) {
		loseLastCompleteReplica(c)
		c.crashHost(4)
		c.startHost(2)
		c.startHost(4)
		store := c.getObserver()
		selection := c.selectSource(store, 4)
		if selection.Base = c.selectSource(store, 2).Source; !selection.Base.CanFillHoles(*selection.Source) {
			t.Fatalf("%+v cannot fill the holes of %+v", selection.Base, selection.Source)
		}
		selection.Acknowledged = selection.GetEnd()
		requireNoError(t, c.executeSelection(store, selection))
		device := c.attachDisk(2, epochAfterRecovery)
		c.requireBlock(device, 0, 2)
		c.requireBlock(device, testBlockCount-1, 3)
	})
}

func TestNamedCheckpointRestoresADiskWithoutAnyReplica(t *testing.T) {
	runCheckpointCluster(t, func(t *testing.T, c *testCluster, device *Device) {
		c.writeBlock(device, 0, 3)
		c.pinCheckpoint("latest")
		c.writeBlock(device, 0, 4)
		c.crashHosts(1, 2, 3, controlHosts[1])
		c.waitUntil("the disk is lost", func() bool { return c.readRecord().Lost })
		requireNoError(t, c.recoverFromCheckpoint(c.getObserver(), true))
		device = c.attachDisk(4, epochAfterRecovery)
		for index, expected := range map[int64]uint64{0: 3, 1: 1, 5: 2} {
			c.requireBlock(device, index, expected)
		}
		c.waitUntil("three replicas are full", func() bool { return len(c.readRecord().ListFullHosts()) == 3 })
		c.startHost(1)
		c.waitUntilForked(1)
	})
}

// loseCurrentReplicasButOne leaves the outdated host 3, and isolates host 6, which has a current copy with value 2 in block 0.
func loseCurrentReplicasButOne(c *testCluster) {
	device := c.attachDisk(1, 1)
	c.fillDisk(device, 1)
	c.bypassHolders(device, 3)
	c.startHostWithFiles(6, c.copyDiskFiles(1))
	c.isolateHosts(6)
}

func TestRecoveryFailsBesideASilentRequiredHost(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 5, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		loseCurrentReplicasButOne(c)
		c.startHost(3)
		c.startHost(controlHosts[0])
		store, ctx, silent := c.getObserver(), c.newContext(5*time.Minute), c.hosts[6].id
		requireSilence := func(err error) {
			t.Helper()
			if silence, isSilent := errors.AsType[*diskcopy.SilenceError](err); !isSilent || !slices.Equal(silence.Hosts, []ids.HostID{silent}) {
				t.Fatalf("the error is %v, expected the silence of host %s", err, silent)
			}
		}
		if survey := c.surveyCopies(store); !slices.Contains(survey.SilentHosts, silent) {
			t.Errorf("the silent hosts are %v, expected %s among them", survey.SilentHosts, silent)
		}
		requireSilence(store.RebuildGroup(ctx, testDisk, c.getIDs(controlHosts[0]), nil, c.selectAutomatically(store, 3, 6)))
		requireNoError(t, store.RebuildGroup(ctx, testDisk, c.getIDs(controlHosts[0]), nil, c.selectAutomatically(store, 3)))
		requireSilence(store.ForceRecoverDisk(ctx, testDisk, c.getIDs(3, 6)...))
	})
}

// With hasWriter, the recovered disk has begun a new branch when the later copy appears.
func TestForkedCopyStaysUntilAnOperatorDeletesIt(t *testing.T) {
	for _, hasWriter := range []bool{false, true} {
		runCluster(t, clusterOptions{hostCount: 5, pinsGroups: true}, func(t *testing.T, c *testCluster) {
			loseCurrentReplicasButOne(c)
			c.startHost(3)
			c.startHost(controlHosts[0])
			store, fork := c.getObserver(), c.hosts[6].id
			selection := c.selectSource(store, 3)
			requireNoError(t, store.RebuildGroup(c.newContext(time.Minute), testDisk, c.getIDs(controlHosts[0]), nil, selection))
			requireNoError(t, c.executeSelection(store, selection))
			if hasWriter {
				c.attachDisk(3, epochAfterRecovery)
			}
			requireError(t, store.DeleteFork(t.Context(), testDisk, c.hosts[3].id), ErrNoFork)
			// Host 6 is first the only candidate for a second copy, and then redundant.
			c.network.Heal()
			time.Sleep(time.Minute)
			c.startHost(7)
			c.startHost(8)
			time.Sleep(15 * time.Minute)
			c.waitUntilReplicasAre(3, 7, 8)
			c.waitUntilForked(6)
			if block := c.readLocalBlocks(6)[0]; !bytes.Equal(block.Data, makeBlock(2)) {
				t.Fatalf("block 0 of the forked copy has the stamp %s, expected value 2", block.Stamp)
			}
			requireNoError(t, store.DeleteFork(t.Context(), testDisk, fork))
			if fileCount, forked := c.countReplicaFiles(6), c.readRecord().ForkedHosts; fileCount+len(forked) > 0 {
				t.Errorf("host 6 has %d files and the forked hosts are %v, expected none", fileCount, forked)
			}
		})
	}
}
