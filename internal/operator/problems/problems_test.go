package problems_test

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/membership"
	"evac/internal/control/health"
	"evac/internal/control/hostcontrol"
	"evac/internal/operator/apiserver"
	"evac/internal/operator/problems"
	"evac/internal/testing/simulation"
)

const (
	vmName = "lobby"
	// detectionLimit is the time within which the list must name a cause.
	detectionLimit = 10 * time.Second
)

// testCluster has the VM vmName.
type testCluster struct {
	*simulation.Cluster
	t               *testing.T
	owner           *simulation.Host
	holders, voters []*simulation.Host
}

func runCluster(t *testing.T, options simulation.Options, test func(*testCluster)) {
	t.Parallel()
	options.Seed = 1
	simulation.RunCluster(t, options, func(t *testing.T, cluster *simulation.Cluster) {
		c := &testCluster{Cluster: cluster, t: t}
		c.RequireNoError(c.ListHosts()[0].CreateVM(&evacv1.VMSpec{Name: vmName}))
		c.WaitUntilConverged()
		vm := c.getVM()
		c.owner = c.FindHost(vm.Host)
		for _, replica := range vm.DiskReplicas {
			c.holders = append(c.holders, c.FindHost(replica.Host))
		}
		for _, voter := range vm.Groups[0].Voters {
			c.voters = append(c.voters, c.FindHost(voter))
		}
		c.waitUntilHealthy()
		test(c)
	})
}

func (c *testCluster) listOtherHosts(excluded ...*simulation.Host) []*simulation.Host {
	return slices.DeleteFunc(c.ListRunningHosts(), func(host *simulation.Host) bool { return slices.Contains(excluded, host) })
}

func callAPI[Request, Response any](c *testCluster, method func(*apiserver.Server, context.Context, *Request) (*Response, error), request *Request) *Response {
	c.t.Helper()
	response, err := simulation.CallAPI(c.ListRunningHosts()[0], method, request)
	c.RequireNoError(err)
	return response
}

func (c *testCluster) getVM() *evacv1.VM {
	return callAPI(c, (*apiserver.Server).GetVM, &evacv1.GetVMRequest{Name: vmName}).Vm
}

func (c *testCluster) listProblems() []*evacv1.Problem {
	return callAPI(c, (*apiserver.Server).GetStatus, &evacv1.GetStatusRequest{}).Problems
}

// findHost returns nil if the host is not listed.
func (c *testCluster) findHost(name string) *evacv1.Host {
	for _, host := range callAPI(c, (*apiserver.Server).ListHosts, &evacv1.ListHostsRequest{}).Hosts {
		if host.Name == name {
			return host
		}
	}
	return nil
}

func (c *testCluster) cordonHosts(hosts ...*simulation.Host) {
	for _, host := range hosts {
		callAPI(c, (*apiserver.Server).CordonHost, &evacv1.CordonHostRequest{Name: host.Name, Cordoned: true})
	}
}

func (c *testCluster) waitUntilProblem(kind problems.Kind, subject string) (problem *evacv1.Problem) {
	c.t.Helper()
	start := time.Now()
	c.WaitUntil(detectionLimit, func() error {
		listed := c.listProblems()
		for _, problem = range listed {
			if problem.Kind == string(kind) && problem.Subject == subject && time.Since(start) <= detectionLimit {
				c.t.Logf("after %v: %v", time.Since(start), problem)
				return nil
			}
		}
		return fmt.Errorf("%s of %q is not among %v", kind, subject, listed)
	})
	return problem
}

// waitUntilDiskUnreachable starts a status call each second, and requires a response with the problem within detectionLimit.
// After several crashes one call takes up to 6.5 s, so two in sequence can exceed that. Calls may outlast the return.
func (c *testCluster) waitUntilDiskUnreachable() *evacv1.Problem {
	c.t.Helper()
	found, timeout := make(chan *evacv1.Problem, detectionLimit/time.Second+1), time.After(detectionLimit)
	for observer := c.ListRunningHosts()[0]; ; {
		go func() {
			status, err := simulation.CallAPI(observer, (*apiserver.Server).GetStatus, &evacv1.GetStatusRequest{})
			if err != nil {
				c.t.Errorf("GetStatus: %v", err)
			}
			for _, problem := range status.GetProblems() {
				if problem.Kind == string(problems.KindDiskUnreachable) && problem.Subject == vmName {
					found <- problem
				}
			}
		}()
		select {
		case problem := <-found:
			return problem
		case <-timeout:
			c.t.Fatalf("no response within %v names %s of %q", detectionLimit, problems.KindDiskUnreachable, vmName)
		case <-time.After(time.Second):
		}
	}
}

func (c *testCluster) waitUntilHealthy() {
	c.t.Helper()
	c.WaitUntil(time.Minute, func() error {
		if listed := c.listProblems(); len(listed) > 0 {
			return fmt.Errorf("the problems are %v, expected none", listed)
		}
		return nil
	})
}

func TestHealthyFleetUnderLoadHasNoProblem(t *testing.T) {
	runCluster(t, simulation.Options{}, func(c *testCluster) {
		for index := range 17 { // Their groups need both steps of a survey.
			c.RequireNoError(c.owner.CreateVM(&evacv1.VMSpec{Name: fmt.Sprint("vm-", index), MemoryBytes: 1 << 20}))
		}
		c.waitUntilHealthy()
		c.SetWorkload(vmName, simulation.BusyWorkload)
		migrated := make(chan error, 1)
		for range 3 {
			go func() { migrated <- c.owner.MigrateVM(vmName, nil) }()
			for ; len(migrated) == 0; time.Sleep(20 * time.Millisecond) {
				pending := callAPI(c, (*apiserver.Server).ListVMs, &evacv1.ListVMsRequest{State: evacv1.VMState_VM_STATE_PENDING}).Vms
				if listed := c.listProblems(); len(listed)+len(pending) > 0 {
					c.t.Errorf("the problems are %v and the pending VMs %v, expected none", listed, pending)
				}
			}
			c.RequireNoError(<-migrated)
		}
	})
}

func TestLossOfAllHoldersIsReported(t *testing.T) {
	for _, groupSize := range []int{3, 5} {
		t.Run(fmt.Sprint("voters=", groupSize), func(t *testing.T) {
			runCluster(t, simulation.Options{HostCount: 9, GroupSize: groupSize}, func(c *testCluster) {
				c.AllowRestart(vmName)
				for _, host := range c.holders {
					host.Crash()
				}
				if problem := c.waitUntilDiskUnreachable(); !strings.Contains(problem.Cause, c.holders[0].Name) || strings.Contains(problem.Remedy, "evac recover") {
					c.t.Errorf("%v must name the holders, and advise no recovery while gossip lists them", problem)
				}
				time.Sleep(20 * time.Second)
				if problem := c.waitUntilProblem(problems.KindDiskLost, vmName); !strings.Contains(problem.Remedy, "evac recover") {
					c.t.Errorf("%v does not name the recovery", problem)
				}
				if counts := callAPI(c, (*apiserver.Server).GetStatus, &evacv1.GetStatusRequest{}).VmCounts; counts["disk_lost"] != 1 || counts["running"] != 0 {
					c.t.Errorf("the VM counts are %v", counts)
				}
				for _, host := range c.holders {
					host.Start()
				}
				c.waitUntilHealthy()
			})
		})
	}
}

func TestVMWithoutMajorityIsPending(t *testing.T) {
	// The catalog has five voters per shard, and so survives the loss of two hosts.
	runCluster(t, simulation.Options{GroupSize: 3}, func(c *testCluster) {
		c.voters[0].Crash()
		c.voters[1].Crash()
		c.waitUntilProblem(problems.KindVMUnavailable, vmName)
		listed := callAPI(c, (*apiserver.Server).ListVMs, &evacv1.ListVMsRequest{}).Vms
		for _, vm := range []*evacv1.VM{listed[0], c.getVM()} {
			if vm.State != evacv1.VMState_VM_STATE_PENDING || !strings.Contains(vm.StateReason, "2 of 3 voters") || !strings.Contains(vm.StateReason, c.voters[0].Name) {
				c.t.Errorf("the VM is %v (%s), expected pending with the missing voters", vm.State, vm.StateReason)
			}
		}
	})
}

func TestCutLinksAreNoReasonForARecovery(t *testing.T) {
	runCluster(t, simulation.Options{HostCount: 7}, func(c *testCluster) {
		c.DisableRelays()
		hosts := c.ListHosts()
		c.AllowRestart(vmName)
		for _, other := range hosts[1:4] {
			c.BlockLink(hosts[0], other)
		}
		c.waitUntilProblem(problems.KindHostUnreachable, hosts[1].Name)
		for range 10 {
			for _, problem := range c.listProblems() {
				if kind := problems.Kind(problem.Kind); kind == problems.KindCatalogUnavailable || kind == problems.KindVMUnavailable || kind == problems.KindDiskLost || kind == problems.KindDiskUnreachable || strings.Contains(problem.Remedy, "recover") {
					c.t.Fatalf("every group has a majority, but the problems include %v", problem)
				}
			}
			time.Sleep(time.Second)
		}
	})
}

func TestCrashedHostStaysListed(t *testing.T) {
	runCluster(t, simulation.Options{HostCount: 8}, func(c *testCluster) {
		released := c.listOtherHosts(c.owner)[0]
		c.RequireNoError(released.Revoke(10 * time.Second))
		time.Sleep(10 * time.Second)
		released.Crash()
		c.owner.Crash()
		c.waitUntilProblem(problems.KindHostUnreachable, c.owner.Name)
		for range 30 {
			if time.Sleep(time.Second); c.findHost(c.owner.Name) == nil {
				c.t.Fatal("the crashed host is not listed")
			}
		}
		c.waitUntilHealthy()
		if crashed, gone := c.findHost(c.owner.Name), c.findHost(released.Name); crashed.State != evacv1.HostState_HOST_STATE_DOWN || crashed.Zone != c.owner.Zone || gone != nil {
			c.t.Errorf("the crashed host is %v and the released one %v, expected down and absent", crashed, gone)
		}
		c.owner.Start()
		if time.Sleep(time.Second); c.findHost(c.owner.Name).GetState() != evacv1.HostState_HOST_STATE_READY {
			c.t.Errorf("the restarted host is %v", c.findHost(c.owner.Name))
		}
	})
}

func TestStalledReplicasAreReported(t *testing.T) {
	runCluster(t, simulation.Options{HostCount: 3}, func(c *testCluster) {
		for _, host := range c.holders {
			host.SetReplicasStalled(true)
		}
		c.waitUntilProblem(problems.KindDiskStalled, vmName)
		time.Sleep(80 * time.Second)
		c.waitUntilProblem(problems.KindDiskStalled, vmName)
		for _, host := range c.holders {
			host.SetReplicasStalled(false)
		}
		c.waitUntilHealthy()
	})
}

func TestCopiesInOneZoneAreReported(t *testing.T) {
	runCluster(t, simulation.Options{ZoneCount: 2}, func(c *testCluster) {
		c.cordonHosts(slices.DeleteFunc(c.ListHosts(), func(host *simulation.Host) bool { return host.Zone == c.owner.Zone })...)
		c.RequireNoError(c.owner.CreateVM(&evacv1.VMSpec{Name: "chat"}))
		c.waitUntilProblem(problems.KindDiskInOneZone, "chat")
	})
}

func TestWithdrawnNoticeEndsItsShortage(t *testing.T) {
	runCluster(t, simulation.Options{HostCount: 4}, func(c *testCluster) {
		c.cordonHosts(c.listOtherHosts(c.owner)...)
		c.RequireNoError(c.owner.Revoke(time.Hour))
		c.waitUntilProblem(problems.KindCapacityNeeded, vmName)
		time.Sleep(time.Second)
		if host, vm := c.findHost(c.owner.Name), c.getVM(); host.Slack.AsDuration() > 0 || !strings.Contains(vm.StateReason, "cannot leave") {
			c.t.Errorf("without a target the slack is %v and the reason %q", host.Slack.AsDuration(), vm.StateReason)
		}
		callAPI(c, (*apiserver.Server).RevokeHost, &evacv1.RevokeHostRequest{Name: c.owner.Name, Withdraw: true})
		if time.Sleep(time.Second); c.getVM().StateReason != "" {
			c.t.Errorf("the reason %q outlasts the notice", c.getVM().StateReason)
		}
	})
}

func TestHostThatCannotMeetItsExpectedNoticeIsAProblemAfterTheFirstFill(t *testing.T) {
	options := simulation.Options{LinkBytesPerSecond: 200e3, Workload: simulation.Workload{Interval: 2 * time.Second, DirtyPageCount: 1}}
	runCluster(t, options, func(c *testCluster) {
		const name, notice = "fresh", 3 * time.Second
		for _, host := range c.ListHosts() {
			host.GetNode().Controller.Members.UpdateLocal(func(member *membership.Member) { member.ExpectedNotice = notice })
		}
		c.RequireNoError(c.owner.CreateVM(&evacv1.VMSpec{Name: name}))
		var owner *simulation.Host
		c.WaitUntil(detectionLimit, func() error {
			owner = c.FindHost(callAPI(c, (*apiserver.Server).GetVM, &evacv1.GetVMRequest{Name: name}).Vm.Host)
			if owner == nil || len(owner.GetNode().Controller.GetStatus(hostcontrol.StatusRequest{Notice: notice}).VMsAtRisk) == 0 {
				return fmt.Errorf("VM %s is not at risk before its first fill", name)
			}
			return nil
		})
		for range 100 {
			if listed := c.listProblems(); slices.ContainsFunc(listed, func(p *evacv1.Problem) bool { return p.Kind == string(problems.KindNoticeTooShort) }) {
				c.t.Fatalf("the first fill has the problems %v", listed)
			}
			time.Sleep(300 * time.Millisecond)
		}
		c.cordonHosts(c.FindHost(c.getVM().StandbyHolder))
		if problem := c.waitUntilProblem(problems.KindNoticeTooShort, c.owner.Name); !strings.Contains(problem.Cause, vmName) {
			c.t.Errorf("the problem %v does not name VM %s", problem, vmName)
		}
	})
}

func TestSlackAllowsForACordonedStandbyHolder(t *testing.T) {
	runCluster(t, simulation.Options{LinkBytesPerSecond: 200e3, Workload: simulation.Workload{Interval: 2 * time.Second, DirtyPageCount: 1}}, func(c *testCluster) {
		const notice = 3 * time.Second
		spec := c.getVM().Spec
		spec.SuspendTimeout = durationpb.New(0) // The VM would otherwise be suspended to its holder, instead of being stopped.
		_, err := simulation.CallAPI(c.owner, (*apiserver.Server).UpdateVM, &evacv1.UpdateVMRequest{Spec: spec})
		c.RequireNoError(err)
		getStatus := func() hostcontrol.Status {
			return c.owner.GetNode().Controller.GetStatus(hostcontrol.StatusRequest{Notice: notice})
		}
		c.WaitUntil(5*time.Minute, func() error {
			// The slack is also high before the first scan of the guest's memory.
			if instance := c.owner.GetNode().Supervisor.ListInstances()[0]; instance.Standby.CurrentBytes == 0 || c.getVM().StandbyHolder == "" {
				return fmt.Errorf("VM %s has no standby copy", vmName)
			}
			if slack := getStatus().Slack; slack < notice/2 {
				return fmt.Errorf("the standby copy leaves a slack of only %v", slack)
			}
			return nil
		})
		c.cordonHosts(c.FindHost(c.getVM().StandbyHolder))
		c.owner.AllowRestarts()
		c.RequireNoError(c.owner.Revoke(notice))
		for range 20 {
			if status := getStatus(); status.Slack >= 0 || !slices.Equal(status.VMsAtRisk, []string{vmName}) {
				c.t.Fatalf("%v before the deadline the slack is %v and the VMs at risk are %v", status.TimeToDeadline, status.Slack, status.VMsAtRisk)
			}
			time.Sleep(100 * time.Millisecond)
		}
		c.waitUntilProblem(problems.KindDeadlineAtRisk, vmName)
		if time.Sleep(notice); !slices.Equal(c.findHost(c.owner.Name).StoppedVms, []string{vmName}) {
			c.t.Errorf("after the deadline the host is %v, expected one stopped VM", c.findHost(c.owner.Name))
		}
	})
}

func TestCrashLoopIsReported(t *testing.T) {
	runCluster(t, simulation.Options{HostCount: 3}, func(c *testCluster) {
		for range 3 {
			c.KillGuests(vmName, nil)
			time.Sleep(2 * time.Second)
		}
		c.waitUntilProblem(problems.KindVMFailing, vmName)
	})
}

func TestOneAgentCollectsForAllScrapes(t *testing.T) {
	runCluster(t, simulation.Options{HostCount: 16}, func(c *testCluster) {
		for crashCount := range 2 {
			var coordinator atomic.Pointer[simulation.Host]
			var scrapes sync.WaitGroup
			for _, host := range c.ListRunningHosts() {
				scrapes.Go(func() {
					summary, snapshot, err := host.GetNode().Metrics.Problems.GetSummary(c.t.Context())
					if err != nil || summary.Counts[problems.KindHostUnreachable] != crashCount {
						c.t.Errorf("after %d crashes %s has the summary %v: %v", crashCount, host.Name, summary, err)
					}
					if snapshot != nil && !coordinator.CompareAndSwap(nil, host) {
						c.t.Errorf("both %s and %s have collected a snapshot", host.Name, coordinator.Load().Name)
					}
				})
			}
			scrapes.Wait()
			coordinator.Load().Crash()
			time.Sleep(time.Second)
		}
	})
}

func TestEveryKindIsDefinedAndDocumented(t *testing.T) {
	for kind := health.Kind(0); !strings.HasPrefix(kind.String(), "kind_"); kind++ {
		if !slices.ContainsFunc(problems.Definitions, func(definition problems.Definition) bool { return string(definition.Kind) == kind.String() }) {
			t.Errorf("the host condition %s has no definition", kind)
		}
	}
	runbook, err := os.ReadFile("../../../docs/runbook.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, definition := range problems.Definitions {
		if !strings.Contains(string(runbook), "`"+string(definition.Kind)+"`") {
			t.Errorf("the runbook omits the kind %s", definition.Kind)
		}
	}
}

func TestStartThatWaitsForItsDiskIsPending(t *testing.T) {
	runCluster(t, simulation.Options{HostCount: 3}, func(c *testCluster) {
		for _, host := range c.holders {
			host.SetReplicasStalled(true)
		}
		c.waitUntilProblem(problems.KindDiskStalled, vmName) // The next attachment must store the write in flight.
		c.KillGuests(vmName, nil)
		if problem := c.waitUntilProblem(problems.KindStartBlocked, vmName); strings.Contains(problem.Remedy, "recover") {
			c.t.Errorf("every host answers, but %v advises a recovery", problem)
		}
		if vm := c.getVM(); vm.State != evacv1.VMState_VM_STATE_PENDING || !strings.Contains(vm.StateReason, c.holders[0].Name) {
			c.t.Errorf("the VM is %v (%s), expected pending with the hosts of its disk", vm.State, vm.StateReason)
		}
	})
}

func TestShortagesAreCountedAlsoIfNoHostCanRepairThem(t *testing.T) {
	runCluster(t, simulation.Options{HostCount: 6, GroupSize: 5}, func(c *testCluster) {
		c.AllowRestart(vmName)
		c.cordonHosts(c.listOtherHosts(c.holders...)...)
		time.Sleep(2 * time.Second)
		c.RequireNoError(c.holders[2].Revoke(time.Hour))
		time.Sleep(time.Minute)
		c.waitUntilProblem(problems.KindDiskShortOfCopies, vmName)
		c.waitUntilProblem(problems.KindGroupShortOfVoters, vmName)
	})
}

func TestHostThatDiesWithVMsUnderNoticeIsAProblem(t *testing.T) {
	runCluster(t, simulation.Options{}, func(c *testCluster) {
		c.cordonHosts(c.listOtherHosts(c.owner)...)
		c.RequireNoError(c.owner.Revoke(time.Hour))
		time.Sleep(5 * time.Second)
		c.owner.Crash()
		c.waitUntilProblem(problems.KindHostUnreachable, c.owner.Name)
	})
}
