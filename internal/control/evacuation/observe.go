package evacuation

import (
	"cmp"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/hoststate"
	"evac/internal/control/supervisor"
	"evac/internal/memory/standby"
	"evac/internal/network/linksched"
)

// managedMigration is what the evacuator knows about a migration that it runs. Evacuator.mu guards it.
type managedMigration struct {
	assignment Assignment
	// isQueued is that of the request.
	isEarly, isQueued bool
	// startPacketCount is the guest's SentPacketCount at startTime.
	startTime        time.Time
	startPacketCount int64
	// reply is the target's latest, and roundTrip is a moving average of the time that replies take.
	reply     leaseReply
	roundTrip time.Duration
	transferMeasure
	// peakLoadBytes is the highest Offer.LoadBytes since starvedCount was zero.
	peakLoadBytes int64
	searchTimes   map[ActionKind]time.Time
	load          loadMeter
	// onwardHost holds the reservation of reserveOnwardRoom, or is zero.
	onwardHost ids.HostID
}

func (m *managedMigration) addReply(reply leaseReply, roundTrip time.Duration) {
	if reply.IsPaused || m.reply.IsPaused {
		// A transfer that waits for its grant shows nothing about the rate of its target.
		m.starvedCount, m.load = 0, loadMeter{}
	}
	if m.starvedCount == 0 {
		m.peakLoadBytes = 0
	}
	m.reply, m.roundTrip, m.peakLoadBytes = reply, (3*cmp.Or(m.roundTrip, roundTrip)+roundTrip)/4, max(m.peakLoadBytes, reply.Offer.LoadBytes)
}

// takeSnapshot leaves the fields unset that only the planning goroutine knows. revokedHosts are assumed to leave.
func (e *Evacuator) takeSnapshot(instances []supervisor.InstanceStatus, timeToDeadline time.Duration, revokedHosts ...ids.HostID) *Snapshot {
	s := &Snapshot{
		TimeToDeadline: timeToDeadline, TimeToGoal: computeTimeToGoal(timeToDeadline),
		LinkRate: e.Link.GetAverageRate(), Budget: e.Link.GetBudget(linksched.Egress), IsShortOfCPU: e.Link.IsShortOfCPU(),
	}
	s.IsSerial = timeToDeadline == noDeadline && hoststate.GetGossipedState(e.Placer.Members, e.Transport.GetHost()).Departure == hoststate.AdvisoryDrain
	var vms []*VM
	for _, instance := range instances {
		target := e.describeTarget(instance)
		if status := &instance.Standby; status.IsHolderIneligible && status.Holder == target.Host {
			// The renewal that found the holder full has counted the VM's own reservation, or preceded a preemption.
			status.LoadBytesPerSecond = status.LocalBytesPerSecond
		}
		vms = append(vms, &VM{
			InstanceStatus: instance, Target: target, IsUnplaced: e.isUnplaced(instance.Key), IsSearchPending: !e.reservations.hasSearched(instance.Key.VM),
			Save: e.Supervisor.GetSaveOption(instance.Key, append(e.listExcludedHolders(instance.Key), revokedHosts...)),
		})
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, vm := range vms {
		if e.describeSuspensionLocked(vm) {
			s.Suspending = append(s.Suspending, vm)
		} else {
			s.VMs = append(s.VMs, vm)
		}
	}
	if !e.deadline.IsZero() {
		s.TimeToGoal = min(s.TimeToGoal, time.Until(e.goalTime))
	}
	s.HasRefusedLoad, s.IsRevoked = len(e.loadRetryTimes) > 0, e.isRevoked
	for _, vm := range s.VMs {
		vm.Attempts, vm.Target.IsRefusingLoads = e.attempts[vm.Key], time.Now().Before(e.loadRetryTimes[vm.Target.Host])
		if holder := vm.CongestedHolder; holder != 0 && holder == vm.Standby.Holder && holder != vm.Target.Host {
			vm.Standby = standby.NewUnreliableStatus(holder)
		}
		m := e.migrations[vm.Key]
		if m == nil {
			continue
		}
		vm.IsManaged, vm.IsEarly = true, m.isEarly
		if m.isQueued && vm.Outgoing == nil {
			vm.Movable = false // It neither waits nor transfers until the supervisor has the request.
		}
		vm.PacketRate = float64(vm.SentPacketCount-m.startPacketCount) / max(time.Since(m.startTime), planInterval).Seconds()
		target := &vm.Target
		target.Delay, target.RoundTrip, target.IsDegraded, target.StarvedCount = m.reply.Offer.Delay, m.roundTrip, m.reply.IsDegraded, m.starvedCount
		target.LoadTime, target.WaitTime, target.IsLate = computeLinkTime(m.peakLoadBytes, target.Rate), m.reply.WaitTime, m.reply.IsLate
		target.UnsharedRate, target.CompetingBytes = float64(m.reply.Offer.UnsharedRate), m.reply.CompetingBytes
		target.Rate = cmp.Or(float64(m.reply.Offer.Rate), target.Rate, m.limitedRate)
		target.Rate = min(target.Rate, cmp.Or(m.limitedRate, target.Rate))
	}
	return s
}

// describeTarget returns what gossip and heartbeats show.
func (e *Evacuator) describeTarget(instance supervisor.InstanceStatus) (target Target) {
	if target.Owner, target.IsMakingRoom = e.reservations.getTarget(instance.Key.VM); instance.Outgoing != nil {
		target.Owner, target.IsMakingRoom = instance.Outgoing.Target, false
	}
	member, _ := e.Placer.Members.GetMember(target.Host)
	state := e.getHostState(target.Host)
	target.Rate, target.TimeToDeadline, target.Slack = linksched.ComputeCapacity(member.LinkBytesPerSecond), noDeadline, noDeadline
	// Placement admits a host with an advisory drain as a degraded one.
	if target.IsLeaving = state.WillEnd(); state.HasDeadline() {
		target.TimeToDeadline = time.Until(state.Deadline)
		// The target's own VMs are not known here, so assume that it is full of them.
		target.Slack = target.TimeToDeadline - EstimateDuration(int64(linksched.EstimateWireBytes(int(member.MemoryBytes))), target.Rate)
	}
	return target
}

// measureLink completes snapshot, and updates the measures for the next one.
func (e *Evacuator) measureLink(snapshot *Snapshot) {
	e.mu.Lock()
	defer e.mu.Unlock()
	current := meterReading{
		time: time.Now(), capacity: linksched.ComputeCapacity(min(snapshot.LinkRate, e.Link.GetRate())),
		competingBytes: e.Link.SumSentBytes(linksched.ClassMigration - 1), migrationBytes: e.Link.GetSentBytes(linksched.ClassMigration),
	}
	setupTime, isStarting := snapshot.getSetupTime(), false
	var backloggedTarget ids.HostID
	for _, vm := range snapshot.VMs {
		if !vm.isTransferring() {
			continue
		}
		outgoing := vm.Outgoing
		isStarting = isStarting || outgoing == nil || outgoing.SentBytes == 0 && !outgoing.IsReclaiming
		// An arriving VM may be limited by its page source, and a remote load shares the target's link.
		if outgoing == nil || !outgoing.IsBacklogged || outgoing.IsReclaiming || vm.Incoming != nil || vm.getRemoteLoadBytes() > 0 {
			continue
		}
		if backloggedTarget = cmp.Or(backloggedTarget, vm.Target.Host); backloggedTarget != vm.Target.Host {
			current.hasSeveralTargets = true
		}
		if m := e.migrations[vm.Key]; m != nil && outgoing.Rank == 1 {
			current.lead, current.leadBytes = &m.transferMeasure, getSentWireBytes(outgoing)
		}
	}
	// A migration that an operator has requested outranks all others.
	if snapshot.countVMs(func(vm *VM) bool { return vm.isTransferring() && !vm.IsManaged }) > 0 {
		current.lead = nil
	}
	if snapshot.countVMs((*VM).isTransferring) == 0 || isStarting && time.Since(e.lastStartTime) < safetyFactor*setupTime {
		e.meter.restartSample()
	}
	e.meter.addReading(current, setupTime)
	snapshot.IdleFraction, snapshot.UnderusedRate, snapshot.TimeSinceLoad = e.meter.idleFraction, e.meter.underusedRate, time.Since(e.lastLoadTime)
	for _, vm := range snapshot.VMs {
		if m := e.migrations[vm.Key]; m != nil {
			m.measureLoad(vm, snapshot)
		}
	}
}

// measureLoad sets vm.Target.ReceivedRate and LoadDuration. A transfer sends what its holder does not supply, so with an underused
// local link the two together show what the target receives.
func (m *managedMigration) measureLoad(vm *VM, snapshot *Snapshot) {
	loadBytes := vm.getRemoteLoadBytes()
	if vm.Outgoing == nil || vm.Outgoing.Phase != supervisor.PhasePrecopy || vm.isQueued() || snapshot.IdleFraction < 1-sufficientFraction {
		m.load = loadMeter{}
		return
	}
	// A holder supplies its pages in bursts, so the sample is longer than all those that show a starved transfer.
	m.load.addReading(time.Now(), getSentWireBytes(vm.Outgoing), loadBytes, safetyFactor*safetyFactor*snapshot.getSetupTime())
	if vm.Target.ReceivedRate = m.load.rate; m.load.rate > 0 && loadBytes > 0 {
		// Loads share the link evenly, so this one gains the shares of those that end before it.
		remainingBytes, others := vm.estimateReceivedBytes(snapshot.LinkRate), m.reply.Offer
		vm.Target.LoadDuration = min(computeLinkTime(remainingBytes, m.load.rate), computeLinkTime(remainingBytes+others.LoadBytes, m.load.rate*float64(1+others.LoadCount)))
	}
}

func (e *Evacuator) getHostState(host ids.HostID) hoststate.State {
	return hoststate.View{Members: e.Placer.Members, Liveness: e.Liveness}.GetState(host)
}
