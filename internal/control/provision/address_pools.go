package provision

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/catalog/addresspool"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
)

// LoadPools returns the address pools for a new VM of spec, or vmrecord.ErrInvalidSpec if none of them suits it.
// Only a spec that needs a pool depends on the shard that has the settings.
func (p *Provisioner) LoadPools(ctx context.Context, spec vmrecord.Spec) (addresspool.Set, error) {
	if pools, isKnown := catalog.AddressPools.GetCached(p.Catalog); isKnown && !needsPool(spec) {
		return pools, nil
	}
	ctx, cancel := p.withTimeout(ctx, attemptTimeout)
	defer cancel()
	pools, err := catalog.AddressPools.Read(ctx, p.Catalog)
	if !needsPool(spec) {
		return pools, nil //nolint:nilerr // An address outside the pools costs only money.
	} else if err != nil {
		return nil, err
	}
	if address, err := netip.ParseAddr(spec.Address); err == nil {
		if err := ValidatePoolOfAddress(pools, spec, address); err != nil {
			return nil, fmt.Errorf("%w: %w", vmrecord.ErrInvalidSpec, err)
		}
	} else if len(selectEligiblePools(pools, spec)) == 0 {
		return nil, fmt.Errorf("%w: %s has no address pool%s; see evac address-pool create", vmrecord.ErrInvalidSpec, describeZone(spec), describePublicNeed(spec))
	}
	return pools, nil
}

func needsPool(spec vmrecord.Spec) bool { return spec.Zone != "" || spec.UsesPublicAddress() }

func describeZone(spec vmrecord.Spec) string {
	if spec.Zone == "" {
		return "the cluster"
	}
	return "zone " + spec.Zone
}

func describePublicNeed(spec vmrecord.Spec) string {
	if spec.UsesPublicAddress() {
		return " with a public address"
	}
	return ""
}

// ValidatePoolOfAddress returns an error unless a VM at address can have the zone and the public access of spec.
func ValidatePoolOfAddress(pools addresspool.Set, spec vmrecord.Spec, address netip.Addr) error {
	if spec.Zone != "" && pools.GetHomeZone(address) != spec.Zone {
		return fmt.Errorf("address %s is in no address pool of zone %s", address, spec.Zone)
	}
	if _, hasBlock := pools.GetPortBlock(address); spec.UsesPublicAddress() && !hasBlock {
		return fmt.Errorf("address %s has no public ports, because it is in no address pool with a public address, or is the first of its pool", address)
	}
	if pool, _ := pools.FindPool(address); spec.UsesPublicAddress() && pool.IsClosing {
		return fmt.Errorf("address pool %s is being deleted; if that was interrupted, delete or create the pool again", pool.Prefix)
	}
	return nil
}

// selectEligiblePools returns the pools from which a VM of spec may get an address that it does not request.
func selectEligiblePools(pools addresspool.Set, spec vmrecord.Spec) addresspool.Set {
	if pools = pools.SelectShared(); spec.UsesPublicAddress() {
		pools = pools.SelectPublic().SelectOpen()
	}
	if spec.Zone != "" {
		pools = pools.SelectZone(spec.Zone)
	}
	return pools
}

// keepEndpoints gives request the address and the slots of replaced, if both use a public address and that one suits it.
func (p *Provisioner) keepEndpoints(ctx context.Context, request Request, replaced vmrecord.Record) (Request, error) {
	if !request.Spec.UsesPublicAddress() || !replaced.Spec.UsesPublicAddress() {
		return request, nil
	}
	request.Spec = request.Spec.WithSlotsOf(replaced.Spec)
	pools, err := p.LoadPools(ctx, request.Spec)
	if err == nil && request.Spec.Address == "" && ValidatePoolOfAddress(pools, request.Spec, replaced.Address) == nil {
		request.keptAddress = replaced.Address.String()
	}
	return request, err
}

// needsPoolAddress is true if the address is allocated after the host, whose zone selects the pool.
func (c *creation) needsPoolAddress() bool { return len(c.pools) > 0 && c.getRequestedAddress() == "" }

// listAddressScopes returns where vm seeks its address, best first. hostZone is empty for a VM without a host.
func listAddressScopes(pools addresspool.Set, vm ids.VMID, spec vmrecord.Spec, hostZone string) (scopes []catalog.AddressScope) {
	addScope := func(pools addresspool.Set) {
		if len(pools) > 0 {
			scopes = append(scopes, catalog.AddressScope{Pools: placement.OrderPools(pools, vm)})
		}
	}
	eligible := selectEligiblePools(pools, spec)
	if hostZone == "" {
		addScope(eligible)
	} else {
		addScope(eligible.SelectZone(hostZone))
	}
	// An address of another zone's pool would make the VM move there.
	if !needsPool(spec) {
		scopes = append(scopes, catalog.AddressScope{ExcludedPools: pools.ListPrefixes()})
	}
	if hostZone != "" {
		addScope(slices.DeleteFunc(eligible, func(pool addresspool.Pool) bool { return pool.Zone == hostZone }))
	}
	return scopes
}

// confirmPublicAddress follows the claim of the address. See addresspool.Pool.IsClosing.
func (p *Provisioner) confirmPublicAddress(ctx context.Context, c *creation) error {
	if !c.Spec.UsesPublicAddress() || !c.entry.Record.Address.IsValid() {
		return nil
	}
	ctx, cancel := p.withTimeout(ctx, attemptTimeout)
	defer cancel()
	pools, err := catalog.AddressPools.Read(ctx, p.Catalog)
	if err != nil {
		return err
	}
	return ValidatePoolOfAddress(pools, c.Spec, c.entry.Record.Address)
}

func (p *Provisioner) claimPoolAddress(ctx context.Context, c *creation) error {
	host, _ := p.Placer.Members.GetMember(c.owner.Host)
	entry, err := p.Catalog.ClaimFreeAddress(ctx, c.entry, listAddressScopes(c.pools, c.vm, c.Spec, host.Zone)...)
	if err == nil {
		c.entry = entry
	} else if errors.Is(err, catalog.ErrNoAddresses) && needsPool(c.Spec) {
		return fmt.Errorf("the address pools of %s%s are full; add one with evac address-pool create: %w", describeZone(c.Spec), describePublicNeed(c.Spec), err)
	}
	return err
}
