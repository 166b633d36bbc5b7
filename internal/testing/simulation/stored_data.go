package simulation

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/ids"
	"evac/internal/base/removal"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/placement"
	"evac/internal/cluster/placement/copyrank"
	"evac/internal/disk/replicastore"
)

// This file compares the synced files of the hosts with the writes that the guests saw acknowledged.
// It reads no record, and believes neither the evidence of a removal nor the status of a replica.

const (
	diskDirectory = dataDirectory + "/disks"
	// remainingCopyCount is the number of copies of each write that a removal leaves if no fault takes one.
	remainingCopyCount = 2
)

// copyDisks returns the current models of disks. It calls include under the mutex.
func (o *oracle) copyDisks(include func(ids.VMID) bool) map[ids.VMID]diskModel {
	o.mu.Lock()
	defer o.mu.Unlock()
	disks := map[ids.VMID]diskModel{}
	for id, vm := range o.vms {
		if include(id) {
			disks[id] = diskModel{blocks: slices.Clone(vm.disk.blocks)}
		}
	}
	return disks
}

// listIndexFiles returns the names that identify the replicas of disk in files.
func listIndexFiles(files vfs.FS, disk ids.VMID) []string {
	names, _ := files.List(diskDirectory) // An erased host has no such directory.
	return selectIndexFiles(names, disk)
}

func selectIndexFiles(names []string, disk ids.VMID) []string {
	suffix := "-" + disk.String()
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !strings.HasSuffix(name, suffix) })
}

// hasReplicaFiles ignores a replica that the running agent is about to remove.
func (h *Host) hasReplicaFiles(disk ids.VMID) bool {
	names := listIndexFiles(h.files.Load(), disk)
	if p := h.process.Load(); p != nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		names = slices.DeleteFunc(names, func(name string) bool { return slices.Contains(p.removedIndexes, name) })
	}
	return len(names) > 0
}

// storedCopy is a replica as a host would find it after a power loss.
type storedCopy struct {
	// host is set by listStoredCopies.
	host *Host
	// isBacked reports that hasValue relies on the bucket.
	isRebuilding, isBacked bool
	// hasValue is true for each block that is intact and has a value that its model allows.
	hasValue []bool
	// hasAppliedValue omits the values of pending entries, which a takeover may have discarded before the guest's write was repeated.
	hasAppliedValue []bool
	// applied has the intact blocks by index, whether or not the model allows their values.
	applied map[int]replicastore.Block
	// allowedStamps has the latest stamp of each block, applied or pending, whose value the model allows.
	allowedStamps map[int]diskrecord.Stamp
}

// readStoredCopies returns the host's copies of disks. The host may be down.
func (h *Host) readStoredCopies(disks map[ids.VMID]diskModel) map[ids.VMID]storedCopy {
	stored := slices.DeleteFunc(slices.Collect(maps.Keys(disks)), func(disk ids.VMID) bool { return !h.hasReplicaFiles(disk) })
	if len(stored) == 0 {
		return nil
	}
	engine, err := replicastore.Open(replicastore.Config{FS: h.files.Load().CrashClone(vfs.CrashCloneCfg{}), Directory: diskDirectory, SegmentBytes: journalSegmentBytes})
	if err != nil {
		h.cluster.Logf("the disk replicas of %s are unreadable: %v", h.Name, err)
		return nil
	}
	defer engine.Close()
	copies := map[ids.VMID]storedCopy{}
	for _, disk := range stored {
		// A guest on the host may have discarded a block since the model was copied.
		model, o := disks[disk], h.cluster.oracle
		o.mu.Lock()
		model.discards = o.vms[disk].disk.discards
		o.mu.Unlock()
		if local, err := engine.GetCopy(disk); err == nil {
			copies[disk] = compareCopy(local, model, func() []replicastore.Block { return h.cluster.readStoredCheckpoint(disk) })
		}
	}
	return copies
}

// compareCopy compares local with the model. A value counts whether or not the copy can prove
// it, and also if it is still in a pending entry. A copy with holes has the values of the checkpoint too.
func compareCopy(local *replicastore.Copy, disk diskModel, readCheckpoint func() []replicastore.Block) storedCopy {
	local.Grow(int64(len(disk.blocks)) * replicastore.BlockSize) // The new blocks of an older copy were never written.
	status, _ := local.GetStatus()                               // A failed copy has no blocks either.
	result := storedCopy{isRebuilding: len(status.Coverage.Holes) > 0, hasValue: make([]bool, len(disk.blocks)), allowedStamps: map[int]diskrecord.Stamp{}}
	if !diskrecord.OriginStamp.IsBefore(status.Coverage.Applied) && status.LastValue.IsZero() && len(status.Pending) == 0 {
		disk.discards = nil // The zeros of a copy that has received nothing are not the result of a discard.
	}
	var blocks []replicastore.Block
	for first := 0; first < len(disk.blocks); first += replicastore.ExtentBlockCount {
		applied, _ := local.ReadBlocks(diskrecord.Stamp{}, int64(first), int64(min(replicastore.ExtentBlockCount, len(disk.blocks)-first)))
		blocks = append(blocks, applied...)
	}
	result.hasAppliedValue, result.applied = make([]bool, len(disk.blocks)), map[int]replicastore.Block{}
	for _, block := range blocks {
		if block.Index < int64(len(disk.blocks)) && block.IsIntact() {
			result.hasAppliedValue[block.Index], result.applied[int(block.Index)] = disk.allowsBlock(block), block
		}
	}
	for _, pending := range status.Pending {
		entry, _ := local.ReadEntry(pending.Through) // An unreadable entry is empty.
		blocks = append(blocks, entry.Blocks...)
		for _, discard := range entry.Discards {
			for index := range min(discard.Count, int64(len(disk.blocks))) {
				blocks = append(blocks, replicastore.Block{Index: discard.First + index, Stamp: entry.Stamp})
			}
		}
	}
	for _, block := range slices.DeleteFunc(blocks, func(block replicastore.Block) bool { return block.Index >= int64(len(disk.blocks)) }) {
		if index := int(block.Index); disk.allowsBlock(block) {
			result.hasValue[index], result.allowedStamps[index] = true, replicastore.GetLaterStamp(result.allowedStamps[index], block.Stamp)
		}
	}
	if result.isRebuilding && slices.Contains(result.hasValue, false) {
		for _, block := range readCheckpoint() {
			isLacking := block.Index < int64(len(disk.blocks)) && !result.hasValue[block.Index]
			if isLacking && len(status.Coverage.Holes.GetStamps(block.Index)) > 0 && disk.allowsBlock(block) {
				result.hasValue[block.Index], result.isBacked = true, true
			}
		}
	}
	return result
}

// allowsBlock reports whether block is intact and has a value that its model allows.
func (d *diskModel) allowsBlock(block replicastore.Block) bool {
	index, value, isValid := int(block.Index), blockValue{}, block.IsIntact()
	if len(block.Data) > 0 {
		value, isValid = decodeBlock(block.Data, index)
	}
	return isValid && d.blocks[index].allowsValue(d.resolveValue(index, value, d.blocks[index]))
}

// listStoredCopies returns the copies of disks on hosts.
func listStoredCopies(hosts []*Host, disks map[ids.VMID]diskModel) map[ids.VMID][]storedCopy {
	copies := map[ids.VMID][]storedCopy{}
	for _, host := range hosts {
		for disk, stored := range host.readStoredCopies(disks) {
			stored.host = host
			copies[disk] = append(copies[disk], stored)
		}
	}
	return copies
}

func countCopiesOfBlock(copies []storedCopy, block int) (count int) {
	for _, stored := range copies {
		if stored.hasValue[block] {
			count++
		}
	}
	return count
}

// countReplacingCopies returns how many of copies replace the applied value of block in removed. Zeros do not show which discard has
// left them. If a copy has an allowed value with a later stamp, they are superseded, and any later write replaces them.
func countReplacingCopies(copies []storedCopy, removed storedCopy, block int) (count int) {
	original := removed.applied[block]
	isSuperseded := len(original.Data) == 0 && slices.ContainsFunc(copies, func(stored storedCopy) bool { return original.Stamp.IsBefore(stored.allowedStamps[block]) })
	for _, stored := range copies {
		if stored.hasValue[block] || isSuperseded && original.Stamp.IsBefore(stored.applied[block].Stamp) {
			count++
		}
	}
	return count
}

// checkRemoval implements removal.Gate.Observer.
func (p *process) checkRemoval(subject removal.Subject, evidence removal.Evidence) {
	if p.ctx.Err() != nil || subject.Group.Kind == ids.KindCatalog {
		return // A crashed process no longer reaches the files of its host.
	}
	c, vm := p.cluster, ids.VMID(subject.Group.Key)
	c.oracle.mu.Lock()
	name := c.oracle.retained[vm]
	_, isDeletion := evidence.(removal.Deletion)
	if model := c.oracle.vms[vm]; model != nil && isDeletion && subject.Group.Kind == ids.KindDisk && subject.Kind != removal.KindRaftReplica {
		model.isDiskDeleted = true
	}
	c.oracle.mu.Unlock()
	description := fmt.Sprintf("%s removes the %s of %s on the evidence %T%+v", p.host.Name, subject.Kind, subject.Group, evidence, evidence)
	if isDeletion && name != "" {
		c.reportViolation("%s, although the deletion of VM %s was not requested", description, name)
	}
	if subject.Kind == removal.KindRaftReplica {
		return
	}
	c.Logf("%s", description)
	if subject.Kind == removal.KindSavedState {
		if err := p.checkSavedStateRemoval(vm); err != nil {
			c.reportViolation("%s: %v", description, err)
		}
		return
	}
	requiredCount := remainingCopyCount
	if displacement, isDisplacement := evidence.(removal.Displacement); isDisplacement && !displacement.IsThirdCopy {
		if requiredCount = 1; !c.hasRevokedReplicaHost(displacement.Beneficiary) {
			c.reportViolation("%s, although no host of that disk has a deadline", description)
		}
	}
	if _, isFork := evidence.(removal.DiscardedFork); isFork {
		requiredCount = 1 // A fork is no copy of the recovered disk, and may have to go before its host can take the second one.
	}
	_, isRedundancy := evidence.(removal.Redundancy)
	if err := p.checkRemainingCopies(vm, requiredCount, isRedundancy); err != nil {
		c.reportViolation("%s: VM %s: %v", description, name, err)
	}
}

func (c *Cluster) hasRevokedReplicaHost(disk ids.VMID) bool {
	return slices.ContainsFunc(c.ListHosts(), func(host *Host) bool {
		p := host.process.Load()
		return p != nil && host.hasReplicaFiles(disk) && !p.node.Controller.GetState().Deadline.IsZero()
	})
}

// countRequiredCopies applies copyrank.Removal to the host of p.
func (p *process) countRequiredCopies(removed storedCopy) int {
	o, hosts := p.cluster.oracle, hoststate.View{Members: p.node.Controller.Members, Liveness: p.node.Controller.Liveness}
	described := copyrank.DescribeRemoval(hosts, hosts.GetState(p.node.Controller.Transport.GetHost()))
	o.mu.Lock()
	_, hasDataFault := o.dataFaults[p.host]
	o.mu.Unlock()
	described.IsPartial = removed.isRebuilding || hasDataFault || p.node.Controller.Disks.GetUsage().WriteError != nil
	return described.CountRequiredCopies()
}

// checkRemainingCopies requires requiredCount other copies of each write that the local replica of disk holds, and of an applied
// one as many as copyrank.Removal requires if isVoluntary is set. From then on that replica counts as removed, so that concurrent removals cannot
// rely on each other.
func (p *process) checkRemainingCopies(disk ids.VMID, requiredCount int, isVoluntary bool) error {
	o := p.cluster.oracle
	disks := o.copyDisks(func(id ids.VMID) bool { return id == disk && o.retained[id] != "" })
	removed := p.host.readStoredCopies(disks)[disk]
	appliedCount := requiredCount
	if isVoluntary && p.host.process.Load() == p {
		appliedCount = max(requiredCount, p.countRequiredCopies(removed))
	}
	// Of several, the subject may be one that the manifest does not name.
	if names := listIndexFiles(p.host.files.Load(), disk); len(names) == 1 {
		p.mu.Lock()
		p.removedIndexes = append(p.removedIndexes, names[0])
		p.mu.Unlock()
	}
	otherHosts := slices.DeleteFunc(p.cluster.ListHosts(), func(host *Host) bool { return host == p.host })
	remaining := listStoredCopies(otherHosts, disks)[disk]
	faultyCount := o.countFaultyHolders(disk, p.host)
	for block, hasValue := range removed.hasValue {
		value, count, expectedCount := disks[disk].blocks[block].current, countCopiesOfBlock(remaining, block), max(1, requiredCount-faultyCount)
		if count >= expectedCount && removed.hasAppliedValue[block] {
			count, expectedCount = countReplacingCopies(remaining, removed, block), max(1, appliedCount-faultyCount)
		}
		if hasValue && value != (blockValue{}) && count < expectedCount {
			return fmt.Errorf("%d other hosts store the acknowledged value %v of block %d, expected at least %d", count, value, block, expectedCount)
		}
	}
	return nil
}

// WaitUntilReplicasIntact fails the test fatally unless, within ConvergenceTimeout, the files of a full
// set of hosts hold every block of every VM. That includes stopped VMs and damage that no guest reads.
func (c *Cluster) WaitUntilReplicasIntact() {
	c.t.Helper()
	c.WaitUntil(ConvergenceTimeout, c.checkReplicasIntact)
	c.oracle.mu.Lock()
	defer c.oracle.mu.Unlock()
	// A damaged journal key costs only later writes, until the scrub finds it.
	maps.DeleteFunc(c.oracle.dataFaults, func(_ *Host, faultTime time.Time) bool { return time.Since(faultTime) > 2*scrubInterval })
}

func (c *Cluster) checkReplicasIntact() error {
	disks, hosts := c.oracle.copyDisks(func(id ids.VMID) bool { return c.oracle.retained[id] != "" }), c.ListRunningHosts()
	copies := listStoredCopies(hosts, disks)
	for id, disk := range disks {
		full := slices.DeleteFunc(copies[id], func(stored storedCopy) bool { return stored.isBacked })
		for block, model := range disk.blocks {
			if count, expected := countCopiesOfBlock(full, block), min(placement.DiskReplicaCount, len(hosts)); count < expected {
				return fmt.Errorf("%d hosts store value %v of block %d of disk %s, expected %d", count, model.current, block, id, expected)
			}
		}
	}
	return nil
}

// AllowWritesLostWithStoppedHosts precedes a forced recovery. It is AllowLostWrites for each disk of which the
// running hosts have whole copies, but none with every acknowledged write.
func (c *Cluster) AllowWritesLostWithStoppedHosts() {
	disks := c.oracle.copyDisks(func(ids.VMID) bool { return true })
	for id, copies := range listStoredCopies(c.ListRunningHosts(), disks) {
		copies = slices.DeleteFunc(copies, func(stored storedCopy) bool { return stored.isRebuilding })
		if len(copies) > 0 && !slices.ContainsFunc(copies, func(stored storedCopy) bool { return !slices.Contains(stored.hasValue, false) }) {
			c.Logf("every surviving copy of disk %s is stale", id)
			c.oracle.mu.Lock()
			c.oracle.vms[id].forgetWrites()
			c.oracle.mu.Unlock()
		}
	}
}
