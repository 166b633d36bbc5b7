package routelease

import "evac/internal/base/ids"

// maxTombstoneCount limits the withdrawals that a vouchLog keeps for deltas.
const maxTombstoneCount = 256

// vouchLog holds an agent's vouches and computes deltas. It is not safe for concurrent use.
type vouchLog struct {
	current cursor
	// minDeltaVersion is the oldest version after which all withdrawals are known.
	minDeltaVersion uint64
	vouches         map[ids.VMID]versionedVouch
	// tombstones holds the version at which a vouch was withdrawn.
	tombstones map[ids.VMID]uint64
}

type versionedVouch struct {
	vouch
	version uint64
}

func newVouchLog() *vouchLog {
	return &vouchLog{
		current:    cursor{Session: ids.New[uint64]()},
		vouches:    make(map[ids.VMID]versionedVouch),
		tombstones: make(map[ids.VMID]uint64),
	}
}

// putVouch reports whether v differs from the stored vouch.
func (l *vouchLog) putVouch(v vouch) bool {
	if stored, ok := l.vouches[v.VM]; ok && stored.agreesWith(&v) && stored.Owner == v.Owner {
		return false
	}
	l.current.Version++
	l.vouches[v.VM] = versionedVouch{v, l.current.Version}
	delete(l.tombstones, v.VM)
	return true
}

func (l *vouchLog) withdrawVouch(vm ids.VMID) {
	if _, ok := l.vouches[vm]; !ok {
		return
	}
	if len(l.tombstones) >= maxTombstoneCount {
		clear(l.tombstones)
		l.minDeltaVersion = l.current.Version
	}
	l.current.Version++
	delete(l.vouches, vm)
	l.tombstones[vm] = l.current.Version
}

func (l *vouchLog) buildReply(known cursor) heartbeatReply {
	reply := heartbeatReply{Current: l.current}
	if known == l.current {
		return reply
	}
	reply.IsSnapshot = known.Session != l.current.Session ||
		known.Version < l.minDeltaVersion || known.Version > l.current.Version
	for _, stored := range l.vouches {
		if reply.IsSnapshot || stored.version > known.Version {
			reply.Updated = append(reply.Updated, stored.vouch)
		}
	}
	for vm, version := range l.tombstones {
		if !reply.IsSnapshot && version > known.Version {
			reply.Withdrawn = append(reply.Withdrawn, vm)
		}
	}
	return reply
}
