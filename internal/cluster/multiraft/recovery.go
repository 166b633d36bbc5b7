package multiraft

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"evac/internal/base/ids"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

const (
	// quorumCheckTimeout exceeds the time that an available group needs to elect a leader.
	quorumCheckTimeout = 4 * time.Second
	inspectionTimeout  = 2 * time.Second
	// Each forced recovery starts a generation, which is the high part of log indexes and replica
	// IDs. Members of earlier generations therefore see a newer configuration that has removed them.
	generationShift = 40
)

var recoverMethod = transport.Method[recoverRequest, recoverResponse]{Name: "multiraft.recover", Class: linksched.ClassControl}

type recoverRequest struct {
	Group ids.GroupID
	// ReplicaID is the replica to rebuild the group from, or 0 to inspect the host.
	ReplicaID uint64
	// Token must hold the host's recovery lock if ReplicaID is set.
	Token uint64
}

type recoverResponse struct {
	// ReplicaID is 0 if the host has no replica.
	ReplicaID uint64
	Report    report
}

// ForceRecover rebuilds a group that has lost its majority from the most advanced replica among
// candidates, the hints and the members that they name. The reachable replicas become the voters.
//
// Commands that only the lost members stored are lost, and uncommitted ones in the survivor's log
// take effect. An old member deletes itself on its first contact with a survivor, which precedes
// any vote after a restart. The lost majority must not still be running behind a partition.
//
// Concurrent calls that reach a common survivor run in turn, and the later one returns ErrHasQuorum.
func (n *Node) ForceRecover(ctx context.Context, group ids.GroupID, candidates []ids.HostID) error {
	n.AddHints(group, candidates)
	hosts := n.findHolders(ctx, group, appendMissing(n.GetHints(group), candidates...))
	lock := lockRequest{Group: group, Token: ids.New[uint64]()}
	defer n.unlockHosts(ctx, hosts, lock)
	if err := n.lockHosts(ctx, hosts, lock); err != nil {
		return fmt.Errorf("recover group %s: %w", group, err)
	}
	n.AddHints(group, hosts)
	checkCtx, cancel := context.WithTimeout(ctx, quorumCheckTimeout)
	_, err := n.GetGroupInfo(checkCtx, group)
	cancel()
	if err == nil {
		return fmt.Errorf("recover group %s: %w", group, ErrHasQuorum)
	} else if errors.Is(err, ErrGroupNotFound) || ctx.Err() != nil {
		return err
	}
	responses := n.inspectHosts(ctx, group, hosts)
	survivors := rankSurvivors(responses)
	if len(survivors) == 0 {
		return fmt.Errorf("recover group %s: none of %d reachable hosts has a current replica: %w", group, len(responses), ErrGroupUnknown)
	}
	source := survivors[0]
	request := recoverRequest{Group: group, ReplicaID: responses[source].ReplicaID, Token: lock.Token}
	if _, err := recoverMethod.Call(ctx, n.config.Transport, source, request); err != nil {
		return fmt.Errorf("recover group %s on host %s: %w", group, source, err)
	}
	n.hints.setLeader(group, source)
	return n.SetMembers(ctx, group, survivors[:min(len(survivors), maxVoterCount)])
}

// findHolders returns, sorted, those of hosts and of the members that they name which answer and
// have a replica or a tombstone of group.
func (n *Node) findHolders(ctx context.Context, group ids.GroupID, hosts []ids.HostID) []ids.HostID {
	var holders []ids.HostID
	for inspectedCount := 0; inspectedCount < len(hosts); {
		responses := n.inspectHosts(ctx, group, hosts[inspectedCount:])
		inspectedCount = len(hosts)
		for host, answer := range responses {
			holders, hosts = append(holders, host), appendMissing(hosts, answer.Report.Config.listAllHosts()...)
		}
	}
	slices.Sort(holders)
	return holders
}

// inspectHosts returns the responses of those of hosts that have a replica or a tombstone of group.
func (n *Node) inspectHosts(ctx context.Context, group ids.GroupID, hosts []ids.HostID) map[ids.HostID]recoverResponse {
	ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	responses := map[ids.HostID]recoverResponse{}
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, host := range hosts {
		calls.Go(func() {
			answer, err := recoverMethod.Call(ctx, n.config.Transport, host, recoverRequest{Group: group})
			if err == nil && answer.Report.Config != nil {
				mu.Lock()
				defer mu.Unlock()
				responses[host] = answer
			}
		})
	}
	calls.Wait()
	return responses
}

// rankSurvivors returns the hosts whose replicas no known configuration has removed, the most
// advanced first.
func rankSurvivors(responses map[ids.HostID]recoverResponse) []ids.HostID {
	var survivors []ids.HostID
	for host, answer := range responses {
		isCurrent := answer.ReplicaID != 0
		for _, other := range responses {
			isCurrent = isCurrent && !other.Report.Config.hasRemoved(answer.ReplicaID)
		}
		if isCurrent {
			survivors = append(survivors, host)
		}
	}
	slices.Sort(survivors)
	slices.SortStableFunc(survivors, func(a, b ids.HostID) int {
		switch lastA, lastB := responses[a].Report.Last, responses[b].Report.Last; {
		case lastB.isBefore(lastA):
			return -1
		case lastA.isBefore(lastB):
			return 1
		}
		return 0
	})
	return survivors
}

func (n *Node) serveRecover(ctx context.Context, _ ids.HostID, request recoverRequest) (recoverResponse, error) {
	answer, err := callOnLoop(ctx, n, func(respond func(recoverResponse)) {
		if r := n.replicas[request.Group]; r != nil && r.id == request.ReplicaID && !n.rolledBack &&
			n.holdsRecoveryLock(request.Group, request.Token) {
			r.runGuarded(r.startGeneration)
		}
		current := recoverResponse{Report: n.createReport(request.Group, 0)}
		if r := n.replicas[request.Group]; r != nil && !n.rolledBack {
			current.ReplicaID = r.id
		}
		n.runAfterWrite(func() { respond(current) })
	})
	if err == nil && request.ReplicaID != 0 && answer.ReplicaID>>generationShift <= request.ReplicaID>>generationShift {
		err = fmt.Errorf("replica %d of group %s could not be rebuilt", request.ReplicaID, request.Group)
	}
	return answer, err
}

// startGeneration replaces r with the only voter of a new generation. It applies the whole log,
// because any entry may have been committed.
func (r *replica) startGeneration() {
	if r.processReady(); r.removed {
		return
	}
	n, s := r.node, &r.storage
	tree := s.tree
	for _, entry := range s.getUnappliedEntries() {
		if data := entry.GetData(); entry.GetType() == pb.EntryNormal && len(data) >= entryHeaderBytes && data[0] == entryCommand {
			if state, _, err := r.executeCommand(tree, data[entryHeaderBytes:]); err == nil {
				tree = state.tree
			}
		}
	}
	base := (r.id>>generationShift + 1) << generationShift
	position := logPosition{Term: s.replicaRecord.Term + 1, Index: base}
	rebuilt := &snapshot{Position: position, Items: listItems(tree), Config: configuration{
		Position: position, NextReplicaID: base + 1,
		Members: []member{{ID: base, Host: n.host, Role: roleVoter, Boot: n.durable.Boot}},
	}}
	n.announceRemoval(r.group, appendMissing(s.Config.listAllHosts(), r.listPendingVoters()...))
	successor := n.installReplica(r.group, base, rebuilt)
	successor.runGuarded(successor.startCampaign)
}
