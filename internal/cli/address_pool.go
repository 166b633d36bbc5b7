package cli

import (
	"context"
	"fmt"
	"io"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/yamlfile"
)

func newAddressPoolCommand() *cobra.Command {
	command := &cobra.Command{Use: "address-pool", Short: "Bind parts of the VM network to a zone and a gateway"}
	command.AddCommand(newAddressPoolCreateCommand(), newAddressPoolListCommand(), newAddressPoolDeleteCommand())
	return command
}

func newAddressPoolCreateCommand() *cobra.Command {
	request := &evacv1.CreateAddressPoolsRequest{}
	var addressPath string
	command := newClientCommand(&cobra.Command{
		Use: "create --zone ZONE --prefix PREFIX", Short: "Give a prefix a home zone", Args: cobra.NoArgs,
		Long: "Make each /26 of a prefix a pool of 63 addresses. New VMs in the zone get their addresses from it. VMs that\n" +
			"already have one of them move to the zone live, when that pays. Repeating the command changes nothing.\n\n" +
			"A pool with a public address gives each VM 1,024 of its ports, or all if it is a /32. Write PUBLIC=ROUTED if the\n" +
			"network translates the address before it reaches a gateway. An existing pool can gain a public address.",
		Example: "  evac address-pool create --zone a --prefix 10.200.0.0/21 --public-addresses-file a.txt\n" +
			"  evac address-pool create --zone a --prefix 10.200.32.1/32 --public-address 203.0.113.80",
	}, func(ctx context.Context, s *session, _ []string) (err error) {
		if addressPath != "" {
			if request.PublicAddresses, err = readPublicAddresses(addressPath); err != nil {
				return exitError{err, exitUsage}
			}
		}
		response, err := s.CreateAddressPools(ctx, request)
		if err != nil {
			return err
		}
		if existingCount := len(response.Pools) - int(response.CreatedCount); existingCount > 0 {
			printLine(s.messages, "Pools that already existed with these settings: %d", existingCount)
		}
		return s.printChangedPools(response, response.Pools)
	})
	command.Flags().StringVar(&request.Zone, "zone", "", "home `zone` of the pools")
	command.Flags().StringVar(&request.Prefix, "prefix", "", "IPv4 `prefix` inside the VM network, a /26 or larger, or a /32")
	command.Flags().StringArrayVar(&request.PublicAddresses, "public-address", nil, "`PUBLIC[=ROUTED]` of the next pool; repeatable")
	command.Flags().StringVar(&addressPath, "public-addresses-file", "", "`file` with a line PUBLIC[=ROUTED] for each pool")
	command.MarkFlagsMutuallyExclusive("public-address", "public-addresses-file")
	rejectZeroValue(command, "public-addresses-file", "")
	_ = command.MarkFlagRequired("zone")
	_ = command.MarkFlagRequired("prefix")
	return command
}

// readPublicAddresses skips empty lines and comments.
func readPublicAddresses(path string) (addresses []string, err error) {
	data, err := yamlfile.ReadFile(path)
	for line := range strings.Lines(strings.TrimPrefix(string(data), "\ufeff")) {
		if address, _, _ := strings.Cut(line, "#"); strings.TrimSpace(address) != "" {
			addresses = append(addresses, strings.TrimSpace(address))
		}
	}
	if err == nil && (len(addresses) == 0 || !utf8.Valid(data)) {
		err = fmt.Errorf("%s has no address, or is not UTF-8 text", path)
	}
	return addresses, err
}

func (s *session) printChangedPools(response any, pools []*evacv1.AddressPool) error {
	return s.printResult(response, func(table io.Writer) {
		printRow(table, "PREFIX", "ZONE", "PUBLIC ADDRESS")
		for _, pool := range pools {
			printRow(table, pool.Prefix, pool.Zone, pool.PublicAddress)
		}
	})
}

func newAddressPoolListCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{
		Use: "list", Aliases: []string{"ls"}, Short: "List the pools with their gateways", Args: cobra.NoArgs,
		Long: "List the pools. AWAY counts the VMs that run outside the pool's zone.",
	}, func(ctx context.Context, s *session, _ []string) error {
		response, err := s.ListAddressPools(ctx, &evacv1.ListAddressPoolsRequest{})
		if err != nil {
			return err
		}
		return s.printResult(response, func(table io.Writer) {
			printRow(table, "PREFIX", "ZONE", "PUBLIC ADDRESS", "GATEWAY", "VMS", "AWAY")
			for _, pool := range response.Pools {
				printRow(table, pool.Prefix, pool.Zone, pool.PublicAddress, formatNames(pool.Gateways), pool.VmCount, pool.AwayVmCount)
			}
		})
	})
}

func newAddressPoolDeleteCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{
		Use: "delete PREFIX", Short: "Delete the pools inside a prefix", Args: cobra.ExactArgs(1), ValidArgsFunction: cobra.NoFileCompletions,
		Long: "Delete the pools inside a prefix. Their VMs keep running at their addresses, without a home zone. Remove the\n" +
			"routes that --pool-hook has made for them, because no gateway maintains those any more. A pool whose public\n" +
			"address a VM uses cannot be deleted.",
	}, func(ctx context.Context, s *session, arguments []string) error {
		response, err := s.DeleteAddressPools(ctx, &evacv1.DeleteAddressPoolsRequest{Prefix: arguments[0]})
		if err != nil {
			return err
		}
		return s.printChangedPools(response, response.Pools)
	})
}
