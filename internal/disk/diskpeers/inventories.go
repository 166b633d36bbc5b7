package diskpeers

import (
	"context"
	"errors"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/diskprotocol"
)

// Inventories has the inventory of each replica that has answered.
type Inventories map[ids.HostID]diskprotocol.Inventory

// PollInventories asks the replicas of record that have answered with statuses. It returns nil unless one of them has damage or a
// hole that it cannot fill, because Status.CompleteThrough otherwise becomes the evidence for a deletion.
func (n Node) PollInventories(ctx context.Context, disk ids.VMID, record diskrecord.Record, statuses Statuses) Inventories {
	var hosts []ids.HostID
	mayHaveLostWrites := false
	for host, status := range statuses {
		hosts, mayHaveLostWrites = append(hosts, host), mayHaveLostWrites || status.IsDamaged || status.IsFillBlocked
	}
	if !mayHaveLostWrites {
		return nil
	}
	inventories, _ := CollectResults(ctx, hosts, func(ctx context.Context, host ids.HostID) (diskprotocol.Inventory, error) {
		inventory, err := CallHost(ctx, n, diskprotocol.InventoryMethod, host, diskprotocol.StatusRequest{Disk: disk, Version: record.GetVersion(), BranchID: record.GetBranchID()})
		return inventory, errors.Join(err, inventory.Coverage.Validate(), inventory.Unreadable.Validate())
	}, func(map[ids.HostID]diskprotocol.Inventory) bool { return false })
	return inventories
}
