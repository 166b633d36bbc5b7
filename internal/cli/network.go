package cli

import (
	"fmt"
	"io"
	"net/netip"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	evacv1 "evac/api/evac/v1"
	"evac/internal/route/guestfilter"
)

// addNetworkFlags returns a function that applies the given flags to the network settings of a spec.
func addNetworkFlags(command *cobra.Command) (applyFlags func(*evacv1.VMSpec)) {
	flags := command.Flags()
	rules := flags.StringArray("ingress", nil, `admit only what a `+"`rule`"+` names, such as tcp/80 or "udp/7777 from app=lobby"; repeatable; "none" admits nothing, and "all" everything`)
	address := flags.String("address", "", "the VM's IPv4 `address`, which stays reserved for 30 days after its deletion; empty for any")
	zone := flags.String("zone", "", "home `zone`, from whose address pools the VM gets its address; empty for that of its first host")
	published := flags.StringSlice("publish", nil, "let public networks reach this `port`, such as tcp/443; repeatable; the list replaces the VM's, and none empties it")
	outbound := flags.String("outbound", "", "`mode` of the guest's connections to public networks: nat gives them the pool's public address, and none does not")
	return func(spec *evacv1.VMSpec) {
		if slices.Equal(*published, []string{"none"}) {
			spec.Publish = nil
		} else if flags.Changed("publish") {
			spec.Publish = strings.Split(strings.Join(*published, ","), ",") // An empty value stays one, which the cluster refuses.
		}
		if flags.Changed("outbound") {
			spec.Outbound = *outbound
		}
		if flags.Changed("zone") {
			spec.Zone = *zone
		}
		if len(*rules) == 1 && (*rules)[0] == "all" {
			spec.Ingress = nil
		} else if flags.Changed("ingress") {
			spec.Ingress = *rules
		}
		if flags.Changed("address") {
			spec.Address = *address
		}
	}
}

func describeHomeZone(vm *evacv1.VM) string {
	if vm.HomeZone == "" || vm.HostZone == "" || vm.HostZone == vm.HomeZone {
		return vm.HomeZone
	}
	return vm.HomeZone + " (its host is in zone " + vm.HostZone + ")"
}

func printPublicAccess(table io.Writer, vm *evacv1.VM) {
	for _, endpoint := range vm.Endpoints {
		printRow(table, "Endpoint:", fmt.Sprintf("%s/%d at %s:%d", endpoint.Protocol, endpoint.GuestPort, endpoint.Address, endpoint.Port))
	}
	if vm.Spec.Outbound != "" {
		printRow(table, "Outbound:", vm.Spec.Outbound+" from "+vm.PublicAddress)
	}
}

// parseDNSUpstream returns the zero address for an empty text.
func parseDNSUpstream(text string) (netip.AddrPort, error) {
	if address, err := netip.ParseAddr(text); err == nil {
		return netip.AddrPortFrom(address, guestfilter.DNSPort), nil
	}
	upstream, err := netip.ParseAddrPort(text)
	if err != nil && text != "" {
		return upstream, newExitError(exitUsage, "--dns-upstream has %q, expected an address such as 192.0.2.2 or 192.0.2.2:53", text)
	}
	return upstream, nil
}
