// Package drillcmd provides the commands `evac drill` and `evac dev`.
//
// Both run their cluster in a sandbox of package testbed. The visible command starts this
// executable again as the hidden command `drill sandbox-init`, which starts it once more as
// `drill execute` or `dev supervise`. The commands must therefore be children of the root command.
package drillcmd

import (
	"context"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"evac/internal/testing/drill/testbed"
)

// Exit statuses of `evac drill`.
const (
	exitFailed      = 1
	exitCouldNotRun = 2
)

// exitError is an error that determines the exit status.
type exitError struct {
	error
	code int
}

// ExitCode returns the exit status of the process.
func (e exitError) ExitCode() int { return e.code }

func (e exitError) Unwrap() error { return e.error }

// markCouldNotRun gives err, if it is not nil, the exit status exitCouldNotRun.
func markCouldNotRun(err error) error {
	if err == nil {
		return nil
	}
	return exitError{err, exitCouldNotRun}
}

// NewCommands returns the commands `drill` and `dev`.
func NewCommands() []*cobra.Command {
	return []*cobra.Command{newDrillCommand(), newDevCommand()}
}

// watchSignals returns a context that ends when the user or the sandbox asks the command to stop.
func watchSignals(command *cobra.Command) (context.Context, context.CancelFunc) {
	return signal.NotifyContext(command.Context(), syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP)
}

// formatInitArguments returns the arguments that start a sandbox with the given worker.
func formatInitArguments(dataDirectory string, isAttached bool, workerArguments ...string) []string {
	arguments := []string{"drill", "sandbox-init", "--data-dir", dataDirectory}
	if isAttached {
		arguments = append(arguments, "--attached")
	}
	return append(append(arguments, "--"), workerArguments...)
}

func newSandboxInitCommand() *cobra.Command {
	var dataDirectory string
	var isAttached bool
	command := &cobra.Command{
		Use: "sandbox-init -- ARGUMENT...", Hidden: true, Args: cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			status, err := testbed.RunSandboxInit(arguments, dataDirectory, isAttached)
			if err == nil {
				// The worker has already printed its error.
				syscall.Exit(status)
			}
			return markCouldNotRun(err)
		},
	}
	command.Flags().StringVar(&dataDirectory, "data-dir", "", "directory to remove at the end")
	command.Flags().BoolVar(&isAttached, "attached", false, "end with the parent process")
	return command
}
