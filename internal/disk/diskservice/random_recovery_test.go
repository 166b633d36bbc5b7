package diskservice

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/control/recovery"
	"evac/internal/disk/diskclient"
	"evac/internal/disk/replicastore"
)

var recoverySeedCount = flag.Uint64("recovery-seeds", 8, "number of seeds of TestPowerLossesDuringRecoveries")

// recoveryRun has one writer at a time, so each state of the disk is a prefix of its writes.
type recoveryRun struct {
	*recoveryCluster
	// base is the disk after the last recovery. The write at index i of blockIndexes has the value firstValue + i.
	base         []uint64
	blockIndexes []int64
	firstValue   uint64
}

// Each seed loses hosts twice, and interrupts the recoveries by power losses at random times and after random changes of the record.
func TestPowerLossesDuringRecoveries(t *testing.T) {
	t.Parallel()
	for seed := range *recoverySeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runRecoveryCluster(t, clusterOptions{seed: seed, hostCount: 6, linkRate: 4 << 20}, func(c *recoveryCluster) {
				r := &recoveryRun{recoveryCluster: c, base: make([]uint64, testBlockCount), firstValue: 1}
				for range 2 {
					r.writeUnderFaults()
					r.loseHosts()
					r.checkRecovery()
					r.checkReturningHosts()
				}
			})
		})
	}
}

func (r *recoveryRun) drawHost() *testHost { return r.hosts[r.random.IntN(len(r.hosts))] }

// writeUnderFaults leaves former copies and unfinished fills. A restart of one host at a time loses no write.
func (r *recoveryRun) writeUnderFaults() {
	device := r.attachNextWriter(r.controlHosts[0])
	for range 1 + r.random.IntN(4) {
		r.startHosts(r.hosts...)
		time.Sleep(time.Duration(r.random.IntN(2000)) * time.Millisecond)
		for range 2 {
			for range 1 + r.random.IntN(30) {
				index := r.random.Int64N(4) + r.random.Int64N(8)*replicastore.ExtentBlockCount
				r.writeBlock(device, index, r.firstValue+uint64(len(r.blockIndexes)))
				r.blockIndexes = append(r.blockIndexes, index)
			}
			if len(r.listRunningHosts()) == len(r.hosts)+controlHostCount {
				r.crashHosts(r.drawHost())
			}
		}
	}
}

// loseHosts keeps at least one copy, and half of the time no majority of the group.
func (r *recoveryRun) loseHosts() {
	record := r.readRecord()
	r.crashHosts(r.listRunningHosts()...)
	r.startHosts(r.controlHosts[:1+2*r.random.IntN(2)]...)
	survivor := record.Replicas[r.random.IntN(len(record.Replicas))].Host
	for _, host := range r.hosts {
		if host.id == survivor || r.random.IntN(3) == 0 {
			r.startHosts(host)
		}
	}
	time.Sleep(time.Duration(r.random.IntN(40)) * time.Second)
}

// interruptPlan cuts the power of a random part of the running hosts while they execute plan, and starts them again.
func (r *recoveryRun) interruptPlan(plan recovery.Plan) {
	running, operator, done := r.listRunningHosts(), r.controlHosts[0], make(chan struct{})
	for _, host := range running {
		host.syncDelay.Store(int64(time.Duration(r.random.IntN(20)) * time.Millisecond))
	}
	ctx, cancel := context.WithCancel(r.newContext())
	go func(service *Service) {
		defer close(done)
		_ = applyPlan(ctx, service, listIDs(running...), plan) // The next recovery shows the outcome.
	}(operator.service)
	isCommitted := func() bool {
		record, _, _ := diskrecord.Type.GetLocal(operator.config.Groups, testDisk)
		return record.Recovery.Epoch == plan.Epoch
	}
	for deadline := time.Now().Add(time.Duration(r.random.IntN(3)) * 10 * time.Second); time.Now().Before(deadline) && !isCommitted(); {
		time.Sleep(time.Millisecond)
	}
	time.Sleep(time.Duration(r.random.Int64N(int64(time.Millisecond) << r.random.IntN(11))))
	isTotal := r.random.IntN(2) == 0
	r.crashHosts(slices.DeleteFunc(slices.Clone(running), func(*testHost) bool { return !isTotal && r.random.IntN(2) == 0 })...)
	cancel()
	<-done
	r.startHosts(running...)
	time.Sleep(5 * time.Second)
}

// planWithConsent names a random copy if the recovery needs one. It returns false if no running host has a usable copy.
func (r *recoveryRun) planWithConsent() (plan recovery.Plan, isPlanned bool) {
	plan = r.planRecovery(r.newContext(), r.controlHosts[0])
	for _, index := range r.random.Perm(len(r.hosts)) {
		if host := r.hosts[index]; plan.Err != nil && host.stop != nil {
			plan = r.planRecovery(r.newContext(), r.controlHosts[0], host)
		}
	}
	return plan, plan.Err == nil
}

func (r *recoveryRun) checkRecovery() {
	// A group without a majority may have an outdated record, which the operator is warned of.
	mayLoseWrites, mayMixStates := false, false
	for interruptionCount := r.random.IntN(3); ; interruptionCount-- {
		plan, isPlanned := r.planWithConsent()
		if !isPlanned {
			r.startHosts(r.drawHost())
			if interruptionCount < -50 {
				r.Fatalf("no copy is usable: %v", plan.Err)
			}
			continue
		}
		mayLoseWrites = mayLoseWrites || len(plan.Losses) > 0
		mayMixStates = mayMixStates || plan.Disk.Merge != nil && !plan.Disk.Merge.IsExact()
		if interruptionCount <= 0 {
			r.requireSuccess(applyPlan(r.newContext(), r.controlHosts[0].service, listIDs(r.listRunningHosts()...), plan))
			break
		}
		r.interruptPlan(plan)
	}
	values := r.readValues(r.attachNextWriter(r.controlHosts[0]))
	state, isPrefix := slices.Clone(r.base), slices.Equal(values, r.base)
	for position, index := range r.blockIndexes {
		state[index] = r.firstValue + uint64(position)
		isPrefix = isPrefix || slices.Equal(values, state)
	}
	r.Logf("consent to a loss: %t, to a mixed state: %t; current: %t, prefix: %t", mayLoseWrites, mayMixStates, slices.Equal(values, state), isPrefix)
	if !mayLoseWrites && !slices.Equal(values, state) {
		r.Fatalf("a recovery without consent has lost writes; the record is %+v", r.readRecord())
	} else if !mayLoseWrites {
		r.acceptValues(values)
		return
	}
	// A named fork continues an earlier history, whose states are not tracked.
	isCurrentHistory := !slices.ContainsFunc(values, func(value uint64) bool { return value < r.firstValue && !slices.Contains(r.base, value) })
	if !mayMixStates && !isPrefix && isCurrentHistory && slices.Max(values) >= r.firstValue {
		r.Fatalf("an exact recovery has yielded a state that the disk never had; the record is %+v", r.readRecord())
	}
	r.acceptValues(values)
}

func (r *recoveryRun) acceptValues(values []uint64) {
	r.base, r.firstValue, r.blockIndexes = values, r.firstValue+uint64(len(r.blockIndexes)), nil
}

func (r *recoveryRun) readValues(device *diskclient.Device) (values []uint64) {
	data := make([]byte, testSizeBytes)
	r.requireSuccess(device.ReadAt(r.newContext(), data, 0))
	for block := range slices.Chunk(data, blockSize) {
		values = append(values, binary.LittleEndian.Uint64(block))
	}
	return values
}

// checkReturningHosts requires that every replica ends with the recovered values. It deletes the forks.
func (r *recoveryRun) checkReturningHosts() {
	r.startHosts(slices.Concat(r.hosts, r.controlHosts)...)
	time.Sleep(30 * time.Second)
	operator := r.controlHosts[0]
	r.requireSuccess(operator.config.Groups.SetMembers(r.newContext(), testDisk.GetGroup(diskrecord.Type.Kind), listIDs(r.controlHosts...)))
	r.waitUntilRecord("the disk is at full strength without a fork", func(record diskrecord.Record) bool {
		for _, host := range record.ForkedHosts {
			if err := operator.service.DeleteFork(r.newContext(), testDisk, host); errors.Is(err, context.DeadlineExceeded) {
				r.Fatal(err)
			}
		}
		return len(record.ForkedHosts) == 0 && len(record.Replicas) == 3 && len(record.ListCompleteHosts()) == 3
	})
	for _, host := range r.hosts {
		if r.readRecord().HasReplica(host.id) && !slices.Equal(r.readLocalValues(host, testBlockCount), r.base) {
			r.Fatalf("the replica on %s differs from what the writer has read; the record is %+v", host.name, r.readRecord())
		}
	}
}
