package repair

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/coverage"
	"evac/internal/disk/diskpeers"
	"evac/internal/disk/replicastore"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// A copy whose checksums are all valid can still lack a write that its coverage claims, through a bug or a device that has dropped
// it. Only a comparison finds that. The merge rule then repairs it: the later stamp wins.

// maxDigestCount bounds one answer of digestsMethod, which then describes at least 2 GiB.
const maxDigestCount = 4096

var digestsMethod = transport.Method[digestsRequest, replicastore.Digests]{Name: "disk.v4.digests", Class: linksched.ClassRepair}

type digestsRequest struct {
	Disk        ids.VMID `cbor:"1,keyasint"`
	FirstExtent int64    `cbor:"2,keyasint,omitempty"`
}

func (s *sender) handleDigests(_ context.Context, _ ids.HostID, request digestsRequest) (replicastore.Digests, error) {
	source, err := s.engine.GetCopy(request.Disk)
	if err != nil {
		return replicastore.Digests{}, err
	}
	return source.ListDigests(request.FirstExtent, maxDigestCount)
}

// listMismatches takes the digests of two copies from the same extent on. It returns the extents that differ although both copies
// claim the same writes to them, and the end of the compared extents.
func listMismatches(local, remote replicastore.Digests) (extents []int64, end int64) {
	limit := slices.MinFunc([]diskrecord.Stamp{local.Coverage.Applied, remote.Coverage.Applied}, diskrecord.Stamp.Compare)
	holes, pairs := local.Coverage.Holes.Union(remote.Coverage.Holes), map[int64][2]replicastore.ExtentDigest{}
	for side, digests := range []replicastore.Digests{local, remote} {
		for _, listed := range digests.Extents {
			pair := pairs[listed.Extent]
			pair[side] = listed
			pairs[listed.Extent] = pair
		}
	}
	end = min(local.End, remote.End)
	isFinal := func(digest replicastore.ExtentDigest) bool { return !digest.IsDamaged && !limit.IsBefore(digest.Stamp) }
	for _, extent := range slices.Sorted(maps.Keys(pairs)) {
		hasHole := holes.FindBlock(extent*replicastore.ExtentBlockCount) < (extent+1)*replicastore.ExtentBlockCount
		isComparable := extent < end && !hasHole && isFinal(pairs[extent][0]) && isFinal(pairs[extent][1])
		if isComparable && pairs[extent][0].Digest != pairs[extent][1].Digest {
			extents = append(extents, extent)
		}
	}
	return extents, end
}

// CompareWithPeer merges the extents in which target differs from the replica on host, and returns how many of them that has changed.
// The peer fetches what it lacks in its own comparison.
func (f *Filler) CompareWithPeer(ctx context.Context, target *replicastore.Copy, host ids.HostID) (repairedCount int64, err error) {
	node := f.receiver.node
	for first := int64(0); first != coverage.EndOfDisk; {
		remote, remoteErr := diskpeers.CallHost(ctx, node, digestsMethod, host, digestsRequest{Disk: f.disk, FirstExtent: first})
		local, localErr := target.ListDigests(first, maxDigestCount)
		if err := errors.Join(remoteErr, localErr, remote.Coverage.Validate()); err != nil {
			return repairedCount, err
		}
		extents, end := listMismatches(local, remote)
		if end <= first {
			return repairedCount, fmt.Errorf("the digests of host %s from extent %d end at %d: %w", host, first, end, replicastore.ErrInvalidArgument)
		}
		for _, extent := range extents {
			isRepaired, err := f.mergeExtent(ctx, target, host, extent)
			if err != nil {
				return repairedCount, err
			}
			node.Logger.Error("disk replicas have different digests", "disk", f.disk, "peer", host, "extent", extent, "was_outdated", isRepaired)
			if isRepaired {
				repairedCount++
			}
		}
		first = end
	}
	return repairedCount, nil
}

// mergeExtent reports whether the replica on host has had a later value of a block that target claims to have.
func (f *Filler) mergeExtent(ctx context.Context, target *replicastore.Copy, host ids.HostID, extent int64) (wasOutdated bool, err error) {
	applied, first := target.GetCoverage(diskrecord.Stamp{}).Applied, extent*replicastore.ExtentBlockCount
	request := target.RequestFill(coverage.NewSet(first, first+replicastore.ExtentBlockCount, coverage.Interval{Through: applied}), replicastore.ExtentBytes)
	offer, err := f.callForOffer(ctx, host, request)
	if err != nil {
		return false, err
	}
	stored, err := target.ReadBlocks(applied, first, min(replicastore.ExtentBlockCount, target.GetSizeBytes()/replicastore.BlockSize-first))
	if err != nil {
		return false, err
	}
	isMissed := func(local replicastore.Block, stamp diskrecord.Stamp) bool {
		return local.Stamp.IsBefore(stamp) && !applied.IsBefore(stamp)
	}
	for _, local := range stored {
		wasOutdated = wasOutdated || len(offer.Discards) > 0 && isMissed(local, offer.Discards[0].Stamp) ||
			slices.ContainsFunc(offer.Blocks, func(offered replicastore.Block) bool {
				return offered.Index == local.Index && isMissed(local, offered.Stamp)
			})
	}
	return wasOutdated, target.MergeOffer(ctx, request, offer)
}
