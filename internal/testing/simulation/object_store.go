package simulation

import (
	"context"
	"errors"
	"fmt"
	"time"

	"evac/internal/base/ids"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/objectstore/objectstoretest"
	"evac/internal/disk/replicastore"
	"evac/internal/network/linksched"
)

const (
	checkpointInterval = 2 * time.Second
	// objectStoreURL is never contacted, because the hosts open Cluster.bucket.
	objectStoreURL = "http://bucket.invalid/evac"
	oraclePinID    = "oracle"
)

var oraclePriority = objectstore.FixedPriority(linksched.ClassControl)

func (c *Cluster) addObjectStore() {
	c.t.Helper()
	c.WaitUntil(ConvergenceTimeout, func() error {
		return c.ListRunningHosts()[0].process.Load().node.Objects.Configure(c.t.Context(), objectStoreURL, objectstore.Secrets{Key: objectstoretest.Key})
	})
}

// readStoredCheckpoint returns the blocks of the latest intact one in the bucket, whatever the record says and whatever faults are set.
// It must not sleep: checkRemoval calls it under a mutex of the replica, and a goroutine that waits for a mutex
// stops simulated time.
func (c *Cluster) readStoredCheckpoint(disk ids.VMID) []replicastore.Block {
	ctx, store := objectstore.WithoutRetries(context.Background()), c.bucket.CloneObjects().OpenStore(nil)
	names, _ := checkpoint.ListNames(ctx, store, checkpoint.GetDiskPrefix(disk)) // The clone has no faults.
	var latest *checkpoint.Reader
	var latestVersion uint64
	for _, name := range checkpoint.ListManifests(names) {
		if checkpoint.GetVersion(name) < latestVersion {
			break
		}
		// An upload whose commit has failed leaves a manifest with the version of its successor.
		reader, err := checkpoint.Open(ctx, store, name, oraclePriority)
		if err == nil && reader.Verify(ctx) == nil && (latest == nil || latest.Manifest.Stamp.IsBefore(reader.Manifest.Stamp)) {
			latest, latestVersion = reader, checkpoint.GetVersion(name)
		}
	}
	if latest == nil {
		return nil
	}
	blocks, _ := readAllBlocks(ctx, latest) // A failed read returns no blocks.
	return blocks
}

func readAllBlocks(ctx context.Context, reader *checkpoint.Reader) ([]replicastore.Block, error) {
	return reader.ReadExtents(ctx, 0, (reader.Manifest.SizeBytes-1)/replicastore.ExtentBytes+1)
}

// WaitUntilCheckpointsIntact fails the test fatally unless every disk can be pinned within ConvergenceTimeout, and
// reports a violation if a pinned checkpoint lacks a write that was acknowledged before.
func (c *Cluster) WaitUntilCheckpointsIntact() {
	c.t.Helper()
	for id, disk := range c.oracle.copyDisks(func(id ids.VMID) bool { return c.options.HasObjectStore && c.oracle.retained[id] != "" }) {
		var blocks []replicastore.Block
		disks := c.ListRunningHosts()[0].process.Load().node.Disks
		c.WaitUntil(ConvergenceTimeout, func() error {
			pinned, err := disks.PinCheckpoint(c.t.Context(), id, oraclePinID)
			if err != nil {
				return err
			}
			reader, err := checkpoint.Open(c.t.Context(), c.bucket.OpenStore(nil), pinned.Manifest, oraclePriority)
			if err == nil {
				blocks, err = readAllBlocks(c.t.Context(), reader)
			}
			if err != nil {
				c.reportViolation("the pinned checkpoint of disk %s is unreadable: %v", id, err)
			}
			return disks.UnpinCheckpoint(c.t.Context(), id, oraclePinID)
		})
		c.oracle.mu.Lock()
		disk.discards = c.oracle.vms[id].disk.discards
		c.oracle.mu.Unlock()
		var errs []error
		for index, block := range blocks {
			if !disk.allowsBlock(block) {
				errs = append(errs, fmt.Errorf("block %d has stamp %s, and lacks value %v", index, block.Stamp, disk.blocks[index].current))
			}
		}
		if len(errs) > 0 {
			c.reportViolation("the checkpoint of disk %s is wrong: %v", id, errors.Join(errs...))
		}
	}
}
