package health

import (
	"slices"
	"strconv"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
)

// Kind names something that a host cannot do.
type Kind uint8

// The values are part of the wire format.
const (
	KindGatewaysUnreachable Kind = iota
	KindGatewayUnreachable
	KindLargePacketsLost
	KindPeersUnreachable
	KindPeerUnreachable
	KindStorageFull
	KindStorageFailed
	KindStorageStalled
	KindReplicaStorageFull
	KindDriverUnusable
	KindNoticesUnreadable
	KindAgentRestarting

	kindCount = iota
)

// Severity is the response to a condition. Each includes the ones before it.
type Severity uint8

// The values are part of the wire format.
const (
	SeverityNone Severity = iota
	SeverityReported
	// SeverityAvoided makes the host the last choice for new work.
	SeverityAvoided
	// SeverityEvacuated moves its guests live to healthy hosts.
	SeverityEvacuated
	// SeverityDrained moves its disk replicas and votes too.
	SeverityDrained
)

func (s Severity) String() string {
	if s > SeverityDrained {
		return "severity_" + strconv.Itoa(int(s))
	}
	return [...]string{"none", "reported", "avoided", "evacuated", "drained"}[s]
}

// rules holds the severity of each kind at first, and once other hosts have confirmed that they lack the symptom.
var rules = [kindCount]struct {
	name, summary      string
	initial, confirmed Severity
}{
	KindGatewaysUnreachable: {"gateways_unreachable", "cannot exchange full-size packets with any gateway", SeverityAvoided, SeverityEvacuated},
	KindGatewayUnreachable:  {"gateway_unreachable", "cannot exchange full-size packets with some gateways", SeverityReported, SeverityEvacuated},
	KindLargePacketsLost:    {"large_packets_lost", "loses large packets to most hosts and uses small TCP segments", SeverityAvoided, SeverityEvacuated},
	KindPeersUnreachable:    {"peers_unreachable", "reaches other hosts by UDP but not by TCP", SeverityAvoided, SeverityAvoided},
	KindPeerUnreachable:     {"peer_unreachable", "cannot exchange full-size packets with some hosts that others reach", SeverityNone, SeverityReported},
	KindStorageFull:         {"storage_full", "has a full data directory", SeverityAvoided, SeverityDrained},
	KindStorageFailed:       {"storage_failed", "cannot write to its data directory", SeverityAvoided, SeverityDrained},
	KindStorageStalled:      {"storage_stalled", "has a data directory that does not complete writes", SeverityReported, SeverityAvoided},
	KindReplicaStorageFull:  {"replica_storage_full", "has a full volume for disk replicas", SeverityAvoided, SeverityAvoided},
	KindDriverUnusable:      {"driver_unusable", "cannot start guests", SeverityReported, SeverityReported},
	KindNoticesUnreadable:   {"notices_unreadable", "cannot read its revocation notices", SeverityReported, SeverityAvoided},
	KindAgentRestarting:     {"agent_restarting", "has an agent that keeps restarting", SeverityAvoided, SeverityAvoided},
}

func (k Kind) String() string {
	if k >= kindCount {
		return "kind_" + strconv.Itoa(int(k))
	}
	return rules[k].name
}

// Condition is one fault of a host that still runs.
type Condition struct {
	Kind     Kind     `cbor:"1,keyasint,omitempty"`
	Severity Severity `cbor:"2,keyasint,omitempty"`
	Detail   string   `cbor:"3,keyasint,omitempty"`
}

// FormatMessage returns a predicate whose subject is the host, such as "cannot start guests (...)".
func (c Condition) FormatMessage() string {
	message := "has condition " + c.Kind.String()
	if c.Kind < kindCount {
		message = rules[c.Kind].summary
	}
	if c.Detail != "" {
		message += " (" + c.Detail + ")"
	}
	return message
}

// SummarizeConditions returns the highest severity, and the kinds for which the host is avoided.
func SummarizeConditions(conditions []Condition) (severity Severity, kinds membership.ConditionSet) {
	for _, condition := range conditions {
		if severity = max(severity, condition.Severity); condition.Severity >= SeverityAvoided {
			kinds |= 1 << condition.Kind
		}
	}
	return severity, kinds
}

// IsUnfitVoter reports whether a host with conditions should give up its votes. A gateway routes to a VM only
// if it reaches most voters of its address group. That symptom needs its confirmation, because every host has it
// while a gateway is down.
func IsUnfitVoter(conditions []Condition) bool {
	return slices.ContainsFunc(conditions, func(condition Condition) bool {
		switch condition.Kind {
		case KindStorageFailed, KindStorageStalled:
			return condition.Severity >= SeverityAvoided
		case KindGatewaysUnreachable, KindGatewayUnreachable:
			return condition.Severity >= SeverityEvacuated
		default:
			return false
		}
	})
}

// ListGossipedConditions returns what is known about a host that does not answer.
func ListGossipedConditions(member membership.Member) (conditions []Condition) {
	for kind := range Kind(kindCount) {
		if member.Conditions&(1<<kind) != 0 {
			conditions = append(conditions, Condition{Kind: kind, Severity: SeverityAvoided})
		}
	}
	return conditions
}

const (
	// confirmationTickCount is how long a symptom must outlast its confirmation. After a shared fault
	// has ended, other hosts may notice that first.
	confirmationTickCount = 3
	// A host stays avoided for minHoldTime after a symptom has ended. The time doubles with each return
	// of the symptom within relapseWindow.
	minHoldTime   = 10 * time.Second
	maxHoldTime   = 5 * time.Minute
	relapseWindow = 2 * maxHoldTime
)

// symptom is the current result of a check that fails.
type symptom struct {
	detail string
	// targets are the gateways or agents that the host cannot reach.
	targets []ids.HostID
	// extraTickCount lengthens confirmationTickCount for a symptom that affects only a part of the traffic.
	extraTickCount int
}

// tracker turns the symptoms of one kind into a Condition.
type tracker struct {
	Condition
	// symptomTime is when the host was last avoided because of a current symptom.
	symptomTime time.Time
	holdTime    time.Duration
	isConfirmed bool
	// confirmedTickCount counts the ticks since isConfirmed was set.
	confirmedTickCount int
}

// advanceTick takes the symptom of one tick, or nil. isWidespread is called only before guests would move.
func (t *tracker) advanceTick(current *symptom, now time.Time, isWidespread func(Kind) bool) {
	wasAvoided := t.Severity >= SeverityAvoided
	if current == nil {
		// The fault may persist: a symptom also ends when gossip gives up on its targets.
		t.isConfirmed, t.confirmedTickCount = false, 0
		if t.Severity, t.Detail = SeverityNone, ""; wasAvoided && now.Sub(t.symptomTime) < t.holdTime {
			t.Severity, t.Detail = SeverityAvoided, "last observed less than "+t.holdTime.String()+" ago"
		}
		return
	}
	rule := rules[t.Kind]
	t.Severity, t.Detail = max(min(t.Severity, SeverityAvoided), rule.initial), current.detail
	t.confirmedTickCount = countStreak(t.confirmedTickCount, t.isConfirmed)
	if t.confirmedTickCount >= confirmationTickCount+current.extraTickCount && (rule.confirmed < SeverityEvacuated || !isWidespread(t.Kind)) {
		t.Severity = rule.confirmed
	}
	if t.Severity < SeverityAvoided {
		return
	}
	if now.Sub(t.symptomTime) > relapseWindow {
		t.holdTime = minHoldTime
	} else if !wasAvoided {
		t.holdTime = min(2*t.holdTime, maxHoldTime)
	}
	t.symptomTime = now
}

func listConditions(trackers []tracker) (conditions []Condition) {
	for _, tracked := range trackers {
		if tracked.Severity > SeverityNone {
			conditions = append(conditions, tracked.Condition)
		}
	}
	return conditions
}
