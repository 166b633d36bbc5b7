package conversion_test

import (
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/control/recovery"
	"evac/internal/disk/replicastore"
)

const revocationNotice = 2 * time.Minute

func revokeHost(host *testHost) (deadline time.Time) {
	deadline = time.Now().Add(revocationNotice)
	host.config.Members.UpdateLocal(func(member *membership.Member) { member.Leaving = true })
	host.config.Liveness.SetLeaving(true, deadline)
	return deadline
}

// startWithOneHolder starts all hosts but two of the three holders of the state "filled".
func (c *testCluster) startWithOneHolder() (r *conversionRun, holder *testHost, spares []*testHost) {
	r, holder, spares = c.loadState("filled"), c.hosts[0], c.hosts[3:]
	c.startHosts(slices.Concat(c.controlHosts, spares, []*testHost{holder})...)
	return r, holder, spares
}

// requireNamedRecovery requires that the recovery from the only replica needs source to be named, and then succeeds.
func (c *testCluster) requireNamedRecovery(source *testHost) {
	if err := c.recoverDisk(); !errors.Is(err, recovery.ErrNoSource) {
		c.Fatalf("the recovery without a source returned %v, expected %v", err, recovery.ErrNoSource)
	}
	c.requireSuccess(c.recoverDisk(source))
}

func TestUndecidedDiskLeavesItsRevokedLastHolder(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		r, holder, spares := c.startWithOneHolder()
		time.Sleep(time.Until(revokeHost(holder)))
		c.crashHosts(holder)
		if record := c.readRecord(); record.Log.IsEnabled || !record.Lost {
			c.Fatalf("the record is %+v, expected an unconverted and lost one", record)
		}
		c.requireNamedRecovery(spares[0])
		r.requireUniformValues(spares[0], 0, testBlockCount, 1)
	})
}

func TestUnconvertedReplicaLeavesItsRevokedHostWithoutAMajority(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		r, holder, spares := c.startWithOneHolder()
		c.crashHosts(c.controlHosts[1:]...)
		time.Sleep(40 * time.Second)
		time.Sleep(time.Until(revokeHost(holder)))
		c.crashHosts(holder)
		c.startHosts(c.controlHosts...)
		time.Sleep(time.Minute)
		c.crashHosts(spares[0])
		c.requireEqualReplicas(holder, spares[0], true)
		c.startHosts(spares[0])
		c.requireSuccess(c.recoverDisk(spares[0]))
		r.requireUniformValues(spares[0], 0, testBlockCount, 1)
	})
}

func TestMovedReplicaMovesAgainAndAnswersForTheOriginal(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		r, holder, spares := c.startWithOneHolder()
		for _, host := range []*testHost{holder, spares[0]} {
			time.Sleep(time.Until(revokeHost(host)))
			c.crashHosts(host)
		}
		c.startHosts(c.hosts[1])
		c.waitUntilRecord("the record is converted", func(record diskrecord.Record) bool { return record.Log.IsEnabled })
		r.requireUniformValues(spares[1], 0, testBlockCount, 1)
	})
}

func TestInterruptedMoveLeavesNoReplicaAndIsRepeated(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.linkRate = 1e6
		r, holder, spares := c.startWithOneHolder()
		deadline := revokeHost(holder)
		c.waitUntilRecord("the move has begun", func(diskrecord.Record) bool { return spares[0].service.GetUsage().UsedBytes > 0 })
		c.crashHosts(spares[0])
		c.waitUntilRecord("the other host has the replica", func(record diskrecord.Record) bool { return record.HasReplica(spares[1].id) })
		c.startHosts(spares[0])
		time.Sleep(time.Until(deadline))
		c.crashHosts(holder)
		if usage := spares[0].service.GetUsage(); usage.UsedBytes > 0 {
			c.Errorf("the target of the interrupted move has the usage %+v", usage)
		}
		c.requireNamedRecovery(spares[1])
		r.requireUniformValues(spares[1], 0, testBlockCount, 1)
	})
}

// Each holder in turn is the only one that runs, and is revoked. The disk is then decided from the duplicates alone.
func TestRandomStatesConvertAfterAMoveOfEveryReplica(t *testing.T) {
	runRandomStates(t, "random-*intact-*", func(r *conversionRun) {
		r.startHosts(r.controlHosts...)
		for _, holder := range r.hosts {
			if _, replica := r.openStoredReplica(holder.hostFiles); replica == nil {
				continue
			}
			successor := newTestHost("new-" + holder.name)
			r.hosts = append(slices.Clip(r.hosts), successor)
			r.startHosts(holder, successor)
			revokeHost(holder)
			time.Sleep(20 * time.Second)
			r.crashHosts(holder, successor)
			if !r.readRecord().Log.IsEnabled {
				r.requireEqualReplicas(holder, successor, false)
				r.hosts = slices.DeleteFunc(slices.Clone(r.hosts), func(host *testHost) bool { return host == holder })
			}
		}
		r.checkConversion()
	})
}

func (c *testCluster) requireEqualReplicas(source, target *testHost, isUnconfirmed bool) {
	var states [2]replicastore.State
	var parts [2]replicastore.ReplicaPart
	for index, host := range []*testHost{source, target} {
		_, replica := c.openStoredReplica(host.hostFiles)
		if replica == nil {
			c.Fatalf("%s has no replica", host.name)
		}
		var err error
		states[index], err = replica.GetUnconvertedState()
		c.requireSuccess(err)
		parts[index], err = replica.ReadPart(0)
		c.requireSuccess(err)
	}
	if states[1].IsUnconfirmed != isUnconfirmed {
		c.Fatalf("the duplicate has the state %+v, expected IsUnconfirmed to be %t", states[1], isUnconfirmed)
	}
	if states[0].IsUnconfirmed = isUnconfirmed; states[0] != states[1] || !reflect.DeepEqual(parts[0], parts[1]) {
		c.Fatalf("the replicas of %s and %s differ; their states are %+v", source.name, target.name, states)
	}
}
