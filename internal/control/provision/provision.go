// Package provision creates and destroys a VM's catalog entry, disk and groups.
//
// A creation registers its name first, with the hosts that it will use, and activates the entry
// last. Whatever a failed creation leaves behind can therefore be found from its entry.
package provision

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/addressrecord"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
	"evac/internal/disk/blockstore"
	"evac/internal/format/wire"
)

const (
	// CreateTimeout bounds CreateVM, apart from the removal of a failed attempt.
	CreateTimeout = 8 * time.Second
	// attemptTimeout bounds the creation of the groups, so that a chosen host that has just
	// crashed leaves time for another attempt.
	attemptTimeout = 3 * time.Second
	cleanupTimeout = 1500 * time.Millisecond
	// destroyTimeout is how long a deletion waits for a group before it does without its majority.
	destroyTimeout = 2 * time.Second
	// purgeTimeout is how long a removal without consensus waits for each host.
	purgeTimeout = 400 * time.Millisecond
	pollInterval = 50 * time.Millisecond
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

// CreateVM returns the entry of a VM, and whether this call created it. A new VM has an owner
// unless intent is IntentStopped.
func (p *Provisioner) CreateVM(ctx context.Context, spec vmrecord.Spec, intent vmrecord.Intent) (entry catalog.Entry, created bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, CreateTimeout)
	defer cancel()
	for {
		entry, err = p.Catalog.GetEntry(ctx, spec.Name)
		switch {
		case errors.Is(err, catalog.ErrNotFound):
			if entry, err = p.attemptCreation(ctx, spec, intent); !errors.Is(err, errRetry) {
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

func (p *Provisioner) attemptCreation(ctx context.Context, spec vmrecord.Spec, intent vmrecord.Intent) (entry catalog.Entry, err error) {
	vm := ids.New[ids.VMID]()
	var owner vmrecord.Owner
	if intent == vmrecord.IntentRunning {
		owner, err = p.Placer.ReserveMemory(ctx, placement.Demand{VM: vm, MemoryBytes: spec.MemoryBytes, Priority: spec.Priority, AntiAffinityGroup: spec.AntiAffinityGroup})
		if err != nil {
			return entry, err
		}
		defer func() {
			if err != nil {
				p.Placer.CancelReservation(ctx, owner.Host, vm)
			}
		}()
	}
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
	entry.Record.Intent = intent
	attemptCtx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	mayRun := false
	if err = p.createDiskAndAddress(attemptCtx, entry, diskHosts); err == nil {
		mayRun = true
		if err = p.createAndActivateVM(attemptCtx, entry); err == nil {
			return entry, nil
		}
	}
	cleanupCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	// If this fails, the leader of the catalog shard finishes it.
	if errors.Is(p.abandonCreation(cleanupCtx, entry, mayRun), errActivated) {
		return entry, nil
	}
	return entry, fmt.Errorf("%w: %w", errRetry, err)
}

// createDiskAndAddress returns when ctx ends, although CreateDisk may then still be cleaning up.
func (p *Provisioner) createDiskAndAddress(ctx context.Context, entry catalog.Entry, diskHosts []ids.HostID) error {
	record := entry.Record
	diskCreated := make(chan error, 1)
	go func() { diskCreated <- p.Disks.CreateDisk(ctx, record.ID, record.Spec.DiskBytes, diskHosts) }()
	err := addressrecord.Type.Create(ctx, p.Groups, record.ID, entry.Voters, addressrecord.Record{Address: record.Address})
	select {
	case diskErr := <-diskCreated:
		return errors.Join(diskErr, err)
	case <-ctx.Done():
		return fmt.Errorf("create the disk on hosts %v: %w", diskHosts, ctx.Err())
	}
}

func (p *Provisioner) createAndActivateVM(ctx context.Context, entry catalog.Entry) error {
	record := entry.Record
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
	return p.abandonCreation(ctx, entry, true)
}

// abandonCreation removes a VM whose creation was never acknowledged. mayRun is false if its VM
// group is known not to exist.
func (p *Provisioner) abandonCreation(ctx context.Context, entry catalog.Entry, mayRun bool) error {
	name, vm := entry.Record.Spec.Name, entry.Record.ID
	err := p.Catalog.SetState(ctx, name, vm, catalog.EntryAbandoned)
	if errors.Is(err, vmrecord.ErrConflict) {
		return errActivated
	}
	if err != nil {
		return err
	}
	if mayRun {
		// The leader of the VM group, if there is one, stops the guest and destroys the VM.
		p.Groups.AddHints(vm.GetGroup(ids.KindVM), entry.Voters)
		readCtx, cancel := context.WithTimeout(ctx, cleanupTimeout/3)
		defer cancel()
		if _, err := p.SetIntent(readCtx, vm, vmrecord.IntentDeleted); err == nil {
			return nil
		}
	}
	// Half-created groups may never have a majority.
	if err := p.purgeGroups(ctx, listVMGroups(vm), entry.Voters); err != nil {
		return err
	}
	return p.Catalog.Remove(ctx, name, vm)
}

// purgeGroups removes groups without consensus. Disk replicas delete themselves once their group is
// gone. If unreachable hosts keep a group alive, their reconcilers find the catalog's tombstone.
func (p *Provisioner) purgeGroups(ctx context.Context, groups []ids.GroupID, hosts []ids.HostID) error {
	ctx, cancel := context.WithTimeout(ctx, purgeTimeout)
	defer cancel()
	var purges errgroup.Group
	for _, group := range groups {
		purges.Go(func() error { return p.Groups.PurgeGroup(ctx, group, hosts) })
	}
	return purges.Wait()
}

// SetIntent returns the record with the new intent. A VM that has lost every voter, and so cannot be
// recovered, can still be deleted: its groups are purged, and the result is ErrGroupNotFound.
func (p *Provisioner) SetIntent(ctx context.Context, vm ids.VMID, intent vmrecord.Intent) (vmrecord.Record, error) {
	for {
		attemptCtx, cancel := context.WithTimeout(ctx, quorumProbeTimeout)
		record, err := p.ChangeRecord(attemptCtx, vm, func(revision uint64) vmrecord.Command { return vmrecord.SetIntent(revision, intent) })
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			return record, err
		}
		if intent != vmrecord.IntentDeleted {
			continue
		}
		// The tombstone on the owner ends its guest, which no leader is left to stop.
		if location := catalog.LocateVM(ctx, p.Placer.Transport, p.Placer.Members, vm); p.areAllGone(location.Voters) {
			if err := p.purgeGroups(ctx, listVMGroups(vm), append(p.Groups.GetHints(vm.GetGroup(ids.KindVM)), location.Owner)); err != nil {
				return record, err
			}
		}
	}
}

func (p *Provisioner) areAllGone(voters []ids.HostID) bool {
	return len(voters) > 0 && !slices.ContainsFunc(voters, func(host ids.HostID) bool {
		member, _ := p.Placer.Members.GetMember(host)
		return member.Alive
	})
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
	destroyCtx, cancel := context.WithTimeout(ctx, destroyTimeout)
	defer cancel()
	var group errgroup.Group
	group.Go(func() error { return ignoreMissingGroup(p.Disks.DeleteDisk(destroyCtx, vm)) })
	group.Go(func() error {
		return ignoreMissingGroup(p.Groups.DestroyGroup(destroyCtx, vm.GetGroup(ids.KindAddress)))
	})
	if group.Wait() != nil {
		groups := []ids.GroupID{vm.GetGroup(ids.KindDisk), vm.GetGroup(ids.KindAddress)}
		if err := p.purgeGroups(ctx, groups, slices.Concat(p.Groups.GetHints(groups[0]), p.Groups.GetHints(groups[1]))); err != nil {
			return err
		}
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
