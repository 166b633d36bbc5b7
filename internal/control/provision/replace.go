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
	"evac/internal/disk/blockstore"
	"evac/internal/disk/image"
	"evac/internal/format/version"
)

const (
	// replacementTimeout bounds the steps of ReplaceVM from the deletion on.
	replacementTimeout = 3 * CreateTimeout
	// refusalTimeout is how long a refused replacement stays pending. Its first attempt frees its resources in that time.
	refusalTimeout = time.Minute
)

// refusalClasses are the errors of a creation that need an operator.
var refusalClasses = []error{
	placement.ErrNoCapacity, blockstore.ErrNoCapacity, catalog.ErrNoAddresses, catalog.ErrAddressTaken, image.ErrNotFound, vmrecord.ErrInvalidSpec,
}

var errClaimEnded = errors.New("the replacement took too long to exclude a concurrent deletion")

// ReplaceVM deletes replaced, if precondition accepts it, and creates a VM under its name. The new
// VM holds its address, memory and disk, under a staging name, before the deletion is proposed.
// The deletion stores the request, so that ResumeReplacement can repeat a creation that fails after it.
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
	defer cancel()
	stopRenewals := p.startRenewals(ctx, c.owner.Host, c.getDemand())
	err := p.deleteReplacedVM(ctx, c, precondition)
	stopRenewals()
	if err != nil {
		p.cancelCreation(ctx, c, false)
		return catalog.Entry{}, err
	}
	if c.replaced.Replacement != nil {
		request.replacedVM = replaced.ID
	}
	mayRun := p.inheritAddress(ctx, c) == nil && p.Catalog.Unstage(ctx, name, vm, request.replacedVM) == nil
	if mayRun && p.activateCreation(ctx, c) == nil {
		noteEffect(ctx)
		return c.entry, nil
	}
	// A chosen host has failed, or a concurrent request has taken the name.
	if request.replacedVM == 0 {
		request.placeholder = ids.New[ids.VMID]()
		defer p.removePlaceholder(ctx, request)
		err = p.registerPlaceholder(ctx, c, request.placeholder)
	}
	if !p.cancelCreation(ctx, c, mayRun) {
		noteEffect(ctx)
		return c.entry, nil
	}
	var entry catalog.Entry
	var isCreated bool
	if err == nil {
		entry, isCreated, err = p.CreateVM(ctx, request)
	}
	// Without a pending replacement, only another request can have created the VM.
	if errors.Is(err, vmrecord.ErrConflict) || err == nil && !isCreated && request.replacedVM == 0 {
		return entry, fmt.Errorf("VM %s was deleted, and another request or a recovery has ended its replacement: %w", name, catalog.ErrNotFound)
	} else if err != nil {
		return entry, fmt.Errorf("VM %s was deleted, and its replacement does not exist yet; create it again: %w", name, err)
	}
	return entry, nil
}

// registerPlaceholder stands for a catalog.PendingReplacement at cluster version 2. It stages an entry without
// resources, which makes waitForSuccessor wait between two attempts. It fails if the entry of c has ended before
// that, because a deletion may then have succeeded.
func (p *Provisioner) registerPlaceholder(ctx context.Context, c *creation, placeholder ids.VMID) error {
	ctx, cancel := context.WithTimeout(ctx, CreateTimeout)
	defer cancel()
	summary := catalog.Summary{Record: vmrecord.Record{ID: placeholder, Spec: c.Spec}, Voters: c.entry.Voters}
	// The catalog allocates no address for a spec that requests one.
	summary.Record.Spec.Name, summary.Record.Spec.Address = catalog.GetStagingName(c.Spec.Name, placeholder), c.replaced.Address.String()
	if _, err := p.Catalog.Register(ctx, summary, 0); err != nil {
		return err
	}
	return p.requireCreating(ctx, c.Spec.Name, c.vm)
}

func (p *Provisioner) removePlaceholder(ctx context.Context, request Request) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	_ = p.Catalog.Remove(ctx, request.Spec.Name, request.placeholder, nil) // Otherwise the leader of the shard abandons it.
}

// requireCreating returns errClaimEnded unless vm has an entry in catalog.EntryCreating that claims name.
func (p *Provisioner) requireCreating(ctx context.Context, name string, vm ids.VMID) error {
	entries, err := p.Catalog.ListClaimants(ctx, name)
	if err == nil && !slices.ContainsFunc(entries, func(entry catalog.Entry) bool { return entry.Record.ID == vm && entry.State == catalog.EntryCreating }) {
		return errClaimEnded
	}
	return err
}

// deleteReplacedVM fails if another request has deleted the VM. Unlike a deletion, a replacement is not idempotent:
// it would bring back a VM whose deletion was acknowledged.
func (p *Provisioner) deleteReplacedVM(ctx context.Context, c *creation, precondition Precondition) error {
	// Before version 3 no successor is recorded, and the request whose VM takes the name succeeds. See waitForSuccessor.
	recordsSuccessor, wasProposed := p.Placer.Transport.GetVersions().IsEnabled(version.V3), false
	if recordsSuccessor {
		c.replaced.Replacement = &vmrecord.Replacement{Spec: c.Spec, IsStopped: c.IsStopped, VM: c.vm, CreateTime: time.Now()}
	}
	change := intentChange{intent: vmrecord.IntentDeleted, successor: c.vm, replacement: c.replaced.Replacement}
	record, err := p.proposeIntent(ctx, c.replaced, change, precondition.recordVerdict(&wasProposed))
	isDeleted := err == nil || errors.Is(err, multiraft.ErrGroupNotFound)
	if isDeleted && !wasProposed || err == nil && recordsSuccessor && record.Successor != c.vm {
		return fmt.Errorf("another request has deleted or replaced VM %s: %w", c.Spec.Name, catalog.ErrNotFound)
	}
	return p.completeDeletion(ctx, c.replaced, err)
}

// waitForSuccessor stands for vmrecord.Record.Successor at cluster version 2. Each replacement that may have deleted
// the VM was staged before that commit, and has an entry until it takes the name or gives up.
func (p *Provisioner) waitForSuccessor(ctx context.Context, deleted vmrecord.Record) (ids.VMID, error) {
	for {
		entries, err := p.Catalog.ListClaimants(ctx, deleted.Spec.Name)
		entries = slices.DeleteFunc(entries, func(entry catalog.Entry) bool {
			return entry.Record.ID == deleted.ID || entry.State == catalog.EntryAbandoned
		})
		if len(entries) == 0 {
			return 0, err
		}
		for _, entry := range entries {
			if entry.State == catalog.EntryActive {
				return entry.Record.ID, nil
			}
		}
		if err := workqueue.Sleep(ctx, creationPollInterval); err != nil {
			return 0, err
		}
	}
}

// ResumeReplacement creates the VM of a replacement that has been pending for age.
func (p *Provisioner) ResumeReplacement(ctx context.Context, pending catalog.PendingReplacement, age time.Duration) error {
	spec := pending.Replacement.Spec
	_, _, err := p.CreateVM(ctx, Request{Spec: spec, IsStopped: pending.Replacement.IsStopped, replacedVM: pending.ReplacedVM})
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
	noteEffect(ctx)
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
