package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/failpoint"
	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
)

// restartLimit is the promised time from an unannounced crash to the restart.
const restartLimit = 10 * time.Second

func waitUntilEvent(c *Cluster, name string, eventType vmrecord.EventType, cause vmrecord.Cause) {
	c.t.Helper()
	c.WaitUntil(10*time.Second, func() error {
		events, err := getAPIHost(c).ListEvents(name)
		if err == nil && !slices.ContainsFunc(events, func(event *evacv1.Event) bool {
			return event.Type == string(eventType) && event.Cause == string(cause)
		}) {
			err = fmt.Errorf("VM %s has no %s event with cause %q: %v", name, eventType, cause, events)
		}
		return err
	})
}

func waitUntilState(c *Cluster, name string, state evacv1.VMState, reason string, timeout time.Duration) {
	c.t.Helper()
	c.WaitUntil(timeout, func() error {
		vm, err := getAPIHost(c).GetVM(name)
		if err == nil && (vm.State != state || !strings.Contains(vm.StateReason, reason)) {
			err = fmt.Errorf("VM is %v, expected state %s and a reason that contains %q", vm, state, reason)
		}
		return err
	})
}

func TestCrashedOwnerIsReplacedWithinRestartLimit(t *testing.T) {
	runParallelCluster(t, Options{}, func(_ *testing.T, c *Cluster) {
		createVMs(c, 2)
		// The worst case: the election comes before the eviction.
		leader := getVMHosts(c, subjectVM).leader
		moveVM(c, subjectVM, leader)
		leader.Crash()
		waitUntilBootCount(c, subjectVM, 2, restartLimit)
		waitUntilEvent(c, subjectVM, vmrecord.EventRestarted, vmrecord.CauseHostFailure)
		c.WaitUntilConverged()
	})
}

func TestTwoSecondFreezeRestartsNothing(t *testing.T) {
	runParallelCluster(t, Options{}, func(_ *testing.T, c *Cluster) {
		names := createVMs(c, 6)
		for _, host := range c.ListHosts() {
			host.IsolateBriefly()
			time.Sleep(2 * time.Second)
			c.Heal()
			time.Sleep(1100 * time.Millisecond) // Each freeze starts at another phase of the heartbeats.
		}
		c.WaitUntilConverged()
		for _, name := range names {
			requireBootCount(c, name, 1)
		}
	})
}

func TestHostThatCannotReceiveEvictsNoHealthyVM(t *testing.T) {
	runParallelCluster(t, Options{}, func(_ *testing.T, c *Cluster) {
		createVMs(c, 1)
		hosts := getVMHosts(c, subjectVM)
		moveVM(c, subjectVM, getAPIHost(c, hosts.voters...))
		hosts.leader.BlockInput()
		time.Sleep(20 * time.Second)
		restoreCluster(c)
		requireBootCount(c, subjectVM, 1)
	})
}

func TestLeaderWithoutLinkToOwnerEvictsNothing(t *testing.T) {
	runParallelCluster(t, Options{}, func(_ *testing.T, c *Cluster) {
		createVMs(c, 1)
		hosts := getVMHosts(c, subjectVM)
		owner := getAPIHost(c, hosts.voters...)
		moveVM(c, subjectVM, owner)
		c.BlockLink(owner, hosts.leader)
		time.Sleep(20 * time.Second)
		restoreCluster(c)
		requireBootCount(c, subjectVM, 1)
	})
}

// Locks gave no mutual exclusion to a paused holder (https://jepsen.io/blog/2020-01-30-etcd-3.4.3),
// and a workload kept writing after its node agent failed (https://github.com/ceph/ceph-csi/issues/578).
func TestStaleGuestCanNeitherWriteNorSend(t *testing.T) {
	for name, cutOff := range map[string]func(*Cluster, *Host){
		"alone":        func(_ *Cluster, owner *Host) { owner.Isolate() },
		"with-gateway": func(c *Cluster, owner *Host) { c.Partition(owner) },
	} {
		t.Run(name, func(t *testing.T) {
			runParallelCluster(t, Options{}, func(t *testing.T, c *Cluster) {
				createVMs(c, 1)
				owner := getVMHosts(c, subjectVM).owner
				owner.SetFailpoint(failpoint.StaleInstance, &failpoint.Rule{MaxHold: 8 * time.Second})
				cutOff(c, owner)
				waitUntilBootCount(c, subjectVM, 2, restartLimit)
				time.Sleep(time.Second)
				c.Heal()
				c.WaitUntil(8*time.Second, func() error {
					if stats := c.GetVMStats(subjectVM); stats.StalePacketCount == 0 || stats.FailedWriteCount == 0 {
						return fmt.Errorf("statistics are %+v, expected rejected packets and writes", stats)
					}
					return nil
				})
				c.WaitUntilConverged()
			})
		})
	}
}

func TestKilledGuestRestartsWithoutFailureDetection(t *testing.T) {
	runParallelCluster(t, Options{}, func(_ *testing.T, c *Cluster) {
		createVMs(c, 1)
		c.KillGuests(subjectVM, nil)
		waitUntilBootCount(c, subjectVM, 2, time.Second)
		waitUntilEvent(c, subjectVM, vmrecord.EventRestarted, vmrecord.CauseGuestExit)
		c.WaitUntilConverged()
	})
}

func TestRebootedOwnerIsReportedAsAgentRestart(t *testing.T) {
	runParallelCluster(t, Options{}, func(_ *testing.T, c *Cluster) {
		createVMs(c, 1)
		owner := getVMHosts(c, subjectVM).owner
		owner.Crash()
		owner.Start()
		waitUntilBootCount(c, subjectVM, 2, restartLimit)
		waitUntilEvent(c, subjectVM, vmrecord.EventRestarted, vmrecord.CauseAgentRestart)
		c.WaitUntilConverged()
	})
}

// A disk stall blocked failover in https://github.com/cockroachdb/cockroach/issues/81100.
func TestStalledDiskOfOwnerAndLeaderBlocksNoWrite(t *testing.T) {
	runParallelCluster(t, Options{}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		leader := getVMHosts(c, subjectVM).leader
		moveVM(c, subjectVM, leader)
		c.WaitUntilConverged()
		leader.SetDiskStalled(true)
		time.Sleep(restartLimit)
		before := c.GetVMStats(subjectVM).AcknowledgedWriteCount
		time.Sleep(3 * time.Second)
		if c.GetVMStats(subjectVM).AcknowledgedWriteCount == before {
			t.Errorf("no write is acknowledged %v after the stall began", restartLimit)
		}
		leader.SetDiskStalled(false)
		c.WaitUntilConverged()
	})
}

// Deferred syncs lost acknowledged writes when one host lost power while another was paused
// (https://jepsen.io/blog/2025-12-08-nats-2.12.1).
func TestPowerLossDuringFreezeOfAnotherReplicaLosesNoWrite(t *testing.T) {
	runParallelCluster(t, Options{}, func(_ *testing.T, c *Cluster) {
		createVMs(c, 1)
		hosts := getVMHosts(c, subjectVM)
		setWorkload(c, subjectVM, BusyWorkload)
		hosts.replicas[0].Isolate()
		time.Sleep(3 * time.Second)
		for _, host := range listOtherHosts(c, hosts.replicas[0]) {
			host.Crash()
		}
		c.SetWorkload(subjectVM, IdleWorkload)
		c.Heal()
		hosts.replicas[1].Start()
		time.Sleep(restartLimit)
		restoreCluster(c)
	})
}

// A restored old data directory made a member panic in https://github.com/etcd-io/etcd/issues/13509.
func TestRolledBackOwnerCatchesUpUnderItsID(t *testing.T) {
	runParallelCluster(t, Options{}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		host := getVMHosts(c, subjectVM).leader
		moveVM(c, subjectVM, host)
		backup, formerID := host.CopyData(), host.GetID()
		moveVM(c, subjectVM, getAPIHost(c, host))
		time.Sleep(time.Second)
		host.ReplaceData(backup)
		restoreCluster(c)
		requireBootCount(c, subjectVM, 1)
		if host.GetID() != formerID {
			t.Errorf("%s has ID %s, expected %s", host.Name, host.GetID(), formerID)
		}
	})
}

func requireNoRaftMessages(c *Cluster, duration time.Duration) {
	c.t.Helper()
	countMessages := func() (count int64) {
		for _, host := range c.ListRunningHosts() {
			count += host.GetNode().Groups.GetStats().MessagesSent
		}
		return count
	}
	time.Sleep(5 * time.Second)
	before := countMessages()
	time.Sleep(duration)
	if count := countMessages() - before; count != 0 {
		c.t.Errorf("idle groups sent %d messages in %v", count, duration)
	}
}

func TestIdleGroupsSendNoRaftMessages(t *testing.T) {
	runParallelCluster(t, Options{}, func(_ *testing.T, c *Cluster) {
		createVMs(c, 3)
		c.RequireNoError(getAPIHost(c).MigrateVM(subjectVM, nil))
		c.RequireNoError(getAPIHost(c).StopVM("vm-1"))
		c.WaitUntilConverged()
		requireNoRaftMessages(c, 70*time.Second) // This includes two periodic syncs, and the guests keep writing.
	})
}

func TestVotersThatReturnFromIsolationEvictNoHealthyVM(t *testing.T) {
	runParallelCluster(t, Options{}, func(_ *testing.T, c *Cluster) {
		createVMs(c, 1)
		hosts := getVMHosts(c, subjectVM)
		moveVM(c, subjectVM, getAPIHost(c, hosts.voters...))
		for _, host := range hosts.voters {
			host.Isolate()
		}
		// Connections return long before the next heartbeat does.
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(outageDuration + 10*time.Millisecond)))
		restoreCluster(c)
		requireBootCount(c, subjectVM, 1)
	})
}

// A removed member that forgets its removal can form a second group (the replica tombstone RFC of
// https://github.com/cockroachdb/cockroach). Here
// the hosts with the tombstones are gone too, as they are after a few waves.
func TestHostThatMissedReplacementOfAllPeersDeletesItsReplicas(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 3}, func(_ *testing.T, c *Cluster) {
		createVMs(c, 1)
		former := c.ListHosts()
		former[0].Crash()
		for range 6 {
			c.AddHost()
		}
		for _, host := range former[1:] {
			c.RequireNoError(host.Revoke(time.Minute))
		}
		c.WaitUntilConverged()
		for _, host := range former[1:] {
			host.EraseData()
		}
		former[0].Start()
		setCordoned(c, true, former[0])
		c.WaitUntilConverged()
	})
}

func TestWritesResumeAfterLongWaitForSecondReplica(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 3}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		// The groups keep their quorum, but only the owner's replica accepts writes.
		others := listOtherHosts(c, getVMHosts(c, subjectVM).owner)
		for _, host := range others {
			host.SetReplicasStalled(true)
		}
		time.Sleep(2 * outageDuration)
		for _, host := range others {
			host.SetReplicasStalled(false)
		}
		c.WaitUntilConverged()
		requireBootCount(c, subjectVM, 1)
	})
}

// The good replicas were discarded in favor of an unusable one in
// https://github.com/longhorn/longhorn/issues/7425.
func TestOwnerKeepsLaggingReplicaWhenAcknowledgingOneIsGone(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 4}, func(_ *testing.T, c *Cluster) {
		createVMs(c, 1)
		replicas := getVMHosts(c, subjectVM).replicas
		owner := getAPIHost(c, replicas...)
		moveVM(c, subjectVM, owner)
		setCordoned(c, true, owner)
		// Without a quorum the owner cannot remove the two replicas that miss its request.
		replicas[0].Isolate()
		replicas[1].Isolate()
		time.Sleep(time.Second)
		replicas[2].EraseData()
		// The group has a quorum again before the owner has heard the next heartbeats.
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(4*time.Second + 10*time.Millisecond)))
		setCordoned(c, false, owner)
		c.Heal()
		c.WaitUntilConverged()
	})
}

func TestRevokedHostThatReturnsFromIsolationRemovesNoHealthyReplica(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 4}, func(_ *testing.T, c *Cluster) {
		createVMs(c, 1)
		revoked := getVMHosts(c, subjectVM).leader
		moveVM(c, subjectVM, revoked)
		c.WaitUntilConverged()
		// With two voters isolated nobody is elected, and the leader's replica stays in the record.
		for _, host := range listOtherHosts(c, revoked) {
			host.Isolate()
		}
		revoked.AllowRestarts()
		c.RequireNoError(revoked.Revoke(time.Minute))
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(6*time.Second + 10*time.Millisecond)))
		c.Heal()
		// The host ends at the first moment at which it has the only complete replica, if there is one.
		for start := time.Now(); time.Since(start) < time.Second && !hasOnlyCompleteReplica(revoked); {
			time.Sleep(200 * time.Microsecond)
		}
		revoked.EraseData()
		c.WaitUntilConverged()
	})
}

func hasOnlyCompleteReplica(host *Host) bool {
	node := host.GetNode()
	return slices.ContainsFunc(node.Disks.GetUsage().Replicas, func(disk ids.VMID) bool {
		record, _, _ := diskrecord.Type.GetLocal(node.Groups, disk)
		return slices.Equal(record.ListCompleteHosts(), []ids.HostID{host.GetID()})
	})
}
