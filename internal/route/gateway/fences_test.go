package gateway

import (
	"encoding/binary"
	"sync"
	"testing"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"evac/internal/base/ids"
	"evac/internal/route/overlay/tunnel"
)

// blockFencePort drops the datagrams to the gateways' fence port in the test's namespace.
func (c *testCluster) blockFencePort() (getDropCount func() uint64, unblock func()) {
	connection := &nftables.Conn{}
	table := connection.AddTable(&nftables.Table{Family: nftables.TableFamilyIPv4, Name: "fence"})
	chain := connection.AddChain(&nftables.Chain{
		Table: table, Name: "input", Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookInput, Priority: nftables.ChainPriorityFilter,
	})
	connection.AddRule(&nftables.Rule{Table: table, Chain: chain, Exprs: []expr.Any{
		&expr.Meta{Key: expr.MetaKeyL4PROTO, Register: 1},
		&expr.Cmp{Register: 1, Data: []byte{unix.IPPROTO_UDP}},
		&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseTransportHeader, Offset: 2, Len: 2},
		&expr.Cmp{Register: 1, Data: binary.BigEndian.AppendUint16(nil, getNodeAddress(0).Port()+tunnel.FencePortOffset)},
		&expr.Counter{},
		&expr.Verdict{Kind: expr.VerdictDrop},
	}})
	c.requireSuccess(connection.Flush())
	unblock = sync.OnceFunc(func() {
		connection.DelTable(table)
		c.requireSuccess(connection.Flush())
	})
	c.Cleanup(unblock)
	return func() uint64 {
		rules, err := connection.GetRules(table, chain)
		c.requireSuccess(err)
		return rules[0].Exprs[len(rules[0].Exprs)-2].(*expr.Counter).Packets
	}, unblock
}

func TestGatewayReportsBlockedFencePort(t *testing.T) {
	c := startCluster(t)
	_, unblock := c.blockFencePort()
	c.startGateway(0)
	c.waitUntilStats("every agent is reported", 0, func(stats Stats) bool { return stats.FenceBlockedAgentCount == len(c.agents) })
	unblock()
	c.waitUntilStats("no agent is reported", 0, func(stats Stats) bool { return stats.FenceBlockedAgentCount == 0 })
}

// The target announces nothing and the first redirects are lost, so only a repeated one can fence.
func TestRepeatedRedirectFencesFrozenGatewayAfterLostAnnouncement(t *testing.T) {
	const targetEpoch ids.Epoch = 2
	const lostRedirectCount = 2
	c := startCluster(t)
	runWhileFrozen := c.startGatewayProcess()
	client, source := c.startMarkerClient()
	getDropCount, unblock := c.blockFencePort()
	forwarded := make(chan error, 1)
	runWhileFrozen(func() {
		client.sendMarker(source, 1)
		go func() { forwarded <- source.Forward(t.Context(), c.agents[1].id, targetEpoch) }()
		c.waitUntil("redirects are lost", func() bool { return getDropCount() >= lostRedirectCount })
		unblock()
		time.Sleep(freezeDuration) // This exceeds the longest interval between two redirects.
	})
	c.requireSuccess(<-forwarded)
	c.waitUntilStats("the old packet is rejected", 0, func(stats Stats) bool { return stats.StalePacketsRejected == 1 })
	target := c.agents[1].openPort(1, targetEpoch)
	client.sendMarker(target, byte(targetEpoch))
	client.requireMarker(byte(targetEpoch))
}
