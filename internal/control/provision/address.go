package provision

import (
	"cmp"
	"context"

	"evac/internal/cluster/catalog"
	"evac/internal/cluster/ownership/addressrecord"
)

// getRequestedAddress returns "" if any address will do.
func (r Request) getRequestedAddress() string { return cmp.Or(r.Spec.Address, r.keptAddress) }

// inheritsAddress is true if the creation requests the address of the replaced VM, which is claimed after its deletion.
func (c *creation) inheritsAddress() bool {
	return c.replaced.ID != 0 && c.getRequestedAddress() == c.replaced.Address.String()
}

func (p *Provisioner) claimRequestedAddress(ctx context.Context, c *creation) error {
	entry, err := p.Catalog.ClaimRequestedAddress(ctx, c.entry, c.getRequestedAddress())
	if err == nil {
		c.entry = entry
	}
	return err
}

// inheritAddress follows the deletion of the replaced VM.
func (p *Provisioner) inheritAddress(ctx context.Context, c *creation) error {
	if !c.inheritsAddress() {
		return nil
	}
	ctx, cancel := p.withTimeout(ctx, attemptTimeout)
	defer cancel()
	if err := p.claimRequestedAddress(ctx, c); err != nil {
		return err
	}
	return p.createAddressGroup(ctx, c.entry)
}

func (p *Provisioner) createAddressGroup(ctx context.Context, entry catalog.Entry) error {
	record := entry.Record
	return addressrecord.Type.Create(ctx, p.Groups, record.ID, entry.Voters, addressrecord.Record{Address: record.Address, AddressGeneration: record.AddressGeneration})
}
