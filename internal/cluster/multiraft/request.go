package multiraft

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/format/wire"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

const (
	// MaxCommandBytes limits a command, a query and the initial state of a group.
	MaxCommandBytes = 512 << 10
	// holdTimeout is the time for which a replica keeps a request that it cannot complete.
	holdTimeout = 2 * time.Second
	// maxRequestCount limits the requests in progress per replica.
	maxRequestCount = 4096
)

type operation uint8

const (
	operationPropose operation = iota + 1
	operationQuery
	operationGetInfo
	operationSetMembers
	operationDestroy
)

var requestMethod = transport.Method[groupRequest, response]{Name: "multiraft.request", Class: linksched.ClassControl}

type groupRequest struct {
	Operation operation
	Group     ids.GroupID
	Payload   []byte       `cbor:",omitempty"`
	Hosts     []ids.HostID `cbor:",omitempty"`
	// Age is the time since the caller started the operation.
	Age time.Duration `cbor:",omitempty"`
	// PendingHosts have not answered the caller yet. A follower of one of them holds the request
	// until the leader changes, instead of redirecting it.
	PendingHosts []ids.HostID `cbor:",omitempty"`
	// Generation is the newest generation of Group that the caller knows.
	Generation Generation `cbor:"20,keyasint,omitempty"`
	// KnownFences, unless nil, makes a host that has further fences return those instead of a result.
	KnownFences *fenceKnowledge `cbor:"21,keyasint,omitempty"`
	// RelayTargets are hosts that the caller cannot reach. If there are any, the recipient only forwards
	// the request, and only if one of them is its leader.
	RelayTargets []ids.HostID `cbor:"22,keyasint,omitempty"`
	// Observers are the hosts beside Hosts that are to be learners.
	Observers []ids.HostID `cbor:"60,keyasint,omitempty"`
}

func (q groupRequest) validateFields() error {
	switch {
	case q.Operation < operationPropose || q.Operation > operationDestroy:
		return fmt.Errorf("operation %d is unknown: %w", q.Operation, ErrInvalidRequest)
	case len(q.Payload) > MaxCommandBytes:
		return fmt.Errorf("payload of %d bytes exceeds %d: %w", len(q.Payload), MaxCommandBytes, ErrInvalidRequest)
	case q.Operation == operationSetMembers:
		return cmp.Or(validateHosts(q.Hosts), validateHosts(slices.Concat(q.Hosts, q.Observers)))
	}
	return nil
}

// response is a final result if Done is set, and otherwise a redirection.
type response struct {
	Done      bool        `cbor:",omitempty"`
	Result    []byte      `cbor:",omitempty"`
	Info      *GroupInfo  `cbor:",omitempty"`
	Rejection *wire.Error `cbor:",omitempty"`
	Error     *wire.Error `cbor:",omitempty"`
	// Leader and Members are hints. Members is empty if the host has no replica and no tombstone.
	Leader  ids.HostID   `cbor:",omitempty"`
	Members []ids.HostID `cbor:",omitempty"`
	// MissingFences, if set, is the only field.
	MissingFences *fenceUpdate `cbor:"20,keyasint,omitempty"`

	// state is what serveRequest runs a query on.
	state *State
}

// request is a groupRequest in progress on a replica.
type request struct {
	groupRequest
	ctx                   context.Context
	sender                ids.HostID
	respond               func(response)
	callTime, arrivalTime time.Time

	// id identifies the log entry or the read that was submitted to Raft in term. term is 0 until then.
	id, term uint64
	// readIndex is 0 until a quorum has confirmed the read.
	readIndex uint64
	// adoptedTerm is the term in which Hosts was the leader's membership target.
	adoptedTerm uint64
}

func (q *request) isProposal() bool {
	return q.Operation == operationPropose || q.Operation == operationDestroy
}

// isRepeatedBy reports whether other is an equal request for which the sender of q is waiting.
func (q *request) isRepeatedBy(other *request) bool {
	return other.sender == q.sender && other.Operation == q.Operation && other.ctx.Err() == nil && bytes.Equal(other.Payload, q.Payload)
}

func (n *Node) serveRequest(ctx context.Context, from ids.HostID, received groupRequest) (response, error) {
	if err := received.validateFields(); err != nil {
		return response{Done: true, Error: wire.ConvertError(err)}, nil
	}
	if received.KnownFences != nil {
		if update := n.fences.createUpdate(*received.KnownFences); update != nil {
			return response{MissingFences: update}, nil
		}
	}
	if len(received.RelayTargets) > 0 {
		return n.forwardRequest(ctx, received)
	}
	now := time.Now()
	result, err := callOnLoop(ctx, n, func(respond func(response)) {
		n.addFence(fence{received.Group, received.Generation})
		r := n.replicas[received.Group]
		if r == nil || !r.isActive() || len(r.requests) >= maxRequestCount {
			respond(n.createRedirection(received.Group))
			return
		}
		r.requestInquiryReport(from) // Gossip may not list the caller yet.
		r.requests = append(r.requests, &request{
			groupRequest: received, ctx: ctx, sender: from, respond: respond, callTime: now.Add(-received.Age), arrivalTime: now,
		})
		if r.isLeaderQuiescent {
			r.stopTicking() // If r holds this request, processRequests then probes the leader.
		}
		r.markDirty()
	})
	if result.state != nil && received.Operation == operationQuery {
		var rejection error
		result.Result, rejection = callMachine(n.config.Machines[received.Group.Kind].Query, result.state, received.Payload)
		result.Rejection = wire.ConvertError(rejection)
	}
	return result, err
}

func (n *Node) createRedirection(group ids.GroupID) response {
	if r := n.replicas[group]; r != nil {
		return response{Leader: r.getLeaderHost(), Members: r.storage.Config.listAllHosts()}
	}
	removed, found := n.tombstones[group]
	switch {
	case removed.Destroyed:
		return response{Done: true, Error: wire.ConvertError(ErrGroupNotFound)}
	case found:
		return response{Members: appendMissing(removed.Config.listAllHosts(), n.hints.listHosts(group)...)}
	}
	return response{}
}

func (r *replica) redirectRequests() {
	for _, q := range r.requests {
		q.respond(r.node.createRedirection(r.group))
	}
	r.requests = nil
}

func (r *replica) processRequests() {
	// A request leaves the list as soon as it is answered, so that a panic cannot answer it twice.
	for index := 0; index < len(r.requests); {
		q := r.requests[index]
		if isAbandoned := q.ctx.Err() != nil; isAbandoned && !r.hasPendingEntry(q) || !isAbandoned && r.processRequest(q) {
			r.requests = slices.Delete(r.requests, index, index+1)
		} else {
			index++
		}
	}
	if _, isAwake := r.node.awake[r]; !isAwake && len(r.requests) > 0 {
		r.probeLeader()
		r.wakeReplica()
	}
}

// processRequest advances q and reports whether it was answered.
func (r *replica) processRequest(q *request) bool {
	if q.isProposal() && r.storage.Applied.Term > q.term ||
		!q.isProposal() && (!r.isLeader() || r.leadership.term != q.term) {
		// The entry was overwritten or is inside a snapshot, or Raft discarded the read.
		q.term, q.readIndex = 0, 0
	}
	isProposed := q.isProposal() && q.term != 0
	leaderHost := r.getLeaderHost()
	isExpired := time.Since(q.arrivalTime) >= r.node.scaleTimeout(holdTimeout) && (!isProposed || !r.isLeader())
	isMisdirected := !isProposed && !r.isLeader() && leaderHost != 0 && !slices.Contains(q.PendingHosts, leaderHost)
	if isExpired || isMisdirected {
		q.respond(r.node.createRedirection(r.group))
		return true
	}
	if !r.isLeader() || isProposed {
		return false
	}
	if r.wakeReplica(); !r.advanceInquiry() {
		return false
	}
	switch q.Operation {
	case operationPropose:
		r.submitProposal(q, entryCommand, q.Payload)
	case operationDestroy:
		r.submitProposal(q, entryDestroy, nil)
	case operationSetMembers:
		return r.hasAppliedOwnTerm() && r.processSetMembers(q)
	default:
		return r.processRead(q)
	}
	return false
}

// hasPendingEntry reports whether r has appended an entry for q in the term that it still leads.
func (r *replica) hasPendingEntry(q *request) bool {
	return q.isProposal() && r.isLeader() && q.term == r.leadership.term
}

// submitProposal leaves q waiting if Raft drops it, as it does during a leader transfer.
func (r *replica) submitProposal(q *request, entryType byte, command []byte) {
	q.id = rand.Uint64()
	if r.raw.Propose(encodeEntry(entryType, q.id, command)) == nil {
		q.term = r.leadership.term
	}
}

func (r *replica) completeProposal(id uint64, result []byte, rejection error) {
	index := slices.IndexFunc(r.requests, func(q *request) bool { return q.id == id && q.isProposal() })
	if index < 0 {
		return
	}
	q := r.requests[index]
	r.requests = slices.Delete(r.requests, index, index+1)
	r.node.stats.recordCommitLatency(time.Since(q.arrivalTime))
	// A retry gets the result that its sender has stopped waiting for, and its own entry is the one without a result.
	// Otherwise no retry would return while commits outlast the sender's timeout.
	if q.ctx.Err() != nil {
		if index = slices.IndexFunc(r.requests, q.isRepeatedBy); index >= 0 {
			q = r.requests[index]
			r.requests = slices.Delete(r.requests, index, index+1)
		}
	}
	completed := r.node.createRedirection(r.group)
	completed.Done, completed.Result, completed.Rejection = true, result, wire.ConvertError(rejection)
	// The proposer may read the local view as soon as it has the response.
	r.node.responses = append(r.node.responses, func() { q.respond(completed) })
}

// processRead advances a linearizable read on the leader and reports whether it was answered.
func (r *replica) processRead(q *request) bool {
	// Raft does not wait for a commit in the current term if the group has one voter.
	if q.term == 0 && r.hasAppliedOwnTerm() {
		q.id, q.term = rand.Uint64(), r.leadership.term
		r.raw.ReadIndex(binary.BigEndian.AppendUint64(nil, q.id))
	}
	if q.readIndex == 0 || r.storage.Applied.Index < q.readIndex {
		return false
	}
	completed := r.node.createRedirection(r.group)
	completed.Done, completed.state = true, &State{tree: r.storage.tree, generation: GetGeneration(r.id)}
	if q.Operation == operationGetInfo {
		completed.Info = new(r.createInfo())
	}
	r.node.responses = append(r.node.responses, func() { q.respond(completed) })
	return true
}

func (r *replica) confirmRead(id, index uint64) {
	for _, q := range r.requests {
		if q.id == id && q.term != 0 {
			q.readIndex = index
		}
	}
}
