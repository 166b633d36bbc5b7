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
	runParallelCluster(t, Options{GroupSize: 5}, func(t *testing.T, c *Cluster) {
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
