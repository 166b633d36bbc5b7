package replicaserver

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/diskprotocol"
	"evac/internal/disk/replicastore"
)

// The marks repeat the state of each local copy outside their directory, which exposes a restored snapshot of that directory. The
// high-water mark is its applied stamp, for which no write waits. The other is a diskprotocol.EntryMark. See journal/disks/entry-marks.md.
const (
	// markInterval is the time between two updates of the high-water marks.
	markInterval = time.Second
	// markTimeout is the time for which an append waits for its entry mark.
	markTimeout = 2 * time.Second
)

// markTable has Witness.Progress only for a replica of an earlier release. A converted copy may lack those stamps.
type markTable map[ids.VMID]replicastore.Witness

// markSave is one write of all marks.
type markSave struct {
	// done is closed when err is final.
	done chan struct{}
	err  error
}

func newMarkSave() *markSave { return &markSave{done: make(chan struct{})} }

func (s *markSave) hasFailed() bool {
	select {
	case <-s.done:
		return s.err != nil
	default:
		return false
	}
}

// highWaterMarks is safe for concurrent use.
type highWaterMarks struct {
	config Config
	engine *replicastore.Engine
	// files belongs to runSaves.
	files    markFiles
	saveWake workqueue.Signal

	// mu guards the next fields. A mark outlasts its copy unless this host has deleted that, because its volume may be absent.
	mu      sync.Mutex
	table   markTable
	entries map[ids.VMID]diskprotocol.EntryMark
	// tableBranches is storedMarks.AppliedBranches.
	tableBranches map[ids.VMID]uint64
	// raisedDisk is the disk of the latest call of raiseMark, or zero if resetBranches has outdated its status. Those calls do not overlap.
	raisedDisk ids.VMID
	// nextSave has not begun. isDirty means that the files may lack a change.
	nextSave *markSave
	isDirty  bool
	// entrySaves has the save that includes each element of entries, apart from those that were only loaded.
	entrySaves map[ids.VMID]*markSave
}

// loadHighWaterMarks continues without an unreadable file, because a takeover still compares the replicas with each other.
func loadHighWaterMarks(config Config, engine *replicastore.Engine) *highWaterMarks {
	m := &highWaterMarks{
		config: config, engine: engine, files: markFiles{fs: cmp.Or(config.HighWaterMarkFS, config.FS), path: config.HighWaterMarkPath}, saveWake: workqueue.NewSignal(),
		table: markTable{}, entries: map[ids.VMID]diskprotocol.EntryMark{}, nextSave: newMarkSave(), entrySaves: map[ids.VMID]*markSave{},
		tableBranches: map[ids.VMID]uint64{},
	}
	if !m.isEnabled() {
		return m
	}
	stored, err := m.files.loadMarks()
	if err != nil {
		config.Node.Logger.Warn("a file with the recorded progress of the disk replicas is unreadable", "error", err)
	}
	maps.Copy(m.table, stored.Applied)
	maps.Copy(m.tableBranches, stored.AppliedBranches)
	maps.Copy(m.entries, stored.Entries)
	for _, local := range engine.ListCopies() {
		m.exposeRollback(local)
	}
	return m
}

func (m *highWaterMarks) isEnabled() bool { return m.config.HighWaterMarkPath != "" }

// markEntry takes a part whose entry the copy has synced, and returns once its mark is durable too. Concurrent calls share one sync, and
// a repetition waits for the save in flight.
func (m *highWaterMarks) markEntry(ctx context.Context, part diskprotocol.Append) error {
	if !m.isEnabled() {
		return nil
	}
	m.mu.Lock()
	mark, isChanged := m.entries[part.Disk].AddEntry(part)
	save := m.entrySaves[part.Disk]
	if isChanged || save == nil || save.hasFailed() {
		save = m.nextSave
		m.entries[part.Disk], m.entrySaves[part.Disk], m.isDirty = mark, save, true
		m.saveWake.Notify()
	}
	m.mu.Unlock()
	select {
	case <-save.done:
		return save.err
	case <-time.After(markTimeout):
		return fmt.Errorf("%s is not synced after %v: %w: %w", m.files.path, markTimeout, replicastore.ErrStorageSlow, replicastore.ErrStorageFailed)
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// getEntryMark returns zero unless the mark belongs to the branch of local.
func (m *highWaterMarks) getEntryMark(local *replicastore.Copy) diskprotocol.EntryMark {
	if mark := m.getLatestEntryMark(local.GetDisk()); mark.BranchID == local.GetBranchID() {
		return mark
	}
	return diskprotocol.EntryMark{}
}

func (m *highWaterMarks) getLatestEntryMark(disk ids.VMID) diskprotocol.EntryMark {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.entries[disk]
}

// hasMarkInBranch reports whether one of the two marks of disk belongs to the branch branchID.
func (m *highWaterMarks) hasMarkInBranch(disk ids.VMID, branchID uint64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	entry := m.entries[disk]
	return !entry.IsZero() && entry.BranchID == branchID || !m.table[disk].Acknowledged.IsZero() && m.tableBranches[disk] == branchID
}

// exposeRollback takes a copy that has just been loaded or created.
func (m *highWaterMarks) exposeRollback(local *replicastore.Copy) {
	m.mu.Lock()
	mark := m.table[local.GetDisk()]
	m.mu.Unlock()
	if applied := local.GetCoverage(diskrecord.Stamp{}).Applied; applied.IsBefore(mark.Acknowledged) && mark.Progress.IsZero() {
		m.config.Node.Logger.Error("a disk replica is older than what this host has stored", "disk", local.GetDisk(), "applied", applied, "expected", mark.Acknowledged)
		local.ExposeRollback()
	}
}

func (m *highWaterMarks) getMark(disk ids.VMID) diskrecord.Stamp {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.table[disk].Acknowledged
}

// resetMark follows the deletion of the copy of disk.
func (m *highWaterMarks) resetMark(disk ids.VMID) {
	m.resetBranches(disk, func(uint64) bool { return true })
}

// resetOtherBranches follows the change of the copy of disk to the branch branchID.
func (m *highWaterMarks) resetOtherBranches(disk ids.VMID, branchID uint64) {
	m.resetBranches(disk, func(markBranchID uint64) bool { return markBranchID != branchID })
}

func (m *highWaterMarks) resetBranches(disk ids.VMID, isOutdated func(branchID uint64) bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if isOutdated(m.tableBranches[disk]) {
		delete(m.table, disk)
		delete(m.tableBranches, disk)
	}
	if isOutdated(m.entries[disk].BranchID) {
		delete(m.entries, disk)
		delete(m.entrySaves, disk)
	}
	if m.isDirty = true; m.raisedDisk == disk {
		m.raisedDisk = 0
	}
}

func (m *highWaterMarks) raiseMarks() {
	for _, local := range m.engine.ListCopies() {
		m.raiseMark(local.GetDisk(), local.GetStatus)
	}
}

// raiseMark does not hold mu during getStatus, which waits for the copy's I/O.
func (m *highWaterMarks) raiseMark(disk ids.VMID, getStatus func() (replicastore.CopyStatus, error)) {
	m.mu.Lock()
	m.raisedDisk = disk
	m.mu.Unlock()
	status, err := getStatus()
	m.mu.Lock()
	defer m.mu.Unlock()
	// The last records of a read-only copy may not be durable.
	isValid, mark := err == nil && !status.IsReadOnly && m.raisedDisk == disk, m.table[disk]
	if applied := status.Coverage.Applied; isValid && (mark.Acknowledged.IsBefore(applied) || !mark.Progress.IsZero()) {
		m.table[disk], m.isDirty = replicastore.Witness{Acknowledged: applied}, true
		if delete(m.tableBranches, disk); status.Lineage.BranchID != 0 {
			m.tableBranches[disk] = status.Lineage.BranchID
		}
	}
}

// runSaves runs until it has saved the state after the end of ctx. Another goroutine raises the high-water marks, because that waits
// for the I/O of every copy.
func (m *highWaterMarks) runSaves(ctx context.Context) {
	if !m.isEnabled() {
		return
	}
	defer m.files.closeFiles()
	saveCtx, endSaves := context.WithCancel(context.WithoutCancel(ctx))
	go func() {
		defer endSaves()
		for isRunning := true; isRunning; m.saveWake.Notify() {
			isRunning = workqueue.SleepWhileActive(ctx, workqueue.AlignDelay(markInterval))
			m.raiseMarks()
		}
	}()
	for isRunning, hasFailed := true, false; isRunning; {
		isRunning = m.saveWake.Wait(saveCtx, 0)
		err := m.saveChanges()
		if err != nil && !hasFailed {
			m.config.Node.Logger.Warn("the disk replicas refuse writes until their progress can be recorded", "error", err)
		}
		hasFailed = err != nil
	}
}

func (m *highWaterMarks) saveChanges() error {
	m.mu.Lock()
	if !m.isDirty {
		m.mu.Unlock()
		return nil
	}
	save, marks := m.nextSave, storedMarks{Applied: maps.Clone(m.table), Entries: maps.Clone(m.entries), AppliedBranches: maps.Clone(m.tableBranches)}
	m.nextSave, m.isDirty = newMarkSave(), false
	m.mu.Unlock()
	defer close(save.done)
	if err := m.files.saveMarks(marks); err != nil {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.isDirty, save.err = true, fmt.Errorf("save %s: %w: %w", m.files.path, replicastore.ErrStorageFailed, err)
	}
	return save.err
}

// GetInitialHighWaterMarks returns the marks as of the start of the server. The caller must not modify them.
func (s *Server) GetInitialHighWaterMarks() map[ids.VMID]replicastore.Witness { return s.initialMarks }
