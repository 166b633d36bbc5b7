package provision

import (
	"context"
	"fmt"
	"sync"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
)

// replacementTimeout bounds the steps of ReplaceVM from the deletion on.
const replacementTimeout = 3 * CreateTimeout

// ReplaceVM deletes replaced, if precondition accepts it, and creates a VM under its name. The new
// VM holds its address, memory and disk, under a staging name, before the deletion is proposed.
func (p *Provisioner) ReplaceVM(ctx context.Context, replaced vmrecord.Record, request Request, precondition Precondition) (catalog.Entry, error) {
	name, vm := request.Spec.Name, ids.New[ids.VMID]()
	c := &creation{Request: request, vm: vm, entryName: catalog.GetStagingName(name, vm), replaced: replaced}
	allocationCtx, cancel := context.WithTimeout(ctx, CreateTimeout)
	defer cancel()
	p.chooseZones(allocationCtx, c)() // The deletion may take too long for other creations to wait.
	if err := p.allocateResources(allocationCtx, c); err != nil {
		return catalog.Entry{}, fmt.Errorf("VM %s is unchanged, because its replacement could not be allocated beside it: %w", name, err)
	}
	// A caller that disconnects must not leave the name without a VM.
	ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), replacementTimeout)
	var renewals sync.WaitGroup
	renewalCtx, cancelRenewals := context.WithCancel(ctx)
	defer cancel()
	renewals.Go(func() { p.renewReservation(renewalCtx, c) })
	err := p.DeleteVM(ctx, replaced, precondition)
	cancelRenewals()
	renewals.Wait()
	if err != nil {
		p.cancelCreation(ctx, c, false)
		return catalog.Entry{}, err
	}
	if p.inheritAddress(ctx, c) != nil || p.Catalog.Unstage(ctx, name, vm) != nil {
		p.cancelCreation(ctx, c, false)
	} else if entry, err := p.completeCreation(ctx, c); err == nil {
		return entry, nil
	}
	// A chosen host has failed, or a concurrent request has taken the name.
	entry, _, err := p.CreateVM(ctx, request)
	if err != nil {
		return entry, fmt.Errorf("VM %s was deleted, and must be created again: %w", name, err)
	}
	return entry, nil
}

func (p *Provisioner) renewReservation(ctx context.Context, c *creation) {
	for c.owner.Host != 0 && workqueue.Sleep(ctx, placement.ReservationTTL/4) == nil {
		_, _ = p.Placer.ReserveMemoryOn(ctx, c.owner.Host, c.getDemand()) // A VM whose owner declines it is placed again.
	}
}
