package problems

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"evac/internal/base/ids"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/membership"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
	"evac/internal/operator/clusterstate"
)

// Every agent is scraped, and a snapshot calls every host. So that the cost stays linear, each agent takes
// its Summary from the coordinator: the first agent that answers, in an order that follows from gossip.
// That needs no state and no quorum. While views differ there are several coordinators, which is harmless.
const (
	maxCandidateCount = 12
	pingTimeout       = 300 * time.Millisecond
	minSummaryTime    = time.Second
	// After refreshTimeout a coordinator answers with its previous summary, unless that is older than
	// maxSummaryAge. With the pings, summaryTimeout stays below a scrape timeout of 5 s.
	refreshTimeout = 3 * time.Second
	summaryTimeout = refreshTimeout + 500*time.Millisecond
	maxSummaryAge  = time.Minute
	// briefRefreshTimeout applies instead while the previous summary is younger than recentLifetimeCount lifetimes. A large fleet
	// is scraped so often that this always holds, so its scrapes do not wait for its slowest host.
	briefRefreshTimeout = 250 * time.Millisecond
	recentLifetimeCount = 3
)

var (
	pingMethod    = transport.Method[struct{}, struct{}]{Name: "problems.ping", Class: linksched.ClassControl}
	summaryMethod = transport.Method[struct{}, Summary]{Name: "problems.summary", Class: linksched.ClassControl}
)

// Summary is the list of problems without its subjects.
type Summary struct {
	Counts map[Kind]int  `cbor:"1,keyasint,omitempty"`
	Age    time.Duration `cbor:"2,keyasint,omitempty"`
}

type evaluation struct {
	snapshot *clusterstate.Snapshot
	counts   map[Kind]int
	endTime  time.Time
}

// getRefreshTimeout returns how long a request at now waits for the successor of e, or zero if it needs none. e may be nil.
func (e *evaluation) getRefreshTimeout(now time.Time) time.Duration {
	if e == nil {
		return refreshTimeout
	}
	switch age, lifetime := now.Sub(e.endTime), max(minSummaryTime, clusterstate.GetCacheTime(len(e.snapshot.Hosts))); {
	case age <= lifetime:
		return 0
	case age <= recentLifetimeCount*lifetime:
		return briefRefreshTimeout
	}
	return refreshTimeout
}

// Summarizer is safe for concurrent use.
type Summarizer struct {
	collector *clusterstate.Collector
	refreshes singleflight.Group
	latest    atomic.Pointer[evaluation]
}

// NewSummarizer returns a summarizer that also answers those of other agents.
func NewSummarizer(collector *clusterstate.Collector) *Summarizer {
	s := &Summarizer{collector: collector}
	pingMethod.Handle(collector.Transport, func(context.Context, ids.HostID, struct{}) (struct{}, error) { return struct{}{}, nil })
	summaryMethod.Handle(collector.Transport, func(ctx context.Context, _ ids.HostID, _ struct{}) (Summary, error) {
		summary, _, err := s.getLocalSummary(ctx)
		return summary, err
	})
	return s
}

// GetSummary returns the coordinator's summary. Only on the coordinator itself is the snapshot not nil.
func (s *Summarizer) GetSummary(ctx context.Context) (Summary, *clusterstate.Snapshot, error) {
	coordinator := s.findCoordinator(ctx)
	ctx, cancel := context.WithTimeout(ctx, summaryTimeout)
	defer cancel()
	switch coordinator {
	case 0:
		return Summary{}, nil, errors.New("no candidate for the coordinator answers")
	case s.collector.Transport.GetHost():
		return s.getLocalSummary(ctx)
	}
	summary, err := summaryMethod.Call(ctx, s.collector.Transport, coordinator, struct{}{})
	return summary, nil, err
}

func (s *Summarizer) getLocalSummary(ctx context.Context) (Summary, *clusterstate.Snapshot, error) {
	if timeout := s.latest.Load().getRefreshTimeout(time.Now()); timeout > 0 {
		select {
		case <-s.refreshes.DoChan("", s.refreshEvaluation):
		case <-time.After(timeout):
		case <-ctx.Done():
		}
	}
	latest := s.latest.Load()
	if latest == nil || time.Since(latest.snapshot.Time) > maxSummaryAge {
		return Summary{}, nil, errors.New("the list of problems is still being collected")
	}
	return Summary{Counts: latest.counts, Age: time.Since(latest.snapshot.Time)}, latest.snapshot, nil
}

func (s *Summarizer) refreshEvaluation() (any, error) {
	snapshot, err := s.collector.CollectSnapshot(context.Background()) // Each of its steps has a timeout.
	if err != nil {
		return nil, err
	}
	counts := map[Kind]int{}
	for _, problem := range ListProblems(snapshot) {
		counts[problem.Kind]++
	}
	s.latest.Store(&evaluation{snapshot, counts, time.Now()})
	return nil, nil
}

// listCandidates returns agents in order of ID, those that placement prefers first.
func (s *Summarizer) listCandidates() (candidates []ids.HostID) {
	for _, isPreferred := range []bool{true, false} {
		for _, member := range s.collector.Members.ListMembers() {
			if member.Role == membership.RoleAgent && hoststate.FromGossip(member).IsPreferred() == isPreferred {
				if candidates = append(candidates, member.ID); len(candidates) == maxCandidateCount || member.ID == s.collector.Transport.GetHost() {
					return candidates
				}
			}
		}
	}
	return candidates
}

// findCoordinator returns the first candidate that answers, or zero. Usually it calls only one.
func (s *Summarizer) findCoordinator(ctx context.Context) ids.HostID {
	candidates := s.listCandidates()
	for _, batch := range [][]ids.HostID{candidates[:1], candidates[1:]} {
		ctx, cancel := context.WithTimeout(ctx, pingTimeout)
		errs := make([]error, len(batch))
		var pings sync.WaitGroup
		for index, candidate := range batch {
			pings.Go(func() { _, errs[index] = pingMethod.Call(ctx, s.collector.Transport, candidate, struct{}{}) })
		}
		pings.Wait()
		cancel()
		if index := slices.Index(errs, nil); index >= 0 {
			return batch[index]
		}
	}
	return 0
}
