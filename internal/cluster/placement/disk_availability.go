package placement

import (
	"evac/internal/base/ids"
	"evac/internal/cluster/placement/copyrank"
)

// GetAvailableBytes returns the total size of the third copies that the host of l would accept without a loss to any other disk.
func (l DiskLoad) GetAvailableBytes() int64 {
	request := DiskRequest{SizeBytes: l.CapacityBytes - l.UsedBytes + l.Occupancy[copyrank.Standby], Keep: make([]ids.HostID, DiskReplicaCount-1)}
	if request.SizeBytes <= 0 || request.getConcession(diskCandidate{load: l}) > concedesStandbyCopies {
		return 0
	}
	return request.SizeBytes
}
