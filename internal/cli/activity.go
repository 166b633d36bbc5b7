package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/units"
)

// activityOrders has, for each value of --sort, the amount by which VMs are listed in descending order.
var activityOrders = map[string]func(*evacv1.VMCounters) int64{
	"cpu":     func(c *evacv1.VMCounters) int64 { return int64(c.GetCpuTime().AsDuration()) },
	"network": func(c *evacv1.VMCounters) int64 { return c.GetSentBytes() + c.GetReceivedBytes() },
	"disk":    func(c *evacv1.VMCounters) int64 { return c.GetDiskReadBytes() + c.GetDiskWrittenBytes() },
	"latency": func(c *evacv1.VMCounters) int64 { return int64(computeDiskLatency(c)) },
	"name":    func(*evacv1.VMCounters) int64 { return 0 },
}

func newVMTopCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "top [NAME]", Short: "Show the CPU, network and disk activity of running VMs", Args: cobra.MaximumNArgs(1), ValidArgsFunction: completeVMs,
		Long: "Measure the running guests for one interval, and list the busiest first. A CPU of 100% is one core of the host.\nIf a host does not answer, it lists the guests of the others and exits with status 6.",
	}
	request, order := &evacv1.ListVMActivityRequest{}, ""
	interval := command.Flags().Duration("interval", time.Second, "how long to measure, at most 10s")
	limit := command.Flags().Uint("limit", 0, "list only the first `count` VMs; 0 lists all")
	command.Flags().StringVar(&request.Host, "host", "", "only VMs on this `host`")
	rejectRepetition(command, "host")
	command.Flags().VarP(newSelectorFlag(&request.Labels), "label", "l", "only VMs with this `key=value`; repeatable")
	addChoiceFlag(command, &order, "sort", "", "order of the list", slices.Sorted(maps.Keys(activityOrders))...)
	registerCompletion(command, "host", completeHosts)
	return newClientCommand(command, func(ctx context.Context, s *session, arguments []string) error {
		if *interval <= 0 {
			return newExitError(exitUsage, "--interval is %v, expected a positive duration", *interval)
		}
		if request.Interval = durationpb.New(*interval); len(arguments) > 0 {
			request.Name = arguments[0]
		}
		response, err := s.ListVMActivity(ctx, request)
		if err == nil && len(response.SilentHosts) == 0 {
			err = s.validateHostFilter(ctx, request.Host, len(response.Vms))
		}
		if err != nil {
			return err
		}
		getAmount := activityOrders[order]
		slices.SortStableFunc(response.Vms, func(a, b *evacv1.VMActivity) int { return cmp.Compare(getAmount(b.Recent), getAmount(a.Recent)) })
		if *limit > 0 && *limit < uint(len(response.Vms)) {
			response.Vms = response.Vms[:*limit]
		}
		if err := s.printResult(response, func(table io.Writer) { printActivityTable(table, response.Vms) }); err != nil || len(response.SilentHosts) == 0 {
			return err
		}
		return newExitError(exitUnavailable, "the list is incomplete, because these hosts do not answer: %s", formatNames(response.SilentHosts))
	})
}

func printActivityTable(table io.Writer, vms []*evacv1.VMActivity) {
	printRow(table, "NAME", "HOST", "CPU", "RECEIVED", "SENT", "DISK READ", "DISK WRITTEN", "DISK LATENCY", "PROBE")
	for _, vm := range vms {
		recent, seconds := vm.Recent, vm.Interval.AsDuration().Seconds()
		if recent == nil {
			printRow(table, vm.Name, vm.Host, "", "", "", "", "", "", formatEnum(vm.Probe))
			continue
		}
		formatRate := func(byteCount int64) string { return units.FormatBytes(int64(float64(byteCount)/seconds)) + "/s" }
		printRow(table, vm.Name, vm.Host, fmt.Sprintf("%.1f%%", 100*recent.CpuTime.AsDuration().Seconds()/seconds), formatRate(recent.ReceivedBytes), formatRate(recent.SentBytes),
			formatRate(recent.DiskReadBytes), formatRate(recent.DiskWrittenBytes), formatDiskLatency(recent), formatEnum(vm.Probe))
	}
}

// printActivityTotals prints nothing for a VM whose guest does not run or answer.
func printActivityTotals(table io.Writer, activity *evacv1.VMActivity) {
	total := activity.GetTotal()
	if total == nil {
		return
	}
	printRow(table, "Probe state:", formatEnum(activity.Probe))
	printRow(table, "CPU time:", total.CpuTime.AsDuration().Round(time.Millisecond))
	printRow(table, "Network:", fmt.Sprintf("%s received, %s sent", units.FormatBytes(total.ReceivedBytes), units.FormatBytes(total.SentBytes)))
	printRow(table, "Disk traffic:", fmt.Sprintf("%s read, %s written", units.FormatBytes(total.DiskReadBytes), units.FormatBytes(total.DiskWrittenBytes)))
	printRow(table, "Mean disk latency:", formatDiskLatency(total))
}

func computeDiskLatency(counters *evacv1.VMCounters) time.Duration {
	return counters.GetDiskTime().AsDuration() / time.Duration(max(1, counters.GetDiskRequestCount()))
}

func formatDiskLatency(counters *evacv1.VMCounters) string {
	if counters.DiskRequestCount == 0 {
		return ""
	}
	return computeDiskLatency(counters).Round(10 * time.Microsecond).String()
}
