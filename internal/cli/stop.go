package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/operator/apiserver"
)

func newVMStopCommand() *cobra.Command {
	command := &cobra.Command{Use: "stop NAME", Short: "Shut a VM down; it loses its memory and keeps its disk and address"}
	request := &evacv1.StopVMRequest{}
	var timeout time.Duration
	command.Flags().BoolVar(&request.Force, "force", false, "kill the guest at once; it loses what it has not written to its disk")
	addDurationFlag(command, &timeout, "shutdown-timeout", apiserver.DefaultShutdownTimeout, "how long the guest gets to shut down before it is killed")
	return newSingleVMCommand(command, func(ctx context.Context, s *session, name string) error {
		if request.Name = name; timeout != apiserver.DefaultShutdownTimeout {
			request.ShutdownTimeout = durationpb.New(timeout)
		}
		response, err := s.stopAndWarn(ctx, request)
		if err != nil {
			return err
		}
		return s.printVMs(response, response.Vm)
	})
}

func (s *session) stopAndWarn(ctx context.Context, request *evacv1.StopVMRequest) (*evacv1.StopVMResponse, error) {
	response, err := s.StopVM(ctx, request)
	if response.GetShutdownTimedOut() {
		fmt.Fprintf(s.messages, "Warning: VM %s did not shut down in time and was killed, so its disk lacks what it had not written.\n", request.Name)
	}
	return response, err
}
