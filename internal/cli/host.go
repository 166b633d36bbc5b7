package cli

import (
	"context"
	"io"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/units"
)

func newHostCommand() *cobra.Command {
	command := &cobra.Command{Use: "host", Short: "Inspect and evacuate hosts"}
	command.AddCommand(newHostListCommand(), newHostRevokeCommand())
	return command
}

func newHostListCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{Use: "list", Short: "List agents and gateways", Args: cobra.NoArgs},
		func(ctx context.Context, s *session, _ []string) error {
			response, err := s.ListHosts(ctx, &evacv1.ListHostsRequest{})
			if err != nil {
				return err
			}
			return s.printResult(response, func(table io.Writer) { printHosts(table, response.Hosts...) })
		})
}

func formatDuration(duration *durationpb.Duration) string {
	if duration == nil {
		return ""
	}
	return duration.AsDuration().Round(100 * time.Millisecond).String()
}

func printHosts(table io.Writer, hosts ...*evacv1.Host) {
	printRow(table, "NAME", "ROLE", "ZONE", "STATE", "VMS", "MEMORY", "EVACUATION", "SLACK", "DEADLINE")
	for _, host := range hosts {
		printRow(table, host.Name, host.Role, host.Zone, formatState(host.State), host.VmCount,
			units.FormatBytes(host.MemoryUsedBytes)+" / "+units.FormatBytes(host.MemoryBytes),
			formatDuration(host.ProjectedEvacuationTime), formatDuration(host.Slack), formatDuration(host.TimeToDeadline))
	}
}

func newHostRevokeCommand() *cobra.Command {
	var notice time.Duration
	command := newClientCommand(&cobra.Command{Use: "revoke NAME", Short: "Give a host a revocation notice", Args: cobra.ExactArgs(1)},
		func(ctx context.Context, s *session, arguments []string) error {
			response, err := s.RevokeHost(ctx, &evacv1.RevokeHostRequest{Name: arguments[0], Notice: durationpb.New(notice)})
			if err != nil {
				return err
			}
			return s.printResult(response, func(table io.Writer) { printHosts(table, response.Host) })
		})
	command.Flags().DurationVar(&notice, "notice", 2*time.Minute, "time until the host is gone")
	return command
}
