package cli

import (
	"net/netip"

	"github.com/spf13/cobra"

	evacv1 "evac/api/evac/v1"
	"evac/internal/route/guestfilter"
)

// addNetworkFlags returns a function that applies the given flags to the ingress rules and the address of a spec.
func addNetworkFlags(command *cobra.Command) (applyFlags func(*evacv1.VMSpec)) {
	flags := command.Flags()
	rules := flags.StringArray("ingress", nil, `admit only what a `+"`rule`"+` names, such as tcp/80 or "udp/7777 from app=lobby"; repeatable; "none" admits nothing, and "all" everything`)
	address := flags.String("address", "", "the VM's IPv4 `address`, which stays reserved for 30 days after its deletion; empty for any")
	return func(spec *evacv1.VMSpec) {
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
