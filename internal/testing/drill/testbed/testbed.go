// Package testbed runs cluster nodes as process trees in network namespaces, caps their links and
// injects faults from outside.
//
// A testbed lives in a sandbox (see RunSandbox): a private PID, mount and network namespace. The
// sandbox's network namespace is the client namespace, so the drill and its child processes reach
// VMs and APIs with ordinary sockets. All other namespaces are anonymous and are held only by file
// descriptors and processes. Nothing has a global name and nothing touches the machine's own
// network, so testbeds do not interfere with each other, and the kernel frees everything when the
// sandbox ends.
//
//	           client namespace (10.101.0.1-8) ---- player namespace (198.51.100.2)
//	    | mgmt0                          | mgmt0: multipath route to the VM network, and one route per pool
//	host namespace ...               gateway namespace ...
//	    | eth0, capped both ways         | eth0
//	           fabric namespace (routes 10.100.0.0/16)
//
// The fabric is a router, not a bridge: a bridge has at most 1,023 ports, and n hosts on it need n²
// entries in the machine-wide neighbour table. Partitions and zone delays act in the fabric only.
// API calls use mgmt0, so they reach a partitioned host and do not count against its link.
//
// The testbeds of several machines can be joined into one: see Span.
package testbed

import (
	"context"
	"net/netip"

	"evac/internal/testing/drill/history"
)

// Networks of a testbed. They exist only inside its namespaces.
var (
	// VMNetwork is routed from the client namespace to the gateways.
	VMNetwork   = netip.MustParsePrefix("10.200.0.0/16")
	nodeNetwork = netip.MustParsePrefix("10.100.0.0/16")
	// gatewayNetwork is the part of nodeNetwork that gateways use.
	gatewayNetwork = netip.MustParsePrefix("10.100.254.0/24")
	clientNetwork  = netip.MustParsePrefix("10.101.0.0/16")
	// routerAddress is the next hop of every node in the fabric.
	routerAddress = netip.MustParseAddr("10.100.255.254")
)

// ListClientAddresses returns the source addresses of the client namespace. Each allows about
// 64,000 connections to one VM. Unbound sockets use the first.
func ListClientAddresses() []netip.Addr { return listClientAddresses(0) }

// getClientBlock returns the part of clientNetwork that belongs to a machine.
func getClientBlock(machineIndex int) netip.Prefix {
	octets := clientNetwork.Addr().As4()
	octets[2], octets[3] = byte(machineIndex>>4), byte(machineIndex<<4)
	return netip.PrefixFrom(netip.AddrFrom4(octets), 28)
}

func listClientAddresses(machineIndex int) []netip.Addr {
	addresses := make([]netip.Addr, 8)
	address := getClientBlock(machineIndex).Addr()
	for index := range addresses {
		address = address.Next()
		addresses[index] = address
	}
	return addresses
}

// NodeSpec describes a host or a gateway.
type NodeSpec struct {
	Name string
	// Zone is empty for gateways and the object store.
	Zone      string
	IsGateway bool
	// LinkBytesPerSecond caps each direction. 0 leaves the link uncapped.
	LinkBytesPerSecond int64
}

// Node is a node that has been added to a testbed.
type Node struct {
	NodeSpec
	// Address stays the same across restarts.
	Address       netip.Addr
	DataDirectory string
	LogPath       string
	// GuestPath is empty without Config.GuestBinary.
	GuestPath string
}

// LinkCounters are the totals of a node's link to the fabric, over all its restarts.
type LinkCounters struct {
	SentBytes     int64
	ReceivedBytes int64
	// DroppedPackets counts queue overflows in both directions.
	DroppedPackets int64
}

// Guest is a guest process.
type Guest struct {
	Node  string
	VM    string
	Epoch uint64
	PID   int
	// MemoryBytes is the size of the guest's RAM mapping; 0 until the guest has mapped it.
	MemoryBytes int64
}

// File is a regular file in a node's data directory.
type File struct {
	// Path is relative to the data directory.
	Path           string
	SizeBytes      int64
	AllocatedBytes int64
}

// Controller injects faults and observes nodes from outside. Its methods are safe for concurrent
// use. A fault's undo function does nothing to a node that has since crashed, except that
// partitions and link rates belong to the network and outlast a restart.
type Controller interface {
	// Crash disconnects the nodes and then kills their process trees, so peers receive no reset.
	Crash(names ...string) error
	// Pause freezes the nodes' process trees. Their kernels still acknowledge packets.
	Pause(names ...string) (resume func() error, err error)
	// Partition cuts the nodes off from all other nodes, but not from each other. With oneWay they
	// can still send.
	Partition(names []string, oneWay bool) (heal func() error, err error)
	// SetLink overrides the link rate of the nodes; 0 lifts the cap. The latest override wins.
	SetLink(names []string, bytesPerSecond int64) (restore func() error, err error)
	// InjectFault applies fault to each of the nodes. It outlasts their restarts.
	InjectFault(names []string, fault PartialFault) (undo func() error, err error)

	// SaveData copies the data directory as it is at one instant. It freezes the node briefly and
	// reports the start and the end of that freeze to onFreeze.
	SaveData(name string, onFreeze func(frozen bool)) error
	// RestoreData replaces the data directory of a stopped node by the copy from SaveData.
	RestoreData(name string) error
	// EraseData empties the data directory of a stopped node.
	EraseData(name string) error

	// GetUsages returns what the operating system shows of the nodes.
	GetUsages(names []string) ([]history.HostUsage, error)
	// FindSaturations returns the signs of overloaded machines since the previous call.
	FindSaturations() ([]history.Saturation, error)
	ListMachines() []history.Machine
	// SampleMachines returns the counters of every machine.
	SampleMachines() ([]history.MachineSample, error)
	// DigestLogs counts the messages in the nodes' logs, on every machine.
	DigestLogs() ([]history.LogMessage, error)
	// IsZoneRTTApplied reports whether packets between zones are delayed.
	IsZoneRTTApplied() bool
}

// Testbed is a Controller that also runs the nodes.
type Testbed interface {
	Controller
	// AddNode assigns an address and an empty data directory. The node is not started.
	AddNode(spec NodeSpec) (Node, error)
	// GetPoolHook returns the gateways' --pool-hook.
	GetPoolHook() (string, error)
	// Start connects the node and runs command on it. For a gateway, it returns once clients are
	// routed to it.
	Start(ctx context.Context, name string, command []string) error
}
