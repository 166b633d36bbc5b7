package multiraft

import (
	"cmp"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/removal"
	"evac/internal/format/wire"
)

// removeDestroyed removes r because the deletion of its group is committed.
func (r *replica) removeDestroyed() {
	r.removeReplica(removal.Deletion{Group: r.group}, tombstone{Config: r.storage.Config, Destroyed: true})
}

// isReleasedBy reports whether config has removed r and every earlier replica of its host. A removed
// learner that has replaced a voter on the same host is all that can still report for that voter.
func (r *replica) isReleasedBy(config configuration) bool {
	return config.hasRemoved(r.id) && !slices.ContainsFunc(config.Members, func(m member) bool { return m.Host == r.node.host && m.ID < r.id })
}

// removeFormerMember removes r because the committed configuration config has removed it.
func (r *replica) removeFormerMember(config configuration) {
	evidence := removal.MemberRemoval{Group: r.group, ReplicaID: r.id, NextReplicaID: config.NextReplicaID}
	for _, m := range config.Members {
		evidence.MemberIDs = append(evidence.MemberIDs, m.ID)
	}
	r.removeReplica(evidence, tombstone{Config: config})
}

// removeSuperseded removes r because the replica successorID takes its place.
func (r *replica) removeSuperseded(successorID uint64) {
	r.removeReplica(removal.Supersession{Group: r.group, ReplicaID: r.id, SuccessorID: successorID}, tombstone{Config: r.storage.Config})
}

// removeReplica replaces r with a tombstone. It is the only code that deletes a replica.
func (r *replica) removeReplica(evidence removal.Evidence, removed tombstone) {
	n := r.node
	if _, err := n.config.Removals.Authorize(removal.NewRaftSubject(r.group, n.host), evidence); err != nil {
		panic(err) // Each caller has checked its evidence.
	}
	removed.MinReplicaID = cmp.Or(removed.MinReplicaID, r.id+1)
	n.pending.deleteReplica(r.group)
	n.isStoreErased = false
	n.setTombstone(r.group, removed)
	delete(n.replicas, r.group)
	n.hints.addHosts(r.group, removed.Config.listAllHosts())
	n.views.replaceView(r.group, nil)
	r.removed = true
	delete(n.awake, r)
	n.setWatchedHosts(r, nil)
	r.redirectRequests()
}

func (n *Node) setTombstone(group ids.GroupID, removed tombstone) {
	n.tombstones[group] = removed
	n.pending.setValue(encodeGroupKey(prefixTombstone, group), wire.Encode(removed))
	n.pending.mustSync = true
}

// removalNotice repeats a report to hosts that lost their membership, at doubling intervals.
type removalNotice struct {
	group    ids.GroupID
	hosts    []ids.HostID
	dueTime  time.Time
	interval time.Duration
}

const firstNoticeInterval, lastNoticeInterval = time.Second, 4 * time.Second

func (n *Node) announceRemoval(group ids.GroupID, hosts []ids.HostID) {
	n.runAfterWrite(func() {
		n.notices = append(n.notices, removalNotice{group: group, hosts: hosts, interval: firstNoticeInterval})
		n.sendDueNotices()
	})
}

func (n *Node) sendDueNotices() {
	now := time.Now()
	for index := range n.notices {
		notice := &n.notices[index]
		if now.Before(notice.dueTime) {
			continue
		}
		payload := wire.Encode(n.createReport(notice.group, 0))
		for _, host := range notice.hosts {
			n.queueEnvelope(host, envelope{Kind: kindReport, Group: notice.group, Payload: payload})
		}
		notice.dueTime, notice.interval = now.Add(notice.interval), 2*notice.interval
	}
	n.notices = slices.DeleteFunc(n.notices, func(notice removalNotice) bool { return notice.interval > lastNoticeInterval })
}
