package multiraft

import (
	"maps"
	"slices"
	"time"

	"evac/internal/base/ids"
)

const (
	// minCatchUpTimeout is the time that a new member gets to catch up, beyond that for writes and the snapshot.
	minCatchUpTimeout = 3 * time.Second
	// minSnapshotBytesPerSecond is the rate below which the transfer of a snapshot counts as stalled.
	minSnapshotBytesPerSecond = 1 << 20
	// stallReportDuration is the time for which ListStalledHosts names a host.
	stallReportDuration = 10 * time.Second
)

// ListStalledHosts returns the hosts for whose catching up a local leader has recently waited in vain. Such
// a host blocks every change of the voters for as long as SetMembers names it.
func (n *Node) ListStalledHosts() (hosts []ids.HostID) {
	for host, stallTime := range n.stallTimes.Range {
		if time.Since(stallTime.(time.Time)) < stallReportDuration {
			hosts = append(hosts, host.(ids.HostID))
		} else {
			n.stallTimes.CompareAndDelete(host, stallTime)
		}
	}
	return hosts
}

// newProgressCheck returns a function that reports whether a member answers and has caught up.
func (r *replica) newProgressCheck() func(member) bool {
	matchIndexes := r.getMatchIndexes()
	// Under continuous proposals a learner may always trail the commit index slightly.
	minIndex := max(r.storage.Config.Position.Index, r.storage.Commit-min(r.storage.Commit, retainedEntryCount))
	return func(m member) bool { return r.isResponsive(m) && matchIndexes[m.ID] >= minIndex }
}

// detectStalls times the hosts of the target that have no member, or a learner that has not caught up.
func (r *replica) detectStalls(selected map[uint64]bool, absentHosts []ids.HostID) {
	l, isCurrent := r.leadership, r.newProgressCheck()
	lagging := slices.Concat(absentHosts, r.storage.Config.listHosts(func(m member) bool { return m.isLearner() && selected[m.ID] && !isCurrent(m) }))
	maps.DeleteFunc(l.lagStartTimes, func(host ids.HostID, _ time.Time) bool { return !slices.Contains(lagging, host) })
	// The local writes stand for those of a fleet whose storage is slow everywhere.
	timeout := r.node.scaleTimeout(minCatchUpTimeout) + 3*r.node.getWriteLatency() + time.Duration(r.storage.snapshotBytes)*time.Second/minSnapshotBytesPerSecond
	l.hasStalledHost = false
	for _, host := range lagging {
		if startTime, found := l.lagStartTimes[host]; !found {
			l.lagStartTimes[host] = time.Now()
		} else if time.Since(startTime) >= timeout {
			l.hasStalledHost = true
			r.node.stallTimes.Store(host, time.Now())
		}
	}
}
