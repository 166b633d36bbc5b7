package blockstore

import (
	"cmp"
	"context"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/replicastore"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// earlierBlocksMethod calls ReadEarlierBlocks. Its response is that of readMethod.
var earlierBlocksMethod = transport.RawMethod{Name: "disk.v3.earlier_blocks", Class: linksched.ClassGuestIO}

type earlierBlocksRequest struct {
	Disk    ids.VMID         `cbor:"1,keyasint"`
	Indexes []int64          `cbor:"2,keyasint"`
	Limit   diskrecord.Stamp `cbor:"3,keyasint"`
}

func (s *Store) handleEarlierBlocks(_ context.Context, _ ids.HostID, payload []byte) ([]byte, error) {
	request, replica, err := decodeReplicaRequest(s, payload, func(request earlierBlocksRequest) ids.VMID { return request.Disk })
	if err != nil {
		return nil, err
	}
	blocks, status, err := replica.ReadEarlierBlocks(request.Indexes, request.Limit)
	return replicastore.EncodeMessage(status, blocks), err
}

// copyUndoValues calls CopyUndoValues. A failure
// does not delay the rebuild, whose source may be gone. It costs the values that the unacknowledged batches have replaced.
func (a *rebuildAttempt) copyUndoValues(ctx context.Context, source copySource, generation uint64, firstStamp diskrecord.Stamp) {
	s, disk := a.worker.store, a.worker.disk
	err := a.replica.CopyUndoValues(ctx, generation, firstStamp, func(indexes []int64, limit diskrecord.Stamp) ([]replicastore.Block, replicastore.Status, error) {
		status, blocks, err := fetchWindow[replicastore.Status](ctx, s, earlierBlocksMethod, source.host, earlierBlocksRequest{Disk: disk, Indexes: indexes, Limit: limit})
		return blocks, status, cmp.Or(err, status.ValidateGeneration(source.generation))
	})
	if err != nil {
		s.config.Logger.Debug("cannot copy the values that unacknowledged writes have replaced", "disk", disk, "source", source.host, "error", err)
	}
}
