package testbed

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"syscall"

	"evac/internal/testing/drill/scenario"
)

// PartialFault is a fault that leaves the node connected.
type PartialFault struct {
	Action scenario.Action
	// Peers are the other ends of scenario.ActionCutPair.
	Peers          []string
	MaxPacketBytes int
	Slowdown       scenario.Slowdown
	// VM restricts scenario.ActionFreezeGuest to one guest.
	VM string
}

// InjectFault implements Controller.
func (l *Local) InjectFault(names []string, fault PartialFault) (func() error, error) {
	nodes, err := l.getNodes(names)
	if err != nil {
		return nil, err
	}
	var undoFunctions []func() error
	undo := sync.OnceValue(func() (err error) {
		for _, undoFault := range undoFunctions {
			err = errors.Join(err, undoFault())
		}
		return err
	})
	for _, node := range nodes {
		if node.isRemote {
			continue
		}
		undoFault, err := l.injectNodeFault(node, fault)
		if err != nil {
			return nil, errors.Join(fmt.Errorf("%s on node %s: %w", fault.Action, node.Name, err), undo())
		}
		undoFunctions = append(undoFunctions, undoFault)
	}
	return undo, nil
}

func (l *Local) injectNodeFault(node *localNode, fault PartialFault) (func() error, error) {
	filter := packetFilter{addresses: listAddresses([]*localNode{node})}
	switch fault.Action {
	case scenario.ActionKillAgent, scenario.ActionRestartAgent:
		return l.killAgent(node)
	case scenario.ActionSlow:
		return l.slowDownNode(node, fault.Slowdown)
	case scenario.ActionFillDisk:
		return l.fillVolume(node)
	case scenario.ActionBreakDriver:
		return l.removeGuestLink(node)
	case scenario.ActionFreezeGuest:
		return l.freezeGuests(node, fault.VM)
	case scenario.ActionDropLargePackets:
		filter.maxPassingBytes = fault.MaxPacketBytes
	case scenario.ActionCutGateways:
		l.mu.Lock()
		for _, other := range l.nodes {
			if other.IsGateway {
				filter.peers = append(filter.peers, other.Address)
			}
		}
		l.mu.Unlock()
	case scenario.ActionCutPair:
		peers, err := l.getNodes(fault.Peers)
		if filter.peers = listAddresses(peers); len(peers) == 0 {
			return nil, errors.Join(errors.New("the fault has no valid peer"), err)
		}
	default:
		return nil, errors.New("the testbed has no such fault")
	}
	return l.installFilter(filter)
}

// removeGuestLink takes the node's evac-guest away. Running guests are not affected.
func (l *Local) removeGuestLink(node *localNode) (func() error, error) {
	if err := os.Remove(node.GuestPath); err != nil {
		return nil, err
	}
	return func() error { return os.Symlink(l.config.GuestBinary, node.GuestPath) }, nil
}

// freezeGuests stops the node's guests of vm, or all of its guests if vm is empty.
func (l *Local) freezeGuests(node *localNode, vm string) (func() error, error) {
	signalGuests := func(signal syscall.Signal, matches func(Guest) bool) ([]Guest, error) {
		guests, err := l.ListGuests()
		guests = slices.DeleteFunc(guests, func(guest Guest) bool { return !matches(guest) })
		for _, guest := range guests {
			_ = syscall.Kill(guest.PID, signal) // a process that is gone needs no signal
		}
		return guests, err
	}
	frozen, err := signalGuests(syscall.SIGSTOP, func(guest Guest) bool { return guest.Node == node.Name && (vm == "" || guest.VM == vm) })
	if len(frozen) == 0 {
		return nil, errors.Join(errors.New("no guest matches"), err)
	}
	return func() error {
		_, err := signalGuests(syscall.SIGCONT, func(guest Guest) bool { return slices.Contains(frozen, guest) })
		return err
	}, nil
}
