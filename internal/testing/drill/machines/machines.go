// Package machines runs one drill on several machines.
//
// Every machine resolves the same plan, derives from it which nodes are its own, and runs them on
// its own testbed. The testbeds are joined by a testbed.Span. Machine 0 is also the coordinator: it
// keeps the scenario's time, selects the hosts of each event, and tells their machines to apply it.
//
// The first machines carry the gateways, the next the clients and the others the hosts. With too few
// machines the clients share those of the gateways, and machine 0 is one of them. All clients of one
// VM run on one machine and record a history on that machine's clock. At the end each such history
// is converted to the coordinator's clock (see history.Clock) and merged into the coordinator's.
// The coordinator relays the routes that the gateways' hooks set to every machine with clients, and
// puts a VM's clients beside the gateway of its pool.
//
// # Protocol
//
// The coordinator opens one TLS 1.3 connection to each machine, inside the span. Both ends prove a
// key that is derived from the shared secret. The messages are the methods of Service, in the gob
// encoding of package net/rpc. They name nodes and VMs of the plan and carry no command and no
// path: each machine builds the command lines of its own nodes. The first message compares the
// protocol version, the plan and the peer list. A machine ends its nodes when the connection ends,
// and the coordinator aborts the drill when any connection does.
//
// # Roles
//
// With as many machines as nodes, each gets one; with fewer, nodes share. The machines that the hosts leave go first to the
// gateways, one each, then one to the coordinator and the object store, and then to the clients, one per gateway or a
// multiple. Separate client machines double the packets of a gateway's machine, which can be worse; see
// journal/testing/multi-machine-drill.md. The network's delay replaces zone_rtt. An old epoch may follow a new one only
// within the error of the machines' clocks.
package machines

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"slices"

	"evac/internal/testing/drill/load"
	"evac/internal/testing/drill/scenario"
	"evac/internal/testing/drill/testbed"
)

const (
	protocolVersion = 4
	minSecretBytes  = 16
)

// Peers describes the machines of a drill.
type Peers struct {
	// Index is the index of this machine in Addresses.
	Index     int
	Addresses []netip.Addr
	// Port is the UDP port that carries all traffic between the machines.
	Port   uint16
	Secret []byte
	// MaxHostMachineCount, unless it is 0, limits the machines that run hosts.
	MaxHostMachineCount int
	// Network is the machine's own network namespace: see testbed.OpenMachineNetwork.
	Network *os.File `json:"-"`
}

// Validate checks every field but Network.
func (p *Peers) Validate() error {
	switch count := len(p.Addresses); {
	case count < 2 || count > testbed.MaxMachineCount:
		return fmt.Errorf("the peer list has %d machines, expected 2 to %d", count, testbed.MaxMachineCount)
	case p.Index < 0 || p.Index >= count:
		return fmt.Errorf("machine index %d must be between 0 and %d", p.Index, count-1)
	case p.MaxHostMachineCount < 0:
		return fmt.Errorf("host machine count %d must not be negative", p.MaxHostMachineCount)
	case p.Port == 0:
		return fmt.Errorf("peer port %d must be positive", p.Port)
	case len(p.Secret) < minSecretBytes:
		return fmt.Errorf("the secret has %d bytes, expected at least %d; create one with: head -c 32 /dev/urandom | base64", len(p.Secret), minSecretBytes)
	}
	for index, address := range p.Addresses {
		if first := slices.Index(p.Addresses, address); first != index {
			return fmt.Errorf("machines %d and %d have the same address %s", first, index, address)
		}
	}
	return nil
}

// Config describes one machine's part of a drill.
type Config struct {
	Plan  *scenario.Plan
	Peers *Peers
	// MemoryBytes is the memory that all hosts together will use. Each machine touches its share.
	MemoryBytes int64
	// Testbed must leave OnExit, Span and ZoneRTT unset: the delay between zones is that of the
	// machines' own network.
	Testbed testbed.Config
	Cluster testbed.ClusterConfig
	// Load must leave History unset.
	Load load.Config
}

// computeDigest covers everything on which the machines must agree.
func (c Config) computeDigest() ([sha256.Size]byte, error) {
	data, err := json.Marshal([]any{protocolVersion, c.Plan, c.Peers.Addresses, c.Peers.MaxHostMachineCount})
	return sha256.Sum256(data), err
}

// layout assigns the nodes of a plan to machines.
type layout struct {
	// hosts includes those of add_hosts.
	hosts        []scenario.Host
	nodeMachines map[string]int
	// From firstGatewayMachine, gatewayMachineCount machines have gateways, the next clientMachineCount
	// have clients, and the next hostMachineCount have hosts. If clientMachineCount is 0, the machines of
	// the gateways have the clients.
	firstGatewayMachine, gatewayMachineCount, clientMachineCount, hostMachineCount int
}

func (l layout) getFirstHostMachine() int {
	return l.firstGatewayMachine + l.gatewayMachineCount + l.clientMachineCount
}

// listLoadMachines returns the machines that have clients, or gateways whose packets must be captured.
func (l layout) listLoadMachines() []int {
	return listIndexes(l.getFirstHostMachine())[l.firstGatewayMachine:]
}

func (l layout) listClientMachines() []int {
	machines := l.listLoadMachines()
	return machines[len(machines)-cmp.Or(l.clientMachineCount, l.gatewayMachineCount):]
}

// listNearestClientMachines returns the client machines that belong to a machine with gateways.
func (l layout) listNearestClientMachines(gatewayMachine int) []int {
	if l.clientMachineCount == 0 {
		return []int{gatewayMachine}
	}
	return slices.DeleteFunc(l.listClientMachines(), func(index int) bool { return l.getNextGatewayMachine(index) != gatewayMachine })
}

// getNextGatewayMachine returns the value of testbed.Span.NextGatewayMachine.
func (l layout) getNextGatewayMachine(machineIndex int) int {
	if position := slices.Index(l.listLoadMachines(), machineIndex); position >= 0 {
		return l.firstGatewayMachine + (position+1)%l.gatewayMachineCount
	}
	return machineIndex
}

func (l layout) describeMachine(machineIndex int) string {
	switch position := machineIndex - l.firstGatewayMachine; {
	case position < 0 || machineIndex >= l.getFirstHostMachine()+l.hostMachineCount:
		return "no nodes"
	case machineIndex >= l.getFirstHostMachine():
		return "hosts"
	case position >= l.gatewayMachineCount:
		return "clients"
	case l.clientMachineCount > 0:
		return "gateways"
	}
	return "gateways and clients"
}

// computeLayout gives each host a machine of its own if there are enough and maxHostMachineCount is 0
// or allows it. It spreads the gateways over the remaining machines, of which there is at least one.
// If a machine is still left over, the coordinator runs only the object store. The clients get the rest,
// in a multiple of the gateways' machines so that those have equal loads. machineCount must be at least 2.
func computeLayout(plan *scenario.Plan, machineCount, maxHostMachineCount int) layout {
	l := layout{hosts: slices.Clone(plan.Hosts), nodeMachines: map[string]int{}}
	if plan.ObjectStore {
		l.nodeMachines[testbed.ObjectStoreName] = 0
	}
	for _, step := range plan.Steps {
		l.hosts = append(l.hosts, step.NewHosts...)
	}
	l.hostMachineCount = min(len(l.hosts), machineCount-1, cmp.Or(maxHostMachineCount, machineCount))
	l.gatewayMachineCount = max(1, min(len(plan.Gateways), machineCount-l.hostMachineCount))
	l.firstGatewayMachine = min(1, machineCount-l.gatewayMachineCount-l.hostMachineCount)
	spareCount := machineCount - l.firstGatewayMachine - l.gatewayMachineCount - l.hostMachineCount
	l.clientMachineCount = spareCount - spareCount%l.gatewayMachineCount
	for index, name := range plan.Gateways {
		l.nodeMachines[name] = l.firstGatewayMachine + index%l.gatewayMachineCount
	}
	for index, host := range l.hosts {
		l.nodeMachines[host.Name] = l.getFirstHostMachine() + index%l.hostMachineCount
	}
	return l
}
