package simulation

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/vm/driver"
)

// blockValue identifies one write. A guest has one write in flight, and epochs fence each other,
// so the only valid order of the writes to a block is the order of their values.
type blockValue struct {
	epoch    ids.Epoch
	sequence uint64
}

func (v blockValue) isBefore(other blockValue) bool {
	return cmp.Or(cmp.Compare(v.epoch, other.epoch), cmp.Compare(v.sequence, other.sequence)) < 0
}

// encodeBlock fills a block with v, so that a torn or misplaced block differs from every value.
func (v blockValue) encodeBlock(block int) []byte {
	if v == (blockValue{}) {
		return make([]byte, driver.BlockSize)
	}
	unit := make([]byte, 32)
	binary.BigEndian.PutUint64(unit, uint64(v.epoch))
	binary.BigEndian.PutUint64(unit[8:], v.sequence)
	binary.BigEndian.PutUint64(unit[16:], uint64(block))
	return bytes.Repeat(unit, driver.BlockSize/len(unit))
}

// decodeBlock returns the value in data, and whether data is exactly the encoding of that value for block.
func decodeBlock(data []byte, block int) (blockValue, bool) {
	value := blockValue{epoch: ids.Epoch(binary.BigEndian.Uint64(data)), sequence: binary.BigEndian.Uint64(data[8:])}
	return value, bytes.Equal(data, value.encodeBlock(block))
}

type blockModel struct {
	// current is the highest value that has been acknowledged or read.
	current blockValue
	// epoch is the highest epoch that has completed a request on the block. A write of a lower
	// epoch that was not visible then must never appear.
	epoch ids.Epoch
}

// allowsValue reports whether value is current, or a later write that may still take effect.
func (m blockModel) allowsValue(value blockValue) bool {
	return value == m.current || m.current.isBefore(value) && value.epoch >= m.epoch
}

// diskChange is a write of one block, or a discard of the blocks from first up to end.
type diskChange struct {
	value      blockValue
	first, end int
}

type diskModel struct {
	blocks []blockModel
	// epoch is the highest epoch that has completed a request.
	epoch ids.Epoch
	// discards holds those that have been sent, acknowledged or not. It only grows.
	discards []diskChange
}

// resolveValue returns the change that has left the decoded value in a block. For zeros that is the first
// discard that model allows, if there is one.
func (d *diskModel) resolveValue(block int, decoded blockValue, model blockModel) (resolved blockValue) {
	if decoded != (blockValue{}) || decoded == model.current {
		return decoded
	}
	for _, discard := range d.discards {
		if discard.first <= block && block < discard.end && model.allowsValue(discard.value) && (resolved == blockValue{} || discard.value.isBefore(resolved)) {
			resolved = discard.value
		}
	}
	return resolved
}

// isContradicted reports whether a later epoch has seen block without value, which follows the current one.
// A read of zeros does not show whether a discard has replaced earlier zeros.
func (d *diskModel) isContradicted(block int, value blockValue) bool {
	readsAsZeros := func(value blockValue) bool {
		return value == blockValue{} || slices.ContainsFunc(d.discards, func(discard diskChange) bool { return discard.value == value })
	}
	model := d.blocks[block]
	return !model.allowsValue(value) && (!readsAsZeros(model.current) || !readsAsZeros(value))
}

// runDiskWorkload ignores errors. They mean that the instance has lost the disk, and a stale one keeps trying.
func (g *guest) runDiskWorkload() {
	random, blockCount, stride := g.oracle.cluster.NewRandom(uint64(g.config.Epoch)), g.getBlockCount(), g.oracle.cluster.options.BlockStride
	if !g.config.IsMigrationTarget {
		_ = g.verifyDisk() // A write would hide the loss of its block.
	}
	for {
		workload, isRunning := g.getWorkload()
		// The last blocks are seldom written, so their values have to outlast several faults.
		switch block, kind := stride*random.IntN(1+random.IntN(blockCount/stride)), random.IntN(300); {
		case !isRunning:
		case kind == 0:
			g.changeBlocks(0, blockCount, true)
		case kind < 20:
			g.changeBlocks(block, min(block+stride*(1+random.IntN(3)), blockCount), true)
		case kind < 200:
			g.changeBlocks(block, block+1, false)
		default:
			_ = g.readBlock(block)
		}
		if workqueue.Sleep(g.ctx, addJitter(cmp.Or(workload.DiskInterval, workload.Interval), random)) != nil {
			return
		}
	}
}

// changeBlocks sends a diskChange, and checks the outcome against the model.
func (g *guest) changeBlocks(first, end int, isDiscard bool) {
	o, disk := g.oracle, &g.vm.disk
	o.mu.Lock()
	g.writeCount++
	change, epochBefore := diskChange{blockValue{epoch: g.config.Epoch, sequence: g.writeCount}, first, end}, disk.epoch
	if isDiscard {
		disk.discards = append(disk.discards, change)
	}
	o.mu.Unlock()

	var err error
	if offset := int64(first) * driver.BlockSize; isDiscard {
		err = g.config.Disk.DiscardRange(g.ctx, offset, int64(end-first)*driver.BlockSize)
	} else {
		err = g.config.Disk.WriteAt(g.ctx, change.value.encodeBlock(first), offset)
	}

	o.mu.Lock()
	defer o.mu.Unlock()
	g.vm.mayHaveFork = g.vm.mayHaveFork || err != nil || g.ctx.Err() != nil
	switch {
	case g.ctx.Err() != nil:
	case err != nil:
		g.vm.stats.FailedWriteCount++
	default:
		g.vm.stats.AcknowledgedWriteCount++
		for block := first; block < end; block++ {
			g.recordValueLocked(block, change.value, epochBefore)
		}
	}
}

// readBlock reads block, and checks the outcome against the model.
func (g *guest) readBlock(block int) error {
	o, disk := g.oracle, &g.vm.disk
	o.mu.Lock()
	before, epochBefore := disk.blocks[block], disk.epoch
	o.mu.Unlock()

	data := blockValue{sequence: 1}.encodeBlock(-1) // A read that leaves it unchanged is not valid.
	err := g.config.Disk.ReadAt(g.ctx, data, int64(block)*driver.BlockSize)

	o.mu.Lock()
	defer o.mu.Unlock()
	if g.ctx.Err() != nil {
		return errGuestEnded
	} else if err != nil {
		return err
	}
	value, isValid := decodeBlock(data, block)
	switch value = disk.resolveValue(block, value, before); {
	case !isValid:
		g.reportViolation("block %d is torn or misplaced: it starts with %x", block, data[:24])
	case value.isBefore(before.current):
		g.reportViolation("block %d holds %v, expected at least the acknowledged or read value %v", block, value, before.current)
	default:
		g.recordValueLocked(block, value, epochBefore)
	}
	return nil
}

// recordValueLocked completes a request that began while epochBefore was the epoch of the disk.
func (g *guest) recordValueLocked(block int, value blockValue, epochBefore ids.Epoch) {
	disk, epoch := &g.vm.disk, g.config.Epoch
	model := &disk.blocks[block]
	if epoch < epochBefore {
		g.reportViolation("a disk request succeeded that began after one of epoch %d had completed", epochBefore)
	}
	if model.current.isBefore(value) {
		if disk.isContradicted(block, value) {
			g.reportViolation("value %v of block %d took effect after epoch %d saw %v", value, block, model.epoch, model.current)
		}
		model.current = value
	}
	model.epoch, disk.epoch, g.lastDiskTime = max(model.epoch, epoch), max(disk.epoch, epoch), time.Now()
}

func (g *guest) verifyDisk() error {
	for block := 0; block < g.getBlockCount(); block += g.oracle.cluster.options.BlockStride {
		if err := g.readBlock(block); err != nil {
			return err
		}
	}
	return nil
}

// AllowLostWrites accepts any earlier content of the VM's disk from its next boot on, as a forced
// recovery from a stale survivor may produce.
func (c *Cluster) AllowLostWrites(name string) {
	c.oracle.forEachVM(name, (*vmModel).forgetWrites)
}

func (vm *vmModel) forgetWrites() {
	clear(vm.disk.blocks)
	vm.mayHaveFork = true
}
