package multiraft

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"evac/internal/base/ids"
	"evac/internal/format/wire"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

const (
	// QuorumCheckTimeout exceeds the time that an available group needs to elect a leader.
	QuorumCheckTimeout = 4 * time.Second
	inspectionTimeout  = 2 * time.Second
)

var (
	inspectMethod = transport.Method[ids.GroupID, report]{Name: "multiraft.inspect", Class: linksched.ClassControl}
	exportMethod  = transport.Method[exportRequest, []item]{Name: "multiraft.export", Class: linksched.ClassControl}
)

type exportRequest struct {
	Group     ids.GroupID `cbor:"1,keyasint"`
	ReplicaID uint64      `cbor:"2,keyasint"`
	// Commands are applied to the exported state.
	Commands [][]byte `cbor:"3,keyasint,omitempty"`
	// Generation is the one that Commands apply in.
	Generation Generation `cbor:"4,keyasint,omitempty"`
}

// ForceRecover rebuilds a group that has lost its majority, or all hosts of its newest generation, from the most
// advanced replica among agents, the hints and the members that they name. The reachable replicas become the voters of a new
// generation, and every one of agents that answers gets its fence. It returns ErrGroupUnknown if none
// has a replica. agents must be the live ones: it returns ErrMemberSilent if a member among them does not answer.
//
// Commands that only the lost members stored are lost, and uncommitted ones in the survivor's log
// take effect. commands are applied after those, before the new generation answers any request.
//
// Concurrent calls that reach a common host run in turn, and the later one returns ErrHasQuorum.
func (n *Node) ForceRecover(ctx context.Context, group ids.GroupID, agents []ids.HostID, commands ...[]byte) error {
	if err := n.validateCommands(group, commands...); err != nil {
		return err
	}
	return n.startGeneration(ctx, group, agents, func(found inspection, generation Generation) ([]ids.HostID, []item, error) {
		survivors := found.rankSurvivors()
		if len(survivors) == 0 {
			return nil, nil, fmt.Errorf("none of %d reachable hosts has a current replica: %w", len(found), ErrGroupUnknown)
		}
		source := survivors[0]
		items, err := exportMethod.Call(ctx, n.config.Transport, source, exportRequest{Group: group, ReplicaID: found[source].ReplicaID, Commands: commands, Generation: generation})
		if err != nil {
			return nil, nil, fmt.Errorf("read the replica on host %s: %w", source, err)
		}
		return survivors[:min(len(survivors), maxVoterCount)], items, nil
	})
}

// RecreateGroup is ForceRecover for a group that has lost every replica. The new generation has the
// given voters and state. It returns ErrGroupExists if a reachable host has a current replica, and
// ErrGroupNotFound if one knows that the group was destroyed.
func (n *Node) RecreateGroup(ctx context.Context, group ids.GroupID, agents, voters []ids.HostID, initial map[string][]byte) error {
	err := n.startGeneration(ctx, group, appendMissing(slices.Clone(agents), voters...), func(found inspection, _ Generation) ([]ids.HostID, []item, error) {
		if survivors := found.rankSurvivors(); len(survivors) > 0 {
			return nil, nil, fmt.Errorf("hosts %v have replicas: %w", survivors, ErrGroupExists)
		}
		return voters, convertToItems(initial), nil
	})
	if errors.Is(err, ErrHasQuorum) {
		return fmt.Errorf("%w: %w", err, ErrGroupExists)
	}
	return err
}

// Recreate starts a new generation of a group that has lost every replica. See Node.RecreateGroup.
func (t RecordType[R, C]) Recreate(ctx context.Context, n *Node, id ids.VMID, agents, voters []ids.HostID, record R) error {
	encoded, err := wire.EncodeVersioned(record, n.config.Transport.GetVersions())
	if err != nil {
		return err
	}
	return n.RecreateGroup(ctx, id.GetGroup(t.Kind), agents, voters, map[string][]byte{recordKey: encoded})
}

// startGeneration creates the generation that plan describes, unless the group is available.
func (n *Node) startGeneration(ctx context.Context, group ids.GroupID, agents []ids.HostID,
	plan func(inspection, Generation) (voters []ids.HostID, items []item, err error),
) (err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("recover group %s: %w", group, err)
		}
	}()
	bound, archived := n.fetchGenerationBound(ctx, group)
	found := n.inspectGroup(ctx, group, appendMissing([]ids.HostID{n.host}, slices.Concat(n.GetHints(group), agents)...))
	reachable, holders := slices.Sorted(maps.Keys(found)), found.listHolders()
	// The first reachable host orders the calls for a group that has no holder.
	locked := slices.Sorted(slices.Values(appendMissing(slices.Clone(holders), reachable[:min(1, len(reachable))]...)))
	lock := lockRequest{Group: group, Token: ids.New[uint64]()}
	defer n.unlockHosts(ctx, locked, lock)
	if err := n.lockHosts(ctx, locked, lock); err != nil {
		return err
	}
	// An earlier holder of the locks may have started a generation.
	found = callEachHost(ctx, n, inspectMethod, reachable, group)
	// The majority of a superseded generation does not count, and any silent agent may be a member of its successor.
	isSuperseded := archived > found.getNewestGeneration()
	if !isSuperseded && len(found.rankSurvivors()) > 0 {
		n.AddHints(group, found.rankSurvivors())
		if err := n.requireNoQuorum(ctx, group); err != nil {
			return err
		}
		found = callEachHost(ctx, n, inspectMethod, reachable, group)
	}
	if found.isDestroyed() {
		return ErrGroupNotFound
	}
	members := found.listMembers(n.GetHints(group))
	if isSuperseded {
		members = agents
	}
	for _, host := range members {
		if _, hasAnswered := found[host]; !hasAnswered && slices.Contains(agents, host) {
			return fmt.Errorf("host %s: %w", host, ErrMemberSilent)
		}
	}
	request, newest := createRequest{Group: group, Token: lock.Token}, max(bound, found.getNewestGeneration())
	if request.Generation, err = newest.drawSuccessor(); err != nil || ctx.Err() != nil {
		return errors.Join(err, ctx.Err())
	}
	if request.Hosts, request.Items, err = plan(found, request.Generation); err != nil {
		return err
	}
	if err := n.createReplicas(ctx, request); err != nil {
		return err
	}
	// A host that misses this call gets the fence from the others.
	callEachHost(ctx, n, addFencesMethod, slices.Concat(reachable, n.listFenceArchives()), fenceUpdate{Fences: []fence{{group, request.Generation}}})
	_, err = n.GetGroupInfo(ctx, group)
	return err
}

func (n *Node) requireNoQuorum(ctx context.Context, group ids.GroupID) error {
	checkCtx, cancel := context.WithTimeout(ctx, QuorumCheckTimeout)
	defer cancel()
	if _, err := n.GetGroupInfo(checkCtx, group); err == nil {
		return ErrHasQuorum
	}
	return ctx.Err()
}

// callEachHost returns the responses that arrive within inspectionTimeout.
func callEachHost[Request, Response any](ctx context.Context, n *Node, method transport.Method[Request, Response],
	hosts []ids.HostID, request Request,
) map[ids.HostID]Response {
	ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	responses := map[ids.HostID]Response{}
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, host := range hosts {
		calls.Go(func() {
			if answer, err := method.Call(ctx, n.config.Transport, host, request); err == nil {
				mu.Lock()
				defer mu.Unlock()
				responses[host] = answer
			}
		})
	}
	calls.Wait()
	return responses
}

// inspection holds what each reachable host knows about one group.
type inspection map[ids.HostID]report

// inspectGroup asks hosts, and the members that they name.
func (n *Node) inspectGroup(ctx context.Context, group ids.GroupID, hosts []ids.HostID) inspection {
	found := inspection{}
	for inspectedCount := 0; inspectedCount < len(hosts); {
		reports := callEachHost(ctx, n, inspectMethod, hosts[inspectedCount:], group)
		inspectedCount = len(hosts)
		for host, received := range reports {
			if found[host] = received; received.Config != nil {
				hosts = appendMissing(hosts, received.Config.listAllHosts()...)
			}
		}
	}
	return found
}

// listHolders returns the hosts that have a replica or a tombstone.
func (i inspection) listHolders() []ids.HostID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(i)), func(host ids.HostID) bool { return i[host].Config == nil })
}

// listMembers returns hints and the hosts that any report names.
func (i inspection) listMembers(hints []ids.HostID) []ids.HostID {
	for _, holder := range i.listHolders() {
		hints = appendMissing(hints, i[holder].Config.listAllHosts()...)
	}
	return hints
}

func (i inspection) getNewestGeneration() (newest Generation) {
	for _, received := range i {
		newest = max(newest, received.Generation)
	}
	return newest
}

func (i inspection) isDestroyed() bool {
	newest := i.getNewestGeneration()
	for _, received := range i {
		if received.Destroyed && received.Generation == newest {
			return true
		}
	}
	return false
}

// rankSurvivors returns the hosts whose replicas no known configuration or fence has removed, the
// most advanced first.
func (i inspection) rankSurvivors() []ids.HostID {
	holders, newest := i.listHolders(), i.getNewestGeneration()
	survivors := slices.DeleteFunc(slices.Clone(holders), func(host ids.HostID) bool {
		id := i[host].ReplicaID
		return id == 0 || GetGeneration(id) != newest ||
			slices.ContainsFunc(holders, func(other ids.HostID) bool { return i[other].Config.hasRemoved(id) })
	})
	slices.SortStableFunc(survivors, func(a, b ids.HostID) int {
		switch lastA, lastB := i[a].Last, i[b].Last; {
		case lastB.isBefore(lastA):
			return -1
		case lastA.isBefore(lastB):
			return 1
		}
		return 0
	})
	return survivors
}

func (n *Node) serveInspect(ctx context.Context, _ ids.HostID, group ids.GroupID) (report, error) {
	return callOnLoop(ctx, n, func(respond func(report)) { respond(n.createReport(group, 0)) })
}

func (n *Node) serveExport(ctx context.Context, _ ids.HostID, request exportRequest) ([]item, error) {
	tree, err := callOnLoop(ctx, n, func(respond func(*itemTree)) {
		var tree *itemTree
		if r := n.replicas[request.Group]; r != nil && r.id == request.ReplicaID {
			r.runGuarded(func() { tree = r.executeWholeLog().Clone() })
		}
		respond(tree)
	})
	if err != nil {
		return nil, err
	}
	if tree == nil {
		return nil, fmt.Errorf("host %s no longer has replica %d of group %s", n.host, request.ReplicaID, request.Group)
	}
	state := &State{tree: tree, generation: request.Generation, writable: true}
	for _, command := range request.Commands {
		if _, err := callMachine(n.config.Machines[request.Group.Kind].Apply, state, command); err != nil {
			return nil, fmt.Errorf("apply a command of the recovery: %w", err)
		}
	}
	return listItems(state.tree), nil
}

// executeWholeLog returns the state after every entry of r, any of which may have been committed.
func (r *replica) executeWholeLog() *itemTree {
	r.processReady()
	tree := r.storage.tree
	for _, entry := range r.storage.getUnappliedEntries() {
		if data := entry.GetData(); entry.GetType() == pb.EntryNormal && len(data) >= entryHeaderBytes && data[0] == entryCommand {
			if state, _, err := r.executeCommand(tree, data[entryHeaderBytes:]); err == nil {
				tree = state.tree
			}
		}
	}
	return tree
}
