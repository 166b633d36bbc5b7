// Package apiproxy serves the API on a gateway, whose address outlasts the agents.
//
// It relays each TCP connection to one agent. TLS ends at that agent, so the agent's view of a connection,
// by which it recognizes delayed requests, is the same as without the proxy.
package apiproxy

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/netutil"

	"evac/internal/base/workqueue"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/membership"
	"evac/internal/network/dialer"
)

// PortOffset is the distance of the API's TCP port from a node's port, on agents and gateways.
const PortOffset = 3

const (
	// maxConnectionCount keeps the clients of the API from using up the gateway's descriptors.
	maxConnectionCount = 2048
	dialTimeout        = 500 * time.Millisecond
	maxDialCount       = 8
	acceptRetryDelay   = 50 * time.Millisecond
)

// GetAddress returns the API address of the node at node.
func GetAddress(node netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(node.Addr(), node.Port()+PortOffset)
}

// Serve listens at the API address of node, and relays to the agents among members until ctx ends.
func Serve(ctx context.Context, node netip.AddrPort, members membership.Directory) error {
	listener, err := net.Listen("tcp", GetAddress(node).String())
	if err != nil {
		return err
	}
	listener = netutil.LimitListener(listener, maxConnectionCount)
	context.AfterFunc(ctx, func() { listener.Close() })
	var relays sync.WaitGroup
	defer relays.Wait()
	for {
		if client, err := listener.Accept(); err == nil {
			relays.Go(func() { relayConnection(ctx, client, node.Addr(), members) })
		} else if errors.Is(err, net.ErrClosed) || workqueue.Sleep(ctx, acceptRetryDelay) != nil {
			return nil
		}
	}
}

// listAgents returns the agents in random order, but those that are likely to stay first.
func listAgents(members membership.Directory) []membership.Member {
	agents := slices.DeleteFunc(slices.Clone(members.ListMembers()), func(member membership.Member) bool { return member.Role != membership.RoleAgent })
	rand.Shuffle(len(agents), func(i, j int) { agents[i], agents[j] = agents[j], agents[i] })
	getRank := func(agent membership.Member) int {
		if state := hoststate.FromGossip(agent); state.IsLeaving() || state.IsDegraded() {
			return 1
		}
		return 0
	}
	slices.SortStableFunc(agents, func(a, b membership.Member) int { return getRank(a) - getRank(b) })
	return agents
}

// relayConnection ends with either direction, since the API's clients do not half-close a connection.
func relayConnection(ctx context.Context, client net.Conn, source netip.Addr, members membership.Directory) {
	defer client.Close()
	agentDialer, agents := dialer.New(source), listAgents(members)
	agentDialer.Timeout = dialTimeout
	for _, member := range agents[:min(len(agents), maxDialCount)] {
		agent, err := agentDialer.DialContext(ctx, "tcp", GetAddress(member.Address).String())
		if err != nil {
			continue
		}
		closeBoth := func() {
			agent.Close()
			client.Close()
		}
		defer context.AfterFunc(ctx, closeBoth)()
		var directions sync.WaitGroup
		for _, ends := range [][2]net.Conn{{agent, client}, {client, agent}} {
			directions.Go(func() {
				_, _ = io.Copy(ends[0], ends[1]) // The client sees an error as the end of its connection.
				closeBoth()
			})
		}
		directions.Wait()
		return
	}
}
