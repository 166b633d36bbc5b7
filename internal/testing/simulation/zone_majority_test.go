package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"evac/internal/cluster/placement"
	"evac/internal/control/health"
)

func TestZoneMajorityAfterNoticeRestartsNoVMInPartition(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 3}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		revoked := getVMHosts(c, subjectVM).voters[0]
		neighbors := slices.DeleteFunc(listOtherHosts(c, revoked), func(host *Host) bool { return host.Zone != revoked.Zone })
		setCordoned(c, true, neighbors...)
		c.RequireNoError(revoked.Revoke(testNotice))
		waitUntilReleased(c, testNotice, revoked)
		var majorityZone string
		votersByZone := map[string]*Host{}
		for _, voter := range getVMHosts(c, subjectVM).voters {
			if votersByZone[voter.Zone] != nil {
				majorityZone = voter.Zone
			}
			votersByZone[voter.Zone] = voter
		}
		if delete(votersByZone, majorityZone); len(votersByZone) != 1 {
			t.Fatalf("%d zones have one voter, expected 1", len(votersByZone))
		}
		for zone, owner := range votersByZone {
			moveVM(c, subjectVM, owner)
			setCordoned(c, false, neighbors...)
			c.BlockZonePair(zone, majorityZone)
		}
		time.Sleep(time.Minute)
		requireFirstBootWrites(c, subjectVM)
		t.Logf("longest gap between packets: %v", c.GetVMStats(subjectVM).MaxPacketGap)
		restoreCluster(c)
	})
}

// Each partition leaves disks with two replicas in one zone when the next begins.
func TestSuccessivePartitionsBetweenZonesRestartNoVM(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 9}, func(_ *testing.T, c *Cluster) {
		names, hosts := createVMs(c, 6), c.ListHosts()
		for index := range 3 {
			c.BlockZonePair(hosts[index].Zone, hosts[index+1].Zone)
			time.Sleep(20 * time.Second)
			requireFirstBootWrites(c, names...)
			c.Heal()
			time.Sleep(4 * time.Second)
		}
		restoreCluster(c)
	})
}

// requireFirstBootWrites fails unless each VM has never restarted, and has a write acknowledged within 2 s.
func requireFirstBootWrites(c *Cluster, names ...string) {
	c.t.Helper()
	for _, name := range names {
		requireBootCount(c, name, 1)
		requireAcknowledgedWrite(c, name)
	}
}

func requireAcknowledgedWrite(c *Cluster, name string) {
	c.t.Helper()
	writeCount := c.GetVMStats(name).AcknowledgedWriteCount
	c.WaitUntil(2*time.Second, func() error {
		if c.GetVMStats(name).AcknowledgedWriteCount == writeCount {
			return fmt.Errorf("VM %s stays at %d acknowledged writes", name, writeCount)
		}
		return nil
	})
}

// cutOwnerFromMostVoters moves the VM to a host without a vote, and cuts that from the leader and from all voters
// but one, which has a replica of the disk if keepsReplica is set.
func cutOwnerFromMostVoters(c *Cluster, keepsReplica bool) (owner, witness *Host) {
	createVMs(c, 1)
	hosts := getVMHosts(c, subjectVM)
	owner = getAPIHost(c, hosts.voters...)
	moveVM(c, subjectVM, owner)
	for _, voter := range hosts.voters {
		if witness == nil && voter != hosts.leader && slices.Contains(hosts.replicas, voter) == keepsReplica {
			witness = voter
		} else {
			c.BlockLink(owner, voter)
		}
	}
	return owner, witness
}

func TestOwnerThatMostVotersHaveLostRunsUntilItsCrash(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 9}, func(_ *testing.T, c *Cluster) {
		owner, _ := cutOwnerFromMostVoters(c, true)
		for range 3 {
			time.Sleep(10 * time.Second)
			requireFirstBootWrites(c, subjectVM)
		}
		owner.Crash()
		waitUntilBootCount(c, subjectVM, 2, restartLimit)
		restoreCluster(c)
	})
}

func TestWritesResumeIfOwnerThatOneVoterHearsCannotWrite(t *testing.T) {
	for name, keepsReplica := range map[string]bool{"no replica": false, "no host for a second copy": true} {
		t.Run(name, func(t *testing.T) {
			runParallelCluster(t, Options{HostCount: 9, GroupSize: 5}, func(_ *testing.T, c *Cluster) {
				owner, witness := cutOwnerFromMostVoters(c, keepsReplica)
				if c.AllowRestart(subjectVM); keepsReplica {
					for _, host := range listOtherHosts(c, owner, witness) {
						c.BlockLink(owner, host)
					}
				}
				// The VM restarts, unless a replica moves within the owner's reach first.
				time.Sleep(2 * restartLimit)
				requireAcknowledgedWrite(c, subjectVM)
				restoreCluster(c)
			})
		})
	}
}

// No voter relays its requests, so it can commit no removal of a replica and acknowledge no write.
func TestWritesResumeIfVotingOwnerIsCutFromBothOtherVoters(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 9, GroupSize: 3}, func(_ *testing.T, c *Cluster) {
		createVMs(c, 1)
		voters := getVMHosts(c, subjectVM).voters
		moveVM(c, subjectVM, voters[0])
		c.AllowRestart(subjectVM)
		c.BlockLink(voters[0], voters[1])
		c.BlockLink(voters[0], voters[2])
		// The VM restarts, unless a host that hears the owner gets its vote first.
		time.Sleep(2 * restartLimit)
		requireAcknowledgedWrite(c, subjectVM)
		restoreCluster(c)
	})
}

// The volumes without a replica are full, so no repair can bring one within the owner's reach.
func TestOwnerThatIsCutFromItsDiskWritesThroughRelays(t *testing.T) {
	for _, cutCount := range []int{2, 3} {
		t.Run(fmt.Sprint("cut replicas=", cutCount), func(t *testing.T) {
			runParallelCluster(t, Options{HostCount: 9, GroupSize: 5}, func(_ *testing.T, c *Cluster) {
				createVMs(c, 1)
				hosts := getVMHosts(c, subjectVM)
				owner, full := getAPIHost(c, hosts.voters...), listOtherHosts(c, hosts.replicas...)
				moveVM(c, subjectVM, owner)
				for _, host := range full {
					host.SetStorageFault(StorageFault{IsFullAtWrite: true})
				}
				cut := slices.DeleteFunc(hosts.replicas, func(host *Host) bool { return cutCount == 2 && host == hosts.leader })
				for _, host := range cut[:cutCount] {
					c.BlockLink(owner, host)
				}
				for range 3 {
					time.Sleep(restartLimit)
					requireFirstBootWrites(c, subjectVM)
				}
				for _, host := range full {
					host.SetStorageFault(StorageFault{})
				}
				restoreCluster(c)
			})
		})
	}
}

func TestOwnerThatIsCutFromMostVotersEvacuatesLiveIfItAloneLacksGateways(t *testing.T) {
	for name, isAlone := range map[string]bool{"owner": true, "all hosts": false} {
		t.Run(name, func(t *testing.T) {
			runParallelCluster(t, Options{HostCount: 9, GroupSize: 5}, func(_ *testing.T, c *Cluster) {
				owner, witness := cutOwnerFromMostVoters(c, true)
				// The owner reaches two hosts, which can take its replicas but not its VM.
				neighbors := []*Host{witness, getAPIHost(c, append(getVMHosts(c, subjectVM).voters, owner)...)}
				for _, host := range listOtherHosts(c, owner, neighbors[0], neighbors[1]) {
					c.BlockLink(owner, host)
				}
				var releases []func()
				for _, host := range neighbors {
					ledger := host.GetNode().Supervisor.Ledger
					release, err := ledger.Acquire(placement.Demand{MemoryBytes: ledger.GetMemoryLoad().GetAvailableBytes(true), Displaced: true})
					c.RequireNoError(err)
					releases = append(releases, release)
				}
				cutHosts := c.ListHosts()
				if isAlone {
					cutHosts = []*Host{owner}
				}
				cutFromGateways(c, c.gateways, cutHosts...)
				time.Sleep(45 * time.Second)
				requireFirstBootWrites(c, subjectVM)
				if hasMoved := getVMHosts(c, subjectVM).owner != owner; hasMoved != isAlone {
					c.t.Errorf("the VM has moved: %t, expected %t", hasMoved, isAlone)
				}
				for _, release := range releases {
					release()
				}
				restoreCluster(c)
			})
		})
	}
}

func TestDegradedOwnerThatReachesGatewaysKeepsItsVM(t *testing.T) {
	for name, degradeHost := range map[string]func(*Cluster, *Host){
		"unreadable notices": func(_ *Cluster, owner *Host) {
			for range 3 {
				owner.GetNode().Health.RecordNoticePoll(errors.New("the metadata service does not answer"))
			}
			time.Sleep(detectionLimit)
		},
		// Each relapse doubles the time for which the host stays degraded.
		"former cuts from the gateways": func(c *Cluster, owner *Host) {
			for _, duration := range []time.Duration{15 * time.Second, 25 * time.Second, 2 * time.Second} {
				cutFromGateways(c, c.gateways, owner)
				waitUntilCondition(c, owner, owner, health.KindGatewaysUnreachable)
				c.Heal()
				time.Sleep(duration)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runParallelCluster(t, Options{HostCount: 5, GroupSize: 5}, func(_ *testing.T, c *Cluster) {
				createVMs(c, 1)
				holders := getVMHosts(c, subjectVM).replicas
				moveVM(c, subjectVM, holders[0])
				degradeHost(c, holders[0])
				for _, host := range listOtherHosts(c, holders[:2]...) {
					c.BlockLink(holders[0], host)
				}
				time.Sleep(30 * time.Second)
				requireFirstBootWrites(c, subjectVM)
			})
		})
	}
}
