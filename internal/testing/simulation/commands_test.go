package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/failpoint"
	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/operator/apiserver"
)

// createSlowShutdownVM creates a subject VM whose guest outlives a stop by the shutdown timeout.
func createSlowShutdownVM(c *Cluster) (apiHost *Host, vm *evacv1.VM) {
	apiHost = getAPIHost(c)
	c.RequireNoError(apiHost.CreateVM(&evacv1.VMSpec{Name: subjectVM, DriverOptions: slowShutdownOptions}))
	c.WaitUntilConverged()
	c.AllowRestart(subjectVM)
	vm, err := apiHost.GetVM(subjectVM)
	c.RequireNoError(err)
	return apiHost, vm
}

// startCall returns a second after it has begun the call, and delivers the call's error.
func startCall[Request, Response any](host *Host, method func(*apiserver.Server, context.Context, *Request) (*Response, error), request *Request) <-chan error {
	result := make(chan error, 1)
	go func() { result <- getError(CallAPI(host, method, request)) }()
	time.Sleep(time.Second)
	return result
}

func TestStartLeavesRestartInProgressAlone(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5}, func(t *testing.T, c *Cluster) {
		host, original := createSlowShutdownVM(c)
		restart := startCall(host, (*apiserver.Server).RestartVM, &evacv1.RestartVMRequest{Name: subjectVM})
		start := startCall(host, (*apiserver.Server).StartVM, &evacv1.StartVMRequest{Name: subjectVM})
		if vm, err := host.GetVM(subjectVM); err != nil || !vm.Restarting || len(restart)+len(start) > 0 {
			t.Errorf("the VM is %v with error %v, and %d calls have returned; expected both to wait for the restart", vm, err, len(restart)+len(start))
		}
		c.RequireNoError(errors.Join(<-restart, <-start))
		if vm, err := host.GetVM(subjectVM); err != nil || vm.BootId == original.BootId {
			t.Errorf("the VM is %v with error %v, expected another boot ID", vm, err)
		}
	})
}

func TestStopCancelsRestartAndStartRecordsTheCanceledStop(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5}, func(t *testing.T, c *Cluster) {
		host, vm := createSlowShutdownVM(c)
		restart := startCall(host, (*apiserver.Server).RestartVM, &evacv1.RestartVMRequest{Name: subjectVM})
		stop := startCall(host, (*apiserver.Server).StopVM, &evacv1.StopVMRequest{Name: subjectVM})
		requireErrorCode(c, connect.CodeAborted, <-restart)
		c.RequireNoError(errors.Join(host.StartVM(subjectVM), <-stop))
		vmID, _ := ids.Parse[ids.VMID](vm.Id)
		if record, err := vmrecord.Type.Read(t.Context(), host.GetNode().Groups, vmID); err != nil || time.Until(record.CanceledStopEnd) < apiserver.DefaultShutdownTimeout {
			t.Errorf("the record is %+v with error %v, expected a canceled stop that outlasts the shutdown timeout", record, err)
		}
	})
}

// Every order of the two calls lets exactly one succeed.
func TestOnlyOneOfConcurrentDeletionAndReplacementSucceeds(t *testing.T) {
	t.Parallel()
	RunCluster(t, Options{Seed: getFirstSeed(t), GroupSize: 5}, func(t *testing.T, c *Cluster) {
		first, second := c.ListHosts()[0], c.ListHosts()[1]
		for delay := time.Millisecond / 4; delay < time.Second; delay += delay / 2 {
			createVMs(c, 1)
			vm, err := first.GetVM(subjectVM)
			c.RequireNoError(err)
			c.AllowDeletion(subjectVM)
			deletion := make(chan error, 1)
			time.AfterFunc(delay, func() {
				deletion <- getError(CallAPI(second, (*apiserver.Server).DeleteVM, &evacv1.DeleteVMRequest{Name: subjectVM, VmId: vm.Id, Revision: vm.Revision}))
			})
			if replaceErr, deleteErr := first.ReplaceVM(vm), <-deletion; (replaceErr == nil) == (deleteErr == nil) {
				t.Fatalf("ReplaceVM returned %v, and DeleteVM %v later returned %v; expected one success", replaceErr, delay, deleteErr)
			}
			c.WaitUntilConverged()
		}
	})
}

func TestRefusedSettingsChangeNothing(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5}, func(t *testing.T, c *Cluster) {
		api := startAPINetwork(c).newClient(&sendGate{}, getAPIHost(c))
		for _, request := range []*evacv1.UpdateSettingsRequest{
			{ObjectStoreFetchRate: new(int64(1 << 20))}, {ObjectStoreFetchRate: new(int64(0))}, {ObjectStore: &evacv1.ObjectStoreAccess{}},
		} {
			request.GroupSize = new(int32(3))
			requireErrorCode(c, connect.CodeInvalidArgument, getError(api.UpdateSettings(t.Context(), request)))
			if response, err := api.GetSettings(t.Context(), &evacv1.GetSettingsRequest{}); err != nil || response.Settings.GroupSize != 5 {
				t.Fatalf("the settings are %v with error %v after the refusal of %v, expected the group size 5", response, err, request)
			}
		}
	})
}

func TestCallThatFailsAfterACommitIsAnAPIChange(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5}, func(t *testing.T, c *Cluster) {
		host, _ := createSlowShutdownVM(c)
		restart, api := make(chan error, 1), startAPINetwork(c).newClient(&sendGate{}, host)
		go func() { restart <- getError(api.RestartVM(t.Context(), &evacv1.RestartVMRequest{Name: subjectVM})) }()
		time.Sleep(time.Second)
		stop := startCall(host, (*apiserver.Server).StopVM, &evacv1.StopVMRequest{Name: subjectVM})
		requireErrorCode(c, connect.CodeAborted, <-restart)
		c.RequireNoError(errors.Join(host.StartVM(subjectVM), <-stop))
		c.WaitUntil(time.Minute, func() error {
			events, err := host.ListEvents("")
			if !slices.ContainsFunc(events, func(event *evacv1.Event) bool { return strings.Contains(event.Message, "called RestartVM") }) {
				return errors.Join(fmt.Errorf("none of %d events names RestartVM", len(events)), err)
			}
			return nil
		})
	})
}

func TestStopWhoseReplyIsLostDoesNotUndoALaterStart(t *testing.T) {
	t.Parallel()
	RunCluster(t, Options{Seed: getFirstSeed(t), HostCount: 6, GroupSize: 3}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		hasCommittedStop := false
		// Some of these delays lie between the proposal and its reply.
		for delay := time.Millisecond; delay < 15*time.Millisecond; delay += delay / 5 {
			c.AllowRestart(subjectVM)
			vm, err := getAPIHost(c).GetVM(subjectVM)
			c.RequireNoError(err)
			hosts := listUninvolvedHosts(c, vm)
			time.AfterFunc(delay, hosts[0].BlockInput)
			stop := startCall(hosts[0], (*apiserver.Server).StopVM, &evacv1.StopVMRequest{Name: subjectVM})
			c.WaitUntil(time.Minute, func() error { vm, err = hosts[1].GetVM(subjectVM); return err })
			c.RequireNoError(hosts[1].StartVM(subjectVM))
			time.Sleep(6 * time.Second) // The call to the leader times out.
			c.Heal()
			if err := <-stop; vm.State == evacv1.VMState_VM_STATE_STOPPED {
				if vm, _ = hosts[1].GetVM(subjectVM); vm.GetState() != evacv1.VMState_VM_STATE_RUNNING {
					t.Fatalf("StopVM returned %v, and the VM is %v after a later start, expected it to run", err, vm.GetState())
				}
				hasCommittedStop = true
			}
			c.RequireNoError(hosts[1].StartVM(subjectVM))
			c.WaitUntilConverged()
		}
		if !hasCommittedStop {
			t.Fatal("no stop was committed before the partition")
		}
	})
}

func TestStopAndRestartReportAGuestThatAFailureEnds(t *testing.T) {
	for cause, injectFault := range map[vmrecord.Cause]func(*Host){
		"":                        func(*Host) {},
		vmrecord.CauseHostFailure: (*Host).Crash,
		vmrecord.CauseMissedDeadline: func(owner *Host) {
			owner.SetFailpoint(failpoint.Precopy, &failpoint.Rule{MaxHold: time.Minute})
			owner.cluster.RequireNoError(owner.Revoke(2 * time.Second))
		},
	} {
		for name, endGuest := range map[string]func(*Host) (string, error){
			"stop": func(host *Host) (string, error) {
				response, err := CallAPI(host, (*apiserver.Server).StopVM, &evacv1.StopVMRequest{Name: subjectVM})
				return response.GetFailureCause(), err
			},
			"restart": func(host *Host) (string, error) {
				response, err := CallAPI(host, (*apiserver.Server).RestartVM, &evacv1.RestartVMRequest{Name: subjectVM})
				return response.GetFailureCause(), err
			},
		} {
			t.Run(name+"/"+string(cause), func(t *testing.T) {
				runParallelCluster(t, Options{GroupSize: 5}, func(t *testing.T, c *Cluster) {
					_, vm := createSlowShutdownVM(c)
					owner := c.FindHost(vm.Host)
					time.AfterFunc(time.Second, func() { injectFault(owner) })
					if actual, err := endGuest(getAPIHost(c, owner)); err != nil || actual != string(cause) {
						t.Errorf("the failure cause is %q with error %v, expected %q", actual, err, cause)
					}
				})
			})
		}
	}
}
