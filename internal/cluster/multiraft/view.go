package multiraft

import (
	"slices"
	"sync"
	"sync/atomic"

	"evac/internal/base/ids"
)

// GroupInfo describes a group as one replica sees it.
type GroupInfo struct {
	Group ids.GroupID
	// Leader is 0 if the replica knows no leader.
	Leader ids.HostID
	// OutgoingVoters is the complete old voter set during a joint configuration, and empty otherwise.
	Voters, OutgoingVoters, Learners []ids.HostID
	// ConfigIndex increases with every change of the members or the generation.
	ConfigIndex uint64
	Generation  Generation
	IsLeader    bool
	// Settled is true if the replica is a voter that has caught up since its start, and has applied every
	// non-empty entry that it has appended. It turns false, and the OnChange callbacks have returned,
	// before an append is acknowledged or counted.
	Settled bool
	// OriginDigest differs between two replicas with one ConfigIndex if they take different processes for a voter. Those that are
	// Settled are a quorum only if they agree in it. It changes, and the OnChange callbacks have returned, before a report verifies a process.
	OriginDigest uint64 `cbor:"1,keyasint,omitempty"`
	// Unverified is set only on the leader. It lists members that are alive but do not participate.
	// SetMembers gives them new replicas.
	Unverified []ids.HostID
}

func (i GroupInfo) isEqual(other GroupInfo) bool {
	return i.ConfigIndex == other.ConfigIndex && i.Leader == other.Leader && i.IsLeader == other.IsLeader &&
		i.Settled == other.Settled && i.OriginDigest == other.OriginDigest && slices.Equal(i.Unverified, other.Unverified)
}

func (i GroupInfo) cloneInfo() GroupInfo {
	i.Voters, i.OutgoingVoters = slices.Clone(i.Voters), slices.Clone(i.OutgoingVoters)
	i.Learners, i.Unverified = slices.Clone(i.Learners), slices.Clone(i.Unverified)
	return i
}

// view is an immutable copy of a replica's applied state.
type view struct {
	info     GroupInfo
	tree     *itemTree
	isHalted bool
	// record caches the decoded record of tree for RecordType.GetLocal. Views with the same tree share it.
	record *atomic.Pointer[any]
}

type subscription struct {
	kind     ids.GroupKind
	callback func(ids.GroupID)
}

type viewRegistry struct {
	mu    sync.RWMutex
	views map[ids.GroupID]*view
	// subscriptions is copied on write, so callbacks run without the lock.
	subscriptions []*subscription
}

func (v *viewRegistry) getView(group ids.GroupID) *view {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return v.views[group]
}

// replaceView stores updated, or deletes the view if it is nil, and runs the callbacks.
func (v *viewRegistry) replaceView(group ids.GroupID, updated *view) {
	v.mu.Lock()
	if v.views == nil {
		v.views = map[ids.GroupID]*view{}
	}
	if updated != nil {
		v.views[group] = updated
	} else {
		delete(v.views, group)
	}
	subscriptions := v.subscriptions
	v.mu.Unlock()
	for _, s := range subscriptions {
		if s.kind == group.Kind {
			s.callback(group)
		}
	}
}

func (r *replica) createInfo() GroupInfo {
	config := r.storage.Config
	info := GroupInfo{
		Group: r.group, Leader: r.getLeaderHost(), ConfigIndex: config.Position.Index, IsLeader: r.isLeader(), Settled: r.isSettled(),
		Voters: config.listHosts(member.isNewVoter), Learners: config.listHosts(member.isLearner), Generation: GetGeneration(r.id),
		OriginDigest: r.storage.Ballots.computeOriginDigest(config),
	}
	if config.isJoint() {
		info.OutgoingVoters = config.listHosts(member.isOldVoter)
	}
	if r.isLeader() {
		info.Unverified = config.listHosts(r.isUnverified)
	}
	return info
}

func (r *replica) publishView() {
	if r.removed {
		return
	}
	if info := r.createInfo(); r.published == nil || r.published.tree != r.storage.tree || r.published.isHalted != r.halted || !r.published.info.isEqual(info) {
		record := &atomic.Pointer[any]{}
		if r.published != nil && r.published.tree == r.storage.tree {
			record = r.published.record
		}
		r.published = &view{info: info, tree: r.storage.tree, isHalted: r.halted, record: record}
		r.node.views.replaceView(r.group, r.published)
	}
}

// withdrawViews makes every replica of a failed node appear leaderless and not settled.
func (n *Node) withdrawViews() {
	for _, r := range n.replicas {
		r.deactivateReplica()
		r.publishView()
	}
}

// GetLocalInfo returns the possibly stale view of the local replica, if there is one.
func (n *Node) GetLocalInfo(group ids.GroupID) (GroupInfo, bool) {
	if v := n.views.getView(group); v != nil {
		return v.info.cloneInfo(), true
	}
	return GroupInfo{}, false
}

// ListLocalGroups returns the views of all local replicas in unspecified order.
func (n *Node) ListLocalGroups() []GroupInfo {
	n.views.mu.RLock()
	defer n.views.mu.RUnlock()
	infos := make([]GroupInfo, 0, len(n.views.views))
	for _, v := range n.views.views {
		infos = append(infos, v.info.cloneInfo())
	}
	return infos
}

// ViewLocal calls read with a consistent, possibly stale copy of the local replica, and reports
// whether there is one. No lock is held, so the replica can change while read runs.
func (n *Node) ViewLocal(group ids.GroupID, read func(info GroupInfo, state *State)) bool {
	v := n.views.getView(group)
	if v != nil {
		read(v.info.cloneInfo(), &State{tree: v.tree, generation: GetGeneration(v.info.ConfigIndex)})
	}
	return v != nil
}

// OnChange calls callback after the state or the GroupInfo of a local replica of that kind has
// changed, and after its creation or removal. The callback runs on the event loop: it must not
// block, and may call only the methods of Node that take no context, except Close.
func (n *Node) OnChange(kind ids.GroupKind, callback func(group ids.GroupID)) (cancel func()) {
	added, v := &subscription{kind: kind, callback: callback}, &n.views
	v.mu.Lock()
	defer v.mu.Unlock()
	v.subscriptions = append(slices.Clone(v.subscriptions), added)
	return func() {
		v.mu.Lock()
		defer v.mu.Unlock()
		v.subscriptions = slices.DeleteFunc(slices.Clone(v.subscriptions), func(s *subscription) bool { return s == added })
	}
}
