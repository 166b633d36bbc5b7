// Package quorumcheck decides whether a host has failed by asking the voters of a group, so that
// one badly connected host cannot restart healthy VMs. The answer only triggers work; epochs keep
// the system safe if it is wrong.
//
// A host that shows signs of life keeps its VMs until 4 s after the last one. The limit of 19 s does not hold if that host
// leads the VM's groups. After an outage, an owner has 4 s from the time at which a majority of its voters reach each
// other. A longer failover timeout does not apply before the guest has booted, or during a stop or a deletion, and clock
// skew between the voters can shorten it by as much as the skew.
package quorumcheck

import (
	"context"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/multiraft"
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

// ConfirmSilence reports whether, within confirmationTimeout, the latest answers of a majority of the
// group's voters show no contact with host for minSilence, during which each had contact with a majority.
// A voter that does not answer delays no other.
func ConfirmSilence(ctx context.Context, t *transport.Transport, group multiraft.GroupInfo, host ids.HostID, minSilence time.Duration) bool {
	observers := slices.DeleteFunc(slices.Clone(group.Voters), func(voter ids.HostID) bool { return voter == host })
	isConfirmed := func(answers reachability) bool { return answers.confirmsSilence(host, minSilence, len(group.Voters)) }
	return isConfirmed(queryReachability(ctx, t, observers, reachabilityQuery{Targets: []ids.HostID{host}, Voters: group.Voters}, isConfirmed))
}

// IsCutFromMajority reports whether a majority of voters has no contact with the local host, and would therefore
// evict it as an owner. It waits for at most liveness.FailureTimeout.
func IsCutFromMajority(ctx context.Context, t *transport.Transport, monitor *liveness.Monitor, voters []ids.HostID) (bool, error) {
	startTime := time.Now()
	for _, voter := range voters {
		defer monitor.Watch(voter)()
		monitor.ProbeHost(voter)
	}
	isMajority := func(matches func(liveness.Status) bool) bool {
		matching := slices.DeleteFunc(slices.Clone(voters), func(voter ids.HostID) bool { return voter == t.GetHost() || !matches(monitor.GetStatus(voter)) })
		return 2*len(matching) > len(voters)
	}
	isPending := func(status liveness.Status) bool { return !status.HasContact || status.Silence > time.Since(startTime) }
	for delay := time.Millisecond; isMajority(isPending); delay = min(2*delay, pollInterval) {
		if isMajority(func(status liveness.Status) bool { return status.Failed }) && time.Since(startTime) >= probeTimeout {
			return true, nil
		}
		if err := workqueue.Sleep(ctx, delay); err != nil {
			return false, err
		}
	}
	return false, nil
}
