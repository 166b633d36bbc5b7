// Package addressrecord is the state machine of an address group: which host may send from a VM's
// address, and under which epoch. The epoch never decreases, and one epoch never has two owners.
package addressrecord

import (
	"fmt"
	"net/netip"

	"evac/internal/ids"
	"evac/internal/multiraft"
	"evac/internal/wire"
)

// ErrStaleEpoch rejects a SetOwner that a committed one supersedes.
var ErrStaleEpoch = wire.NewError("addressrecord.stale_epoch", "stale address epoch")

// Record is the state of one address group.
type Record struct {
	Address netip.Addr
	// Owner is zero while the VM runs nowhere.
	Owner ids.HostID
	Epoch ids.Epoch
}

// Command is the only transition of a Record. SetOwner creates it.
type Command struct {
	Owner ids.HostID
	Epoch ids.Epoch
}

// Type is the record type of address groups.
var Type = multiraft.RecordType[Record, Command]{Kind: ids.KindAddress, Apply: applyCommand}

// SetOwner returns an idempotent command that records owner under epoch. Under the record's
// current epoch, it can only repeat the owner or clear it (owner 0).
func SetOwner(owner ids.HostID, epoch ids.Epoch) Command { return Command{Owner: owner, Epoch: epoch} }

func applyCommand(record *Record, command Command) error {
	changesOwner := command.Owner != 0 && command.Owner != record.Owner
	if command.Epoch < record.Epoch || (command.Epoch == record.Epoch && changesOwner) {
		return fmt.Errorf("address %s: owner %s at epoch %d cannot replace owner %s at epoch %d: %w",
			record.Address, command.Owner, command.Epoch, record.Owner, record.Epoch, ErrStaleEpoch)
	}
	record.Owner, record.Epoch = command.Owner, command.Epoch
	return nil
}
