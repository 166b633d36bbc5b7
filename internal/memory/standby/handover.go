package standby

import (
	"context"
	"fmt"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/memory"
	"evac/internal/memory/migration"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// handover tells a migration's target of the guest's filled replicas, so that it need not fill new ones.
type handover struct {
	Key              migration.Key `cbor:"1,keyasint"`
	Replicas         []location    `cbor:"2,keyasint"`
	ZoneReplicaCount int           `cbor:"3,keyasint"`
	// CurrentPages has the encoded current set of each of Replicas at the start of the migration. The few pages that the
	// guest writes until its pause fail their hashes in the next migration, like any other outdated page.
	CurrentPages [][]byte `cbor:"4,keyasint,omitempty"`
}

var handoverMethod = transport.Method[handover, struct{}]{Name: "standby.handover", Class: linksched.ClassControl}

// handReplicasOver ignores a failure, after which Close removes the replicas.
func (c *Copy) handReplicasOver(ctx context.Context, key migration.Key, target ids.HostID) {
	c.mu.Lock()
	request := handover{Key: key, ZoneReplicaCount: c.zoneReplicaCount}
	for _, r := range c.replicas {
		if r.hasBeenFilled() {
			request.Replicas, request.CurrentPages = append(request.Replicas, r.location), append(request.CurrentPages, r.encodeCurrentPages())
		}
	}
	c.mu.Unlock()
	if len(request.Replicas) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if _, err := handoverMethod.Call(ctx, c.manager.config.Transport, target, request); err == nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.handedOver = append(c.handedOver, request.Replicas...)
	}
}

func (r *replica) encodeCurrentPages() []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.collectWritesLocked()
	return r.current.Encode()
}

// decodeCurrentPages returns the empty set if h has no valid one for the replica at held.
func (h handover) decodeCurrentPages(held location, pageCount uint32) *memory.Bitmap {
	if index := slices.Index(h.Replicas, held); index >= 0 && index < len(h.CurrentPages) {
		if pages, err := memory.DecodeBitmap(h.CurrentPages[index], pageCount); err == nil {
			return pages
		}
	}
	return memory.NewBitmap(pageCount)
}

func (m *Manager) handleHandover(_ context.Context, _ ids.HostID, request handover) (struct{}, error) {
	_, err := m.updateLoad(request.Key, func(l *Load) { l.handover = request })
	return struct{}{}, err
}

// updateLoad calls update under m.mu.
func (m *Manager) updateLoad(key migration.Key, update func(*Load)) (*Load, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	l, ok := m.loads[key]
	if !ok {
		return nil, fmt.Errorf("host is not the target of VM %s at epoch %d", key.VM, key.Epoch)
	}
	update(l)
	return l, nil
}

// inheritReplicas takes over the replica that load has used, and those of its handover. It precedes all other uses of c.
func (c *Copy) inheritReplicas(load *Load) {
	m := c.manager
	m.mu.Lock()
	loaded, received := load.location, load.handover
	m.mu.Unlock()
	c.zoneReplicaCount = min(received.ZoneReplicaCount, maxZoneReplicaCount)
	others := slices.DeleteFunc(slices.Clone(received.Replicas), func(listed location) bool { return listed == loaded })
	for _, inherited := range slices.Insert(others, 0, loaded) {
		if inherited.Holder == 0 {
			continue
		}
		if inherited.Holder == m.config.Transport.GetHost() || m.config.Disabled {
			m.removeCopy(inherited)
			continue
		}
		r := c.newReplica(inherited)
		if inherited == loaded {
			r.current = load.getLoadedPages()
		} else {
			r.current = received.decodeCurrentPages(inherited, load.pageCount)
			r.current.Intersect(r.unsent)
		}
		r.unsent.RemoveAll(r.current)
		if slices.Contains(received.Replicas, inherited) {
			r.skipFill()
		}
		c.replicas = append(c.replicas, r)
	}
}
