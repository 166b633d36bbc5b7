package multiraft

import (
	"context"
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/retry"
	"evac/internal/base/workqueue"
)

const (
	// pathProbeTimeout is the time after which a host counts as unreachable. A wrong result costs a
	// repeated proposal.
	pathProbeTimeout = 300 * time.Millisecond
	// pathProbeValidity is the time for which one answered probe serves all requests.
	pathProbeValidity = time.Second
	// relayInterval is the longest time between two attempts to relay one request.
	relayInterval = 500 * time.Millisecond
	// relayValidity is the time for which a relayRoute that has answered is tried without a probe.
	relayValidity = 15 * time.Second
	// knownRelayDelay lets a direct path that works again answer before such a route gets a copy of the request.
	knownRelayDelay = 20 * time.Millisecond
)

// relayRoute is a member that forwards requests to a leader among targets.
type relayRoute struct {
	host       ids.HostID
	targets    []ids.HostID
	answerTime time.Time
}

// relayUntilAnswered asks other members to forward the request if their leader is a host that this one
// cannot reach. It runs beside the direct attempts. A leader that is only slow to commit answers the
// probe, and so gets no second copy of the request.
func (r *router) relayUntilAnswered(ctx context.Context) {
	n := r.node
	for delay := time.Duration(0); workqueue.Sleep(ctx, delay) == nil; delay = retry.AddJitter(n.scaleTimeout(relayInterval)) {
		if !n.trySpendOptional(n.budgets.relaySearches) {
			continue
		}
		hosts := slices.DeleteFunc(n.GetHints(r.request.Group), func(host ids.HostID) bool { return host == n.host })
		targets := n.listUnreachableHosts(ctx, hosts)
		for _, relay := range hosts {
			if len(targets) > 0 && !slices.Contains(targets, relay) && r.callRelay(ctx, relayRoute{host: relay, targets: targets}) {
				return
			}
		}
	}
}

// callRelay reports whether the request was answered over route, which later requests then try at once.
func (r *router) callRelay(ctx context.Context, route relayRoute) bool {
	request := r.request
	request.RelayTargets, request.Age = route.targets, time.Since(r.startTime)
	result, err := r.node.callHost(ctx, route.host, request)
	if err != nil || !result.Done {
		return false
	}
	route.answerTime = time.Now()
	r.node.hints.setRelay(request.Group, route)
	select {
	case r.relayed <- result:
	case <-ctx.Done():
	}
	return true
}

// listUnreachableHosts does not use liveness, whose datagrams can pass where connections do not.
func (n *Node) listUnreachableHosts(ctx context.Context, hosts []ids.HostID) []ids.HostID {
	ctx, cancel := context.WithTimeout(ctx, n.scaleTimeout(pathProbeTimeout))
	defer cancel()
	validityStart := time.Now().Add(-n.scaleTimeout(pathProbeValidity))
	hasAnswered := func(host ids.HostID) bool {
		answerTime, found := n.probeAnswerTimes.Load(host)
		return found && answerTime.(time.Time).After(validityStart)
	}
	var probes sync.WaitGroup
	probed := slices.DeleteFunc(slices.Clone(hosts), hasAnswered)
	for _, host := range probed {
		probes.Go(func() {
			if _, err := getBootMethod.Call(ctx, n.config.Transport, host, struct{}{}); err == nil {
				n.probeAnswerTimes.Store(host, time.Now())
			}
		})
	}
	probes.Wait()
	return slices.DeleteFunc(probed, hasAnswered)
}

// forwardRequest serves a request that has RelayTargets. If the leader has further fences, the request is
// not repeated here, because its caller must merge them first.
func (n *Node) forwardRequest(ctx context.Context, request groupRequest) (response, error) {
	info, _ := n.GetLocalInfo(request.Group)
	if !slices.Contains(request.RelayTargets, info.Leader) {
		return response{}, nil
	}
	request.RelayTargets, request.KnownFences = nil, new(n.fences.getKnowledge(info.Leader))
	result, err := requestMethod.Call(ctx, n.config.Transport, info.Leader, request)
	if err == nil && result.MissingFences != nil {
		_, err = n.mergeFences(ctx, info.Leader, *result.MissingFences)
		return response{}, err
	}
	return result, err
}
