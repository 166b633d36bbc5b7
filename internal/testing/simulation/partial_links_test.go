package simulation

import (
	"slices"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/control/health"
)

func TestOneWayCutBetweenTwoZonesRestartsNoVM(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 9}, func(_ *testing.T, c *Cluster) {
		names, hosts := createVMs(c, 6), c.ListHosts()
		for index, name := range names {
			moveVM(c, name, hosts[index%3])
		}
		zones := &episode{Cluster: c}
		c.blockTraffic(listHostIDs(zones.listZoneHosts(hosts[1].Zone)), listHostIDs(zones.listZoneHosts(hosts[2].Zone)))
		time.Sleep(15 * time.Second)
		c.RequireNoError(hosts[0].Revoke(2 * time.Minute))
		waitUntilNoVote(c, time.Minute, hosts[0])
		time.Sleep(15 * time.Second)
		for _, name := range names {
			requireBootCount(c, name, 1)
		}
		restoreCluster(c)
	})
}

func TestDisputedVoterIsReplacedAfterItsCrash(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 9}, func(_ *testing.T, c *Cluster) {
		createVMs(c, 1)
		hosts := getVMHosts(c, subjectVM)
		followers := slices.DeleteFunc(slices.Clone(hosts.voters), func(host *Host) bool { return host == hosts.leader })
		disputed, witness := followers[0], followers[1]
		disputed.AllowRestarts()
		for _, host := range listOtherHosts(c, disputed, witness) {
			c.BlockLink(disputed, host)
		}
		time.Sleep(20 * time.Second)
		disputed.Crash()
		waitUntilNoVote(c, 20*time.Second, disputed)
		restoreCluster(c)
	})
}

// The voter hears only one other, whose crash then makes two failures at once.
func TestGroupSurvivesCrashOfOnlyContactOfVoter(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 9}, func(_ *testing.T, c *Cluster) {
		createVMs(c, 1)
		hosts := getVMHosts(c, subjectVM)
		followers := slices.DeleteFunc(slices.Clone(hosts.voters), func(host *Host) bool { return host == hosts.leader })
		disputed, witness := followers[0], followers[1]
		disputed.AllowRestarts()
		for _, host := range listOtherHosts(c, disputed, witness) {
			c.BlockLink(disputed, host)
		}
		time.Sleep(30 * time.Second)
		witness.Crash()
		time.Sleep(restartLimit)
		c.RequireNoError(getError(getAPIHost(c, disputed).GetVM(subjectVM)))
		waitUntilNoVote(c, 20*time.Second, disputed, witness)
		restoreCluster(c)
	})
}

func TestRelayedPairIsReportedAndSuspectsNobody(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		voters := getVMHosts(c, subjectVM).voters
		monitor := voters[0].GetNode().Liveness
		defer monitor.Subscribe(func(host ids.HostID) {
			if monitor.GetStatus(host).Suspect {
				t.Errorf("%s suspects host %s", voters[0].Name, host)
			}
		})()
		c.BlockLink(voters[0], voters[1])
		waitUntilCondition(c, voters[2], voters[0], health.KindPeerUnreachable)
		restoreCluster(c)
	})
}
