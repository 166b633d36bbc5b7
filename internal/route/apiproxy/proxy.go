// Package apiproxy serves the API on a gateway, whose address outlasts the agents.
//
// It relays each TCP connection to one agent. TLS ends at that agent, so the agent's view of a connection,
// by which it recognizes delayed requests, is the same as without the proxy.
package apiproxy

import (
	"bufio"
	"bytes"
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
	// firstAnswerTimeout doubles with each silent agent, because all of them may only be slow.
	firstAnswerTimeout, lastAnswerTimeout = time.Second, time.Minute
	// maxOpeningBytes exceeds the size of a TLS ClientHello.
	maxOpeningBytes  = 64 << 10
	acceptRetryDelay = 50 * time.Millisecond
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

// relayConnection gives client to the first agent that answers it. The kernel also accepts connections for a frozen agent.
func relayConnection(ctx context.Context, client net.Conn, source netip.Addr, members membership.Directory) {
	defer client.Close()
	defer context.AfterFunc(ctx, func() { client.Close() })()
	agentDialer, agents := dialer.New(source), listAgents(members)
	agentDialer.Timeout = dialTimeout
	var opening bytes.Buffer
	timeout := firstAnswerTimeout
	agents = agents[:min(len(agents), maxDialCount)]
	// The second pass returns to a slow agent if the later ones refuse the connection.
	for index, member := range slices.Concat(agents, agents) {
		if index >= len(agents)-1 {
			timeout = lastAnswerTimeout
		}
		agent, err := agentDialer.DialContext(ctx, "tcp", GetAddress(member.Address).String())
		if err != nil {
			continue
		}
		answer, isClientOpen := waitForAnswer(client, agent, &opening, timeout)
		if answer != nil {
			copyBothWays(client, agent, answer)
		}
		if agent.Close(); answer != nil || !isClientOpen {
			return
		}
		timeout *= 2
	}
}

// waitForAnswer sends agent the bytes of opening, and those that client adds to them. It returns nil unless agent answers within
// timeout. The bytes are the start of a TLS handshake, so their repetition has no effect.
func waitForAnswer(client, agent net.Conn, opening *bytes.Buffer, timeout time.Duration) (answer io.Reader, isClientOpen bool) {
	_ = agent.SetDeadline(time.Now().Add(timeout)) // A closed connection also fails the calls that follow.
	var sending sync.WaitGroup
	sending.Go(func() {
		received := io.TeeReader(io.LimitReader(client, int64(maxOpeningBytes-opening.Len())), opening)
		_, err := io.Copy(agent, io.MultiReader(bytes.NewReader(opening.Bytes()), received))
		if isClientOpen = err != nil && !errors.Is(err, net.ErrClosed); !isClientOpen {
			agent.Close()
		}
	})
	reader := bufio.NewReader(agent)
	if _, err := reader.Peek(1); err == nil {
		answer = reader
	}
	_ = client.SetReadDeadline(time.Now())
	sending.Wait()
	_, _ = client.SetReadDeadline(time.Time{}), agent.SetDeadline(time.Time{})
	return answer, isClientOpen
}

// copyBothWays ends with either direction, since the API's clients do not half-close a connection. answer reads from agent.
func copyBothWays(client, agent net.Conn, answer io.Reader) {
	copyUntilEnd := func(destination io.Writer, source io.Reader) {
		_, _ = io.Copy(destination, source) // The client sees an error as the end of its connection.
		agent.Close()
		client.Close()
	}
	var directions sync.WaitGroup
	directions.Go(func() { copyUntilEnd(agent, client) })
	copyUntilEnd(client, answer)
	directions.Wait()
}
