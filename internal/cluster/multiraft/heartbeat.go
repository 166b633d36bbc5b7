package multiraft

import pb "go.etcd.io/raft/v3/raftpb"

func (r *replica) sendHeartbeat(to uint64, kind envelopeKind) {
	if !r.isClearedBy(r.getReplicaHost(to)) {
		return
	}
	r.sendEnvelope(member{ID: to, Host: r.getReplicaHost(to)}, kind, encodeProto(&pb.Message{
		Type: pb.MsgHeartbeat.Enum(), From: new(r.id), To: new(to), Term: new(r.leadership.term),
		Commit: new(min(r.storage.Commit, r.getMatchIndexes()[to])),
	}))
}
