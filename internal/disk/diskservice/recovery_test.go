package diskservice

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/durable"
	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/recovery"
	"evac/internal/disk/coverage"
	"evac/internal/disk/diskclient"
	"evac/internal/disk/diskcopy"
	"evac/internal/disk/diskprotocol"
	"evac/internal/disk/replicastore"
)

// recoveryCluster drives the disk's part of a forced recovery with the real plan.
type recoveryCluster struct {
	*testCluster
	// epoch is the highest that a writer or a recovery has had.
	epoch ids.Epoch
}

func runRecoveryCluster(t *testing.T, options clusterOptions, test func(*recoveryCluster)) {
	runCluster(t, options, func(c *testCluster) { test(&recoveryCluster{testCluster: c}) })
}

func (c *recoveryCluster) attachNextWriter(host *testHost) *diskclient.Device {
	c.Helper()
	c.epoch++
	return c.attachDisk(host, c.epoch)
}

func (c *recoveryCluster) listRunningHosts() []*testHost {
	return slices.DeleteFunc(slices.Concat(c.hosts, c.controlHosts), func(host *testHost) bool { return host.stop == nil })
}

func (c *recoveryCluster) crashHosts(hosts ...*testHost) {
	for _, host := range hosts {
		c.network.Crash(host.id)
		c.members.SetAlive(host.id, false)
	}
	for _, host := range hosts {
		c.crashHost(host)
	}
}

func (c *recoveryCluster) startHosts(hosts ...*testHost) {
	for _, host := range hosts {
		if host.stop == nil {
			c.startHost(host)
			c.members.SetAlive(host.id, true)
		}
	}
}

// planRecovery takes the hosts that an operator names as the source.
func (c *recoveryCluster) planRecovery(ctx context.Context, operator *testHost, sources ...*testHost) recovery.Plan {
	agents := listIDs(c.listRunningHosts()...)
	operator.service.SurveyCopies(ctx, testDisk, agents) // It replaces the connections to restarted hosts, as the collection does.
	evidence := &recovery.Evidence{
		Record:    vmrecord.Record{ID: testDisk, BootID: 1, LastEpoch: c.epoch, Spec: vmrecord.Spec{Name: "vm", DiskBytes: testSizeBytes}},
		NeedsDisk: true, LiveAgents: agents, Disk: operator.service.SurveyCopies(ctx, testDisk, agents),
	}
	if _, err := operator.service.node.ReadRecord(ctx, testDisk); err != nil {
		evidence.UnavailableGroups = []ids.GroupKind{ids.KindDisk}
	}
	request := recovery.Request{IsForOneVM: true}
	for _, source := range sources {
		request.Sources = append(request.Sources, source.id.String())
	}
	plan := recovery.ComputePlan(evidence, request)
	if len(plan.SalvageHosts) > 0 {
		operator.service.SalvageCopies(ctx, testDisk, plan.SalvageHosts, testSizeBytes)
		evidence.Disk, evidence.IsSalvaged = operator.service.SurveyCopies(ctx, testDisk, agents), true
		plan = recovery.ComputePlan(evidence, request)
	}
	c.epoch = max(c.epoch, plan.Epoch)
	return plan
}

func applyPlan(ctx context.Context, service *Service, agents []ids.HostID, plan recovery.Plan) (err error) {
	if plan.Disk == nil {
		return plan.Err
	}
	if len(plan.Groups) > 0 {
		err = service.RebuildGroup(ctx, testDisk, agents, plan.Voters, *plan.Disk)
	}
	if err == nil {
		err = service.CommitSelection(ctx, testDisk, *plan.Disk)
	}
	if err == nil && plan.Err == nil {
		err = service.RestoreReplica(ctx, testDisk, *plan.Disk)
	}
	return errors.Join(plan.Err, err)
}

func (c *recoveryCluster) recoverDisk(sources ...*testHost) (recovery.Plan, error) {
	ctx, operator := c.newContext(), c.controlHosts[0]
	plan := c.planRecovery(ctx, operator, sources...)
	return plan, applyPlan(ctx, operator.service, listIDs(c.listRunningHosts()...), plan)
}

func (c *recoveryCluster) requireRecovery(sources ...*testHost) recovery.Plan {
	c.Helper()
	plan, err := c.recoverDisk(sources...)
	c.requireSuccess(err)
	return plan
}

// writeCommittedBlock returns once the members have applied the write.
func (c *recoveryCluster) writeCommittedBlock(device *diskclient.Device, index int64, value uint64) {
	c.Helper()
	c.writeBlock(device, index, value)
	time.Sleep(3 * time.Second)
}

func (c *recoveryCluster) requireBlocks(device *diskclient.Device, expected ...uint64) {
	c.Helper()
	for index, value := range expected {
		c.requireBlock(device, int64(index), value)
	}
}

// readLocalValues returns the values of the first count blocks on host, whether or not it can prove them.
func (c *recoveryCluster) readLocalValues(host *testHost, count int64) (values []uint64) {
	c.Helper()
	local, err := host.service.GetEngine().GetCopy(testDisk)
	c.requireSuccess(err)
	for first := int64(0); first < count; first += replicastore.ExtentBlockCount {
		blocks, err := local.ReadBlocks(diskrecord.Stamp{}, first, min(count-first, replicastore.ExtentBlockCount))
		c.requireSuccess(err)
		for _, block := range blocks {
			values = append(values, binary.LittleEndian.Uint64(append(block.Data, make([]byte, 8)...)))
		}
	}
	return values
}

// leaveOutdatedSurvivor leaves only host 0 running, which has the values 1, 0 and has missed a write of 2 to block 1.
func (c *recoveryCluster) leaveOutdatedSurvivor() {
	device := c.attachNextWriter(c.controlHosts[1])
	c.writeCommittedBlock(device, 0, 1)
	c.crashHosts(c.hosts[0])
	c.writeCommittedBlock(device, 1, 2)
	c.crashHosts(c.hosts...)
	device.Close()
	c.startHosts(c.hosts[0])
}

func TestForkedCopyIsNeitherMergedNorDeletedUntilAnOperatorDeletesIt(t *testing.T) {
	runRecoveryCluster(t, clusterOptions{hostCount: 3}, func(c *recoveryCluster) {
		c.leaveOutdatedSurvivor()
		_, err := c.recoverDisk()
		c.requireErrorClass(err, recovery.ErrNoSource)
		if plan := c.requireRecovery(c.hosts[0]); len(plan.Losses) == 0 {
			c.Errorf("the plan %+v reports no loss", plan)
		}
		device := c.attachNextWriter(c.hosts[0])
		c.writeCommittedBlock(device, 0, 3)
		forks := c.hosts[1:]
		c.startHosts(forks...)
		c.waitUntilRecord("both forks are reported", func(record diskrecord.Record) bool { return len(record.ForkedHosts) == 2 })
		time.Sleep(2 * time.Minute)
		c.requireBlocks(device, 3, 0)
		for _, fork := range forks {
			if values := c.readLocalValues(fork, 2); !slices.Equal(values, []uint64{1, 2}) || c.readRecord().HasReplica(fork.id) {
				c.Fatalf("the fork on %s has the values %v, and the record is %+v", fork.name, values, c.readRecord())
			}
		}
		operator := c.controlHosts[0].service
		c.requireErrorClass(operator.DeleteFork(c.newContext(), testDisk, c.hosts[0].id), diskprotocol.ErrNoFork)
		c.crashHosts(c.hosts[0])
		c.requireErrorClass(operator.DeleteFork(c.newContext(), testDisk, forks[0].id), diskprotocol.ErrNoFork)
		c.startHosts(c.hosts[0])
		time.Sleep(time.Minute)
		for _, fork := range forks {
			c.requireSuccess(operator.DeleteFork(c.newContext(), testDisk, fork.id))
		}
		c.waitUntilReplicasAre(c.hosts...)
		c.crashHosts(c.hosts[0])
		c.requireBlocks(c.attachNextWriter(c.hosts[1]), 3, 0)
	})
}

func TestListedHostThatReturnsWithAForkSuppliesNoBlock(t *testing.T) {
	runRecoveryCluster(t, clusterOptions{hostCount: 3}, func(c *recoveryCluster) {
		c.leaveOutdatedSurvivor()
		forkedFiles := c.hosts[1].diskFS
		c.hosts[1].diskFS, c.hosts[2].diskFS = newDiskVolume(), newDiskVolume()
		c.requireRecovery(c.hosts[0])
		c.startHosts(c.hosts...)
		device := c.attachNextWriter(c.hosts[0])
		c.waitUntilReplicasAre(c.hosts...)
		c.crashHosts(c.hosts[1])
		c.hosts[1].diskFS = forkedFiles
		c.startHosts(c.hosts[1])
		c.writeCommittedBlock(device, 2, 3)
		c.waitUntilRecord("the fork has left the record", func(record diskrecord.Record) bool {
			return slices.Contains(record.ForkedHosts, c.hosts[1].id) && !record.HasReplica(c.hosts[1].id)
		})
		c.requireBlocks(c.attachNextWriter(c.hosts[1]), 1, 0, 3)
		if values := c.readLocalValues(c.hosts[1], 3); !slices.Equal(values, []uint64{1, 2, 0}) {
			c.Errorf("the fork has the values %v, expected 1, 2, 0", values)
		}
	})
}

// storeCopy gives host a copy with the given entries of one writer, each of which writes its number to one block.
func (c *recoveryCluster) storeCopy(host *testHost, blockIndexes []int64, entryNumbers ...int) {
	local, err := host.service.GetEngine().CreateCopy(c.newContext(), testDisk, testSizeBytes)
	c.requireSuccess(err)
	host.service.TrackReplica(testDisk)
	writer, stamps := diskrecord.Writer{Epoch: 1, AttachCount: 1}, []diskrecord.Stamp{{}}
	for range blockIndexes {
		stamps = append(stamps, writer.GetStampAfter(stamps[len(stamps)-1]))
	}
	for _, number := range entryNumbers {
		stamp := stamps[number]
		block := replicastore.Block{Index: blockIndexes[number-1], Stamp: stamp, Data: makeBlock(uint64(number))}
		c.requireSuccess(local.Append(c.newContext(), writer, stamp, replicastore.LogEntry{Stamp: stamp, Previous: stamps[number-1], Blocks: []replicastore.Block{block}}))
	}
}

func TestRecoveryMergesAnyNumberOfCopies(t *testing.T) {
	runRecoveryCluster(t, clusterOptions{hostCount: 7}, func(c *recoveryCluster) {
		c.crashHosts(slices.Concat(c.controlHosts[1:], c.hosts[:3])...) // No record lists the copies, so they do not fill each other.
		blockIndexes := []int64{0, 1, 2, 3, 0}
		for index, entryNumbers := range [][]int{{1}, {2, 4}, {5}, {3}} {
			c.storeCopy(c.hosts[3+index], blockIndexes, entryNumbers...)
		}
		if plan := c.requireRecovery(c.hosts[5]); !plan.Disk.Merge.IsExact() || len(plan.Losses) != 1 || !strings.Contains(plan.Losses[0], "may have been") {
			c.Errorf("the plan has the merge %+v and the losses %q, expected only that no record proves it current", plan.Disk.Merge, plan.Losses)
		}
		c.requireBlocks(c.attachNextWriter(c.hosts[3]), 5, 2, 3, 4)
	})
}

func TestLostHistoryYieldsTheExactCopyOrTheNewestValues(t *testing.T) {
	for name, test := range map[string]struct {
		sourceIndex int
		expected    []uint64
	}{"exact copy": {0, []uint64{1, 2, 0, 0}}, "newest values": {5, []uint64{5, 2, 0, 4}}} {
		t.Run(name, func(t *testing.T) {
			runRecoveryCluster(t, clusterOptions{hostCount: 6}, func(c *recoveryCluster) {
				c.crashHosts(c.controlHosts[1:]...)
				late, blockIndexes := c.hosts[3], []int64{0, 1, 2, 3, 0}
				// Only the first of these hosts is listed, so that they do not fill each other before the recovery.
				c.crashHosts(c.hosts[1:3]...)
				for index, entryNumbers := range map[int][]int{0: {1, 2}, 4: {4}, 5: {5}, 3: {1, 2, 3}} {
					c.storeCopy(c.hosts[index], blockIndexes, entryNumbers...)
				}
				c.crashHosts(late)
				if _, err := c.recoverDisk(); !errors.Is(err, recovery.ErrNoSource) || !strings.Contains(err.Error(), "its best copy, "+c.hosts[0].id.String()) {
					c.Fatalf("the recovery returned %v, expected ErrNoSource and the exact copy as the best one", err)
				}
				plan := c.requireRecovery(c.hosts[test.sourceIndex])
				if isDeclared := strings.Contains(strings.Join(plan.Losses, ""), "no crash-consistent image"); isDeclared != (test.sourceIndex != 0) {
					c.Errorf("the plan reports the losses %q", plan.Losses)
				}
				c.requireBlocks(c.attachNextWriter(c.hosts[0]), test.expected...)
				c.startHosts(c.hosts...)
				c.waitUntilRecord("the disk is at full strength, and the lost write is kept", func(record diskrecord.Record) bool {
					return len(record.ListCompleteHosts()) == 3 && slices.Contains(record.ForkedHosts, late.id)
				})
				for _, host := range c.hosts {
					if c.readRecord().HasReplica(host.id) && !slices.Equal(c.readLocalValues(host, 4), test.expected) {
						c.Errorf("%s has the values %v, expected %v", host.name, c.readLocalValues(host, 4), test.expected)
					}
				}
			})
		})
	}
}

func TestRecoveryKeepsTheWritesOfAWriterWhoseGroupHasNoMajority(t *testing.T) {
	runRecoveryCluster(t, clusterOptions{hostCount: 3}, func(c *recoveryCluster) {
		device, acknowledged, stopped := c.attachNextWriter(c.hosts[0]), uint64(0), make(chan struct{})
		c.crashHosts(c.controlHosts[1:]...)
		go func() {
			defer close(stopped)
			for device.WriteAt(c.newContext(), makeBlock(acknowledged+1), 0) == nil {
				acknowledged++
				time.Sleep(20 * time.Millisecond)
			}
		}()
		c.requireRecovery()
		<-stopped
		data := make([]byte, blockSize)
		c.requireSuccess(c.attachNextWriter(c.hosts[1]).ReadAt(c.newContext(), data, 0))
		if value, record := binary.LittleEndian.Uint64(data), c.readRecord(); acknowledged == 0 || value < acknowledged || len(record.Replicas) != 3 || len(record.ForkedHosts) > 0 {
			c.Errorf("the value is %d after %d acknowledged writes, and the record is %+v", value, acknowledged, record)
		}
	})
}

func TestWriterContinuesAfterARecoveryThatFindsAMajority(t *testing.T) {
	runRecoveryCluster(t, clusterOptions{hostCount: 3}, func(c *recoveryCluster) {
		device, operator := c.attachNextWriter(c.hosts[0]), c.controlHosts[0]
		c.writeBlock(device, 0, 1)
		plan := c.planRecovery(c.newContext(), operator)
		if err := operator.service.RebuildGroup(c.newContext(), testDisk, listIDs(c.listRunningHosts()...), nil, *plan.Disk); err == nil {
			c.Fatal("a group with a majority was rebuilt")
		}
		if duration := c.writeBlock(device, 1, 2); duration > 5*time.Second {
			c.Errorf("the write took %s, so the seal was not released", duration)
		}
		c.requireBlocks(device, 1, 2)
	})
}

func TestRecoveryChangesNothingBesideASilentRequiredHost(t *testing.T) {
	runRecoveryCluster(t, clusterOptions{hostCount: 3}, func(c *recoveryCluster) {
		c.leaveOutdatedSurvivor()
		c.startHosts(c.hosts[1])
		operator := c.controlHosts[0]
		plan := c.planRecovery(c.newContext(), operator)
		c.crashHosts(c.hosts[1])
		silence, _ := errors.AsType[*diskcopy.SilenceError](applyPlan(c.newContext(), operator.service, nil, plan))
		if silence == nil || !slices.Equal(silence.Hosts, listIDs(c.hosts[1])) || c.readRecord().Recovery.Epoch != 0 {
			c.Errorf("the silence is %v, and the record %+v", silence, c.readRecord())
		}
	})
}

func TestUndecidedDiskServesNothingUntilTwoReplicasReturn(t *testing.T) {
	runRecoveryCluster(t, clusterOptions{hostCount: 3}, func(c *recoveryCluster) {
		device := c.attachNextWriter(c.hosts[0])
		c.writeBlock(device, 0, 1)
		device.Close()
		c.waitUntilRecord("the log is closed", isClosed)
		time.Sleep(time.Second)
		c.crashHosts(c.controlHosts[0]) // Its record ends at the first write.
		c.writeBlock(c.attachNextWriter(c.hosts[0]), 0, 2)
		c.crashHosts(c.listRunningHosts()...)
		c.startHosts(c.controlHosts[0])
		_, err := c.recoverDisk()
		c.requireErrorClass(err, recovery.ErrNoSource)
		c.startHosts(c.hosts[0])
		time.Sleep(time.Minute)
		c.epoch++
		c.requireErrorClass(c.hosts[0].service.Attach(testDisk, testSizeBytes, c.epoch).WaitUntilReady(c.newContext()), diskprotocol.ErrDiskLost)
		c.startHosts(c.hosts[1])
		c.waitUntilRecord("the disk is found", func(record diskrecord.Record) bool { return !record.Lost })
		c.requireBlocks(c.attachNextWriter(c.hosts[1]), 2)
	})
}

func TestCopiesKeepTheMarkOfAnImportWithoutAnyRecord(t *testing.T) {
	for name, expectedErr := range map[string]error{"finished": nil, "unfinished": diskprotocol.ErrPartialImport} {
		t.Run(name, func(t *testing.T) {
			runRecoveryCluster(t, clusterOptions{hostCount: 3}, func(c *recoveryCluster) {
				device := c.hosts[0].service.AttachForImport(testDisk, testSizeBytes, 1)
				if c.writeBlock(device, 0, 1); expectedErr == nil {
					c.requireSuccess(device.FinishImport(c.newContext()))
					time.Sleep(time.Second)
				}
				c.crashHosts(c.listRunningHosts()...)
				c.controlHosts[0].groupFS, c.hosts[1].groupFS = vfs.NewCrashableMem(), vfs.NewCrashableMem()
				c.startHosts(c.controlHosts[0], c.hosts[1])
				_, err := c.recoverDisk()
				c.requireErrorClass(err, recovery.ErrNoSource)
				if plan := c.requireRecovery(c.hosts[1]); plan.Outcome.IsImporting != (expectedErr != nil) {
					c.Errorf("the outcome is %+v", plan.Outcome)
				}
				c.requireErrorClass(c.hosts[1].service.Attach(testDisk, testSizeBytes, c.epoch+1).WaitUntilReady(c.newContext()), expectedErr)
			})
		})
	}
}

func TestRecoverySalvagesTheLastCopy(t *testing.T) {
	for _, damage := range []string{"lost manifest", "older manifest", "journal record"} {
		t.Run(damage, func(t *testing.T) {
			runRecoveryCluster(t, clusterOptions{hostCount: 3}, func(c *recoveryCluster) {
				device, holder := c.attachNextWriter(c.hosts[1]), c.hosts[0]
				c.writeBlock(device, 0, 1) // It is pending at the table commit.
				holder.service.GetEngine().RequestTableCommit()
				time.Sleep(time.Second)
				c.writeCommittedBlock(device, 1, 2)
				c.writeBlock(device, 2, 3)
				c.writeBlock(device, 3, 4)
				c.crashHosts(c.hosts...)
				expected := []uint64{1, 2, 3, 4}
				switch damage {
				case "lost manifest":
					c.requireSuccess(durable.RenameFile(holder.diskFS, "/disks/manifest", "/disks/manifest.damaged"))
				case "older manifest":
					content, err := durable.ReadFile(c.controlHosts[0].diskFS, "/disks/manifest")
					c.requireSuccess(errors.Join(err, durable.ReplaceFile(holder.diskFS, "/disks/manifest", content)))
				default:
					c.damageSecondLastFrame(holder)
					expected = []uint64{1, 2, 0, 0}
				}
				c.startHosts(holder)
				c.waitUntilRecord("the disk is lost", func(record diskrecord.Record) bool { return record.Lost })
				c.requireErrorClass(c.planRecovery(c.newContext(), c.controlHosts[0]).Err, recovery.ErrNoSource)
				c.requireRecovery(holder)
				c.crashHosts(holder)
				c.startHosts(holder)
				c.requireBlocks(c.attachNextWriter(holder), expected...)
				time.Sleep(time.Second)
				if usage := holder.service.GetUsage(); len(usage.Quarantined) > 0 {
					c.Errorf("the usage is %+v, expected no quarantined copy", usage)
				}
			})
		})
	}
}

// damageSecondLastFrame flips a bit in the last journal segment of a stopped host. Each frame begins with the segment's marker.
func (c *recoveryCluster) damageSecondLastFrame(host *testHost) {
	var path string
	var content []byte
	for _, name := range []string{"/disks/journal-0", "/disks/journal-1"} {
		segment, err := durable.ReadFile(host.diskFS, name)
		if c.requireSuccess(err); len(content) == 0 || len(segment) > 0 && binary.LittleEndian.Uint64(segment) == binary.LittleEndian.Uint64(content)+1 {
			path, content = name, segment
		}
	}
	lastOffset := bytes.LastIndex(content, content[:8])
	content[bytes.LastIndex(content[:lastOffset], content[:8])+blockSize/2] ^= 1
	c.requireSuccess(durable.ReplaceFile(host.diskFS, path, content))
}

func TestQuarantinedCopySuppliesTheWritesThatTheReplicasLack(t *testing.T) {
	runRecoveryCluster(t, clusterOptions{hostCount: 4}, func(c *recoveryCluster) {
		blockIndexes, writer := []int64{0, 1}, diskrecord.Writer{Epoch: 1, AttachCount: 1}
		for _, host := range c.hosts[:3] {
			c.storeCopy(host, blockIndexes, 2)
		}
		// The recovery has counted on a checkpoint for the first write, which has since been lost.
		_, err := c.controlHosts[0].service.node.ProposeCommand(c.newContext(), testDisk, diskrecord.ApplyRecovery(diskrecord.RecoveryChange{
			Epoch: replicastore.RecoveryEpochGap, Acknowledged: writer.GetStampAfter(writer.GetStampAfter(diskrecord.Stamp{})), FirstVersion: 1,
			Log: &diskrecord.LogRecovery{Hosts: listIDs(c.hosts[:3]...), History: replicastore.Lineage{}.BeginBranch(1, coverage.MaxStamp, coverage.MaxStamp)},
		}))
		c.requireSuccess(err)
		c.storeCopy(c.hosts[3], blockIndexes, 1)
		for deadline := time.Now().Add(time.Minute); !slices.Equal(c.readLocalValues(c.hosts[0], 2), []uint64{1, 2}); time.Sleep(time.Second) {
			if time.Now().After(deadline) {
				c.Fatalf("the replica has the values %v, expected 1, 2; the record is %+v", c.readLocalValues(c.hosts[0], 2), c.readRecord())
			}
		}
	})
}
