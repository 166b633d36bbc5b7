package simulation

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/api/evac/v1/evacv1connect"
	"evac/internal/base/failpoint"
	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
	"evac/internal/disk/objectstore/objectstoretest"
	"evac/internal/operator/apiserver"
)

func TestDelayedCreationDoesNotFollowADeletion(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5}, func(t *testing.T, c *Cluster) {
		gate, other := &sendGate{}, c.ListHosts()[1]
		api := startAPINetwork(c).newPlainClient(gate, c.ListHosts()[0])
		c.RequireNoError(getError(api.ListVMs(t.Context(), &evacv1.ListVMsRequest{})))
		createVM := func() error {
			return getError(api.CreateVM(t.Context(), &evacv1.CreateVMRequest{Spec: newSubjectSpec()}))
		}
		release, result := gate.holdWrites(), make(chan error, 1)
		go func() { result <- createVM() }()
		time.Sleep(2 * time.Second)
		c.RequireNoError(other.CreateVM(newSubjectSpec()))
		c.RequireNoError(other.DeleteVM(subjectVM))
		release()
		requireErrorCode(c, connect.CodeUnavailable, <-result)
		c.WaitUntilConverged()
		time.Sleep(2 * time.Second)
		c.RequireNoError(createVM())
	})
}

// delayStopPastStart returns the result of a StopVM without a revision, and the client that has sent it.
func delayStopPastStart(c *Cluster) (evacv1connect.EvacServiceClient, error) {
	createVMs(c, 1)
	gate, other := &sendGate{}, c.ListHosts()[1]
	api := startAPINetwork(c).newPlainClient(gate, c.ListHosts()[0])
	readSubjectVM(c, api)
	release, result := gate.holdWrites(), make(chan error, 1)
	go func() { result <- getError(api.StopVM(c.t.Context(), &evacv1.StopVMRequest{Name: subjectVM})) }()
	time.Sleep(2 * time.Second)
	c.RequireNoError(other.StopVM(subjectVM))
	c.RequireNoError(other.StartVM(subjectVM))
	release()
	return api, <-result
}

func TestDelayedStopWithoutRevisionDoesNotUndoAStart(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5}, checkDelayedStop)
}

func checkDelayedStop(t *testing.T, c *Cluster) {
	api, err := delayStopPastStart(c)
	requireErrorCode(c, connect.CodeUnavailable, err)
	c.WaitUntilConverged()
	// Neither a repetition nor a change that follows one of its own connection is refused.
	time.Sleep(2 * time.Second)
	c.RequireNoError(getError(api.StopVM(t.Context(), &evacv1.StopVMRequest{Name: subjectVM})))
	time.Sleep(2 * time.Second)
	c.AllowRestart(subjectVM)
	c.RequireNoError(getError(api.StartVM(t.Context(), &evacv1.StartVMRequest{Name: subjectVM})))
}

func TestMigrationThatAStopOrDeletionEndsHasADefiniteError(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5}, func(t *testing.T, c *Cluster) {
		host := getAPIHost(c)
		api := startAPINetwork(c).newClient(&sendGate{}, host)
		createVMs(c, 1)
		for _, endGuest := range []func(string) error{host.StopVM, host.DeleteVM} {
			c.RequireNoError(host.StartVM(subjectVM))
			getVMHosts(c, subjectVM).owner.SetFailpoint(failpoint.Precopy, &failpoint.Rule{MaxHold: 5 * time.Second})
			result := make(chan error, 1)
			go func() { result <- getError(api.MigrateVM(t.Context(), &evacv1.MigrateVMRequest{Name: subjectVM})) }()
			time.Sleep(time.Second)
			c.RequireNoError(endGuest(subjectVM))
			if err := <-result; connect.CodeOf(err) != connect.CodeFailedPrecondition && connect.CodeOf(err) != connect.CodeNotFound {
				t.Errorf("MigrateVM returned %v, expected failed_precondition or not_found", err)
			}
		}
	})
}

func TestChangeThatLosesToADeletionHasADefiniteError(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5}, func(t *testing.T, c *Cluster) {
		ctx, spec := t.Context(), newSubjectSpec()
		spec.DiskBytes *= 2
		api := startAPINetwork(c).newClient(&sendGate{}, c.ListHosts()[1])
		for name, changeVM := range map[string]func() error{
			"UpdateVM":  func() error { return getError(api.UpdateVM(ctx, &evacv1.UpdateVMRequest{Spec: spec})) },
			"RestartVM": func() error { return getError(api.RestartVM(ctx, &evacv1.RestartVMRequest{Name: subjectVM})) },
			"StopVM":    func() error { return getError(api.StopVM(ctx, &evacv1.StopVMRequest{Name: subjectVM})) },
			"MigrateVM": func() error { return getError(api.MigrateVM(ctx, &evacv1.MigrateVMRequest{Name: subjectVM})) },
		} {
			for offset := -12 * time.Millisecond; offset <= 12*time.Millisecond; offset += 3 * time.Millisecond {
				createVMs(c, 1)
				c.AllowRestart(subjectVM)
				result := make(chan error, 1)
				time.AfterFunc(offset, func() { result <- changeVM() })
				time.Sleep(-offset)
				c.RequireNoError(getAPIHost(c).DeleteVM(subjectVM))
				if err := <-result; connect.CodeOf(err) == connect.CodeUnavailable {
					t.Errorf("%s returned %v at an offset of %v from the deletion, expected another code", name, err, offset)
				}
			}
		}
	})
}

func TestRestartingVMStaysAPrometheusTarget(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5}, func(t *testing.T, c *Cluster) {
		host, vm := createSlowShutdownVM(c)
		restart := startCall(host, (*apiserver.Server).RestartVM, &evacv1.RestartVMRequest{Name: subjectVM})
		mux, response := http.NewServeMux(), httptest.NewRecorder()
		host.GetNode().API.AddDiscoveryHandlers(mux)
		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/prometheus/vms?port=9100", nil)
		request.Header.Set("Authorization", "Bearer "+startAPINetwork(c).credentials.Token)
		if mux.ServeHTTP(response, request); !strings.Contains(response.Body.String(), vm.Address+":9100") {
			t.Errorf("the targets are %s, expected the address %s", response.Body, vm.Address)
		}
		c.RequireNoError(<-restart)
	})
}

// Each host has room for one VM, and one host is empty.
func TestPlanCountsTheVMsOfHostsThatAreAlreadyLeaving(t *testing.T) {
	for name, startLeaving := range map[string]func(*Host){
		"crashed": (*Host).Crash,
		"revoked": func(host *Host) {
			host.SetFailpoint(failpoint.Precopy, &failpoint.Rule{MaxHold: 5 * time.Second})
			host.cluster.RequireNoError(host.Revoke(time.Minute))
		},
	} {
		for _, delay := range []time.Duration{0, time.Second} {
			t.Run(fmt.Sprint(name, "/", delay), func(t *testing.T) {
				runParallelCluster(t, Options{GroupSize: 5, HostCount: 5, MemoryBytes: 8 * DefaultMemoryBytes}, func(t *testing.T, c *Cluster) {
					fillEachHost(c)
					leaving, occupied, empty := getVMHosts(c, "vm-0").owner, getVMHosts(c, "vm-1").owner, getVMHosts(c, "vm-2").owner
					c.RequireNoError(empty.DeleteVM("vm-2"))
					c.WaitUntilConverged()
					time.Sleep(time.Second)
					startLeaving(leaving)
					time.Sleep(delay)
					for _, selected := range []*Host{occupied, empty} {
						request := &evacv1.PlanEvacuationRequest{Hosts: []string{selected.Name}, Notice: durationpb.New(time.Minute)}
						if plan, err := CallAPI(empty, (*apiserver.Server).PlanEvacuation, request); len(plan.GetVmsWithoutCapacity()) != 1 {
							t.Errorf("the plan for %s is %v with error %v, expected one VM without capacity", selected.Name, plan, err)
						}
					}
				})
			})
		}
	}
}

func TestPlanIncludesTheTimeOfALastCopy(t *testing.T) {
	t.Parallel()
	runBackupClusterWithOptions(t, Options{HostCount: 6}, objectstoretest.NewBucket(), func(b *backupCluster) {
		b.createFilledVM(1)
		request := &evacv1.PlanEvacuationRequest{Notice: durationpb.New(time.Minute)}
		for _, host := range getVMHosts(b.Cluster, subjectVM).replicas {
			request.Hosts = append(request.Hosts, host.Name)
		}
		plan, err := b.api.PlanEvacuation(b.t.Context(), request)
		if b.RequireNoError(err); !slices.Equal(plan.DisksAtRisk, []string{subjectVM}) {
			b.t.Errorf("the disks at risk are %v, expected %s", plan.DisksAtRisk, subjectVM)
		}
		for _, host := range plan.Hosts {
			// The copy has one receiver.
			if actual, minimum := host.ProjectedEvacuationTime.AsDuration(), filledDiskBytes*time.Second/time.Duration(b.options.LinkBytesPerSecond); actual < minimum || actual > 2*minimum {
				b.t.Errorf("the plan of host %s takes %v, expected %v to twice that for the copy of %d bytes", host.Host, actual, minimum, filledDiskBytes)
			}
		}
	})
}

func TestPlanIncludesTheLinksThatReceiveLastCopies(t *testing.T) {
	const diskBytes, slowRate = 1 << 20, 200_000
	options := Options{GroupSize: 3, HostCount: 3, DiskBytes: 8 << 20, ConfigureMember: func(member *membership.Member) {
		if member.Name == "host-3" {
			member.LinkBytesPerSecond = slowRate
		}
	}}
	runParallelCluster(t, options, func(t *testing.T, c *Cluster) {
		server := c.ListHosts()[0]
		c.RequireNoError(server.CreateVM(&evacv1.VMSpec{Name: subjectVM, DiskBytes: diskBytes}))
		c.WaitUntilConverged()
		setWorkload(c, subjectVM, BusyWorkload)
		time.Sleep(5 * time.Second)
		c.RequireNoError(server.StopVM(subjectVM))
		time.Sleep(30 * time.Second)
		getPlannedTime := func() time.Duration {
			request := &evacv1.PlanEvacuationRequest{Hosts: []string{"host-0", "host-1", "host-2"}, Notice: durationpb.New(time.Minute)}
			plan, err := CallAPI(server, (*apiserver.Server).PlanEvacuation, request)
			c.RequireNoError(err)
			return plan.Hosts[0].ProjectedEvacuationTime.AsDuration()
		}
		equalLinkTime := getPlannedTime()
		c.AddHost()
		time.Sleep(5 * time.Second)
		if actual := getPlannedTime(); actual <= 20*equalLinkTime {
			t.Errorf("the plan takes %v, expected over 20 times %v for a receiver that is 40 times slower", actual, equalLinkTime)
		}
	})
}

func TestDiskIsDegradedWithTwoOfThreeHosts(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 3, HostCount: 3}, func(_ *testing.T, c *Cluster) {
		createVMs(c, 1)
		c.ListHosts()[2].Crash()
		time.Sleep(2 * time.Minute)
		waitUntilStatus(c, "a degraded disk", func(status *evacv1.GetStatusResponse) bool { return slices.Contains(status.DegradedDisks, subjectVM) })
	})
}

func TestNameOfTwoDeadHostsRemovesNeither(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5}, func(t *testing.T, c *Cluster) {
		dead, server := c.ListHosts()[5], c.ListHosts()[0]
		removeHost := func(host string) (*evacv1.RemoveHostResponse, error) {
			return CallAPI(server, (*apiserver.Server).RemoveHost, &evacv1.RemoveHostRequest{Host: host})
		}
		var hostIDs []ids.HostID
		for range 2 {
			dead.Start()
			time.Sleep(time.Minute)
			hostIDs = append(hostIDs, dead.GetID())
			dead.EraseData()
			time.Sleep(time.Minute)
		}
		if response, err := removeHost(dead.Name); err == nil || slices.ContainsFunc(hostIDs, func(id ids.HostID) bool { return !strings.Contains(err.Error(), id.String()) }) {
			t.Fatalf("the removal returned %v with error %v, expected a refusal with the IDs %v", response, err, hostIDs)
		}
		c.RequireNoError(getError(removeHost(hostIDs[0].String())))
		if response, err := removeHost(dead.Name); response.GetHostId() != hostIDs[1].String() {
			t.Errorf("the removal returned %v with error %v, expected the remaining ID %v", response, err, hostIDs[1])
		}
	})
}

// createNeverStartedVM returns the hosts of the subject VM's replicas, followed by its other voters.
func createNeverStartedVM(c *Cluster) []*Host {
	c.RequireNoError(getError(CallAPI(getAPIHost(c), (*apiserver.Server).CreateVM, &evacv1.CreateVMRequest{Spec: newSubjectSpec(), Stopped: true})))
	time.Sleep(10 * time.Second)
	hosts := getVMHosts(c, subjectVM)
	return append(hosts.replicas, slices.DeleteFunc(hosts.voters, func(host *Host) bool { return slices.Contains(hosts.replicas, host) })...)
}

func TestNeverStartedVMCanBeExportedAfterItsRecovery(t *testing.T) {
	for survivorCount := range 3 {
		t.Run(fmt.Sprint("surviving_replicas=", survivorCount), func(t *testing.T) {
			runParallelCluster(t, Options{GroupSize: 5, HostCount: 8}, func(t *testing.T, c *Cluster) {
				network := startAPINetwork(c)
				for _, host := range createNeverStartedVM(c)[survivorCount:][:3] {
					host.Crash()
				}
				time.Sleep(time.Minute)
				if response := recoverAll(c); len(response.Failures) > 0 {
					t.Fatalf("the recovery has the failures %v, expected none", response.Failures)
				}
				content, _, err := exportSubjectDisk(c, network.newClient(&sendGate{}, getAPIHost(c)))
				if err != nil || !bytes.Equal(content, make([]byte, DefaultDiskBytes)) {
					t.Errorf("the export has %d bytes with error %v, expected %d zeros", len(content), err, DefaultDiskBytes)
				}
			})
		})
	}
}

func TestRepeatedRecoveryStillReportsALostDisk(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5, HostCount: 8}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		c.AllowRestart(subjectVM)
		for _, host := range getVMHosts(c, subjectVM).replicas {
			host.Crash()
		}
		time.Sleep(gossipTimeout)
		for endTime := time.Now().Add(time.Minute); time.Now().Before(endTime); time.Sleep(3 * time.Second) {
			if response := recoverAll(c); !hasFailure(response, subjectVM) {
				t.Fatalf("the recovery returned %v, %v before the end, expected a failure for the lost disk", response, time.Until(endTime))
			}
		}
	})
}

func TestAgentThatIsCutFromTheHoldersReportsNoLostDisk(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 7, GroupSize: 3}, func(t *testing.T, c *Cluster) {
		c.DisableRelays()
		createVMs(c, 1)
		vm, err := getAPIHost(c).GetVM(subjectVM)
		c.RequireNoError(err)
		observer := listUninvolvedHosts(c, vm)[0]
		for _, voter := range vm.Groups[0].Voters {
			c.BlockLink(observer, c.FindHost(voter))
		}
		api := startAPINetwork(c).newClient(&sendGate{}, observer)
		for range 10 {
			time.Sleep(3 * time.Second)
			// The observer cannot read the VM's group, so GetVM may have no current answer.
			if response, err := api.GetVM(t.Context(), &evacv1.GetVMRequest{Name: subjectVM}); err != nil {
				requireErrorCode(c, connect.CodeUnavailable, err)
			} else if vm = response.Vm; vm.State != evacv1.VMState_VM_STATE_RUNNING {
				t.Fatalf("the VM is %v because %s, expected it to run", vm.State, vm.StateReason)
			}
			if counts := fetchVMCounts(c, observer); counts["disk_lost"]+counts["pending"] > 0 {
				t.Fatalf("the VM counts are %v, although the VM runs", counts)
			}
		}
	})
}

func TestIsolatedAgentReportsNoLostDisk(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 6, GroupSize: 5}, func(t *testing.T, c *Cluster) {
		createVMs(c, 6)
		observer := getAPIHost(c, getVMHosts(c, subjectVM).replicas...)
		observer.Isolate()
		for range 10 {
			time.Sleep(3 * time.Second)
			if counts := fetchVMCounts(c, observer); counts["disk_lost"] > 0 {
				t.Fatalf("the VM counts are %v, although every holder runs", counts)
			}
		}
	})
}

func fetchVMCounts(c *Cluster, observer *Host) map[string]int32 {
	status, err := CallAPI(observer, (*apiserver.Server).GetStatus, &evacv1.GetStatusRequest{})
	c.RequireNoError(err)
	return status.VmCounts
}

// listUninvolvedHosts returns the hosts that neither run vm nor vote in its group.
func listUninvolvedHosts(c *Cluster, vm *evacv1.VM) []*Host {
	return slices.DeleteFunc(c.ListHosts(), func(host *Host) bool { return host.Name == vm.Host || slices.Contains(vm.Groups[0].Voters, host.Name) })
}
