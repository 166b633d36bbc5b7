package diskrecord

import (
	"fmt"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/multiraft"
	"evac/internal/format/version"
	"evac/internal/format/wire"
)

// Errors with which Apply rejects a command.
var (
	ErrStaleEpoch      = wire.NewError("disk.stale_epoch", "stale disk epoch")
	ErrVersionMismatch = wire.NewError("disk.version_mismatch", "disk record version mismatch")
	ErrDeleted         = wire.NewError("disk.deleted", "disk is deleted")
	ErrTooFewCopies    = wire.NewError("disk.too_few_copies", "too few disk copies would remain")
	ErrInvalidCommand  = wire.NewError("disk.invalid_command", "invalid disk command")
)

// Type is the record type of disk groups.
var Type = multiraft.RecordType[Record, Command]{Kind: ids.KindDisk, Apply: Apply}

// Operation selects the effect of a Command.
type Operation uint8

// The values are part of the disk and wire formats.
const (
	operationAttach Operation = iota + 2
	operationAddReplicas
	operationRemoveReplicas // Only logs of version 1 contain it.
	operationPromoteReplica
	operationClearFormerHosts
	operationSetLost
	operationMarkDeleted
	operationMoveRebuild // Only logs of version 1 contain it.
	operationRemoveIntactReplicas
	operationDiscardReplicas
	operationRelocateRebuild
	operationAdoptReplica
	operationDetach
	operationPromoteBackedReplica
	operationCommitCheckpoint
	operationAddPin
	operationRemovePin
	operationRequestRewrite
	operationSuspendCheckpoints
	operationGrow
	operationAttachUnlessLost
)

// The values are part of the disk and wire formats.
const (
	operationHoldCheckpoint Operation = iota + 100
	operationReservePin
	operationAdoptCheckpoint
	operationMovePin
	operationBlockCheckpoints
	operationUnblockCheckpoints
	operationPinHeldCheckpoint
)

// The values are part of the disk and wire formats.
const (
	operationReportAcknowledged Operation = 120
	operationApplyRecovery      Operation = 130
	operationSetForked          Operation = 131
)

// operationVersions holds the version that introduced each operation. No other can be proposed.
var operationVersions = map[Operation]version.Number{
	operationHoldCheckpoint: version.V3,
	operationReservePin:     version.V3,

	operationAdoptCheckpoint: version.V3,
	operationMovePin:         version.V4,

	operationBlockCheckpoints:   version.V4,
	operationUnblockCheckpoints: version.V4,
	operationPinHeldCheckpoint:  version.V5,

	operationApplyRecovery: version.V4,
	operationSetForked:     version.V4,

	operationAttach:           version.V1,
	operationAddReplicas:      version.V1,
	operationRemoveReplicas:   version.V1,
	operationPromoteReplica:   version.V1,
	operationClearFormerHosts: version.V1,
	operationSetLost:          version.V1,
	operationMarkDeleted:      version.V1,
	operationMoveRebuild:      version.V1,

	operationRemoveIntactReplicas: version.V2,
	operationDiscardReplicas:      version.V2,
	operationRelocateRebuild:      version.V2,
	operationAdoptReplica:         version.V2,
	operationDetach:               version.V2,
	operationPromoteBackedReplica: version.V2,
	operationCommitCheckpoint:     version.V2,
	operationAddPin:               version.V2,
	operationRemovePin:            version.V2,
	operationRequestRewrite:       version.V2,
	operationSuspendCheckpoints:   version.V2,
	operationGrow:                 version.V2,

	operationAttachUnlessLost:   version.V3,
	operationReportAcknowledged: version.V3,

	operationAttachWriter:     version.V4,
	operationSuspendWriter:    version.V4,
	operationOpenLog:          version.V4,
	operationSetLog:           version.V4,
	operationCloseLog:         version.V4,
	operationTrimEnds:         version.V4,
	operationDeleteReplicas:   version.V4,
	operationReportReplicas:   version.V4,
	operationReportLagging:    version.V4,
	operationRaiseCommitLimit: version.V4,
	operationAddAnswers:       version.V4,
	operationSetImporting:     version.V4,
	operationOrderReplicas:    version.V4,
	operationForgetReplica:    version.V4,
	operationConvertRecord:    version.V4,
	operationMoveUnconverted:  version.V4,
}

// GetVersion implements wire.Enum.
func (o Operation) GetVersion() version.Number { return operationVersions[o] }

// Command is a change to a Record. The functions of this package construct it.
type Command struct {
	Operation    Operation    `cbor:"1,keyasint" v1:"Operation"`
	Owner        ids.HostID   `cbor:"2,keyasint,omitempty" v1:"Owner"`
	Epoch        ids.Epoch    `cbor:"3,keyasint,omitempty" v1:"Epoch"`
	AttachID     uint64       `cbor:"4,keyasint,omitempty" v1:"AttachID"`
	AttachCount  uint64       `cbor:"5,keyasint,omitempty" v1:"AttachCount"`
	Expected     Version      `cbor:"6,keyasint" v1:"Expected"`
	Hosts        []ids.HostID `cbor:"7,keyasint,omitempty" v1:"Hosts"`
	Acknowledged Stamp        `cbor:"8,keyasint" v1:"Acknowledged"`
	Lost         bool         `cbor:"9,keyasint,omitempty" v1:"Lost"`
	Checkpoint   Checkpoint   `cbor:"10,keyasint,omitzero"`
	IsRewritten  bool         `cbor:"11,keyasint,omitempty"`
	PinID        string       `cbor:"12,keyasint,omitempty"`
	SizeBytes    int64        `cbor:"200,keyasint,omitempty"`
	// Recovery belongs to an ApplyRecovery, and IsForked to a SetForked.
	Recovery *RecoveryChange `cbor:"430,keyasint,omitempty"`
	IsForked bool            `cbor:"432,keyasint,omitempty"`
	// PinTime is the time of an AddPin on the proposer's clock.
	PinTime time.Time    `cbor:"410,keyasint,omitzero"`
	Log     LogArguments `cbor:"40,keyasint,omitzero"`
	// Conversion belongs to a ConvertRecord.
	Conversion *Conversion `cbor:"60,keyasint,omitempty"`
}

// AddReplicas adds a rebuilding replica on each of hosts.
func AddReplicas(expected Version, hosts ...ids.HostID) Command {
	return Command{Operation: operationAddReplicas, Expected: expected, Hosts: hosts}
}

// SetLost sets Record.Lost.
func SetLost(expected Version, lost bool) Command {
	return Command{Operation: operationSetLost, Expected: expected, Lost: lost}
}

// Grow raises Record.SizeBytes to sizeBytes, unless it is larger already.
func Grow(expected Version, sizeBytes int64) Command {
	return Command{Operation: operationGrow, Expected: expected, SizeBytes: sizeBytes}
}

// ReportAcknowledged is part of a forced recovery of the group. It raises Record.Acknowledged.
func ReportAcknowledged(acknowledged Stamp) Command {
	return Command{Operation: operationReportAcknowledged, Acknowledged: acknowledged}
}

// MarkDeleted sets Record.Deleted, after which every other command is rejected.
func MarkDeleted() Command { return Command{Operation: operationMarkDeleted} }

// Apply applies command to record, which is unchanged if the result is an error.
func Apply(record *Record, command Command) error {
	updated := *record
	updated.Replicas = slices.Clone(record.Replicas)
	updated.FormerHosts = slices.Clone(record.FormerHosts)
	applyCommand := updated.applyLegacyCommand
	if record.Log.IsEnabled {
		applyCommand = updated.applyLogCommand
	}
	if err := applyCommand(command); err != nil {
		return err
	}
	*record = updated
	return nil
}

func (r *Record) markDeleted() {
	if !r.Deleted {
		r.Deleted = true
		r.SetVersion++
	}
}

func (r *Record) setOwner(owner ids.HostID, epoch ids.Epoch) error {
	switch {
	case epoch > r.Epoch:
		r.Owner, r.Epoch, r.AttachCount, r.AttachID = owner, epoch, 0, 0
	case epoch < r.Epoch || owner != r.Owner:
		return fmt.Errorf("owner %s with epoch %d does not supersede owner %s with epoch %d: %w",
			owner, epoch, r.Owner, r.Epoch, ErrStaleEpoch)
	}
	return nil
}

func (r *Record) attachDevice(command Command) error {
	if err := r.setOwner(command.Owner, command.Epoch); err != nil {
		return err
	}
	switch {
	case command.AttachID == 0:
		return fmt.Errorf("attach ID is 0: %w", ErrInvalidCommand)
	case command.AttachID == r.AttachID:
		return nil
	case command.AttachCount != r.AttachCount:
		return fmt.Errorf("expected attach count %d, record has %d: %w", command.AttachCount, r.AttachCount, ErrVersionMismatch)
	case r.AttachCount >= MaxAttachCount:
		return fmt.Errorf("epoch %d has reached the limit of %d attachments: %w", r.Epoch, MaxAttachCount, ErrStaleEpoch)
	}
	r.AttachCount++
	r.AttachID, r.Detached = command.AttachID, false
	return nil
}

func (r *Record) addReplicas(hosts []ids.HostID) error {
	if count := len(r.Replicas) + len(hosts); count > MaxReplicaCount {
		return fmt.Errorf("replica count %d exceeds %d: %w", count, MaxReplicaCount, ErrInvalidCommand)
	}
	for _, host := range hosts {
		if host == 0 || r.HasReplica(host) {
			return fmt.Errorf("host %s is zero or already holds a replica: %w", host, ErrInvalidCommand)
		}
		r.Replicas = append(r.Replicas, Replica{Host: host, JoinVersion: r.SetVersion})
	}
	r.FormerHosts = slices.DeleteFunc(r.FormerHosts, r.HasReplica)
	return nil
}
