package replicastore

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"syscall"

	"evac/internal/base/ids"
	"evac/internal/base/removal"
)

// statBlockBytes is the unit of st_blocks.
const statBlockBytes = 512

// Orphan is the files of a replica that neither the manifest nor the journal names, as after a
// rollback of the manifest. They are served only after Engine.SalvageReplica.
type Orphan struct {
	// Disk is 0 if the index file is missing.
	Disk        ids.VMID
	Names       []string
	StoredBytes int64
	fileID      fileID
	// diskSizeBytes is zero until SetOrphanDiskSize.
	diskSizeBytes int64
}

// findOrphans returns the replica files that do not belong to one of replicas.
func (d directory) findOrphans(replicas map[fileID]*Replica) ([]Orphan, error) {
	names, err := d.fs.List(d.path)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	orphans := make(map[fileID]Orphan)
	for _, name := range names {
		id, disk, ok := parseReplicaName(name)
		if !ok || replicas[id] != nil {
			continue
		}
		info, err := d.fs.Stat(d.getPath(name))
		if err != nil {
			return nil, err
		}
		storedBytes := info.Size()
		if stat, ok := info.Sys().(*syscall.Stat_t); ok {
			storedBytes = stat.Blocks * statBlockBytes
		}
		orphan := orphans[id]
		orphans[id] = Orphan{Disk: cmp.Or(orphan.Disk, disk), Names: append(orphan.Names, name), StoredBytes: orphan.StoredBytes + storedBytes, fileID: id}
	}
	return slices.SortedFunc(maps.Values(orphans), func(a, b Orphan) int { return cmp.Compare(a.fileID, b.fileID) }), nil
}

// ListOrphans returns the orphans that the last replay found and that have not been removed.
func (e *Engine) ListOrphans() []Orphan {
	e.mu.Lock()
	defer e.mu.Unlock()
	return slices.Clone(e.orphans)
}

// SetOrphanDiskSize limits the capacity that each orphan of disk uses to what a replica of it would.
func (e *Engine) SetOrphanDiskSize(disk ids.VMID, sizeBytes int64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for index := range e.orphans {
		if e.orphans[index].Disk == disk {
			e.orphans[index].diskSizeBytes = sizeBytes
		}
	}
}

// RemoveOrphan removes the files of orphan.
func (e *Engine) RemoveOrphan(orphan Orphan, permit removal.Permit) error {
	if err := permit.ValidateFor(removal.KindQuarantinedReplica, orphan.Disk.GetGroup(ids.KindDisk)); err != nil {
		return err
	}
	unlock, err := e.lockDirectory(context.Background(), stallTimeout)
	if err != nil {
		return err
	}
	defer unlock()
	if !slices.ContainsFunc(e.ListOrphans(), func(other Orphan) bool { return other.fileID == orphan.fileID }) {
		return fmt.Errorf("files %v are no longer an orphan: %w", orphan.Names, ErrNotFound)
	}
	if err := e.directory.removeReplicaFiles(permit, orphan.fileID, orphan.Disk); err != nil {
		return err
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.forgetOrphanLocked(orphan.fileID)
	return nil
}

func (e *Engine) forgetOrphanLocked(id fileID) {
	e.orphans = slices.DeleteFunc(e.orphans, func(orphan Orphan) bool { return orphan.fileID == id })
}
