// Package quorumcheck decides whether a host has failed by asking the voters of a group, so that
// one badly connected host cannot restart healthy VMs. The answer only triggers work; epochs keep
// the system safe if it is wrong.
package quorumcheck

import (
	"context"
	"slices"
	"sync"
	"time"

	"evac/internal/ids"
	"evac/internal/linksched"
	"evac/internal/liveness"
	"evac/internal/multiraft"
	"evac/internal/transport"
)

const requestTimeout = 500 * time.Millisecond

var hasFailedMethod = transport.Method[ids.HostID, bool]{Name: "quorumcheck.has-failed", Class: linksched.ClassControl}

// Serve answers from monitor. A host that is not being watched has not failed.
func Serve(t *transport.Transport, monitor *liveness.Monitor) {
	hasFailedMethod.Handle(t, func(_ context.Context, _, host ids.HostID) (bool, error) {
		return monitor.GetStatus(host).Failed, nil
	})
}

// ConfirmFailure reports whether a majority of the group's voters have each had no contact with
// host for liveness.FailureTimeout.
func ConfirmFailure(ctx context.Context, t *transport.Transport, group multiraft.GroupInfo, host ids.HostID) bool {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var (
		mu             sync.Mutex
		requests       sync.WaitGroup
		confirmedCount int
	)
	majority := len(group.Voters)/2 + 1
	for _, voter := range slices.DeleteFunc(slices.Clone(group.Voters), func(voter ids.HostID) bool { return voter == host }) {
		requests.Go(func() {
			if failed, err := hasFailedMethod.Call(ctx, t, voter, host); err != nil || !failed {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			if confirmedCount++; confirmedCount == majority {
				cancel()
			}
		})
	}
	requests.Wait()
	return confirmedCount >= majority
}
