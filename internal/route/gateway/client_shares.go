package gateway

import (
	"hash/maphash"
	"net/netip"
	"sync/atomic"
	"time"
)

// clientCountWindow is the time over which clientCounts counts.
const clientCountWindow = time.Second / publicBurstDivisor

// clientCounts estimates the recent packets of each client of each VM. A slot has the number of a window in its upper half, and a
// count in its lower half. Clients that share a slot share a count, and concurrent packets may count as one.
type clientCounts struct {
	seed   maphash.Seed
	origin time.Time
	slots  [1 << 14]atomic.Uint64
}

// countPacket returns the number of packets from client to vm in the current window.
func (c *clientCounts) countPacket(client, vm netip.Addr, now time.Time) int {
	slot := &c.slots[maphash.Comparable(c.seed, [2][4]byte{client.As4(), vm.As4()})%uint64(len(c.slots))]
	value, window := slot.Load(), uint64(uint32(now.Sub(c.origin)/clientCountWindow))
	if value>>32 != window {
		value = window << 32
	}
	slot.Store(value + 1)
	return int(uint32(value)) + 1
}
