// Package nat translates between the private address of one VM and the public address of its pool.
//
// The VM owns a block of that address's ports, which follows from its own address (package addresspool). A gateway
// thus finds the VM of a packet from its port alone, changes nothing in it, and stores nothing per connection. The VM's
// agent rewrites the local address and port, so the guest sees the remote ones unchanged:
//
//   - A published port needs no state. Its public port is in the VM's spec.
//   - Any other packet to a public network starts an outbound flow, if the VM may have those. Only the remote end of a
//     flow can send to its port. The flows move with the VM and outlive its agent. A full table refuses new flows
//     with an ICMP error, and evicts only those that have ended or have never been answered.
//   - An ICMP error follows the packet that it quotes, and changes no flow.
//   - A later fragment has no port, so fragments pass only for a VM that has all ports of its address.
//
// A new agent translates nothing until it has reached a replica of the catalog's first shard.
package nat

import (
	"cmp"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"evac/internal/cluster/catalog/addresspool"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/route/overlay/tunnel"
)

// Config describes one VM. It is immutable.
type Config struct {
	GuestAddress netip.Addr
	// Block is zero while the VM's pool is unknown or has no public address.
	Block           addresspool.PortBlock
	Published       []vmrecord.PublishedPort
	HasOutbound     bool
	PrivateNetworks addresspool.Networks
}

func (c *Config) findGuestPort(publicPort uint16, isUDP bool) (guestPort uint16, isPublished bool) {
	for _, published := range c.Published {
		if published.IsUDP == isUDP && c.Block.GetPublicPort(published) == publicPort {
			return published.Port, true
		}
	}
	return 0, false
}

func (c *Config) findPublicPort(guestPort uint16, isUDP bool) (publicPort uint16, isPublished bool) {
	for _, published := range c.Published {
		if published.IsUDP == isUDP && published.Port == guestPort {
			return c.Block.GetPublicPort(published), true
		}
	}
	return 0, false
}

func (c *Config) isPublic(address netip.Addr) bool {
	return address.IsGlobalUnicast() && !c.PrivateNetworks.Contains(address)
}

func (c *Config) usesPublicAddress() bool { return c.HasOutbound || len(c.Published) > 0 }

// Translator is safe for concurrent use. Before SetConfig it passes no input, and all output unchanged.
type Translator struct {
	config atomic.Pointer[Config]

	// mu guards the fields below.
	mu sync.Mutex
	// words is nil unless SetMemory has been called, and table until the first flow is needed.
	words []uint64
	table *flowTable
}

// SetConfig applies to later packets. Flows outlast it.
func (t *Translator) SetConfig(config Config) { t.config.Store(&config) }

var emptyConfig Config

func (t *Translator) getConfig() *Config { return cmp.Or(t.config.Load(), &emptyConfig) }

// SetMemory makes the translator keep its flows in WordCount words, and use those that are there. It precedes the first flow.
func (t *Translator) SetMemory(words []uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.words, t.table = words, nil
}

func (t *Translator) ensureTableLocked() *flowTable {
	if t.table == nil {
		if t.words == nil {
			t.words = make([]uint64, WordCount)
		}
		t.table = newFlowTable(t.words)
	}
	return t.table
}

// ExportFlows returns the flows in a form that does not depend on the host's clock.
func (t *Translator) ExportFlows() []uint64 {
	if !t.getConfig().HasOutbound {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.ensureTableLocked().exportFlows(time.Now().Unix())
}

// ImportFlows adds the result of ExportFlows.
func (t *Translator) ImportFlows(words []uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.ensureTableLocked().importFlows(words, time.Now().Unix())
}

// TranslateInput rewrites the packets for the public address, and removes those that the VM does not expect.
func (t *Translator) TranslateInput(packets [][]byte) [][]byte {
	config := t.getConfig()
	return slices.DeleteFunc(packets, func(data []byte) bool {
		_, destination, ok := tunnel.ParseAddresses(data)
		return ok && destination != config.GuestAddress && !t.translateInput(config, data)
	})
}

func (t *Translator) translateInput(config *Config, data []byte) (isAdmitted bool) {
	packet, ok := ParsePacket(data, Destination)
	if !ok || !config.usesPublicAddress() || !packet.BelongsTo(config.Block) {
		return false
	}
	guestPort, isAdmitted := config.findGuestPort(packet.Local.Port(), packet.IsUDP)
	if packet.outer.isLaterFragment() {
		isAdmitted = true
	} else if !isAdmitted && config.HasOutbound {
		guestPort, isAdmitted = t.recordInput(&packet)
	}
	if isAdmitted {
		packet.setLocal(netip.AddrPortFrom(config.GuestAddress, guestPort))
	}
	return isAdmitted
}

func (t *Translator) recordInput(packet *Packet) (guestPort uint16, hasFlow bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	table, now := t.ensureTableLocked(), time.Now().Unix()
	slot, hasFlow := table.findFlow(table.byPublicPort, newFlowKey(packet.Remote, packet.Local.Port(), packet.IsUDP), now)
	if hasFlow && !packet.isICMPError() {
		table.storeFlow(slot, table.getFlow(slot).recordPacket(packet.getTCPFlags(), flagRemoteClosed, now))
	}
	return table.getFlow(slot).key.localPort, hasFlow
}

// Output is a guest's packets after their translation.
type Output struct {
	// Private packets are unchanged, and Public ones have the public source address.
	Private, Public [][]byte
	// Refusals are ICMP errors for the guest.
	Refusals [][]byte
}

// TranslateOutput rewrites packets in place. Those that need the public address and cannot have it are in no list.
func (t *Translator) TranslateOutput(packets [][]byte) (output Output) {
	config := t.getConfig()
	if !config.usesPublicAddress() {
		return Output{Private: packets}
	}
	for _, data := range packets {
		packet, ok := ParsePacket(data, Source)
		if !ok || packet.Local.Addr() != config.GuestAddress || !config.isPublic(packet.outer.getAddress(Destination)) {
			output.Private = append(output.Private, data)
			continue
		}
		publicPort, hasPort := config.findPublicPort(packet.Local.Port(), packet.IsUDP)
		switch {
		case !hasPort && !config.HasOutbound && !packet.outer.isLaterFragment():
			output.Private = append(output.Private, data)
			continue
		case !config.Block.GatewayAddress.IsValid(), packet.IsFragment() && !config.Block.IsWholeAddress():
			continue
		case hasPort, packet.outer.isLaterFragment():
		default:
			if publicPort, hasPort = t.recordOutput(config, &packet); !hasPort {
				if !packet.isICMPError() {
					output.Refusals = append(output.Refusals, packet.buildRefusal())
				}
				continue
			}
		}
		packet.setLocal(netip.AddrPortFrom(config.Block.GatewayAddress, publicPort))
		output.Public = append(output.Public, data)
	}
	return output
}

func (t *Translator) recordOutput(config *Config, packet *Packet) (publicPort uint16, hasFlow bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	table, key, now := t.ensureTableLocked(), newFlowKey(packet.Remote, packet.Local.Port(), packet.IsUDP), time.Now().Unix()
	slot, hasFlow := table.findFlow(table.byGuestPort, key, now)
	if packet.isICMPError() {
		return table.getFlow(slot).publicPort, hasFlow
	}
	if !hasFlow {
		if publicPort, hasFlow = table.selectPort(key, config, now); hasFlow {
			slot, hasFlow = table.addFlow(flow{key: key, publicPort: publicPort, expiry: now}, now)
		}
	}
	if hasFlow {
		table.storeFlow(slot, table.getFlow(slot).recordPacket(packet.getTCPFlags(), flagGuestClosed, now))
	}
	return table.getFlow(slot).publicPort, hasFlow
}

// BelongsTo reports whether the packet's local address and port are in block.
func (p *Packet) BelongsTo(block addresspool.PortBlock) bool {
	return p.Local.Addr() == block.GatewayAddress && (block.IsWholeAddress() || !p.IsFragment() && block.ContainsPort(p.Local.Port()))
}
