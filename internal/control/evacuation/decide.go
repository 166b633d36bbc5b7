package evacuation

import (
	"cmp"
	"math"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/control/supervisor"
	"evac/internal/memory/migration"
	"evac/internal/network/linksched"
)

// ActionKind says what to do with a VM.
type ActionKind string

// The kinds of actions.
const (
	// ActionLoad begins a queued migration: the target loads the standby pages, which needs no local link.
	ActionLoad ActionKind = "load"
	// ActionStart gives the link to a new or a queued migration.
	ActionStart ActionKind = "start"
	// ActionCancel aborts a pre-copy. ActionRetarget does so only if a better target has room.
	ActionCancel   ActionKind = "cancel"
	ActionRetarget ActionKind = "retarget"
	// ActionReserveOnwardRoom reserves the next move of a VM whose target is leaving, or aborts its pre-copy.
	ActionReserveOnwardRoom ActionKind = "reserve"
)

// Action is one step of a Decision.
type Action struct {
	Kind ActionKind
	VM   *VM
	// IsEarly marks an ActionStart before the VM's turn.
	IsEarly bool
	// OmitsRemoteBases is the result of shouldOmitRemoteBases, for an action that begins a migration.
	OmitsRemoteBases bool
	// BusyTargets holds, for an ActionStart, the wire bytes of the transfers that will still fill a host's link after its setup.
	BusyTargets map[ids.HostID]int64
	Reason      error
}

// Assignment is how a migration should run.
type Assignment struct {
	// Rank is zero for a migration that does not have the link.
	Rank     int
	Strategy migration.Strategy
	Lease    linksched.Lease
	// MinRate is the rate below which the transfer would end after all others, or its load would endanger the goal.
	MinRate float64
	// TimeToGoal is positive.
	TimeToGoal time.Duration
	claim      linkClaim
}

// Decision is the result of Decide.
type Decision struct {
	Plan Plan
	// ReservedRate is the part of the uplink that the guests must leave.
	ReservedRate float64
	// IsBehindSchedule is set if the transfers would miss the goal at UnderusedRate. They then stop yielding CPU time to the guests.
	IsBehindSchedule bool
	// IsShortOfTime is set unless half of the time to the goal leaves each cutover maxPreemptionTime, for which it may suspend the other transfers.
	IsShortOfTime bool
	Actions       []Action
	Assignments   map[migration.Key]Assignment
	// claimPlans holds the linkClaim.Plan of each target.
	claimPlans map[ids.HostID][]plannedTransfer
}

// decider is one call of Decide.
type decider struct {
	*Snapshot
	Decision
	setupTime time.Duration
	// rate is what the transfers get.
	rate float64
	// isShortOfRoundTrips is set if the round trips of one migration after the other would miss the goal.
	isShortOfRoundTrips bool
	// order holds all transfers in the order in which they get the link.
	order []Transfer
}

// Decide returns what a leaving host should do now. It is a pure function.
func Decide(snapshot *Snapshot) Decision {
	d := decider{Snapshot: snapshot, Decision: Decision{Plan: snapshot.buildPlan()}, setupTime: snapshot.getSetupTime()}
	d.ReservedRate = d.computeReservedRate()
	d.rate = max(d.getFreeRate(), min(d.ReservedRate, d.Capacity-d.MinGuestRate))
	d.IsBehindSchedule = d.UnderusedRate > 0 && EstimateDuration(d.Plan.Bytes, d.UnderusedRate) > d.TimeToGoal
	d.IsShortOfTime = d.Plan.Duration+time.Duration(len(d.VMs))*maxPreemptionTime > d.TimeToGoal/2
	d.isShortOfRoundTrips = time.Duration(len(d.VMs))*safetyFactor*d.setupTime > d.TimeToGoal
	d.orderTransfers()
	for index, transfer := range d.order {
		d.reviewTransfer(transfer, index >= len(d.Plan.Saved))
		d.reviewOnwardMove(transfer.state)
	}
	d.startLoad(d.startTransfer())
	for index, action := range d.Actions {
		d.Actions[index].OmitsRemoteBases = action.VM.Outgoing == nil && d.shouldOmitRemoteBases(action.VM)
	}
	d.assignLink()
	d.assignClaims()
	return d.Decision
}

// computeReservedRate returns the rate that meets the goal. Guests are not slowed for VMs that have found no room.
func (d *decider) computeReservedRate() float64 {
	var placedBytes int64
	for _, transfer := range slices.Concat(d.Plan.Saved, d.Plan.AtRisk) {
		if vm := transfer.state; !vm.IsUnplaced {
			placedBytes += transfer.Bytes
		}
	}
	if placedBytes == 0 {
		return 0
	}
	return min(max(float64(placedBytes)/max(d.TimeToGoal, planInterval).Seconds(), linksched.MinBulkFraction*d.Capacity), d.PeakCapacity)
}

// orderTransfers follows the plan, except that critical transfers lead their priority, longest first. One that
// would miss the goal even so leads all others, post-copies included, for as long as every VM fits.
func (d *decider) orderTransfers() {
	d.order = slices.Concat(d.Plan.Saved, d.Plan.AtRisk)
	for index, transfer := range d.Plan.Saved {
		if duration := d.getCriticalTime(transfer); duration > 0 && len(d.Plan.AtRisk) == 0 && duration > d.TimeToGoal {
			d.order[index].Priority = math.MaxInt32
		}
	}
	slices.SortStableFunc(d.order[:len(d.Plan.Saved)], func(a, b Transfer) int {
		return cmp.Or(cmp.Compare(b.Priority, a.Priority), cmp.Compare(d.getCriticalTime(b), d.getCriticalTime(a)))
	})
}

// getCriticalTime returns the duration of a transfer whose slow target would make it outlast all others, and
// otherwise zero. It must not endanger the smaller VMs that it delays: either all fit and none waits for
// its target, or some have other targets and all would have time to spare even at its rate.
func (d *decider) getCriticalTime(transfer Transfer) time.Duration {
	target, rate := transfer.state.Target, d.rate
	duration := computeLinkTime(transfer.Bytes, target.Rate)
	if target.Rate == 0 || target.Rate >= sufficientFraction*rate || duration < computeLinkTime(d.Plan.Bytes, rate) {
		return 0
	}
	elsewhereCount := d.countVMs(func(other *VM) bool { return other.Target.Host != 0 && other.Target.Host != target.Host })
	if elsewhereCount == len(d.VMs)-1 && len(d.Plan.AtRisk) == 0 || elsewhereCount > 0 && computeLinkTime(d.Plan.Bytes, goalFraction*target.Rate) <= d.TimeToGoal {
		return duration
	}
	return 0
}

// hasSpareLink reports whether the transfers before next would leave the link underused within the setup
// time. If next is nil, all transfers count.
func (d *decider) hasSpareLink(next *VM) bool {
	transferCount := d.countVMs(func(vm *VM) bool { return vm.isTransferring() && !vm.isReclaiming() })
	var supply float64
	supplyByTarget := map[ids.HostID]float64{}
	for _, transfer := range d.order {
		vm := transfer.state
		if vm == next {
			break
		}
		if vm.isTransferring() && !vm.isReclaiming() {
			targetBytes := cmp.Or(vm.Target.Rate, math.Inf(1)) * d.setupTime.Seconds()
			added := max(min(float64(transfer.Bytes), targetBytes-supplyByTarget[vm.Target.Host]), 0)
			supply += added
			supplyByTarget[vm.Target.Host] += added
		}
	}
	// Round trips can keep small transfers from filling any link, and those to different targets overlap.
	if d.IsBehindSchedule && next != nil && !d.isTargetUsed(next) && transferCount < maxLateTransferCount {
		return true
	}
	// If several transfers have not filled the link, the cause is probably local.
	isUnderused := 1-d.IdleFraction < math.Pow(sufficientFraction, float64(transferCount))
	// Offers vary less than measurements, so they get half the tolerance.
	return transferCount < maxTransferCount && (isUnderused || supply < (1+sufficientFraction)/2*d.rate*d.setupTime.Seconds())
}

// startsAtOnce reports whether vm neither waits for spare link time nor gives way to other VMs. A move to its holder takes mostly
// round trips, which overlap with those of the others, and its rank still orders its pages.
func (d *decider) startsAtOnce(vm *VM) bool {
	return d.isShortOfRoundTrips && hasSubstantialCopy(vm.InstanceStatus) && vm.Standby.IsHolder(vm.Target.Host)
}

func (vm *VM) isReclaiming() bool { return vm.Outgoing != nil && vm.Outgoing.IsReclaiming }

func (d *decider) canAddMigration() bool {
	return d.countVMs(func(vm *VM) bool { return vm.IsManaged }) < maxMigrationCount
}

// waitsForSerialMigration reports whether IsSerial keeps vm from beginning a migration.
func (d *decider) waitsForSerialMigration(vm *VM) bool {
	return d.IsSerial && !vm.IsManaged && (len(d.Actions) > 0 || d.countVMs(func(other *VM) bool { return other.IsManaged || other.Outgoing != nil }) > 0)
}

func (d *decider) isSavedVMWaiting() bool {
	return slices.ContainsFunc(d.Plan.Saved, func(transfer Transfer) bool { return transfer.state.canStart() })
}

// startTransfer starts at most one. It reports whether the link has spare time that no saved VM can use yet.
func (d *decider) startTransfer() (isLinkUnclaimed bool) {
	canAddMigration := d.canAddMigration()
	candidates := slices.DeleteFunc(slices.Clone(d.order[:len(d.Plan.Saved)]), func(transfer Transfer) bool {
		return !transfer.state.canStart() || transfer.state.needsLoad() && canAddMigration || d.waitsForSerialMigration(transfer.state)
	})
	if len(candidates) > 0 {
		next := slices.MinFunc(candidates, d.compareCandidates)
		index := slices.IndexFunc(candidates, func(transfer Transfer) bool { return d.startsAtOnce(transfer.state) })
		if hasSpareLink := d.hasSpareLink(next.state); hasSpareLink || index >= 0 {
			if !hasSpareLink {
				next = candidates[index]
			}
			d.Actions = append(d.Actions, Action{Kind: ActionStart, VM: next.state, IsEarly: d.getCriticalTime(next) > 0, BusyTargets: d.listBusyTargets()})
		}
		return false
	}
	// A VM that is not expected to fit gets only the link time that no other VM can use, and none while it shuts down.
	index := slices.IndexFunc(d.Plan.AtRisk, func(transfer Transfer) bool { return transfer.state.canStart() && !transfer.state.IsShuttingDown })
	isLinkUnclaimed = d.hasSpareLink(nil)
	isAtRiskRunning := slices.ContainsFunc(d.Plan.AtRisk, func(transfer Transfer) bool { return transfer.state.isTransferring() })
	if index >= 0 && isLinkUnclaimed && !isAtRiskRunning && !d.isSavedVMWaiting() {
		d.Actions = append(d.Actions, Action{Kind: ActionStart, VM: d.Plan.AtRisk[index].state, IsEarly: true, BusyTargets: d.listBusyTargets()})
	}
	return isLinkUnclaimed
}

func (d *decider) listBusyTargets() map[ids.HostID]int64 {
	byteCounts := map[ids.HostID]int64{}
	for _, transfer := range d.order {
		if vm := transfer.state; vm.isTransferring() && computeLinkTime(transfer.Bytes, vm.Target.Rate) > safetyFactor*d.setupTime {
			byteCounts[vm.Target.Host] += transfer.Bytes
		}
	}
	return byteCounts
}

func (d *decider) isTargetUsed(waiting *VM) bool {
	return slices.ContainsFunc(d.VMs, func(vm *VM) bool { return vm.isTransferring() && vm.Target.Host == waiting.Target.Host })
}

// compareCandidates puts last the VMs whose cutover has to wait for pages, and prefers an unused target.
func (d *decider) compareCandidates(a, b Transfer) int {
	return cmp.Or(
		compareFlags(a.state.Incoming != nil, b.state.Incoming != nil), compareFlags(a.state.isLoading(), b.state.isLoading()),
		cmp.Compare(b.Priority, a.Priority), compareFlags(d.isTargetUsed(a.state), d.isTargetUsed(b.state)),
	)
}

// startLoad starts at most one. Standby pages can take several times as long as a VM's other pages, so the
// targets load in parallel, ahead of the link. A load starts no earlier than it must, and apart from the
// previous one, because handshakes and hashing delay the guests. One that takes half of the time to the goal cannot wait for that.
func (d *decider) startLoad(isLinkUnclaimed bool) {
	var backlogBytes int64
	for _, transfer := range d.Plan.Saved {
		if transfer.state.IsManaged {
			backlogBytes += transfer.Bytes
		}
	}
	leadTime := EstimateDuration(backlogBytes, d.rate) / safetyFactor
	if d.TimeSinceLoad < planInterval || !d.canAddMigration() {
		return
	}
	isSpaced := d.TimeSinceLoad >= min(d.setupTime, leadTime) || d.isShortOfRoundTrips
	var next *VM
	areLinksScarce := d.areTargetLinksScarce()
	for _, transfer := range d.Plan.Saved {
		vm := transfer.state
		if loadTime, isKnown := vm.estimateLoadTime(); !vm.needsLoad() || d.waitsForSerialMigration(vm) || isKnown && !isLinkUnclaimed && !d.startsAtOnce(vm) && d.setupTime+loadTime < leadTime {
			continue
		}
		switch {
		case !isSpaced && 2*computeLinkTime(vm.getRemoteLoadBytes(), vm.Target.Rate) < d.TimeToGoal:
		case next == nil:
			next = vm
		case areLinksScarce && next.hasRemoteLoad() && vm.hasRemoteLoad():
			// As on the local link, smallest first within a priority saves the most VMs.
			if vm.Record.Spec.Priority == next.Record.Spec.Priority && vm.estimateReceivedBytes(d.LinkRate) < next.estimateReceivedBytes(d.LinkRate) {
				next = vm
			}
		case backlogBytes > 0 && vm.getRemoteLoadBytes() > next.getRemoteLoadBytes():
			// A load that crosses a link can outlast all transfers together, but an idle local link comes first.
			next = vm
		}
	}
	if next != nil {
		d.Actions = append(d.Actions, Action{Kind: ActionLoad, VM: next})
	}
}

// areTargetLinksScarce reports whether some remote loads may miss the goal because they share their targets' links.
func (d *decider) areTargetLinksScarce() bool {
	receivedBytes := map[ids.HostID]int64{}
	for _, vm := range d.VMs {
		if target := vm.Target; vm.hasRemoteLoad() && target.Rate > 0 {
			if receivedBytes[target.Host] += vm.estimateReceivedBytes(d.LinkRate); computeLinkTime(receivedBytes[target.Host], target.Rate) > d.TimeToGoal {
				return true
			}
		}
	}
	return d.HasRefusedLoad
}

// assignLink follows the other steps, because it includes the transfer that they have started.
func (d *decider) assignLink() {
	d.Assignments = map[migration.Key]Assignment{}
	rank, rate := 0, d.rate
	nextIndex := slices.IndexFunc(d.order[:len(d.Plan.Saved)], func(transfer Transfer) bool {
		return transfer.state.isTransferring() && transfer.state.Outgoing != nil && transfer.state.Outgoing.Phase < supervisor.PhaseCutover
	})
	for index, transfer := range d.order {
		vm := transfer.state
		assigned := Assignment{
			Strategy: d.chooseStrategy(vm, index == nextIndex),
			// A guest that has not been scanned yet shows no bytes, which would end its lease.
			Lease:      linksched.Lease{VM: transfer.VM, Class: linksched.ClassMigration, Bytes: max(transfer.Bytes+vm.getRemoteLoadBytes(), 1)},
			MinRate:    min(float64(transfer.Bytes)/float64(max(d.Plan.Bytes, 1)), sufficientFraction) * rate,
			TimeToGoal: max(d.TimeToGoal, planInterval),
		}
		if assigned.Lease.HasLoad = vm.hasRemoteLoad(); assigned.Lease.HasLoad {
			// The pages that the source reclaims are in both terms.
			assigned.Lease.Bytes = max(min(assigned.Lease.Bytes, vm.estimateReceivedBytes(d.LinkRate)), 1)
			assigned.MinRate = max(assigned.MinRate, min(safetyFactor*float64(assigned.Lease.Bytes)/assigned.TimeToGoal.Seconds(), sufficientFraction*rate))
		}
		if vm.isTransferring() || slices.ContainsFunc(d.Actions, func(action Action) bool { return action.Kind == ActionStart && action.VM == vm }) {
			rank++
			assigned.Rank, assigned.Lease.Sender = rank, vm.Record.Owner.Host
			assigned.Lease.MaxRate, assigned.Lease.RequiredRate = int64(rate), int64(d.ReservedRate)
		} else if loadBytes := vm.getRemoteLoadBytes(); loadBytes > 0 {
			assigned.Lease.Sender, assigned.Lease.MaxRate = vm.Standby.Holder, cmp.Or(vm.Standby.LoadBytesPerSecond, d.LinkRate)
			assigned.Lease.IsLoad, assigned.Lease.RequiredRate = true, int64(float64(loadBytes)/assigned.TimeToGoal.Seconds())
		}
		d.Assignments[vm.Key] = assigned
	}
}
