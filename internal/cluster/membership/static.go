package membership

import (
	"cmp"
	"slices"
	"sync"

	"evac/internal/base/ids"
)

// Static is a membership without a network, for simulations. All of its directories see every
// change at once.
type Static struct {
	mu      sync.Mutex
	members map[ids.HostID]Member
	// alive caches the alive members, and is nil after a change.
	alive []Member
}

// NewStatic returns an empty membership.
func NewStatic() *Static { return &Static{members: make(map[ids.HostID]Member)} }

// Join adds or replaces member, marks it alive and returns its directory.
func (s *Static) Join(member Member) Directory {
	s.mu.Lock()
	defer s.mu.Unlock()
	member.Alive = true
	s.members[member.ID], s.alive = member, nil
	return staticDirectory{s, member.ID}
}

// SetAlive sets the Alive field of a member that has joined.
func (s *Static) SetAlive(id ids.HostID, alive bool) {
	staticDirectory{s, id}.UpdateLocal(func(member *Member) { member.Alive = alive })
}

type staticDirectory struct {
	*Static
	local ids.HostID
}

func (d staticDirectory) GetMember(id ids.HostID) (Member, bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	member, ok := d.members[id]
	return member, ok
}

func (d staticDirectory) ListMembers() []Member {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.alive == nil {
		for _, member := range d.members {
			if member.Alive {
				d.alive = append(d.alive, member)
			}
		}
		sortMembers(d.alive)
	}
	if d.members[d.local].Alive {
		return d.alive
	}
	members := append(slices.Clone(d.alive), d.members[d.local])
	sortMembers(members)
	return members
}

func (d staticDirectory) UpdateLocal(update func(*Member)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if member, ok := d.members[d.local]; ok {
		update(&member)
		d.members[d.local], d.alive = member, nil
	}
}

func sortMembers(members []Member) {
	slices.SortFunc(members, func(a, b Member) int { return cmp.Compare(a.ID, b.ID) })
}
