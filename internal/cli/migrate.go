package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/units"
	"evac/internal/base/workqueue"
)

func newVMMigrateCommand() *cobra.Command {
	var target string
	var isCancellation bool
	command := newSelectableVMCommand(&cobra.Command{
		Use: "migrate {NAME | -l KEY=VALUE}", Short: "Move VMs to other hosts, live",
		Long: "Move a VM with its memory and connections, and show the progress. Interrupting the command does not\nend the migration; --cancel does, until the cutover has begun.",
	}, func(ctx context.Context, s *session, name string) error {
		if isCancellation {
			response, err := s.CancelMigration(ctx, &evacv1.CancelMigrationRequest{Name: name})
			if err != nil {
				return err
			}
			return s.printResult(response, func(table io.Writer) { printLine(table, "the migration of %s is canceled", name) })
		}
		stopProgress := s.startMigrationProgress(ctx, name)
		response, err := s.MigrateVM(ctx, &evacv1.MigrateVMRequest{Name: name, TargetHost: target})
		stopProgress()
		if err != nil && ctx.Err() != nil {
			return fmt.Errorf("%w; the migration continues; to end it, run evac vm migrate %s --cancel", ctx.Err(), name)
		} else if err != nil {
			return err
		}
		return s.printResult(response, func(table io.Writer) {
			printLine(table, "%s moved to %s: %s in %v, paused for %v", name, response.Vm.Host, units.FormatBytes(response.SentBytes),
				response.Duration.AsDuration().Round(time.Millisecond), response.Pause.AsDuration().Round(100*time.Microsecond))
		})
	}, func(ctx context.Context, s *session, group vmGroup) error {
		return s.changeGroup(group, func(vm *evacv1.VM) (err error) {
			switch {
			case isStopped(vm), target != "" && vm.Host == target, isCancellation && vm.MigrationTarget == "":
				return errSkipped
			case isCancellation:
				_, err = s.CancelMigration(ctx, &evacv1.CancelMigrationRequest{Name: vm.Spec.Name, VmId: vm.Id})
			default:
				_, err = s.MigrateVM(ctx, &evacv1.MigrateVMRequest{Name: vm.Spec.Name, VmId: vm.Id, TargetHost: target})
			}
			return err
		})
	})
	command.Flags().StringVar(&target, "to", "", "target `host` (default: the best one)")
	rejectZeroValue(command, "to", "")
	command.Flags().BoolVar(&isCancellation, "cancel", false, "end the VM's running migration; the VM stays where it is")
	command.MarkFlagsMutuallyExclusive("to", "cancel")
	registerCompletion(command, "to", completeHosts)
	return command
}

// startMigrationProgress ignores errors, which the migration itself reports.
func (s *session) startMigrationProgress(ctx context.Context, name string) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	stopped, display := make(chan struct{}), newProgressDisplay(s.messages)
	go func() {
		defer close(stopped)
		vm, err := s.GetVM(ctx, &evacv1.GetVMRequest{Name: name})
		for err == nil && workqueue.Sleep(ctx, progressInterval) == nil {
			source, _ := s.GetHost(ctx, &evacv1.GetHostRequest{Name: vm.Vm.Host})
			for _, migration := range source.GetHost().GetMigrations() {
				if migration.Vm == name {
					display.showLines(describeMigration(migration))
				}
			}
		}
	}()
	return func() {
		cancel()
		<-stopped
		display.showLines()
	}
}
