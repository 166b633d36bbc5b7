package quorumcheck

import (
	"context"
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/liveness"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// reachabilityQuery asks an observer about Targets, which it must be watching.
type reachabilityQuery struct {
	Targets []ids.HostID `cbor:"1,keyasint,omitempty"`
	// Voters, unless empty, request observation.WitnessedSilence with these witnesses.
	Voters []ids.HostID `cbor:"2,keyasint,omitempty"`
}

// observation is what one observer knows about one target.
type observation struct {
	// HasContact is true for the observer itself, and after a round trip within liveness.SuspectTimeout.
	HasContact       bool          `cbor:"1,keyasint,omitempty"`
	WitnessedSilence time.Duration `cbor:"2,keyasint,omitempty"`
}

var reachabilityMethod = transport.Method[reachabilityQuery, map[ids.HostID]observation]{Name: "quorumcheck.reachability", Class: linksched.ClassControl}

// reachability holds the observations by observer and target. An observer that has not answered has no entry.
type reachability map[ids.HostID]map[ids.HostID]observation

// confirmsSilence reports whether a majority of voterCount observers have missed target for minSilence.
func (r reachability) confirmsSilence(target ids.HostID, minSilence time.Duration, voterCount int) bool {
	confirmingCount := 0
	for _, observations := range r {
		if observations[target].WitnessedSilence >= minSilence {
			confirmingCount++
		}
	}
	return 2*confirmingCount > voterCount
}

// disputesFailure reports whether an observer has contact with target, or no majority of voterCount has answered.
func (r reachability) disputesFailure(target ids.HostID, voterCount int) bool {
	for _, observations := range r {
		if observations[target].HasContact {
			return true
		}
	}
	return 2*len(r) <= voterCount
}

// Serve answers from monitor. A host that is not being watched has no contact and no silence. A failure is reported
// only after a probe, because the request may be the first message after the end of a partition.
func Serve(t *transport.Transport, monitor *liveness.Monitor) {
	reachabilityMethod.Handle(t, func(ctx context.Context, _ ids.HostID, query reachabilityQuery) (map[ids.HostID]observation, error) {
		observations, needsProbe := observeTargets(t, monitor, query), false
		for target, observed := range observations {
			if observed.WitnessedSilence >= liveness.FailureTimeout {
				needsProbe = true
				monitor.ProbeHost(target)
			}
		}
		if !needsProbe {
			return observations, nil
		}
		err := workqueue.Sleep(ctx, probeTimeout)
		return observeTargets(t, monitor, query), err
	})
}

func observeTargets(t *transport.Transport, monitor *liveness.Monitor, query reachabilityQuery) map[ids.HostID]observation {
	observations := make(map[ids.HostID]observation, len(query.Targets))
	for _, target := range query.Targets {
		observed := observation{HasContact: hasContact(t, monitor, target)}
		if len(query.Voters) > 0 {
			observed.WitnessedSilence = monitor.GetWitnessedSilence(target, query.Voters)
		}
		observations[target] = observed
	}
	return observations
}

func hasContact(t *transport.Transport, monitor *liveness.Monitor, host ids.HostID) bool {
	status := monitor.GetStatus(host)
	return host == t.GetHost() || status.HasContact && !status.Suspect
}

// queryReachability returns the latest answers of observers within confirmationTimeout. If isFinal is nil, each is asked
// once. Otherwise each is asked every pollInterval until the answers satisfy isFinal, so a silent one delays no other.
func queryReachability(ctx context.Context, t *transport.Transport, observers []ids.HostID, query reachabilityQuery, isFinal func(reachability) bool) reachability {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	var mu sync.Mutex
	var polls sync.WaitGroup
	answers := reachability{}
	for _, observer := range observers {
		polls.Go(func() {
			for isDue := true; isDue; isDue = isFinal != nil && workqueue.SleepWhileActive(ctx, pollInterval) {
				observations, err := reachabilityMethod.Call(ctx, t, observer, query)
				mu.Lock()
				if ctx.Err() == nil {
					if delete(answers, observer); err == nil {
						answers[observer] = observations
					}
					if isFinal != nil && isFinal(answers) {
						cancel()
					}
				}
				mu.Unlock()
			}
		})
	}
	polls.Wait()
	return answers
}

// ListDisputedHosts returns those of failed whose failure the voters do not confirm: one of them has contact with the host, or
// no majority answers. The local host may then be at fault itself, or have yet to find a relay.
func ListDisputedHosts(ctx context.Context, t *transport.Transport, monitor *liveness.Monitor, voters, failed []ids.HostID) []ids.HostID {
	if len(failed) == 0 {
		return nil
	}
	observers := slices.DeleteFunc(slices.Clone(voters), func(voter ids.HostID) bool { return !hasContact(t, monitor, voter) })
	answers := queryReachability(ctx, t, observers, reachabilityQuery{Targets: failed}, nil)
	return slices.DeleteFunc(slices.Clone(failed), func(host ids.HostID) bool { return !answers.disputesFailure(host, len(voters)) })
}
