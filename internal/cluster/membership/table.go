package membership

import (
	"cmp"
	"fmt"
	"net/netip"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/format/wire"
)

const (
	formatVersion = 1
	// DeadMemberRetention is how long GetMember returns a dead member.
	DeadMemberRetention = 24 * time.Hour
)

// metadata is what one process gossips about itself: formatVersion, then CBOR. Nodes of every
// version read it, to learn whether they can work together, so it can only gain optional fields.
type metadata struct {
	Member Member `cbor:"1,keyasint"`
	// Generation is the process's start time in Unix nanoseconds, raised if the clock was
	// behind that of a predecessor at the same address or with the same data directory.
	Generation int64 `cbor:"2,keyasint"`
}

func (m metadata) encode() []byte { return append([]byte{formatVersion}, wire.Encode(m)...) }

func decodeMetadata(data []byte) (metadata, error) {
	if len(data) == 0 || data[0] != formatVersion {
		return metadata{}, fmt.Errorf("metadata of %d bytes does not start with format version %d", len(data), formatVersion)
	}
	decoded, err := wire.DecodeKnownFields[metadata](data[1:])
	if err == nil && (decoded.Member.ID == 0 || !decoded.Member.Address.IsValid()) {
		err = fmt.Errorf("metadata has invalid ID %s or address %s", decoded.Member.ID, decoded.Member.Address)
	}
	decoded.Member.Versions = cmp.Or(decoded.Member.Versions, version1Range)
	return decoded, err
}

// entry is the latest generation of one ID.
type entry struct {
	metadata
	// reachable is the view of memberlist. Member.Alive also requires that no other entry
	// supersedes this one.
	reachable bool
	// deathTime is when Member.Alive became false.
	deathTime time.Time
	// hidesProcess is true if the entry is unreachable, and a process with its ID and a lower generation has since been reachable.
	hidesProcess bool
}

// conflictsWith reports whether a and b cannot both be current.
func (a *entry) conflictsWith(b *entry) bool {
	return a != b && (a.Member.Address == b.Member.Address || hasSameName(a.Member, b.Member))
}

// supersedes reports whether a is the current one of two conflicting entries. A newer agent that has not probed its
// namesake may be a duplicate that is about to exit, so it must not hide the older one.
func (a *entry) supersedes(b *entry) bool {
	switch {
	case a.Member.Address == b.Member.Address || a.Member.Role == RoleGateway || a.Member.HasTakenName && b.Member.HasTakenName:
		return a.Generation > b.Generation
	case a.Member.HasTakenName || b.Member.HasTakenName:
		return a.Member.HasTakenName
	}
	return a.Generation < b.Generation
}

func hasSameName(a, b Member) bool { return a.Name != "" && a.Name == b.Name && a.Role == b.Role }

// table holds the known members. Its methods are safe for concurrent use.
type table struct {
	mu      sync.RWMutex
	local   *entry
	entries map[ids.HostID]*entry
	// alive caches ListMembers, and is nil after a change.
	alive []Member
	// hostsByAddress holds the member that was most recently alive at each node address.
	hostsByAddress map[netip.AddrPort]ids.HostID
	// duplicates holds the reachable processes with the local ID or name, by node address.
	duplicates map[netip.AddrPort]metadata
	// isRemoved reports the hosts that count as unreachable although they may still have the gossip key.
	isRemoved func(ids.HostID) bool
}

func newTable(local metadata) *table {
	local.Member.Alive = true
	localEntry := &entry{metadata: local, reachable: true}
	return &table{
		local:          localEntry,
		isRemoved:      func(ids.HostID) bool { return false },
		duplicates:     map[netip.AddrPort]metadata{},
		entries:        map[ids.HostID]*entry{local.Member.ID: localEntry},
		hostsByAddress: map[netip.AddrPort]ids.HostID{local.Member.Address: local.Member.ID},
	}
}

// applyEvent records what memberlist reports about one process and returns the changed members.
func (t *table) applyEvent(reported metadata, reachable bool) (changed []ids.HostID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.applyEventLocked(reported, reachable)
}

// applyRemovals marks the removed hosts unreachable and returns the changed members.
func (t *table) applyRemovals() (changed []ids.HostID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for id, e := range t.entries {
		if e != t.local && e.reachable && t.isRemoved(id) {
			changed = append(changed, t.applyEventLocked(e.metadata, false)...)
		}
	}
	return changed
}

func (t *table) applyEventLocked(reported metadata, reachable bool) (changed []ids.HostID) {
	id, local := reported.Member.ID, t.local
	reachable = reachable && !t.isRemoved(id)
	// The local process has bound its address, which proves that it is the newer one.
	// So does the death of another process with the local ID, which peers would otherwise keep
	// resolving the ID to.
	isPredecessor := reported.Member.Address == local.Member.Address || id == local.Member.ID && !reachable
	if isPredecessor && reported.Generation > local.Generation {
		local.Generation = reported.Generation + 1
		changed = append(changed, local.Member.ID)
	}
	if reachable && isDuplicate(reported.Member, local.Member) {
		t.duplicates[reported.Member.Address] = reported
	} else if reported.Generation >= t.duplicates[reported.Member.Address].Generation {
		delete(t.duplicates, reported.Member.Address)
	}
	current := t.entries[id]
	if current == local {
		return changed
	} else if current != nil && reported.Generation < current.Generation {
		current.hidesProcess = reachable && !current.reachable
		return changed
	}
	if current == nil {
		current = &entry{deathTime: time.Now()}
		t.entries[id] = current
	}
	// A version before the local range would make the local node refuse those of its own release.
	isVersionRaised := reported.Member.ClusterVersion > local.Member.ClusterVersion && reported.Member.ClusterVersion >= local.Member.Versions.Min
	if isVersionRaised {
		local.Member.ClusterVersion = reported.Member.ClusterVersion
		changed = append(changed, local.Member.ID)
	}
	previous := current.Member
	current.metadata, current.reachable, current.hidesProcess = reported, reachable, false
	current.Member.Alive = previous.Alive
	if t.updateAliveLocked(current) || current.Member != previous {
		changed = append(changed, id)
	}
	for _, other := range t.entries {
		if (isVersionRaised || other.conflictsWith(current)) && t.updateAliveLocked(other) {
			changed = append(changed, other.Member.ID)
		}
	}
	t.alive = nil
	return changed
}

// updateAliveLocked recomputes e.Member.Alive and reports whether it changed.
func (t *table) updateAliveLocked(e *entry) bool {
	if e == t.local {
		return false
	}
	alive := e.reachable && isCompatible(t.local.Member, e.Member)
	for _, other := range t.entries {
		if other.reachable && other.conflictsWith(e) && other.supersedes(e) {
			alive = false
		}
	}
	if alive {
		t.hostsByAddress[e.Member.Address] = e.Member.ID
	}
	if alive == e.Member.Alive {
		return false
	}
	e.Member.Alive, e.deathTime = alive, time.Now()
	return true
}

func (t *table) updateLocal(update func(*Member)) (id ids.HostID, changed bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	previous := t.local.Member
	update(&t.local.Member)
	if t.local.Member.ClusterVersion != previous.ClusterVersion || t.local.Member.HasTakenName != previous.HasTakenName {
		for _, other := range t.entries {
			t.updateAliveLocked(other)
		}
	}
	t.alive = nil
	return previous.ID, t.local.Member != previous
}

func (t *table) getLocal() metadata {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.local.metadata
}

func (t *table) getMember(id ids.HostID) (Member, bool) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if e := t.entries[id]; e != nil {
		return e.Member, true
	}
	return Member{}, false
}

func (t *table) getHostAtAddress(address netip.AddrPort) ids.HostID {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.hostsByAddress[address]
}

func (t *table) listAliveMembers() []Member {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.alive == nil {
		for _, e := range t.entries {
			if e.Member.Alive {
				t.alive = append(t.alive, e.Member)
			}
		}
		sortMembers(t.alive)
	}
	return t.alive
}

func (t *table) listOlderDuplicates() (members []Member) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, duplicate := range t.duplicates {
		if duplicate.Generation < t.local.Generation {
			members = append(members, duplicate.Member)
		}
	}
	return members
}

// listHidingEntries returns the dead entries that a running process with their ID must outrank.
func (t *table) listHidingEntries() (hiding []metadata) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, e := range t.entries {
		if e.hidesProcess {
			hiding = append(hiding, e.metadata)
		}
	}
	return hiding
}

// isAddressAliveLocked reports whether an alive member has the node address.
func (t *table) isAddressAliveLocked(address netip.AddrPort) bool {
	e := t.entries[t.hostsByAddress[address]]
	return e != nil && e.Member.Alive && e.Member.Address == address
}

func (t *table) isAddressAlive(address netip.AddrPort) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.isAddressAliveLocked(address)
}

// listDeadAddresses returns the addresses without an alive member whose member died within maxAge.
func (t *table) listDeadAddresses(maxAge time.Duration) []netip.AddrPort {
	t.mu.RLock()
	defer t.mu.RUnlock()
	var addresses []netip.AddrPort
	for _, e := range t.entries {
		if !e.Member.Alive && time.Since(e.deathTime) <= maxAge && !t.isAddressAliveLocked(e.Member.Address) {
			addresses = append(addresses, e.Member.Address)
		}
	}
	return addresses
}

func (t *table) removeExpiredMembers() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for id, e := range t.entries {
		if !e.reachable && time.Since(e.deathTime) > DeadMemberRetention {
			delete(t.entries, id)
			if t.hostsByAddress[e.Member.Address] == id {
				delete(t.hostsByAddress, e.Member.Address)
			}
		}
	}
}
