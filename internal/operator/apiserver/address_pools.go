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
		current = current.WithClosingMark(prefix, false) // This cancels a deletion that was interrupted.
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
	// Only a check that follows the marks can end with the removal. See addresspool.Pool.IsClosing.
	for isRemoved := false; !isRemoved; {
		var refusal error
		_, err = catalog.AddressPools.Update(ctx, s.Catalog, func(current addresspool.Set) (remaining addresspool.Set, err error) {
			if remaining, removed, err = current.RemovePools(prefix); err != nil {
				return nil, err
			}
			refusal = s.validatePublicAddressesUnused(ctx, removed)
			if isRemoved = refusal == nil && len(removed.SelectPublic().SelectOpen()) == 0; isRemoved {
				return remaining, nil
			}
			marked := current.WithClosingMark(prefix, refusal == nil)
			if slices.Equal(marked, current) {
				return nil, refusal
			}
			return marked, nil
		})
		if err = cmp.Or(refusal, err); err != nil {
			return nil, err
		}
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

// confirmPublicAddress follows the change from former to updated, which has spec or is being rolled out to it. It fails if
// the VM has started to use the public address of a pool that a concurrent deletion may not have seen it use.
func (s *Server) confirmPublicAddress(ctx context.Context, former, updated vmrecord.Record, spec vmrecord.Spec) error {
	if !spec.UsesPublicAddress() || former.Spec.UsesPublicAddress() {
		return nil
	}
	if err := s.Catalog.PublishRecord(ctx, updated); err != nil {
		return err
	}
	return s.validatePoolUpdate(ctx, former, spec)
}

// withdrawPublicAccess undoes the part of an update that confirmPublicAddress has refused with cause, and returns the error of the call.
func (s *Server) withdrawPublicAccess(ctx context.Context, entry catalog.Entry, cause error) error {
	spec := entry.Record.GetDesiredSpec()
	spec.Published, spec.HasOutboundNAT = nil, false
	record, err := s.Provisioner.UpdateSpec(ctx, entry, spec, s.requireRevision(ctx, getRevision(entry.Record)))
	if err != nil {
		return fmt.Errorf("the update is applied, but the VM may have no public address: %w", cause)
	}
	s.publishRecord(ctx, record)
	return fmt.Errorf("the update is applied without its public access: %w", cause)
}
