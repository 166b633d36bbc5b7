package multiraft

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"evac/internal/ids"
	"evac/internal/linksched"
	"evac/internal/transport"
)

// createGracePeriod is the time for which CreateGroup waits for the hosts beyond a majority.
const createGracePeriod = 500 * time.Millisecond

var createMethod = transport.Method[createRequest, struct{}]{Name: "multiraft.create", Class: linksched.ClassControl}

type createRequest struct {
	Group ids.GroupID
	Hosts []ids.HostID
	Items []item
	// Campaign asks an existing replica to become the first leader.
	Campaign bool
}

func (q createRequest) validate() error {
	totalBytes := 0
	for _, element := range q.Items {
		totalBytes += len(element.Key) + len(element.Value)
	}
	if totalBytes > MaxCommandBytes {
		return fmt.Errorf("initial state of %d bytes exceeds %d: %w", totalBytes, MaxCommandBytes, ErrInvalidRequest)
	}
	return validateHosts(q.Hosts)
}

// CreateGroup creates a group whose voters are hosts, and returns once a majority has stored it.
// The first host that answered becomes the leader. A repeated call has no effect, but it must have
// the same hosts in the same order and the same initial state. It returns ErrGroupNotFound if the
// group was destroyed.
func (n *Node) CreateGroup(ctx context.Context, group ids.GroupID, hosts []ids.HostID, initial map[string][]byte) error {
	request := createRequest{Group: group, Hosts: slices.Clone(hosts), Items: convertToItems(initial)}
	if err := request.validate(); err != nil {
		return fmt.Errorf("create group %s: %w", group, err)
	}
	n.AddHints(group, hosts)
	created, err := n.createOnMajority(ctx, request)
	if err != nil {
		return fmt.Errorf("create group %s on hosts %v: %w", group, hosts, err)
	}
	leader := hosts[slices.IndexFunc(hosts, func(host ids.HostID) bool { return created[host] })]
	n.hints.setLeader(group, leader)
	ctx, cancel := context.WithTimeout(ctx, createGracePeriod)
	defer cancel()
	// If this call fails, an election timeout produces the leader.
	_, _ = createMethod.Call(ctx, n.config.Transport, leader, createRequest{Group: group, Hosts: request.Hosts, Campaign: true})
	return nil
}

func (n *Node) createOnMajority(ctx context.Context, request createRequest) (map[ids.HostID]bool, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		host ids.HostID
		err  error
	}
	outcomes := make(chan outcome, len(request.Hosts))
	for _, host := range request.Hosts {
		go func() { outcomes <- outcome{host, n.createOnHost(ctx, host, request)} }()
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
				graceExpired = time.After(createGracePeriod)
			}
		case <-graceExpired:
			return created, nil
		case <-n.lifetime.Done():
			return nil, context.Cause(n.lifetime)
		}
	}
	return created, nil
}

func (n *Node) createOnHost(ctx context.Context, host ids.HostID, request createRequest) error {
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		attemptCtx, cancel := context.WithTimeout(ctx, attemptTimeout)
		_, err := createMethod.Call(attemptCtx, n.config.Transport, host, request)
		cancel()
		if err == nil || errors.Is(err, ErrGroupNotFound) || errors.Is(err, ErrInvalidRequest) {
			return err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w (host %s: %s)", ctx.Err(), host, err.Error())
		case <-time.After(delay):
		}
	}
}

func (n *Node) serveCreate(ctx context.Context, _ ids.HostID, request createRequest) (struct{}, error) {
	if err := request.validate(); err != nil {
		return struct{}{}, err
	}
	hostIndex := slices.Index(request.Hosts, n.host)
	if hostIndex < 0 || n.config.Machines[request.Group.Kind] == nil {
		return struct{}{}, fmt.Errorf("host %s is not in %v or has no state machine of kind %s: %w",
			n.host, request.Hosts, request.Group.Kind, ErrInvalidRequest)
	}
	result, err := callOnLoop(ctx, n, func(respond func(error)) {
		r := n.replicas[request.Group]
		removed, isRemoved := n.tombstones[request.Group]
		switch {
		case n.rolledBack:
			respond(ErrClosed)
		case removed.Destroyed:
			respond(ErrGroupNotFound)
		case request.Campaign:
			if r != nil {
				r.runGuarded(r.startCampaign)
			}
			respond(nil)
		case r != nil && r.storage.Config.Position.Index == initialIndex && !slices.Equal(r.storage.Config.listAllHosts(), request.Hosts):
			respond(fmt.Errorf("group exists on hosts %v: %w", r.storage.Config.listAllHosts(), ErrInvalidRequest))
		default:
			if r == nil && !isRemoved {
				initial := newInitialSnapshot(request.Hosts, request.Items)
				n.installReplica(request.Group, initial.Config.Members[hostIndex].ID, &initial, true)
			}
			n.runAfterWrite(func() { respond(nil) })
		}
	})
	return struct{}{}, errors.Join(err, result)
}
