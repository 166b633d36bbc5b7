package multiraft

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/retry"
	"evac/internal/cluster/hoststate"
	"evac/internal/format/wire"
)

const (
	// hedgeDelay is the time without a response after which another host is asked as well.
	hedgeDelay = 200 * time.Millisecond
	// attemptTimeout bounds one call to one host.
	attemptTimeout = 5 * time.Second
	// locateInterval is the minimum time between calls of Config.Locate for one request.
	locateInterval = 500 * time.Millisecond
	// unknownGroupTimeout is the time after which a request can fail with ErrGroupUnknown.
	unknownGroupTimeout = 2 * time.Second
)

// retryBackoff is the time after which a host that has answered is asked again.
var retryBackoff = retry.Backoff{Min: 2 * time.Millisecond, Max: 250 * time.Millisecond}

// Propose commits command and returns the result of Machine.Apply. It retries until ctx ends, so
// the command may be applied twice. See IsRejected. It refuses a command that is newer than the
// cluster version with version.ErrNotEnabled.
func (n *Node) Propose(ctx context.Context, group ids.GroupID, command []byte) ([]byte, error) {
	if err := n.validateCommands(group, command); err != nil {
		return nil, err
	}
	result, err := n.routeRequest(ctx, groupRequest{Operation: operationPropose, Group: group, Payload: command})
	return result.Result, err
}

// Query returns the result of Machine.Query. It is linearizable.
func (n *Node) Query(ctx context.Context, group ids.GroupID, query []byte) ([]byte, error) {
	result, err := n.routeRequest(ctx, groupRequest{Operation: operationQuery, Group: group, Payload: query})
	return result.Result, err
}

// GetGroupInfo returns the view of a leader that a quorum has confirmed.
func (n *Node) GetGroupInfo(ctx context.Context, group ids.GroupID) (GroupInfo, error) {
	result, err := n.routeRequest(ctx, groupRequest{Operation: operationGetInfo, Group: group})
	if err != nil {
		return GroupInfo{}, err
	}
	if result.Info == nil {
		return GroupInfo{}, fmt.Errorf("group %s: response has no group information", group)
	}
	return *result.Info, nil
}

// SetMembers returns when the voters are exactly hosts and there are no learners but observers. A host that is
// listed in GroupInfo.Unverified gets a new replica. While a new host is unreachable, the call
// waits until ctx ends or a later call with other hosts makes it return ErrSuperseded.
//
// observers get a replica without a vote, from which ForceRecover can rebuild the group. One that is unreachable delays no change of
// the voters, and the call only by observerTimeout.
func (n *Node) SetMembers(ctx context.Context, group ids.GroupID, hosts []ids.HostID, observers ...ids.HostID) error {
	_, err := n.routeRequest(ctx, groupRequest{Operation: operationSetMembers, Group: group, Hosts: slices.Clone(hosts), Observers: slices.Clone(observers)})
	return err
}

// DestroyGroup deletes the group and leaves tombstones. It also succeeds if the group is already
// destroyed or unknown to every host that should have it.
func (n *Node) DestroyGroup(ctx context.Context, group ids.GroupID) error {
	_, err := n.routeRequest(ctx, groupRequest{Operation: operationDestroy, Group: group})
	if errors.Is(err, ErrGroupNotFound) || errors.Is(err, ErrGroupUnknown) {
		return nil
	}
	return err
}

// candidate is a host that a router may ask.
type candidate struct {
	host      ids.HostID
	isPending bool
	// isUnaware is true if the last answer was that the host does not know the group.
	isUnaware bool
	// hasFailed is true if the last call returned an error.
	hasFailed    bool
	attemptCount int
	retryTime    time.Time
}

type attemptResult struct {
	candidate *candidate
	response  response
	err       error
}

// router finds the leader for one request. It never cancels an attempt to make another, because
// the first host may only be slow.
type router struct {
	node       *Node
	request    groupRequest
	startTime  time.Time
	candidates []*candidate
	leaderHint ids.HostID
	results    chan attemptResult
	relayed    chan response
	// hedgeTime is when the latest attempt stops blocking others.
	hedgeTime time.Time
	latest    *candidate
	lastErr   error

	located    chan []ids.HostID
	isLocating bool
	locateTime time.Time
}

func (n *Node) routeRequest(ctx context.Context, request groupRequest) (response, error) {
	if err := request.validateFields(); err != nil {
		return response{}, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := &router{
		node: n, request: request, startTime: time.Now(), lastErr: errors.New("no leader answered"),
		results: make(chan attemptResult), relayed: make(chan response, 1), located: make(chan []ids.HostID, 1),
	}
	result, err := r.findResponse(ctx)
	switch {
	case err == nil && result.Rejection != nil:
		return result, rejectionError{result.Rejection}
	case err == nil && result.Error == nil:
		return result, nil
	case err == nil:
		err = result.Error
	}
	return response{}, fmt.Errorf("group %s: %w", request.Group, err)
}

func (r *router) findResponse(ctx context.Context) (response, error) {
	timer := time.NewTimer(hedgeDelay)
	defer timer.Stop()
	defer time.AfterFunc(r.node.scaleTimeout(hedgeDelay), func() { r.relayUntilAnswered(ctx) }).Stop()
	route := r.node.hints.getRelay(r.request.Group)
	if time.Since(route.answerTime) < relayValidity {
		defer time.AfterFunc(knownRelayDelay, func() { r.callRelay(ctx, route) }).Stop()
	}
	for {
		r.addCandidates(r.node.GetHints(r.request.Group))
		timer.Reset(r.startAttempt(ctx))
		select {
		case <-ctx.Done():
			return response{}, fmt.Errorf("%w (%s)", ctx.Err(), r.lastErr.Error())
		case <-r.node.lifetime.Done():
			return response{}, context.Cause(r.node.lifetime)
		case <-timer.C:
		case result := <-r.relayed:
			return result, nil
		case hosts := <-r.located:
			r.isLocating = false
			r.node.AddHints(r.request.Group, hosts)
			r.addCandidates(hosts)
		case result := <-r.results:
			r.recordResult(result)
			if result.err == nil && result.response.Done {
				if slices.Contains(route.targets, result.candidate.host) {
					r.node.hints.setRelay(r.request.Group, relayRoute{})
				}
				return result.response, nil
			}
			if r.isGroupUnknown() {
				return response{}, ErrGroupUnknown
			}
		}
	}
}

func (r *router) addCandidates(hosts []ids.HostID) {
	for _, host := range hosts {
		if host != 0 && !slices.ContainsFunc(r.candidates, func(c *candidate) bool { return c.host == host }) {
			r.candidates = append(r.candidates, &candidate{host: host})
		}
	}
}

// startAttempt asks the best host that is due, and returns the delay until it should be called again.
func (r *router) startAttempt(ctx context.Context) time.Duration {
	now := time.Now()
	if now.Before(r.hedgeTime) {
		return r.hedgeTime.Sub(now)
	}
	var best *candidate
	var pendingHosts []ids.HostID
	delay := retryBackoff.Max
	for _, c := range r.candidates {
		switch {
		case c.isPending:
			pendingHosts = append(pendingHosts, c.host)
		case now.Before(c.retryTime):
			delay = min(delay, c.retryTime.Sub(now))
		case best == nil || r.getCost(c) < r.getCost(best):
			best = c
		}
	}
	if best == nil || best.attemptCount > 0 && best.host != r.leaderHint || now.Sub(r.startTime) > r.node.scaleTimeout(locateInterval) {
		r.startLocate(ctx)
	}
	if best == nil {
		return delay
	}
	if r.isHedge(best, pendingHosts) && !r.node.trySpendOptional(r.node.budgets.hedges) {
		return retry.AddJitter(2 * hedgeDelay)
	}
	request := r.request
	request.Age, request.PendingHosts = now.Sub(r.startTime), pendingHosts
	best.isPending = true
	best.attemptCount++
	if best.host == r.leaderHint {
		r.leaderHint = 0
	}
	r.latest, r.hedgeTime = best, now.Add(r.node.scaleTimeout(hedgeDelay))
	go func() {
		result := attemptResult{candidate: best}
		result.response, result.err = r.node.callHost(ctx, best.host, request)
		select {
		case r.results <- result:
		case <-ctx.Done():
		}
	}()
	return hedgeDelay
}

// isHedge reports whether asking next is optional, because one of pendingHosts may still answer.
func (r *router) isHedge(next *candidate, pendingHosts []ids.HostID) bool {
	mayAnswer := func(host ids.HostID) bool { return !r.node.config.Liveness.GetStatus(host).Suspect }
	return next.host != r.leaderHint && slices.ContainsFunc(pendingHosts, mayAnswer)
}

// getCost orders the hosts: the indicated leader, then the least tried. Suspect and slow hosts count as tried.
func (r *router) getCost(c *candidate) int {
	switch state := hoststate.FromHeartbeats(r.node.config.Liveness.GetStatus(c.host)); {
	case state.IsSuspect():
		return c.attemptCount + 2
	case c.host == r.leaderHint:
		return -1
	case state.IsSlow():
		return c.attemptCount + 1
	}
	return c.attemptCount
}

// callHost first obtains any fences that host has and this one lacks, because one of them may end the
// generation for which this host is acting.
func (n *Node) callHost(ctx context.Context, host ids.HostID, request groupRequest) (response, error) {
	ctx, cancel := context.WithTimeout(ctx, n.scaleTimeout(attemptTimeout))
	defer cancel()
	request.KnownFences = new(n.fences.getKnowledge(host))
	result, err := n.sendRequest(ctx, host, request)
	if err != nil || result.MissingFences == nil {
		return result, err
	}
	if _, err := n.mergeFences(ctx, host, *result.MissingFences); err != nil {
		return response{}, err
	}
	request.KnownFences = nil
	return n.sendRequest(ctx, host, request)
}

func (n *Node) sendRequest(ctx context.Context, host ids.HostID, request groupRequest) (response, error) {
	request.Generation = n.fences.getGeneration(request.Group)
	if request.Operation != operationQuery && request.Operation != operationGetInfo {
		if err := n.fences.validateMutation(request.Group); err != nil {
			return response{Done: true, Error: wire.ConvertError(err)}, nil
		}
	}
	if host == n.host {
		return n.serveRequest(ctx, host, request)
	}
	return requestMethod.Call(ctx, n.config.Transport, host, request)
}

func (r *router) startLocate(ctx context.Context) {
	if r.node.config.Locate == nil || r.isLocating || time.Since(r.locateTime) < r.node.scaleTimeout(locateInterval) {
		return
	}
	r.locateTime = time.Now()
	if r.isLookupOptional() && !r.node.trySpendOptional(r.node.budgets.optionalLookups) {
		return
	}
	r.isLocating = true
	go func() { r.located <- r.node.locateGroup(ctx, r.request.Group) }()
}

// isLookupOptional reports whether a known host has a replica of the group or has yet to answer.
func (r *router) isLookupOptional() bool {
	return slices.ContainsFunc(r.candidates, func(c *candidate) bool { return !c.isUnaware && !c.hasFailed })
}

func (r *router) recordResult(result attemptResult) {
	c, answer := result.candidate, result.response
	c.isPending, c.isUnaware = false, result.err == nil && len(answer.Members) == 0
	c.hasFailed = result.err != nil
	c.retryTime = time.Now().Add(r.node.scaleTimeout(retryBackoff.DrawDelay(c.attemptCount)))
	if c == r.latest {
		r.hedgeTime = time.Time{}
	}
	if result.err != nil {
		r.lastErr = fmt.Errorf("host %s: %w", c.host, result.err)
		return
	}
	r.addCandidates(append([]ids.HostID{answer.Leader}, answer.Members...))
	r.node.hints.addHosts(r.request.Group, answer.Members)
	if answer.Leader != 0 {
		r.node.hints.setLeader(r.request.Group, answer.Leader)
		r.leaderHint = answer.Leader
		if r.latest.host != answer.Leader {
			r.hedgeTime = time.Time{}
		}
	}
}

func (r *router) isGroupUnknown() bool {
	return time.Since(r.startTime) >= unknownGroupTimeout && !r.isLocating &&
		!slices.ContainsFunc(r.candidates, func(c *candidate) bool { return !c.isUnaware })
}
