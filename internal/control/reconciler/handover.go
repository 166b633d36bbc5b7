package reconciler

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/multiraft"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

const (
	// handoverDelay is how long a leader is short of voters before it compares itself with the others, and the time between
	// two comparisons. Gossip needs less to show every voter a new host.
	handoverDelay = 2 * time.Second
	// spareSearchTimeout limits the search of each voter.
	spareSearchTimeout = 3 * time.Second
)

// spareQuery asks a voter of Group how many hosts it would add to the voters.
type spareQuery struct {
	Group ids.GroupID `cbor:"1,keyasint,omitempty"`
	// VoterCount is the intended size of the group, and AddedCount the number of hosts that the calling leader has found.
	VoterCount int `cbor:"2,keyasint,omitempty"`
	AddedCount int `cbor:"3,keyasint,omitempty"`
}

var spareMethod = transport.Method[spareQuery, int]{Name: "reconciler.count-spares", Class: linksched.ClassControl}

// voterShortage describes a group whose local leader cannot replace a leaving or failed voter.
type voterShortage struct {
	query spareQuery
	// comparisonTime is when the other voters are next asked.
	comparisonTime time.Time
}

// countAddedHosts counts the hosts of chosen that are no voters yet.
func countAddedHosts(chosen, voters []ids.HostID) int {
	return len(slices.DeleteFunc(slices.Clone(chosen), func(host ids.HostID) bool { return slices.Contains(voters, host) }))
}

// selectSuccessor returns the voter that would add the most hosts, or 0 if none would add more than localCount.
func selectSuccessor(localCount int, addedCounts map[ids.HostID]int) (successor ids.HostID) {
	for _, voter := range slices.Sorted(maps.Keys(addedCounts)) {
		if addedCounts[voter] > localCount {
			successor, localCount = voter, addedCounts[voter]
		}
	}
	return successor
}

// listColocatedGroups returns group and those whose voters its leader chooses. group comes last.
func listColocatedGroups(group ids.GroupID) []ids.GroupID {
	if vm := ids.VMID(group.Key); group.Kind == ids.KindVM {
		return []ids.GroupID{vm.GetGroup(ids.KindDisk), vm.GetGroup(ids.KindAddress), group}
	}
	return []ids.GroupID{group}
}

// recordVoterChoice takes each result of the leader's search for voters.
func (r *Reconciler) recordVoterChoice(info multiraft.GroupInfo, voterCount int, chosen []ids.HostID, err error) {
	isShort := errors.Is(err, errShortOfVoters) && slices.ContainsFunc(info.Voters, func(host ids.HostID) bool { return !r.isHealthy(host) })
	r.mu.Lock()
	defer r.mu.Unlock()
	if !isShort {
		delete(r.voterShortages, info.Group)
		return
	}
	shortage, isKnown := r.voterShortages[info.Group]
	if !isKnown {
		shortage.comparisonTime = time.Now().Add(handoverDelay)
	}
	shortage.query = spareQuery{Group: info.Group, VoterCount: voterCount, AddedCount: countAddedHosts(chosen, info.Voters)}
	r.voterShortages[info.Group] = shortage
	r.handoverQueue.Add(info.Group)
}

// handOverIfShort gives the leadership of group to a voter that finds more spare hosts. The local host may lack a path to them,
// descriptors for new connections or their gossip. It returns an error while the shortage lasts, so that the queue calls it again.
func (r *Reconciler) handOverIfShort(ctx context.Context, group ids.GroupID) error {
	info, _ := r.Groups.GetLocalInfo(group)
	r.mu.Lock()
	shortage, isShort := r.voterShortages[group]
	isDue := isShort && !time.Now().Before(shortage.comparisonTime)
	// The next search of the leader records a shortage that lasts.
	if isDue || !info.IsLeader {
		delete(r.voterShortages, group)
	}
	r.mu.Unlock()
	if !isShort || !info.IsLeader {
		return nil
	}
	if !isDue {
		return errShortOfVoters
	}
	if successor := selectSuccessor(shortage.query.AddedCount, r.fetchAddedCounts(ctx, info, shortage.query)); successor != 0 {
		r.Logger.Info("handing a group to a voter that finds more spare hosts", "group", group, "voter", successor)
		for _, colocated := range listColocatedGroups(group) {
			r.Groups.YieldLeadership(colocated, successor)
		}
	}
	return nil
}

// fetchAddedCounts returns the answers of the other voters that are not suspect. It stops at the first one that exceeds the local count.
func (r *Reconciler) fetchAddedCounts(ctx context.Context, info multiraft.GroupInfo, query spareQuery) map[ids.HostID]int {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mu sync.Mutex
	var calls sync.WaitGroup
	addedCounts := map[ids.HostID]int{}
	for _, voter := range info.Voters {
		if voter == r.Transport.GetHost() || r.Liveness.GetStatus(voter).Suspect {
			continue
		}
		calls.Go(func() {
			addedCount, err := spareMethod.Call(ctx, r.Transport, voter, query)
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				if addedCounts[voter] = addedCount; addedCount > query.AddedCount {
					cancel()
				}
			}
		})
	}
	calls.Wait()
	return addedCounts
}

// handleSpareQuery also keeps a voter that finds more hosts from returning the leadership to the caller before it has added them.
func (r *Reconciler) handleSpareQuery(ctx context.Context, from ids.HostID, query spareQuery) (int, error) {
	info, exists := r.Groups.GetLocalInfo(query.Group)
	if !exists {
		return 0, nil
	}
	ctx, cancel := context.WithTimeout(ctx, spareSearchTimeout)
	defer cancel()
	// A learner has to answer this host like any other spare.
	info.Learners = nil
	request := r.classifyVoters(info)
	request.Count, request.Sticky = query.VoterCount, true
	chosen, _ := r.replaceUnhealthyVoters(ctx, request, info) // The error only says that chosen is incomplete.
	addedCount := countAddedHosts(chosen, info.Voters)
	if addedCount > query.AddedCount {
		for _, group := range listColocatedGroups(query.Group) {
			r.Groups.AvoidLeader(group, from)
		}
	}
	return addedCount, nil
}
