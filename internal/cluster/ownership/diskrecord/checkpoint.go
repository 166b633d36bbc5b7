package diskrecord

import (
	"fmt"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/format/wire"
)

// Limits of the pins of one disk.
const (
	MaxPinCount    = 512
	MaxPinIDLength = 160
)

// intactPinID keeps the last checkpoint without a corrupt block or a partial import, from which a lost cluster is restored.
const intactPinID = "last-intact"

// recoveryVersionGap exceeds the checkpoints that a forced recovery can have lost.
const recoveryVersionGap = 1 << 32

// OriginStamp is the stamp of the blocks that a clone inherits. It precedes every batch of a device.
var OriginStamp = Stamp{Sequence: 1}

// Errors with which Apply rejects a command about checkpoints.
var (
	ErrStaleCheckpoint   = wire.NewError("disk.stale_checkpoint", "checkpoint does not succeed the latest one")
	ErrNoCheckpoint      = wire.NewError("disk.no_checkpoint", "disk has no usable checkpoint")
	ErrCorruptCheckpoint = wire.NewError("disk.corrupt_checkpoint", "a block of the disk is corrupt on every replica until the guest overwrites it")
	ErrPartialCheckpoint = wire.NewError("disk.partial_checkpoint", "an import into the disk is unfinished")
	ErrTooManyPins       = wire.NewError("disk.too_many_pins", "disk has too many pinned checkpoints")
)

// Checkpoint names the disk as of one batch in the object store.
type Checkpoint struct {
	// Version increases with every checkpoint of the disk. It is zero if there is none.
	Version uint64 `cbor:"1,keyasint,omitempty"`
	// Stamp is that of the last batch that wrote a block.
	Stamp Stamp `cbor:"2,keyasint,omitzero"`
	// Manifest is the name of the object that lists the others.
	Manifest string `cbor:"3,keyasint,omitempty"`
	// Time is the uploader's time at which the disk had this content.
	Time time.Time `cbor:"4,keyasint,omitzero"`
	// StoredBytes is the size of the objects that Manifest lists.
	StoredBytes int64 `cbor:"5,keyasint,omitempty"`
	// IsCloned reports that some of them belong to the checkpoint from which the disk was cloned.
	IsCloned bool `cbor:"6,keyasint,omitempty"`
	// HasCorruptBlocks reports blocks that every replica had lost. Such a checkpoint backs replicas, but cannot be pinned.
	HasCorruptBlocks bool `cbor:"7,keyasint,omitempty"`
	// IsImporting reports that the disk may have had only a part of an import. Such a checkpoint cannot be pinned either.
	IsImporting bool `cbor:"8,keyasint,omitempty"`
}

// Pin keeps the objects of a checkpoint.
type Pin struct {
	ID         string     `cbor:"1,keyasint"`
	Checkpoint Checkpoint `cbor:"2,keyasint"`
	// ExpiryTime is set by HoldCheckpoint, and ReservedEpoch by ReservePin.
	ExpiryTime    time.Time `cbor:"3,keyasint,omitzero"`
	ReservedEpoch ids.Epoch `cbor:"4,keyasint,omitempty"`
	// CreateTime is the Command.PinTime of the AddPin that has added the pin.
	CreateTime time.Time `cbor:"410,keyasint,omitzero"`
}

// Checkpoints is the part of a Record that describes the object store. Its changes leave SetVersion alone.
//
// An object is written for one version, and only Latest can be pinned or extended. An object of a version up to
// that of Latest which neither Latest nor a pin lists is therefore never listed again: the command that
// dropped it has committed its deletion.
type Checkpoints struct {
	// Revision counts the changes of the other fields.
	Revision uint64     `cbor:"1,keyasint,omitempty"`
	Latest   Checkpoint `cbor:"2,keyasint,omitzero"`
	Pins     []Pin      `cbor:"3,keyasint,omitempty"`
	// FirstVersion is the first version since the last forced recovery. Earlier objects may be missing, or
	// belong to a lost pin, so they are neither extended nor deleted.
	FirstVersion uint64 `cbor:"4,keyasint,omitempty"`
	// NeedsRewrite reports that an object of Latest may be missing or damaged.
	NeedsRewrite bool `cbor:"5,keyasint,omitempty"`
	// ProvenVersion is that of a checkpoint which the last forced recovery has found to be in the disk's history.
	ProvenVersion uint64 `cbor:"30,keyasint,omitempty"`
	// BlockEpoch and UnblockEpoch are the highest epochs of the VM with and without a blocked recovery that were reported.
	BlockEpoch   ids.Epoch `cbor:"440,keyasint,omitempty"`
	UnblockEpoch ids.Epoch `cbor:"441,keyasint,omitempty"`
}

// GetNextVersion returns the only version that CommitCheckpoint accepts.
func (c Checkpoints) GetNextVersion() uint64 { return max(c.Latest.Version+1, c.FirstVersion) }

// IsSuspended reports that no checkpoint has been committed since a forced recovery.
func (c Checkpoints) IsSuspended() bool { return c.Latest.Version < c.FirstVersion }

// GetUsableStamp returns the stamp up to which Latest has every write, or zero while it may belong to another history.
func (c Checkpoints) GetUsableStamp() Stamp {
	if c.IsSuspended() && c.Latest.Version != c.ProvenVersion {
		return Stamp{}
	}
	return c.Latest.Stamp
}

// CanReplaceWritesThrough reports whether Latest has every write up to stamp, which is not zero, and is not known to have lost one.
func (c Checkpoints) CanReplaceWritesThrough(stamp Stamp) bool {
	return !stamp.IsZero() && !c.GetUsableStamp().IsBefore(stamp) && !c.NeedsRewrite && !c.Latest.HasCorruptBlocks
}

// GetPin returns the checkpoint that the pin id keeps.
func (c Checkpoints) GetPin(id string) (Checkpoint, bool) {
	if index := slices.IndexFunc(c.Pins, func(pin Pin) bool { return pin.ID == id }); index >= 0 {
		return c.Pins[index].Checkpoint, true
	}
	return Checkpoint{}, false
}

// IsBacked reports that the complete replica may lack blocks which a checkpoint holds.
func (r Replica) IsBacked() bool { return !r.Backing.IsZero() }

// ListFullHosts returns the hosts of the complete replicas that need no checkpoint.
func (r Record) ListFullHosts() (hosts []ids.HostID) {
	for _, replica := range r.Replicas {
		if replica.Complete && !replica.IsBacked() {
			hosts = append(hosts, replica.Host)
		}
	}
	return hosts
}

// IsLaterThan orders the committed states of one record, also by the changes that leave its Version alone.
func (r Record) IsLaterThan(other Record) bool {
	order := r.GetVersion().Compare(other.GetVersion())
	return order > 0 || order == 0 && r.Checkpoints.Revision > other.Checkpoints.Revision
}

// CommitCheckpoint makes checkpoint the latest one. Its objects are stored, and its batch has reached every
// recorded replica. It is rejected with ErrStaleCheckpoint unless it has the next version, and uploader is
// still a complete replica. isRewritten reports that it shares no object with an earlier checkpoint.
func CommitCheckpoint(uploader Replica, checkpoint Checkpoint, isRewritten bool) Command {
	return Command{
		Operation: operationCommitCheckpoint, Hosts: []ids.HostID{uploader.Host}, Expected: Version{SetVersion: uploader.JoinVersion},
		Checkpoint: checkpoint, IsRewritten: isRewritten,
	}
}

// AddPin pins the latest checkpoint, unless the pin id exists. It is rejected with ErrNoCheckpoint if that
// checkpoint precedes minVersion or needs a rewrite.
func AddPin(id string, minVersion uint64) Command {
	return Command{Operation: operationAddPin, PinID: id, Checkpoint: Checkpoint{Version: minVersion}}
}

// RemovePin removes the pin id if it exists.
func RemovePin(id string) Command { return Command{Operation: operationRemovePin, PinID: id} }

// RemovePinOfVersion is RemovePin unless the pin keeps another version than the given one. vmEpoch is the last
// epoch of a VM record that has no unfinished import of the pin; see ReservePin.
func RemovePinOfVersion(id string, version uint64, vmEpoch ids.Epoch) Command {
	return Command{Operation: operationRemovePin, PinID: id, Checkpoint: Checkpoint{Version: version}, Epoch: vmEpoch}
}

// RequestRewrite reports a missing or damaged object of the checkpoint of the given version. It is rejected with
// ErrStaleCheckpoint unless that is the latest one, because the object may have been collected.
func RequestRewrite(version uint64) Command {
	return Command{Operation: operationRequestRewrite, Checkpoint: Checkpoint{Version: version}}
}

// SuspendCheckpoints is part of a forced recovery of the group at recoveryTime, which keeps the versions after
// two recoveries from one state apart.
func SuspendCheckpoints(recoveryTime time.Time) Command {
	return Command{Operation: operationSuspendCheckpoints, Checkpoint: Checkpoint{Version: uint64(max(recoveryTime.UnixNano(), 0))}}
}

// adoptCheckpoint makes a stored checkpoint the latest unless the record knows of a later one, so that no older replica is trusted.
func (r *Record) adoptCheckpoint(checkpoint Checkpoint, sizeBytes int64) {
	c := &r.Checkpoints
	if r.Deleted || checkpoint.Version <= c.Latest.Version || !c.Latest.Stamp.IsBefore(checkpoint.Stamp) {
		return
	}
	c.Latest, c.FirstVersion, c.NeedsRewrite = checkpoint, max(c.FirstVersion, checkpoint.Version+recoveryVersionGap), true
	c.Revision++
	r.SizeBytes = max(r.SizeBytes, sizeBytes)
	if r.Acknowledged.IsBefore(checkpoint.Stamp) {
		r.Acknowledged, r.Detached = checkpoint.Stamp, false
	}
	if r.Epoch < checkpoint.Stamp.Epoch {
		_ = r.setOwner(0, checkpoint.Stamp.Epoch) // A higher epoch is never rejected.
	}
}

func (o Operation) isAboutCheckpoints() bool {
	return o >= operationCommitCheckpoint && o <= operationSuspendCheckpoints ||
		slices.Contains([]Operation{operationHoldCheckpoint, operationReservePin, operationMovePin, operationBlockCheckpoints, operationUnblockCheckpoints, operationPinHeldCheckpoint}, o)
}

func (r *Record) applyCheckpointCommand(command Command) error {
	c, checkpoint := &r.Checkpoints, command.Checkpoint
	c.Revision++
	switch command.Operation {
	case operationCommitCheckpoint:
		return r.commitCheckpoint(command)
	case operationAddPin:
		return c.addPin(command.PinID, checkpoint.Version, MaxPinCount, command.PinTime)
	case operationRemovePin:
		return c.removePin(command.PinID, checkpoint.Version, command.Epoch)
	case operationHoldCheckpoint:
		return c.holdCheckpoint(command.PinID, checkpoint.Version, checkpoint.Time)
	case operationPinHeldCheckpoint:
		return c.pinHeldCheckpoint(command.PinID, checkpoint.Version, command.PinTime)
	case operationReservePin:
		return c.reservePin(command.PinID, checkpoint.Version, command.Epoch)
	case operationMovePin:
		return c.movePinToLatest(command.PinID, checkpoint.Version)
	case operationBlockCheckpoints:
		c.BlockEpoch = max(c.BlockEpoch, command.Epoch)
	case operationUnblockCheckpoints:
		c.UnblockEpoch = max(c.UnblockEpoch, command.Epoch)
	case operationRequestRewrite:
		if checkpoint.Version != c.Latest.Version {
			return fmt.Errorf("version %d is not the latest, %d: %w", checkpoint.Version, c.Latest.Version, ErrStaleCheckpoint)
		}
		c.NeedsRewrite = true
	default:
		c.suspendCheckpoints(checkpoint.Version)
	}
	return nil
}

func (r *Record) commitCheckpoint(command Command) error {
	c, checkpoint := &r.Checkpoints, command.Checkpoint
	if len(command.Hosts) != 1 || checkpoint.Manifest == "" {
		return fmt.Errorf("checkpoint has the uploaders %v and the manifest %q: %w", command.Hosts, checkpoint.Manifest, ErrInvalidCommand)
	}
	// With a log, any listed replica may upload what its coverage proves.
	switch uploader, isListed := r.GetReplica(command.Hosts[0]); {
	case checkpoint.Manifest == c.Latest.Manifest:
		return nil
	case r.AreCheckpointsBlocked():
		return ErrCheckpointsBlocked
	case checkpoint.Version != c.GetNextVersion() || checkpoint.Stamp.IsBefore(c.Latest.Stamp) || c.IsSuspended() && !command.IsRewritten:
		return fmt.Errorf("version %d at %s, expected version %d at %s or later: %w",
			checkpoint.Version, checkpoint.Stamp, c.GetNextVersion(), c.Latest.Stamp, ErrStaleCheckpoint)
	case !isListed, uploader.JoinVersion != command.Expected.SetVersion, !uploader.Complete && !r.Log.IsEnabled:
		return fmt.Errorf("uploader %s has left the replica set: %w", command.Hosts[0], ErrStaleCheckpoint)
	}
	// A replica that lacks the batch has been rolled back, and the checkpoint could not supply its absent blocks.
	r.raiseAcknowledged(checkpoint.Stamp)
	if checkpoint.IsImporting {
		_ = c.addPin(intactPinID, 0, MaxPinCount+1, time.Time{}) // No snapshot is added before the pin is removed again.
	} else if checkpoint.HasCorruptBlocks {
		_ = c.addPin(intactPinID, 0, MaxPinCount, time.Time{}) // It fails only if there is no such checkpoint, or many snapshots stand for it.
	} else {
		c.Pins = slices.DeleteFunc(slices.Clone(c.Pins), func(pin Pin) bool { return pin.ID == intactPinID })
	}
	c.Latest, c.NeedsRewrite = checkpoint, c.NeedsRewrite && !command.IsRewritten
	return nil
}

func (c *Checkpoints) addPin(id string, minVersion uint64, maxPinCount int, createTime time.Time) error {
	var sourceErr error
	if c.Latest.Version < max(minVersion, 1) || c.NeedsRewrite {
		sourceErr = fmt.Errorf("version %d precedes %d or needs a rewrite: %w", c.Latest.Version, minVersion, ErrNoCheckpoint)
	}
	return c.appendPin(Pin{ID: id, Checkpoint: c.Latest, CreateTime: createTime}, sourceErr, maxPinCount)
}

// appendPin does nothing if the ID of pin exists. sourceErr is the reason why its checkpoint is unusable, or nil.
func (c *Checkpoints) appendPin(pin Pin, sourceErr error, maxPinCount int) error {
	switch _, exists := c.GetPin(pin.ID); {
	case exists:
		return nil
	case pin.ID == "" || len(pin.ID) > MaxPinIDLength:
		return fmt.Errorf("pin ID has %d bytes, expected 1 to %d: %w", len(pin.ID), MaxPinIDLength, ErrInvalidCommand)
	case sourceErr != nil:
		return sourceErr
	case pin.Checkpoint.HasCorruptBlocks:
		return ErrCorruptCheckpoint
	case pin.Checkpoint.IsImporting:
		return ErrPartialCheckpoint
	case len(c.Pins)-c.countHolds() >= maxPinCount:
		return fmt.Errorf("the limit is %d: %w", maxPinCount, ErrTooManyPins)
	}
	c.Pins = append(slices.Clip(c.Pins), pin)
	return nil
}
