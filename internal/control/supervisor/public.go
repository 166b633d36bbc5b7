package supervisor

import (
	"cmp"

	"evac/internal/cluster/catalog"
	"evac/internal/control/lifecycle"
	"evac/internal/route/firewall/nat"
	"evac/internal/vm/guestcheck"
)

// SetAddressPools gives the guests the public addresses of pools, unless it has had a later revision. It does not block.
func (s *Supervisor) SetAddressPools(pools catalog.PoolCopy) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if pools.Revision >= s.getAddressPools().Revision {
		s.pools.Store(&pools)
	}
	for _, i := range s.instances {
		i.ingressChanged.Notify()
	}
}

func (s *Supervisor) getAddressPools() *catalog.PoolCopy {
	return cmp.Or(s.pools.Load(), &catalog.PoolCopy{})
}

// applyTranslation follows a change of the VM's spec or of the address pools.
func (i *instance) applyTranslation() {
	record, pools := i.getRecord(), i.getAddressPools()
	config := nat.Config{GuestAddress: record.Address, Published: record.Spec.Published, HasOutbound: record.Spec.HasOutboundNAT, PrivateNetworks: pools.PrivateNetworks}
	config.Block, _ = pools.Pools.GetPortBlock(record.Address)
	i.translator.SetConfig(config)
	i.prober.Warnings.NoteChange()
}

// describeEndpointsLocked completes the state that the guest reads.
func (i *instance) describeEndpointsLocked(state *guestcheck.Warning) {
	block, hasBlock := i.getAddressPools().Pools.GetPortBlock(i.record.Address)
	if !hasBlock || !i.record.Spec.UsesPublicAddress() {
		return
	}
	state.PublicAddress, state.PublicPorts = block.PublicAddress, map[string]uint16{}
	for _, published := range i.record.Spec.Published {
		state.PublicPorts[published.String()] = block.GetPublicPort(published)
	}
}

// sendToOverlay translates the guest's packets to public networks.
func (i *instance) sendToOverlay(packets [][]byte) {
	output := i.translator.TranslateOutput(packets)
	if len(output.Private) > 0 {
		i.port.SendPackets(output.Private)
	}
	if len(output.Public) > 0 {
		i.port.SendPublicPackets(output.Public)
	}
	if len(output.Refusals) > 0 && i.getState().Guest == lifecycle.GuestRunning {
		i.guest.DeliverPackets(output.Refusals)
	}
}
