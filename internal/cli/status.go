package cli

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	evacv1 "evac/api/evac/v1"
	"evac/internal/units"
)

func newStatusCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{Use: "status", Short: "Summarize the cluster", Args: cobra.NoArgs},
		func(ctx context.Context, s *session, _ []string) error {
			status, err := s.GetStatus(ctx, &evacv1.GetStatusRequest{})
			if err != nil {
				return err
			}
			return s.printResult(status, func(table io.Writer) {
				printRow(table, "Cluster:", status.ClusterId)
				printRow(table, "Hosts:", formatCounts(status.HostCounts))
				printRow(table, "Gateways:", status.GatewayCount)
				printRow(table, "VMs:", formatCounts(status.VmCounts))
				printRow(table, "Memory:", units.FormatBytes(status.MemoryUsedBytes)+" of "+units.FormatBytes(status.MemoryBytes))
				printRow(table, "Disk:", units.FormatBytes(status.DiskUsedBytes)+" of "+units.FormatBytes(status.DiskBytes))
				printRow(table, "Disks short of copies:", len(status.DegradedDisks))
				printRow(table, "Disks on spot hosts only:", status.SpotOnlyDiskCount)
				printRow(table, "Groups short of voters:", len(status.DegradedGroups))
				printRow(table, "Catalog shards:", fmt.Sprintf("%d of %d available", status.AvailableCatalogShardCount, status.CatalogShardCount))
			})
		})
}

func formatCounts(counts map[string]int32) string {
	var parts []string
	for _, state := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%d %s", counts[state], state))
	}
	return strings.Join(parts, ", ")
}

func newEventsCommand() *cobra.Command {
	request := &evacv1.ListEventsRequest{}
	command := newClientCommand(&cobra.Command{Use: "events", Short: "List events", Args: cobra.NoArgs},
		func(ctx context.Context, s *session, _ []string) error {
			response, err := s.ListEvents(ctx, request)
			if err != nil {
				return err
			}
			return s.printResult(response, func(table io.Writer) {
				printRow(table, "TIME", "TYPE", "VM", "HOST", "FROM", "CAUSE", "MESSAGE")
				for _, event := range response.Events {
					printRow(table, event.Time.AsTime().Format(time.RFC3339), event.Type, event.Vm, event.Host, event.PreviousHost, event.Cause, event.Message)
				}
			})
		})
	command.Flags().StringVar(&request.Vm, "vm", "", "only the events of this VM")
	return command
}
