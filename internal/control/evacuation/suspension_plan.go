package evacuation

import (
	"cmp"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/control/evacuation/completion"
	"evac/internal/control/supervisor"
	"evac/internal/memory/migration"
	"evac/internal/memory/standby"
	"evac/internal/network/linksched"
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
	// claimed holds the VMs that claim the link of a holder, most urgent first: those that are being suspended, and those
	// whose suspension would fit the deadline if no other source used that link.
	claimed []*VM
	// expected holds those of them that will keep their memory.
	expected map[*VM]bool
	// due holds the VMs whose suspension begins now, and restarted those whose suspension must change its holder.
	due, restarted []*VM
	// waitTimes has a key for each VM that may take the memory of running VMs of lower priorities, with its
	// placement.Demand.MaxWaitTime.
	waitTimes map[ids.VMID]time.Duration
}

func (vm *VM) isSuspending() bool { return vm.Outgoing != nil && vm.Outgoing.IsSuspension }

// getSaveHolder returns zero while no host has disk space reserved for vm.
func (vm *VM) getSaveHolder() ids.HostID {
	if vm.isSuspending() {
		return vm.Outgoing.Target.Host
	}
	return vm.Save.Holder
}

// estimateNewSaveBytes returns the wire bytes of a suspension of vm that begins now. It sends no patches.
func (vm *VM) estimateNewSaveBytes() int64 {
	return migration.ConvertToWireBytes(vm.Profile, max(vm.Profile.NonZeroBytes-vm.Save.CurrentBytes, 0)) + standby.EstimateHashBytes(vm.Profile.NonZeroBytes)
}

// estimateSaveBytes returns the wire bytes that the suspension of vm has yet to send.
func (vm *VM) estimateSaveBytes() int64 {
	if !vm.isSuspending() || vm.Outgoing.SentBytes == 0 {
		return vm.estimateNewSaveBytes()
	}
	remainingBytes := migration.ConvertToWireBytes(vm.Profile, vm.Outgoing.RemainingBytes)
	if vm.Outgoing.Phase >= supervisor.PhaseCutover { // The holder is not asked for these pages.
		return remainingBytes
	}
	staleFraction := 1 - float64(vm.Save.CurrentBytes)/float64(max(vm.Profile.NonZeroBytes, 1))
	return min(remainingBytes, max(vm.estimateNewSaveBytes()-getSentWireBytes(vm.Outgoing), int64(staleFraction*float64(remainingBytes))))
}

// holderView returns the rate of the link of the holder of vm, and the time for which other transfers take it.
type holderView func(vm *VM, linkRate float64) (rate float64, delay time.Duration)

// viewIdleHolder assumes that the holder receives nothing from other hosts.
func viewIdleHolder(_ *VM, linkRate float64) (float64, time.Duration) { return linkRate, 0 }

// viewGrantedHolder decides about warnings, and so assumes that the holder slows its guests and serves its grants in order.
func viewGrantedHolder(vm *VM, linkRate float64) (float64, time.Duration) {
	return linkRate, vm.HolderLease.WaitTime
}

// viewBusyHolder decides when to begin, and so assumes that the guests keep their rate and all competing claims come first.
func viewBusyHolder(vm *VM, linkRate float64) (float64, time.Duration) {
	reply := vm.HolderLease
	rate := min(cmp.Or(float64(reply.Offer.UnsharedRate), linkRate), linkRate)
	return rate, reply.Offer.Delay + max(reply.WaitTime, computeLinkTime(reply.CompetingBytes, rate))
}

func (s *Snapshot) listSaveUses(vm *VM, rates fleetRates, view holderView) []completion.Use {
	wireBytes, holder, pageBytes := vm.estimateSaveBytes(), vm.getSaveHolder(), vm.Profile.NonZeroBytes
	if vm.isSuspending() && vm.Outgoing.SentBytes > 0 {
		pageBytes = vm.Outgoing.RemainingBytes
	}
	rate, delay := view(vm, cmp.Or(rates.byHost[holder], rates.byHost[0]))
	downlink := newLinkUse(getDownlink(holder), wireBytes, rate)
	downlink.Delay += delay
	return []completion.Use{
		newLinkUse(localUplink, wireBytes, s.getBestRate()), downlink,
		newLinkUse(completion.Resource{Kind: completion.KindDisk, Host: holder}, pageBytes, float64(vm.Save.ReadBytesPerSecond)),
	}
}

// orderSuspensions returns the running suspensions and the possible ones of candidates, most urgent first.
func (s *Snapshot) orderSuspensions(candidates []*VM) []*VM {
	ordered := slices.Concat(s.Suspending, slices.DeleteFunc(slices.Clone(candidates), func(vm *VM) bool { return !vm.Save.IsPossible }))
	slices.SortFunc(ordered, func(a, b *VM) int {
		return cmp.Or(
			cmp.Compare(b.Record.Spec.Priority, a.Record.Spec.Priority), compareFlags(slices.Contains(s.Suspending, b), slices.Contains(s.Suspending, a)),
			cmp.Compare(a.estimateSaveBytes(), b.estimateSaveBytes()), cmp.Compare(a.Key.VM, b.Key.VM),
		)
	})
	return ordered
}

// predictSuspensions returns those of ordered that are suspended within timeToStop beside the migrations of live, and when
// all transfers that fit would end.
func (s *Snapshot) predictSuspensions(ordered []*VM, live []Transfer, rates fleetRates, view holderView, timeToStop time.Duration) (fitting []*VM, duration time.Duration) {
	type entry struct {
		vm     *VM
		option completion.Option
	}
	var entries []entry
	for _, transfer := range live {
		uses := []completion.Use{newLinkUse(localUplink, transfer.Bytes, s.getBestRate()), newLinkUse(getDownlink(transfer.state.Target.Host), transfer.Bytes, 0)}
		entries = append(entries, entry{transfer.state, completion.Option{Outcome: completion.OutcomeLive, Uses: uses}})
	}
	for _, vm := range ordered {
		entries = append(entries, entry{vm, completion.Option{Outcome: completion.OutcomeSuspend, Uses: s.listSaveUses(vm, rates, view)}})
	}
	slices.SortStableFunc(entries, func(a, b entry) int { return cmp.Compare(b.vm.Record.Spec.Priority, a.vm.Record.Spec.Priority) })
	flows := make([]completion.Flow, len(entries))
	for index, listed := range entries {
		flows[index] = completion.Flow{Options: []completion.Option{listed.option}, Deadline: timeToStop}
	}
	for index, prediction := range completion.Predict(flows) {
		if prediction.Outcome != completion.OutcomeRestart {
			duration = max(duration, prediction.Duration)
		}
		if prediction.Outcome == completion.OutcomeSuspend {
			fitting = append(fitting, entries[index].vm)
		}
	}
	return fitting, duration
}

// needsSuspension reports whether vm has no target or is late.
func (s *Snapshot) needsSuspension(vm *VM, isLate bool) bool {
	isBeforeCutover := vm.Outgoing == nil || vm.Outgoing.Phase <= supervisor.PhasePrecopy
	// A suspension would send at least the same bytes over the same links.
	isMovingToHolder := vm.Outgoing != nil && vm.Target.Host == vm.Save.Holder && !vm.Target.IsLeaving && vm.estimateWireBytes(s.LinkRate) <= vm.estimateSaveBytes()
	return vm.Running && isBeforeCutover && !isMovingToHolder && (isLate || vm.WasCanceledAsLate || vm.IsUnplaced || vm.SearchTime >= minSearchTime)
}

// needsOtherHolder reports whether the holder to which vm is being saved will end before it could pass the state on, while
// a new suspension fits the deadline.
func (s *Snapshot) needsOtherHolder(vm *VM) bool {
	if !vm.isSuspending() || !vm.Target.IsLeaving || vm.Save.Holder == 0 || vm.Save.Holder == vm.Target.Host {
		return false
	}
	onwardTime := EstimateDuration(vm.estimateSaveBytes(), s.getBestRate()) + EstimateDuration(migration.EstimateBytes(vm.Profile, s.LinkRate), vm.Target.Rate)
	return onwardTime > vm.Target.Slack && EstimateDuration(vm.estimateNewSaveBytes(), sufficientFraction*s.getBestRate()) <= s.TimeToDeadline-StopMargin
}

// planSuspensions decides about the VMs that have no target or are late. A suspension costs a VM its live move, so it
// begins as late as is safe: with a safetyFactor on the time that it and the competing claims need of the holder's link, and
// before shutdownTime, the time before the stop at which a guest would have to be shut down if it failed. It is a pure function.
func (s *Snapshot) planSuspensions(plan Plan, lateVMs map[*VM]bool, rates fleetRates, shutdownTime time.Duration) (planned suspensionPlan) {
	if s.TimeToDeadline == noDeadline {
		return planned
	}
	timeToStop, fallbackTime := s.TimeToDeadline-StopMargin, shutdownTime+2*warningDebounceTime
	candidates := slices.DeleteFunc(slices.Clone(s.VMs), func(vm *VM) bool { return !s.needsSuspension(vm, lateVMs[vm]) })
	live := slices.DeleteFunc(slices.Clone(plan.Saved), func(transfer Transfer) bool { return slices.Contains(candidates, transfer.state) })
	ordered := s.orderSuspensions(candidates)
	possible, _ := s.predictSuspensions(ordered, live, rates, viewIdleHolder, timeToStop)
	granted, _ := s.predictSuspensions(possible, live, rates, viewGrantedHolder, timeToStop)
	computeNeededTime := func(holder ids.HostID) time.Duration {
		// A busy holder is no reason to begin early on the others.
		view := func(vm *VM, linkRate float64) (float64, time.Duration) {
			if vm.getSaveHolder() == holder {
				return viewBusyHolder(vm, linkRate)
			}
			return viewIdleHolder(vm, linkRate)
		}
		_, totalTime := s.predictSuspensions(possible, live, rates, view, noDeadline)
		_, ownTime := s.predictSuspensions(possible, nil, rates, view, noDeadline)
		return totalTime + (safetyFactor-1)*ownTime + safetyFactor*minSetupTime
	}
	planned.expected = map[*VM]bool{}
	for _, vm := range granted {
		planned.expected[vm] = !vm.Save.IsUnlikely || vm.isSuspending()
	}
	for _, vm := range slices.Concat(granted, possible, s.Suspending) {
		if !slices.Contains(planned.claimed, vm) {
			planned.claimed = append(planned.claimed, vm)
		}
	}
	for _, vm := range planned.claimed {
		leadTime, neededTime := fallbackTime, computeNeededTime(vm.getSaveHolder())
		if !vm.IsUnplaced && !lateVMs[vm] { // A host is making room for it, or a target may return.
			if leadTime /= 2; vm.IsSearchPending { // Its first search may take a quarter of the time.
				neededTime = min(neededTime, safetyFactor*vm.SearchTime)
			}
		}
		// A paused guest cannot be shut down, so one that would obey its power button is not paused in vain.
		isWorthwhile := slices.Contains(granted, vm) || !vm.HasPowerButton
		isTime := timeToStop <= max(neededTime, leadTime) || vm.WasCanceledAsLate
		switch {
		case s.needsOtherHolder(vm):
			planned.restarted = append(planned.restarted, vm)
		case slices.Contains(s.Suspending, vm):
		case isTime && isWorthwhile && !vm.IsSuspensionDelayed && len(s.Suspending)+len(planned.due) < maxTransferCount:
			planned.due = append(planned.due, vm)
		}
	}
	// The other VM's suspension precedes the migration.
	if s.IsRevoked && timeToStop <= 2*max(safetyFactor*plan.Duration, fallbackTime) {
		planned.waitTimes = s.computeWaitTimes(plan, lateVMs, planned.expected)
	}
	return planned
}

// computeWaitTimes returns suspensionPlan.waitTimes. It omits the VMs that would gain only a restart or the end of a drain.
func (s *Snapshot) computeWaitTimes(plan Plan, lateVMs, expected map[*VM]bool) map[ids.VMID]time.Duration {
	waitTimes, precedingBytes := map[ids.VMID]time.Duration{}, int64(0)
	for _, transfer := range slices.Concat(plan.Saved, plan.AtRisk) {
		vm := transfer.state
		precedingBytes += transfer.Bytes
		switch slack := s.TimeToDeadline - StopMargin - EstimateDuration(precedingBytes, s.getBestRate()); {
		case vm.IsShuttingDown || vm.Record.IsDraining():
		case expected[vm]:
			waitTimes[vm.Key.VM] = 0
		case !lateVMs[vm] && slack > 0:
			waitTimes[vm.Key.VM] = slack
		}
	}
	return waitTimes
}

// assignSuspension returns the rank, the lease and the claim of the suspension of planned.claimed[position].
func (s *Snapshot) assignSuspension(planned suspensionPlan, position int, claimPlans map[ids.HostID][]plannedTransfer) Assignment {
	vm, timeToStop := planned.claimed[position], s.TimeToDeadline-StopMargin
	assigned := Assignment{
		Rank:  firstSuspensionRank + position,
		Lease: linksched.Lease{VM: vm.Key.VM, Class: linksched.ClassMigration, Bytes: max(vm.estimateSaveBytes(), 1)},
		claim: linkClaim{Priority: vm.Record.Spec.Priority, TimeToStop: timeToStop, Plan: claimPlans[vm.getSaveHolder()]},
	}
	if slices.Contains(s.Suspending, vm) { // Suspensions begin late, so the guests of the holder leave them what they can.
		assigned.Lease.Sender, assigned.Lease.MaxRate, assigned.Lease.RequiredRate = vm.Record.Owner.Host, int64(s.getBestRate()), int64(s.getBestRate())
	}
	// It follows the migrations of at least its priority.
	precedes := func(other *VM) bool { return other.Record.Spec.Priority >= vm.Record.Spec.Priority }
	if planned.expected[vm] && s.countVMs(func(other *VM) bool { return other.isTransferring() && !precedes(other) }) > 0 {
		assigned.Rank = s.countVMs(func(other *VM) bool { return other.isTransferring() && precedes(other) })
	}
	return assigned
}

// yieldToSuspensions starts no migration of a VM whose suspension is due, and no post-copy of one that expects one.
func (d *Decision) yieldToSuspensions(planned suspensionPlan) {
	d.Actions = slices.DeleteFunc(d.Actions, func(action Action) bool { return slices.Contains(planned.due, action.VM) })
	for vm, isExpected := range planned.expected {
		if assigned, isAssigned := d.Assignments[vm.Key]; isExpected && isAssigned {
			assigned.Strategy = migration.StrategyPrecopy
			d.Assignments[vm.Key] = assigned
		}
	}
}
