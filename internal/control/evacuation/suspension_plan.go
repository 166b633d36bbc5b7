package evacuation

import (
	"cmp"
	"slices"
	"time"

	"evac/internal/control/evacuation/completion"
	"evac/internal/control/supervisor"
	"evac/internal/memory/migration"
	"evac/internal/memory/standby"
)

// journal/migration/suspension.md has the reasons for these rules.

const (
	// minSearchTime is how long a VM must have had no target to be suspended while its search may still succeed.
	minSearchTime = 3 * searchRetryDelay
	// firstSuspensionRank follows the ranks of all migrations.
	firstSuspensionRank = maxMigrationCount + 1
)

// suspensionPlan is the result of planSuspensions.
type suspensionPlan struct {
	// expected has a key for each VM whose suspension fits the deadline, and false if it will probably find no holder.
	expected map[*VM]bool
	// due holds those of them whose suspension begins now, most urgent first.
	due []*VM
	// maySuspendOthers lets the VMs without a target take the memory of running VMs of lower priorities.
	maySuspendOthers bool
}

// estimateSaveBytes returns the wire bytes that the suspension of vm has yet to send. It sends no patches.
func (vm *VM) estimateSaveBytes() int64 {
	if vm.Outgoing != nil && vm.Outgoing.IsSuspension && vm.Outgoing.SentBytes > 0 {
		return migration.ConvertToWireBytes(vm.Profile, min(vm.Outgoing.RemainingBytes, max(vm.Profile.NonZeroBytes-vm.Save.CurrentBytes, 0)))
	}
	return migration.ConvertToWireBytes(vm.Profile, max(vm.Profile.NonZeroBytes-vm.Save.CurrentBytes, 0)) + standby.EstimateHashBytes(vm.Profile.NonZeroBytes)
}

func (s *Snapshot) newSuspensionFlow(vm *VM, rates fleetRates) completion.Flow {
	wireBytes, holder := vm.estimateSaveBytes(), vm.Save.Holder
	uses := []completion.Use{
		newLinkUse(localUplink, wireBytes, s.getBestRate()),
		newLinkUse(getDownlink(holder), wireBytes, cmp.Or(rates.byHost[holder], rates.byHost[0])),
		newLinkUse(completion.Resource{Kind: completion.KindDisk, Host: holder}, vm.Profile.NonZeroBytes, float64(vm.Save.ReadBytesPerSecond)),
	}
	return completion.Flow{Options: []completion.Option{{Outcome: completion.OutcomeSuspend, Uses: uses}}, Deadline: s.TimeToDeadline - StopMargin}
}

// predictSuspensions returns those of candidates that can be suspended in time beside the running suspensions and the
// migrations of live, most urgent first. It also returns when all of these would end.
func (s *Snapshot) predictSuspensions(candidates []*VM, live []Transfer, rates fleetRates) (fitting []*VM, duration time.Duration) {
	type entry struct {
		vm   *VM
		flow completion.Flow
	}
	var entries []entry
	for _, transfer := range live {
		entries = append(entries, entry{transfer.state, completion.NewLiveFlow(s.TimeToDeadline-StopMargin, newLinkUse(localUplink, transfer.Bytes, s.getBestRate()))})
	}
	candidates = slices.DeleteFunc(slices.Clone(candidates), func(vm *VM) bool { return !vm.Save.IsPossible })
	slices.SortFunc(candidates, func(a, b *VM) int {
		return cmp.Or(cmp.Compare(a.estimateSaveBytes(), b.estimateSaveBytes()), cmp.Compare(a.Key.VM, b.Key.VM))
	})
	for _, vm := range slices.Concat(s.Suspending, candidates) {
		entries = append(entries, entry{vm, s.newSuspensionFlow(vm, rates)})
	}
	slices.SortStableFunc(entries, func(a, b entry) int { return cmp.Compare(b.vm.Record.Spec.Priority, a.vm.Record.Spec.Priority) })
	flows := make([]completion.Flow, len(entries))
	for index, listed := range entries {
		flows[index] = listed.flow
	}
	for index, prediction := range completion.Predict(flows) {
		if prediction.Outcome != completion.OutcomeRestart {
			duration = max(duration, prediction.Duration)
		}
		if vm := entries[index].vm; prediction.Outcome == completion.OutcomeSuspend && slices.Contains(candidates, vm) {
			fitting = append(fitting, vm)
		}
	}
	return fitting, duration
}

// planSuspensions decides about the VMs that have no target or are late. A suspension costs a VM its live move, so it
// begins as late as is safe: with a safetyFactor on its duration, and before shutdownTime, the time before the stop at
// which a guest would have to be shut down if it failed. It is a pure function.
func (s *Snapshot) planSuspensions(plan Plan, lateVMs map[*VM]bool, rates fleetRates, shutdownTime time.Duration) (planned suspensionPlan) {
	if s.TimeToDeadline == noDeadline {
		return planned
	}
	isCandidate := func(vm *VM) bool {
		isBeforeCutover := vm.Outgoing == nil || vm.Outgoing.Phase <= supervisor.PhasePrecopy
		// A suspension would send at least the same bytes over the same links.
		isMovingToHolder := vm.Outgoing != nil && vm.Target.Host == vm.Save.Holder && !vm.Target.IsLeaving && vm.estimateWireBytes(s.LinkRate) <= vm.estimateSaveBytes()
		return vm.Running && isBeforeCutover && !isMovingToHolder && (lateVMs[vm] || vm.WasCanceledAsLate || vm.IsUnplaced || vm.SearchTime >= minSearchTime)
	}
	candidates := slices.DeleteFunc(slices.Clone(s.VMs), func(vm *VM) bool { return !isCandidate(vm) })
	live := slices.DeleteFunc(slices.Clone(plan.Saved), func(transfer Transfer) bool { return isCandidate(transfer.state) })
	fitting, totalTime := s.predictSuspensions(candidates, live, rates)
	_, ownTime := s.predictSuspensions(fitting, nil, rates)
	timeToStop, neededTime := s.TimeToDeadline-StopMargin, totalTime+(safetyFactor-1)*ownTime+safetyFactor*minSetupTime
	fallbackTime := shutdownTime + 2*warningDebounceTime
	// The other VM's suspension precedes the migration.
	planned.maySuspendOthers = timeToStop <= 2*max(safetyFactor*plan.Duration, fallbackTime)
	planned.expected = map[*VM]bool{}
	for _, vm := range fitting {
		planned.expected[vm] = !vm.Save.IsUnlikely
		leadTime := fallbackTime
		if !vm.IsUnplaced && !lateVMs[vm] { // A host is making room for it, or a target may return.
			leadTime /= 2
		}
		if (timeToStop <= max(neededTime, leadTime) || vm.WasCanceledAsLate) && !vm.IsSuspensionDelayed && len(s.Suspending)+len(planned.due) < maxTransferCount {
			planned.due = append(planned.due, vm)
		}
	}
	return planned
}

// getSuspensionRank puts vm behind the migrations of at least its priority, and otherwise orders it by position.
func (s *Snapshot) getSuspensionRank(vm *VM, position int) int {
	precedes := func(other *VM) bool { return other.Record.Spec.Priority >= vm.Record.Spec.Priority }
	if s.countVMs(func(other *VM) bool { return other.isTransferring() && !precedes(other) }) == 0 {
		return firstSuspensionRank + position
	}
	return s.countVMs(func(other *VM) bool { return other.isTransferring() && precedes(other) })
}

// yieldToSuspensions starts no migration of a VM whose suspension is due, and no post-copy of one that expects one.
func (d *Decision) yieldToSuspensions(planned suspensionPlan) {
	d.Actions = slices.DeleteFunc(d.Actions, func(action Action) bool { return slices.Contains(planned.due, action.VM) })
	for vm, isExpected := range planned.expected {
		if assigned := d.Assignments[vm.Key]; isExpected {
			assigned.Strategy = migration.StrategyPrecopy
			d.Assignments[vm.Key] = assigned
		}
	}
}
