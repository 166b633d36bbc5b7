package multiraft

import (
	"slices"
	"sync"

	"evac/internal/base/ids"
)

const (
	maxHintsPerGroup = 12
	// hintGenerationSize is the number of entries after which unused ones begin to be evicted.
	hintGenerationSize = 16384
)

type hintEntry struct {
	// hosts is ordered from the newest hint to the oldest.
	hosts   []ids.HostID
	leaders [ids.KindCatalog + 1]ids.HostID
	relay   relayRoute
}

// hintCache remembers where groups were seen. It approximates LRU eviction with two generations.
type hintCache struct {
	mu                sync.Mutex
	current, previous map[ids.GroupID]hintEntry
}

// getHintKey maps the three groups of a VM to one key.
func getHintKey(group ids.GroupID) ids.GroupID {
	if group.Kind != ids.KindCatalog {
		group.Kind = ids.KindVM
	}
	return group
}

func (c *hintCache) getEntryLocked(group ids.GroupID) hintEntry {
	if entry, found := c.current[getHintKey(group)]; found {
		return entry
	}
	return c.previous[getHintKey(group)]
}

func (c *hintCache) updateEntry(group ids.GroupID, update func(*hintEntry)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	entry := c.getEntryLocked(group)
	update(&entry)
	if c.current == nil || len(c.current) >= hintGenerationSize {
		c.previous, c.current = c.current, map[ids.GroupID]hintEntry{}
	}
	c.current[getHintKey(group)] = entry
}

func (c *hintCache) addHosts(group ids.GroupID, hosts []ids.HostID) {
	if len(hosts) == 0 {
		return
	}
	c.updateEntry(group, func(entry *hintEntry) {
		merged := appendMissing(appendMissing(nil, hosts[:min(len(hosts), maxHintsPerGroup)]...), entry.hosts...)
		entry.hosts = merged[:min(len(merged), maxHintsPerGroup)]
	})
}

func (c *hintCache) setLeader(group ids.GroupID, leader ids.HostID) {
	if group.Kind <= ids.KindCatalog {
		c.updateEntry(group, func(entry *hintEntry) { entry.leaders[group.Kind] = leader })
	}
}

func (c *hintCache) setRelay(group ids.GroupID, route relayRoute) {
	c.updateEntry(group, func(entry *hintEntry) { entry.relay = route })
}

func (c *hintCache) getRelay(group ids.GroupID) relayRoute {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.getEntryLocked(group).relay
}

// listHosts returns the hints, starting with the last known leader.
func (c *hintCache) listHosts(group ids.GroupID) []ids.HostID {
	c.mu.Lock()
	defer c.mu.Unlock()
	entry := c.getEntryLocked(group)
	var hosts []ids.HostID
	if group.Kind <= ids.KindCatalog {
		hosts = appendMissing(hosts, entry.leaders[group.Kind], entry.leaders[getHintKey(group).Kind])
	}
	return appendMissing(hosts, entry.hosts...)
}

// AddHints records hosts that may have group. The three groups of a VM share their hints.
func (n *Node) AddHints(group ids.GroupID, hosts []ids.HostID) { n.hints.addHosts(group, hosts) }

// GetHints returns hosts that may have group, the likeliest leader first.
func (n *Node) GetHints(group ids.GroupID) []ids.HostID {
	var hosts []ids.HostID
	addLocalMembers := func(local ids.GroupID) {
		if v := n.views.getView(local); v != nil {
			hosts = appendMissing(hosts, v.info.Leader)
			if local == group {
				hosts = appendMissing(hosts, n.host)
			}
			hosts = appendMissing(hosts, slices.Concat(v.info.Voters, v.info.OutgoingVoters)...)
		}
	}
	addLocalMembers(group)
	hosts = appendMissing(hosts, n.hints.listHosts(group)...)
	if group.Kind != ids.KindCatalog {
		for _, kind := range []ids.GroupKind{ids.KindVM, ids.KindDisk, ids.KindAddress} {
			addLocalMembers(ids.VMID(group.Key).GetGroup(kind))
		}
	}
	return hosts
}
