package supervisor

import (
	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/vmrecord"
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

// MigrationStatus describes one end of a migration.
type MigrationStatus struct {
	Epoch          ids.Epoch
	Source, Target vmrecord.Owner
	Phase          Phase
	// Rank is MigrationRequest.Rank on the source.
	Rank int
	// Held is true while a failpoint holds the migration.
	Held bool
	// Queued is true on a source that waits for DequeueMigration.
	Queued bool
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
	// Profile is set while PID is.
	Profile            memory.Profile
	Standby            standby.Status
	Incoming, Outgoing *MigrationStatus
}

func (i *instance) getStatus() InstanceStatus {
	i.mu.Lock()
	defer i.mu.Unlock()
	status := InstanceStatus{Key: i.key, Record: i.record, PID: i.pid, Running: i.state == stateRunning, Movable: i.isMovableLocked()}
	if i.pid != 0 {
		status.Profile = i.region.GetProfile()
	}
	if i.standbyCopy != nil {
		status.Standby = i.standbyCopy.GetStatus()
	}
	if incoming := i.incoming; incoming != nil {
		status.Incoming = &MigrationStatus{Epoch: i.key.Epoch, Source: incoming.source, Target: i.Local, Phase: incoming.phase}
		if incoming.receiver != nil {
			status.Incoming.Progress = incoming.receiver.GetProgress()
		}
	}
	if outgoing := i.outgoing; outgoing != nil {
		status.Outgoing = &MigrationStatus{Epoch: outgoing.epoch, Source: i.Local, Target: outgoing.Target, Phase: outgoing.phase, Rank: outgoing.Rank, Held: outgoing.held, Queued: outgoing.isQueued}
		if outgoing.sender != nil {
			status.Outgoing.Progress = outgoing.sender.GetProgress()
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
