package diskprotocol

import (
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/coverage"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// InventoryMethod is StatusMethod for a disk with a write that no replica may have. It reads the damaged extents, and does not seal.
var InventoryMethod = transport.Method[StatusRequest, Inventory]{Name: "disk.v4.inventory", Class: linksched.ClassControl}

// Inventory has the writes that a replica can supply.
type Inventory struct {
	// Coverage has a hole for each block that is known to be corrupt or unreadable.
	Coverage coverage.Coverage   `cbor:"1,keyasint,omitzero"`
	Pending  []coverage.Interval `cbor:"2,keyasint,omitempty"`
	// Unreadable has the holes of Coverage that are due to I/O errors. The replica cannot supply these writes now, and may still have them.
	Unreadable coverage.Set `cbor:"4,keyasint,omitempty"`
	// IsVerified reports that the replica may justify the deletion of another.
	IsVerified bool `cbor:"3,keyasint,omitempty"`
}

// Includes reports whether i has verified and applied every write that other has, or has pending unless record discards it.
func (i Inventory) Includes(other Inventory, record diskrecord.Record) bool {
	required := other.Coverage.Fill(other.Unreadable)
	for _, entry := range other.Pending {
		if record.GetEntryOutcome(entry.Through) != diskrecord.EntryDiscarded {
			required = required.AddEntry(entry)
		}
	}
	return i.IsVerified && i.Coverage.Includes(required)
}
