package simulation

import (
	"bytes"
	"cmp"
	"encoding/binary"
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

type blockModel struct {
	// current is the highest value that has been acknowledged or read.
	current blockValue
	// epoch is the highest epoch that has completed a request on the block. A write of a lower
	// epoch that was not visible then must never appear.
	epoch ids.Epoch
}

type diskModel struct {
	blocks []blockModel
	// epoch is the highest epoch that has completed a request.
	epoch ids.Epoch
}

func (g *guest) runDiskWorkload() {
	random := g.oracle.cluster.NewRandom(uint64(g.config.Epoch))
	for {
		workload, isRunning := g.getWorkload()
		if isRunning {
			// An error means that the instance has lost the disk. A stale one keeps trying.
			_ = g.accessBlock(random.IntN(len(g.vm.disk.blocks)), random.IntN(3) > 0)
		}
		if workqueue.Sleep(g.ctx, addJitter(workload.Interval, random)) != nil {
			return
		}
	}
}

// accessBlock writes or reads block, and checks the outcome against the model.
func (g *guest) accessBlock(block int, isWrite bool) (err error) {
	o, disk, epoch := g.oracle, &g.vm.disk, g.config.Epoch
	o.mu.Lock()
	before, epochBefore := disk.blocks[block], disk.epoch
	g.writeCount++
	value := blockValue{epoch: epoch, sequence: g.writeCount}
	o.mu.Unlock()

	data, offset := value.encodeBlock(block), int64(block)*driver.BlockSize
	if isWrite {
		err = g.config.Disk.WriteAt(g.ctx, data, offset)
	} else if err = g.config.Disk.ReadAt(g.ctx, data, offset); err == nil {
		value = blockValue{epoch: ids.Epoch(binary.BigEndian.Uint64(data)), sequence: binary.BigEndian.Uint64(data[8:])}
	}

	o.mu.Lock()
	defer o.mu.Unlock()
	model := &disk.blocks[block]
	switch {
	case g.ctx.Err() != nil:
		return errGuestEnded
	case err != nil:
		if isWrite {
			g.vm.stats.FailedWriteCount++
		}
		return err
	case epoch < epochBefore:
		g.reportViolation("a disk request succeeded that began after one of epoch %d had completed", epochBefore)
	case !bytes.Equal(data, value.encodeBlock(block)):
		g.reportViolation("block %d is torn or misplaced: it starts with %x", block, data[:24])
	case !isWrite && value.isBefore(before.current):
		g.reportViolation("block %d holds %v, expected at least the acknowledged or read value %v", block, value, before.current)
	case model.current.isBefore(value) && value.epoch < model.epoch:
		g.reportViolation("value %v of block %d took effect after epoch %d saw %v", value, block, model.epoch, model.current)
	}
	if model.current.isBefore(value) {
		model.current = value
	}
	if isWrite {
		g.vm.stats.AcknowledgedWriteCount++
	}
	model.epoch, disk.epoch, g.lastDiskTime = max(model.epoch, epoch), max(disk.epoch, epoch), time.Now()
	return nil
}

func (g *guest) verifyDisk() error {
	for block := range len(g.vm.disk.blocks) {
		if err := g.accessBlock(block, false); err != nil {
			return err
		}
	}
	return nil
}

// AllowLostWrites accepts any earlier content of the VM's disk from its next boot on, as a forced
// recovery from a stale survivor may produce.
func (c *Cluster) AllowLostWrites(name string) {
	c.oracle.forEachVM(name, func(vm *vmModel) { clear(vm.disk.blocks) })
}
