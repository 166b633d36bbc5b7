package blockstore

import (
	"context"
	"fmt"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/checkpointer"
)

// CheckpointUsage describes the part that a host has in checkpoints.
type CheckpointUsage = checkpointer.Usage

// Errors of checkpoints; see package checkpointer.
var (
	ErrNoObjectStore  = checkpointer.ErrNoObjectStore
	ErrOutdatedRecord = checkpointer.ErrOutdatedRecord
)

// ValidateNotLost returns ErrDiskLost if the committed record of disk says so.
func (s *Store) ValidateNotLost(ctx context.Context, disk ids.VMID) error {
	record, err := s.readRecord(ctx, disk)
	if err == nil && record.Lost {
		return fmt.Errorf("disk %s: %w; see evac status", disk, ErrDiskLost)
	}
	return err
}

// IsBlank reports whether a complete replica of disk, whose record is given, confirms that no block has data.
func (s *Store) IsBlank(ctx context.Context, disk ids.VMID, record diskrecord.Record) bool {
	return slices.ContainsFunc(s.OrderUploaders(disk, record), func(host ids.HostID) bool {
		for summary, err := range s.fetchSummaries(ctx, host, disk, 0, (record.SizeBytes+extentBytes-1)/extentBytes, diskrecord.Stamp{}) {
			if err != nil || !canServeReads(summary.Status, record.Acknowledged) {
				return false
			}
			for _, extent := range summary.Extents {
				if !extent.IsZero() {
					return false
				}
			}
		}
		return true
	})
}

// CloneDisk is CreateDisk for a disk that starts with the content of origin; see StoreOrigin. Its replicas are backed.
func (s *Store) CloneDisk(ctx context.Context, disk ids.VMID, sizeBytes int64, origin checkpoint.Manifest, hosts []ids.HostID, voters ...ids.HostID) error {
	first, err := s.StoreOrigin(ctx, disk, sizeBytes, origin)
	if err != nil {
		return err
	}
	return s.createDisk(ctx, disk, diskrecord.NewClonedRecord(sizeBytes, hosts, first), origin.SizeBytes, voters)
}
