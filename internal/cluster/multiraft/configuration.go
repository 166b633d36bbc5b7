package multiraft

import (
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"evac/internal/base/ids"
)

// maxVoterCount limits the hosts of CreateGroup and SetMembers.
const maxVoterCount = 9

type memberRole uint8

const (
	roleVoter memberRole = iota + 1
	roleLearner
	roleIncoming // Votes only in the new half of a joint configuration.
	roleOutgoing // Votes only in the old half of a joint configuration.
)

type member struct {
	_    struct{} `cbor:",toarray"`
	ID   uint64
	Host ids.HostID
	Role memberRole
	// Boot is the boot of Host for which ID was allocated, or 0 after Bootstrap.
	Boot bootID
}

func (m member) isVoter() bool    { return m.Role != roleLearner }
func (m member) isNewVoter() bool { return m.Role == roleVoter || m.Role == roleIncoming }
func (m member) isOldVoter() bool { return m.Role == roleVoter || m.Role == roleOutgoing }
func (m member) isOutgoing() bool { return m.Role == roleOutgoing }
func (m member) isLearner() bool  { return m.Role == roleLearner }

// logPosition identifies a log entry.
type logPosition struct {
	_           struct{} `cbor:",toarray"`
	Term, Index uint64
}

func (p logPosition) isBefore(other logPosition) bool {
	return p.Term < other.Term || p.Term == other.Term && p.Index < other.Index
}

// configuration is the immutable membership of a group. A host occurs twice in Members while its
// unverified replica is being replaced.
type configuration struct {
	// Position is the entry that installed the configuration. In a proposal it is the position of
	// the configuration that the proposal replaces.
	Position logPosition `cbor:"1,keyasint" v1:"Position"`
	Members  []member    `cbor:"2,keyasint" v1:"Members"`
	// NextReplicaID exceeds every ID that the group has used.
	NextReplicaID uint64 `cbor:"3,keyasint" v1:"NextReplicaID"`
}

// initialIndex is the index of a new group's snapshot. Because no log contains it, a member without
// state always receives a snapshot.
const initialIndex = 1

func newInitialSnapshot(generation Generation, hosts []ids.HostID, items []item) snapshot {
	position := logPosition{Term: 1, Index: generation.getFirstIndex()}
	config := configuration{Position: position, NextReplicaID: generation.getFirstIndex()}
	for _, host := range hosts {
		config.Members = append(config.Members, member{ID: config.NextReplicaID, Host: host, Role: roleVoter})
		config.NextReplicaID++
	}
	return snapshot{Position: position, Config: config, Items: items}
}

func validateHosts(hosts []ids.HostID) error {
	if len(hosts) == 0 || len(hosts) > maxVoterCount {
		return fmt.Errorf("host count %d is not in [1, %d]: %w", len(hosts), maxVoterCount, ErrInvalidRequest)
	}
	for index, host := range hosts {
		if host == 0 || slices.Contains(hosts[:index], host) {
			return fmt.Errorf("hosts %v contain a zero or duplicate ID: %w", hosts, ErrInvalidRequest)
		}
	}
	return nil
}

func (c configuration) validateFields() error {
	if len(c.Members) > 3*maxVoterCount || !slices.ContainsFunc(c.Members, member.isNewVoter) ||
		!slices.ContainsFunc(c.Members, member.isOldVoter) {
		return fmt.Errorf("configuration %v has no voter or too many members", c.Members)
	}
	seen := map[uint64]bool{}
	for _, m := range c.Members {
		if m.ID == 0 || m.ID >= min(c.NextReplicaID, commitHintSender) || seen[m.ID] || m.Host == 0 ||
			m.Role < roleVoter || m.Role > roleOutgoing {
			return fmt.Errorf("member %v is invalid with next replica ID %d", m, c.NextReplicaID)
		}
		seen[m.ID] = true
	}
	return nil
}

func (c configuration) findMember(id uint64) (member, bool) {
	index := slices.IndexFunc(c.Members, func(m member) bool { return m.ID == id })
	if index < 0 {
		return member{}, false
	}
	return c.Members[index], true
}

// hasRemoved reports whether the replica ID was a member and is one no longer.
func (c configuration) hasRemoved(id uint64) bool {
	_, found := c.findMember(id)
	return !found && id < c.NextReplicaID
}

func (c configuration) isJoint() bool {
	return slices.ContainsFunc(c.Members, func(m member) bool { return m.Role == roleIncoming || m.Role == roleOutgoing })
}

// listHosts returns the distinct hosts of the members that satisfy include.
func (c configuration) listHosts(include func(member) bool) []ids.HostID {
	var hosts []ids.HostID
	for _, m := range c.Members {
		if include(m) {
			hosts = appendMissing(hosts, m.Host)
		}
	}
	return hosts
}

func (c configuration) listAllHosts() []ids.HostID {
	return c.listHosts(func(member) bool { return true })
}

// hasQuorum reports whether the members that satisfy include are a majority of both halves.
func (c configuration) hasQuorum(include func(member) bool) bool {
	for _, isInHalf := range []func(member) bool{member.isOldVoter, member.isNewVoter} {
		margin := 0
		for _, m := range c.Members {
			if isInHalf(m) && include(m) {
				margin++
			} else if isInHalf(m) {
				margin--
			}
		}
		if margin <= 0 {
			return false
		}
	}
	return true
}

func (c configuration) getConfState() *pb.ConfState {
	state := pb.EnsureConfState(nil)
	for _, m := range c.Members {
		if m.isNewVoter() {
			state.Voters = append(state.Voters, m.ID)
		}
		if m.isOldVoter() && c.isJoint() {
			state.VotersOutgoing = append(state.VotersOutgoing, m.ID)
		}
		if m.isLearner() {
			state.Learners = append(state.Learners, m.ID)
		}
	}
	return state
}

// leaveJoint returns the configuration that follows the joint configuration c.
func (c configuration) leaveJoint() configuration {
	c.Members = slices.DeleteFunc(slices.Clone(c.Members), member.isOutgoing)
	for index, m := range c.Members {
		if m.Role == roleIncoming {
			c.Members[index].Role = roleVoter
		}
	}
	return c
}

// computeChanges returns the Raft changes that turn c into next. A valid step changes only
// learners, enters a joint configuration, or leaves one.
func (c configuration) computeChanges(next configuration) ([]*pb.ConfChangeV2, error) {
	if err := next.validateFields(); err != nil {
		return nil, err
	}
	if next.Position != c.Position || next.NextReplicaID < c.NextReplicaID {
		return nil, fmt.Errorf("change is based on configuration %d, not %d", next.Position.Index, c.Position.Index)
	}
	invalid := fmt.Errorf("members %v cannot follow %v", next.Members, c.Members)
	if c.isJoint() {
		if !slices.Equal(next.Members, c.leaveJoint().Members) {
			return nil, invalid
		}
		return []*pb.ConfChangeV2{{}}, nil
	}
	var steps []*pb.ConfChangeSingle
	addStep := func(kind pb.ConfChangeType, id uint64) {
		steps = append(steps, &pb.ConfChangeSingle{Type: kind.Enum(), NodeId: new(id)})
	}
	for _, old := range c.Members {
		updated, found := next.findMember(old.ID)
		switch {
		case found && updated.Host != old.Host:
			return nil, invalid
		case old.isLearner() && !found, old.Role == roleVoter && updated.Role == roleOutgoing:
			addStep(pb.ConfChangeRemoveNode, old.ID)
		case old.isLearner() && updated.Role == roleIncoming:
			addStep(pb.ConfChangeAddNode, old.ID)
		case updated.Role != old.Role:
			return nil, invalid
		}
	}
	for _, m := range next.Members {
		if _, found := c.findMember(m.ID); !found {
			if !m.isLearner() || m.ID < c.NextReplicaID {
				return nil, invalid
			}
			addStep(pb.ConfChangeAddLearnerNode, m.ID)
		}
	}
	if len(steps) == 0 {
		return nil, invalid
	}
	if next.isJoint() {
		return []*pb.ConfChangeV2{{Transition: pb.ConfChangeTransitionJointExplicit.Enum(), Changes: steps}}, nil
	}
	changes := make([]*pb.ConfChangeV2, len(steps))
	for index := range steps {
		changes[index] = &pb.ConfChangeV2{Changes: steps[index : index+1]}
	}
	return changes, nil
}

func appendMissing(hosts []ids.HostID, additions ...ids.HostID) []ids.HostID {
	for _, host := range additions {
		if host != 0 && !slices.Contains(hosts, host) {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

func isSameHostSet(a, b []ids.HostID) bool {
	return slices.Equal(slices.Sorted(slices.Values(a)), slices.Sorted(slices.Values(b)))
}
