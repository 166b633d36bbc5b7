package provision

import (
	"context"
	"slices"
	"sync"

	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
)

// groupLocks orders this agent's creations within each anti-affinity group. The zero value is ready for use.
type groupLocks struct {
	mu sync.Mutex
	// releases holds a channel for each locked group, which is closed at its release.
	releases map[string]chan struct{}
}

func (l *groupLocks) lockGroup(ctx context.Context, group string) (unlock func(), err error) {
	for {
		l.mu.Lock()
		released, isLocked := l.releases[group]
		if !isLocked {
			if l.releases == nil {
				l.releases = map[string]chan struct{}{}
			}
			released = make(chan struct{})
			l.releases[group] = released
		}
		l.mu.Unlock()
		if !isLocked {
			return func() {
				l.mu.Lock()
				defer l.mu.Unlock()
				delete(l.releases, group)
				close(released)
			}, nil
		}
		select {
		case <-released:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// chooseZones sets the zones that have the fewest VMs of the creation's group, and keeps this agent's other creations
// in that group waiting until unlock. A wrong choice, as after concurrent creations through two agents, is repaired later.
func (p *Provisioner) chooseZones(ctx context.Context, c *creation) (unlock func()) {
	group, zones := c.Spec.AntiAffinityGroup, placement.ListUsableZones(p.Placer.Members)
	if group == "" || !c.needsOwner() || len(zones) < 2 {
		return func() {}
	}
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	unlock, err := p.creatingGroups.lockGroup(ctx, group)
	if err != nil {
		return func() {}
	}
	ctx, cancel = context.WithTimeout(ctx, purgeTimeout)
	defer cancel()
	records := slices.DeleteFunc(p.Catalog.ListGroupedVMs(ctx, group), func(record vmrecord.Record) bool { return record.ID == c.replaced.ID })
	c.zones = placement.ComputeSpreads(records, p.Placer.Members)[group].ListEmptiestZones(zones)
	return unlock
}
