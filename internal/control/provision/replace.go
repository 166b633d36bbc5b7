package provision

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
	"evac/internal/disk/image"
	"evac/internal/disk/replicastore"
)

const (
	// replacementTimeout bounds the steps of ReplaceVM from the deletion on.
	replacementTimeout = 3 * CreateTimeout
	// refusalTimeout is how long a refused replacement stays pending. Its first attempt frees its resources in that time.
	refusalTimeout = time.Minute
)

// refusalClasses are the errors of a creation that need an operator.
var refusalClasses = []error{
	placement.ErrNoCapacity, replicastore.ErrNoCapacity, catalog.ErrNoAddresses, catalog.ErrAddressTaken, image.ErrNotFound, vmrecord.ErrInvalidSpec,
}

// ReplaceVM deletes replaced, if precondition accepts it, and creates a VM under its name. The new
// VM holds its address, memory and disk, under a staging name, before the deletion is proposed.
// It inherits the snapshots and the pending update.
// The deletion stores the request, so that ResumeReplacement can repeat a creation that fails after it.
func (p *Provisioner) ReplaceVM(ctx context.Context, replaced vmrecord.Record, request Request, precondition Precondition) (catalog.Entry, error) {
	name, vm := request.Spec.Name, ids.New[ids.VMID]()
	stored, err := p.prepareInheritance(ctx, replaced, request.IsRetained)
	if request.predecessors = stored.predecessors; err != nil {
		return catalog.Entry{}, fmt.Errorf("VM %s is unchanged, because its snapshots could not be kept for its replacement: %w", name, err)
	}
	if request, err = p.keepEndpoints(ctx, request, replaced); err != nil {
		return catalog.Entry{}, fmt.Errorf("VM %s is unchanged: %w", name, err)
	}
	c := &creation{Request: request, vm: vm, entryName: catalog.GetStagingName(name, vm), replaced: replaced}
	allocationCtx, cancel := p.withTimeout(ctx, CreateTimeout)
	defer cancel()
	p.chooseZones(allocationCtx, c)() // The deletion may take too long for other creations to wait.
	if err := p.allocateResources(allocationCtx, c); err != nil {
		return catalog.Entry{}, fmt.Errorf("VM %s is unchanged, because its replacement could not be allocated beside it: %w", name, err)
	} else if request.IsValidation {
		p.cancelCreation(ctx, c, false)
		return catalog.Entry{}, nil
	}
	// A caller that disconnects must not leave the name without a VM.
	ctx, cancel = p.withTimeout(context.WithoutCancel(ctx), replacementTimeout)
	defer cancel()
	stopRenewals := p.startRenewals(ctx, c.owner.Host, c.getDemand())
	err = p.deleteReplacedVM(ctx, c, stored, precondition)
	stopRenewals()
	if err != nil {
		p.cancelCreation(ctx, c, false)
		return catalog.Entry{}, err
	}
	c.pendingUpdate = c.replaced.Replacement.PendingUpdate
	request.replacedVM, request.pendingUpdate = replaced.ID, c.pendingUpdate
	mayRun := p.inheritAddress(ctx, c) == nil && p.Catalog.Unstage(ctx, name, vm, request.replacedVM) == nil
	if mayRun && p.activateCreation(ctx, c) == nil {
		NoteEffect(ctx)
		return c.entry, nil
	}
	// A chosen host has failed, or a concurrent request has taken the name.
	if !p.cancelCreation(ctx, c, mayRun) {
		NoteEffect(ctx)
		return c.entry, nil
	}
	entry, _, err := p.CreateVM(ctx, request)
	if errors.Is(err, vmrecord.ErrConflict) {
		return entry, fmt.Errorf("VM %s was deleted, and another request or a recovery has ended its replacement: %w", name, catalog.ErrNotFound)
	} else if err != nil {
		return entry, fmt.Errorf("VM %s was deleted, and its replacement does not exist yet; create it again: %w", name, err)
	}
	return entry, nil
}

// deleteReplacedVM fails if another request has deleted the VM. Unlike a deletion, a replacement is not idempotent:
// it would bring back a VM whose deletion was acknowledged.
func (p *Provisioner) deleteReplacedVM(ctx context.Context, c *creation, stored inheritance, precondition Precondition) error {
	var wasProposed bool
	c.replaced.Replacement = &vmrecord.Replacement{Spec: c.Spec, IsStopped: c.IsStopped, VM: c.vm, KeptAddress: c.keptAddress, CreateTime: time.Now(), Predecessors: c.predecessors}
	change := intentChange{intent: vmrecord.IntentDeleted, successor: c.vm, replacement: c.replaced.Replacement}
	prepareDeletion := Precondition(func(current vmrecord.Record) (err error) {
		if err := precondition(current); err != nil {
			return err
		} else if change.replacement.LateSnapshots, err = p.findLateSnapshots(ctx, current, stored); err != nil {
			return fmt.Errorf("VM %s is unchanged, because its snapshots cannot be read: %w", c.Spec.Name, err)
		}
		change.replacement.PendingUpdate = current.PendingUpdate.ConvertForReplacement()
		return nil
	})
	record, err := p.proposeIntent(ctx, c.replaced, change, prepareDeletion.recordVerdict(&wasProposed))
	isDeleted := err == nil || errors.Is(err, multiraft.ErrGroupNotFound)
	if isDeleted && !wasProposed || err == nil && record.Successor != c.vm {
		return fmt.Errorf("another request has deleted or replaced VM %s: %w", c.Spec.Name, catalog.ErrNotFound)
	}
	return p.completeDeletion(ctx, c.replaced, err)
}

// ResumeReplacement creates the VM of a replacement that has been pending for age.
func (p *Provisioner) ResumeReplacement(ctx context.Context, pending catalog.PendingReplacement, age time.Duration) error {
	spec := pending.Replacement.Spec
	_, _, err := p.CreateVM(ctx, Request{
		Spec: spec, IsStopped: pending.Replacement.IsStopped, replacedVM: pending.ReplacedVM, keptAddress: pending.Replacement.KeptAddress,
		predecessors: pending.Replacement.Predecessors, pendingUpdate: pending.Replacement.PendingUpdate,
	})
	if age < refusalTimeout || !slices.ContainsFunc(refusalClasses, func(class error) bool { return errors.Is(err, class) }) {
		return err
	}
	event := catalog.NewRefusalEvent(spec, fmt.Errorf("the VM was deleted, and its replacement is refused: %w", err))
	if err := p.Catalog.AppendEvent(ctx, event); err != nil {
		return err
	}
	return p.Catalog.CancelReplacement(ctx, spec.Name, pending.ReplacedVM)
}

// DeleteReplacement is DeleteVM for the entry of a pending replacement.
func (p *Provisioner) DeleteReplacement(ctx context.Context, pending catalog.Entry, precondition Precondition) error {
	name := pending.Record.Spec.Name
	if err := precondition(pending.Record); err != nil {
		return err
	} else if err := p.Catalog.CancelReplacement(ctx, name, pending.ReplacedVM); err != nil {
		return err
	}
	NoteEffect(ctx)
	switch entry, err := p.Catalog.GetEntry(ctx, name); {
	case errors.Is(err, catalog.ErrNotFound):
		return nil
	case err != nil:
		return err
	case entry.State == catalog.EntryActive:
		return fmt.Errorf("VM %s has meanwhile been created with ID %s; repeat the deletion: %w", name, entry.Record.ID, vmrecord.ErrConflict)
	case entry.State == catalog.EntryAbandoned:
		return p.completeDeletion(ctx, entry.Record, p.abandonCreation(ctx, entry, true))
	}
	return nil
}

// startRenewals renews the reservation on host, unless that is zero, until ctx ends or stop has returned.
func (p *Provisioner) startRenewals(ctx context.Context, host ids.HostID, demand placement.Demand) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var renewals sync.WaitGroup
	renewals.Go(func() {
		for host != 0 && workqueue.Sleep(ctx, placement.ReservationTTL/4) == nil {
			_, _ = p.Placer.ReserveMemoryOn(ctx, host, demand) // A VM that has lost its reservation is placed again.
		}
	})
	return func() {
		cancel()
		renewals.Wait()
	}
}
