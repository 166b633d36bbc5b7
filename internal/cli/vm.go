package cli

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	evacv1 "evac/api/evac/v1"
	"evac/internal/units"
)

func newVMCommand() *cobra.Command {
	command := &cobra.Command{Use: "vm", Short: "Create, inspect and move VMs"}
	command.AddCommand(newVMCreateCommand(), newVMListCommand(), newVMShowCommand(), newVMMigrateCommand(), newVMDeleteCommand(), newVMRecoverCommand())
	return command
}

func newVMCreateCommand() *cobra.Command {
	spec := &evacv1.VMSpec{}
	command := newClientCommand(&cobra.Command{Use: "create NAME", Short: "Create a VM and start it", Args: cobra.ExactArgs(1)},
		func(ctx context.Context, s *session, arguments []string) error {
			spec.Name = arguments[0]
			response, err := s.CreateVM(ctx, &evacv1.CreateVMRequest{Spec: spec})
			if err != nil {
				return err
			}
			return s.printResult(response, func(table io.Writer) { printVMs(table, response.Vm) })
		})
	spec.MemoryBytes, spec.DiskBytes = 64<<20, 1<<30
	flags := command.Flags()
	flags.Var(newBytesFlag(&spec.MemoryBytes), "memory", "memory size")
	flags.Var(newBytesFlag(&spec.DiskBytes), "disk", "disk size")
	flags.Int32Var(&spec.Priority, "priority", 0, "higher priorities are saved first when not every VM can be")
	flags.StringToStringVar(&spec.DriverOptions, "option", nil, "driver option as `key=value`")
	return command
}

func printVMs(table io.Writer, vms ...*evacv1.VM) {
	printRow(table, "NAME", "STATE", "HOST", "ADDRESS", "MEMORY", "DISK", "EPOCH")
	for _, vm := range vms {
		printRow(table, vm.Spec.Name, formatState(vm.State), vm.Host, vm.Address,
			units.FormatBytes(vm.Spec.MemoryBytes), units.FormatBytes(vm.Spec.DiskBytes), vm.Epoch)
	}
}

func newVMListCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{Use: "list", Short: "List VMs", Args: cobra.NoArgs},
		func(ctx context.Context, s *session, _ []string) error {
			response, err := s.ListVMs(ctx, &evacv1.ListVMsRequest{})
			if err != nil {
				return err
			}
			return s.printResult(response, func(table io.Writer) { printVMs(table, response.Vms...) })
		})
}

func newVMShowCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{Use: "show NAME", Short: "Show a VM with its disk replicas and groups", Args: cobra.ExactArgs(1)},
		func(ctx context.Context, s *session, arguments []string) error {
			response, err := s.GetVM(ctx, &evacv1.GetVMRequest{Name: arguments[0]})
			if err != nil {
				return err
			}
			return s.printResult(response, func(table io.Writer) { printVMDetail(table, response.Vm) })
		})
}

func printVMDetail(table io.Writer, vm *evacv1.VM) {
	printRow(table, "Name:", vm.Spec.Name)
	printRow(table, "State:", strings.TrimSpace(formatState(vm.State)+" "+vm.StateReason))
	printRow(table, "Host:", vm.Host)
	printRow(table, "Address:", vm.Address)
	printRow(table, "Memory:", units.FormatBytes(vm.Spec.MemoryBytes))
	printRow(table, "Disk:", units.FormatBytes(vm.Spec.DiskBytes))
	printRow(table, "Epoch:", vm.Epoch)
	printRow(table, "Boot ID:", vm.BootId)
	for _, replica := range vm.DiskReplicas {
		state := "rebuilding"
		if replica.Complete {
			state = "complete"
		}
		printRow(table, "Disk replica:", fmt.Sprintf("%s (zone %s, %s)", replica.Host, replica.Zone, state))
	}
	for _, group := range vm.Groups {
		printRow(table, "Group "+group.Kind+":", fmt.Sprintf("leader %s, voters %s", group.Leader, strings.Join(group.Voters, " ")))
	}
}

func newVMMigrateCommand() *cobra.Command {
	request := &evacv1.MigrateVMRequest{}
	command := newClientCommand(&cobra.Command{Use: "migrate NAME", Short: "Move a VM to another host, live", Args: cobra.ExactArgs(1)},
		func(ctx context.Context, s *session, arguments []string) error {
			request.Name = arguments[0]
			response, err := s.MigrateVM(ctx, request)
			if err != nil {
				return err
			}
			return s.printResult(response, func(table io.Writer) {
				fmt.Fprintf(table, "%s moved to %s: %s in %v, paused for %v\n", request.Name, response.Vm.Host, units.FormatBytes(response.SentBytes),
					response.Duration.AsDuration().Round(time.Millisecond), response.Pause.AsDuration().Round(100*time.Microsecond))
			})
		})
	command.Flags().StringVar(&request.TargetHost, "to", "", "target `host` (default: the best one)")
	return command
}

func newVMDeleteCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{Use: "delete NAME", Short: "Delete a VM with its disk", Args: cobra.ExactArgs(1)},
		func(ctx context.Context, s *session, arguments []string) error {
			response, err := s.DeleteVM(ctx, &evacv1.DeleteVMRequest{Name: arguments[0]})
			if err != nil {
				return err
			}
			return s.printResult(response, func(table io.Writer) { fmt.Fprintf(table, "%s deleted\n", arguments[0]) })
		})
}

func newVMRecoverCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{Use: "recover NAME", Short: "Rebuild a VM's groups after most of their hosts are gone for good", Args: cobra.ExactArgs(1)},
		func(ctx context.Context, s *session, arguments []string) error {
			response, err := s.RecoverGroups(ctx, &evacv1.RecoverGroupsRequest{Vm: arguments[0]})
			if err != nil {
				return err
			}
			return s.printResult(response, func(table io.Writer) { fmt.Fprintf(table, "%d groups rebuilt\n", len(response.RecoveredGroups)) })
		})
}
