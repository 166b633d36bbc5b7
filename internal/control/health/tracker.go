package health

import (
	"time"

	"evac/internal/base/ids"
)

const (
	// confirmationTickCount is how long a symptom must outlast its confirmation. After a shared fault
	// has ended, other hosts may notice that first.
	confirmationTickCount = 3
	// A severity lasts for minHoldTime after its cause has ended. The time doubles each time that a condition
	// that has ended returns within relapseWindow.
	minHoldTime   = 10 * time.Second
	maxHoldTime   = 5 * time.Minute
	relapseWindow = 2 * maxHoldTime
)

// symptom is the current result of a check that fails.
type symptom struct {
	detail string
	// targets are the gateways or agents that the host cannot reach.
	targets []ids.HostID
	// extraTickCount lengthens confirmationTickCount for a symptom that is less urgent.
	extraTickCount int
}

// tracker turns the symptoms of one kind into a Condition.
type tracker struct {
	Condition
	// justifiedTime is when a symptom last called for Severity, or for the severity before SeverityNone.
	justifiedTime time.Time
	holdTime      time.Duration
	isConfirmed   bool
	// confirmedTickCount counts the ticks since isConfirmed was set.
	confirmedTickCount int
}

// advanceTick takes the symptom of one tick, or nil. isWidespread is called only while guests would move.
func (t *tracker) advanceTick(current *symptom, now time.Time, isWidespread func(Kind) bool) {
	if current == nil {
		// The fault may persist: a symptom also ends when gossip gives up on its targets.
		t.isConfirmed, t.Detail = false, "last observed less than "+t.holdTime.String()+" ago"
	} else {
		t.Detail = current.detail
	}
	t.confirmedTickCount = countStreak(t.confirmedTickCount, t.isConfirmed)
	mayEvacuate := func() bool { return !isWidespread(t.Kind) }
	if t.Severity >= SeverityEvacuated && !mayEvacuate() {
		t.Severity = SeverityAvoided
	}
	justified := t.judgeSymptom(current, mayEvacuate)
	if justified == SeverityNone || justified < t.Severity {
		if now.Sub(t.justifiedTime) >= t.holdTime {
			t.Severity = justified
		}
		return
	}
	if now.Sub(t.justifiedTime) > relapseWindow {
		t.holdTime = minHoldTime
	} else if t.Severity == SeverityNone {
		t.holdTime = min(2*t.holdTime, maxHoldTime)
	}
	t.Severity, t.justifiedTime = justified, now
}

// judgeSymptom returns the severity that current calls for. A host that is avoided stays so while its symptom lasts.
func (t *tracker) judgeSymptom(current *symptom, mayEvacuate func() bool) Severity {
	if current == nil {
		return SeverityNone
	}
	rule := rules[t.Kind]
	if t.confirmedTickCount >= confirmationTickCount+current.extraTickCount && (rule.confirmed < SeverityEvacuated || mayEvacuate()) {
		return rule.confirmed
	}
	return max(min(t.Severity, SeverityAvoided), rule.initial)
}
