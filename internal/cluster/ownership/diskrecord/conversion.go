package diskrecord

import (
	"fmt"
	"slices"

	"evac/internal/base/ids"
)

// The values are part of the disk and wire formats.
const (
	operationConvertRecord Operation = 160 + iota
	operationMoveUnconverted
)

// Conversion is what is known of the history that a disk had in format versions 1 to 3. It never changes, so a host
// converts its files by it however late it starts. Package conversion has the rules.
type Conversion struct {
	// End is the last batch of that history.
	End Stamp `cbor:"1,keyasint,omitzero"`
	// CommitPoints has, for some writers, a batch up to which all of that writer's batches are in the history.
	CommitPoints []Stamp `cbor:"2,keyasint,omitempty"`
	// FirstEpoch is an epoch since which the disk has had no forced recovery.
	FirstEpoch ids.Epoch `cbor:"3,keyasint,omitempty"`
	// BranchID is the replicastore.Lineage.BranchID of the recorded replicas.
	BranchID uint64 `cbor:"4,keyasint,omitempty"`
}

// ConvertRecord turns a record without a log into one whose log is closed at conversion.End, and lists the existing
// copies on hosts as further replicas.
func ConvertRecord(expected Version, conversion Conversion, isImporting bool, hosts []ids.HostID) Command {
	return Command{Operation: operationConvertRecord, Expected: expected, Hosts: hosts, Conversion: &conversion, Log: LogArguments{IsImporting: isImporting}}
}

func (r *Record) convertRecord(command Command) error {
	conversion := command.Conversion
	if conversion == nil || conversion.End.IsBefore(r.Acknowledged) {
		return fmt.Errorf("conversion %+v is missing or ends before the acknowledged batch %s: %w", conversion, r.Acknowledged, ErrInvalidCommand)
	}
	// A forced recovery of the group may have lost attachments. The next writer's stamps must follow the end.
	if writer := conversion.End.GetWriter(); r.GetWriter().Compare(writer) < 0 {
		r.Epoch, r.AttachCount = writer.Epoch, writer.AttachCount
	}
	replicas := slices.Clone(r.Replicas)
	for index, replica := range replicas {
		replicas[index] = Replica{Host: replica.Host, JoinVersion: replica.JoinVersion, Complete: replica.Complete && !replica.IsBacked()}
	}
	r.Replicas, r.FormerHosts, r.Acknowledged, r.Detached, r.Lost = replicas, nil, conversion.End, false, false
	r.Log = Log{IsEnabled: true, Writer: r.GetWriter(), Start: conversion.End, IsImporting: command.Log.IsImporting, Conversion: conversion}
	r.Log.History.BranchID = conversion.BranchID
	return r.addReplicas(command.Hosts)
}

// MoveUnconverted gives the position of source in a record without a log to target, which has a duplicate of its replica.
func MoveUnconverted(expected Version, source, target ids.HostID) Command {
	return Command{Operation: operationMoveUnconverted, Expected: expected, Hosts: []ids.HostID{source, target}}
}

func (r *Record) moveUnconverted(hosts []ids.HostID) error {
	if len(hosts) != 2 || !r.HasReplica(hosts[0]) || r.HasReplica(hosts[1]) {
		return fmt.Errorf("hosts %v are not a recorded replica and an unrecorded one: %w", hosts, ErrInvalidCommand)
	}
	r.Replicas = slices.Clone(r.Replicas)
	r.Replicas[slices.Index(r.ListHosts(), hosts[0])].Host = hosts[1]
	return nil
}
