// Package cli defines the commands of the evac binary.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"evac/internal/cli/drillcmd"
)

// Execute runs the command that arguments name and returns its exit status.
func Execute(arguments []string, stdout, stderr io.Writer) int {
	root := &cobra.Command{
		Use:           "evac",
		Short:         "Keep long-lived VMs running on spot hosts",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(newInitCommand(), newAgentCommand(), newGatewayCommand(),
		newVMCommand(), newHostCommand(), newStatusCommand(), newEventsCommand())
	root.AddCommand(drillcmd.NewCommands()...)
	root.SetArgs(arguments)
	root.SetOut(stdout)
	root.SetErr(stderr)
	err := root.ExecuteContext(context.Background())
	if err == nil {
		return 0
	}
	message := err.Error()
	if apiError, ok := errors.AsType[*connect.Error](err); ok {
		message = apiError.Message()
	}
	if message != "" {
		fmt.Fprintln(stderr, "evac:", message)
	}
	var coded interface{ ExitCode() int }
	if errors.As(err, &coded) {
		return coded.ExitCode()
	}
	return 1
}
