package poolclaim

import (
	"fmt"
	"net/netip"
	"time"
)

const (
	// A probe fails if it takes failureDelayMargin longer than twice the base delay.
	failureDelayMargin = 100 * time.Millisecond
	// A round is slow if slowFailurePercent of the probes fail, or if their median is slowDelayMargin above twice the base delay.
	slowFailurePercent = 3
	slowDelayMargin    = 25 * time.Millisecond
	// baseDelayStep is the most by which the base delay rises in a round, so that it does not follow a standing queue.
	baseDelayStep = 100 * time.Microsecond
	// A gateway loses a grade when its bad rounds outnumber the others by gradeRoundCount. One stall of a second is three.
	gradeRoundCount  = 6
	maxBadRoundCount = gradeRoundCount + 2
	// maxSpareBadRoundCount is the most bad rounds of a gateway with spare capacity.
	maxSpareBadRoundCount = 2
	// maxStartRoundCount bounds the wait for the first good round.
	maxStartRoundCount = 20
	// averagedRoundCount is the time constant of service.FailurePercent.
	averagedRoundCount = 8
	// A degraded gateway gets no pool back for minBackoff after its recovery. That doubles with each relapse within maxBackoff.
	minBackoff, maxBackoff = time.Minute, time.Hour
)

// Reference is what the other gateways show to be possible.
type Reference struct {
	// MaxDelay is the time after which a probe has failed.
	MaxDelay time.Duration
	Clients  Clients
}

// Clients holds the addresses of some recent clients.
type Clients struct {
	// Routed holds those to which a gateway has a route, and Unrouted those from which it has only had packets.
	Routed   []netip.Addr `cbor:"1,keyasint,omitempty"`
	Unrouted []netip.Addr `cbor:"2,keyasint,omitempty"`
}

// Measurement describes the latest second of a gateway's probes, which take the path of the guests' packets.
type Measurement struct {
	// FailurePercent is the share of the probes that were lost, or later than Reference.MaxDelay.
	FailurePercent int
	// MinDelay and MedianDelay are those of the answered probes. They are zero without any.
	MinDelay, MedianDelay time.Duration
	// Defect names a local reason why the gateway cannot serve a pool's clients or guests, or is empty.
	Defect  string
	Clients Clients
	// isIsolated is set if most of the cluster does not answer the gateway's calls.
	isIsolated bool
}

// grade is a gateway's judgment of its service. Lower is better.
type grade uint8

const (
	gradeGood grade = iota
	// gradeSlow is late or lossy.
	gradeSlow
	// gradeFailed has a defect, gets no answers, or has not had a good round since its start.
	gradeFailed
)

// service is the part of a report that describes how well the gateway forwards.
type service struct {
	Grade grade `cbor:"1,keyasint,omitempty"`
	// IsSaturated is set unless the gateway is good and has had almost no bad round of late.
	IsSaturated bool `cbor:"2,keyasint,omitempty"`
	// IsBackingOff is set for a time after the gateway has been degraded.
	IsBackingOff bool `cbor:"3,keyasint,omitempty"`
	// FailurePercent is a moving average, in which a round with a high median counts as 50 or more.
	FailurePercent int           `cbor:"4,keyasint,omitempty"`
	MinDelay       time.Duration `cbor:"5,keyasint,omitempty"`
	Clients        Clients       `cbor:"6,keyasint,omitzero"`
	// IsNew is set during the first maxStartRoundCount rounds, in which gradeFailed may only mean a lack of evidence.
	IsNew bool `cbor:"7,keyasint,omitempty"`
	// IsFailing is set while the gateway is on its way to gradeFailed.
	IsFailing bool `cbor:"8,keyasint,omitempty"`
}

// canRelieve reports whether a gateway with service s would serve the pools of one with service holder clearly better.
func (s service) canRelieve(holder service) bool {
	if holder.Grade == gradeSlow {
		return !s.IsSaturated && holder.FailurePercent > 2*s.FailurePercent+1
	}
	return s.Grade < holder.Grade && !s.IsFailing
}

// condition is set when bad rounds outnumber the others by gradeRoundCount, and until they no longer outnumber them.
type condition struct {
	badRoundCount int
	isSet         bool
}

func (c *condition) recordRound(isBad bool) {
	if isBad {
		c.badRoundCount = min(c.badRoundCount+1, maxBadRoundCount)
	} else {
		c.badRoundCount = max(c.badRoundCount-1, 0)
	}
	c.isSet = c.badRoundCount >= gradeRoundCount || c.isSet && c.badRoundCount > 0
}

// serviceJudge derives the local gateway's service from one Measurement per round.
type serviceJudge struct {
	// baseDelay is the shortest round trip that any gateway has recently had, or zero.
	baseDelay      time.Duration
	slow, failed   condition
	failurePercent float64
	roundCount     int
	hasStarted     bool
	// latest is the latest Measurement, and latestBad that of the latest slow or failed round.
	latest, latestBad Measurement
	isLatestBad       bool
	// isDegraded is set from the time when a peer could relieve the gateway until no peer has a better grade.
	isDegraded bool
	backoff    time.Duration
	backoffEnd time.Time
}

// buildReference takes the ready peers.
func (j *serviceJudge) buildReference(peers []service) (reference Reference) {
	minDelay := j.latest.MinDelay
	for _, peer := range peers {
		if peer.MinDelay > 0 && (minDelay == 0 || peer.MinDelay < minDelay) {
			minDelay = peer.MinDelay
		}
		reference.Clients.Routed = append(reference.Clients.Routed, peer.Clients.Routed...)
		reference.Clients.Unrouted = append(reference.Clients.Unrouted, peer.Clients.Unrouted...)
	}
	if j.baseDelay == 0 {
		j.baseDelay = minDelay
	} else if minDelay > 0 {
		j.baseDelay = min(minDelay, j.baseDelay+baseDelayStep)
	}
	reference.MaxDelay = 2*j.baseDelay + failureDelayMargin
	return reference
}

// recordRound reports whether the gateway is worse than one of peers, and was so in this round.
func (j *serviceJudge) recordRound(now time.Time, measurement Measurement, peers []service) (needsRelief bool) {
	failurePercent, hasFailed := measurement.FailurePercent, measurement.Defect != "" || measurement.MedianDelay == 0 || measurement.isIsolated
	if hasFailed {
		failurePercent = 100
	} else if measurement.MedianDelay > 2*j.baseDelay+slowDelayMargin {
		failurePercent = max(failurePercent, 50)
	}
	if j.latest, j.isLatestBad = measurement, failurePercent >= slowFailurePercent; j.isLatestBad {
		j.latestBad = measurement
	}
	j.slow.recordRound(j.isLatestBad)
	j.failed.recordRound(hasFailed)
	j.failurePercent += (float64(failurePercent) - j.failurePercent) / averagedRoundCount
	if j.roundCount++; !j.hasStarted && !j.isLatestBad {
		j.slow, j.failed, j.failurePercent = condition{}, condition{}, 0
	}
	if j.hasStarted = j.hasStarted || !j.isLatestBad || j.roundCount >= maxStartRoundCount; !j.hasStarted {
		return false
	}
	local, hasBetterPeer := j.getService(now), false
	for _, peer := range peers {
		hasBetterPeer, needsRelief = hasBetterPeer || peer.Grade < local.Grade, needsRelief || j.isLatestBad && peer.canRelieve(local)
	}
	if needsRelief && !j.isDegraded {
		if now.Sub(j.backoffEnd) > maxBackoff {
			j.backoff = 0
		}
		j.backoff = min(max(2*j.backoff, minBackoff), maxBackoff)
	}
	if j.isDegraded = needsRelief || j.isDegraded && hasBetterPeer; j.isDegraded {
		j.backoffEnd = now.Add(j.backoff)
	}
	return needsRelief
}

func (j *serviceJudge) getService(now time.Time) service {
	s := service{IsNew: j.roundCount < maxStartRoundCount, IsBackingOff: now.Before(j.backoffEnd), FailurePercent: int(j.failurePercent), MinDelay: j.latest.MinDelay, Clients: j.latest.Clients}
	switch {
	case !j.hasStarted || j.failed.isSet:
		s.Grade = gradeFailed
	case j.slow.isSet:
		s.Grade = gradeSlow
	}
	s.IsSaturated, s.IsFailing = s.Grade != gradeGood || j.slow.badRoundCount > maxSpareBadRoundCount, j.failed.badRoundCount > maxSpareBadRoundCount
	return s
}

// describeDegradation returns "" unless the gateway has a lasting defect, or is worse than another. If all are slow, the agents may be the cause.
func (j *serviceJudge) describeDegradation() string {
	switch bad := j.latestBad; {
	case j.hasStarted && j.failed.isSet && bad.Defect != "":
		return bad.Defect
	case !j.isDegraded:
		return ""
	case bad.isIsolated:
		return "most of the cluster does not answer its calls, unlike those of another gateway"
	case bad.MedianDelay == 0:
		return "the agents answer none of its overlay packets, unlike those of another gateway; check its UDP port 7402"
	default:
		return fmt.Sprintf("%d%% of its overlay packets are lost or late, and their median round trip is %v, which is worse than at another gateway",
			bad.FailurePercent, bad.MedianDelay.Round(100*time.Microsecond))
	}
}
