package cli

import (
	"cmp"
	"context"
	"io"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/units"
)

const acceptDiskRiskUsage = "admit disks that cannot be copied within the expected notice"

func newClusterCommand() *cobra.Command {
	command := &cobra.Command{Use: "cluster", Short: "Show and change the settings of the whole cluster, and restore a lost one"}
	command.AddCommand(newClusterShowCommand(), newClusterSetCommand(), newClusterRestoreCommand(), newRetainedCommand())
	return command
}

func newClusterShowCommand() *cobra.Command {
	command := &cobra.Command{Use: "show", Short: "Show the settings", Args: cobra.NoArgs}
	return newClientCommand(command, func(ctx context.Context, s *session, _ []string) error {
		response, err := s.GetSettings(ctx, &evacv1.GetSettingsRequest{})
		if err != nil {
			return err
		}
		return s.printResult(response, func(table io.Writer) { printSettings(table, response.Settings) })
	})
}

func newClusterSetCommand() *cobra.Command {
	command := &cobra.Command{Use: "set", Short: "Change settings while the cluster runs", Args: cobra.NoArgs}
	groupSize := command.Flags().Int32("group-size", 0, "voters of each VM, disk and address group: 3 or 5")
	acceptsDiskRisk := command.Flags().Bool("accept-disk-risk", false, acceptDiskRiskUsage+"; undo it with =false")
	pausesRebalancing := command.Flags().Bool("pause-rebalancing", false, "start no move that only balances the fleet; undo it with =false")
	requiresPreconditions := command.Flags().Bool("require-preconditions", false, "refuse API calls that change something without naming its ID and revision; undo it with =false")
	privateNetworks := command.Flags().StringSlice("private-networks", nil, "all IPv4 `prefixes` that have a route to the VM network; only other networks use public addresses")
	var store objectStoreFlags
	store.registerFlags(command, newKeyUsage)
	var fetchRate int64
	command.Flags().Var(newRateFlag(&fetchRate), "object-store-fetch-rate", "limit for the background downloads of all hosts together, such as 150Gbit")
	return newClientCommand(command, func(ctx context.Context, s *session, _ []string) (err error) {
		request := &evacv1.UpdateSettingsRequest{PrivateNetworks: *privateNetworks}
		if command.Flags().Changed("private-networks") && len(*privateNetworks) == 0 {
			return newExitError(exitUsage, "--private-networks is empty; for none, name the VM network")
		}
		if command.Flags().Changed("object-store") {
			if request.ObjectStore, err = store.buildAccess(s.messages); err != nil {
				return err
			}
		}
		if command.Flags().Changed("object-store-fetch-rate") {
			request.ObjectStoreFetchRate = &fetchRate
		}
		if command.Flags().Changed("group-size") {
			request.GroupSize = groupSize
		}
		if command.Flags().Changed("accept-disk-risk") {
			request.AcceptDiskRisk = acceptsDiskRisk
		}
		if command.Flags().Changed("pause-rebalancing") {
			request.PauseRebalancing = pausesRebalancing
		}
		if command.Flags().Changed("require-preconditions") {
			request.RequirePreconditions = requiresPreconditions
		}
		if proto.Size(request) == 0 {
			return newExitError(exitUsage, "no setting was given; see evac cluster set --help")
		}
		response, err := s.UpdateSettings(ctx, request)
		if err != nil {
			return err
		}
		return s.printResult(response, func(table io.Writer) { printSettings(table, response.Settings) })
	})
}

func printSettings(table io.Writer, settings *evacv1.Settings) {
	printRow(table, "Group size:", settings.GetGroupSize())
	printRow(table, "Accept disk risk:", settings.GetAcceptDiskRisk())
	printRow(table, "Pause rebalancing:", settings.GetPauseRebalancing())
	printRow(table, "Require preconditions:", settings.GetRequirePreconditions())
	printRow(table, "Private networks:", strings.Join(settings.GetPrivateNetworks(), ", "))
	printRow(table, "Object store:", cmp.Or(settings.GetObjectStoreUrl(), "none"))
	if settings.GetObjectStoreUrl() != "" {
		printRow(table, "Object store fetch rate:", units.FormatRate(settings.ObjectStoreFetchRate))
	}
}
