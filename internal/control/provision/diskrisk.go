package provision

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"evac/internal/base/units"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
	"evac/internal/cluster/placement/diskrisk"
)

// diskRiskSetting overrides Provisioner.InitiallyAcceptsDiskRisk once an operator has set it.
var diskRiskSetting = catalog.Setting[*bool]{Name: "accept-disk-risk"}

// ReadDiskRiskAcceptance reports whether the cluster admits disks that cannot leave within a notice.
func (p *Provisioner) ReadDiskRiskAcceptance(ctx context.Context) (bool, error) {
	isAccepted, err := diskRiskSetting.Read(ctx, p.Catalog)
	if isAccepted == nil {
		return p.InitiallyAcceptsDiskRisk, err
	}
	return *isAccepted, err
}

// SetDiskRiskAcceptance commits the value that ReadDiskRiskAcceptance returns.
func (p *Provisioner) SetDiskRiskAcceptance(ctx context.Context, isAccepted bool) error {
	return diskRiskSetting.SetValue(ctx, p.Catalog, &isAccepted)
}

// IsDiskRiskAccepted does not block. It is true until the host has learned the cluster's settings.
func (p *Provisioner) IsDiskRiskAccepted() bool {
	cached, isKnown := diskRiskSetting.GetCached(p.Catalog)
	return !isKnown || *cmp.Or(cached, &p.InitiallyAcceptsDiskRisk)
}

// admitDisk refuses a disk with which a simultaneous revocation of its hosts would destroy data, once the disks on those hosts are
// full. After a success, concurrent admissions count the disk for some seconds, unless the caller withdraws it.
func (p *Provisioner) admitDisk(ctx context.Context, disk diskrisk.Disk) error {
	// An acceptance needs no majority of the settings' shard. A refusal is confirmed by a read.
	if _, isKnown := diskRiskSetting.GetCached(p.Catalog); isKnown && p.IsDiskRiskAccepted() || p.Disks.HasObjectStore() {
		return nil
	}
	assessment, err := p.Placer.AdmitDisk(ctx, disk)
	if err != nil {
		return err
	}
	var refusal error
	if assessment.IsAtRisk() {
		refusal = describeDiskRisk(disk, assessment)
	} else if space := p.Placer.AssessDiskSpace(ctx, disk); space.IsShort {
		refusal = describeSpaceShortage(disk, space)
	} else {
		return nil
	}
	isAccepted, err := p.ReadDiskRiskAcceptance(ctx)
	if isAccepted && err == nil {
		return nil
	}
	p.Placer.WithdrawDisk(ctx, disk.ID, disk.Hosts)
	return cmp.Or(err, refusal)
}

func describeSpaceShortage(disk diskrisk.Disk, assessment diskrisk.SpaceAssessment) error {
	return fmt.Errorf("%w: disk: if the spot hosts of a disk of %s were revoked, the other hosts would lack the space to keep every disk at a copy count of %d; "+
		"add hosts, choose a smaller disk, add an object store with evac cluster set --object-store, or accept the risk with evac cluster set --accept-disk-risk",
		placement.ErrNoCapacity, units.FormatBytes(disk.Bytes), assessment.RequiredCopyCount)
}

func describeDiskRisk(disk diskrisk.Disk, assessment diskrisk.Assessment) error {
	subject, remedy := "whose link needs", "choose a smaller disk"
	if otherBytes := assessment.Bytes - disk.Bytes; otherBytes > 0 {
		subject, remedy = fmt.Sprintf("which alone hold %s of other disks and need", units.FormatBytes(otherBytes)), "add hosts, "+remedy
	}
	return fmt.Errorf("%w: disk: all copies of %s would be on spot hosts, %s %v for one more copy, but the expected notice is %v; "+
		"%s, add an object store with evac cluster set --object-store, add a host with --lifecycle on-demand, correct the agents' --link or --expected-notice, "+
		"or accept the risk with evac cluster set --accept-disk-risk",
		placement.ErrNoCapacity, units.FormatBytes(disk.Bytes), subject, assessment.NeededTime.Round(time.Millisecond), assessment.Notice, remedy)
}

// ValidateFirstUse applies the check of a creation to a VM that was created stopped and empty, before
// its first boot or import puts data on the disk.
func (p *Provisioner) ValidateFirstUse(ctx context.Context, entry catalog.Entry) error {
	if entry.Record.BootID != 0 || entry.Record.Intent != vmrecord.IntentStopped {
		return nil
	}
	return p.admitDisk(ctx, diskrisk.Disk{ID: entry.Record.ID, Hosts: entry.ListCompleteHosts(), Bytes: entry.Record.Spec.DiskBytes})
}
