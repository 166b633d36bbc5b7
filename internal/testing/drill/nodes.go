package drill

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"evac/api/client"
	evacv1 "evac/api/evac/v1"
	"evac/internal/base/workqueue"
	"evac/internal/testing/drill/history"
	"evac/internal/testing/drill/scenario"
	"evac/internal/testing/drill/testbed"
)

// callTimeout bounds an API call that needs no consensus round with a timeout of its own.
const callTimeout = 5 * time.Second

const maxPromptPollTime, latePollMemory = 300 * time.Millisecond, 15 * time.Second

var errNoReachableHost = errors.New("no host is running and connected")

// node is the runner's view of a host or gateway.
type node struct {
	name, zone string
	// isGateway is true for all but hosts: also for the object store.
	isGateway          bool
	linkBytesPerSecond int64
	// pollRequests makes the node's poller ask again at once.
	pollRequests chan struct{}

	// The fields below are guarded by runner.mu.
	isRunning bool
	// isStarting is true from a restart until the API answers.
	isStarting bool
	// isGone is true once the node has been reclaimed after a notice. It cannot restart.
	isGone bool
	// These are the numbers of such faults in force.
	pauseCount, partitionCount, partialFaultCount, slowdownCount int
	// stopCount tells a fault's end whether the node has crashed meanwhile.
	stopCount int
	// staleHoldCount is the number of faults that need the stale-instance failpoint.
	staleHoldCount int
	// triggerCount is the number of steps in progress that a migration from this host triggered.
	triggerCount int
	// hasMissedPoll is true if the latest GetHost failed.
	hasMissedPoll bool
	// latePollTime is the end of the latest GetHost that took longer than maxPromptPollTime.
	latePollTime time.Time
	// status is the latest reply to GetHost; nil while the node is not running.
	status *evacv1.GetHostResponse
	// notice is nil until the node is revoked.
	notice *notice

	// launchMu orders the starts of a crash loop and the reclaim.
	launchMu sync.Mutex
	// failpointMu guards the fields below and is held across the calls that change them.
	failpointMu sync.Mutex
	// armedPhases maps each armed migration failpoint to the VM that it is restricted to.
	armedPhases map[scenario.Phase]string
	// probeRequest is the state of probeFailpoint, or nil if that is unknown.
	probeRequest *evacv1.SetFailpointRequest
}

// forgetFailpoints must follow the end of the node's agent.
func (n *node) forgetFailpoints() {
	n.failpointMu.Lock()
	defer n.failpointMu.Unlock()
	clear(n.armedPhases)
	n.probeRequest = nil
}

// notice is the revocation of one host.
type notice struct {
	startTime, deadline time.Time
	initialVMCount      int
	// evacuatedTime and releasedTime are when the host first claimed so.
	evacuatedTime, releasedTime time.Time
}

// isAnswering reports whether the node's process can answer a call.
func (n *node) isAnswering() bool { return n.isRunning && n.pauseCount == 0 }

// isConnectedHost reports whether the node can answer calls about the cluster.
func (n *node) isConnectedHost() bool {
	return !n.isGateway && n.isAnswering() && !n.isStarting && n.partitionCount == 0
}

// hasKindOf reports whether the node is a host, a gateway or the object store, as role requires.
func (n *node) hasKindOf(role scenario.Role) bool {
	return n.isGateway == role.IsStableNode() && (n.name == testbed.ObjectStoreName) == (role == scenario.RoleObjectStore)
}

// isPreferredHost reports whether nothing is known to delay the node's answers.
func (n *node) isPreferredHost() bool {
	isImpaired := n.partialFaultCount > 0 || n.slowdownCount > 0 || n.hasMissedPoll
	return n.isConnectedHost() && n.notice == nil && !isImpaired && n.status.GetHost().GetState() != evacv1.HostState_HOST_STATE_DEGRADED
}

// isPromptHost is isPreferredHost for a node that has recently answered every poll in time. A machine that is short of CPU
// time shows in that before its agents report it.
func (n *node) isPromptHost() bool {
	return n.isPreferredHost() && time.Since(n.latePollTime) > latePollMemory
}

func (n *node) requestPoll() { workqueue.Notify(n.pollRequests) }

func getNames(nodes []*node) []string {
	names := make([]string, len(nodes))
	for index, n := range nodes {
		names[index] = n.name
	}
	return names
}

// listNodes returns the nodes that satisfy predicate, which is called with r.mu held.
func (r *runner) listNodes(predicate func(*node) bool) []*node {
	r.mu.Lock()
	defer r.mu.Unlock()
	var nodes []*node
	for _, n := range r.nodes {
		if predicate(n) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// updateNodes calls update for each of nodes with r.mu held.
func (r *runner) updateNodes(nodes []*node, update func(*node)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, n := range nodes {
		update(n)
	}
}

func (r *runner) markStopped(nodes []*node) {
	r.updateNodes(nodes, func(n *node) {
		n.isRunning, n.status, n.pauseCount = false, nil, 0
		n.stopCount++
	})
}

func (r *runner) recordHost(host scenario.Host) {
	r.history.Append(history.Host{
		Time: history.Now(), Name: host.Name, Zone: host.Zone,
		MemoryBytes: host.MemoryBytes, DiskBytes: host.DiskBytes, LinkBytesPerSecond: host.LinkBytesPerSecond,
	})
}

// watchNode registers a running node and starts its poller. A gateway has no zone.
func (r *runner) watchNode(ctx context.Context, name, zone string, linkBytesPerSecond int64) *node {
	n := &node{
		name: name, zone: zone, isGateway: zone == "", linkBytesPerSecond: linkBytesPerSecond, isRunning: true,
		pollRequests: make(chan struct{}, 1), armedPhases: map[scenario.Phase]string{},
	}
	r.mu.Lock()
	r.nodes = append(r.nodes, n)
	r.mu.Unlock()
	r.observers.Go(func() { r.pollNode(ctx, n) })
	return n
}

// listPreferredHosts returns the hosts that are best asked about the cluster, in rotating order.
func (r *runner) listPreferredHosts() []*node {
	var hosts []*node
	for _, predicate := range []func(*node) bool{(*node).isPromptHost, (*node).isPreferredHost, (*node).isConnectedHost} {
		if hosts = r.listNodes(predicate); len(hosts) > 0 {
			break
		}
	}
	if len(hosts) == 0 {
		return nil
	}
	offset := int(r.nextHostIndex.Add(1) % uint64(len(hosts)))
	return append(hosts[offset:], hosts[:offset]...)
}

// callCluster makes one API call to a connected host.
func callCluster[Request, Response any](
	ctx context.Context, r *runner, timeout time.Duration,
	method func(*client.Client, context.Context, *Request) (*Response, error), request *Request,
) (*Response, error) {
	hosts := r.listPreferredHosts()
	if len(hosts) == 0 {
		return nil, errNoReachableHost
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response, err := method(r.cluster.GetClient(hosts[0].name), ctx, request)
	if err != nil {
		return nil, fmt.Errorf("through host %s: %w", hosts[0].name, err)
	}
	return response, nil
}

// callClusterTwice is callCluster for an idempotent call. It repeats a failed one through the next host.
func callClusterTwice[Request, Response any](
	ctx context.Context, r *runner, method func(*client.Client, context.Context, *Request) (*Response, error), request *Request,
) (*Response, error) {
	return repeatOnFailure(func() (*Response, error) { return callCluster(ctx, r, callTimeout, method, request) })
}

func repeatOnFailure[Result any](call func() (Result, error)) (Result, error) {
	if result, err := call(); err == nil {
		return result, nil
	}
	return call()
}

// callObserver is callCluster for periodic calls. It keeps to one host while that host is
// preferred, so that the drill does not make every host connect to every other.
func callObserver[Request, Response any](
	ctx context.Context, r *runner, method func(*client.Client, context.Context, *Request) (*Response, error), request *Request,
) (*Response, error) {
	hosts := r.listPreferredHosts()
	if len(hosts) == 0 {
		return nil, errNoReachableHost
	}
	observer := r.observer.Load()
	if !slices.Contains(hosts, observer) {
		observer = hosts[0]
		r.observer.Store(observer)
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, err := method(r.cluster.GetClient(observer.name), ctx, request)
	if err != nil {
		r.observer.CompareAndSwap(observer, nil)
	}
	return response, err
}
