package apiserver

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"slices"

	"connectrpc.com/connect"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/catalog/addresspool"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/provision"
	"evac/internal/operator/clusterstate"
)

func convertPools(pools addresspool.Set) (converted []*evacv1.AddressPool) {
	for _, pool := range pools {
		converted = append(converted, &evacv1.AddressPool{
			Prefix: pool.Prefix.String(), Zone: pool.Zone, PublicAddress: formatOptionalAddress(pool.PublicAddress), RoutedAddress: formatOptionalAddress(pool.GatewayAddress),
		})
	}
	return converted
}

// CreateAddressPools implements the API call of the same name.
func (s *Server) CreateAddressPools(ctx context.Context, request *evacv1.CreateAddressPoolsRequest) (*evacv1.CreateAddressPoolsResponse, error) {
	if err := vmrecord.ValidateName("zone", request.Zone); err != nil {
		return nil, fmt.Errorf("%w: %w", addresspool.ErrInvalid, err)
	}
	prefix, err := addresspool.ParsePrefix(request.Prefix, s.Catalog.Network)
	if err != nil {
		return nil, err
	}
	added, err := addresspool.SplitPrefix(prefix, request.Zone)
	if err == nil {
		added, err = added.WithPublicAddresses(request.PublicAddresses, s.Catalog.Network)
	}
	if err = cmp.Or(err, s.validateNoNodeHasAddress(added)); err != nil {
		return nil, err
	}
	response := &evacv1.CreateAddressPoolsResponse{Pools: convertPools(added)}
	_, err = catalog.AddressPools.Update(ctx, s.Catalog, func(current addresspool.Set) (addresspool.Set, error) {
		union, err := current.AddPools(added)
		response.CreatedCount = int32(len(slices.DeleteFunc(slices.Clone(added), func(pool addresspool.Pool) bool { return slices.Contains(current, pool) })))
		if err == nil && response.CreatedCount > 0 {
			err = s.validateZoneHasNode(request.Zone)
		}
		return union, err
	})
	if err != nil {
		return nil, err
	}
	return response, nil
}

// validateZoneHasNode catches a misspelled zone.
func (s *Server) validateZoneHasNode(zone string) error {
	for _, member := range s.Members.ListMembers() {
		if member.Zone == zone {
			return nil
		}
	}
	return newError(connect.CodeFailedPrecondition, "zone %s has no running agent or gateway; see evac host list", zone)
}

// DeleteAddressPools implements the API call of the same name.
func (s *Server) DeleteAddressPools(ctx context.Context, request *evacv1.DeleteAddressPoolsRequest) (*evacv1.DeleteAddressPoolsResponse, error) {
	prefix, err := addresspool.ParsePrefix(request.Prefix, s.Catalog.Network)
	if err != nil {
		return nil, err
	}
	var removed addresspool.Set
	_, err = catalog.AddressPools.Update(ctx, s.Catalog, func(current addresspool.Set) (remaining addresspool.Set, err error) {
		remaining, removed, err = current.RemovePools(prefix)
		return remaining, cmp.Or(err, s.validatePublicAddressesUnused(ctx, removed))
	})
	if err != nil {
		return nil, err
	}
	return &evacv1.DeleteAddressPoolsResponse{Pools: convertPools(removed)}, nil
}

// ListAddressPools implements the API call of the same name.
func (s *Server) ListAddressPools(ctx context.Context, _ *evacv1.ListAddressPoolsRequest) (*evacv1.ListAddressPoolsResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	pools, err := catalog.AddressPools.Read(ctx, s.Catalog)
	if err != nil {
		return nil, err
	}
	entries, errs := s.Catalog.ListEntries(ctx)
	if err := errs.ToError(); err != nil {
		return nil, err
	}
	hosts, err := s.Cluster.ListHosts(ctx)
	if err != nil {
		return nil, err
	}
	response, byPrefix := &evacv1.ListAddressPoolsResponse{Pools: convertPools(pools)}, map[netip.Prefix]*evacv1.AddressPool{}
	for index, pool := range pools {
		response.Pools[index].Gateways, byPrefix[pool.Prefix] = clusterstate.ListPoolGateways(hosts, pool), response.Pools[index]
	}
	for _, entry := range entries {
		if pool, isFound := pools.FindPool(entry.Record.Address); isFound {
			listed := byPrefix[pool.Prefix]
			listed.VmCount++
			if owner, isKnown := s.Members.GetMember(entry.Record.Owner.Host); isKnown && owner.Zone != pool.Zone {
				listed.AwayVmCount++
			}
		}
	}
	return response, nil
}

// validatePoolUpdate refuses a spec that newly needs a pool in which the address of current is not.
func (s *Server) validatePoolUpdate(ctx context.Context, current vmrecord.Record, spec vmrecord.Spec) error {
	if spec.Zone == current.Spec.Zone {
		spec.Zone = ""
	}
	if spec.Zone == "" && (!spec.UsesPublicAddress() || current.Spec.UsesPublicAddress()) {
		return nil
	}
	pools, err := catalog.AddressPools.Read(ctx, s.Catalog)
	if err != nil {
		return err
	} else if err := provision.ValidatePoolOfAddress(pools, spec, current.Address); err != nil {
		return newError(connect.CodeFailedPrecondition, "VM %s: %w; only a replacement can change its address", spec.Name, err)
	}
	return nil
}
