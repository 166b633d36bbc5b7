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
	// maxSpareBadRoundCount is the most bad rounds of a gateway that relieves another.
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
	// Defect names a local reason why the gateway may not reach a pool's clients, and NameFailure one why it serves no DNS.
	Defect, NameFailure string
	Clients             Clients
	// isIsolated is set if most of the cluster does not answer the gateway's calls.
	isIsolated bool
}

// grade is a gateway's judgment of its service. Lower is better.
type grade uint8

const (
	gradeGood grade = iota
	// gradeLimited forwards well, but has a Measurement.NameFailure.
	gradeLimited
	// gradeSlow is late or lossy.
	gradeSlow
	// gradeDoubtful has a Measurement.Defect.
	gradeDoubtful
	// gradeFailed gets no answers from the agents, or has not had a good round since its start.
	gradeFailed
)

// computeGrade returns the grade of one round, and its part in service.FailurePercent.
func (m Measurement) computeGrade(baseDelay time.Duration) (_ grade, failurePercent int) {
	if failurePercent = m.FailurePercent; m.MedianDelay > 2*baseDelay+slowDelayMargin {
		failurePercent = max(failurePercent, 50)
	}
	switch {
	case m.MedianDelay == 0 || m.isIsolated:
		return gradeFailed, 100
	case m.Defect != "":
		return gradeDoubtful, failurePercent
	case failurePercent >= slowFailurePercent:
		return gradeSlow, failurePercent
	case m.NameFailure != "":
		return gradeLimited, failurePercent
	}
	return gradeGood, failurePercent
}

// service is the part of a report that describes how well the gateway forwards.
type service struct {
	Grade grade `cbor:"1,keyasint,omitempty"`
	// RecentGrade is Grade, or the worse one of more than maxSpareBadRoundCount recent rounds.
	RecentGrade grade `cbor:"2,keyasint,omitempty"`
	// IsBackingOff is set for a time after the gateway has been degraded.
	IsBackingOff bool `cbor:"3,keyasint,omitempty"`
	// FailurePercent is a moving average, in which a round with a high median counts as 50 or more.
	FailurePercent int           `cbor:"4,keyasint,omitempty"`
	MinDelay       time.Duration `cbor:"5,keyasint,omitempty"`
	Clients        Clients       `cbor:"6,keyasint,omitzero"`
	// IsNew is set during the first maxStartRoundCount rounds, in which gradeFailed may only mean a lack of evidence.
	IsNew bool `cbor:"7,keyasint,omitempty"`
}

// canRelieve reports whether a gateway with service s would serve the pools of one with service holder clearly better.
// The margin makes a small difference count only after several seconds.
func (s service) canRelieve(holder service) bool {
	return s.RecentGrade < holder.Grade && (holder.Grade != gradeSlow || holder.FailurePercent > 2*s.FailurePercent+slowFailurePercent)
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
	baseDelay time.Duration
	// conditions has for each grade the rounds with that or a worse one.
	conditions     [gradeFailed + 1]condition
	failurePercent float64
	roundCount     int
	hasStarted     bool
	// latest is the latest Measurement, and latestBad that of the latest round that was not good.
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
	roundGrade, failurePercent := measurement.computeGrade(j.baseDelay)
	if j.latest, j.isLatestBad = measurement, roundGrade != gradeGood; j.isLatestBad {
		j.latestBad = measurement
	}
	for level := gradeLimited; level <= gradeFailed; level++ {
		j.conditions[level].recordRound(roundGrade >= level)
	}
	j.failurePercent += (float64(failurePercent) - j.failurePercent) / averagedRoundCount
	if j.roundCount++; !j.hasStarted && !j.isLatestBad {
		j.conditions, j.failurePercent = [gradeFailed + 1]condition{}, 0
	}
	if j.hasStarted = j.hasStarted || !j.isLatestBad || j.roundCount >= maxStartRoundCount; !j.hasStarted {
		return false
	}
	local, hasBetterPeer := j.getService(now), false
	for _, peer := range peers {
		hasBetterPeer, needsRelief = hasBetterPeer || peer.Grade < local.Grade, needsRelief || roundGrade >= local.Grade && peer.canRelieve(local)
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
	for level := gradeLimited; level <= gradeFailed; level++ {
		if j.conditions[level].isSet || !j.hasStarted {
			s.Grade, s.RecentGrade = level, level
		} else if j.conditions[level].badRoundCount > maxSpareBadRoundCount {
			s.RecentGrade = level
		}
	}
	return s
}

// describeDegradation returns "" unless the gateway has a lasting defect, or is worse than another. If all are slow, the agents may be the cause.
func (j *serviceJudge) describeDegradation() string {
	switch bad := j.latestBad; {
	case j.hasStarted && j.conditions[gradeDoubtful].isSet && bad.Defect != "":
		return bad.Defect
	case j.hasStarted && j.conditions[gradeLimited].isSet && bad.NameFailure != "":
		return bad.NameFailure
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
