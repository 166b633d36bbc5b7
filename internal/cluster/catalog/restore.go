package catalog

import (
	"context"
	"errors"

	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/format/wire"
)

// maxConflictPrefixLength leaves room in a name for the suffix of findConflictName.
const maxConflictPrefixLength = 46

var errUnconfirmed = wire.NewError("catalog.unconfirmed", "the catalog has not confirmed the name and address of the VM")

// confirmsIdentity reports whether the VM has the name and the address that the catalog has granted it.
func (e *Entry) confirmsIdentity(record vmrecord.Record) bool {
	return !e.IsUnconfirmed && e.Record.GetIdentity() == record.GetIdentity()
}

// HasGranted reports whether the name or the address of the VM belongs to s.
func (s Shard) HasGranted(record vmrecord.Record) bool {
	return GetShard(record.Spec.Name) == s || s.allocatesAddress(record.Address)
}

// NeedsConfirmation reports whether this host knows of a recovery of the shard of the VM's name, or of its
// address, since that shard's grant. It sends no request.
func (c *Client) NeedsConfirmation(record vmrecord.Record) bool {
	if record.Intent == vmrecord.IntentDeleted {
		return false
	}
	return record.NameGeneration < c.Groups.GetNewestGeneration(GetShard(record.Spec.Name).GetGroup()) ||
		record.Address.IsValid() && record.AddressGeneration < c.Groups.GetNewestGeneration(getAddressShard(record.Address).GetGroup())
}

// confirmIdentity gives the VM an entry if it has none, and makes its record agree with that entry. It
// keeps its name and its address unless the catalog has granted them to another VM. If it needs another
// address and none is free, it is left without one.
func (c *Client) confirmIdentity(ctx context.Context, summary Summary) (vmrecord.Record, error) {
	record := summary.Record
	// A new leader may not have applied the destruction of the group yet. Nothing would remove the entry.
	if _, err := vmrecord.Type.Read(ctx, c.Groups, record.ID); err != nil {
		return record, err
	}
	if err := c.freeUnconfirmedName(ctx, record.Spec.Name, record.ID); err != nil {
		return record, err
	}
	summary.Record.Events = nil
	restored, err := runCommand[Entry](ctx, c, GetShard(record.Spec.Name), command{Restore: &summary})
	if err != nil {
		return record, err
	}
	entry, address := restored, restored.Record.Address
	if address.IsValid() {
		request := claimCommand{Shard: getAddressShard(address), Address: address}
		if entry, err = c.claimAddress(ctx, restored, request); errors.Is(err, ErrAddressTaken) {
			entry, err = c.takeProvisionalAddress(ctx, restored, request)
		}
	}
	if !address.IsValid() || errors.Is(err, ErrAddressTaken) {
		entry, err = c.borrowAddress(ctx, restored, AddressScope{})
	}
	if errors.Is(err, ErrNoAddresses) {
		entry, err = c.setAddress(ctx, restored, addressClaim{})
	}
	if err != nil || entry.confirmsIdentity(record) {
		return record, err
	}
	return vmrecord.Type.Propose(ctx, c.Groups, record.ID, vmrecord.SetIdentity(record.GetIdentity(), entry.Record.GetIdentity()))
}

// restoreEntry returns the VM's entry. Unless the VM was removed, a missing entry means that a forced
// recovery has lost it, so it is created again.
func (s shardState) restoreEntry(summary Summary) (Entry, error) {
	vm, name := summary.Record.ID, summary.Record.Spec.Name
	if entry, err := s.getEntryByID(vm); !errors.Is(err, ErrNotFound) {
		return entry, err
	}
	if err := s.rejectRemoved(vm); err != nil {
		return Entry{}, err
	}
	entry := Entry{State: EntryActive, Summary: summary, IsUnconfirmed: true}
	if s.Get(entryPrefix+name) != nil {
		entry.Record.Spec.Name = s.findConflictName(name)
	}
	if address := entry.Record.Address; address.IsValid() {
		entry.addLender(getAddressShard(address))
	}
	s.putEntry(entry)
	return entry, nil
}

// findConflictName returns a free name for a VM that has lost name. It is in the same shard, so that
// one command can rename an entry.
func (s shardState) findConflictName(name string) string {
	for number := 1; ; number++ {
		candidate := FormatConflictName(name, number)
		if GetShard(candidate) == GetShard(name) && s.Get(entryPrefix+candidate) == nil {
			return candidate
		}
	}
}

// vacateName renames the entry that has name, if there is one.
func (s shardState) vacateName(name string) error {
	entry, err := s.getEntry(name)
	if errors.Is(err, ErrNotFound) {
		return nil
	}
	if err == nil {
		s.deleteEntry(entry)
		entry.Record.Spec.Name = s.findConflictName(name)
		s.putEntry(entry)
	}
	return err
}
