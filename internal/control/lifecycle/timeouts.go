package lifecycle

import (
	"fmt"
	"time"
)

// Time is counted in ticks, so a source that is frozen or starved of CPU time does not time out its target.
//
// A transfer without progress may only be waiting for the link, for any length of time. The source
// then probes the path with full-size packets that no pacing delays, and judges the probe. No timeout
// therefore depends on the link's rate or on the VM's size.
const (
	// TickInterval is the time that one Tick stands for.
	TickInterval = 250 * time.Millisecond

	// probeDelay is the time without progress before a probe. Each answer doubles it, until there is progress.
	probeDelay = 500 * time.Millisecond
	// probeInterval is the time between probes while none is answered. One lost packet then decides nothing.
	probeInterval = time.Second
	// pathTimeout is how long probes may go unanswered before the source looks for another target.
	pathTimeout = 3 * time.Second
	// relayTimeout replaces pathTimeout in a post-copy. It is short, because the guest is blocked and a
	// needless change of the path costs only a reconnection.
	relayTimeout = 500 * time.Millisecond
	// stallTimeout bounds the preparation, the search for a leader, and a transfer that has the link and
	// a working path but does not progress.
	stallTimeout = 10 * time.Second
	// cutoverTimeout is how long a parked source waits for progress, beyond the device state's time on the link.
	cutoverTimeout = 2 * time.Second

	// maxDoublingCount limits each backoff.
	maxDoublingCount = 2
	// maxStallFactor leaves two further targets their turn within a notice of 2 minutes.
	maxStallFactor = 4
)

// timers measures the progress of an outgoing migration.
type timers struct {
	// doublingCount lengthens the timeouts after earlier failures with this target, which may only be slow.
	// In a post-copy it counts the changes of the path since the last progress.
	doublingCount int
	// stall is the time without progress in the current step, excluding time that the migration yielded.
	stall time.Duration
	// silence is the time since the last progress, answered probe or change of the path.
	silence time.Duration
	// answerCount counts the answered probes since the last progress.
	answerCount     int
	isPathVerified  bool
	deviceStateTime time.Duration
	// leaderEndTime is that of the LeaderFound that began the pause.
	leaderEndTime time.Time
}

func newTimers(failureCount int) timers {
	return timers{doublingCount: min(max(failureCount, 0), maxDoublingCount)}
}

func (m *timers) restartForStep(step OutgoingStep) {
	if m.stall = 0; step == OutgoingPostcopy {
		*m = timers{}
	}
}

func (m *timers) recordAnswer() {
	m.silence, m.answerCount, m.isPathVerified = 0, min(m.answerCount+1, maxDoublingCount), true
}

func (t *transition) applyTick() {
	step, m, observed := t.Outgoing.Step, &t.Outgoing.timers, t.event.Observation
	if observed.HasProgressed {
		m.silence, m.answerCount, m.isPathVerified = 0, 0, true
		m.restartForStep(step)
		return
	}
	delayedStallTimeout := stallTimeout * time.Duration(min(max(observed.DelayFactor, 1), maxStallFactor))
	switch step {
	case OutgoingPreparing, OutgoingFindingLeader:
		t.cancelIfPathIsSilent()
		t.cancelIfStalled(delayedStallTimeout)
	case OutgoingQueued:
		// Many migrations can be queued for long, so each proves its path only once.
		if !m.isPathVerified {
			t.cancelIfPathIsSilent()
		}
	case OutgoingAwaitingArrival:
		t.cancelIfPathIsSilent()
	case OutgoingPrecopy:
		t.cancelIfPathIsSilent()
		// An arriving VM may be limited by its page source.
		if !observed.IsYielding && t.Incoming.Step == "" {
			t.cancelIfStalled(delayedStallTimeout)
		}
	case OutgoingHandingOver, OutgoingAwaitingCommit:
		t.cancelIfStalled(cutoverTimeout + m.deviceStateTime)
	case OutgoingPostcopy:
		m.answerCount = 0
		if t.advanceSilence(relayTimeout) || !observed.IsYielding && t.advanceStall(stallTimeout) {
			*m = newTimers(m.doublingCount + 1)
			t.addEffect(ChangePath, nil)
		}
	}
}

// advanceSilence sends the probe that is due, and reports whether probes have gone unanswered for timeout.
func (t *transition) advanceSilence(timeout time.Duration) bool {
	m := &t.Outgoing.timers
	m.silence += TickInterval
	unanswered := m.silence - probeDelay<<m.answerCount
	if unanswered >= timeout<<m.doublingCount {
		m.silence = 0
		return true
	}
	if unanswered >= 0 && unanswered%probeInterval == 0 {
		t.addEffect(ProbePath, nil)
	}
	return false
}

// advanceStall reports whether the step has not progressed for timeout.
func (t *transition) advanceStall(timeout time.Duration) bool {
	m := &t.Outgoing.timers
	if timeout <<= m.doublingCount; !t.event.IsHeld {
		m.stall = min(m.stall+TickInterval, timeout)
	}
	return m.stall >= timeout
}

func (t *transition) cancelIfPathIsSilent() {
	if t.advanceSilence(pathTimeout) {
		t.cancelOutgoing(fmt.Errorf("the path to the target has carried no full-size packet for %v", pathTimeout<<t.Outgoing.timers.doublingCount))
	}
}

func (t *transition) cancelIfStalled(timeout time.Duration) {
	if t.advanceStall(timeout) {
		t.cancelOutgoing(fmt.Errorf("step %s made no progress for %v", t.Outgoing.Step, t.Outgoing.timers.stall.Round(time.Millisecond)))
	}
}
