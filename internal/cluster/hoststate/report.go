package hoststate

import (
	"time"

	"evac/internal/cluster/membership"
)

// Report is a host's statement about itself, for the reply to a call. The zero value is that of a healthy, staying host.
type Report struct {
	Departure Departure `cbor:"1,keyasint,omitempty"`
	// TimeToDeadline is relative, because clocks differ. It counts only if Departure is Exiting or Terminating.
	TimeToDeadline time.Duration `cbor:"2,keyasint,omitempty"`
	IsCordoned     bool          `cbor:"3,keyasint,omitempty"`
	IsAvoided      bool          `cbor:"4,keyasint,omitempty"`
	IsDegraded     bool          `cbor:"5,keyasint,omitempty"`
	IsUnfitVoter   bool          `cbor:"6,keyasint,omitempty"`
}

// BuildReport returns the report of the local host, whose state is s.
func (s State) BuildReport(now time.Time) Report {
	report := Report{Departure: s.Departure, IsCordoned: s.isCordoned, IsAvoided: s.isAvoided, IsDegraded: s.isDegraded, IsUnfitVoter: s.isUnfitVoter}
	if s.HasDeadline() {
		report.TimeToDeadline = s.Deadline.Sub(now)
	}
	return report
}

// FromReport returns the state of an agent whose report has arrived at receiveTime. It replaces the other sources.
func FromReport(report Report, receiveTime time.Time) State {
	state := State{
		Departure: report.Departure, isAgent: true, isAlive: true,
		isCordoned: report.IsCordoned, isAvoided: report.IsAvoided, isDegraded: report.IsDegraded, isUnfitVoter: report.IsUnfitVoter,
	}
	if report.Departure >= Exiting {
		state.Deadline = receiveTime.Add(report.TimeToDeadline)
	}
	return state
}

// ApplyTo sets the flags from which FromGossip derives the report's state.
func (r Report) ApplyTo(member *membership.Member) {
	member.Leaving, member.IsDrainAdvisory = r.Departure != Staying, r.Departure == AdvisoryDrain
	member.Cordoned, member.LastResort, member.IsUnfitVoter = r.IsCordoned, r.IsAvoided, r.IsUnfitVoter
}
