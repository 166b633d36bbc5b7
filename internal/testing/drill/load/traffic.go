package load

import (
	"context"
	"math"
	"math/rand/v2"
	"sort"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/testing/drill/history"
)

// probeStopDelay is how long a probe continues after it is switched off.
const probeStopDelay = 1500 * time.Millisecond

// Streams of a session's random source.
const (
	streamRequests = iota
	streamChurn
	streamDisk
)

// schedule produces the times of a Poisson process. It never skips an arrival: after a delay, the
// overdue ones follow at once, with their original times.
type schedule struct {
	random *rand.Rand
	rate   float64
	next   history.Time
}

// runArrivals calls arrive for each arrival at rate per second until changed is closed. It returns
// false when ctx ends.
func (s *schedule) runArrivals(ctx context.Context, changed <-chan struct{}, rate float64, arrive func(scheduled history.Time)) bool {
	if rate != s.rate {
		s.rate, s.next = rate, history.Now()
		s.advanceSchedule()
	}
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return false
		case <-changed:
			return true
		case <-timer.C:
		}
		if rate == 0 {
			continue
		}
		for now := history.Now(); s.next <= now && ctx.Err() == nil; s.advanceSchedule() {
			arrive(s.next)
		}
		timer.Reset(s.next.Sub(history.Now()))
	}
}

func (s *schedule) advanceSchedule() {
	const maxIntervalSeconds = 1e6 // It keeps the result within the range of a Duration.
	seconds := min(s.random.ExpFloat64()/s.rate, maxIntervalSeconds)
	s.next = s.next.Add(max(time.Duration(seconds*float64(time.Second)), 1))
}

// zipfTable selects one of a session's connections.
type zipfTable struct {
	cumulativeWeights []float64
	// share is the fraction of the VM's requests that falls on the session's connections.
	share float64
}

// newZipfTable covers count ranks from firstRank, out of totalCount. Rank r has weight (r+1)^-exponent.
func newZipfTable(firstRank, count, totalCount int, exponent float64) zipfTable {
	var table zipfTable
	var sessionWeight, totalWeight float64
	for rank := range totalCount {
		weight := math.Pow(float64(rank+1), -exponent)
		totalWeight += weight
		if rank >= firstRank && rank < firstRank+count {
			sessionWeight += weight
			table.cumulativeWeights = append(table.cumulativeWeights, sessionWeight)
		}
	}
	if sessionWeight > 0 {
		table.share = sessionWeight / totalWeight
	}
	return table
}

func (t zipfTable) drawSlot(random *rand.Rand) int {
	return sort.SearchFloat64s(t.cumulativeWeights, random.Float64()*t.cumulativeWeights[len(t.cumulativeWeights)-1])
}

func (s *session) runRequests() {
	random := s.newRandom(streamRequests)
	arrivals := schedule{random: random}
	for running := true; running; {
		spec, changed := s.getSpec()
		load := spec.VM.Load
		s.loadPool.resizePool(spec.getConnectionCount())
		table := newZipfTable(spec.FirstRank, spec.getConnectionCount(), load.Connections, load.RequestSkew)
		running = arrivals.runArrivals(s.loadContext, changed, load.RequestRate*table.share, func(scheduled history.Time) {
			offset := random.IntN(maxPayloadBytes)
			length := load.PayloadMinBytes + random.IntN(load.PayloadMaxBytes-load.PayloadMinBytes+1)
			s.sendOnSlot(table.drawSlot(random), history.KindLoad, scheduled, s.worker.payloadBytes[offset:offset+length])
		})
	}
}

func (s *session) sendOnSlot(slot int, kind history.RequestKind, scheduled history.Time, payload []byte) {
	if c := s.loadPool.getConnection(slot); c == nil || !c.sendRequest(kind, scheduled, payload) {
		s.recordRequest(history.Request{Kind: kind, Outcome: history.OutcomeNotSent, Scheduled: scheduled, Sent: scheduled, Ended: scheduled})
	}
}

func (s *session) runChurn() {
	random := s.newRandom(streamChurn)
	arrivals := schedule{random: random}
	for running := true; running; {
		spec, changed := s.getSpec()
		count := spec.getConnectionCount()
		running = arrivals.runArrivals(s.loadContext, changed, spec.VM.Load.ConnectionChurn*float64(count), func(history.Time) {
			s.loadPool.replaceConnection(random.IntN(count))
		})
	}
}

// runProbe sends at a fixed interval while the probe is on.
func (s *session) runProbe() {
	for s.loadContext.Err() == nil {
		spec, changed := s.getSpec()
		if s.isProbing() {
			s.loadPool.resizePool(1)
			waitUntil(s.loadContext, func() bool { return s.loadPool.isFull() || !s.isProbing() })
			// All probes send at the same instants, which saves wake-ups and lets a gateway pack the
			// probes of one host into one datagram.
			interval := history.Time(spec.ProbeInterval)
			for next := (history.Now()/interval + 1) * interval; s.isProbing() && workqueue.SleepWhileActive(s.loadContext, next.Sub(history.Now())); next = next.Add(spec.ProbeInterval) {
				s.sendOnSlot(0, history.KindProbe, next, s.getCheckPayload())
			}
			s.loadPool.resizePool(0)
		}
		select {
		case <-s.loadContext.Done():
		case <-changed:
		}
	}
}
