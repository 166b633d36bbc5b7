package evacuation

import (
	"math"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/supervisor"
	"evac/internal/memory/standby"
	"evac/internal/network/linksched"
)

// noDeadline is the time to the deadline of a drain.
const noDeadline = time.Duration(math.MaxInt64)

// Snapshot is the input of Decide. Its rates are wire bytes per second.
type Snapshot struct {
	// TimeToGoal is when the transfers should end, however much of the link the guests would use.
	TimeToDeadline, TimeToGoal time.Duration
	// IsRevoked is false if the deadline is only the drain timeout of an exiting agent.
	IsRevoked bool
	// IsSerial is set in an advisory drain without a deadline. The host is slow or faulty, so it runs one migration at a time.
	IsSerial bool
	// LinkRate is the estimate from which Budget follows.
	LinkRate int64
	linksched.Budget
	// IdleFraction is the part of Capacity that the running transfers have left unused.
	IdleFraction float64
	// UnderusedRate is what the transfers have last achieved if they left a part of the link idle, and otherwise zero.
	UnderusedRate float64
	// TimeSinceLoad counts from the last ActionLoad.
	TimeSinceLoad time.Duration
	// HasRefusedLoad is set once any target has refused a load.
	HasRefusedLoad bool
	IsShortOfCPU   bool
	// VMs omits those of Suspending, whose suspensions have begun.
	VMs, Suspending []*VM
}

// VM is an instance and what has been measured about its way out.
type VM struct {
	supervisor.InstanceStatus
	// IsManaged is set from an ActionLoad or ActionStart until that migration ends, and for every migration under a deadline.
	IsManaged bool
	// IsEarly repeats that of the ActionStart.
	IsEarly bool
	// IsUnplaced is set once a search has found no room.
	IsUnplaced bool
	// IsBlocking is set by markBlockingVMs.
	IsBlocking bool
	// Target is zero for a VM with neither a migration nor a reservation.
	Target Target
	// PacketRate is the guest's output in packets per second.
	PacketRate float64
	Attempts

	Save standby.SaveOption
	// HolderLease is the latest reply to the lease of an expected or running suspension, or zero.
	HolderLease leaseReply
	// SearchTime is how long the VM has had no Target. It is zero while a standby holder has yet to answer.
	SearchTime time.Duration
	// IsSearchPending is set until the first search for a Target has ended.
	IsSearchPending bool
	// IsSuspensionDelayed is set just after a failed suspension.
	IsSuspensionDelayed bool
}

// Attempts summarizes the aborted migrations of a VM under the current notice.
type Attempts struct {
	// PreemptedBytes is the highest estimateTotalBytes with which a transfer of the VM was preempted, or zero.
	PreemptedBytes int64
	// RetargetCount omits the changes of target for an urgent disk copy or a notice, whose cause cannot be local.
	RetargetCount int
	// AbandonedRate is the Target.Rate at the last of those changes.
	AbandonedRate float64
	// LacksOtherTarget is set if the latest search for another target found none.
	LacksOtherTarget bool
	// CongestedHolder is the standby holder that the VM has given up as its target. It will supply few pages to another one.
	CongestedHolder ids.HostID
	// WasCanceledAsLate is set from the cancellation for a suspension until that has begun. A VM without a migration
	// is predicted on the best target, and would otherwise start again.
	WasCanceledAsLate bool
}

// Target describes the host to which a VM moves.
type Target struct {
	vmrecord.Owner
	// Rate is the lower of the offered and the measured rate, or zero if neither is known.
	Rate float64
	// UnsharedRate is what the target's guests and control traffic leave of its link, or zero if that is not known.
	UnsharedRate float64
	// CompetingBytes is what other sources plan to send to the target by about the same deadline.
	CompetingBytes int64
	// Delay is how long urgent disk copies will take the target's link.
	Delay     time.Duration
	RoundTrip time.Duration
	// StarvedCount counts the consecutive samples in which the transfer used little of what it was given.
	StarvedCount int
	// LoadTime is the longest backlog of other VMs' loads during those samples, at the configured rate.
	LoadTime              time.Duration
	IsDegraded, IsLeaving bool
	// IsMakingRoom is set while the target moves another VM away, and has not reserved the memory yet.
	IsMakingRoom bool
	// IsRefusingLoads is set while the loads that the target has admitted need its link.
	IsRefusingLoads bool
	// WaitTime is the link time that the target grants to other sources before this VM.
	WaitTime time.Duration
	// IsLate is set if the target expects the VM to miss its deadline because of that.
	IsLate bool
	// TimeToDeadline is that of a leaving target. Slack is what remains of it if the target is full of its own VMs.
	TimeToDeadline, Slack time.Duration
	// LoadDuration is how long a remote load and its transfer will take at the rate that they have had beside an
	// underused local link, or zero.
	LoadDuration time.Duration
	// ReceivedRate is what the target has received of the VM beside an underused local link, or zero.
	ReceivedRate float64
}

func (vm *VM) isQueued() bool { return vm.Outgoing != nil && vm.Outgoing.Queued }

func (vm *VM) isLoading() bool {
	return vm.isQueued() && (vm.Outgoing.Phase == supervisor.PhasePreparing || vm.Outgoing.DelegatedBytes > 0)
}

// isTransferring includes a migration that is still asking for its lease.
func (vm *VM) isTransferring() bool {
	if vm.Outgoing == nil {
		return vm.IsManaged && vm.Movable
	}
	return vm.Outgoing.Phase < supervisor.PhaseForwarding && !vm.Outgoing.Queued
}

// isWaiting lets a VM move onward during its post-copy, unless it has standby pages to delegate.
func (vm *VM) isWaiting() bool {
	return vm.isQueued() || vm.Movable && !vm.IsManaged && (vm.Incoming == nil || vm.Standby.GetLoadBytes() == 0)
}

func (vm *VM) canStart() bool {
	return vm.isWaiting() && vm.Target.Host != 0 && !vm.Target.IsMakingRoom && (vm.isQueued() || !vm.Target.IsRefusingLoads || !vm.hasRemoteLoad())
}

// hasRemoteLoad reports whether a substantial copy crosses the target's link. It stays true until the migration ends.
func (vm *VM) hasRemoteLoad() bool {
	return hasSubstantialCopy(vm.InstanceStatus) && !vm.Standby.IsHolder(vm.Target.Host) && !vm.isAdoptable()
}

// needsLoad reports whether the VM begins with an ActionLoad.
func (vm *VM) needsLoad() bool {
	return vm.canStart() && !vm.isQueued() && hasSubstantialCopy(vm.InstanceStatus) && !vm.isAdoptable()
}

// isAdoptable reports whether the target, or the holder of a VM without one, starts the guest on its
// resident copy. The transfer itself then verifies the copy, beside sending the other pages.
func (vm *VM) isAdoptable() bool {
	return vm.Standby.IsResident && (vm.Target.Host == vm.Standby.Holder || vm.Target.Host == 0 && !vm.Standby.IsHolderIneligible)
}

// getSetupTime returns how long a migration needs until its first page: a commit, a guest start and handshakes.
func (s *Snapshot) getSetupTime() time.Duration {
	roundTrip := time.Duration(0)
	for _, vm := range s.VMs {
		if measured := vm.Target.RoundTrip; measured > 0 && (roundTrip == 0 || measured < roundTrip) {
			roundTrip = measured
		}
	}
	return max(minSetupTime, setupRoundTripCount*roundTrip)
}

// getFreeRate returns what the transfers get at the guests' current rate.
func (s *Snapshot) getFreeRate() float64 {
	return max(s.Capacity-s.GuestRate, linksched.MinBulkFraction*s.Capacity, 1)
}

// getBestRate returns what the transfers get if the guests are slowed as far as possible.
func (s *Snapshot) getBestRate() float64 { return computeBestRate(s.Budget) }

func computeBestRate(budget linksched.Budget) float64 {
	return max(budget.PeakCapacity-budget.MinGuestRate, 1)
}

func (s *Snapshot) countVMs(isCounted func(*VM) bool) (count int) {
	for _, vm := range s.VMs {
		if isCounted(vm) {
			count++
		}
	}
	return count
}
