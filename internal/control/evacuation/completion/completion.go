// Package completion predicts when the transfers of an evacuation end, and what becomes of each VM.
//
// Every resource serves the flows in the given order, with strict priority. That is how a source ranks its transfers
// and how a target grants its link. A flow ends when the slowest of its resources has served it and all flows before it.
// A flow that would miss its deadline takes nothing from later ones: it gets what is left after all others.
package completion

import (
	"time"

	"evac/internal/base/ids"
)

// maxSeconds keeps sums of durations within the range of time.Duration.
const maxSeconds = 1e9

// Outcome is what becomes of a VM.
type Outcome uint8

// The outcomes.
const (
	// OutcomeRestart loses the VM's memory. It is the outcome if no Option meets the deadline.
	OutcomeRestart Outcome = iota
	// OutcomeLive moves the VM with its memory and connections.
	OutcomeLive
	// OutcomeSuspend keeps the VM's memory on a disk until a host has room.
	OutcomeSuspend
)

// ResourceKind is the type of a Resource.
type ResourceKind uint8

// The kinds of resources.
const (
	// KindExclusive is a resource that no other flow uses.
	KindExclusive ResourceKind = iota
	KindUplink
	KindDownlink
	// KindFleet stands for the downlinks of all possible targets together.
	KindFleet
	KindCPU
	KindDisk
)

// Resource identifies something that flows share. Host is zero for the local host.
type Resource struct {
	Kind ResourceKind
	Host ids.HostID
}

// Use is the work that a flow needs from one resource.
type Use struct {
	Resource Resource
	// Amount is in wire bytes, in CPU seconds for KindCPU, or in page bytes for KindDisk. Rate is the amount per second, or zero for no limit.
	Amount, Rate float64
	// Delay passes before the resource serves any of the flows.
	Delay time.Duration
}

// Option is one way in which a VM can leave.
type Option struct {
	Outcome Outcome
	Uses    []Use
}

// Flow is one VM.
type Flow struct {
	// Options is in the order of preference, and is not empty.
	Options  []Option
	Deadline time.Duration
	// IsExcluded is set for a VM that restarts for a reason other than time, such as a lack of memory.
	IsExcluded bool
}

// Prediction is the result for one Flow.
type Prediction struct {
	Outcome Outcome
	// Duration is that of the first option that meets the deadline. For OutcomeRestart it is that of
	// the preferred option, served after all flows with another outcome.
	Duration time.Duration
}

// NewLiveFlow returns a flow whose only option is a live migration.
func NewLiveFlow(deadline time.Duration, uses ...Use) Flow {
	return Flow{Options: []Option{{Outcome: OutcomeLive, Uses: uses}}, Deadline: deadline}
}

// Predict returns one prediction for each of flows. It is a pure function, and linear in the number of uses.
func Predict(flows []Flow) []Prediction {
	predictions, served := make([]Prediction, len(flows)), backlog{}
	for index, flow := range flows {
		for _, option := range flow.Options {
			if duration := served.computeDuration(option.Uses); !flow.IsExcluded && duration <= flow.Deadline {
				predictions[index] = Prediction{option.Outcome, duration}
				served.addUses(option.Uses)
				break
			}
		}
	}
	for index, flow := range flows {
		if uses := flow.Options[0].Uses; predictions[index].Outcome == OutcomeRestart {
			predictions[index].Duration = served.computeDuration(uses)
			served.addUses(uses)
		}
	}
	return predictions
}

// PredictDuration returns the duration of a single flow with the given uses.
func PredictDuration(uses ...Use) time.Duration { return backlog(nil).computeDuration(uses) }

// backlog holds the amount that each resource serves before the next flow.
type backlog map[Resource]float64

func (b backlog) computeDuration(uses []Use) (duration time.Duration) {
	for _, use := range uses {
		if amount := b[use.Resource] + use.Amount; amount > 0 && use.Rate > 0 {
			duration = max(duration, use.Delay+time.Duration(min(amount/use.Rate, maxSeconds)*float64(time.Second)))
		}
	}
	return duration
}

func (b backlog) addUses(uses []Use) {
	for _, use := range uses {
		if use.Resource.Kind != KindExclusive {
			b[use.Resource] += use.Amount
		}
	}
}
