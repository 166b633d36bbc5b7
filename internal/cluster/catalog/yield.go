package catalog

import (
	"context"
	"errors"
	"net/netip"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/multiraft"
)

// A rebuilt shard may have the entry of a VM that was deleted, and nothing may be left to prove that. So a name or an address
// that its VM has not confirmed since the rebuild yields to a VM whose group has a majority, unless its own has one too.

// yieldCommand takes the name or the address from the entry of VM.
type yieldCommand struct {
	VM ids.VMID `cbor:"1,keyasint"`
	// Address is zero to take the name.
	Address netip.Addr `cbor:"2,keyasint,omitzero"`
}

// freeUnconfirmedName makes the entry with name yield, unless it is that of claimant.
func (c *Client) freeUnconfirmedName(ctx context.Context, name string, claimant ids.VMID) error {
	holder, err := c.GetEntry(ctx, name)
	if errors.Is(err, ErrNotFound) {
		return nil
	}
	if err != nil || holder.Record.ID == claimant || !holder.IsUnconfirmed {
		return err
	}
	_, err = c.displaceEntry(ctx, holder, netip.Addr{})
	return err
}

// takeProvisionalAddress follows ErrAddressTaken from a claim of the address of entry. It returns the same error unless the holder yields.
func (c *Client) takeProvisionalAddress(ctx context.Context, entry Entry, request claimCommand) (Entry, error) {
	holder, err := runQuery[ids.VMID](ctx, c, request.Shard, query{ProvisionalAddress: request.Address})
	if err != nil {
		return Entry{}, err
	}
	if holder != 0 {
		entries, errs := collectFromShards(ctx, func(ctx context.Context, shard Shard) ([]Entry, error) {
			entry, err := runQuery[Entry](ctx, c, shard, query{VM: holder})
			if errors.Is(err, ErrNotFound) {
				return nil, nil
			}
			return []Entry{entry}, err
		})
		if entries = slices.DeleteFunc(entries, func(entry Entry) bool { return entry.Record.ID == 0 }); len(entries) == 0 {
			request.DisplacedVM, err = holder, errs.ToError()
		} else {
			request.DisplacedVM, err = c.displaceEntry(ctx, entries[0], request.Address)
		}
	}
	if err != nil {
		return Entry{}, err
	}
	return c.claimAddress(ctx, entry, request)
}

// displaceEntry removes holder if its VM is deleted, and otherwise makes it yield address or its name. It returns the
// ID of that VM, or zero if its group has a majority.
func (c *Client) displaceEntry(ctx context.Context, holder Entry, address netip.Addr) (ids.VMID, error) {
	vm := holder.Record.ID
	probeCtx, cancel := context.WithTimeout(ctx, groupProbeTimeout)
	defer cancel()
	c.Groups.AddHints(vm.GetGroup(ids.KindVM), holder.Voters)
	switch _, err := c.Groups.GetGroupInfo(probeCtx, vm.GetGroup(ids.KindVM)); {
	case err == nil:
		return 0, nil
	case errors.Is(err, multiraft.ErrGroupNotFound):
		return vm, c.Remove(ctx, holder.Record.Spec.Name, vm, nil)
	}
	return vm, c.proposeCommand(ctx, holder.getShard(), command{Yield: &yieldCommand{VM: vm, Address: address}})
}

// yieldEntry leaves the claim of an address alone. A VM that returns before another has taken it gets that address again.
func (s shardState) yieldEntry(request yieldCommand) error {
	entry, err := s.getEntryByID(request.VM)
	switch {
	case errors.Is(err, ErrNotFound):
		return nil
	case err != nil:
		return err
	case !request.Address.IsValid() && entry.IsUnconfirmed:
		return s.vacateName(entry.Record.Spec.Name)
	case request.Address.IsValid() && entry.Record.Address == request.Address:
		entry.Record.Address, entry.IsUnconfirmed = netip.Addr{}, true
		s.putEntry(entry)
	}
	return nil
}

// getProvisionalHolder returns the VM to which a rebuild has given address, or zero if that VM has confirmed or lost it since.
func (s shardState) getProvisionalHolder(address netip.Addr) ids.VMID {
	holder := string(s.Get(provisionalPrefix + address.String()))
	if vm, err := ids.Parse[ids.VMID](holder); err == nil && holder == string(s.Get(addressPrefix+address.String())) {
		return vm
	}
	return 0
}

// confirmClaim ends the provisional state of the claim of address, if it has one.
func (s shardState) confirmClaim(address netip.Addr) {
	if key := provisionalPrefix + address.String(); s.Get(key) != nil {
		s.Delete(key)
	}
}
