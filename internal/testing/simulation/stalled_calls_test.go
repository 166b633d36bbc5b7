package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/catalog/hostpool"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/memory/standby"
	"evac/internal/network/transport/simnet"
	"evac/internal/operator/rollout"
)

// freezeAgent stops the host's reading of packets. Unlike a partition, that ends none of its connections.
func freezeAgent(host *Host) {
	host.AllowRestarts()
	host.SetSlowdown(simnet.Slowdown{StallPeriod: 24 * time.Hour})
}

func TestRolloutContinuesBesideAFrozenCopyHost(t *testing.T) {
	runRolloutCluster(t, getFirstSeed(t), 1, func(r *rolloutCluster) {
		t := r.t
		vm, groups := getSubjectID(r.Cluster), getVMHosts(r.Cluster, subjectVM).leader.GetNode().Groups
		spec := r.newUpdate(rollout.Policy{}, nil).Targets[0].Spec
		r.RequireNoError(getError(r.api.BeginRollout(t.Context(), &evacv1.BeginRolloutRequest{Spec: spec, RolloutId: "a"})))
		var copyHost *Host
		for deadline := time.Now().Add(2 * time.Minute); copyHost == nil; time.Sleep(100 * time.Microsecond) {
			record, _, _ := vmrecord.Type.GetLocal(groups, vm)
			if time.Now().After(deadline) {
				t.Fatalf("the rollout is at %+v, expected the copy of the image", record.Rollout)
			} else if !record.HasUnfinishedImport() {
				time.Sleep(400 * time.Microsecond)
			} else if disk, _, _ := diskrecord.Type.GetLocal(groups, vm); disk.Epoch == record.Epoch {
				copyHost = r.ListHosts()[slices.IndexFunc(r.ListHosts(), func(host *Host) bool { return host.GetID() == disk.Owner })]
			}
		}
		freezeAgent(copyHost)
		waitUntilBootCount(r.Cluster, subjectVM, 2, 30*time.Second)
		copyHost.Crash()
		restoreCluster(r.Cluster)
		if updated, err := getAPIHost(r.Cluster).GetVM(subjectVM); err != nil || updated.Spec.Image != "v2" {
			t.Errorf("the VM is %v with error %v, expected the image v2", updated, err)
		}
	})
}

func TestSavedStateMovesPastAFrozenRecipient(t *testing.T) {
	options := fullFleetOptions
	options.HostCount = 7
	runParallelCluster(t, options, func(t *testing.T, c *Cluster) {
		holder := revokeSoleHolder(c, 30*time.Second)
		recipient := waitForSavedCopy(c, holder, func(standby.PinnedCopy) bool { return true })
		time.Sleep(3 * time.Millisecond) // The streams open.
		freezeAgent(recipient)
		if recipient.GetNode().Standby.ListPinnedCopies()[0].IsSealed {
			t.Fatal("the copy is sealed, expected a running upload")
		}
		time.Sleep(29 * time.Second)
		holder.Terminate()
		recipient.Crash()
		c.AddHost()
		requireOutcome(c, "")
	})
}

func TestResumptionFollowsASavedStateThatMoves(t *testing.T) {
	options := fullFleetOptions
	options.ConfigureMember = func(member *membership.Member) {
		if member.Name == fmt.Sprint("host-", options.HostCount) {
			member.LinkBytesPerSecond = 10e3 // The load of the saved state takes half a minute.
		}
	}
	runParallelCluster(t, options, func(_ *testing.T, c *Cluster) {
		owner := fillFleet(c)
		updateVMSpec(c, subjectVM, func(spec *evacv1.VMSpec) { spec.FailoverTimeout = durationpb.New(time.Hour) })
		reclaimHosts(c, testNotice, owner)
		c.WaitUntilConverged()
		holder, target := waitForHolders(c, subjectVM)[0], c.AddHost()
		c.WaitUntil(resumeLimit, func() error {
			if getVMHosts(c, subjectVM).owner != target {
				return errors.New("the new host is not loading the saved state")
			}
			return nil
		})
		time.Sleep(time.Second)
		c.RequireNoError(holder.Revoke(time.Minute))
		waitUntilReleased(c, time.Minute, holder)
		holder.Terminate()
		c.AddHost()
		requireOutcome(c, "")
	})
}

func TestLostDiskIsReportedDespiteRepeatedOutages(t *testing.T) {
	const outagePeriod, outageTime = 20 * time.Second, 2500 * time.Millisecond
	limitReplicaHosts := func(member *membership.Member) {
		if !slices.Contains([]string{"host-0", "host-1", "host-2"}, member.Name) {
			member.DiskBytes = 1
		}
	}
	runParallelCluster(t, Options{HostCount: 8, GroupSize: 5, ConfigureMember: limitReplicaHosts}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		vm, replicaHosts := getSubjectID(c), getVMHosts(c, subjectVM).replicas
		for _, host := range replicaHosts {
			time.Sleep(10 * time.Second)
			host.Crash()
		}
		c.allowLossOfDisksWithoutHolder()
		for range 5 {
			for _, host := range c.ListRunningHosts() {
				host.Isolate()
			}
			time.Sleep(outageTime)
			c.Heal()
			time.Sleep(outagePeriod - outageTime)
		}
		if record, err := diskrecord.Type.Read(t.Context(), getAPIHost(c).GetNode().Groups, vm); err != nil || !record.Lost {
			t.Errorf("Lost is %t and the error %v, expected true and nil", record.Lost, err)
		}
		restoreCluster(c)
	})
}

func TestPoolLaunchesNothingWhileOnlyItsControllerMissesTheHosts(t *testing.T) {
	runWavePool(t, func(t *testing.T, p *poolCluster) {
		startTime, leader := time.Now(), p.getLeader()
		p.DisableRelays()
		for _, id := range p.listInstanceIDs(hostpool.Spot) {
			p.BlockLink(leader, p.getMachine(id).host)
		}
		time.Sleep(20 * time.Second)
		p.Heal()
		if launches := p.listLaunchesSince(startTime); len(launches) > 0 {
			t.Errorf("the pool has made %d launches, expected 0", len(launches))
		}
	})
}
