package supervisor

import (
	"context"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/memory/standby"
)

// startStandby follows Boot or Resume. load is nil for a guest that has booted or was adopted.
func (i *instance) startStandby(load *standby.Load) {
	if i.isStreamed() {
		return
	}
	tracked := i.Standby.TrackGuest(standby.Guest{VM: i.key.VM, Name: i.name, Region: i.region, Demand: GetDemand(i.getRecord(), true), PublishHolder: i.publishHolder}, load)
	i.mu.Lock()
	defer i.mu.Unlock()
	i.standbyCopy = tracked
}

func (i *instance) publishHolder(ctx context.Context, holder ids.HostID) error {
	if i.getRecord().StandbyHolder == holder {
		return nil
	}
	record, err := vmrecord.Type.Propose(ctx, i.Groups, i.key.VM, vmrecord.SetStandbyHolder(i.key.Epoch, holder))
	if err == nil {
		i.updateRecord(record)
	}
	return err
}
