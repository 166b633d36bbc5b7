package routelease

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/catalog/addresspool"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/addressrecord"
	"evac/internal/network/transport"
)

// minNudgeInterval batches the changes of many groups into one heartbeat per gateway.
const minNudgeInterval = 10 * time.Millisecond

var errVoucherClosed = errors.New("route voucher is closed")

// HeartbeatHandler receives what a gateway reports about itself.
type HeartbeatHandler func(gateway ids.HostID, state GatewayState, pools addresspool.Ranges)

// Voucher answers the gateways' heartbeats for the local replicas of address groups.
type Voucher struct {
	transport   *transport.Transport
	groups      *multiraft.Node
	onHeartbeat HeartbeatHandler
	unsubscribe func()
	ctx         context.Context
	cancel      context.CancelFunc
	worker      sync.WaitGroup
	changed     chan struct{}
	startTime   time.Time
	// dirty has the VMIDs whose replicas changed since they were read into log. A key is added
	// before the replica acknowledges an append, and buildReply runs only after a refresh, so no
	// heartbeat sent after that acknowledgement renews the old vouch.
	dirty sync.Map

	// mu guards the fields below. It is held while a replica is read.
	mu  sync.Mutex
	log *vouchLog
	// contacts holds the active gateways.
	contacts gatewayContacts
	// establishedRoutes holds the VMs whose routes the gateways can already have leased.
	establishedRoutes map[ids.VMID]bool
}

// StartVoucher registers the heartbeat handler on t. If onHeartbeat is not nil, it is called for
// every heartbeat, possibly concurrently.
func StartVoucher(t *transport.Transport, groups *multiraft.Node, onHeartbeat HeartbeatHandler) *Voucher {
	v := &Voucher{
		transport:   t,
		groups:      groups,
		onHeartbeat: onHeartbeat,
		changed:     make(chan struct{}, 1),
		startTime:   time.Now(),
		log:         newVouchLog(),
		contacts:    gatewayContacts{},

		establishedRoutes: map[ids.VMID]bool{},
	}
	v.ctx, v.cancel = context.WithCancel(context.Background())
	v.unsubscribe = groups.OnChange(ids.KindAddress, v.markDirty)
	for _, info := range groups.ListLocalGroups() {
		if info.Group.Kind == ids.KindAddress {
			v.markDirty(info.Group)
		}
	}
	heartbeatMethod.Handle(t, v.handleHeartbeat)
	v.worker.Go(v.runNudges)
	return v
}

// Close stops vouching.
func (v *Voucher) Close() {
	v.cancel()
	v.unsubscribe()
	v.worker.Wait()
}

func (v *Voucher) markDirty(group ids.GroupID) {
	v.dirty.Store(ids.VMID(group.Key), nil)
	workqueue.Notify(v.changed)
}

func (v *Voucher) handleHeartbeat(_ context.Context, gateway ids.HostID, request heartbeatRequest) (heartbeatReply, error) {
	if v.ctx.Err() != nil {
		return heartbeatReply{}, errVoucherClosed // Changes are no longer observed.
	}
	v.mu.Lock()
	v.refreshLocked()
	reply := v.log.buildReply(request.Known)
	v.contacts.recordHeartbeat(gateway, request.Pools)
	v.contacts[gateway].idleTime = request.IdleTime
	v.mu.Unlock()
	if v.onHeartbeat != nil {
		v.onHeartbeat(gateway, request.State, request.Pools)
	}
	return reply, nil
}

func (v *Voucher) refreshLocked() {
	for key := range v.dirty.Range {
		v.dirty.Delete(key)
		vm := key.(ids.VMID)
		record, info, ok := addressrecord.Type.GetLocal(v.groups, vm)
		hasRoute := ok && !record.Suspended && record.Owner != 0
		if !hasRoute {
			delete(v.establishedRoutes, vm)
		} else if host := v.transport.GetHost(); !slices.Contains(info.Voters, host) && !slices.Contains(info.OutgoingVoters, host) {
			v.establishedRoutes[vm] = true // The voters that this replica is joining have offered the route.
		}
		if !ok || !info.Settled || record.Suspended {
			v.log.withdrawVouch(vm)
			continue
		}
		isNew := v.log.putVouch(vouch{
			VM: vm, Address: record.Address, AddressGeneration: record.AddressGeneration, Owner: record.Owner, Epoch: record.Epoch,
			Voters:         slices.Sorted(slices.Values(info.Voters)),
			OutgoingVoters: slices.Sorted(slices.Values(info.OutgoingVoters)),
			ConfigIndex:    info.ConfigIndex,
			OriginDigest:   info.OriginDigest,
		})
		// The record of a new VM has no route to offer, and no epoch to end.
		if isNew && record.Epoch != 0 {
			v.contacts.requestNudges(record.Address, v.establishedRoutes[vm])
			workqueue.Notify(v.changed)
		}
		if hasRoute {
			v.establishedRoutes[vm] = true
		}
	}
}

func (v *Voucher) runNudges() {
	for {
		select {
		case <-v.ctx.Done():
			return
		case <-v.changed:
		}
		v.mu.Lock()
		v.refreshLocked()
		gateways := v.contacts.takeNudges()
		v.mu.Unlock()
		if len(gateways) == 0 {
			continue
		}
		for _, gateway := range gateways {
			v.transport.Send(gateway, nudgeMessage, nil)
		}
		workqueue.SleepWhileActive(v.ctx, minNudgeInterval*time.Duration(v.groups.GetWorkLimit().GetOverloadFactor()))
	}
}
