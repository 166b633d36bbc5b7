package blockstore

import (
	"context"
	"slices"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/replicastore"
)

// ConfirmLoss requires blocks to be corrupt on every complete replica, and in no former one or checkpoint. See journal/backups/checkpoint-review.md.
func (a *uploadSource) ConfirmLoss(ctx context.Context, blocks []replicastore.Block) bool {
	w := a.worker
	s, record, first := w.store, w.getRecord(), blocks[0].Index
	extent := first / replicastore.ExtentBlockCount
	_, _ = a.replica.InspectExtent(extent, diskrecord.Stamp{}) // It starts the repair.
	ctx, cancel := context.WithTimeout(ctx, repairStepTimeout)
	defer cancel()
	if len(record.ListTailHolders()) > 0 || !s.repairFromFormerHosts(ctx, w.disk, record) {
		return false
	}
	for _, host := range record.ListCompleteHosts() {
		_, received, err := fetchBlocks[replicastore.Status](ctx, s, readMethod, host, readRequest{Disk: w.disk, First: first, Count: blocks[len(blocks)-1].Index - first + 1})
		if err != nil || slices.ContainsFunc(blocks, func(block replicastore.Block) bool {
			return block.Index-first >= int64(len(received)) || !block.Corrupt || !received[block.Index-first].Corrupt
		}) {
			return false
		}
	}
	if record.Checkpoints.Latest.Version == 0 {
		return true
	}
	fetched, err := w.fetchExtents(ctx, extent, extent+1, getFetchPriority)
	return objectstore.IsObjectLost(err) || err == nil && !slices.ContainsFunc(blocks, func(block replicastore.Block) bool {
		return !fetched.stamp.IsBefore(block.Stamp) && fetched.blocks[block.Index%replicastore.ExtentBlockCount].IsIntact()
	})
}
