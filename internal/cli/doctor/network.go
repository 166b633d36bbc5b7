package doctor

import (
	"fmt"
	"net"
	"slices"

	"evac/internal/route/overlay/tunnel"
)

// checkMTU examines the interfaces that can carry traffic between nodes. It sends no packet.
func checkMTU() Result {
	interfaces, err := net.Interfaces()
	if err == nil {
		err = validateMTUs(slices.DeleteFunc(interfaces, func(candidate net.Interface) bool { return !hasRoutableAddress(candidate) }))
	}
	return newResult("MTU", fmt.Sprintf("at least %d", tunnel.PathMTU), err, StatusWarn,
		fmt.Sprintf("raise the MTU of the network between the nodes to %d, or let IP fragments pass its firewalls", tunnel.PathMTU))
}

func hasRoutableAddress(candidate net.Interface) bool {
	addresses, _ := candidate.Addrs() // An interface that has disappeared has none.
	return slices.ContainsFunc(addresses, func(address net.Addr) bool {
		network, ok := address.(*net.IPNet)
		return ok && network.IP.IsGlobalUnicast()
	})
}

func validateMTUs(interfaces []net.Interface) error {
	for _, candidate := range interfaces {
		if candidate.MTU < tunnel.PathMTU {
			return fmt.Errorf("%s has MTU %d, less than %d, so full-size guest packets that cross it are fragmented", candidate.Name, candidate.MTU, tunnel.PathMTU)
		}
	}
	return nil
}
