package testbed

import (
	"errors"
	"fmt"
	"net"
	"net/netip"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	fabricLinkName     = "eth0"
	managementLinkName = "mgmt0"
	// fallbackRoutePriority ranks a route below any that has the default priority.
	fallbackRoutePriority = 1000
)

// Every link is point-to-point, so all nodes can share one hardware address and all their peers
// another. Neighbour entries are permanent: no ARP runs, and no table limit applies.
var (
	nodeHardwareAddress = net.HardwareAddr{2, 0, 0, 0, 0, 1}
	peerHardwareAddress = net.HardwareAddr{2, 0, 0, 0, 0, 2}
)

func convertPrefix(prefix netip.Prefix) *net.IPNet {
	return &net.IPNet{IP: prefix.Addr().AsSlice(), Mask: net.CIDRMask(prefix.Bits(), 32)}
}

func convertAddress(address netip.Addr) *net.IPNet {
	return convertPrefix(netip.PrefixFrom(address, 32))
}

// configureNamespace prepares the calling thread's namespace and assigns it localAddresses.
func configureNamespace(forwarding bool, localAddresses ...netip.Addr) error {
	settings := map[string]string{
		"ipv6/conf/default/disable_ipv6": "1",
		// A reply may return through another gateway than the request took.
		"ipv4/conf/all/rp_filter":          "0",
		"ipv4/conf/default/rp_filter":      "0",
		"ipv4/conf/all/send_redirects":     "0",
		"ipv4/conf/default/send_redirects": "0",
		"ipv4/ip_forward":                  "0",
	}
	if forwarding {
		settings["ipv4/ip_forward"] = "1"
	}
	if err := writeNetworkSettings(settings); err != nil {
		return err
	}
	loopback, err := netlink.LinkByName("lo")
	if err != nil {
		return err
	}
	for _, address := range localAddresses {
		if err := netlink.AddrAdd(loopback, &netlink.Addr{IPNet: convertAddress(address)}); err != nil {
			return fmt.Errorf("add address %s: %w", address, err)
		}
	}
	return netlink.LinkSetUp(loopback)
}

// configureClientNamespace prepares the sandbox's own namespace. It refuses a namespace that is in
// use, so that it can never change the machine's network.
func configureClientNamespace(usesReno bool, clientAddresses []netip.Addr) error {
	addresses, err := netlink.AddrList(nil, netlink.FAMILY_ALL)
	if err != nil {
		return err
	}
	if len(addresses) > 0 {
		return fmt.Errorf("the current network namespace already has the address %s; a testbed needs a new sandbox", addresses[0].IP)
	}
	if usesReno {
		err = writeNetworkSettings(map[string]string{"ipv4/tcp_congestion_control": "reno"})
	}
	return errors.Join(
		err,
		configureNamespace(true, clientAddresses...),
		writeNetworkSettings(map[string]string{
			"ipv4/ip_local_port_range":       "1024 65535",
			"ipv4/tcp_tw_reuse":              "1",
			"ipv4/fib_multipath_hash_policy": "1", // by ports as well as addresses
		}),
		addFallbackRoute(VMNetwork, unix.RTN_UNREACHABLE),
	)
}

func addFallbackRoute(destination netip.Prefix, routeType int) error {
	err := netlink.RouteAdd(&netlink.Route{Dst: convertPrefix(destination), Type: routeType, Priority: fallbackRoutePriority})
	if err != nil {
		return fmt.Errorf("add fallback route to %s: %w", destination, err)
	}
	return nil
}

func createFabric() (*namespace, error) {
	fabric, err := createNamespace()
	if err != nil {
		return nil, err
	}
	err = fabric.runInside(func() error {
		// Packets to a crashed node vanish without an ICMP error.
		return errors.Join(configureNamespace(true), addFallbackRoute(nodeNetwork, unix.RTN_BLACKHOLE))
	})
	if err != nil {
		fabric.close()
		return nil, fmt.Errorf("configure fabric: %w", err)
	}
	return fabric, nil
}

// attachment is the network of one node from its start until its crash. A restart gets a new one,
// because the sockets of a killed process would otherwise deliver their FIN and RST segments.
type attachment struct {
	namespace *namespace
	// nodeLink is in the node's namespace, fabricLink in the fabric's, clientLink in the client's.
	nodeLink, fabricLink, clientLink netlink.Link
	// hasQueue is false until the link is first capped.
	hasQueue bool
}

func (l *Local) attachNode(node Node) (*attachment, error) {
	nodeNamespace, err := createNamespace()
	if err != nil {
		return nil, err
	}
	a := &attachment{namespace: nodeNamespace}
	if err := a.configureLinks(l.fabric, node, l.clientAddress, l.fabricMTU); err != nil {
		return nil, errors.Join(fmt.Errorf("connect node %s: %w", node.Name, err), a.deleteLinks(l.fabric))
	}
	return a, nil
}

func (a *attachment) configureLinks(fabric *namespace, node Node, clientAddress netip.Addr, fabricMTU int) error {
	peerLinkName := formatPeerLinkName(node.Address)
	err := a.namespace.runInside(func() error { return configureNamespace(node.IsGateway) })
	if err != nil {
		return err
	}
	err = fabric.runInside(func() (err error) {
		a.fabricLink, err = a.createPeerLink(peerLinkName, fabricLinkName, node.Address, nil, fabricMTU)
		return err
	})
	if err != nil {
		return err
	}
	if a.clientLink, err = a.createPeerLink(peerLinkName, managementLinkName, node.Address, clientAddress.AsSlice(), 0); err != nil {
		return err
	}
	return a.namespace.runInside(func() (err error) {
		if a.nodeLink, err = configureNodeLink(fabricLinkName, node.Address, routerAddress, nodeNetwork); err != nil {
			return err
		}
		if _, err := configureNodeLink(managementLinkName, node.Address, clientAddress, clientNetwork, netip.PrefixFrom(PlayerAddress, 32)); err != nil {
			return err
		}
		if node.LinkBytesPerSecond > 0 {
			if err := netlink.LinkSetGSOMaxSize(a.nodeLink, computeSegmentBytes(node.LinkBytesPerSecond)); err != nil {
				return fmt.Errorf("set GSO size: %w", err)
			}
		}
		// A gateway whose TUN device is gone must not answer clients with ICMP errors.
		return errors.Join(addFallbackRoute(VMNetwork, unix.RTN_BLACKHOLE), addFallbackRoute(PublicNetwork, unix.RTN_BLACKHOLE))
	})
}

// createPeerLink creates a veth pair between the calling thread's namespace and the node, and
// routes nodeAddress over it.
func (a *attachment) createPeerLink(name, nodeLinkName string, nodeAddress netip.Addr, source net.IP, mtu int) (netlink.Link, error) {
	attributes := netlink.NewLinkAttrs()
	attributes.Name, attributes.HardwareAddr, attributes.Flags = name, peerHardwareAddress, net.FlagUp
	attributes.NumTxQueues, attributes.NumRxQueues, attributes.MTU = 1, 1, mtu
	link := netlink.NewVeth(attributes)
	link.PeerName, link.PeerHardwareAddr = nodeLinkName, nodeHardwareAddress
	link.PeerNamespace = netlink.NsFd(a.namespace.getDescriptor())
	if err := netlink.LinkAdd(link); err != nil {
		return nil, fmt.Errorf("create veth %s: %w", name, err)
	}
	route := &netlink.Route{LinkIndex: link.Index, Dst: convertAddress(nodeAddress), Scope: netlink.SCOPE_LINK, Src: source}
	return link, errors.Join(addNeighbour(link, nodeAddress, nodeHardwareAddress), netlink.RouteAdd(route))
}

func configureNodeLink(name string, nodeAddress, nextHop netip.Addr, destinations ...netip.Prefix) (netlink.Link, error) {
	link, err := netlink.LinkByName(name)
	if err != nil {
		return nil, err
	}
	err = errors.Join(
		netlink.AddrAdd(link, &netlink.Addr{IPNet: convertAddress(nodeAddress)}),
		netlink.LinkSetUp(link),
		addNeighbour(link, nextHop, peerHardwareAddress),
	)
	for _, destination := range destinations {
		err = errors.Join(err, netlink.RouteAdd(&netlink.Route{
			LinkIndex: link.Attrs().Index, Dst: convertPrefix(destination), Gw: nextHop.AsSlice(), Flags: int(netlink.FLAG_ONLINK),
		}))
	}
	if err != nil {
		return nil, fmt.Errorf("configure %s: %w", name, err)
	}
	return link, nil
}

func addNeighbour(link netlink.Link, address netip.Addr, hardwareAddress net.HardwareAddr) error {
	return netlink.NeighSet(&netlink.Neigh{
		LinkIndex: link.Attrs().Index, State: netlink.NUD_PERMANENT, IP: address.AsSlice(), HardwareAddr: hardwareAddress,
	})
}

// deleteLinks deletes the links and releases the namespace. The kernel would delete the links with
// the namespace, but asynchronously, and a restart needs their names and routes at once.
func (a *attachment) deleteLinks(fabric *namespace) error {
	defer a.namespace.close()
	var fabricErr, clientErr error
	if a.fabricLink != nil {
		fabricErr = fabric.runInside(func() error { return netlink.LinkDel(a.fabricLink) })
	}
	if a.clientLink != nil {
		clientErr = netlink.LinkDel(a.clientLink)
	}
	return errors.Join(fabricErr, clientErr)
}

// isVMNetworkRouted reports whether the node's process has routed the VM network to a device.
func (a *attachment) isVMNetworkRouted() bool {
	return a.namespace.runInside(func() error {
		_, err := netlink.RouteGet(VMNetwork.Addr().Next().AsSlice())
		return err
	}) == nil
}

// routeVMNetwork spreads the client namespace's connections over nextHops.
func routeVMNetwork(nextHops []*netlink.NexthopInfo, source netip.Addr) error {
	route := &netlink.Route{Dst: convertPrefix(VMNetwork)}
	if len(nextHops) == 0 {
		route.Type = unix.RTN_UNREACHABLE
	} else {
		route.MultiPath, route.Src = nextHops, source.AsSlice()
	}
	if err := netlink.RouteReplace(route); err != nil {
		return fmt.Errorf("route %s over %d gateways: %w", VMNetwork, len(nextHops), err)
	}
	return nil
}
