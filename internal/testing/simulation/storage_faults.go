package simulation

import (
	"errors"
	"math/rand/v2"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/agent/datadir"
	"evac/internal/base/durable"
	"evac/internal/vm/driver"
)

// SetReplicasFull makes the writes to the disk replicas of the host fail with ENOSPC, until it restarts.
func (h *Host) SetReplicasFull(isFull bool) {
	if p := h.process.Load(); p != nil {
		h.cluster.Logf("disk replicas of %s full: %t", h.Name, isFull)
		p.areReplicasFull.Store(isFull)
	}
}

// DamageReplicas silently zeroes, shifts or rolls back to backup the files of the host's disk
// replicas. The host must be down.
func (h *Host) DamageReplicas(random *rand.Rand, backup *vfs.MemFS) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.cluster.Logf("damage the disk replicas of %s", h.Name)
	directory := datadir.Disks.GetPath(h.fs, dataDirectory)
	names, _ := h.fs.List(directory) // An erased host has no replicas.
	for _, name := range names {
		if !strings.HasPrefix(name, "replica-") && !strings.HasPrefix(name, "index-") {
			continue
		}
		path := h.fs.PathJoin(directory, name)
		content, err := durable.ReadFile(h.fs, path)
		h.cluster.RequireNoError(err)
		switch random.IntN(4) {
		case 0:
			clear(content[:random.IntN(len(content)+1)])
		case 1:
			content = append(make([]byte, driver.BlockSize), content...)
		case 2:
			content, _ = durable.ReadFile(backup, path) // A file that is not in backup stays unchanged.
		}
		file, err := durable.OpenFile(h.fs, path)
		h.cluster.RequireNoError(err)
		_, err = file.WriteAt(content, 0)
		h.cluster.RequireNoError(errors.Join(err, file.Sync(), file.Close()))
	}
}
