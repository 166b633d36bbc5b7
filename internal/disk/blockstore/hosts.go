package blockstore

import (
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/placement/copyrank"
)

// minStableReplicaCount is the number of replicas on stable hosts that an acknowledgement needs.
const minStableReplicaCount = diskrecord.MinCopyCount

// watchSet keeps liveness watches on a changing set of hosts. One goroutine calls setHosts.
type watchSet struct {
	mu       sync.Mutex
	releases map[ids.HostID]func()
}

func (w *watchSet) setHosts(monitor *liveness.Monitor, hosts []ids.HostID) {
	// The monitor is called without mu, because its subscribers call hasHost.
	previous, next := w.releases, make(map[ids.HostID]func(), len(hosts))
	for _, host := range hosts {
		if next[host] == nil {
			if next[host] = previous[host]; next[host] == nil {
				next[host] = monitor.Watch(host)
			}
		}
	}
	w.mu.Lock()
	w.releases = next
	w.mu.Unlock()
	for host, release := range previous {
		if next[host] == nil {
			release()
		}
	}
}

func (w *watchSet) hasHost(host ids.HostID) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.releases[host] != nil
}

func (s *Store) getHostView() hoststate.View {
	return hoststate.View{Members: s.config.Members, Liveness: s.config.Liveness}
}

func (s *Store) getHostState(host ids.HostID) hoststate.State { return s.getHostView().GetState(host) }

func (s *Store) isSuspect(host ids.HostID) bool { return s.config.Liveness.GetStatus(host).Suspect }
func (s *Store) isFailed(host ids.HostID) bool  { return s.config.Liveness.GetStatus(host).Failed }

func (s *Store) isLeaving(host ids.HostID) bool { return s.getHostState(host).IsLeaving() }

// isStable reports whether host is expected to outlive the current notices.
func (s *Store) isStable(host ids.HostID) bool { return s.getHostState(host).IsStable() }

// hasNoDeadline is also true for a host that drains, which stays until its replicas have left.
func (s *Store) hasNoDeadline(host ids.HostID) bool { return !s.getHostState(host).HasDeadline() }

func (s *Store) getLifetime(host ids.HostID) time.Duration {
	return s.getHostState(host).GetRemainingLifetime(time.Now())
}

// getLongestLifetime returns zero if hosts is empty.
func (s *Store) getLongestLifetime(hosts []ids.HostID) (lifetime time.Duration) {
	for _, host := range hosts {
		lifetime = max(lifetime, s.getLifetime(host))
	}
	return lifetime
}

// outlasts reports whether host ends clearly later than other.
func (s *Store) outlasts(host, other ids.HostID) bool {
	return copyrank.Outlasts(s.getLifetime(host), s.getLifetime(other))
}

// listUsableMembers returns the stable agents that hold or may receive a replica of record.
func (s *Store) listUsableMembers(record diskrecord.Record) []membership.Member {
	var usable []membership.Member
	for _, member := range s.config.Members.ListMembers() {
		if state := s.getHostState(member.ID); state.CanHoldReplica() || state.IsStayingAgent() && record.HasReplica(member.ID) {
			usable = append(usable, member)
		}
	}
	return usable
}

// hasRedundancy reports whether hosts contains two stable hosts, or every usable one.
func (s *Store) hasRedundancy(record diskrecord.Record, hosts []ids.HostID) bool {
	stableCount := len(filterHosts(hosts, s.isStable))
	return stableCount >= minStableReplicaCount || stableCount >= len(s.listUsableMembers(record))
}

func filterHosts(hosts []ids.HostID, isIncluded func(ids.HostID) bool) []ids.HostID {
	return slices.DeleteFunc(slices.Clone(hosts), func(host ids.HostID) bool { return !isIncluded(host) })
}

func subtractHosts(hosts []ids.HostID, excluded ...ids.HostID) []ids.HostID {
	return filterHosts(hosts, func(host ids.HostID) bool { return !slices.Contains(excluded, host) })
}

func listRebuildingHosts(record diskrecord.Record) []ids.HostID {
	return subtractHosts(record.ListHosts(), record.ListCompleteHosts()...)
}
