package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/agent"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/supervisor"
	"evac/internal/operator/apiserver"
)

// sharedHolderVMCount VMs each need about sharedHolderSaveTime of a link.
const (
	sharedHolderVMCount  = 5
	sharedHolderSaveTime = 4500 * time.Millisecond
)

// runSharedHolderCluster gives each of the sources one VM without a standby copy. The three other hosts have no memory, and
// only the first of them accepts copies.
func runSharedHolderCluster(t *testing.T, test func(c *Cluster, sources []*Host, names []string)) {
	const memoryBytes = 2 * DefaultMemoryBytes
	options := Options{GroupSize: 3, HostCount: 3 + sharedHolderVMCount, MemoryBytes: 3 * memoryBytes / 2, DiskBytes: 64 << 20, LinkBytesPerSecond: 400e3, AllowWaitingVMs: true}
	options.ConfigureMember = func(member *membership.Member) {
		if slices.Contains([]string{"host-0", "host-1", "host-2"}, member.Name) {
			member.MemoryBytes = 4096
		}
	}
	options.ConfigureNode = func(host *Host, config *agent.NodeConfig) {
		config.StandbyOptions.Disabled = host.Name == "host-1" || host.Name == "host-2"
	}
	runParallelCluster(t, options, func(_ *testing.T, c *Cluster) {
		holder, sources := c.ListHosts()[0], c.ListHosts()[3:]
		setCordoned(c, true, holder)
		var names []string
		for index, source := range sources {
			names = append(names, fmt.Sprint("vm-", index))
			c.RequireNoError(source.CreateVM(&evacv1.VMSpec{Name: names[index], MemoryBytes: memoryBytes, Priority: int32(-index)}))
		}
		time.Sleep(time.Minute)
		setCordoned(c, false, holder)
		time.Sleep(time.Second)
		test(c, sources, names)
	})
}

func planNotice(c *Cluster, notice time.Duration, hosts ...*Host) (suspended, restarted []string) {
	request := &evacv1.PlanEvacuationRequest{Notice: durationpb.New(notice)}
	for _, host := range hosts {
		request.Hosts = append(request.Hosts, host.Name)
	}
	plan, err := CallAPI(getAPIHost(c, hosts...), (*apiserver.Server).PlanEvacuation, request)
	c.RequireNoError(err)
	for _, row := range plan.Hosts {
		suspended = append(suspended, row.VmsToSuspend...)
		restarted = append(restarted, slices.DeleteFunc(row.VmsAtRisk, func(name string) bool { return slices.Contains(row.VmsToSuspend, name) })...)
	}
	slices.Sort(suspended)
	slices.Sort(restarted)
	return suspended, restarted
}

func TestSuspensionsThatShareAHolderAllMeetTheDeadline(t *testing.T) {
	t.Parallel()
	for _, notice := range []time.Duration{2 * sharedHolderVMCount * sharedHolderSaveTime, 2 * time.Minute} {
		t.Run(notice.String(), func(t *testing.T) {
			runSharedHolderCluster(t, func(c *Cluster, sources []*Host, names []string) {
				if suspended, _ := planNotice(c, notice, sources...); !slices.Equal(suspended, names) {
					t.Errorf("the plan suspends %v, expected %v", suspended, names)
				}
				reclaimHosts(c, notice, sources...)
				if suspended := listSuspendedVMs(c); !slices.Equal(suspended, names) {
					t.Errorf("the suspended VMs are %v, expected %v", suspended, names)
				}
			})
		})
	}
}

func TestHolderThatLacksTimeForAllSuspensionsSavesTheHighestPriorities(t *testing.T) {
	runSharedHolderCluster(t, func(c *Cluster, sources []*Host, names []string) {
		const notice = 4 * sharedHolderSaveTime
		last := names[len(names)-1]
		if _, restarted := planNotice(c, notice, sources...); !slices.Contains(restarted, last) || slices.Contains(restarted, names[0]) {
			t.Errorf("the plan restarts %v, expected the lowest priorities", restarted)
		}
		for _, name := range names[2:] {
			c.AllowRestart(name)
		}
		reclaimHosts(c, notice, sources...)
		time.Sleep(restartLimit)
		suspended := listSuspendedVMs(c)
		if !slices.Contains(suspended, names[0]) || !slices.Contains(suspended, names[1]) {
			t.Errorf("the suspended VMs are %v, expected at least %v", suspended, names[:2])
		}
		if slices.Contains(suspended, last) || !hasEvent(c, last, vmrecord.EventRestartExpected) {
			t.Errorf("VM %s is suspended, or has no warning of its restart", last)
		}
	})
}

func TestPlanAndStatusCoverTheSavedStatesOfAHolder(t *testing.T) {
	runSharedHolderCluster(t, func(c *Cluster, sources []*Host, names []string) {
		holder := c.ListHosts()[0]
		reclaimHosts(c, 2*time.Minute, sources...)
		requireRestarts := func(notice time.Duration, expected []string) {
			t.Helper()
			if _, restarted := planNotice(c, notice, holder); !slices.Equal(restarted, expected) {
				t.Errorf("the plan for a notice of %v restarts %v, expected %v", notice, restarted, expected)
			}
		}
		requireRestarts(time.Hour, names) // No host has the disk space.
		setCordoned(c, true, holder)
		receiver := c.AddHost()
		setCordoned(c, true, receiver)
		time.Sleep(outageDuration)
		setCordoned(c, false, receiver)
		requireRestarts(time.Hour, nil)
		requireRestarts(time.Second, names)
	})
}

func TestLeavingHolderSendsItsSavedStatesByPriority(t *testing.T) {
	runSharedHolderCluster(t, func(c *Cluster, sources []*Host, names []string) {
		const notice = 4 * sharedHolderSaveTime
		holder := c.ListHosts()[0]
		reclaimHosts(c, 2*time.Minute, sources...)
		c.options.MemoryBytes = 4096
		c.RequireNoError(holder.Revoke(notice))
		receiver := c.AddHost()
		time.Sleep(notice - time.Second)
		getHost := func(host *Host) *evacv1.Host {
			response, err := CallAPI(receiver, (*apiserver.Server).GetHost, &evacv1.GetHostRequest{Name: host.Name})
			c.RequireNoError(err)
			return response.Host
		}
		if status := getHost(holder); status.VmsEvacuated || slices.Contains(status.SavedStates, names[0]) || slices.Contains(status.SavedStates, names[1]) {
			t.Errorf("the holder is evacuated (%t) with the saved states %v, expected only the lowest priorities", status.VmsEvacuated, status.SavedStates)
		}
		time.Sleep(time.Second)
		if status := getHost(holder); !status.VmsEvacuated || !slices.Contains(status.StoppedVms, names[len(names)-1]) {
			t.Errorf("at its deadline the holder is evacuated (%t) and reports the loss of %v", status.VmsEvacuated, status.StoppedVms)
		}
	})
}

type failingKeeper struct{ supervisor.Keeper }

func (failingKeeper) KeepData([]byte) (func(), error) { return nil, errors.New("too many open files") }

func TestHolderThatCannotRecordASavedStateRefusesIt(t *testing.T) {
	options, failingHost := fullFleetOptions, ""
	options.ConfigureNode = func(host *Host, config *agent.NodeConfig) {
		if host.Name == failingHost {
			config.Keeper = failingKeeper{config.Keeper}
		}
	}
	runParallelCluster(t, options, func(t *testing.T, c *Cluster) {
		owner := fillFleet(c)
		holder := waitForSaveHolder(c, owner)
		failingHost = holder.Name
		holder.KillAgent()
		holder.Start()
		setCordoned(c, true, listOtherHosts(c, holder)...)
		time.Sleep(outageDuration)
		if chosen := waitForSaveHolder(c, owner); chosen != holder {
			t.Fatalf("the standby copy is on %s, expected %s", chosen.Name, holder.Name)
		}
		setCordoned(c, false, c.ListHosts()...)
		reclaimHosts(c, 30*time.Second, owner)
		if holders := listHolders(c, subjectVM); len(holders) == 0 || slices.Contains(holders, holder) {
			t.Errorf("%d hosts have the saved state, expected others than %s", len(holders), holder.Name)
		}
		requireOutcome(c, "")
	})
}
