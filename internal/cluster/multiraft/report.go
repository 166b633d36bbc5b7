package multiraft

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"evac/internal/base/ids"
	"evac/internal/format/wire"
)

// report describes a replica or a tombstone. It has only Generation if the host has neither.
type report struct {
	// Generation is the newest generation of the group that the host knows.
	Generation Generation `cbor:"1,keyasint,omitempty"`
	// ReplicaID is 0 if the host has no replica.
	ReplicaID uint64 `cbor:"2,keyasint,omitempty"`
	// Config is committed. It is omitted if the recipient is known to have it.
	Config *configuration `cbor:"3,keyasint,omitempty"`
	// Pending holds the configurations that are appended but not applied.
	Pending []configuration `cbor:"4,keyasint,omitempty"`
	Applied logPosition     `cbor:"5,keyasint"`
	Last    logPosition     `cbor:"6,keyasint"`
	// IsLearner is true if the replica is no voter after all the entries that it knows to be committed.
	IsLearner bool `cbor:"7,keyasint,omitempty"`
	Destroyed bool `cbor:"8,keyasint,omitempty"`
	// MayBeRolledBack is true if the replica has not caught up, and witnesses have not cleared its host.
	MayBeRolledBack bool `cbor:"11,keyasint,omitempty"`
	// ActiveOrigin is the origin of the host if the replica is verified, and otherwise 0.
	ActiveOrigin bootID `cbor:"12,keyasint,omitempty"`
	// Boot, Term and Ballot are set in the answer to kindVerify: the boot that asked, and the term and the ballot of the
	// asking replica that this one had synced before it read Last.
	Boot   bootID `cbor:"9,keyasint,omitempty"`
	Term   uint64 `cbor:"10,keyasint,omitempty"`
	Ballot ballot `cbor:"13,keyasint"`
}

func (p *report) validateFields() error {
	for _, config := range p.Pending {
		if err := config.validateFields(); err != nil {
			return err
		}
	}
	if p.Config == nil {
		return nil
	}
	return p.Config.validateFields()
}

// createReport describes the local replica or tombstone of group to a replica that has the
// configuration with index knownConfigIndex.
func (n *Node) createReport(group ids.GroupID, knownConfigIndex uint64) report {
	removed := n.tombstones[group]
	created, config := report{Generation: n.fences.getGeneration(group), Destroyed: removed.Destroyed}, removed.Config
	if r := n.replicas[group]; r != nil {
		config = r.storage.Config
		created.ReplicaID, created.Pending = r.id, r.listPendingConfigurations()
		created.Applied, created.Last = r.storage.Applied, r.storage.getLastPosition()
		created.MayBeRolledBack = r.verification != nil && n.mayBeRolledBack()
		created.IsLearner = !r.isVoter() && r.storage.Applied.Index >= r.storage.Commit
		if r.verified {
			created.ActiveOrigin = n.origin
		}
	}
	if config.Position.Index > knownConfigIndex {
		created.Config = &config
	}
	return created
}

func (n *Node) replyWithReport(host ids.HostID, e *envelope) {
	n.queueReply(host, e, kindReport, wire.Encode(n.createReport(e.Group, e.ConfigIndex)))
}

// listPendingConfigurations returns the unapplied configurations with the positions of their entries.
func (r *replica) listPendingConfigurations() []configuration {
	var configs []configuration
	for _, entry := range r.storage.getUnappliedEntries() {
		if config, err := decodeConfigurationEntry(entry); err == nil {
			config.Position = getEntryPosition(entry)
			configs = append(configs, config)
		}
	}
	return configs
}

// probeMembers requests reports, which verify r or tell it of its removal.
func (r *replica) probeMembers() {
	hosts := r.storage.Config.listAllHosts()
	// All members may have been replaced, and their tombstones lost, while this host was down.
	if r.leaderID == 0 && r.awakeTicks >= 2*probeIntervalTicks {
		hosts = appendMissing(hosts, r.node.hints.listHosts(r.group)...)
	}
	if v := r.verification; v != nil {
		v.isRequested = map[ids.HostID]bool{}
		r.requestReports(hosts)
	}
	if r.verified {
		r.sendProbes(hosts)
	}
}

// sendProbes also tells a leader among hosts whether r participates.
func (r *replica) sendProbes(hosts []ids.HostID) {
	for _, host := range hosts {
		if r.isActive() {
			r.sendEnvelope(member{Host: host}, kindProbe, nil)
		} else {
			r.sendEnvelope(member{Host: host}, kindVerify, wire.Encode(verifyRequest{}))
		}
	}
}

func (r *replica) handleProbe(e *envelope) {
	r.processReady()
	if _, isMember := r.storage.Config.findMember(e.From); isMember && r.isLeader() {
		delete(r.leadership.inactiveSince, e.From)
		r.wakeReplica()
		r.sendHeartbeat(e.From, kindRaft)
	}
}

func (r *replica) handleReport(from ids.HostID, received *report) {
	if r.processReady(); r.removed || received.Generation != GetGeneration(r.id) {
		return
	}
	if received.ReplicaID == 0 && !r.knowsVoter(from) {
		// Catalog shards have the same IDs in every cluster, and a version 1 store cannot say where its
		// tombstones come from. Only that of a voter is known to describe this group.
		received.Config = nil
	}
	config := received.Config
	isNewer := config != nil && config.Position.Index > r.storage.Config.Position.Index
	switch {
	case received.Destroyed:
		r.removeDestroyed()
		return
	case isNewer && r.isReleasedBy(*config):
		r.removeFormerMember(*config)
		return
	case isNewer:
		r.node.hints.addHosts(r.group, config.listAllHosts())
		r.commitPosition(config.Position)
	}
	if received.Boot == r.node.boot && !r.removed {
		r.recordReport(from, received)
	}
}

// knowsVoter reports whether host votes in a configuration that r has appended.
func (r *replica) knowsVoter(host ids.HostID) bool {
	return slices.ContainsFunc(append(r.listPendingConfigurations(), r.storage.Config), func(config configuration) bool {
		return slices.Contains(config.listHosts(member.isVoter), host)
	})
}

// commitPosition advances the commit index of a leaderless replica to a configuration entry that
// is known to be committed. Without it, the replica could wait forever for the votes of members
// that have applied their removal.
func (r *replica) commitPosition(position logPosition) {
	s := &r.storage
	if term, err := s.Term(position.Index); err != nil || term != position.Term || !r.isActive() || r.leaderID != 0 || position.Index <= s.Commit {
		return
	}
	r.stepLocalHeartbeat(position.Index)
	r.abandonLeader()
}

// stepLocalHeartbeat makes a replica that is no leader a follower of commitHintSender in its current term.
func (r *replica) stepLocalHeartbeat(commitIndex uint64) {
	r.stepMessage(&pb.Message{
		Type: pb.MsgHeartbeat.Enum(), From: new(uint64(commitHintSender)), To: new(r.id),
		Term: new(r.raw.BasicStatus().GetTerm()), Commit: new(commitIndex),
	})
}
