package testbed

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/vishvananda/netlink"
)

// Pause implements Testbed.
func (l *Local) Pause(names ...string) (func() error, error) {
	_, resume, err := l.freezeNodes(names)
	return resume, err
}

// freezeNodes freezes the running ones of the named nodes and returns their process trees.
func (l *Local) freezeNodes(names []string) (map[*localNode]*processTree, func() error, error) {
	nodes, err := l.getNodes(names)
	if err != nil {
		return nil, nil, err
	}
	trees := map[*localNode]*processTree{}
	resume := sync.OnceValue(func() error {
		l.mu.Lock()
		defer l.mu.Unlock()
		for node, tree := range trees {
			if node.tree == tree {
				tree.resumeProcesses()
			}
		}
		return l.updateClientRouteLocked()
	})
	l.mu.Lock()
	for _, node := range nodes {
		if node.tree != nil {
			trees[node] = node.tree
			err = errors.Join(err, node.tree.freezeProcesses())
		}
	}
	err = errors.Join(err, l.updateClientRouteLocked())
	l.mu.Unlock()
	if err != nil {
		return nil, nil, errors.Join(err, resume())
	}
	return trees, resume, nil
}

// Partition implements Testbed.
func (l *Local) Partition(names []string, oneWay bool) (func() error, error) {
	nodes, err := l.getNodes(names)
	if err != nil {
		return nil, err
	}
	removeTable, err := l.installFilter(packetFilter{addresses: listAddresses(nodes), isOneWay: oneWay})
	if err != nil {
		return nil, err
	}
	changePartitionCount := func(change int) error {
		l.mu.Lock()
		defer l.mu.Unlock()
		for _, node := range nodes {
			node.partitionCount += change
		}
		return l.updateClientRouteLocked()
	}
	heal := sync.OnceValue(func() error { return errors.Join(removeTable(), changePartitionCount(-1)) })
	if err := changePartitionCount(1); err != nil {
		return nil, errors.Join(err, heal())
	}
	return heal, nil
}

// SetLink implements Testbed.
func (l *Local) SetLink(names []string, bytesPerSecond int64) (func() error, error) {
	nodes, err := l.getNodes(names)
	if err != nil {
		return nil, err
	}
	changeOverrides := func(change func([]*int64) []*int64) (err error) {
		l.mu.Lock()
		defer l.mu.Unlock()
		for _, node := range nodes {
			node.rateOverrides = change(node.rateOverrides)
			err = errors.Join(err, l.applyRateLocked(node))
		}
		return err
	}
	restore := sync.OnceValue(func() error {
		return changeOverrides(func(overrides []*int64) []*int64 {
			return slices.DeleteFunc(overrides, func(override *int64) bool { return override == &bytesPerSecond })
		})
	})
	if err := changeOverrides(func(overrides []*int64) []*int64 { return append(overrides, &bytesPerSecond) }); err != nil {
		return nil, errors.Join(err, restore())
	}
	return restore, nil
}

func (l *Local) applyRateLocked(node *localNode) error {
	bytesPerSecond := node.LinkBytesPerSecond
	if count := len(node.rateOverrides); count > 0 {
		bytesPerSecond = *node.rateOverrides[count-1]
	}
	if node.attachment == nil || bytesPerSecond == 0 && !node.attachment.hasQueue {
		return nil
	}
	node.attachment.hasQueue = true
	if err := node.attachment.setRate(l.fabric, bytesPerSecond); err != nil {
		return fmt.Errorf("cap the link of node %s: %w", node.Name, err)
	}
	return nil
}

// updateClientRouteLocked routes clients to the gateways that a load balancer would find healthy.
// Like a load balancer, it uses every running gateway if none is healthy. If the span names
// another machine with gateways, it passes the packets to that instead, which applies the same rule.
func (l *Local) updateClientRouteLocked() error {
	var running, healthy []*netlink.NexthopInfo
	for _, gateway := range l.gateways {
		if !gateway.isForwarding {
			continue
		}
		nextHop := &netlink.NexthopInfo{LinkIndex: gateway.attachment.clientLink.Attrs().Index, Gw: gateway.Address.AsSlice()}
		running = append(running, nextHop)
		if gateway.tree.freezeCount == 0 && gateway.partitionCount == 0 {
			healthy = append(healthy, nextHop)
		}
	}
	switch {
	case len(healthy) > 0:
		return routeVMNetwork(healthy, l.clientAddress)
	case l.tunnels != nil && l.tunnels.nextGatewayMachine != nil:
		return routeVMNetwork([]*netlink.NexthopInfo{l.tunnels.nextGatewayMachine}, l.clientAddress)
	default:
		return routeVMNetwork(running, l.clientAddress)
	}
}
