package replicaserver

import (
	"context"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/coverage"
	"evac/internal/disk/diskpeers"
	"evac/internal/disk/diskprotocol"
	"evac/internal/disk/replicastore"
)

// offerQuarantinedCopy adds an unlisted copy that is not forked to record, if the replicas lack one of its writes and cannot
// fill that. A fill reads only the listed copies, and a recovery lists only those that have answered it.
func (t *tracker) offerQuarantinedCopy(ctx context.Context, local *replicastore.Copy, record diskrecord.Record) {
	node := t.config.Node
	statuses, _ := node.PollReplicas(ctx, record, diskprotocol.StatusRequest{Disk: t.disk}, nil)
	inventories := node.PollInventories(ctx, t.disk, record, statuses)
	if len(inventories) == 0 && !record.Lost {
		return
	}
	status, statusErr := local.GetStatus()
	own, err := t.buildInventory(local)
	common, _ := status.CompareHistory(record, false)
	// A closed log says which writes there are, so any copy that has them is current.
	isCurrent := record.Lost && !record.Log.IsOpen() && !common.IsBefore(record.Log.Start) && local.GetCoverage(record.Log.Start).HasAllThrough(record.Log.Start)
	isNeeded := isCurrent || len(inventories) > 0 && hasMissingWrite(own.Coverage, common, inventories)
	if statusErr != nil || err != nil || !isNeeded || t.validateAddition(ctx, local, record.GetVersion()) != nil {
		return
	}
	if _, err := node.ProposeCommand(ctx, t.disk, diskrecord.AddReplicas(record.GetVersion(), t.host)); err == nil {
		node.Logger.Info("a quarantined disk replica has writes that the others lack, and is listed again", "disk", t.disk)
		t.recordWake.Notify()
	}
}

// hasMissingWrite reports whether own has a write up to common that is in a hole of each of inventories.
func hasMissingWrite(own coverage.Coverage, common diskrecord.Stamp, inventories diskpeers.Inventories) bool {
	missing := own.GetCovered().Intersect(coverage.NewDiskSet(coverage.Interval{Through: common}))
	for _, inventory := range inventories {
		missing = missing.Intersect(inventory.Coverage.Holes)
	}
	return len(missing) > 0
}
