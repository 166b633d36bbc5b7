package blockstore

import (
	"context"

	"evac/internal/base/ids"
	"evac/internal/disk/replicastore"
	"evac/internal/network/linksched"
)

// waitForUplink returns when the guest's share of the link has room for a write of byteCount to every other host.
func (d *Device) waitForUplink(ctx context.Context, byteCount int) (linksched.DiskShare, error) {
	record, _ := d.getState()
	copyCount := len(record.Replicas)
	if record.HasReplica(d.store.host) {
		copyCount--
	}
	return d.store.config.Transport.GetScheduler().WaitForDiskShare(ctx, linksched.Egress, d.disk, copyCount*byteCount)
}

// waitForLink charges the guest of disk with blocks that go to or come from peer.
func (s *Store) waitForLink(ctx context.Context, direction linksched.Direction, peer ids.HostID, disk ids.VMID, blocks []replicastore.Block) error {
	if peer == s.host {
		return nil
	}
	byteCount := 0
	for index := range blocks {
		byteCount += len(blocks[index].Data)
	}
	_, err := s.config.Transport.GetScheduler().WaitForDiskShare(ctx, direction, disk, byteCount)
	return err
}

// delayAcknowledgement slows a remote writer, which has a window, while bulk transfers need the downlink.
// At other times its own host paces it.
func (s *Store) delayAcknowledgement(ctx context.Context, writer ids.HostID, disk ids.VMID, blocks []replicastore.Block) error {
	if !s.config.Transport.GetScheduler().AreGuestsYielding(linksched.Ingress) {
		return nil
	}
	return s.waitForLink(ctx, linksched.Ingress, writer, disk, blocks)
}
