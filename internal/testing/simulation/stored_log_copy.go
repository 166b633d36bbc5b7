package simulation

import (
	"slices"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/replicastore"
)

// compareLogCopy is compareReplica for the protocol of package diskprotocol. A value counts whether or not the copy can prove
// it, and also if it is still in a pending entry. A copy with holes has the values of the checkpoint too.
func compareLogCopy(local *replicastore.Copy, disk diskModel, readCheckpoint func() storedCheckpoint) storedCopy {
	local.Grow(int64(len(disk.blocks)) * replicastore.BlockSize) // The new blocks of an older copy were never written.
	status, _ := local.GetStatus()                               // A failed copy has no blocks either.
	result := storedCopy{isRebuilding: len(status.Coverage.Holes) > 0, progress: status.Coverage.Applied, hasValue: make([]bool, len(disk.blocks))}
	var blocks []replicastore.Block
	for first := 0; first < len(disk.blocks); first += replicastore.ExtentBlockCount {
		applied, _ := local.ReadBlocks(diskrecord.Stamp{}, int64(first), int64(min(replicastore.ExtentBlockCount, len(disk.blocks)-first)))
		blocks = append(blocks, applied...)
	}
	for _, pending := range status.Pending {
		entry, _ := local.ReadEntry(pending.Through) // An unreadable entry is empty.
		blocks = append(blocks, entry.Blocks...)
		for _, discard := range entry.Discards {
			for index := range min(discard.Count, int64(len(disk.blocks))) {
				blocks = append(blocks, replicastore.Block{Index: discard.First + index})
			}
		}
	}
	for _, block := range slices.DeleteFunc(blocks, func(block replicastore.Block) bool { return block.Index >= int64(len(disk.blocks)) }) {
		result.hasValue[block.Index] = result.hasValue[block.Index] || disk.allowsBlock(block)
	}
	if result.isRebuilding && slices.Contains(result.hasValue, false) {
		for _, block := range readCheckpoint().blocks {
			isLacking := block.Index < int64(len(disk.blocks)) && !result.hasValue[block.Index]
			if isLacking && len(status.Coverage.Holes.GetStamps(block.Index)) > 0 && disk.allowsBlock(block) {
				result.hasValue[block.Index], result.isBacked = true, true
			}
		}
	}
	return result
}
