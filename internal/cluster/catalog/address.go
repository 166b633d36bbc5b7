package catalog

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/format/wire"
)

// version1Claim names no VM. It belongs to the confirmed entry of the same shard that has the address.
const version1Claim = "\x01"

// AddressRetention is how long a requested address is kept from automatic allocation after its VM's deletion.
const AddressRetention = 30 * 24 * time.Hour

// ErrAddressTaken is the class of the rejections of a claim of a given address.
var ErrAddressTaken = wire.NewError("catalog.address_taken", "another VM has claimed the address")

// addressClaim is an address, and the generation of its shard that granted it.
type addressClaim struct {
	Address    netip.Addr           `cbor:"1,keyasint"`
	Generation multiraft.Generation `cbor:"2,keyasint,omitempty"`
}

type lenderCommand struct {
	VM     ids.VMID `cbor:"1,keyasint"`
	Lender Shard    `cbor:"2,keyasint"`
}

type claimCommand struct {
	VM      ids.VMID     `cbor:"1,keyasint"`
	Shard   Shard        `cbor:"2,keyasint"`
	Network netip.Prefix `cbor:"3,keyasint"`
	// Address is zero to claim any free address.
	Address netip.Addr   `cbor:"4,keyasint"`
	Scope   AddressScope `cbor:"5,keyasint,omitzero"`
	// DisplacedVM, unless it is zero, loses Address if its claim is provisional.
	DisplacedVM ids.VMID `cbor:"430,keyasint,omitempty"`
	// UpdatesEntry also applies the addressCommand, and makes the entry the result. Shard must hold that entry.
	UpdatesEntry bool `cbor:"500,keyasint,omitempty"`
}

type addressCommand struct {
	VM    ids.VMID     `cbor:"1,keyasint"`
	Claim addressClaim `cbor:"2,keyasint"`
}

// countAddresses returns the size of the shard's part of network. The first ShardCount addresses and
// the broadcast address are not used.
func (s Shard) countAddresses(network netip.Prefix) uint64 {
	if !network.Addr().Is4() {
		return 0
	}
	lastOffset := int64(1)<<(32-network.Bits()) - 2
	return uint64(max(lastOffset-int64(s), 0)) / ShardCount
}

// getAddress returns the shard's address with the given index, which must be below countAddresses.
func (s Shard) getAddress(network netip.Prefix, index uint64) netip.Addr {
	offset := (index+1)*ShardCount + uint64(s)
	address := network.Masked().Addr().As4()
	for position := range address {
		address[position] |= byte(offset >> (24 - 8*position))
	}
	return netip.AddrFrom4(address)
}

// getAddressShard returns the shard that allocates address, which must be valid.
func getAddressShard(address netip.Addr) Shard { return Shard(address.As16()[15] % ShardCount) }

func (s Shard) allocatesAddress(address netip.Addr) bool {
	return address.IsValid() && getAddressShard(address) == s
}

func isAllocatable(address netip.Addr, network netip.Prefix) bool {
	return network.Contains(address) && !address.Less(Shard(0).getAddress(network, 0)) && network.Contains(address.Next())
}

// ParseRequestedAddress returns an error unless text is an address that a shard allocates.
func (c *Client) ParseRequestedAddress(text string) (netip.Addr, error) {
	address, _ := netip.ParseAddr(text) // An invalid address is in no network.
	if !isAllocatable(address, c.Network) {
		return address, fmt.Errorf("%w: address %.40q must be in the VM network %s, from %s on, and not its last", vmrecord.ErrInvalidSpec, text, c.Network, Shard(0).getAddress(c.Network, 0))
	}
	return address, nil
}

// ClaimRequestedAddress gives entry the address in text, and returns the updated entry.
func (c *Client) ClaimRequestedAddress(ctx context.Context, entry Entry, text string) (Entry, error) {
	address, err := c.ParseRequestedAddress(text)
	if err != nil {
		return Entry{}, err
	}
	return c.claimAddress(ctx, entry, claimCommand{Shard: getAddressShard(address), Address: address})
}

// findLender returns the first shard that reports a free address in scope.
func (c *Client) findLender(ctx context.Context, scope AddressScope) (Shard, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	lenders, errs := collectFromShards(ctx, func(ctx context.Context, shard Shard) ([]Shard, error) {
		if hasAddress, err := runQuery[bool](ctx, c, shard, query{FreeAddressIn: &c.Network, Scope: scope, Time: time.Now()}); !hasAddress {
			return nil, err
		}
		cancel()
		return []Shard{shard}, nil
	})
	if len(lenders) > 0 {
		return lenders[0], nil
	}
	if err := errs.ToError(); err != nil {
		return 0, fmt.Errorf("find a free address: %w", err)
	}
	return 0, fmt.Errorf("%w %s", ErrNoAddresses, c.Network)
}

// borrowAddress gives entry a free address of any shard, and returns the updated entry.
func (c *Client) borrowAddress(ctx context.Context, entry Entry, scope AddressScope) (Entry, error) {
	for {
		lender, err := c.findLender(ctx, scope)
		if err != nil {
			return Entry{}, err
		}
		if updated, err := c.claimAddress(ctx, entry, claimCommand{Shard: lender, Scope: scope}); !errors.Is(err, ErrNoAddresses) {
			return updated, err
		}
	}
}

// claimAddress completes and proposes request, and stores the address in entry. The entry lists
// the shard first, so that Remove also frees the claim of an interrupted call.
func (c *Client) claimAddress(ctx context.Context, entry Entry, request claimCommand) (Entry, error) {
	vm, shard := entry.Record.ID, request.Shard
	request.VM, request.Network = vm, c.Network
	if request.UpdatesEntry = shard == entry.getShard(); request.UpdatesEntry {
		return runCommand[Entry](ctx, c, shard, command{ClaimAddress: &request})
	}
	if err := c.proposeCommand(ctx, entry.getShard(), command{AddLender: &lenderCommand{VM: vm, Lender: shard}}); err != nil {
		return Entry{}, err
	}
	claim, err := runCommand[addressClaim](ctx, c, shard, command{ClaimAddress: &request})
	if err != nil {
		return Entry{}, err
	}
	return c.setAddress(ctx, entry, claim)
}

func (c *Client) setAddress(ctx context.Context, entry Entry, claim addressClaim) (Entry, error) {
	return runCommand[Entry](ctx, c, entry.getShard(), command{SetAddress: &addressCommand{VM: entry.Record.ID, Claim: claim}})
}

func (e *Entry) addLender(shard Shard) {
	if shard != e.getShard() && !slices.Contains(e.Lenders, shard) {
		e.Lenders = append(e.Lenders, shard)
	}
}

func (s shardState) addLender(request lenderCommand) error {
	entry, err := s.getEntryByID(request.VM)
	if err == nil {
		entry.addLender(request.Lender)
		s.putEntry(entry)
	}
	return err
}

func (s shardState) setAddress(request addressCommand) (Entry, error) {
	entry, err := s.getEntryByID(request.VM)
	if err == nil {
		entry.Record.Address, entry.Record.AddressGeneration, entry.IsUnconfirmed = request.Claim.Address, request.Claim.Generation, false
		entry.Record.NameGeneration = s.GetGeneration()
		s.putEntry(entry)
	}
	return entry, err
}

// claimAddress is idempotent.
func (s shardState) claimAddress(request claimCommand) (addressClaim, error) {
	claim, claimed := addressClaim{Address: request.Address, Generation: s.GetGeneration()}, s.listClaimedAddresses(request.VM)
	err := s.rejectRemoved(request.VM)
	switch {
	case err != nil, slices.Contains(claimed, claim.Address):
	case request.DisplacedVM != 0 && s.getProvisionalHolder(claim.Address) == request.DisplacedVM:
		s.putClaim(claim.Address, request.VM)
	case claim.Address.IsValid() && s.isClaimed(claim.Address):
		err = fmt.Errorf("address %s: %w", claim.Address, ErrAddressTaken)
	case claim.Address.IsValid():
		s.putClaim(claim.Address, request.VM)
	case len(claimed) > 0:
		claim.Address = claimed[0]
	default:
		claim.Address, err = s.allocateAddress(request.Shard, request.Network, request.Scope, request.VM)
	}
	if err == nil {
		s.confirmClaim(claim.Address)
	}
	return claim, err
}

func (s shardState) isClaimed(address netip.Addr) bool {
	return s.Get(addressPrefix+address.String()) != nil
}

// isFree reports whether address may go to a VM that does not request it.
func (s shardState) isFree(address netip.Addr) bool {
	if s.isClaimed(address) {
		return false
	}
	expiry := s.getCounter(retainedPrefix + address.String())
	return expiry == 0 || s.commandTime.Unix() > int64(expiry)
}

func (s shardState) putClaim(address netip.Addr, vm ids.VMID) {
	holder := vm.String()
	if s.isVersion1Command() {
		holder = version1Claim
	}
	s.Put(addressPrefix+address.String(), []byte(holder))
}

func (s shardState) listClaimedAddresses(vm ids.VMID) (addresses []netip.Addr) {
	if entry, err := s.getEntryByID(vm); err == nil && !entry.IsUnconfirmed && string(s.Get(addressPrefix+entry.Record.Address.String())) == version1Claim {
		addresses = append(addresses, entry.Record.Address)
	}
	expectedHolder := vm.String()
	s.Scan(addressPrefix, func(key string, holder []byte) bool {
		if string(holder) == expectedHolder {
			addresses = append(addresses, netip.MustParseAddr(key[len(addressPrefix):]))
		}
		return true
	})
	return addresses
}
