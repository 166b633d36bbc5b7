package provision

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/addressrecord"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/disk/blockstore"
	"evac/internal/format/wire"
)

const (
	// recoveryEpochGap exceeds the epochs that a group can have allocated in the entries that its
	// survivor lacks, beyond those that the catalog and the disk and address groups know.
	recoveryEpochGap = blockstore.RecoveryEpochGap
	// lostGenerationEpochGap exceeds the epochs that a generation without any survivor can have allocated.
	lostGenerationEpochGap = 1 << 16
	// blockedStartTimeout exceeds the time for which a start waits for a disk replica that does not answer.
	blockedStartTimeout      = 15 * time.Second
	blockedStartPollInterval = 500 * time.Millisecond
)

var errNoRecoveryNeeded = errors.New("the VM needs no recovery")

// RecoverVM rebuilds those of the VM's groups that have no majority, and returns them. Unless the VM
// was healthy, it gets an event that warns of lost writes and restarts under a new highest epoch.
// formerCopyHost names the host of a copy that only allowsFormerCopy has permitted.
func (p *Provisioner) RecoverVM(ctx context.Context, summary catalog.Summary, allowsFormerCopy bool) (recovered []ids.GroupID, formerCopyHost string, err error) {
	if recovered, err = p.recoverVMGroups(ctx, summary, false); err != nil {
		return recovered, "", err
	}
	if err = p.completeRecovery(ctx, summary, len(recovered) > 0); allowsFormerCopy && errors.Is(err, blockstore.ErrDiskLost) {
		var adopted blockstore.FormerCopy
		adopted, err = p.Disks.AdoptFormerCopy(ctx, summary.Record.ID)
		formerCopyHost = membership.GetName(p.Placer.Members, adopted.Host)
	}
	if err == nil {
		err = p.Disks.AcceptOutdatedRecord(ctx, summary.Record.ID)
	}
	if err != nil && formerCopyHost != "" {
		err = fmt.Errorf("adopted the former copy on host %s, which may lack acknowledged writes: %w", formerCopyHost, err)
	}
	return recovered, formerCopyHost, err
}

// recoverVMIfNeeded is RecoverVM, but returns errNoRecoveryNeeded unless a group has no majority, the disk
// is lost, or a start is blocked, which a disk replica that cannot be verified causes.
func (p *Provisioner) recoverVMIfNeeded(ctx context.Context, summary catalog.Summary) ([]ids.GroupID, error) {
	if summary.Record.Revision == 0 {
		return nil, errNoRecoveryNeeded // Its creation is unfinished.
	}
	recovered, err := p.recoverVMGroups(ctx, summary, true)
	if err == nil && len(recovered) == 0 {
		err = p.requireUnusableDisk(ctx, summary.Record.ID)
	}
	if err != nil {
		return recovered, err
	}
	return recovered, p.completeRecovery(ctx, summary, len(recovered) > 0)
}

func (p *Provisioner) requireUnusableDisk(ctx context.Context, vm ids.VMID) error {
	for start := time.Now(); time.Since(start) < blockedStartTimeout; {
		record, err := vmrecord.Type.Read(ctx, p.Groups, vm)
		// The disk is read last, because its loss is what removes the owner of a blocked start.
		if disk, err := diskrecord.Type.Read(ctx, p.Groups, vm); err != nil || disk.Lost {
			return err
		}
		if err == nil && (record.Booted || !record.HasOwner()) {
			return errNoRecoveryNeeded
		}
		if err := errors.Join(err, workqueue.Sleep(ctx, blockedStartPollInterval)); err != nil {
			return err
		}
	}
	return nil
}

func listVMGroups(vm ids.VMID) []ids.GroupID {
	return []ids.GroupID{vm.GetGroup(ids.KindVM), vm.GetGroup(ids.KindDisk), vm.GetGroup(ids.KindAddress)}
}

func computeRecoveryEpoch(summary catalog.Summary) ids.Epoch {
	return summary.Record.LastEpoch + recoveryEpochGap
}

// recoverVMGroups raises the epoch before a new generation of the VM group can allocate one. requiresEntry
// is set unless the operator has named the VM.
func (p *Provisioner) recoverVMGroups(ctx context.Context, summary catalog.Summary, requiresEntry bool) ([]ids.GroupID, error) {
	return p.recoverGroups(ctx, listVMGroups(summary.Record.ID), !requiresEntry, func(group ids.GroupID, agents []ids.HostID) error {
		if err := p.validateNotDeleted(ctx, summary.Record, requiresEntry); err != nil {
			return err
		}
		var commands [][]byte
		summary := summary
		switch group.Kind {
		case ids.KindVM:
			summary.Record.LastEpoch += ids.Epoch(p.Groups.FetchLostRecoveryCount(ctx, group)) * lostGenerationEpochGap
			report := vmrecord.ApplyRecovery(computeRecoveryEpoch(summary), vmrecord.RecoveryOutcome{DiskBytes: p.Disks.FetchLargestSize(ctx, summary.Record.ID)})
			commands = [][]byte{wire.Encode(vmrecord.TrimEvents(0)), wire.Encode(report)}
		case ids.KindAddress:
			// The owner of a superseded generation may be running, and must not get the route under its old epoch.
			if lostCount := ids.Epoch(p.Groups.FetchLostRecoveryCount(ctx, group)); lostCount > 0 {
				commands = [][]byte{wire.Encode(addressrecord.SetOwner(0, summary.Record.LastEpoch+lostCount*lostGenerationEpochGap))}
			}
		case ids.KindDisk:
			commands = p.Disks.BuildRecoveryCommands(ctx, summary.Record.ID)
		}
		if err := p.Groups.ForceRecover(ctx, group, agents, commands...); !errors.Is(err, multiraft.ErrGroupUnknown) {
			return err
		}
		// Without a copy of the disk, a new generation would only fence the hosts that may still return.
		disk, err := p.reconstructDisk(ctx, summary)
		if err != nil {
			return err
		}
		return p.recreateGroup(ctx, group.Kind, agents, summary, disk)
	})
}

func hasUnusedDisk(record vmrecord.Record) bool {
	return record.BootID == 0 && (record.ImportState == vmrecord.ImportNone || record.ImportState == vmrecord.ImportAwaited)
}

// validateNotDeleted returns multiraft.ErrGroupNotFound if the catalog has removed the VM. A VM that it does not know
// is refused if requiresEntry is set, because the catalog may have lost either its entry or its tombstone.
func (p *Provisioner) validateNotDeleted(ctx context.Context, record vmrecord.Record, requiresEntry bool) error {
	// A removal between the two reads must not look like a missing entry.
	lacksEntry := requiresEntry && p.Catalog.LacksEntry(ctx, record)
	if p.Catalog.IsRemoved(ctx, record) {
		return fmt.Errorf("VM %s has been deleted: %w", record.Spec.Name, multiraft.ErrGroupNotFound)
	}
	if lacksEntry {
		return fmt.Errorf("a host has its replicas, but the catalog does not list it, so it may have been deleted; "+
			"evac vm recover %s lists it again, to be used or deleted", record.ID)
	}
	return nil
}

func (p *Provisioner) reconstructDisk(ctx context.Context, summary catalog.Summary) (disk diskrecord.Record, err error) {
	var attachedEpoch ids.Epoch
	if summary.Record.Booted {
		attachedEpoch = summary.Record.Epoch
	}
	if record := summary.Record; hasUnusedDisk(record) {
		disk, err = p.Disks.ReconstructUnusedRecord(ctx, record.ID, record.GetDesiredSpec().DiskBytes)
	} else {
		disk, err = p.Disks.ReconstructRecord(ctx, record.ID, record.GetDesiredSpec().DiskBytes, attachedEpoch)
	}
	if err != nil {
		return disk, fmt.Errorf("%w; start one of the hosts %v with its data directory", err, membership.ListNames(p.Placer.Members, summary.ListCompleteHosts()))
	}
	return disk, nil
}

// recreateGroup starts a new generation of a group that has no replica left.
func (p *Provisioner) recreateGroup(ctx context.Context, kind ids.GroupKind, agents []ids.HostID, summary catalog.Summary, disk diskrecord.Record) error {
	record, voters := summary.Record, slices.DeleteFunc(disk.ListHosts(), func(host ids.HostID) bool { return !slices.Contains(agents, host) })
	switch kind {
	case ids.KindDisk:
		return diskrecord.Type.Recreate(ctx, p.Groups, record.ID, agents, voters, p.Disks.AdoptStoredCheckpoint(ctx, record.ID, disk))
	case ids.KindAddress:
		address := addressrecord.Record{Address: record.Address, AddressGeneration: record.AddressGeneration}
		return addressrecord.Type.Recreate(ctx, p.Groups, record.ID, agents, voters, address)
	}
	if err := vmrecord.Apply(&record, vmrecord.ApplyRecovery(max(record.LastEpoch, disk.Epoch)+recoveryEpochGap, vmrecord.RecoveryOutcome{DiskBytes: disk.SizeBytes})); err != nil {
		return err
	}
	// The new generation numbers its events from 1, and gets the first from reportRecovery.
	record.Events, record.OldestEventSequence = nil, 1
	return vmrecord.Type.Recreate(ctx, p.Groups, record.ID, agents, voters, record)
}

func (p *Provisioner) completeRecovery(ctx context.Context, summary catalog.Summary, wasRebuilt bool) error {
	// The event precedes the step that trusts the surviving replica, and does not depend on it.
	if err := p.reportRecovery(ctx, summary, wasRebuilt); err != nil {
		return err
	}
	err := p.Disks.ForceRecoverDisk(ctx, summary.Record.ID)
	if errors.Is(err, blockstore.ErrDiskLost) && hasUnusedDisk(summary.Record) {
		return p.Disks.RecoverUnusedDisk(ctx, summary.Record.ID)
	}
	return err
}

// reportRecovery does nothing for a VM that needed no recovery, or if recoverVMGroups has reported it under
// a sufficient epoch. A VM that is down although its groups answer may be waiting for a replica that cannot
// be verified, which is about to be trusted.
func (p *Provisioner) reportRecovery(ctx context.Context, summary catalog.Summary, wasRebuilt bool) error {
	vm := summary.Record.ID
	disk, diskErr := diskrecord.Type.Read(ctx, p.Groups, vm)
	address, addressErr := addressrecord.Type.Read(ctx, p.Groups, vm)
	// The record is read last, so that only a lost epoch can exceed its LastEpoch.
	record, err := vmrecord.Type.Read(ctx, p.Groups, vm)
	if err := errors.Join(diskErr, addressErr, err); err != nil {
		return err
	}
	highestEpoch := max(record.LastEpoch, disk.Epoch, address.Epoch)
	isReported := highestEpoch == record.LastEpoch && slices.ContainsFunc(record.Events, func(event vmrecord.Event) bool {
		return event.Type == vmrecord.EventRecovered && event.Epoch >= computeRecoveryEpoch(summary)
	})
	report := vmrecord.ApplyRecovery(highestEpoch+recoveryEpochGap, vmrecord.RecoveryOutcome{})
	if sizeBytes := p.findMissedGrowth(ctx, record, disk); sizeBytes > 0 {
		report.Recovery.DiskBytes = sizeBytes
	} else if isReported || !wasRebuilt && !disk.Lost && (record.Booted || record.Intent != vmrecord.IntentRunning) {
		return nil
	}
	_, err = vmrecord.Type.Propose(ctx, p.Groups, vm, report)
	return err
}

// findMissedGrowth returns the size of a disk that awaits its recovery if that exceeds the size in record, and otherwise zero.
// The disk may come from a checkpoint, or from a replica that has appeared since the recovery of the VM's group.
func (p *Provisioner) findMissedGrowth(ctx context.Context, record vmrecord.Record, disk diskrecord.Record) int64 {
	if record.Booted || !disk.Lost && !disk.Checkpoints.IsSuspended() {
		return 0
	}
	if sizeBytes := max(disk.SizeBytes, p.Disks.FetchLargestSize(ctx, record.ID)); sizeBytes > record.GetDesiredSpec().DiskBytes {
		return sizeBytes
	}
	return 0
}
