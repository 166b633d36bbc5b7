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
)

func formatOptionalAddress(address netip.Addr) string {
	if !address.IsValid() {
		return ""
	}
	return address.String()
}

// ParsePublicAccess sets the published ports and the outbound NAT of spec from message.
func ParsePublicAccess(message *evacv1.VMSpec, spec *vmrecord.Spec) error {
	var publishErr, outboundErr error
	spec.Published, publishErr = vmrecord.ParsePublished(message.GetPublish())
	spec.HasOutboundNAT, outboundErr = vmrecord.ParseOutbound(message.GetOutbound())
	return cmp.Or(publishErr, outboundErr)
}

// ConvertPublicAccess is the inverse of ParsePublicAccess.
func ConvertPublicAccess(spec vmrecord.Spec, message *evacv1.VMSpec) *evacv1.VMSpec {
	if message.Publish, message.Outbound = vmrecord.FormatPublished(spec.Published), ""; spec.HasOutboundNAT {
		message.Outbound = vmrecord.OutboundNAT
	}
	return message
}

func (s *Server) addEndpoints(vm *evacv1.VM, record vmrecord.Record) {
	block, hasBlock := s.Catalog.GetAddressPools().GetPortBlock(record.Address)
	if !hasBlock {
		return
	}
	vm.PublicAddress = block.PublicAddress.String()
	for _, published := range record.Spec.Published {
		vm.Endpoints = append(vm.Endpoints, &evacv1.Endpoint{
			Protocol: published.GetProtocol(), GuestPort: uint32(published.Port), Address: vm.PublicAddress, Port: uint32(block.GetPublicPort(published)),
		})
	}
}

// validateNoNodeHasAddress refuses a public address that the gateways would route away from a node.
func (s *Server) validateNoNodeHasAddress(pools addresspool.Set) error {
	for _, member := range s.Members.ListMembers() {
		for _, pool := range pools {
			if pool.GatewayAddress.IsValid() && pool.GatewayAddress == member.Address.Addr() {
				return fmt.Errorf("%w: %s is the address of node %s", addresspool.ErrInvalid, pool.GatewayAddress, member.Name)
			}
		}
	}
	return nil
}

// mayUsePublicAddress includes both outcomes of an active rollout.
func mayUsePublicAddress(record *vmrecord.Record) bool {
	specs := []*vmrecord.Spec{&record.Spec}
	if record.Rollout.IsActive() {
		specs = append(specs, record.Rollout.Spec, record.Rollout.FormerSpec)
	}
	return slices.ContainsFunc(specs, func(spec *vmrecord.Spec) bool { return spec != nil && spec.UsesPublicAddress() })
}

// validatePublicAddressesUnused refuses the deletion of pools whose public addresses a VM uses.
func (s *Server) validatePublicAddressesUnused(ctx context.Context, pools addresspool.Set) error {
	if len(pools.SelectPublic()) == 0 {
		return nil
	}
	entries, errs := s.Catalog.ListEntriesInAnyState(ctx)
	for _, entry := range entries {
		if block, hasBlock := pools.GetPortBlock(entry.Record.Address); hasBlock && mayUsePublicAddress(&entry.Record) {
			return newError(connect.CodeFailedPrecondition, "VM %s uses the public address %s; delete it, or update it with --publish none --outbound none", entry.Record.Spec.Name, block.PublicAddress)
		}
	}
	return errs.ToError()
}

func (s *Server) readPrivateNetworks(ctx context.Context) (texts []string, err error) {
	networks, err := catalog.PrivateNetworks.Read(ctx, s.Catalog)
	for _, prefix := range networks.OrDefault() {
		texts = append(texts, prefix.String())
	}
	return texts, err
}
