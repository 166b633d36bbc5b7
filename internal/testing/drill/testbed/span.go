package testbed

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"evac/internal/testing/drill/history"
)

const (
	// MaxMachineCount is the number of client blocks in clientNetwork.
	MaxMachineCount = 4096
	// TunnelLinkName is the device that leads to the other machines.
	TunnelLinkName = "span0"

	fabricTunnelID = 1
	clientTunnelID = 2
	// tunnelReleaseTimeout is how long the kernel may keep the devices of a drill that has ended.
	tunnelReleaseTimeout = time.Minute
	// tunnelOverheadBytes covers the outer IPv4, UDP and VXLAN headers and the inner Ethernet header.
	tunnelOverheadBytes = 50
	// A node's MTU is at least that of Ethernet, which the overlay needs, and at most a jumbo frame.
	minNodeMTU = 1500
	maxNodeMTU = 9000
)

// Span joins the testbeds of several machines. One VXLAN tunnel connects their fabrics, and another
// their client namespaces, so nodes and clients have the addresses and the faults that they have on
// one machine. The devices live in the sandbox and only their UDP socket in the machine's network,
// which therefore needs no route, rule or sysctl and no cleanup.
//
// Every machine must add all nodes, in the same order. The tunnels are not authenticated. The
// traffic of agents, gateways and the drill is, but that of clients is not.
type Span struct {
	// Index is the index of this machine in Addresses.
	Index     int
	Addresses []netip.Addr
	// Port is the UDP port of the tunnels on every machine.
	Port uint16
	// Network is the machine's own network namespace: see OpenMachineNetwork.
	Network *os.File
	// NodeMachines maps the name of each node to the index of its machine.
	NodeMachines map[string]int
	// NextGatewayMachine gets the clients' packets for which this machine has no healthy gateway, unless it is Index.
	NextGatewayMachine int
}

// GetMachineAddress returns the address at which the client namespaces reach that of a machine.
func GetMachineAddress(machineIndex int) netip.Addr {
	return getClientBlock(machineIndex).Addr().Next()
}

func getMachineHardwareAddress(machineIndex int) net.HardwareAddr {
	return net.HardwareAddr{2, 0, 0, 1, byte(machineIndex >> 8), byte(machineIndex)}
}

// spanTunnels are this machine's ends of the tunnels of a Span.
type spanTunnels struct {
	span                   *Span
	fabric                 *namespace
	fabricLink, clientLink netlink.Link
	mtu                    int
	// machineLinkIndex is the interface of the machine that carries the tunnels.
	machineLinkIndex int
	// nextGatewayMachine is nil if Span.NextGatewayMachine is this machine.
	nextGatewayMachine *netlink.NexthopInfo
}

func createTunnels(span *Span, fabric, clients *namespace) (*spanTunnels, error) {
	t := &spanTunnels{span: span, fabric: fabric}
	err := (&namespace{file: span.Network}).runInside(func() (err error) {
		link, err := findLinkTo(span.Addresses[(span.Index+1)%len(span.Addresses)])
		if err != nil {
			return err
		}
		// If the link allows less than minNodeMTU inside a tunnel, the kernel fragments the tunnel's datagrams.
		t.machineLinkIndex, t.mtu = link.Attrs().Index, min(max(link.Attrs().MTU-tunnelOverheadBytes, minNodeMTU), maxNodeMTU)
		return errors.Join(t.createDevice(fabricTunnelID, fabric), t.createDevice(clientTunnelID, clients))
	})
	if err == nil {
		err = fabric.runInside(func() (err error) {
			t.fabricLink, err = t.connectDevice()
			return err
		})
	}
	if err == nil {
		t.clientLink, err = t.connectDevice()
	}
	for index := range span.Addresses {
		if err == nil && index != span.Index {
			err = addMachineRoute(t.clientLink, getClientBlock(index), index, GetMachineAddress(span.Index).AsSlice())
		}
	}
	if err != nil {
		return nil, fmt.Errorf("connect machine %d to its peers on UDP port %d: %w", span.Index, span.Port, err)
	}
	if span.NextGatewayMachine != span.Index {
		t.nextGatewayMachine = &netlink.NexthopInfo{
			LinkIndex: t.clientLink.Attrs().Index, Flags: int(netlink.FLAG_ONLINK),
			Gw: GetMachineAddress(span.NextGatewayMachine).AsSlice(),
		}
	}
	return t, nil
}

func findLinkTo(peer netip.Addr) (netlink.Link, error) {
	routes, err := netlink.RouteGet(peer.AsSlice())
	if err != nil {
		return nil, fmt.Errorf("find the route to %s: %w", peer, err)
	}
	return netlink.LinkByIndex(routes[0].LinkIndex)
}

// readMachineCounters reads the interface that carries the tunnels.
func (t *spanTunnels) readMachineCounters() (counters history.InterfaceCounters, err error) {
	err = (&namespace{file: t.span.Network}).runInside(func() (err error) {
		counters, err = readInterfaceCounters(t.machineLinkIndex)
		return err
	})
	return counters, err
}

// createDevice creates a device in destination whose socket is in the calling thread's namespace.
func (t *spanTunnels) createDevice(tunnelID int, destination *namespace) error {
	attributes := netlink.NewLinkAttrs()
	attributes.Name, attributes.MTU, attributes.HardwareAddr = TunnelLinkName, t.mtu, getMachineHardwareAddress(t.span.Index)
	attributes.Namespace = netlink.NsFd(destination.getDescriptor())
	device := &netlink.Vxlan{LinkAttrs: attributes, VxlanId: tunnelID, Port: int(t.span.Port)}
	err := netlink.LinkAdd(device)
	for deadline := time.Now().Add(tunnelReleaseTimeout); errors.Is(err, unix.EEXIST) && time.Now().Before(deadline); {
		time.Sleep(200 * time.Millisecond)
		err = netlink.LinkAdd(device)
	}
	if err != nil {
		return fmt.Errorf("create VXLAN device %d (it needs the kernel option VXLAN and a port that no other drill uses): %w", tunnelID, err)
	}
	return nil
}

// connectDevice starts the device in the calling thread's namespace and makes every machine its neighbour.
func (t *spanTunnels) connectDevice() (netlink.Link, error) {
	link, err := netlink.LinkByName(TunnelLinkName)
	if err != nil {
		return nil, err
	}
	if err := netlink.LinkSetUp(link); err != nil {
		return nil, fmt.Errorf("start the VXLAN device: %w", err)
	}
	for index, address := range t.span.Addresses {
		hardwareAddress := getMachineHardwareAddress(index)
		if index == t.span.Index {
			continue
		}
		err := errors.Join(addNeighbour(link, GetMachineAddress(index), hardwareAddress), netlink.NeighAppend(&netlink.Neigh{
			LinkIndex: link.Attrs().Index, Family: unix.AF_BRIDGE, State: netlink.NUD_PERMANENT, Flags: netlink.NTF_SELF,
			IP: address.AsSlice(), HardwareAddr: hardwareAddress,
		}))
		if err != nil {
			return nil, fmt.Errorf("add machine %d at %s: %w", index, address, err)
		}
	}
	return link, nil
}

func addMachineRoute(link netlink.Link, destination netip.Prefix, machineIndex int, source net.IP) error {
	err := netlink.RouteAdd(&netlink.Route{
		LinkIndex: link.Attrs().Index, Dst: convertPrefix(destination), Src: source,
		Gw: GetMachineAddress(machineIndex).AsSlice(), Flags: int(netlink.FLAG_ONLINK),
	})
	if err != nil {
		return fmt.Errorf("route %s to machine %d: %w", destination, machineIndex, err)
	}
	return nil
}

// routeNode routes the address of another machine's node through both tunnels.
func (t *spanTunnels) routeNode(address netip.Addr, machineIndex int) error {
	destination := netip.PrefixFrom(address, 32)
	return errors.Join(
		addMachineRoute(t.clientLink, destination, machineIndex, GetMachineAddress(t.span.Index).AsSlice()),
		t.fabric.runInside(func() error { return addMachineRoute(t.fabricLink, destination, machineIndex, nil) }),
	)
}
