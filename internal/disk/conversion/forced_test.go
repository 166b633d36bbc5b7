package conversion_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/recovery"
)

// recoverDisk plans and executes the disk's part of a forced recovery. Its group has a majority.
func (c *testCluster) recoverDisk(sources ...*testHost) error {
	ctx, operator := c.newContext(), c.controlHosts[0].service
	agents := listIDs(slices.DeleteFunc(c.listAllHosts(), func(host *testHost) bool { return host.stop == nil }))
	operator.SurveyCopies(ctx, testDisk, agents) // It replaces the connections to restarted hosts.
	request := recovery.Request{IsForOneVM: true}
	for _, source := range sources {
		request.Sources = append(request.Sources, source.id.String())
	}
	plan := recovery.ComputePlan(&recovery.Evidence{
		Record: vmrecord.Record{ID: testDisk, BootID: 1, LastEpoch: c.epoch}, NeedsDisk: true, LiveAgents: agents, Disk: operator.SurveyCopies(ctx, testDisk, agents),
	}, request)
	if c.epoch = max(c.epoch, plan.Epoch); plan.Err != nil {
		return plan.Err
	}
	return errors.Join(operator.CommitSelection(ctx, testDisk, *plan.Disk), operator.RestoreReplica(ctx, testDisk, *plan.Disk))
}

func (r *conversionRun) requireUniformValues(host *testHost, first, count int64, expected uint64) {
	r.Helper()
	values, err := r.attachLoggedDevice(host).readBlocks(r.newContext(), first, count)
	if r.requireSuccess(err); slices.Min(values) != expected || slices.Max(values) != expected {
		r.Fatalf("the values are %v, expected %d", values, expected)
	}
}

func TestForcedRecoveryOpensTheOnlyReplicaThatAnswers(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		r := c.loadState("filled")
		c.startHosts(append(slices.Clone(c.controlHosts), c.hosts[0])...)
		if err := c.recoverDisk(); !errors.Is(err, recovery.ErrNoSource) {
			c.Fatalf("the recovery without a source returned %v, expected ErrNoSource", err)
		}
		c.requireSuccess(c.recoverDisk(c.hosts[0]))
		r.requireUniformValues(c.hosts[0], 0, testBlockCount, 1)
		c.startHosts(c.hosts...)
		c.waitUntilRecord("the disk is at full strength", func(record diskrecord.Record) bool { return len(record.ListCompleteHosts()) == 3 })
		if forks := c.readRecord().ForkedHosts; len(forks) > 0 {
			c.Errorf("the equal replicas on %v count as forked", forks)
		}
	})
}

func TestForcedRecoveryOpensAFormerCopyAndKeepsTheLaterOnes(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		r := c.loadState("former-copy")
		former, later := c.hosts[0], c.hosts[1]
		laterValue := r.log.Accesses[0][len(r.log.Accesses[0])-1].Value
		c.startHosts(append(slices.Clone(c.controlHosts), former)...)
		if err := c.recoverDisk(); !errors.Is(err, recovery.ErrNoSource) {
			c.Fatalf("the recovery without a source returned %v, expected ErrNoSource", err)
		}
		c.requireSuccess(c.recoverDisk(former))
		r.requireUniformValues(former, 0, testBlockCount, 1)

		c.startHosts(c.hosts[1:3]...)
		c.waitUntilRecord("the forks are reported", func(record diskrecord.Record) bool { return len(record.ForkedHosts) == 2 })
		c.requireSuccess(c.controlHosts[0].service.DeleteFork(c.newContext(), testDisk, c.hosts[2].id))
		c.waitUntilRecord("the host has a replica again", func(record diskrecord.Record) bool { return len(record.ListCompleteHosts()) == 2 })
		c.crashHosts(former, c.hosts[2])
		time.Sleep(time.Minute)
		c.requireSuccess(c.recoverDisk(later))
		r.requireUniformValues(later, 0, 1, laterValue)
	})
}

// Only some of the hosts return. A recovery without consent loses no write.
func TestRandomStatesOpenThroughAForcedRecovery(t *testing.T) {
	runRandomStates(t, "random-intact-*", func(r *conversionRun) {
		r.startHosts(r.controlHosts...)
		hasConsent := r.recoverFromRandomHosts()
		values, err := r.attachLoggedDevice(r.controlHosts[0]).readBlocks(r.newContext(), 0, testBlockCount)
		r.requireSuccess(err)
		for index := range values {
			if !hasConsent && !r.log.isLinearizable(index) {
				r.Fatalf("the operations on block %d are not linearizable: %+v\nthe record is %+v", index, r.log.Accesses[index], r.readRecord())
			}
		}
		r.Log("consent to a loss:", hasConsent)
	})
}

// recoverFromRandomHosts starts one host after another until a recovery succeeds, and reports whether that has named a source.
func (r *conversionRun) recoverFromRandomHosts() (hasConsent bool) {
	var err error
	for _, index := range r.random.Perm(len(r.hosts)) {
		r.startHosts(r.hosts[index])
		time.Sleep(5 * time.Second)
		if err = r.recoverDisk(); !errors.Is(err, recovery.ErrNoSource) {
			break
		}
		if r.random.IntN(2) == 0 {
			if err = r.recoverDisk(r.hosts[index]); !errors.Is(err, recovery.ErrInvalidSource) {
				hasConsent = true
				break
			}
		}
	}
	if err != nil {
		r.Fatalf("the recovery returned %v; the record is %+v", err, r.readRecord())
	}
	return hasConsent
}
