package linksched

import (
	"slices"
	"time"

	"evac/internal/base/ids"
)

const (
	// baselineProbeInterval is the period of probes to a peer while there is no paced traffic.
	baselineProbeInterval = 30 * time.Second
	// A baseline is the lowest round-trip time of the last one to two baselineLifetime. A peer that
	// has not answered for that long is forgotten.
	baselineLifetime = 5 * time.Minute
	// A peer with maxUnansweredProbes is probed only once per unresponsiveProbeInterval.
	maxUnansweredProbes       = 10
	unresponsiveProbeInterval = time.Second
	// latestSampleCount is the number of samples in observation.latestDelay.
	latestSampleCount = 3
)

// path is the round-trip history of one peer.
type path struct {
	peer            ids.HostID
	probeTime       time.Time
	replyTime       time.Time // the creation time until the first reply
	unansweredCount int
	// probeTimes holds the send times of the probes that may still be answered, oldest first.
	probeTimes []time.Time
	// recentLossCount decays with every interval.
	recentLossCount float64

	baseline, nextBaseline time.Duration // zero until the first reply
	baselineTime           time.Time
	previousBaseline       time.Duration // before the last raiseBaselines
	// isCalibrated is set once the path was sampled without evidence of a local queue. Before that,
	// the baseline may include the queue and would hide it.
	isCalibrated bool
	// callAllowance follows RecordCallTime.
	callAllowance delayAllowance
}

type delaySample struct {
	path       *path
	queueDelay time.Duration
}

// pathTable chooses the peers to probe and turns round-trip times into queue delays.
type pathTable struct {
	byPeer         map[ids.HostID]*path
	rotation       []*path
	nextIndex      int
	lastExpiryTime time.Time
	samples        []delaySample // of the current interval
}

// claimBaselineProbe adds peer and reports whether a probe is due.
func (t *pathTable) claimBaselineProbe(now time.Time, peer ids.HostID) bool {
	p := t.byPeer[peer]
	if p == nil {
		t.expirePaths(now)
		p = &path{peer: peer, replyTime: now}
		t.byPeer[peer], t.rotation = p, append(t.rotation, p)
	}
	interval := baselineProbeInterval
	if p.baseline == 0 {
		interval = unresponsiveProbeInterval
	}
	return p.claimProbe(now, interval)
}

func (p *path) claimProbe(now time.Time, interval time.Duration) bool {
	if now.Sub(p.probeTime) < interval {
		return false
	}
	p.probeTime = now
	p.unansweredCount++
	p.probeTimes = append(p.probeTimes[max(len(p.probeTimes)-maxUnansweredProbes, 0):], now)
	return true
}

// claimNextProbe returns the next peer in round-robin order.
func (t *pathTable) claimNextProbe(now time.Time) (ids.HostID, bool) {
	for range t.rotation {
		t.nextIndex = (t.nextIndex + 1) % len(t.rotation)
		p, interval := t.rotation[t.nextIndex], time.Nanosecond
		if p.unansweredCount >= maxUnansweredProbes {
			interval = unresponsiveProbeInterval
		}
		if p.claimProbe(now, interval) {
			return p.peer, true
		}
	}
	return 0, false
}

// expirePaths scans at most once per second, so that adding many peers takes linear time.
func (t *pathTable) expirePaths(now time.Time) {
	if now.Sub(t.lastExpiryTime) < time.Second {
		return
	}
	t.lastExpiryTime = now
	t.rotation = slices.DeleteFunc(t.rotation, func(p *path) bool {
		isExpired := now.Sub(p.replyTime) > baselineLifetime
		if isExpired {
			delete(t.byPeer, p.peer)
		}
		return isExpired
	})
}

func (t *pathTable) getBaseline(peer ids.HostID) time.Duration {
	if p := t.byPeer[peer]; p != nil {
		return p.baseline
	}
	return 0
}

// raiseBaselines may overestimate, because the next shorter round trip lowers a baseline again.
func (t *pathTable) raiseBaselines(latency time.Duration) {
	for _, p := range t.rotation {
		if p.baseline != 0 && latency > 0 {
			p.previousBaseline, p.baseline, p.nextBaseline = p.baseline, p.baseline+latency, p.nextBaseline+latency
		}
	}
}

func (t *pathTable) restoreBaselines() {
	for _, p := range t.rotation {
		if p.previousBaseline != 0 {
			p.baseline, p.nextBaseline = min(p.baseline, p.previousBaseline), min(p.nextBaseline, p.previousBaseline)
		}
	}
}

func (t *pathTable) recordRoundTrip(now time.Time, peer ids.HostID, roundTrip time.Duration, isLinkIdle bool) {
	p := t.byPeer[peer]
	if p == nil {
		return
	}
	p.replyTime, p.unansweredCount = now, 0
	// The probe that was answered is the last one that was sent before the round trip began.
	for index, probeTime := range slices.Backward(p.probeTimes) {
		if now.Sub(probeTime) >= roundTrip {
			p.probeTimes = slices.Delete(p.probeTimes, index, index+1)
			break
		}
	}
	if p.baseline == 0 {
		p.baseline, p.nextBaseline, p.baselineTime = roundTrip, roundTrip, now
	} else if now.Sub(p.baselineTime) > baselineLifetime {
		p.baseline, p.nextBaseline, p.baselineTime = p.nextBaseline, roundTrip, now
	}
	p.baseline, p.nextBaseline = min(p.baseline, roundTrip), min(p.nextBaseline, roundTrip)
	if isLinkIdle {
		p.isCalibrated = true
	} else {
		t.samples = append(t.samples, delaySample{p, roundTrip - p.baseline})
	}
}

// countLostProbes forgets the probes whose replies are overdue. It counts them neither for peers that stay
// silent, nor for the peer that has lost most, whose own link may be the cause.
func (t *pathTable) countLostProbes(now time.Time) (lostCount int) {
	var worstCount int
	var worstRecentCount float64
	for _, p := range t.rotation {
		count := 0
		p.probeTimes = slices.DeleteFunc(p.probeTimes, func(probeTime time.Time) bool {
			isOverdue := now.Sub(probeTime) > p.baseline+maxDrainDuration/2
			if isOverdue && (p.unansweredCount == 1 || p.replyTime.After(probeTime)) && now.Sub(probeTime) < p.baseline+maxDrainDuration {
				count++
			}
			return isOverdue
		})
		if p.recentLossCount += float64(count) - p.recentLossCount/schedulingDelaySampleCount; p.recentLossCount > worstRecentCount {
			worstCount, worstRecentCount = count, p.recentLossCount
		}
		lostCount += count
	}
	return lostCount - worstCount
}

// takeObservation summarizes and clears the samples. A queue at the local link delays the probes to
// every peer, so it takes the minimum, and it needs two peers if there are two.
func (t *pathTable) takeObservation(now time.Time) observation {
	var delays []time.Duration
	sampledPaths := map[*path]bool{}
	for _, sample := range t.samples {
		if sample.path.isCalibrated {
			delays, sampledPaths[sample.path] = append(delays, sample.queueDelay), true
		}
	}
	responsiveCount := 0
	for _, p := range t.rotation {
		if p.isCalibrated && p.unansweredCount < maxUnansweredProbes {
			responsiveCount++
		}
	}
	var observed observation
	lostCount := t.countLostProbes(now)
	if len(delays) >= latestSampleCount && len(sampledPaths) >= min(responsiveCount, 2) {
		observed = observation{
			hasDelay:      true,
			standingDelay: slices.Min(delays),
			latestDelay:   slices.Min(delays[len(delays)-latestSampleCount:]),
			lossFraction:  float64(lostCount) / float64(lostCount+len(t.samples)),
		}
		slices.Sort(delays)
		observed.jitter = delays[1] - delays[0]
	}
	if len(delays) == 0 || slices.Min(delays) < congestionDelay {
		for _, sample := range t.samples {
			sample.path.isCalibrated = true
		}
	}
	t.samples = t.samples[:0]
	return observed
}
