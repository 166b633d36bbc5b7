package diskrecord

import (
	"fmt"
	"slices"

	"evac/internal/base/ids"
)

// Recovery describes the latest forced recovery of a disk. It is zero if version 4 or later has made none.
type Recovery struct {
	// Epoch exceeds that of every write before the recovery, and precedes that of every write after it.
	Epoch ids.Epoch `cbor:"1,keyasint,omitempty"`
	// End is the last write that the recovery has kept.
	End Stamp `cbor:"2,keyasint,omitzero"`
}

// RecoveryChange is the effect of one forced recovery on a record.
type RecoveryChange struct {
	Epoch ids.Epoch `cbor:"1,keyasint,omitempty"`
	// Acknowledged is the last write of the recovered disk, or of an undecided one a write that it must have.
	Acknowledged Stamp    `cbor:"2,keyasint,omitzero"`
	SizeBytes    int64    `cbor:"3,keyasint,omitempty"`
	DroppedPins  []string `cbor:"4,keyasint,omitempty"`
	// FirstVersion suspends the checkpoints. The next one has at least this version.
	FirstVersion uint64 `cbor:"5,keyasint,omitempty"`
	// Checkpoint, unless it is zero, is a stored one that becomes the latest, so that it can supply blocks.
	Checkpoint Checkpoint `cbor:"6,keyasint,omitzero"`
	// RestoredPins are added, each in place of a pin with its ID and an earlier version.
	RestoredPins []Pin `cbor:"520,keyasint,omitempty"`
	// Surveyed, unless it is nil, is the latest record that any host knew. It first replaces an earlier one of its branch.
	Surveyed *Record `cbor:"521,keyasint,omitempty"`
	// Log gives the record a closed log that ends at Acknowledged.
	Log *LogRecovery `cbor:"8,keyasint,omitempty"`
}

// WasRecovered reports whether the disk may have had a forced recovery, and so may have forked copies.
func (r Record) WasRecovered() bool { return r.Recovery.Epoch > 0 || r.Checkpoints.FirstVersion > 0 }

// ApplyRecovery has no effect on a deleted disk, or one whose latest recovery has reached change.Epoch. It is
// rejected with ErrStaleEpoch once a writer has attached after that epoch.
func ApplyRecovery(change RecoveryChange) Command {
	return Command{Operation: operationApplyRecovery, Recovery: &change}
}

// SetForked adds host to Record.ForkedHosts, or removes it.
func SetForked(expected Version, host ids.HostID, isForked bool) Command {
	return Command{Operation: operationSetForked, Expected: expected, Hosts: []ids.HostID{host}, IsForked: isForked}
}

func (r *Record) applyRecovery(change *RecoveryChange) error {
	switch {
	case change == nil, change.Log == nil, change.FirstVersion == 0:
		return fmt.Errorf("the recovery %+v is incomplete: %w", change, ErrInvalidCommand)
	case r.Deleted, r.isRecoveryApplied(*change):
		return nil
	case change.Log.Expected != Version{} && change.Log.Expected != r.GetVersion():
		return fmt.Errorf("expected version %s, record has %s: %w", change.Log.Expected, r.GetVersion(), ErrVersionMismatch)
	}
	// Independent recoveries allocate the same epochs, so versions are comparable only within a branch.
	if change.Surveyed != nil && change.Surveyed.GetLogBranchID() == r.GetLogBranchID() {
		r.adoptLaterRecord(*change.Surveyed)
	}
	c := &r.Checkpoints
	r.Recovery, r.SizeBytes = Recovery{Epoch: change.Epoch}, max(r.SizeBytes, change.SizeBytes)
	r.SetVersion++
	c.Revision++
	c.Pins = slices.DeleteFunc(slices.Clone(c.Pins), func(pin Pin) bool { return slices.Contains(change.DroppedPins, pin.ID) })
	c.restorePins(change.RestoredPins)
	if r.Log.IsEnabled && !c.IsSuspended() {
		c.ProvenVersion = c.Latest.Version // An undecided history still descends from it.
	}
	c.suspendCheckpoints(change.FirstVersion)
	return r.applyLogRecovery(*change)
}

// adoptLaterRecord takes another state of the disk's record, which a replica may have read from voters that are now lost.
func (r *Record) adoptLaterRecord(other Record) {
	if other.IsLaterThan(*r) {
		*r, other = other, *r
	}
	if other.GetVersion() == r.GetVersion() && r.Log.CommitLimit.IsBefore(other.Log.CommitLimit) {
		r.Log.CommitLimit = other.Log.CommitLimit
	}
}

// restorePins modifies c.Pins in place.
func (c *Checkpoints) restorePins(restored []Pin) {
	for _, pin := range restored {
		if existing, exists := c.GetPin(pin.ID); !exists || existing.Version < pin.Checkpoint.Version {
			c.Pins = append(slices.DeleteFunc(c.Pins, func(other Pin) bool { return other.ID == pin.ID }), pin)
		}
	}
}

func (c *Checkpoints) suspendCheckpoints(firstVersion uint64) {
	c.FirstVersion, c.NeedsRewrite = max(c.GetNextVersion()+recoveryVersionGap, firstVersion), true
	c.Revision += recoveryVersionGap
}

func (r *Record) setForked(hosts []ids.HostID, isForked bool) error {
	if len(hosts) != 1 || isForked && r.HasReplica(hosts[0]) {
		return fmt.Errorf("hosts %v are not one host outside the replica set: %w", hosts, ErrInvalidCommand)
	}
	isNamed := func(host ids.HostID) bool { return host == hosts[0] }
	r.ForkedHosts = slices.DeleteFunc(slices.Clone(r.ForkedHosts), isNamed)
	if isForked {
		// A host that drops out of the list reports its copy again.
		r.ForkedHosts = append(r.ForkedHosts[max(0, len(r.ForkedHosts)+1-MaxReplicaCount):], hosts[0])
		r.FormerHosts = slices.DeleteFunc(r.FormerHosts, isNamed)
	}
	return nil
}
