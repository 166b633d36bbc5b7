package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/operator/apiserver"
)

type shutdownFlags struct {
	isForced bool
	timeout  time.Duration
}

func (f *shutdownFlags) addFlags(command *cobra.Command) {
	command.Flags().BoolVar(&f.isForced, "force", false, "kill the guest at once; it loses what it has not written to its disk")
	addDurationFlag(command, &f.timeout, "shutdown-timeout", apiserver.DefaultShutdownTimeout, "how long the guest gets to shut down before it is killed")
}

// getTimeout returns nil for the default.
func (f *shutdownFlags) getTimeout() *durationpb.Duration {
	if f.timeout == apiserver.DefaultShutdownTimeout {
		return nil
	}
	return durationpb.New(f.timeout)
}

func newVMStopCommand() *cobra.Command {
	command := &cobra.Command{Use: "stop {NAME | -l KEY=VALUE}", Short: "Shut VMs down; they lose their memory and keep their disks and addresses"}
	var flags shutdownFlags
	flags.addFlags(command)
	stopVM := func(ctx context.Context, s *session, name, vmID string) (*evacv1.StopVMResponse, error) {
		return s.stopAndWarn(ctx, &evacv1.StopVMRequest{Name: name, VmId: vmID, Force: flags.isForced, ShutdownTimeout: flags.getTimeout()})
	}
	return newSelectableVMCommand(command, func(ctx context.Context, s *session, name string) error {
		response, err := stopVM(ctx, s, name, "")
		if err != nil {
			return err
		}
		return s.printVMs(response, response.Vm)
	}, func(ctx context.Context, s *session, group vmGroup) error {
		return s.changeGroup(group, func(vm *evacv1.VM) error {
			_, err := stopVM(ctx, s, vm.Spec.Name, vm.Id)
			return err
		})
	})
}

// endedStates are those in which a stop can leave a VM.
var endedStates = []evacv1.VMState{evacv1.VMState_VM_STATE_STOPPED, evacv1.VMState_VM_STATE_DELETING, evacv1.VMState_VM_STATE_DISK_LOST}

// stopAndWarn fails if the VM was started again before it had stopped.
func (s *session) stopAndWarn(ctx context.Context, request *evacv1.StopVMRequest) (*evacv1.StopVMResponse, error) {
	response, err := s.StopVM(ctx, request)
	s.warnOfKill(request.Name, response.GetShutdownTimedOut(), response.GetFailureCause())
	if vm := response.GetVm(); err == nil && !slices.Contains(endedStates, vm.State) {
		err = newExitError(exitConflict, "a start has canceled the stop of VM %s, which is %s", request.Name, describeVMState(vm))
	}
	return response, err
}

func (s *session) warnOfKill(name string, hasTimedOut bool, failureCause string) {
	if failureCause != "" {
		fmt.Fprintf(s.messages, "Warning: the guest of VM %s ended with %s, so its disk may lack what it had not written; see evac events --vm %[1]s.\n", name, failureCause)
	} else if hasTimedOut {
		fmt.Fprintf(s.messages, "Warning: VM %s did not shut down in time and was killed, so its disk lacks what it had not written.\n", name)
	}
}
