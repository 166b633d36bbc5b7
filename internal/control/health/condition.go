package health

import (
	"slices"
	"strconv"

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
	KindHostSlow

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
	KindHostSlow:            {"host_slow", "is slow", SeverityAvoided, SeverityDrained},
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

func listConditions(trackers []tracker) (conditions []Condition) {
	for _, tracked := range trackers {
		if tracked.Severity > SeverityNone {
			conditions = append(conditions, tracked.Condition)
		}
	}
	return conditions
}
