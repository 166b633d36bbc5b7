// Package rollout paces the rollouts of a group of VMs through the API. The cluster takes each VM through its own
// rollout (package rolloutstep), so this package only decides which VM begins next.
//
// It stores nothing: each decision follows from the VMs' records. Members begin in their given order, each on the
// condition of its revision. A run that follows an interrupted one, and sees an outdated listing, therefore chooses the
// members that have begun already, and its requests are refused.
//
// Members that are stopped or failing go first, and the others by their numbers. The run fails if members that are not
// ready use up max_unavailable for 5 minutes. A percentage is rounded down to at least 1 for max_unavailable, which may be
// 0 beside max_surge, and up for max_surge. Surge VMs are named NAME-surge-HASH-N. A prune takes stopped and draining
// members first, and spares one that another request has changed during its drain. A remaining member whose number exceeds
// the count gets the label evac-member-of.
package rollout

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// DefaultDrainTimeout applies to a policy that names none.
const DefaultDrainTimeout = 5 * time.Minute

// Policy limits a rolling update. At least one of the two counts is positive.
type Policy struct {
	// MaxUnavailable is how many members may be not ready, beyond those for which a surge VM stands in.
	MaxUnavailable int
	// MaxSurge is the number of additional VMs with the new spec.
	MaxSurge     int
	DrainTimeout time.Duration
	// KeepsFailed leaves a VM that does not become ready with its new spec.
	KeepsFailed bool
}

// Availability is what is known about the service of a VM.
type Availability uint8

const (
	// Unknown is that of a VM that has just moved, or whose host does not answer. It counts as not ready, but may serve.
	Unknown Availability = iota
	Ready
	Down
)

// Member is the state of one VM of the group.
type Member struct {
	Name                              string
	IsOutdated, IsUpdating, HasFailed bool
	ShouldRun                         bool
	Availability                      Availability
}

// Observation is the state of a group.
type Observation struct {
	Members         []Member
	ReadySurgeCount int
	// EvacuatingHost names a host under notice that still has VMs, if there is one.
	EvacuatingHost string
	// UpdatingSiblings are VMs of the group that are no Members, and that another command updates.
	UpdatingSiblings []string
}

// Plan is what a rolling update does next.
type Plan struct {
	// IsFinished reports that no member is updating, and none will begin.
	IsFinished bool
	// Begin has the names of the members that begin now.
	Begin []string
	// WaitReason is set if nothing happens until something else changes. IsStalled reports that this may be never.
	WaitReason string
	IsStalled  bool
}

// ComputePlan never raises the number of members that should run, and are not ready, above its limit. Until one VM is
// known to work with the new spec, it risks only one at a time.
func ComputePlan(policy Policy, observation Observation) (plan Plan) {
	var outdated []Member
	unavailable := slices.Clone(observation.UpdatingSiblings)
	// Nothing can prove a spec with which no member runs.
	hasGuests := slices.ContainsFunc(observation.Members, func(member Member) bool { return member.ShouldRun })
	updatingCount, hasFailure, isProven := 0, false, observation.ReadySurgeCount > 0 || !hasGuests
	for _, member := range observation.Members {
		if member.ShouldRun && (member.IsUpdating || member.Availability != Ready) {
			unavailable = append(unavailable, member.Name)
		}
		switch hasFailure = hasFailure || member.HasFailed; {
		case member.IsUpdating:
			updatingCount++
		case member.IsOutdated:
			outdated = append(outdated, member)
		case member.Availability == Ready:
			isProven = true
		}
	}
	if hasFailure || len(outdated) == 0 {
		return Plan{IsFinished: updatingCount == 0}
	} else if observation.EvacuatingHost != "" {
		return Plan{WaitReason: fmt.Sprintf("host %s is being evacuated", observation.EvacuatingHost)}
	}
	limit := policy.MaxUnavailable + observation.ReadySurgeCount
	slotCount, budget := max(limit, 1)-updatingCount, limit-len(unavailable)
	if !isProven {
		slotCount = 1 - updatingCount
	}
	servesNobody := func(member Member) bool { return !member.ShouldRun || member.Availability == Down }
	others := slices.DeleteFunc(slices.Clone(outdated), servesNobody)
	for _, member := range append(slices.DeleteFunc(outdated, func(member Member) bool { return !servesNobody(member) }), others...) {
		switch {
		case len(plan.Begin) >= slotCount:
		case servesNobody(member), member.Availability == Unknown && budget >= 0:
			plan.Begin = append(plan.Begin, member.Name)
		case budget > 0:
			plan.Begin, budget = append(plan.Begin, member.Name), budget-1
		}
	}
	if plan.IsStalled = len(plan.Begin)+updatingCount == 0; plan.IsStalled && len(unavailable) > 0 {
		plan.WaitReason = "these VMs are not ready: " + strings.Join(unavailable, ", ")
	} else if plan.IsStalled {
		plan.WaitReason = "no surge VM is ready"
	}
	return plan
}
