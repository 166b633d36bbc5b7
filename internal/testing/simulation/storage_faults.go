package simulation

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"evac/internal/base/durable"
	"evac/internal/vm/driver"
)

// StorageFault describes the storage of a host. The zero value is healthy.
type StorageFault struct {
	// IsHostStateStalled blocks every operation on host-state.json.
	IsHostStateStalled bool
	// AreReplicasStalled and IsLogStalled block the syncs of the disk replicas and of the Raft log.
	AreReplicasStalled, IsLogStalled bool
	// SyncDelay is added to both kinds of sync.
	SyncDelay time.Duration
	// IsFullAtWrite makes the creations and writes of replica files fail with ENOSPC. IsFullAtSync does that
	// to their syncs, as a file system with delayed allocation may.
	IsFullAtWrite, IsFullAtSync bool
	// IsLogFullAtWrite and IsLogFullAtSync do the same to the Raft log, which ends the agent.
	IsLogFullAtWrite, IsLogFullAtSync bool
	// IsStandbyUnreadable makes the reads of standby files fail with EIO.
	IsStandbyUnreadable bool
}

// SetStorageFault applies until the next call or crash. It has no effect on a host that is down.
func (h *Host) SetStorageFault(fault StorageFault) {
	if p := h.process.Load(); p != nil {
		h.cluster.Logf("the storage of %s is %+v", h.Name, fault)
		p.storageFault.Store(&fault)
	}
}

// SetDiskStalled blocks or unblocks the syncs of a running host's Raft log and disk replicas.
func (h *Host) SetDiskStalled(isStalled bool) {
	h.SetStorageFault(StorageFault{AreReplicasStalled: isStalled, IsLogStalled: isStalled})
}

// SetReplicasStalled is SetDiskStalled for the disk replicas alone.
func (h *Host) SetReplicasStalled(isStalled bool) {
	h.SetStorageFault(StorageFault{AreReplicasStalled: isStalled})
}

// observeFileOperation reports the steps of a host's storage and injects its faults.
func (p *process) observeFileOperation(operation errorfs.Op) error {
	kind, isRaft := operation.Kind, strings.HasPrefix(operation.Path, dataDirectory+"/raft/")
	isLog := isRaft && strings.HasSuffix(operation.Path, ".log")
	// Pebble holds a mutex during its other syncs, so a delay there would stop the clock.
	isLogSync := isLog && (kind == errorfs.OpFileSync || kind == errorfs.OpFileSyncData)
	isReplicaSync := !isRaft && kind == errorfs.OpFileSyncData
	switch {
	case isLogSync:
		p.recordStep("Raft sync")
	case !isRaft && (kind == errorfs.OpRename || kind == errorfs.OpRemoveAll):
		p.recordStep("replica file change")
	case kind == errorfs.OpOpen && operation.Path == diskDirectory+"/manifest":
		// The replay after an I/O error completes or cancels each authorized removal.
		p.mu.Lock()
		p.removedIndexes = nil
		p.mu.Unlock()
	}
	isHostState := strings.Contains(operation.Path, "host-state.json")
	fault := p.storageFault.Load()
	if fault.SyncDelay > 0 && (isLogSync || isReplicaSync) {
		time.Sleep(fault.SyncDelay)
	}
	for ; p.ctx.Err() == nil && (isLogSync && fault.IsLogStalled || isReplicaSync && fault.AreReplicasStalled || isHostState && fault.IsHostStateStalled); fault = p.storageFault.Load() {
		time.Sleep(50 * time.Millisecond)
	}
	if fault.IsLogFullAtWrite && isLog && kind == errorfs.OpFileWrite || fault.IsLogFullAtSync && isLogSync {
		p.hasLogError.Store(true)
		return syscall.ENOSPC
	}
	if fault.IsStandbyUnreadable && kind == errorfs.OpFileReadAt && strings.HasPrefix(operation.Path, dataDirectory+"/standby/") {
		return syscall.EIO
	}
	isWrite := kind == errorfs.OpFileWriteAt || kind == errorfs.OpCreate
	if (fault.IsFullAtWrite && isWrite || fault.IsFullAtSync && isReplicaSync) && strings.HasPrefix(operation.Path, diskDirectory+"/") {
		return syscall.ENOSPC
	}
	return nil
}

// DamageReplicas silently changes some files of the host's disk replicas: it zeroes, shifts or truncates them,
// gives them the content of another file, or rolls them back to backup. If the host is down, that includes
// the journal, and the manifest may be rolled back.
func (h *Host) DamageReplicas(random *rand.Rand, backup *vfs.MemFS) {
	h.mu.Lock()
	defer h.mu.Unlock()
	c, files := h.cluster, h.files.Load()
	c.oracle.recordDataFault(h)
	original := files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: c.NewRandom(0)})
	names, _ := original.List(diskDirectory) // An erased host has no replicas.
	names = slices.DeleteFunc(slices.Sorted(slices.Values(names)), func(name string) bool {
		isShared := strings.HasPrefix(name, "journal-") || name == "manifest"
		return !strings.HasPrefix(name, "replica-") && !strings.HasPrefix(name, "index-") && (!isShared || h.IsRunning())
	})
	readFile := func(source vfs.FS, name string) []byte {
		content, _ := durable.ReadFile(source, source.PathJoin(diskDirectory, name)) // A file was empty before it was created.
		return content
	}
	kinds := []string{"zero", "shift", "truncate", "swap", "roll back", "keep", "keep"}
	for _, name := range names {
		kind, content := kinds[random.IntN(len(kinds))], readFile(original, name)
		offset, otherName := int(random.Float64()*float64(len(content))), names[random.IntN(len(names))]
		switch kind {
		case "zero":
			clear(content[random.IntN(2)*offset/2 : offset])
		case "shift":
			content = append(make([]byte, driver.BlockSize), content...)
		case "truncate":
			content = content[:offset]
		case "swap":
			content = readFile(original, otherName)
		case "roll back":
			content = readFile(backup, name)
		}
		// An invalid manifest is not silent: the agent refuses to start.
		if kind == "keep" || name == "manifest" && (kind != "roll back" || len(content) == 0) {
			continue
		}
		c.Logf("damage %s of %s: %s", name, h.Name, kind)
		path, replaceFile := files.PathJoin(diskDirectory, name), durable.ReplaceFile
		if h.IsRunning() {
			replaceFile = overwriteOpenFile
		}
		if err := replaceFile(files, path, content); err != nil {
			c.reportViolation("damage %s of %s: %v", name, h.Name, err)
		}
	}
}

// overwriteOpenFile pads content with zeros, because a vfs.File cannot be truncated. It skips a file that the
// agent has just removed.
func overwriteOpenFile(files vfs.FS, path string, content []byte) error {
	info, err := files.Stat(path)
	if err != nil {
		return nil
	}
	file, err := durable.OpenFile(files, path)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(append(content, make([]byte, max(0, int(info.Size())-len(content)))...), 0)
	return errors.Join(err, file.Sync(), file.Close())
}
