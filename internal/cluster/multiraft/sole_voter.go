package multiraft

import (
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/removal"
)

// inquiry is the state of a replica that was the only voter when its store was opened, and still is. No
// other voter can verify it, so it asks every agent whether the group has gone on without it.
type inquiry struct {
	// startTimes holds when each host was first asked.
	startTimes  map[ids.HostID]time.Time
	hasReported map[ids.HostID]bool
	probeTime   time.Time
}

func newInquiry() *inquiry {
	return &inquiry{startTimes: map[ids.HostID]time.Time{}, hasReported: map[ids.HostID]bool{}}
}

// isSoleVoter reports whether r is the only voter of every configuration in its log.
func (r *replica) isSoleVoter() bool {
	hasOtherVoter := func(config configuration) bool {
		return slices.ContainsFunc(config.Members, func(m member) bool { return m.isVoter() && m.ID != r.id })
	}
	return !hasOtherVoter(r.storage.Config) && !slices.ContainsFunc(r.listPendingConfigurations(), hasOtherVoter)
}

// requestInquiryReport asks host for its report, unless r has no inquiry or has asked host already.
func (r *replica) requestInquiryReport(host ids.HostID) {
	if i := r.inquiry; i != nil && host != r.node.host && !i.hasReported[host] && i.startTimes[host].IsZero() {
		i.startTimes[host] = time.Now()
		r.sendEnvelope(member{Host: host}, kindProbe, nil)
	}
}

// isClearedBy reports whether r may exchange Raft messages with host, or make it a member.
func (r *replica) isClearedBy(host ids.HostID) bool {
	if r.inquiry == nil || r.inquiry.hasReported[host] {
		return true
	}
	r.requestInquiryReport(host)
	return false
}

// advanceInquiry repeats the open requests for reports, and reports whether r may serve requests. A silent
// agent delays them for witnessTimeout, or for as long as it is listed if the store is known to be rolled back.
func (r *replica) advanceInquiry() (mayServe bool) {
	i := r.inquiry
	if i == nil {
		return true
	}
	var agents []ids.HostID
	if r.node.config.ListAgents != nil {
		agents = r.node.config.ListAgents()
	}
	for _, host := range agents {
		r.requestInquiryReport(host)
	}
	isProbeDue := time.Since(i.probeTime) >= tickInterval
	if isProbeDue {
		i.probeTime = time.Now()
	}
	mayServe = true
	for host, startTime := range i.startTimes {
		if isProbeDue {
			r.sendEnvelope(member{Host: host}, kindProbe, nil)
		}
		if time.Since(startTime) < witnessTimeout || r.node.isRolledBack && slices.Contains(agents, host) {
			mayServe = false
		}
	}
	return mayServe
}

// observeEnvelope discards r if e proves that its store is an old copy. Every configuration that follows
// that of a sole voter is in its log before it can be committed.
func (r *replica) observeEnvelope(from ids.HostID, e *envelope) {
	if r.processReady(); r.inquiry == nil || r.removed || e.getGeneration() != GetGeneration(r.id) {
		return
	}
	committedIndex, config := e.ConfigIndex, r.storage.Config
	// A tombstone may be that of another cluster; see handleReport.
	if e.report != nil && e.report.ReplicaID != 0 && e.report.Config != nil {
		committedIndex = e.report.Config.Position.Index
		r.node.hints.addHosts(r.group, e.report.Config.listAllHosts())
	}
	lastIndex := config.Position.Index
	for _, pending := range r.listPendingConfigurations() {
		lastIndex = pending.Position.Index
	}
	if committedIndex > lastIndex && r.isSoleVoter() {
		r.node.logger.Warn("discarding the replica of an old data directory, because the group has other members by now", "group", r.group, "witness", from)
		r.node.hints.addHosts(r.group, []ids.HostID{from})
		// The group may still count on this ID. A snapshot creates it again, as an unverified replica.
		r.removeReplica(removal.Divergence{Group: r.group, LastConfigIndex: lastIndex, CommittedConfigIndex: committedIndex}, tombstone{MinReplicaID: r.id, Config: config})
	} else if e.report != nil {
		r.inquiry.hasReported[from] = true
		delete(r.inquiry.startTimes, from)
	}
}
