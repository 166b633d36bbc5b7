package supervisor

import (
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/lifecycle"
	"evac/internal/memory"
	"evac/internal/memory/migration"
	"evac/internal/memory/standby"
)

// Phase is the progress of a migration. The values equal those of the API's MigrationPhase.
type Phase uint8

// The phases in order. Post-copy is optional.
const (
	PhasePreparing Phase = iota + 1
	PhasePrecopy
	PhaseCutover
	PhasePostcopy
	PhaseForwarding
)

func getIncomingPhase(state lifecycle.State) Phase {
	switch incoming := state.Incoming; {
	case incoming.Step == lifecycle.IncomingStarting:
		return PhasePreparing
	case incoming.Step == lifecycle.IncomingReceiving:
		return PhasePrecopy
	case incoming.IsPostcopy && state.Guest == lifecycle.GuestRunning:
		return PhasePostcopy
	}
	return PhaseCutover
}

func (o *outgoingMigration) getPhaseLocked() Phase {
	switch state := o.state; {
	case o.sender == nil:
		return PhasePreparing
	case state.Guest == lifecycle.GuestRunning:
		return PhasePrecopy
	case state.Guest == lifecycle.GuestParked && (!state.Outgoing.IsConfirmed || state.Outgoing.IsPostcopy):
		return PhaseCutover
	case state.Outgoing.Step == lifecycle.OutgoingPostcopy:
		return PhasePostcopy
	}
	return PhaseForwarding
}

// MigrationStatus describes one end of a migration.
type MigrationStatus struct {
	Epoch          ids.Epoch
	Source, Target vmrecord.Owner
	Phase          Phase
	// Rank is the current rank on the source.
	Rank int
	// Held is true while a failpoint holds the migration.
	Held bool
	// Queued is true on a source that waits for DequeueMigration.
	Queued bool
	// IsSuspension is set if Target only stores the guest.
	IsSuspension bool `cbor:"500,keyasint,omitempty"`
	migration.Progress
}

// InstanceStatus is a snapshot of an instance.
type InstanceStatus struct {
	Key migration.Key
	// Record is the latest record that the instance has seen.
	Record vmrecord.Record
	// PID is zero before the guest process starts and after it ends.
	PID     int
	Running bool
	// Movable is true if the guest runs and is not leaving. Incoming may still be in post-copy.
	Movable bool
	// IsShuttingDown is set for restartShutdownTime after ShutDownForRestart.
	IsShuttingDown bool
	HasPowerButton bool
	// IsSuspensionExpected is set while the guest is being suspended, or the plan would suspend it.
	IsSuspensionExpected bool
	// Interference says how a migration is slowing or stopping the guest, and is empty if none is.
	// LastInterferenceTime is when one last did. A guest's silence until then is not its own failure.
	Interference         lifecycle.Interference
	LastInterferenceTime time.Time
	// SentPacketCount counts from the start of the instance.
	SentPacketCount int64
	// PacketBytes estimates the wire bytes of the guest's packets in both directions, since the start of the instance.
	PacketBytes                    int64
	HasProbePassed, HasProbeFailed bool
	// BootFailure says why the guest counts as not booted, and UnpassedProbe which probe is overdue. Each may be empty.
	BootFailure, UnpassedProbe string
	// HasBooted is false until the driver has confirmed the boot on this host.
	HasBooted bool
	// Profile is set while PID is.
	Profile            memory.Profile
	Standby            standby.Status
	Incoming, Outgoing *MigrationStatus
	// OutgoingDeadline is the deadline that Outgoing observes, or zero.
	OutgoingDeadline time.Time
}

func (i *instance) getStatus() InstanceStatus {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.updateLinkLimitLocked()
	status := InstanceStatus{
		Key: i.key, Record: i.record, Running: i.state.Guest == lifecycle.GuestRunning, Movable: i.isMovableLocked(),
		Interference: i.state.GetInterference(), LastInterferenceTime: i.interferenceTime, SentPacketCount: i.activity.own[CounterSentPackets].Load(),
	}
	status.IsShuttingDown, status.HasProbeFailed = i.isShuttingDownForRestartLocked(), i.hasProbeFailed.Load()
	status.HasBooted, status.IsSuspensionExpected = i.hasBooted.Load(), i.isSuspensionExpectedLocked()
	status.HasPowerButton, status.PacketBytes = i.powerButton != nil, i.packetBytes.Load()
	if passed, probe := i.passedProbe.Load(), i.record.Spec.Probe; passed != nil {
		status.HasProbePassed = passed.Port == probe.Port && passed.HTTPPath == probe.HTTPPath
	}
	if failure := i.bootFailure.Load(); failure != nil {
		status.BootFailure = *failure
	}
	if status.HasProbeFailed && i.startedProbeHash.Load() == 0 {
		status.UnpassedProbe = describeUnpassedProbe(i.record, time.Now())
	}
	if status.Interference != "" {
		status.LastInterferenceTime = time.Now()
	}
	if i.pid != 0 && i.state.Guest != lifecycle.GuestEnded {
		status.PID, status.Profile = i.pid, i.getProfile()
	}
	if i.standbyCopy != nil {
		status.Standby = i.standbyCopy.GetStatus()
	}
	if incoming := i.incoming; i.state.Incoming.Step != "" {
		status.Incoming = &MigrationStatus{Epoch: i.key.Epoch, Source: incoming.source, Target: i.Local, Phase: getIncomingPhase(i.state)}
		if incoming.receiver != nil {
			status.Incoming.Progress = incoming.receiver.GetProgress()
		}
	}
	if o := i.getOutgoingLocked(); o != nil {
		status.OutgoingDeadline = o.options.Deadline
		status.Outgoing = &MigrationStatus{
			Epoch: o.targetKey.Epoch, Source: i.Local, Target: o.request.Target, Phase: o.getPhaseLocked(),
			Rank: o.options.Rank, Held: o.isHeld, Queued: i.state.Outgoing.IsQueued, IsSuspension: o.isSuspension(),
		}
		if o.sender != nil {
			status.Outgoing.Progress = o.sender.GetProgress()
		}
	}
	return status
}

// GetInstanceStatus returns a snapshot of one instance.
func (s *Supervisor) GetInstanceStatus(key migration.Key) (InstanceStatus, error) {
	found, err := s.getInstance(key)
	if err != nil {
		return InstanceStatus{}, err
	}
	return found.getStatus(), nil
}
