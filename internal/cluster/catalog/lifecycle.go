package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/format/wire"
)

// tombstoneRetentionCount is how many removed VMs each shard remembers.
const tombstoneRetentionCount = 4096

type entryKey struct {
	// Name selects the shard.
	Name string   `cbor:"1,keyasint" v1:"Name"`
	VM   ids.VMID `cbor:"2,keyasint" v1:"VM"`
	// RetainsAddress makes a removal start the AddressRetention.
	RetainsAddress bool `cbor:"261,keyasint,omitempty"`
	// Replacement makes the removal of an entry leave a PendingReplacement.
	Replacement *vmrecord.Replacement `cbor:"320,keyasint,omitempty"`
	// ReplacedVM, unless it is zero, must have a PendingReplacement for an Unstage.
	ReplacedVM ids.VMID `cbor:"321,keyasint,omitempty"`
	// ReportsAbandonment makes a removal append vmrecord.EventDeleted to the published events of an unfinished creation too.
	ReportsAbandonment bool `cbor:"322,keyasint,omitempty"`
}

type registerCommand struct {
	Summary Summary      `cbor:"1,keyasint" v1:"Summary"`
	Network netip.Prefix `cbor:"2,keyasint" v1:"Network"`
	// BorrowsAddress leaves the address to a later addressCommand.
	BorrowsAddress bool `cbor:"10,keyasint,omitempty"`
	// ReplacedVM, unless it is zero, must have a PendingReplacement.
	ReplacedVM ids.VMID `cbor:"320,keyasint,omitempty"`
}

type stateCommand struct {
	Key   entryKey   `cbor:"1,keyasint" v1:"Key"`
	State EntryState `cbor:"2,keyasint" v1:"State"`
	// Record, unless nil, is published first.
	Record *vmrecord.Record `cbor:"500,keyasint,omitempty"`
}

// Register claims the name in summary and allocates an address. If the name is taken, it returns
// the other VM's entry. If the spec requests an address, ClaimRequestedAddress must follow.
// Unless replacedVM is zero, it returns vmrecord.ErrConflict if that VM has no PendingReplacement.
func (c *Client) Register(ctx context.Context, summary Summary, replacedVM ids.VMID) (Entry, error) {
	name, request := summary.Record.Spec.Name, registerCommand{Summary: summary, Network: c.Network, BorrowsAddress: summary.Record.Spec.Address != "", ReplacedVM: replacedVM}
	entry, err := runCommand[Entry](ctx, c, GetShard(name), command{Register: &request})
	if !errors.Is(err, ErrNoAddresses) {
		return entry, err
	}
	// A full network refuses the creation before it leaves an entry or a tombstone.
	if _, err := c.findLender(ctx, AddressScope{}); err != nil {
		return Entry{}, err
	}
	request.BorrowsAddress = true
	entry, err = runCommand[Entry](ctx, c, GetShard(name), command{Register: &request})
	if err != nil || entry.Record.ID != summary.Record.ID || entry.Record.Address.IsValid() {
		return entry, err
	}
	if entry, err = c.borrowAddress(ctx, entry, AddressScope{}); err != nil {
		_ = c.Remove(ctx, name, summary.Record.ID, nil) // Otherwise the leader of the shard abandons the entry.
	}
	return entry, err
}

// RegisterWithoutAddress is Register for an entry that gets its address from ClaimFreeAddress.
func (c *Client) RegisterWithoutAddress(ctx context.Context, summary Summary, replacedVM ids.VMID) (Entry, error) {
	request := registerCommand{Summary: summary, Network: c.Network, BorrowsAddress: true, ReplacedVM: replacedVM}
	return runCommand[Entry](ctx, c, GetShard(summary.Record.Spec.Name), command{Register: &request})
}

// SetState ends a creation. It returns vmrecord.ErrConflict if that has ended the other way.
func (c *Client) SetState(ctx context.Context, name string, vm ids.VMID, state EntryState) error {
	return c.proposeCommand(ctx, GetShard(name), command{SetState: &stateCommand{Key: entryKey{Name: name, VM: vm}, State: state}})
}

// ActivateEntry is PublishRecord and SetState in one commit, so no listing shows the entry without its record.
func (c *Client) ActivateEntry(ctx context.Context, record vmrecord.Record) error {
	key := entryKey{Name: record.Spec.Name, VM: record.ID}
	return c.proposeCommand(ctx, GetShard(key.Name), command{SetState: &stateCommand{Key: key, State: EntryActive, Record: &record}})
}

// Remove frees the VM's name and address. It is idempotent. replacement, unless it is nil, becomes pending.
func (c *Client) Remove(ctx context.Context, name string, vm ids.VMID, replacement *vmrecord.Replacement) error {
	entry, err := runQuery[Entry](ctx, c, GetShard(name), query{VM: vm})
	if err != nil && !errors.Is(err, ErrNotFound) {
		return err
	}
	isRequested := entry.Record.Spec.Address != "" || replacement != nil && cmp.Or(replacement.Spec.Address, replacement.KeptAddress) == entry.Record.Address.String()
	key := entryKey{Name: name, VM: vm, RetainsAddress: entry.State == EntryActive && isRequested, Replacement: replacement}
	key.ReportsAbandonment = entry.State != EntryActive
	// The entry goes last, because only it lists the lenders.
	for _, shard := range append(entry.Lenders, GetShard(name)) {
		if err := c.proposeCommand(ctx, shard, command{Remove: &key}); err != nil {
			return err
		}
	}
	return nil
}

func (e *Entry) getShard() Shard { return GetShard(e.Record.Spec.Name) }

func (s shardState) getEntry(name string) (Entry, error) {
	data := s.Get(entryPrefix + name)
	if data == nil {
		return Entry{}, fmt.Errorf("VM %.80q: %w", name, ErrNotFound)
	}
	return wire.Decode[Entry](data)
}

func (s shardState) getEntryByID(vm ids.VMID) (Entry, error) {
	name := s.Get(namePrefix + vm.String())
	if name == nil {
		return Entry{}, fmt.Errorf("VM with ID %s: %w", vm, ErrNotFound)
	}
	return s.getEntry(string(name))
}

func (s shardState) putEntry(entry Entry) {
	name := entry.Record.Spec.Name
	entry.Record.Events = nil
	s.Put(entryPrefix+name, wire.Encode(entry))
	if key := namePrefix + entry.Record.ID.String(); s.Get(key) == nil {
		s.Put(key, []byte(name))
	}
	if entry.State == EntryActive {
		s.Delete(pendingPrefix + name)
		s.endReplacement(name)
	} else {
		s.Put(pendingPrefix+name, []byte{1})
	}
}

func (s shardState) deleteEntry(entry Entry) {
	s.Delete(namePrefix + entry.Record.ID.String())
	s.Delete(entryPrefix + entry.Record.Spec.Name)
	s.Delete(pendingPrefix + entry.Record.Spec.Name)
}

// registerEntry returns the existing entry of the name, or creates one.
func (s shardState) registerEntry(request registerCommand) (Entry, error) {
	entry := Entry{Summary: request.Summary}
	if existing, err := s.getEntry(entry.Record.Spec.Name); !errors.Is(err, ErrNotFound) {
		return existing, err
	}
	if err := s.rejectRemoved(entry.Record.ID); err != nil && !s.isVersion1Command() {
		return Entry{}, err
	}
	if err := s.requirePendingReplacement(entry.Record.Spec.Name, request.ReplacedVM); err != nil {
		return Entry{}, err
	}
	if !request.BorrowsAddress {
		address, err := s.allocateAddress(entry.getShard(), request.Network, AddressScope{}, entry.Record.ID)
		if err != nil {
			return Entry{}, err
		}
		if entry.Record.Address = address; !s.isVersion1Command() {
			entry.Record.AddressGeneration, entry.Record.NameGeneration = s.GetGeneration(), s.GetGeneration()
		}
	}
	s.putEntry(entry)
	return entry, nil
}

func (s shardState) setEntryState(request stateCommand) error {
	if request.Record != nil {
		if err := s.publishSummary(Summary{Record: *request.Record}); err != nil {
			return err
		}
	}
	entry, err := s.getEntryByID(request.Key.VM)
	if err != nil {
		return err
	}
	if entry.State != EntryCreating && entry.State != request.State {
		return fmt.Errorf("the creation of VM %s has already ended: %w", request.Key.Name, vmrecord.ErrConflict)
	}
	entry.State = request.State
	s.putEntry(entry)
	return nil
}

// removeEntry also applies to a shard that has only lent the VM an address.
func (s shardState) removeEntry(key entryKey) error {
	s.addTombstone(key.VM)
	for _, address := range s.listClaimedAddresses(key.VM) {
		if retainedKey := retainedPrefix + address.String(); key.RetainsAddress {
			s.Put(retainedKey, wire.Encode(uint64(s.commandTime.Add(AddressRetention).Unix())))
		}
	}
	s.releaseAddresses(key.VM)
	entry, err := s.getEntryByID(key.VM)
	if errors.Is(err, ErrNotFound) {
		return nil
	}
	if err != nil {
		return err
	}
	s.deleteEntry(entry)
	if key.Replacement != nil && key.Replacement.Spec.Name == entry.Record.Spec.Name {
		s.Put(replacementPrefix+key.Replacement.Spec.Name, wire.Encode(PendingReplacement{ReplacedVM: key.VM, Replacement: *key.Replacement}))
	}
	// The VM's group was purged, or a forced recovery of the shard has lost the event.
	isPublished := entry.State == EntryActive || key.ReportsAbandonment && entry.EventSequence > 0
	if isPublished && !entry.Record.IsDeleted() && !s.isVersion1Command() {
		s.appendVMEvent(entry.Record, vmrecord.Event{Time: s.commandTime, Type: vmrecord.EventDeleted, Epoch: entry.Record.Epoch})
	}
	return nil
}

func (s shardState) releaseAddresses(vm ids.VMID) {
	for _, address := range s.listClaimedAddresses(vm) {
		s.Delete(addressPrefix + address.String())
		s.confirmClaim(address)
	}
}

func (s shardState) hasTombstone(vm ids.VMID) bool { return s.Get(tombstonePrefix+vm.String()) != nil }

func (s shardState) rejectRemoved(vm ids.VMID) error {
	if s.hasTombstone(vm) {
		return fmt.Errorf("VM with ID %s: %w", vm, ErrRemoved)
	}
	return nil
}

// addTombstone records that vm was removed, which tells its absence from the loss of its entry.
func (s shardState) addTombstone(vm ids.VMID) {
	if s.hasTombstone(vm) {
		return
	}
	count := s.getCounter(tombstoneCountKey)
	slotKey := fmt.Sprintf("%s%x", tombstoneSlotPrefix, count%tombstoneRetentionCount)
	if oldest := s.Get(slotKey); oldest != nil {
		s.Delete(tombstonePrefix + string(oldest))
	}
	s.Put(slotKey, []byte(vm.String()))
	s.Put(tombstonePrefix+vm.String(), []byte{1})
	s.Put(tombstoneCountKey, wire.Encode(count+1))
}
