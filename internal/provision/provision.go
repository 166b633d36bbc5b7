// Package provision creates and destroys a VM's catalog entry, disk and groups.
//
// A creation registers its name first, with the hosts that it will use, and activates the entry
// last. Whatever a failed creation leaves behind can therefore be found from its entry.
package provision

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"evac/internal/blockstore"
	"evac/internal/catalog"
	"evac/internal/ids"
	"evac/internal/multiraft"
	"evac/internal/ownership/addressrecord"
	"evac/internal/ownership/diskrecord"
	"evac/internal/ownership/vmrecord"
	"evac/internal/placement"
	"evac/internal/wire"
	"evac/internal/workqueue"
)

const (
	// CreateTimeout bounds CreateVM, apart from the removal of a failed attempt.
	CreateTimeout = 8 * time.Second
	// attemptTimeout bounds the creation of the groups, so that a chosen host that has just
	// crashed leaves time for another attempt.
	attemptTimeout = 3 * time.Second
	cleanupTimeout = 1500 * time.Millisecond
	pollInterval   = 50 * time.Millisecond
)

// ErrExists means that the name belongs to a VM with another spec.
var ErrExists = wire.NewError("vm_exists", "a VM with this name and another spec exists")

// errRetry marks an attempt that failed for a reason that another attempt may not meet.
var errRetry = errors.New("the creation did not complete")

// Provisioner has no state of its own.
type Provisioner struct {
	Groups    *multiraft.Node
	Catalog   *catalog.Client
	Disks     *blockstore.Store
	Placer    *placement.Placer
	GroupSize int
}

// CreateVM returns the entry of a VM that has an owner, and whether this call created it.
func (p *Provisioner) CreateVM(ctx context.Context, spec vmrecord.Spec) (entry catalog.Entry, created bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, CreateTimeout)
	defer cancel()
	for {
		entry, err = p.Catalog.GetEntry(ctx, spec.Name)
		switch {
		case errors.Is(err, catalog.ErrNotFound):
			if entry, err = p.attemptCreation(ctx, spec); !errors.Is(err, errRetry) {
				return entry, err == nil, err
			}
		case err != nil:
			return entry, false, err
		case entry.State != catalog.EntryActive || entry.Record.Intent == vmrecord.IntentDeleted:
			err = fmt.Errorf("another creation or a deletion of VM %s is in progress: %w", spec.Name, vmrecord.ErrConflict)
		case entry.Record.Spec.Equal(spec):
			return entry, false, nil
		default:
			return entry, false, fmt.Errorf("VM %s: %w", spec.Name, ErrExists)
		}
		if workqueue.Sleep(ctx, pollInterval) != nil {
			return catalog.Entry{}, false, err
		}
	}
}

func (p *Provisioner) attemptCreation(ctx context.Context, spec vmrecord.Spec) (entry catalog.Entry, err error) {
	vm := ids.New[ids.VMID]()
	owner, err := p.Placer.ReserveMemory(ctx, placement.Demand{VM: vm, MemoryBytes: spec.MemoryBytes, Priority: spec.Priority, AntiAffinityGroup: spec.AntiAffinityGroup})
	if err != nil {
		return entry, err
	}
	defer func() {
		if err != nil {
			p.Placer.CancelReservation(ctx, owner.Host, vm)
		}
	}()
	diskHosts, err := p.Placer.ChooseDiskHosts(ctx, vm, spec.DiskBytes)
	if err != nil {
		return entry, err
	}
	summary := catalog.Summary{
		Record: vmrecord.Record{ID: vm, Spec: spec},
		Voters: p.Placer.ChooseVoters(ctx, placement.VoterRequest{Key: uint64(vm), Count: p.GroupSize, Required: diskHosts}),
	}
	summary.SetDisk(diskrecord.NewRecord(spec.DiskBytes, diskHosts))
	if entry, err = p.Catalog.Register(ctx, summary); err != nil {
		return entry, err
	}
	if entry.Record.ID != vm {
		return entry, fmt.Errorf("%w: another creation took the name", errRetry)
	}
	entry.Record = vmrecord.NewRecord(vm, spec, entry.Record.Address, owner, time.Now())
	if err = p.createResources(ctx, entry, diskHosts); err == nil {
		return entry, nil
	}
	cleanupCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	// If this fails, the leader of the catalog shard finishes it.
	if errors.Is(p.AbandonCreation(cleanupCtx, entry), errActivated) {
		return entry, nil
	}
	return entry, fmt.Errorf("%w: %w", errRetry, err)
}

func (p *Provisioner) createResources(ctx context.Context, entry catalog.Entry, diskHosts []ids.HostID) error {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	record := entry.Record
	var group errgroup.Group
	group.Go(func() error { return p.Disks.CreateDisk(ctx, record.ID, record.Spec.DiskBytes, diskHosts) })
	group.Go(func() error {
		return addressrecord.Type.Create(ctx, p.Groups, record.ID, entry.Voters, addressrecord.Record{Address: record.Address})
	})
	if err := group.Wait(); err != nil {
		return err
	}
	if err := vmrecord.Type.Create(ctx, p.Groups, record.ID, entry.Voters, record); err != nil {
		return err
	}
	// The record goes first, so that no listing shows the entry without it.
	if err := p.Catalog.PublishRecord(ctx, record); err != nil {
		return err
	}
	return p.Catalog.SetState(ctx, record.Spec.Name, record.ID, catalog.EntryActive)
}

var errActivated = errors.New("the creation has succeeded")

// ResolveCreation ends a creation whose agent has failed. A VM whose record has been published is
// complete and is kept: a forced recovery of the catalog may have lost its activation.
func (p *Provisioner) ResolveCreation(ctx context.Context, entry catalog.Entry) error {
	if entry.State == catalog.EntryCreating && entry.Record.Revision > 0 {
		return p.Catalog.SetState(ctx, entry.Record.Spec.Name, entry.Record.ID, catalog.EntryActive)
	}
	return p.AbandonCreation(ctx, entry)
}

// AbandonCreation removes a VM whose creation was never acknowledged.
func (p *Provisioner) AbandonCreation(ctx context.Context, entry catalog.Entry) error {
	name, vm := entry.Record.Spec.Name, entry.Record.ID
	err := p.Catalog.SetState(ctx, name, vm, catalog.EntryAbandoned)
	if errors.Is(err, vmrecord.ErrConflict) {
		return errActivated
	}
	if err != nil {
		return err
	}
	p.Groups.AddHints(vm.GetGroup(ids.KindVM), entry.Voters)
	// If the VM group exists, its guest may be running. Its leader stops that and destroys the VM.
	readCtx, cancel := context.WithTimeout(ctx, cleanupTimeout/3)
	defer cancel()
	if _, err := p.SetIntent(readCtx, vm, vmrecord.IntentDeleted); err == nil {
		return nil
	}
	return p.DestroyVM(ctx, name, vm)
}

// SetIntent returns the record with the new intent.
func (p *Provisioner) SetIntent(ctx context.Context, vm ids.VMID, intent vmrecord.Intent) (vmrecord.Record, error) {
	return p.ChangeRecord(ctx, vm, func(revision uint64) vmrecord.Command { return vmrecord.SetIntent(revision, intent) })
}

// ChangeRecord proposes the command for the current revision, again if the revision has changed.
func (p *Provisioner) ChangeRecord(ctx context.Context, vm ids.VMID, buildCommand func(revision uint64) vmrecord.Command) (vmrecord.Record, error) {
	record, err := vmrecord.Type.Read(ctx, p.Groups, vm)
	for err == nil {
		revision := record.Revision
		record, err = vmrecord.Type.Propose(ctx, p.Groups, vm, buildCommand(revision))
		if !errors.Is(err, vmrecord.ErrConflict) || record.Revision == revision {
			break
		}
		err = nil
	}
	return record, err
}

// DestroyVM deletes the resources of a VM that has no owner and never will. It is idempotent. The
// VM group goes last, because its leader is what repeats this call after a failure.
func (p *Provisioner) DestroyVM(ctx context.Context, name string, vm ids.VMID) error {
	var group errgroup.Group
	group.Go(func() error { return ignoreMissingGroup(p.Disks.DeleteDisk(ctx, vm)) })
	group.Go(func() error { return ignoreMissingGroup(p.Groups.DestroyGroup(ctx, vm.GetGroup(ids.KindAddress))) })
	if err := group.Wait(); err != nil {
		return err
	}
	if err := p.Catalog.Remove(ctx, name, vm); err != nil {
		return err
	}
	return ignoreMissingGroup(p.Groups.DestroyGroup(ctx, vm.GetGroup(ids.KindVM)))
}

func ignoreMissingGroup(err error) error {
	if errors.Is(err, multiraft.ErrGroupNotFound) {
		return nil
	}
	return err
}
