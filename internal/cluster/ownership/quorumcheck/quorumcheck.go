// Package quorumcheck decides whether a host has failed by asking the voters of a group, so that
// one badly connected host cannot restart healthy VMs. The answer only triggers work; epochs keep
// the system safe if it is wrong.
package quorumcheck

import (
	"context"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/multiraft"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

const (
	confirmationTimeout = time.Second
	// pollInterval is how often each voter is asked again. Their timeouts expire up to one heartbeat
	// interval apart.
	pollInterval = 100 * time.Millisecond
	// probeTimeout is how long a failed host gets to answer a last heartbeat. It ends before the route leases do.
	probeTimeout = 100 * time.Millisecond
)

type silenceRequest struct {
	Host   ids.HostID   `cbor:"1,keyasint"`
	Voters []ids.HostID `cbor:"2,keyasint"`
}

var silenceMethod = transport.Method[silenceRequest, time.Duration]{Name: "quorumcheck.silence", Class: linksched.ClassControl}

// Serve answers from monitor. A host that is not being watched has no silence. A failure is reported only
// after a probe, because the request may be the first message after the end of a partition.
func Serve(t *transport.Transport, monitor *liveness.Monitor) {
	serveReach(t, monitor)
	contactsMethod.Handle(t, func(_ context.Context, _ ids.HostID, hosts []ids.HostID) ([]ids.HostID, error) {
		return listContacts(t, monitor, hosts), nil
	})
	silenceMethod.Handle(t, func(ctx context.Context, _ ids.HostID, request silenceRequest) (time.Duration, error) {
		if silence := monitor.GetWitnessedSilence(request.Host, request.Voters); silence < liveness.FailureTimeout {
			return silence, nil
		}
		monitor.ProbeHost(request.Host)
		if err := workqueue.Sleep(ctx, probeTimeout); err != nil {
			return 0, err
		}
		return monitor.GetWitnessedSilence(request.Host, request.Voters), nil
	})
}

// ConfirmSilence reports whether, within confirmationTimeout, the latest answers of a majority of the
// group's voters show no contact with host for minSilence, during which each had contact with a majority.
// A voter that does not answer delays no other.
func ConfirmSilence(ctx context.Context, t *transport.Transport, group multiraft.GroupInfo, host ids.HostID, minSilence time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	var (
		mu          sync.Mutex
		polls       sync.WaitGroup
		confirming  = map[ids.HostID]bool{}
		isConfirmed bool
	)
	for _, voter := range group.Voters {
		if voter == host {
			continue
		}
		polls.Go(func() {
			for ctx.Err() == nil {
				silence, err := silenceMethod.Call(ctx, t, voter, silenceRequest{Host: host, Voters: group.Voters})
				mu.Lock()
				if delete(confirming, voter); err == nil && silence >= minSilence {
					confirming[voter] = true
				}
				if len(confirming) > len(group.Voters)/2 {
					isConfirmed = true
					cancel()
				}
				mu.Unlock()
				_ = workqueue.Sleep(ctx, pollInterval)
			}
		})
	}
	polls.Wait()
	return isConfirmed
}
