// Package addressrecord is the state machine of an address group: which host may send from a VM's
// address, and under which epoch. The epoch never decreases, and one epoch never has two owners.
//
// No replica vouches for a suspended record, so the route leases of an owner that seems to have failed
// expire while its failure is being confirmed. Any later change ends the suspension.
package addressrecord

import (
	"fmt"
	"net/netip"

	"evac/internal/base/ids"
	"evac/internal/cluster/multiraft"
	"evac/internal/format/version"
	"evac/internal/format/wire"
)

// ErrStaleEpoch rejects a SetOwner that a committed one supersedes.
var ErrStaleEpoch = wire.NewError("addressrecord.stale_epoch", "stale address epoch")

// ErrStaleRevision rejects a SetAddress, Suspend or Resume of a record that has changed.
var ErrStaleRevision = wire.NewError("addressrecord.stale_revision", "stale address revision")

// Record is the state of one address group.
type Record struct {
	Address netip.Addr `cbor:"1,keyasint" v1:"Address"`
	// Owner is zero while the VM runs nowhere.
	Owner     ids.HostID `cbor:"2,keyasint" v1:"Owner"`
	Epoch     ids.Epoch  `cbor:"3,keyasint" v1:"Epoch"`
	Suspended bool       `cbor:"4,keyasint,omitempty" v1:"Suspended"`
	// Revision increases by one with every change.
	Revision uint64 `cbor:"5,keyasint,omitempty" v1:"Revision"`
	// AddressGeneration is a copy of the VM record's. If two VMs have one address after a recovery of
	// the catalog, gateways route it to the one with the higher value.
	AddressGeneration multiraft.Generation `cbor:"10,keyasint,omitempty"`
}

type operation uint8

// The values are part of the disk format.
const (
	operationSetOwner operation = iota
	operationSuspend
	operationResume
	operationSetAddress
)

// operationVersions holds the version that introduced each operation. No other can be proposed.
var operationVersions = map[operation]version.Number{
	operationSetOwner:   version.V1,
	operationSuspend:    version.V1,
	operationResume:     version.V1,
	operationSetAddress: version.V2,
}

// GetVersion implements wire.Enum.
func (o operation) GetVersion() version.Number { return operationVersions[o] }

// Command is a change to a Record. SetOwner, SetAddress, Suspend and Resume construct commands.
type Command struct {
	Operation operation  `cbor:"1,keyasint,omitempty" v1:"Operation"`
	Owner     ids.HostID `cbor:"2,keyasint" v1:"Owner"`
	Epoch     ids.Epoch  `cbor:"3,keyasint" v1:"Epoch"`
	Revision  uint64     `cbor:"4,keyasint,omitempty" v1:"Revision"`

	Address           netip.Addr           `cbor:"10,keyasint,omitzero"`
	AddressGeneration multiraft.Generation `cbor:"11,keyasint,omitempty"`
}

// Type is the record type of address groups.
var Type = multiraft.RecordType[Record, Command]{Kind: ids.KindAddress, Apply: applyCommand}

// SetOwner returns an idempotent command that records owner under epoch. Under the record's
// current epoch, it can only repeat the owner or clear it (owner 0).
func SetOwner(owner ids.HostID, epoch ids.Epoch) Command { return Command{Owner: owner, Epoch: epoch} }

// Suspend stops the renewal of the route of the record with the given revision.
func Suspend(revision uint64) Command {
	return Command{Operation: operationSuspend, Revision: revision}
}

// Resume ends the suspension of the record with the given revision.
func Resume(revision uint64) Command { return Command{Operation: operationResume, Revision: revision} }

// SetAddress changes the address of the record with the given revision.
func SetAddress(revision uint64, address netip.Addr, generation multiraft.Generation) Command {
	return Command{Operation: operationSetAddress, Revision: revision, Address: address, AddressGeneration: generation}
}

func applyCommand(record *Record, command Command) error {
	next := *record
	switch {
	case command.Operation != operationSetOwner:
		if command.Revision != record.Revision {
			return fmt.Errorf("address %s: revision %d is not the current revision %d: %w", record.Address, command.Revision, record.Revision, ErrStaleRevision)
		}
		if command.Operation == operationSetAddress {
			next.Address, next.AddressGeneration = command.Address, command.AddressGeneration
		} else {
			next.Suspended = command.Operation == operationSuspend
		}
	case command.Epoch == record.Epoch && command.Owner == record.Owner:
	case command.Epoch < record.Epoch, command.Epoch == record.Epoch && command.Owner != 0:
		return fmt.Errorf("address %s: owner %s at epoch %d cannot replace owner %s at epoch %d: %w",
			record.Address, command.Owner, command.Epoch, record.Owner, record.Epoch, ErrStaleEpoch)
	default:
		next.Owner, next.Epoch, next.Suspended = command.Owner, command.Epoch, false
	}
	if next != *record {
		next.Revision++
		*record = next
	}
	return nil
}
