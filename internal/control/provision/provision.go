// Package provision creates and destroys a VM's catalog entry, disk and groups.
//
// A creation registers its name first, with the hosts that it will use, and activates the entry
// last. Whatever a failed creation leaves behind can therefore be found from its entry.
package provision

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
	"evac/internal/disk/diskservice"
	"evac/internal/disk/image"
)

const (
	// CreateTimeout bounds CreateVM on a host that sees no delay, apart from the removal of a failed attempt.
	CreateTimeout = 8 * time.Second
	// attemptTimeout bounds each of the two steps that create groups, so that a chosen host that has just
	// crashed leaves time for another attempt.
	attemptTimeout = 3 * time.Second
	cleanupTimeout = 1500 * time.Millisecond
	// quorumProbeTimeout is how long a group may fail to answer before it counts as having no majority.
	quorumProbeTimeout = 5 * time.Second
	// destroyTimeout is how long a deletion waits for a group before it does without its majority.
	destroyTimeout = 2 * time.Second
	// purgeTimeout is how long a removal without consensus waits for each host.
	purgeTimeout         = 400 * time.Millisecond
	deletionPollInterval = 20 * time.Millisecond
)

// Provisioner has no durable state of its own.
type Provisioner struct {
	Groups  *multiraft.Node
	Catalog *catalog.Client
	Disks   *diskservice.Service
	Placer  *placement.Placer
	Images  *image.Registry
	// InitialGroupSize is the one that the cluster was created with. See GetGroupSize.
	InitialGroupSize int
	// InitiallyAcceptsDiskRisk is the value that the cluster was created with. See ReadDiskRiskAcceptance.
	InitiallyAcceptsDiskRisk bool

	creatingGroups groupLocks
}

// withTimeout bounds a part of a creation. Delay extends it, because another attempt would only add to the load.
func (p *Provisioner) withTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	return p.Groups.GetWorkLimit().WithTimeout(ctx, timeout)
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
		if p.isMajoritySilent(ctx, entry.Voters) {
			return fmt.Errorf("abandoned VM %s may be running, because most of its voters %v are alive but do not answer", name, entry.Voters)
		}
	}
	// Half-created groups may never have a majority.
	if err := p.purgeGroups(ctx, listVMGroups(vm), entry.Voters); err != nil {
		return err
	}
	return p.Catalog.Remove(ctx, name, vm, nil)
}

// isMajoritySilent reports whether a majority of voters are alive in gossip, but would miss a purge by this host.
func (p *Provisioner) isMajoritySilent(ctx context.Context, voters []ids.HostID) bool {
	ctx, cancel := context.WithTimeout(ctx, purgeTimeout)
	defer cancel()
	alive := slices.DeleteFunc(slices.Clone(p.Placer.Members.ListMembers()), func(member membership.Member) bool { return !slices.Contains(voters, member.ID) })
	answers := p.Placer.FetchLoads(ctx, alive, func(placement.Candidate) bool { return false })
	return 2*(len(alive)-len(answers)) > len(voters)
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
	return p.SetIntentIf(ctx, vmrecord.Record{ID: vm}, intent, 0, func(vmrecord.Record) error { return nil })
}

// Precondition returns an error unless a change may be applied to the record.
type Precondition func(vmrecord.Record) error

// recordVerdict returns p with the side effect that *isAccepted holds the result of its latest call.
func (p Precondition) recordVerdict(isAccepted *bool) Precondition {
	return func(record vmrecord.Record) error {
		err := p(record)
		*isAccepted = err == nil
		return err
	}
}

// errIntentInEffect ends a ChangeRecord that has nothing to propose.
var errIntentInEffect = errors.New("the intent is in effect")

// SetIntentIf is SetIntent for a record that precondition accepts or that it would not change. lastKnown
// identifies the VM, and stands in for its record if every voter is gone.
func (p *Provisioner) SetIntentIf(ctx context.Context, lastKnown vmrecord.Record, intent vmrecord.Intent, shutdownTimeout time.Duration, precondition Precondition) (vmrecord.Record, error) {
	return p.proposeIntent(ctx, lastKnown, intentChange{intent: intent, shutdownTimeout: shutdownTimeout}, precondition)
}

type intentChange struct {
	intent          vmrecord.Intent
	shutdownTimeout time.Duration
	// successor and replacement are set for the deletion of a replacement.
	successor   ids.VMID
	replacement *vmrecord.Replacement
}

func (p *Provisioner) buildIntentCommand(record vmrecord.Record, change intentChange) vmrecord.Command {
	command := vmrecord.SetIntent(record.Revision, change.intent)
	command.ShutdownTimeout = change.shutdownTimeout
	command.Successor, command.Replacement = change.successor, change.replacement
	if change.intent == vmrecord.IntentRunning && record.IsShuttingDown() {
		command.CanceledStopEnd = command.Time.Add(vmrecord.MaxShutdownTimeout)
	}
	return command
}

func (p *Provisioner) proposeIntent(ctx context.Context, lastKnown vmrecord.Record, change intentChange, precondition Precondition) (vmrecord.Record, error) {
	vm, intent := lastKnown.ID, change.intent
	buildCommand := func(record vmrecord.Record) (command vmrecord.Command, err error) {
		switch {
		case intent == vmrecord.IntentRunning && record.IsRestarting:
			// The VM will run, and the power button that the restart has pressed cannot be released.
			err = errIntentInEffect
		case record.Intent != intent || record.IsRestarting || record.IsDraining() || change.shutdownTimeout < record.ShutdownTimeout:
			err = precondition(record)
		}
		return p.buildIntentCommand(record, change), err
	}
	if intent != vmrecord.IntentDeleted {
		record, err := p.ChangeRecord(ctx, vm, buildCommand)
		if errors.Is(err, errIntentInEffect) {
			return record, nil
		}
		return record, err
	}
	for {
		attemptCtx, cancel := context.WithTimeout(ctx, quorumProbeTimeout)
		record, err := p.ChangeRecord(attemptCtx, vm, buildCommand)
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			return record, err
		}
		// The tombstone on the owner ends its guest, which no leader is left to stop.
		if location := catalog.LocateVM(ctx, p.Placer.Transport, p.Placer.Members, vm); p.areAllGone(location.Voters) {
			if lastKnown.Intent != intent {
				if err := precondition(lastKnown); err != nil {
					return record, err
				}
			}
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

// ChangeRecord proposes the command for the current record, again if another change has preceded it. The
// command must be counted, and conditional on the record's revision.
func (p *Provisioner) ChangeRecord(ctx context.Context, vm ids.VMID, buildCommand func(vmrecord.Record) (vmrecord.Command, error)) (vmrecord.Record, error) {
	record, err := vmrecord.Type.Read(ctx, p.Groups, vm)
	for err == nil {
		base := record
		var command vmrecord.Command
		if command, err = buildCommand(record); err != nil {
			break
		}
		command = vmrecord.IdentifyChange(command)
		if record, err = vmrecord.Type.Propose(ctx, p.Groups, vm, command); err == nil {
			NoteEffect(ctx)
		}
		if !errors.Is(err, vmrecord.ErrConflict) || record.Revision == base.Revision {
			break
		}
		// A second execution would undo the changes since the first. A deletion is final, so it has neither.
		if err = nil; command.Intent != vmrecord.IntentDeleted && record.Intent != vmrecord.IntentDeleted && record.MayHaveApplied(command, base) {
			err = fmt.Errorf("the request may have been executed, and VM %s has changed since", record.Spec.Name)
		}
	}
	return record, err
}

// BeginImport returns the record of a stopped VM that precondition accepts, under an epoch for an import.
// source is the vmrecord.Record.ImportSource.
func (p *Provisioner) BeginImport(ctx context.Context, vm ids.VMID, importID vmrecord.ImportID, source string, precondition Precondition) (vmrecord.Record, error) {
	return p.ChangeRecord(ctx, vm, func(record vmrecord.Record) (vmrecord.Command, error) {
		command := vmrecord.BeginImport(record.Revision, importID)
		command.ImportSource = source
		return command, precondition(record)
	})
}

// DeleteVM deletes a VM whose record precondition accepts, and returns when its name is free.
func (p *Provisioner) DeleteVM(ctx context.Context, lastKnown vmrecord.Record, precondition Precondition) error {
	name, wasProposed := lastKnown.Spec.Name, false
	record, err := p.SetIntentIf(ctx, lastKnown, vmrecord.IntentDeleted, 0, precondition.recordVerdict(&wasProposed))
	if ignoreMissingGroup(err) == nil && record.Successor != 0 {
		return fmt.Errorf("VM %s is being replaced by the VM with ID %s: %w", name, record.Successor, vmrecord.ErrConflict)
	}
	// Another request, which may be a replacement, has completed the deletion since the name was resolved.
	if errors.Is(err, multiraft.ErrGroupNotFound) && !wasProposed {
		if entry, err := p.Catalog.GetEntry(ctx, name); err != nil || entry.Record.ID != lastKnown.ID {
			return cmp.Or(err, fmt.Errorf("another request has replaced VM %s: %w", name, catalog.ErrNotFound))
		}
	}
	return p.completeDeletion(ctx, lastKnown, err)
}

// completeDeletion follows a proposal of IntentDeleted that has returned err, and waits until the name is free.
func (p *Provisioner) completeDeletion(ctx context.Context, lastKnown vmrecord.Record, err error) error {
	name, vm := lastKnown.Spec.Name, lastKnown.ID
	if errors.Is(err, multiraft.ErrGroupNotFound) {
		err = p.DestroyVM(ctx, lastKnown)
	}
	for holder := vm; err == nil && holder == vm; {
		if err = workqueue.Sleep(ctx, deletionPollInterval); err == nil {
			var entry catalog.Entry
			entry, err = p.Catalog.GetEntry(ctx, name)
			holder = entry.Record.ID
		}
	}
	if err != nil && !errors.Is(err, catalog.ErrNotFound) {
		return fmt.Errorf("delete VM %s: %w", name, err)
	}
	if !p.IsExemptFromDiskRisk() {
		p.Placer.WithdrawDisk(ctx, vm, nil)
	}
	return nil
}

// DestroyVM deletes the resources of a VM that has no owner and never will. It is idempotent. The
// VM group goes last, because its leader is what repeats this call after a failure.
func (p *Provisioner) DestroyVM(ctx context.Context, record vmrecord.Record) error {
	name, vm := record.Spec.Name, record.ID
	setFinalRetention, err := p.prepareFinalRetention(ctx, record)
	if err != nil {
		return fmt.Errorf("keep the snapshots of VM %s for its replacement: %w", name, err)
	}
	destroyCtx, cancel := context.WithTimeout(ctx, destroyTimeout)
	defer cancel()
	var group errgroup.Group
	group.Go(func() error { return ignoreMissingGroup(p.Disks.DeleteDisk(destroyCtx, vm)) })
	group.Go(func() error {
		_, _ = p.recordDeletion(destroyCtx, vm, setFinalRetention) // The collection of package backup repeats it, and reports its failure.
		return nil
	})
	group.Go(func() error {
		return ignoreMissingGroup(p.Groups.DestroyGroup(destroyCtx, vm.GetGroup(ids.KindAddress)))
	})
	if group.Wait() != nil {
		groups := []ids.GroupID{vm.GetGroup(ids.KindDisk), vm.GetGroup(ids.KindAddress)}
		if err := p.purgeGroups(ctx, groups, slices.Concat(p.Groups.GetHints(groups[0]), p.Groups.GetHints(groups[1]))); err != nil {
			return err
		}
	}
	if err := p.Catalog.Remove(ctx, name, vm, record.Replacement); err != nil {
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

func listVMGroups(vm ids.VMID) []ids.GroupID {
	return []ids.GroupID{vm.GetGroup(ids.KindVM), vm.GetGroup(ids.KindDisk), vm.GetGroup(ids.KindAddress)}
}
