package multiraft

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"evac/internal/base/ids"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// CreateGroup waits for the hosts beyond a majority as long as the majority has taken, within these limits.
const minCreateGracePeriod, maxCreateGracePeriod = 50 * time.Millisecond, 500 * time.Millisecond

var (
	getBootMethod = transport.Method[struct{}, bootID]{Name: "multiraft.get-boot", Class: linksched.ClassControl}
	createMethod  = transport.Method[createRequest, struct{}]{Name: "multiraft.create", Class: linksched.ClassControl}
)

type createRequest struct {
	Group ids.GroupID  `cbor:"1,keyasint"`
	Hosts []ids.HostID `cbor:"2,keyasint"`
	// Boots holds the boot of each of Hosts, read before the first replica was created.
	Boots []bootID `cbor:"3,keyasint"`
	Items []item   `cbor:"4,keyasint,omitempty"`
	// Campaign asks an existing replica to become the first leader.
	Campaign bool `cbor:"5,keyasint,omitempty"`
	// Generation is set by a recovery. Its Token must hold the lock of a host that has an older replica.
	Generation Generation `cbor:"6,keyasint,omitempty"`
	Token      uint64     `cbor:"7,keyasint,omitempty"`
}

// getStateLimit leaves half of a call's payload to the encoding of a recovered state.
func (q createRequest) getStateLimit() int {
	if q.Generation == 0 {
		return MaxCommandBytes
	}
	return transport.MaxPayloadBytes / 2
}

func (q createRequest) validateFields() error {
	totalBytes := 0
	for _, element := range q.Items {
		totalBytes += len(element.Key) + len(element.Value)
	}
	if limit := q.getStateLimit(); totalBytes > limit {
		return fmt.Errorf("initial state of %d bytes exceeds %d: %w", totalBytes, limit, ErrInvalidRequest)
	}
	if len(q.Boots) != len(q.Hosts) {
		return fmt.Errorf("%d boots do not match %d hosts: %w", len(q.Boots), len(q.Hosts), ErrInvalidRequest)
	}
	return validateHosts(q.Hosts)
}

// CreateGroup creates a group whose voters are hosts, and returns once a majority has stored it.
// Every host must first report its boot, so that one which misses the creation can join without
// verification, even if another voter is lost by then.
//
// The first host that stored the group becomes the leader. A repeated call has no effect, but it
// must have the same hosts in the same order and the same initial state. It returns
// ErrGroupNotFound if the group was destroyed.
func (n *Node) CreateGroup(ctx context.Context, group ids.GroupID, hosts []ids.HostID, initial map[string][]byte) error {
	if err := n.createReplicas(ctx, createRequest{Group: group, Hosts: slices.Clone(hosts), Items: convertToItems(initial)}); err != nil {
		return fmt.Errorf("create group %s on hosts %v: %w", group, hosts, err)
	}
	return nil
}

func (n *Node) createReplicas(ctx context.Context, request createRequest) error {
	group, hosts := request.Group, request.Hosts
	request.Boots = make([]bootID, len(hosts))
	if err := request.validateFields(); err != nil {
		return err
	}
	if err := n.fetchBoots(ctx, hosts, request.Boots); err != nil {
		return err
	}
	n.AddHints(group, hosts)
	created, err := n.createOnMajority(ctx, request)
	if err != nil {
		return err
	}
	leader := hosts[slices.IndexFunc(hosts, func(host ids.HostID) bool { return created[host] })]
	n.hints.setLeader(group, leader)
	ctx, cancel := context.WithTimeout(ctx, maxCreateGracePeriod)
	defer cancel()
	// If this call fails, an election timeout produces the leader.
	request.Items, request.Campaign = nil, true
	_, _ = createMethod.Call(ctx, n.config.Transport, leader, request)
	return nil
}

// fetchBoots stores the boot of each of hosts at the same index of boots.
func (n *Node) fetchBoots(ctx context.Context, hosts []ids.HostID, boots []bootID) error {
	var calls errgroup.Group
	for index, host := range hosts {
		calls.Go(func() (err error) {
			boots[index], err = callWithRetries(ctx, n, getBootMethod, host, struct{}{})
			return err
		})
	}
	return calls.Wait()
}

func (n *Node) serveGetBoot(context.Context, ids.HostID, struct{}) (bootID, error) {
	return n.boot, nil
}

func (n *Node) createOnMajority(ctx context.Context, request createRequest) (map[ids.HostID]bool, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		host ids.HostID
		err  error
	}
	outcomes, startTime := make(chan outcome, len(request.Hosts)), time.Now()
	for _, host := range request.Hosts {
		go func() {
			_, err := callWithRetries(ctx, n, createMethod, host, request)
			outcomes <- outcome{host, err}
		}()
	}
	created := map[ids.HostID]bool{}
	var graceExpired <-chan time.Time
	for len(created) < len(request.Hosts) {
		select {
		case result := <-outcomes:
			if result.err != nil && graceExpired != nil && ctx.Err() != nil {
				return created, nil
			} else if result.err != nil {
				return nil, result.err
			}
			if created[result.host] = true; len(created) == len(request.Hosts)/2+1 {
				graceExpired = time.After(min(max(time.Since(startTime), minCreateGracePeriod), maxCreateGracePeriod))
			}
		case <-graceExpired:
			return created, nil
		case <-n.lifetime.Done():
			return nil, context.Cause(n.lifetime)
		}
	}
	return created, nil
}

// callWithRetries repeats an idempotent call until it succeeds or fails permanently.
func callWithRetries[Request, Response any](ctx context.Context, n *Node, method transport.Method[Request, Response],
	host ids.HostID, request Request,
) (Response, error) {
	for failureCount := 1; ; failureCount++ {
		attemptCtx, cancel := context.WithTimeout(ctx, n.scaleTimeout(attemptTimeout))
		result, err := method.Call(attemptCtx, n.config.Transport, host, request)
		cancel()
		if err == nil || errors.Is(err, ErrGroupNotFound) || errors.Is(err, ErrInvalidRequest) || errors.Is(err, ErrFenced) {
			return result, err
		}
		select {
		case <-ctx.Done():
			return result, fmt.Errorf("%w (host %s: %s)", ctx.Err(), host, err.Error())
		case <-n.lifetime.Done():
			return result, context.Cause(n.lifetime)
		case <-time.After(retryBackoff.DrawDelay(failureCount)):
		}
	}
}

func (n *Node) serveCreate(ctx context.Context, _ ids.HostID, request createRequest) (struct{}, error) {
	if err := request.validateFields(); err != nil {
		return struct{}{}, err
	}
	hostIndex := slices.Index(request.Hosts, n.host)
	if hostIndex < 0 || n.config.Machines[request.Group.Kind] == nil {
		return struct{}{}, fmt.Errorf("host %s is not in %v or has no state machine of kind %s: %w",
			n.host, request.Hosts, request.Group.Kind, ErrInvalidRequest)
	}
	result, err := callOnLoop(ctx, n, func(respond func(error)) {
		if err := n.enterGeneration(request); err != nil {
			respond(err)
			return
		}
		r := n.replicas[request.Group]
		removed, hasTombstone := n.tombstones[request.Group]
		isRemoved := hasTombstone && GetGeneration(removed.MinReplicaID) == request.Generation
		switch {
		case removed.Destroyed:
			respond(ErrGroupNotFound)
		case request.Campaign:
			if r != nil {
				r.runGuarded(r.startCampaign)
			}
			respond(nil)
		case r != nil && r.storage.Config.Position.Index == request.Generation.getFirstIndex() && !slices.Equal(r.storage.Config.listAllHosts(), request.Hosts):
			respond(fmt.Errorf("group exists on hosts %v: %w", r.storage.Config.listAllHosts(), ErrInvalidRequest))
		default:
			if r == nil && !isRemoved {
				initial := newInitialSnapshot(request.Generation, request.Hosts, request.Items)
				for index, boot := range request.Boots {
					initial.Config.Members[index].Boot = boot
				}
				n.installReplica(request.Group, initial.Config.Members[hostIndex].ID, &initial)
			}
			n.runAfterWrite(func() { respond(nil) })
		}
	})
	return struct{}{}, errors.Join(err, result)
}

// enterGeneration returns ErrFenced if a later recovery has begun or ended since request was made.
func (n *Node) enterGeneration(request createRequest) error {
	known := n.fences.getGeneration(request.Group)
	replacesReplica := request.Generation > known && n.replicas[request.Group] != nil
	if request.Generation < known || replacesReplica && !n.holdsRecoveryLock(request.Group, request.Token) {
		return fmt.Errorf("host %s refuses generation %d because of another recovery: %w", n.host, request.Generation, ErrFenced)
	}
	n.addFence(fence{request.Group, request.Generation})
	return nil
}
