package checkpointer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/diskpeers"
	"evac/internal/disk/diskprotocol"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/replicastore"
	"evac/internal/format/wire"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

const (
	// A request asks each replica in up to maxRequestRoundCount rounds. The delay between them doubles from minRoundDelay.
	maxRequestRoundCount = 5
	minRoundDelay        = 400 * time.Millisecond
)

// ErrNoObjectStore reports that the cluster has no object store, or that this host does not know it yet.
var ErrNoObjectStore = wire.NewError("blockstore.no_object_store", "the cluster has no object store")

// checkpointMethod returns the version of a checkpoint with every write that was acknowledged before the call.
var checkpointMethod = transport.Method[ids.VMID, uint64]{Name: "disk.v2.checkpoint", Class: linksched.ClassControl}

// Client operates on the checkpoints of any disk. It is safe for concurrent use.
type Client struct {
	node     diskpeers.Node
	getStore func() *objectstore.Store
}

// NewClient returns a client. getStore, if set, returns the store for checkpoints, or nil while there is none.
func NewClient(node diskpeers.Node, getStore func() *objectstore.Store) *Client {
	return &Client{node: node, getStore: getStore}
}

// GetObjectStore returns nil if the cluster has none, or the host does not know it yet.
func (c *Client) GetObjectStore() *objectstore.Store {
	if c.getStore == nil {
		return nil
	}
	return c.getStore()
}

// HasObjectStore reports whether this host knows that the cluster has an object store.
func (c *Client) HasObjectStore() bool { return c.GetObjectStore() != nil }

// PinCheckpoint pins one state of the disk, which has every write that was acknowledged before the call. It waits for the
// upload. If the pin id exists, it returns that checkpoint.
func (c *Client) PinCheckpoint(ctx context.Context, disk ids.VMID, id string) (diskrecord.Checkpoint, error) {
	return c.requestCheckpoint(ctx, disk, id, func(version uint64) (diskrecord.Checkpoint, error) { return c.addPin(ctx, disk, id, version) })
}

// UploadCheckpoint returns a committed checkpoint with every write that was acknowledged before the call.
func (c *Client) UploadCheckpoint(ctx context.Context, disk ids.VMID) (diskrecord.Checkpoint, error) {
	return c.requestCheckpoint(ctx, disk, "", func(uint64) (diskrecord.Checkpoint, error) {
		record, err := c.node.ReadAnyRecord(ctx, disk)
		return record.Checkpoints.Latest, err
	})
}

// requestCheckpoint returns the checkpoint of pinID if that exists, and otherwise what finish makes of an uploaded version.
func (c *Client) requestCheckpoint(ctx context.Context, disk ids.VMID, pinID string, finish func(version uint64) (diskrecord.Checkpoint, error)) (result diskrecord.Checkpoint, err error) {
	if !c.HasObjectStore() {
		return result, ErrNoObjectStore
	}
	for round := range maxRequestRoundCount {
		var record diskrecord.Record
		if record, err = c.node.ReadAnyRecord(ctx, disk); errors.Is(err, multiraft.ErrGroupNotFound) || record.Deleted || record.Lost {
			return result, fmt.Errorf("disk %s: %w", disk, diskprotocol.ErrDiskLost)
		}
		if pinned, exists := record.Checkpoints.GetPin(pinID); exists {
			return pinned, nil
		}
		var storeErr error
		for _, host := range c.OrderUploaders(disk, record) {
			var version uint64
			if version, err = c.requestUpload(ctx, host, disk); err == nil {
				result, err = finish(version)
			}
			if err == nil || isFinalRefusal(err) {
				return result, err
			} else if errors.Is(err, objectstore.ErrUnavailable) || errors.Is(err, objectstore.ErrThrottled) {
				storeErr = err
			}
		}
		// The damage of one replica is not the cause if only the store has stopped another.
		if err = cmp.Or(storeErr, err); workqueue.Sleep(ctx, minRoundDelay<<round) != nil {
			break
		}
	}
	return result, fmt.Errorf("upload a checkpoint of disk %s: %w", disk, err)
}

// requestUpload waits for as long as host is not suspect.
func (c *Client) requestUpload(ctx context.Context, host ids.HostID, disk ids.VMID) (version uint64, err error) {
	ctx, cancel := c.node.LimitCall(ctx, host, math.MaxInt64)
	defer cancel()
	if c.node.Hosts.GetState(host).IsSuspect() {
		cancel()
	}
	return checkpointMethod.Call(ctx, c.node.Transport, host, disk)
}

// isFinalRefusal reports whether every other replica would give the same answer.
func isFinalRefusal(err error) bool {
	return errors.Is(err, diskrecord.ErrTooManyPins) || errors.Is(err, diskrecord.ErrInvalidCommand) ||
		errors.Is(err, diskrecord.ErrCorruptCheckpoint) || errors.Is(err, diskrecord.ErrPartialCheckpoint) || errors.Is(err, ErrOutdatedRecord)
}

// HasLostObjects reports whether the committed record of disk has lost an object that no full replica can replace.
func (c *Client) HasLostObjects(ctx context.Context, disk ids.VMID) bool {
	record, err := c.node.ReadAnyRecord(ctx, disk)
	return err == nil && hasLostObjects(record)
}

// IsObjectOfBlockLost is HasLostObjects for an object that a fetch of the block at offset needs.
func (c *Client) IsObjectOfBlockLost(ctx context.Context, disk ids.VMID, offset int64) bool {
	record, err := c.node.ReadAnyRecord(ctx, disk)
	if err != nil || !hasLostObjects(record) || !c.HasObjectStore() {
		return false
	}
	reader, err := checkpoint.Open(ctx, c.GetObjectStore(), record.Checkpoints.Latest.Manifest, objectstore.FixedPriority(linksched.ClassGuestIO))
	if err == nil {
		_, err = reader.ReadExtents(ctx, offset/replicastore.ExtentBytes, offset/replicastore.ExtentBytes+1)
	}
	return objectstore.IsObjectLost(err)
}

func hasLostObjects(record diskrecord.Record) bool {
	return !record.Lost && record.Checkpoints.NeedsRewrite && !record.Checkpoints.IsSuspended() && len(record.ListFullHosts()) == 0
}

func (c *Client) addPin(ctx context.Context, disk ids.VMID, id string, minVersion uint64) (diskrecord.Checkpoint, error) {
	command := diskrecord.AddPin(id, minVersion)
	command.PinTime = time.Now()
	record, err := c.node.ProposeToAnyRecord(ctx, disk, command)
	pinned, _ := record.Checkpoints.GetPin(id)
	return pinned, err
}

// UnpinCheckpoint commits the deletion of the objects that only the pin id keeps. It is idempotent.
func (c *Client) UnpinCheckpoint(ctx context.Context, disk ids.VMID, id string) error {
	_, err := c.node.ProposeToAnyRecord(ctx, disk, diskrecord.RemovePin(id))
	return err
}

// StoreOrigin stores the first checkpoint of a new disk of sizeBytes, which has the content of origin, followed by zeros. It copies
// no block, so the caller keeps the objects of origin for as long as a checkpoint of the disk IsCloned.
func (c *Client) StoreOrigin(ctx context.Context, disk ids.VMID, sizeBytes int64, origin checkpoint.Manifest) (first diskrecord.Checkpoint, err error) {
	store := c.GetObjectStore()
	if store == nil {
		return first, ErrNoObjectStore
	} else if origin.SizeBytes <= 0 || origin.SizeBytes > sizeBytes {
		return first, fmt.Errorf("an origin of %d bytes does not fit a disk of %d: %w", origin.SizeBytes, sizeBytes, replicastore.ErrInvalidArgument)
	}
	manifest, writer := origin.Inherit(sizeBytes), checkpoint.NewWriter(ctx, checkpoint.Destination{
		Store: store, Prefix: checkpoint.GetDiskPrefix(disk), Version: 1, Priority: objectstore.FixedPriority(linksched.ClassGuestIO),
	})
	defer writer.Abort()
	manifest.Time = time.Now()
	name, err := writer.PutManifest(manifest)
	if err != nil {
		return first, fmt.Errorf("store the first manifest of disk %s: %w", disk, err)
	}
	first = manifest.Describe(name)
	first.Time = time.Now()
	return first, nil
}
