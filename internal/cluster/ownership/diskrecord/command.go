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
	// Recovery belongs to an ApplyRecovery, IsBacked to an AdoptReplica, and IsForked to a SetForked.
	Recovery *RecoveryChange `cbor:"430,keyasint,omitempty"`
	IsBacked bool            `cbor:"431,keyasint,omitempty"`
	IsForked bool            `cbor:"432,keyasint,omitempty"`
	// PinTime is the time of an AddPin on the proposer's clock.
	PinTime time.Time    `cbor:"410,keyasint,omitzero"`
	Log     LogArguments `cbor:"40,keyasint,omitzero"`
	// Conversion belongs to a ConvertRecord.
	Conversion *Conversion `cbor:"60,keyasint,omitempty"`
}

// Attach records the owner of epoch and registers the device attachID as the only writer. It is
// rejected with ErrStaleEpoch if the record has a higher epoch, or the same epoch with another owner,
// and with ErrVersionMismatch unless epoch has had attachCount attachments.
func Attach(owner ids.HostID, epoch ids.Epoch, attachID, attachCount uint64) Command {
	return Command{Operation: operationAttach, Owner: owner, Epoch: epoch, AttachID: attachID, AttachCount: attachCount}
}

// KeepFinalStamp makes a result of Attach fail with ErrVersionMismatch while Record.Lost and Record.Detached are set.
func (c Command) KeepFinalStamp() Command {
	c.Operation = operationAttachUnlessLost
	return c
}

// AddReplicas adds a rebuilding replica on each of hosts.
func AddReplicas(expected Version, hosts ...ids.HostID) Command {
	return Command{Operation: operationAddReplicas, Expected: expected, Hosts: hosts}
}

// RemoveReplicas removes the replicas on hosts, which may be intact, and raises Record.Acknowledged
// to acknowledged. It is rejected with ErrTooFewCopies if it would lower Record.CountCopies below
// MinCopyCount. Only the writer may remove the second-last complete replica, because acknowledged
// becomes Replica.TailBase.
func RemoveReplicas(expected Version, acknowledged Stamp, hosts ...ids.HostID) Command {
	return Command{Operation: operationRemoveIntactReplicas, Expected: expected, Acknowledged: acknowledged, Hosts: hosts}
}

// DiscardReplicas is RemoveReplicas for hosts that have reported a missing or diverged replica, which
// is no copy. It is rejected with ErrInvalidCommand if no complete replica would remain.
func DiscardReplicas(expected Version, acknowledged Stamp, hosts ...ids.HostID) Command {
	return Command{Operation: operationDiscardReplicas, Expected: expected, Acknowledged: acknowledged, Hosts: hosts}
}

// AdoptReplica records the existing files on host as a complete replica. If isBacked is set, it needs the latest checkpoint.
func AdoptReplica(expected Version, host ids.HostID, isBacked bool) Command {
	return Command{Operation: operationAdoptReplica, Expected: expected, Hosts: []ids.HostID{host}, IsBacked: isBacked}
}

// Detach records that the latest device has stopped after it acknowledged the given batch.
func Detach(expected Version, acknowledged Stamp) Command {
	return Command{Operation: operationDetach, Expected: expected, Acknowledged: acknowledged}
}

// MoveRebuild gives the position of the rebuilding replica on from to a new one on to. If to has a
// later rebuilding replica already, that one is put before the one on from, which stays.
func MoveRebuild(expected Version, from, to ids.HostID) Command {
	return Command{Operation: operationRelocateRebuild, Expected: expected, Hosts: []ids.HostID{from, to}}
}

// PromoteReplica marks the replica on host as complete and full.
func PromoteReplica(expected Version, host ids.HostID) Command {
	return Command{Operation: operationPromoteReplica, Expected: expected, Hosts: []ids.HostID{host}}
}

// ClearFormerHosts permits the former hosts to delete their files.
func ClearFormerHosts(expected Version) Command {
	return Command{Operation: operationClearFormerHosts, Expected: expected}
}

// SetLost sets Record.Lost.
func SetLost(expected Version, lost bool) Command {
	return Command{Operation: operationSetLost, Expected: expected, Lost: lost}
}

// Grow raises Record.SizeBytes to sizeBytes, unless it is larger already.
func Grow(expected Version, sizeBytes int64) Command {
	return Command{Operation: operationGrow, Expected: expected, SizeBytes: sizeBytes}
}

// AdvanceSetVersion changes nothing but the version, after which a seal makes the writer repeat its batches in flight.
func AdvanceSetVersion(expected Version) Command { return Grow(expected, 0) }

// ReportAcknowledged is part of a forced recovery of the group. It raises Record.Acknowledged.
func ReportAcknowledged(acknowledged Stamp) Command {
	return Command{Operation: operationReportAcknowledged, Acknowledged: acknowledged}
}

// ReportCopy is ReportAcknowledged for the progress of a whole copy on host. It has no effect on a record that names the
// copy as complete, or that may have removed it since it received fence.
func ReportCopy(host ids.HostID, fence Version, progress Stamp) Command {
	return Command{Operation: operationReportAcknowledged, Hosts: []ids.HostID{host}, Expected: fence, Acknowledged: progress}
}

// MarkDeleted sets Record.Deleted, after which every other command is rejected.
func MarkDeleted() Command { return Command{Operation: operationMarkDeleted} }

// Apply applies command to record, which is unchanged if the result is an error.
func Apply(record *Record, command Command) error {
	updated := *record
	updated.Replicas = slices.Clone(record.Replicas)
	updated.FormerHosts = slices.Clone(record.FormerHosts)
	applyCommand := updated.applyCommand
	if record.Log.IsEnabled {
		applyCommand = updated.applyLogCommand
	}
	if err := applyCommand(command); err != nil {
		return err
	}
	*record = updated
	return nil
}

func (r *Record) applyCommand(command Command) error {
	switch {
	case command.Operation == operationAdoptCheckpoint:
		r.adoptCheckpoint(command.Checkpoint, command.SizeBytes)
		return nil
	case command.Operation == operationMarkDeleted:
		r.markDeleted()
		return nil
	case command.Operation == operationApplyRecovery:
		return r.applyRecovery(command.Recovery)
	case command.Operation == operationReportAcknowledged:
		r.applyRecoveryReport(command)
		return nil
	case r.Deleted && command.Operation != operationSuspendCheckpoints:
		return ErrDeleted
	case command.Operation.isAboutCheckpoints():
		return r.applyCheckpointCommand(command)
	case command.Operation == operationAttachUnlessLost && r.Lost && r.Detached:
		return fmt.Errorf("disk is lost after the final batch %s: %w", r.Acknowledged, ErrVersionMismatch)
	case command.Operation == operationAttach, command.Operation == operationAttachUnlessLost:
		return r.attachDevice(command)
	case command.Expected != r.GetVersion():
		return fmt.Errorf("expected version %s, record has %s: %w", command.Expected, r.GetVersion(), ErrVersionMismatch)
	}
	r.SetVersion++
	switch command.Operation {
	case operationAddReplicas:
		return r.addReplicas(command.Hosts)
	case operationRemoveReplicas:
		return r.removeReplicas(command.Hosts, command.Acknowledged)
	case operationPromoteReplica, operationPromoteBackedReplica:
		return r.promoteReplicas(command.Hosts, command.Checkpoint.Stamp)
	case operationMoveRebuild:
		return r.moveRebuild(command.Hosts)
	case operationRemoveIntactReplicas:
		return r.removeIntactReplicas(command.Hosts, command.Acknowledged)
	case operationDiscardReplicas:
		r.RemovalVersion = r.SetVersion
		return r.removeReplicas(command.Hosts, command.Acknowledged)
	case operationRelocateRebuild:
		return r.relocateRebuild(command.Hosts)
	case operationAdoptReplica:
		return r.adoptReplicas(command.Hosts, command.IsBacked)
	case operationConvertRecord:
		return r.convertRecord(command)
	case operationSetForked:
		return r.setForked(command.Hosts, command.IsForked)
	case operationDetach:
		r.Detached = true
		r.raiseAcknowledged(command.Acknowledged)
	case operationClearFormerHosts:
		r.FormerHosts = nil
	case operationGrow:
		r.SizeBytes = max(r.SizeBytes, command.SizeBytes)
	case operationSetLost:
		r.Lost = command.Lost
	default:
		return fmt.Errorf("unknown operation %d: %w", command.Operation, ErrInvalidCommand)
	}
	return nil
}

func (r *Record) markDeleted() {
	if !r.Deleted {
		r.Deleted = true
		r.SetVersion++
	}
}

func (r *Record) applyRecoveryReport(command Command) {
	for _, host := range command.Hosts {
		isFormer := slices.Contains(r.FormerHosts, host)
		if slices.Contains(r.ListCompleteHosts(), host) || r.HasRemovalSince(command.Expected) || isFormer && command.Expected.SetVersion <= r.SetVersion {
			return
		}
		r.FormerHosts = slices.DeleteFunc(r.FormerHosts, func(former ids.HostID) bool { return former == host }) // It has joined again.
	}
	if r.Acknowledged.IsBefore(command.Acknowledged) {
		r.Acknowledged, r.Detached = command.Acknowledged, false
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

func (r *Record) moveRebuild(hosts []ids.HostID) error {
	index := slices.IndexFunc(r.Replicas, func(replica Replica) bool { return len(hosts) == 2 && replica.Host == hosts[0] && !replica.Complete })
	if index < 0 {
		return fmt.Errorf("hosts %v are not a rebuilding replica and its replacement: %w", hosts, ErrInvalidCommand)
	}
	if err := r.addReplicas(hosts[1:]); err != nil {
		return err
	}
	last := len(r.Replicas) - 1
	r.Replicas[index] = r.Replicas[last]
	r.Replicas = r.Replicas[:last]
	return nil
}

func (r *Record) promoteReplicas(hosts []ids.HostID, backing Stamp) error {
	if latest := r.Checkpoints.Latest.Stamp; latest.IsBefore(backing) {
		return fmt.Errorf("backing %s is after the latest checkpoint at %s: %w", backing, latest, ErrInvalidCommand)
	}
	for _, host := range hosts {
		index := slices.Index(r.ListHosts(), host)
		if index < 0 {
			return fmt.Errorf("host %s holds no replica: %w", host, ErrInvalidCommand)
		}
		r.Replicas[index].Complete, r.Replicas[index].Backing = true, backing
	}
	if len(r.ListCompleteHosts()) >= MinCopyCount {
		for index := range r.Replicas {
			r.Replicas[index].HoldsTail, r.Replicas[index].TailBase = false, Stamp{}
		}
	}
	return nil
}
