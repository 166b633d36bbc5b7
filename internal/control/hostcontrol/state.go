package hostcontrol

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/durable"
	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/membership"
	"evac/internal/control/health"
	"evac/internal/control/notice"
	"evac/internal/format/wire"
)

const (
	stateFileName = "host-state.json"
	// stateFileVersion 2 has added the reported state and the pending events.
	stateFileVersion  = 2
	maxStateFileBytes = 1024 * maxPendingEventCount
)

// Change is a request to alter a host's state. Its fields apply in order.
type Change struct {
	// Uncordon ends the effect of Cordon and Drain, and a notice whose deadline has passed.
	Uncordon bool
	// WithdrawNotice ends the notices that Revoke gave.
	WithdrawNotice bool
	Cordon         bool
	Drain          bool
	// Revoke gives a notice of Notice. Of several deadlines the earliest stands.
	Revoke bool
	Notice time.Duration
	// DrainForPool and EndPoolDrain are those of a host pool, and leave the operator's drain alone. Uncordon ends both drains.
	DrainForPool bool `cbor:"1,keyasint,omitempty"`
	EndPoolDrain bool `cbor:"2,keyasint,omitempty"`

	// Cloud replaces what the cloud said before. It leaves the operator's changes alone.
	Cloud *notice.Notice `cbor:"-"`
	// exitDeadline starts the drain of a shutdown.
	exitDeadline time.Time
	// retire starts a drain that nothing ends.
	retire bool
}

// State is a host's operational state.
type State struct {
	Cordoned bool
	// IsLastResort is set if only the cloud's advice or a missing identity cordons the host; see hoststate.State.IsAvoided.
	IsLastResort bool
	Draining     bool
	// Deadline is zero unless the host is under notice.
	Deadline time.Time
}

// IsLeaving reports whether everything has to move off the host.
func (s State) IsLeaving() bool { return s.Draining || !s.Deadline.IsZero() }

func (s State) getClosedReason() string {
	switch {
	case !s.Deadline.IsZero():
		return "under notice"
	case s.Draining:
		return "draining"
	case s.Cordoned && !s.IsLastResort:
		return "cordoned"
	}
	return ""
}

// stateInputs keeps the sources of a State apart, so that each can withdraw only its own part. The
// exported fields are the state file.
type stateInputs struct {
	Version          int           `json:"version"`
	Cordoned         bool          `json:"cordoned"`
	Draining         bool          `json:"draining"`
	DrainedByPool    bool          `json:"drained_by_pool,omitempty"`
	Retired          bool          `json:"retired,omitempty"`
	InjectedDeadline time.Time     `json:"injected_deadline,omitzero"`
	CloudDeadline    time.Time     `json:"cloud_deadline,omitzero"`
	Reported         reportedState `json:"reported,omitzero"`

	// stateFile stores the first two.
	isCordonedByCloud, isDrainedByCloud bool
	// isRevokedByCloud is notice.Notice.IsUntimed.
	isRevokedByCloud bool
	exitDeadline     time.Time
	// lacksIdentity is set from the end of a release until the host has an identity again. A restart of the agent would lose its guests.
	lacksIdentity bool
	// The health monitor sets these. They are no part of State, because the host neither closes nor is released.
	severity     health.Severity
	conditions   membership.ConditionSet
	isUnfitVoter bool
}

// selectEarlier treats the zero time as no deadline.
func selectEarlier(first, second time.Time) time.Time {
	if first.IsZero() || !second.IsZero() && second.Before(first) {
		return second
	}
	return first
}

func (s stateInputs) getState() State {
	isAvoided := s.isCordonedByCloud || s.lacksIdentity
	return State{
		Cordoned:     s.Cordoned || isAvoided,
		IsLastResort: isAvoided && !s.Cordoned,
		Draining:     s.Draining || s.DrainedByPool || s.isDrainedByCloud || !s.exitDeadline.IsZero(),
		Deadline:     selectEarlier(s.InjectedDeadline, s.CloudDeadline),
	}
}

// buildReport returns what other hosts learn of the state, apart from the deadline.
func (s stateInputs) buildReport() hoststate.Report {
	state, isDegraded := s.getState(), s.conditions != 0
	report := hoststate.Report{IsCordoned: s.Cordoned, IsAvoided: state.IsLastResort || isDegraded, IsDegraded: isDegraded, IsUnfitVoter: s.isUnfitVoter}
	switch {
	case !state.Deadline.IsZero():
		report.Departure = hoststate.Terminating
	case !s.exitDeadline.IsZero():
		report.Departure = hoststate.Exiting
	case state.Draining:
		report.Departure = hoststate.Draining
	case s.severity >= health.SeverityDrained:
		report.Departure = hoststate.AdvisoryDrain
	}
	return report
}

func (s stateInputs) isRevoked() bool { return s.isRevokedByCloud || !s.getState().Deadline.IsZero() }

func (s stateInputs) applyChange(change Change, now time.Time) stateInputs {
	if change.Uncordon {
		s = s.dropPastDeadlines(now)
		s.Cordoned, s.Draining = false, false
	}
	s.DrainedByPool = s.DrainedByPool && !change.Uncordon && !change.EndPoolDrain || change.DrainForPool
	if change.WithdrawNotice {
		s.InjectedDeadline = time.Time{}
	}
	s.Retired = s.Retired || change.retire
	s.Cordoned, s.Draining = s.Cordoned || change.Cordon, s.Draining || change.Drain || s.Retired
	if change.Revoke {
		s.InjectedDeadline = selectEarlier(s.InjectedDeadline, now.Add(change.Notice))
	}
	if cloud := change.Cloud; cloud != nil {
		if !cloud.IsEstimate && !cloud.IsPartial && !cloud.IsUntimed {
			s.CloudDeadline = time.Time{}
		}
		s.isCordonedByCloud = cloud.Cordon || cloud.IsPartial && s.isCordonedByCloud
		s.isDrainedByCloud = cloud.Drain || cloud.IsPartial && s.isDrainedByCloud
		s.isRevokedByCloud = cloud.IsUntimed || cloud.IsPartial && s.isRevokedByCloud
		s.CloudDeadline = selectEarlier(s.CloudDeadline, cloud.Deadline)
	}
	s.exitDeadline = selectEarlier(s.exitDeadline, change.exitDeadline)
	return s
}

func (s stateInputs) dropPastDeadlines(now time.Time) stateInputs {
	for _, deadline := range []*time.Time{&s.InjectedDeadline, &s.CloudDeadline} {
		if now.After(*deadline) {
			*deadline = time.Time{}
		}
	}
	return s
}

type savedState struct {
	stateInputs
	pendingEvents []catalog.Event
	recordedDisks []ids.VMID
	boot          Boot
	revision      revision
}

type stateFile struct {
	stateInputs
	// PendingEvents is the wire encoding of a []catalog.Event.
	PendingEvents []byte `json:"pending_events,omitempty"`
	// RecordedDisks holds the disks whose records may name the host while it is leaving.
	RecordedDisks []ids.VMID `json:"recorded_disks,omitempty"`
	// The remaining fields are absent from the files of cluster version 2.
	IsCordonedByCloud bool     `json:"cloud_cordon,omitempty"`
	IsDrainedByCloud  bool     `json:"cloud_drain,omitempty"`
	Boot              Boot     `json:"boot,omitzero"`
	Revision          revision `json:"revision,omitempty"`
}

// loadState drops deadlines that have passed: a host that starts after one has outlived it.
func loadState(files vfs.FS, directory string, now time.Time, boot Boot) (savedState, error) {
	path := files.PathJoin(directory, stateFileName)
	file, err := files.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return savedState{}, nil
	} else if err != nil {
		return savedState{}, err
	}
	defer file.Close()
	var content stateFile
	if err := json.NewDecoder(io.LimitReader(file, maxStateFileBytes)).Decode(&content); err != nil {
		return savedState{}, fmt.Errorf("parse %s: %w", path, err)
	}
	if content.Version < 1 || content.Version > stateFileVersion {
		return savedState{}, fmt.Errorf("%s has version %d, expected 1 to %d", path, content.Version, stateFileVersion)
	}
	content.isCordonedByCloud, content.isDrainedByCloud = content.IsCordonedByCloud, content.IsDrainedByCloud
	saved := savedState{stateInputs: content.rebaseTimes(now, boot.measureClockStep(content.Boot)).dropPastDeadlines(now)}
	saved.revision = content.Revision
	if saved.getState().IsLeaving() {
		saved.recordedDisks = content.RecordedDisks
	}
	if len(content.PendingEvents) > 0 {
		saved.pendingEvents, err = wire.Decode[[]catalog.Event](content.PendingEvents)
	}
	return saved, err
}

// saveState replaces the state file atomically and durably.
func saveState(files vfs.FS, directory string, state savedState) error {
	content := stateFile{stateInputs: state.stateInputs, RecordedDisks: state.recordedDisks, Boot: state.boot, Revision: state.revision}
	content.IsCordonedByCloud, content.IsDrainedByCloud = state.isCordonedByCloud, state.isDrainedByCloud
	if content.Version = stateFileVersion; len(state.pendingEvents) > 0 {
		content.PendingEvents = wire.Encode(state.pendingEvents)
	}
	data, err := json.Marshal(content)
	if err != nil {
		return err
	}
	return durable.ReplaceFile(files, files.PathJoin(directory, stateFileName), append(data, '\n'))
}
