package multiraft

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// minHeartbeatInterval is the time after an append or a heartbeat in which a member gets no periodic heartbeat. It exceeds
// idleTicks, so a group that wakes for one request sends none, and is below minThrottledTickInterval.
const minHeartbeatInterval = 5 * tickInterval / 2

// admitLeaderMessage returns false for a periodic heartbeat that neither its recipient nor the leader needs yet.
func (r *replica) admitLeaderMessage(m *pb.Message) bool {
	l, isHeartbeat := r.leadership, m.GetType() == pb.MsgHeartbeat
	if l == nil || !isHeartbeat && m.GetType() != pb.MsgApp {
		return true
	}
	confirmsRead := len(m.GetContext()) > 0
	if isHeartbeat && !confirmsRead && l.answered[m.GetTo()] && time.Since(l.contactTimes[m.GetTo()]) < minHeartbeatInterval {
		return false
	}
	l.contactTimes[m.GetTo()] = time.Now()
	return true
}

func (r *replica) sendHeartbeat(to uint64, kind envelopeKind) {
	if !r.isClearedBy(r.getReplicaHost(to)) {
		return
	}
	r.sendEnvelope(member{ID: to, Host: r.getReplicaHost(to)}, kind, encodeProto(&pb.Message{
		Type: pb.MsgHeartbeat.Enum(), From: new(r.id), To: new(to), Term: new(r.leadership.term),
		Commit: new(min(r.storage.Commit, r.getMatchIndexes()[to])),
	}))
}
