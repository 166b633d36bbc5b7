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

// IsExemptFromDiskRisk needs no majority of the settings' shard. A refusal is confirmed by a read.
func (p *Provisioner) IsExemptFromDiskRisk() bool {
	_, isKnown := diskRiskSetting.GetCached(p.Catalog)
	return isKnown && p.IsDiskRiskAccepted() || p.Disks.HasObjectStore()
}

// admitDisk refuses a disk with which a wave of revocations and one crash would destroy data, once the disks are
// full. After a success, concurrent admissions count the disk for some seconds, unless the caller withdraws it.
func (p *Provisioner) admitDisk(ctx context.Context, disk diskrisk.Disk) error {
	if p.IsExemptFromDiskRisk() {
		return nil
	}
	risk, err := p.findDiskRisk(ctx, disk)
	if risk == "" {
		return err
	}
	isAccepted, err := p.ReadDiskRiskAcceptance(ctx)
	if isAccepted && err == nil {
		return nil
	}
	p.Placer.WithdrawDisk(ctx, disk.ID, disk.Hosts)
	return cmp.Or(err, fmt.Errorf("%w: disk: %s, add an object store with evac cluster set --object-store, use hosts with --lifecycle on-demand, "+
		"correct the agents' --link or --expected-notice, or accept the risk with evac cluster set --accept-disk-risk", placement.ErrNoCapacity, risk))
}

// findDiskRisk describes the invariant of package diskrisk that disk would violate, with its first remedies. It returns "" for none.
func (p *Provisioner) findDiskRisk(ctx context.Context, disk diskrisk.Disk) (risk string, err error) {
	found, err := p.Placer.AdmitDisk(ctx, disk)
	switch {
	case found.FirstCopy.IsAtRisk():
		risk = describeFirstCopyRisk(disk, found.FirstCopy)
	case found.Space.IsShort:
		risk = fmt.Sprintf("if the spot hosts of a disk of %s were revoked, the other hosts would lack the space to keep every disk at a copy count of %d; "+
			"add hosts, choose a smaller disk", units.FormatBytes(disk.Bytes), found.Space.RequiredCopyCount)
	case found.SecondCopy.LacksSpace:
		risk = fmt.Sprintf("with another %s, notices in two zones would leave %s of disks with one copy, and the other hosts would lack the space for a second; "+
			"add hosts in each zone, choose a smaller disk", units.FormatBytes(disk.Bytes), units.FormatBytes(found.SecondCopy.Bytes))
	case found.SecondCopy.IsAtRisk():
		risk = fmt.Sprintf("with another %s, notices in two zones would leave %s of disks with one copy; second copies need %v, but the expected notice is %v; "+
			"add hosts in each zone, choose a smaller disk",
			units.FormatBytes(disk.Bytes), units.FormatBytes(found.SecondCopy.Bytes), found.SecondCopy.NeededTime.Round(time.Millisecond), found.SecondCopy.Notice)
	}
	return risk, err
}

// ServeAdmissions lets the local agent admit the disks of all others.
func (p *Provisioner) ServeAdmissions() {
	placement.ServeAdmissions(p.Placer.Transport, p.Placer.Members, p.listRecordedDisks)
}

// listRecordedDisks omits the shards that do not answer, so that their outage stops no other creation. evac status reports both.
func (p *Provisioner) listRecordedDisks(ctx context.Context) (disks placement.RecordedDisks) {
	entries, _ := p.Catalog.ListEntries(ctx)
	for index := range entries {
		disks.AddVM(&entries[index].Summary)
	}
	return disks
}

func describeFirstCopyRisk(disk diskrisk.Disk, assessment diskrisk.Assessment) string {
	subject, remedy := "whose link needs", "choose a smaller disk"
	if otherBytes := assessment.Bytes - disk.Bytes; otherBytes > 0 {
		subject, remedy = fmt.Sprintf("which alone hold %s of other disks and need", units.FormatBytes(otherBytes)), "add hosts, "+remedy
	}
	return fmt.Sprintf("all copies of %s would be on spot hosts, %s %v for one more copy, but the expected notice is %v; %s",
		units.FormatBytes(disk.Bytes), subject, assessment.NeededTime.Round(time.Millisecond), assessment.Notice, remedy)
}

// ValidateFirstUse applies the check of a creation to a VM that was created stopped and empty, before
// its first boot or import puts data on the disk.
func (p *Provisioner) ValidateFirstUse(ctx context.Context, entry catalog.Entry) error {
	if entry.Record.BootID != 0 || entry.Record.Intent != vmrecord.IntentStopped {
		return nil
	}
	return p.admitDisk(ctx, diskrisk.Disk{ID: entry.Record.ID, Hosts: entry.ListCompleteHosts(), Bytes: entry.Record.Spec.DiskBytes})
}
