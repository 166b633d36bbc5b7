package evacuation

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"evac/internal/base/ids"
	"evac/internal/control/supervisor"
	"evac/internal/memory/migration"
	"evac/internal/memory/standby"
	"evac/internal/network/linksched"
)

// hasSubstantialCopy reports whether the standby copy is a reason to choose the target and to start
// early. A smaller one is still loaded, when the VM's turn comes.
func hasSubstantialCopy(instance supervisor.InstanceStatus) bool {
	return float64(instance.Standby.GetAvoidedBytes()) > (1-sufficientFraction)*float64(instance.Profile.NonZeroBytes)
}

// estimateWireBytes returns what vm has yet to send over the local link if its standby load ends in time.
func (vm *VM) estimateWireBytes(linkRate int64) int64 {
	outgoing, profile, status := vm.Outgoing, vm.Profile, vm.Standby
	wireBytes := status.EstimateWireBytes(profile, linkRate)
	if outgoing != nil && outgoing.Phase != supervisor.PhasePreparing {
		if status.IsHolderUnreliable && outgoing.DelegatedBytes > 0 { // It may supply nothing.
			return migration.ConvertToWireBytes(profile, outgoing.RemainingBytes)
		}
		// Of the pages that are not delegated, only the stale ones have a base for a patch.
		pageBytes := float64(outgoing.RemainingBytes - outgoing.DelegatedBytes)
		savedBytes := float64(status.SavedBytes) * min(pageBytes/float64(max(profile.NonZeroBytes-status.CurrentBytes, status.BaseBytes, 1)), 1)
		profile.NonZeroBytes = int64(pageBytes - savedBytes)
		switch {
		case outgoing.DelegatedBytes > 0 && status.BaseBytes > 0:
			// The load has yet to return the stale pages.
			wireBytes = max(wireBytes, migration.EstimateBytes(profile, linkRate))
		case outgoing.Queued:
			wireBytes = migration.EstimateBytes(profile, linkRate) + standby.EstimateHashBytes(outgoing.DelegatedBytes)
		case outgoing.PatchGain > 1:
			// PatchGain covers only the last few frames, whereas the status is from a sample of all stale pages.
			sampledBytes := migration.ConvertToWireBytes(profile, profile.NonZeroBytes)
			profile.CompressionRatio = min(cmp.Or(profile.CompressionRatio, 1), 1/outgoing.PatchGain)
			return min(sampledBytes, migration.ConvertToWireBytes(profile, int64(pageBytes)))
		default:
			return migration.ConvertToWireBytes(profile, profile.NonZeroBytes)
		}
	}
	if incoming := vm.Incoming; incoming != nil {
		wireBytes = max(wireBytes, getSentWireBytes(incoming)+migration.ConvertToWireBytes(profile, incoming.RemainingBytes))
	}
	return wireBytes
}

// estimateTotalBytes adds what the migration of vm has sent to estimateWireBytes.
func (vm *VM) estimateTotalBytes(linkRate int64) int64 {
	return getSentWireBytes(vm.Outgoing) + vm.estimateWireBytes(linkRate)
}

// estimateReceivedBytes returns the wire bytes that a target other than the holder has yet to receive,
// from the source and the holder together.
func (vm *VM) estimateReceivedBytes(linkRate int64) int64 {
	if outgoing := vm.Outgoing; outgoing != nil && outgoing.Phase != supervisor.PhasePreparing {
		return migration.ConvertToWireBytes(vm.Profile, outgoing.RemainingBytes)
	}
	return migration.EstimateBytes(vm.Profile, linkRate)
}

func getSentWireBytes(status *supervisor.MigrationStatus) int64 {
	return int64(linksched.EstimateWireBytes(int(status.SentBytes)))
}

// buildPlan returns the plan for the best rate.
func (s *Snapshot) buildPlan() Plan {
	var transfers []Transfer
	var loads []pendingLoad
	for _, vm := range s.VMs {
		transfer := Transfer{
			VM: vm.Key.VM, Priority: vm.Record.Spec.Priority, Bytes: vm.estimateWireBytes(s.LinkRate), Started: vm.isTransferring() && !vm.IsEarly, state: vm,
			isLate: vm.IsBlocking,
		}
		if vm.IsShuttingDown || vm.IsUnplaced {
			// The link would probably not save its memory, so it must not displace another VM.
			transfer.Priority = math.MinInt32
		}
		if vm.Outgoing != nil && vm.Outgoing.Phase >= supervisor.PhaseCutover && !vm.IsEarly {
			// Past the cutover the VM is lost unless the transfer ends. An early start gives no claim on the link.
			transfer.Priority = cutoverPriority
		}
		if vm.Outgoing == nil {
			// The standby status may still promise too much, and two such VMs would preempt each other in turn.
			transfer.Bytes = max(transfer.Bytes, vm.PreemptedBytes)
		}
		transfers, loads = append(transfers, transfer), append(loads, vm.getPendingLoad())
	}
	addReclaimedBytes(transfers, loads, s.getBestRate())
	return BuildPlan(transfers, s.getBestRate(), s.TimeToDeadline)
}

// markBlockingVMs marks the late VMs that plan would let take a target's link from a later VM that fits, and reports
// whether there are any. A VM counts only after a pre-copy has measured it, and before its cutover.
func (p Plan) markBlockingVMs(lateVMs map[*VM]bool) (hasMarked bool) {
	for index, transfer := range p.Saved {
		vm := transfer.state
		isMeasured := vm.PreemptedBytes > 0
		if vm.Outgoing != nil {
			isMeasured = vm.Outgoing.Phase == supervisor.PhasePrecopy || isMeasured && vm.Outgoing.Phase == supervisor.PhasePreparing
		}
		vm.IsBlocking = lateVMs[vm] && isMeasured && vm.Target.Host != 0 && slices.ContainsFunc(p.Saved[index+1:], func(other Transfer) bool {
			return !lateVMs[other.state] && other.state.Target.Host == vm.Target.Host && (other.state.isWaiting() || other.state.isTransferring())
		})
		hasMarked = hasMarked || vm.IsBlocking
	}
	return hasMarked
}

// pendingLoad is the part of a VM that its standby holder has yet to supply.
type pendingLoad struct {
	holder ids.HostID
	// pageBytes is uncompressed, as is bytesPerSecond, which is zero if it is unlimited.
	pageBytes, bytesPerSecond float64
	wireBytes                 float64
}

func (vm *VM) getPendingLoad() pendingLoad {
	if vm.isAdoptable() || vm.Standby.IsHolderUnreliable {
		return pendingLoad{}
	}
	pageBytes := vm.Standby.GetLoadBytes()
	if outgoing := vm.Outgoing; outgoing != nil && outgoing.Phase != supervisor.PhasePreparing {
		pageBytes = outgoing.DelegatedBytes
	}
	return pendingLoad{
		holder: vm.Standby.Holder, pageBytes: float64(pageBytes), bytesPerSecond: float64(vm.Standby.LoadBytesPerSecond),
		wireBytes: float64(migration.ConvertToWireBytes(vm.Profile, pageBytes)),
	}
}

// addReclaimedBytes adds to each transfer the standby pages that the source will send itself,
// because loads[i], the load of transfers[i], would end after all transfers. The loads of one
// holder share its rate.
func addReclaimedBytes(transfers []Transfer, loads []pendingLoad, rate float64) {
	var transferBytes, loadBytes int64
	holderBytes := map[ids.HostID]float64{}
	for index, load := range loads {
		transferBytes += transfers[index].Bytes
		loadBytes += int64(load.wireBytes)
		holderBytes[load.holder] += load.pageBytes
	}
	// computeReclaimedBytes returns the part of load that is left when the link has sent extraBytes beyond the transfers.
	computeReclaimedBytes := func(load pendingLoad, extraBytes int) float64 {
		if load.pageBytes == 0 || load.bytesPerSecond == 0 {
			return 0
		}
		return load.wireBytes * max(0, 1-load.bytesPerSecond*float64(transferBytes+int64(extraBytes))/rate/holderBytes[load.holder])
	}
	extraBytes := sort.Search(int(loadBytes), func(extraBytes int) bool {
		reclaimedBytes := 0.0
		for _, load := range loads {
			reclaimedBytes += computeReclaimedBytes(load, extraBytes)
		}
		return reclaimedBytes <= float64(extraBytes)
	})
	for index, load := range loads {
		transfers[index].Bytes += int64(computeReclaimedBytes(load, extraBytes))
	}
}

// estimateLoadBound returns the duration below which the loads of standby pages keep an evacuation
// that has not started: the link waits for the first load, and for the next plan after each transfer. A VM
// that cannot move to its holder takes as long as all of its pages need to cross one link, and an
// adopted copy as long as its verification.
func (s *Snapshot) estimateLoadBound() time.Duration {
	if slices.ContainsFunc(s.VMs, func(vm *VM) bool { return vm.Outgoing != nil }) {
		return 0
	}
	var transferBytes int64
	var longestTime, queuedCount time.Duration
	firstWait := time.Duration(math.MaxInt64)
	for _, vm := range s.VMs {
		transferBytes += vm.estimateWireBytes(s.LinkRate)
		if vm.isAdoptable() {
			longestTime = max(longestTime, s.getSetupTime()+computeLinkTime(vm.Standby.CurrentBytes, standby.VerifiedBytesPerSecond))
		}
		if vm.isAdoptable() || !hasSubstantialCopy(vm.InstanceStatus) {
			firstWait = 0
			continue
		}
		queuedCount++
		firstWait = min(firstWait, s.estimateLoadWait(vm))
		if vm.Standby.IsHolderIneligible {
			longestTime = max(longestTime, EstimateDuration(vm.estimateReceivedBytes(s.LinkRate), s.getBestRate()))
		}
	}
	if queuedCount == 0 {
		return longestTime
	}
	return max(longestTime, firstWait+(queuedCount-1)*planInterval+EstimateDuration(transferBytes, s.getBestRate()))
}

// estimateLoadWait returns how long the link has no page of vm to send but those that it
// reclaims from the load. The working set waits for the end of the load; other pages do not.
func (s *Snapshot) estimateLoadWait(vm *VM) time.Duration {
	profile, status := vm.Profile, vm.Standby
	sendRate := s.getBestRate() * float64(status.GetLoadBytes()) / float64(migration.ConvertToWireBytes(profile, status.GetLoadBytes()))
	maxLoadRate := standby.EstimateMaxLoadRate(s.LinkRate)
	loadRate := float64(min(cmp.Or(status.LoadBytesPerSecond, maxLoadRate), maxLoadRate))
	stableBytes := float64(max(profile.NonZeroBytes-status.GetLoadBytes()-profile.WorkingSetBytes, 0))
	seconds := (float64(status.GetLoadBytes())+stableBytes)/(loadRate+sendRate) - stableBytes/sendRate
	return time.Duration(max(seconds, 0) * float64(time.Second))
}

// estimateLoadTime returns how long the target of vm needs for its standby pages. That is unknown without
// a read rate, or if the pages cross the holder's link.
func (vm *VM) estimateLoadTime() (loadTime time.Duration, isKnown bool) {
	status := vm.Standby
	return computeLinkTime(status.GetLoadBytes(), float64(status.LoadBytesPerSecond)), status.LoadBytesPerSecond > 0 && status.Holder == vm.Target.Host
}

// getRemoteLoadBytes returns the standby pages that have to cross the target's link.
func (vm *VM) getRemoteLoadBytes() int64 {
	if vm.Standby.IsHolder(vm.Target.Host) {
		return 0
	}
	return int64(vm.getPendingLoad().wireBytes)
}
