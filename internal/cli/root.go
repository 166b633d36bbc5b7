// Package cli defines the commands of the evac binary.
//
// A result goes to standard output; progress, prompts and errors go to standard error. All text that
// comes from the cluster passes through escapeText or writeJSON.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"evac/internal/cli/drillcmd"
)

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use: "evac", Long: "Keep long-lived VMs running on spot hosts.\n\n" + exitStatusHelp, Version: getVersion().String(),
		SilenceUsage: true, SilenceErrors: true,
	}
	addGroup := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title})
		for _, command := range commands {
			command.GroupID = title
		}
		root.AddCommand(commands...)
	}
	addGroup("Operate a cluster:", newStatusCommand(), newVMCommand(), newApplyCommand(), newRolloutCommand(), newImageCommand(), newHostCommand(), newHostPoolCommand(), newAddressPoolCommand(), newEventsCommand(), newDashboardCommand(), newCostCommand(), newClusterCommand(), newRecoverAllCommand(), newCatalogCommand())
	addGroup("Run on a node:", newDoctorCommand(), newInitCommand(), newAgentCommand(), newGatewayCommand())
	addGroup("Manage access:", newTokenCommand(), newCredentialsCommand(), newKeysCommand())
	addGroup("Try and test:", drillcmd.NewCommands()...)
	root.AddCommand(newKeeperCommand(), newVersionCommand())
	return root
}

// Execute runs the command that arguments name and returns its exit status.
func Execute(arguments []string, stdout, stderr io.Writer) int {
	root, hasStarted := newRootCommand(), false
	prepareSubcommands(root, &hasStarted)
	root.SetArgs(arguments)
	root.SetOut(stdout)
	root.SetErr(stderr)
	command, err := root.ExecuteContextC(context.Background())
	stderr = root.ErrOrStderr() // A daemon replaces it by a queue.
	defer flushLog(stderr)
	if err == nil {
		return 0
	}
	status, advice := classifyError(err)
	if !hasStarted {
		status, advice = exitUsage, fmt.Sprintf("usage: %s; see %s --help", command.UseLine(), command.CommandPath())
	}
	prefix := "evac: "
	for line := range strings.Lines(strings.TrimSpace(formatError(err) + "\n" + advice)) {
		if line = strings.TrimSpace(line); line != "" {
			printLine(stderr, "%s%s", prefix, line)
			prefix = "      "
		}
	}
	return status
}

// prepareSubcommands makes an unknown subcommand an error, and makes each command set *hasStarted,
// which tells its own errors from those of its flags and arguments.
func prepareSubcommands(parent *cobra.Command, hasStarted *bool) {
	for _, command := range parent.Commands() {
		prepareSubcommands(command, hasStarted)
		if run := command.RunE; run != nil {
			command.RunE = func(command *cobra.Command, arguments []string) error {
				*hasStarted = true
				trimListFlags(command)
				return run(command, arguments)
			}
		} else if command.HasSubCommands() {
			command.Args, command.RunE = cobra.NoArgs, func(command *cobra.Command, _ []string) error { return command.Help() }
		}
	}
}

// rejectEmptyArguments protects calls to which an empty name means something else, as after the
// expansion of an unset shell variable.
func rejectEmptyArguments(_ *cobra.Command, arguments []string) error {
	if slices.Contains(arguments, "") {
		return errors.New("a name is empty")
	}
	return nil
}
