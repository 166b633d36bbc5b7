package provision

import (
	"cmp"
	"context"
	"fmt"

	"evac/internal/base/ids"
	"evac/internal/base/units"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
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

// validateDiskRisk refuses a disk that a simultaneous revocation of hosts would destroy once it is full.
func (p *Provisioner) validateDiskRisk(ctx context.Context, hosts []ids.HostID, sizeBytes int64) error {
	budget, isAtRisk := placement.AssessDiskRisk(p.Placer.Members, hosts, sizeBytes)
	if !isAtRisk || p.Disks.HasObjectStore() {
		return nil
	}
	// An acceptance needs no majority of the settings' shard. A refusal is confirmed by a read.
	if cached, isKnown := diskRiskSetting.GetCached(p.Catalog); isKnown && *cmp.Or(cached, &p.InitiallyAcceptsDiskRisk) {
		return nil
	}
	if isAccepted, err := p.ReadDiskRiskAcceptance(ctx); isAccepted || err != nil {
		return err
	}
	return fmt.Errorf("%w: disk: all copies of %s would be on spot hosts, whose link of %s/s carries only %s within the expected notice of %v; "+
		"choose a smaller disk, add an object store with evac cluster set --object-store, add a host with --lifecycle on-demand, correct the agents' --link or --expected-notice, "+
		"or accept the risk with evac cluster set --accept-disk-risk",
		placement.ErrNoCapacity, units.FormatBytes(sizeBytes), units.FormatBytes(budget.LinkBytesPerSecond), units.FormatBytes(budget.GetBytes()), budget.Notice)
}

// ValidateFirstUse applies the check of a creation to a VM that was created stopped and empty, before
// its first boot or import puts data on the disk.
func (p *Provisioner) ValidateFirstUse(ctx context.Context, entry catalog.Entry) error {
	if entry.Record.BootID != 0 || entry.Record.Intent != vmrecord.IntentStopped {
		return nil
	}
	return p.validateDiskRisk(ctx, entry.ListCompleteHosts(), entry.Record.Spec.DiskBytes)
}
