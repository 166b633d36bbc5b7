package placement

import (
	"context"
	"maps"
	"sync"
	"time"

	"evac/internal/base/ids"
)

// memoryHolds remembers which host keeps memory for a VM at this host's request; see Ledger.AwaitDemand. The zero value is empty.
type memoryHolds struct {
	mu   sync.Mutex
	byVM map[ids.VMID]memoryHold
}

type memoryHold struct {
	host   ids.HostID
	expiry time.Time
}

// replaceHold follows a request for room or, without isHold, a reservation for vm on host. It cancels the hold of any other host in
// the background, so that other VMs can use the memory that was freed there.
func (p *Placer) replaceHold(ctx context.Context, vm ids.VMID, host ids.HostID, isHold bool) {
	h, now := &p.holds, time.Now()
	h.mu.Lock()
	defer h.mu.Unlock()
	maps.DeleteFunc(h.byVM, func(_ ids.VMID, hold memoryHold) bool { return now.After(hold.expiry) })
	if previous, exists := h.byVM[vm]; exists && previous.host != host {
		go p.CancelReservation(ctx, previous.host, vm)
	}
	if delete(h.byVM, vm); !isHold {
		return
	}
	if h.byVM == nil {
		h.byVM = map[ids.VMID]memoryHold{}
	}
	h.byVM[vm] = memoryHold{host: host, expiry: now.Add(ReservationTTL)}
}
