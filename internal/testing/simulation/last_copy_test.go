package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/placement"
	"evac/internal/control/hostcontrol"
	"evac/internal/operator/apiserver"
)

func setDiskRiskAccepted(c *Cluster, isAccepted bool) {
	c.t.Helper()
	_, err := CallAPI(getAPIHost(c), (*apiserver.Server).UpdateSettings, &evacv1.UpdateSettingsRequest{AcceptDiskRisk: &isAccepted})
	c.RequireNoError(err)
}

func fetchClusterStatus(c *Cluster) *evacv1.GetStatusResponse {
	c.t.Helper()
	status, err := CallAPI(getAPIHost(c), (*apiserver.Server).GetStatus, &evacv1.GetStatusRequest{})
	c.RequireNoError(err)
	return status
}

// Each disk could leave alone, and two links carry two of them.
func TestDisksThatShareHostsAreAdmittedTogether(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 3, HostCount: 3, ConfigureMember: setNoticeForDisks(1.3)}, func(t *testing.T, c *Cluster) {
		setDiskRiskAccepted(c, false)
		empty := newSubjectSpec()
		empty.Name = "empty"
		_, err := CallAPI(getAPIHost(c), (*apiserver.Server).CreateVM, &evacv1.CreateVMRequest{Spec: empty, Stopped: true})
		c.RequireNoError(err)
		results := make(chan error)
		for index := range 6 {
			go func() { results <- c.ListHosts()[index%3].CreateVM(&evacv1.VMSpec{Name: fmt.Sprint("vm-", index)}) }()
		}
		admittedCount := 0
		for range 6 {
			if err := <-results; err == nil {
				admittedCount++
			} else if !errors.Is(err, placement.ErrNoCapacity) {
				t.Errorf("error is %v, expected %v", err, placement.ErrNoCapacity)
			}
		}
		if admittedCount != 2 {
			t.Fatalf("%d disks were admitted, expected 2", admittedCount)
		}
		time.Sleep(time.Minute)
		if err := getAPIHost(c).StartVM("empty"); !errors.Is(err, placement.ErrNoCapacity) {
			t.Errorf("the first start of a third disk returned %v, expected %v", err, placement.ErrNoCapacity)
		}
		c.RequireNoError(getAPIHost(c).CreateVM(&evacv1.VMSpec{Name: "small", DiskBytes: DefaultDiskBytes / 4}))
		if atRisk := fetchClusterStatus(c).AtRiskDisks; len(atRisk) > 0 {
			t.Errorf("the admitted disks %v are at risk", atRisk)
		}
	})
}

func TestDisksThatShareHostsAreReportedAndRebalanced(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 3, ConfigureMember: setNoticeForDisks(1.3)}, func(t *testing.T, c *Cluster) {
		setDiskRiskAccepted(c, true)
		names := createVMs(c, 6)
		if status := fetchClusterStatus(c); !slices.Equal(status.AtRiskDisks, names) || status.ProblemCounts["disk_at_risk"] > 0 {
			t.Fatalf("disks %v are at risk with problems %v, expected %v and no problem for an accepted risk", status.AtRiskDisks, status.ProblemCounts, names)
		}
		setDiskRiskAccepted(c, false)
		c.WaitUntil(10*time.Second, func() error {
			if counts := fetchClusterStatus(c).ProblemCounts; counts["disk_at_risk"] != int32(len(names)) {
				return fmt.Errorf("the problems are %v, expected disk_at_risk for each disk", counts)
			}
			return nil
		})
		for range 6 {
			c.AddHost()
		}
		listHostSets := func() (sets []string) {
			for _, name := range names {
				sets = append(sets, fmt.Sprint(slices.Sorted(slices.Values(listHostIDs(getVMHosts(c, name).replicas)))))
			}
			return sets
		}
		time.Sleep(2 * time.Minute)
		sets := listHostSets()
		if atRisk := fetchClusterStatus(c).AtRiskDisks; len(atRisk) > 0 || len(slices.Compact(slices.Sorted(slices.Values(sets)))) < len(names) {
			t.Fatalf("disks %v are at risk on the hosts %v, expected none and a set of hosts for each disk", atRisk, sets)
		}
		if time.Sleep(2 * time.Minute); !slices.Equal(listHostSets(), sets) {
			t.Errorf("the replicas have moved on from %v to %v", sets, listHostSets())
		}
	})
}

func TestLeavingHostsOutlastReplicaHostsAndVoters(t *testing.T) {
	for name, change := range map[string]hostcontrol.Change{"drain": {Drain: true}, "later deadline": {Revoke: true, Notice: 5 * time.Minute}} {
		t.Run(name, func(t *testing.T) {
			runParallelCluster(t, Options{}, func(t *testing.T, c *Cluster) {
				createVMs(c, 1)
				revoked := getVMHosts(c, subjectVM).replicas
				others := listOtherHosts(c, revoked...)
				for _, host := range c.ListHosts() {
					host.GetNode().Controller.ApplyChange(change)
				}
				time.Sleep(10 * time.Second)
				c.AllowRestart(subjectVM)
				for _, host := range revoked {
					c.RequireNoError(host.Revoke(20 * time.Second))
				}
				time.Sleep(20 * time.Second)
				for _, host := range revoked {
					host.Terminate()
				}
				time.Sleep(time.Minute)
				replicaHosts := getVMHosts(c, subjectVM).replicas
				if len(replicaHosts) != 2 || slices.Contains(replicaHosts, nil) || slices.ContainsFunc(replicaHosts, isReleased) {
					t.Fatalf("the disk has %d replicas, expected two on running hosts that are not released", len(replicaHosts))
				}
				for range 3 {
					c.AddHost()
				}
				waitUntilReleased(c, time.Minute, others...)
				for _, host := range others {
					host.Terminate()
				}
				c.WaitUntilConverged()
			})
		})
	}
}

func TestPlanListsVMWithoutCapacityInItsHostsRow(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 3, HostCount: 3}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		owner := getVMHosts(c, subjectVM).owner
		setCordoned(c, true, listOtherHosts(c, owner)...)
		time.Sleep(time.Second)
		plan, err := CallAPI(owner, (*apiserver.Server).PlanEvacuation, &evacv1.PlanEvacuationRequest{Hosts: []string{owner.Name}, Notice: durationpb.New(time.Minute)})
		c.RequireNoError(err)
		if row, expected := plan.Hosts[0], []string{subjectVM}; !slices.Equal(plan.VmsWithoutCapacity, expected) || !slices.Equal(row.VmsAtRisk, expected) || row.Slack.AsDuration() > 0 {
			t.Errorf("the plan is %v, expected %v without capacity, and at risk in a row without slack", plan, expected)
		}
	})
}
