package evacuation

import (
	"cmp"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/membership"
	"evac/internal/control/evacuation/completion"
	"evac/internal/memory/migration"
	"evac/internal/network/linksched"
)

// This file describes a host's transfers to package completion. The three views differ only in what they assume
// about the resources that the host cannot observe, because a wrong verdict has a different cost in each:
//
//   - The plan cancels transfers, so it counts only the local uplink (BuildPlan).
//   - A warning can end a guest, so it assumes the best target that a VM can still get (findLateVMs).
//   - A forecast informs an operator, so it assumes the likely target, and counts the local CPUs (forecastTransfers).

// A source spends cpuSecondsPerPageByte on each non-zero byte to read and hash it, and cpuSecondsPerWireByte more to
// compress, encrypt and send it. journal/migration/completion-predictor.md has the profiles.
const (
	cpuSecondsPerPageByte = 0.35e-9
	cpuSecondsPerWireByte = 1.5e-9
)

var (
	localUplink = completion.Resource{Kind: completion.KindUplink}
	localCPUs   = completion.Resource{Kind: completion.KindCPU}
	fleetLinks  = completion.Resource{Kind: completion.KindFleet}
	// exclusiveLink is the link of a target that is not known yet, and is assumed to receive nothing else.
	exclusiveLink = completion.Resource{Kind: completion.KindExclusive}
)

func getDownlink(host ids.HostID) completion.Resource {
	if host == 0 {
		return exclusiveLink
	}
	return completion.Resource{Kind: completion.KindDownlink, Host: host}
}

// newLinkUse returns the use of link by wireBytes. Only the first start and the last commit overlap with no transfer.
func newLinkUse(link completion.Resource, wireBytes int64, rate float64) completion.Use {
	return completion.Use{Resource: link, Amount: float64(wireBytes), Rate: rate, Delay: minSetupTime / 2}
}

// newTargetUse includes the time for which the target of vm has granted its link to other sources.
func (vm *VM) newTargetUse(link completion.Resource, wireBytes int64, rate float64) completion.Use {
	use := newLinkUse(link, wireBytes, rate)
	use.Delay += vm.Target.WaitTime
	return use
}

// canChangeTarget reports whether the migration of vm may still start over on another host.
func (vm *VM) canChangeTarget() bool {
	return vm.RetargetCount < maxRetargetCount && !vm.LacksOtherTarget
}

// fleetRates holds the wire bytes per second of the downlinks. fastest and total cover the hosts that accept VMs.
type fleetRates struct {
	byHost         map[ids.HostID]float64
	fastest, total float64
}

func (s *Snapshot) getFleetRates(members []membership.Member) fleetRates {
	rates := fleetRates{byHost: map[ids.HostID]float64{0: linksched.ComputeCapacity(s.LinkRate)}}
	for _, member := range members {
		rate := linksched.ComputeCapacity(cmp.Or(member.LinkBytesPerSecond, s.LinkRate))
		if rates.byHost[member.ID] = rate; hoststate.FromGossip(member).CanHostVM() {
			rates.fastest, rates.total = max(rates.fastest, rate), rates.total+rate
		}
	}
	return rates
}

// findLateVMs returns the VMs that do not fit the local link or the links of the targets, even with the best target.
func (s *Snapshot) findLateVMs(plan Plan, members []membership.Member) map[*VM]bool {
	rates, lateVMs := s.getFleetRates(members), map[*VM]bool{}
	flows := make([]completion.Flow, len(plan.Saved))
	for index, transfer := range plan.Saved {
		flows[index] = completion.Flow{Options: s.listBestOptions(transfer, rates), Deadline: s.TimeToDeadline - StopMargin}
	}
	for index, prediction := range completion.Predict(flows) {
		lateVMs[plan.Saved[index].state] = prediction.Outcome != completion.OutcomeLive
	}
	for _, transfer := range plan.AtRisk {
		lateVMs[transfer.state] = true
	}
	return lateVMs
}

// listBestOptions returns the current migration of transfer, if it has one, and a new one to the fastest host.
func (s *Snapshot) listBestOptions(transfer Transfer, rates fleetRates) []completion.Option {
	vm, wireBytes := transfer.state, transfer.Bytes
	newMigration := func(wireBytes int64) completion.Option {
		return completion.Option{Outcome: completion.OutcomeLive, Uses: []completion.Use{
			newLinkUse(exclusiveLink, wireBytes, rates.fastest), newLinkUse(fleetLinks, wireBytes, rates.total),
		}}
	}
	if vm.Outgoing == nil {
		return []completion.Option{newMigration(wireBytes)}
	}
	if vm.hasRemoteLoad() {
		wireBytes = max(wireBytes, vm.estimateReceivedBytes(s.LinkRate))
	}
	// The rate of zero charges the fleet without a limit: a leaving target is no part of it.
	options := []completion.Option{{Outcome: completion.OutcomeLive, Uses: []completion.Use{
		vm.newTargetUse(getDownlink(vm.Target.Host), wireBytes, rates.byHost[vm.Target.Host]), newLinkUse(fleetLinks, wireBytes, 0),
	}}}
	if vm.canChangeTarget() {
		options = append(options, newMigration(migration.ConvertToWireBytes(vm.Profile, vm.Profile.NonZeroBytes)))
	}
	return options
}

// forecastTransfers returns the transfers of plan in their order, with a prediction for each. getTarget returns zero
// for a VM that any host may receive. cpuRate is the CPU seconds per second that the agent obtains, or zero if unknown.
func (s *Snapshot) forecastTransfers(plan Plan, rates fleetRates, cpuRate float64, getTarget func(*VM) ids.HostID) ([]Transfer, []completion.Prediction) {
	transfers := slices.Concat(plan.Saved, plan.AtRisk)
	flows := make([]completion.Flow, len(transfers))
	for index, transfer := range transfers {
		vm, receivedBytes := transfer.state, transfer.Bytes
		target := getTarget(vm)
		if target != vm.Standby.Holder {
			receivedBytes = max(receivedBytes, vm.estimateReceivedBytes(s.LinkRate))
		}
		flows[index] = completion.NewLiveFlow(s.TimeToDeadline-StopMargin,
			newLinkUse(localUplink, transfer.Bytes, s.getBestRate()),
			vm.newTargetUse(getDownlink(target), receivedBytes, cmp.Or(rates.byHost[target], rates.byHost[0])),
			completion.Use{Resource: localCPUs, Amount: vm.estimateCPUSeconds(transfer.Bytes), Rate: cpuRate, Delay: minSetupTime / 2},
		)
		flows[index].IsExcluded = vm.IsUnplaced || index >= len(plan.Saved)
	}
	return transfers, completion.Predict(flows)
}

// estimateCPUSeconds returns the CPU time that the source needs for the rest of vm, of which it sends wireBytes.
func (vm *VM) estimateCPUSeconds(wireBytes int64) float64 {
	pageBytes := vm.Profile.NonZeroBytes
	if vm.Outgoing != nil {
		pageBytes = min(pageBytes, vm.Outgoing.RemainingBytes)
	}
	return cpuSecondsPerPageByte*float64(pageBytes) + cpuSecondsPerWireByte*float64(wireBytes)
}

func getLongestDuration(predictions []completion.Prediction) (duration time.Duration) {
	for _, prediction := range predictions {
		duration = max(duration, prediction.Duration)
	}
	return duration
}
