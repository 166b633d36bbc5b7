package replicaserver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/runtimetune"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/coverage"
	"evac/internal/disk/diskprotocol"
	"evac/internal/disk/replicastore"
	"evac/internal/format/wire"
	"evac/internal/network/linksched"
)

const (
	// maxAllocationExtentCount bounds one response of diskprotocol.AllocationMethod.
	maxAllocationExtentCount = 1 << 14
	// stalledSyncLatency is that of a host which counts as unable to store entries, so that also an idle disk replaces its replica.
	stalledSyncLatency = 10 * time.Second
)

// requestHandler answers writers, readers and polls.
type requestHandler struct {
	replicas        *replicaSet
	staleWriteCount atomic.Int64
}

func (h *requestHandler) registerHandlers() {
	t := h.replicas.config.Node.Transport
	diskprotocol.AppendMethod.Handle(t, h.handleAppend)
	diskprotocol.CompressedAppendMethod.Handle(t, h.handleCompressedAppend)
	diskprotocol.StatusMethod.Handle(t, h.handleStatus)
	diskprotocol.InventoryMethod.Handle(t, h.handleInventory)
	diskprotocol.EntryMethod.Handle(t, h.handleEntry)
	diskprotocol.ReadMethod.Handle(t, h.handleRead)
	diskprotocol.AllocationMethod.Handle(t, h.handleAllocation)
	canUploadMethod.Handle(t, h.replicas.handleCanUpload)
	diskprotocol.DeleteMethod.Handle(t, h.replicas.handleDelete)
	diskprotocol.SurveyMethod.Handle(t, h.replicas.handleSurvey)
	rescueMethod.Handle(t, h.replicas.handleRescue)
	diskprotocol.DeleteForkMethod.Handle(t, h.replicas.handleDeleteFork)
}

func (h *requestHandler) handleCompressedAppend(ctx context.Context, from ids.HostID, payload []byte) ([]byte, error) {
	request, err := diskprotocol.DecompressAppends(payload)
	if err != nil {
		return nil, err
	}
	defer request.Release()
	return h.handleAppend(ctx, from, request.Bytes)
}

func (h *requestHandler) handleAppend(ctx context.Context, from ids.HostID, payload []byte) ([]byte, error) {
	runtimetune.GrowStack()
	parts, err := diskprotocol.DecodeAppends(payload)
	if err != nil {
		return nil, err
	}
	results := make([]diskprotocol.AppendResult, len(parts))
	var appends sync.WaitGroup
	for index, part := range parts {
		storePart := func() {
			incarnation, err := h.appendPart(ctx, part)
			results[index] = diskprotocol.AppendResult{Incarnation: incarnation, Error: wire.ConvertError(err)}
			if from != h.replicas.host {
				link := h.replicas.config.Node.Transport.GetScheduler()
				results[index].WriteDelay = link.ChargeDiskShare(linksched.Ingress, part.Disk, replicastore.ComputeBodyLength(part.Entry.Blocks))
			}
		}
		if index < len(parts)-1 {
			appends.Go(storePart) // The parts share one sync.
		} else {
			storePart()
		}
	}
	appends.Wait()
	return wire.Encode(diskprotocol.AppendResponse{Results: results}), nil
}

func (h *requestHandler) appendPart(ctx context.Context, part diskprotocol.Append) (ids.Incarnation, error) {
	t, local, err := h.replicas.findCopyInBranch(ctx, part.Disk, part.Version, part.BranchID)
	if err != nil {
		return 0, err
	}
	if part.IsProbe() {
		t.tryGrowth(local, part.SizeBytes)
		return local.GetIncarnation(), local.Probe(part.Version.GetWriter(), part.Committed)
	}
	local.Grow(part.SizeBytes)
	if err = local.MarkImporting(ctx, part.Version, part.IsImporting, part.Committed); err == nil {
		err = local.Append(ctx, part.Version.GetWriter(), part.Committed, part.Entry)
	}
	if err == nil {
		err = h.replicas.marks.markEntry(ctx, part)
	}
	if h.replicas.storageBackoff.observeError(err); errors.Is(err, diskrecord.ErrStaleEpoch) {
		h.staleWriteCount.Add(int64(len(part.Entry.Blocks) + len(part.Entry.Discards)))
	}
	return local.GetIncarnation(), err
}

// maxReadDelay is far below the timeout of a read, so that a slowed guest does not take its replica for stalled.
const maxReadDelay = 400 * time.Millisecond

// waitForLink charges the guest of disk with payloadBytes, or returns diskprotocol.ErrLinkBusy.
func (h *requestHandler) waitForLink(ctx context.Context, direction linksched.Direction, disk ids.VMID, payloadBytes int) error {
	if !h.replicas.config.Node.Transport.GetScheduler().TryDiskShare(ctx, direction, disk, payloadBytes, maxReadDelay) {
		return diskprotocol.ErrLinkBusy
	}
	return nil
}

func (h *requestHandler) handleStatus(ctx context.Context, _ ids.HostID, request diskprotocol.StatusRequest) (diskprotocol.Status, error) {
	t, local, err := h.replicas.findCopyInBranch(ctx, request.Disk, request.Version, request.BranchID)
	if err != nil {
		return diskprotocol.Status{}, err
	}
	mark := h.replicas.marks.getEntryMark(local) // It precedes the status, which it could otherwise overtake.
	status, err := local.GetStatus()
	if request.MustSeal {
		status, err = local.Seal(ctx, request.Version.GetWriter())
		err = errors.Join(err, t.validateTakeover(local))
	}
	described := describeCopy(status, t.verification.isVerified(status), t.isFillBlocked.Load())
	described.Backing, described.Mark = t.describeBacking(status), mark
	described.IsReadOnly = described.IsReadOnly || h.replicas.isStalled(local, status) || !t.tryGrowth(local, request.SizeBytes)
	described.IsFilling, described.IsReleased = h.replicas.receiver.HasFill(request.Disk), h.replicas.isReleased.Load()
	return described, err
}

// isStalled reports whether local cannot gain writes. A fill stores its extents before any record, so the journal does not show its stall.
func (r *replicaSet) isStalled(local *replicastore.Copy, status replicastore.CopyStatus) bool {
	return r.engine.GetSyncLatency() >= stalledSyncLatency || len(status.Coverage.Holes) > 0 && local.GetWriteDelay() >= stalledSyncLatency
}

// describeCopy returns the answer to a poll.
func describeCopy(local replicastore.CopyStatus, isVerified, isFillBlocked bool) diskprotocol.Status {
	held := local.Coverage
	status := diskprotocol.Status{
		Incarnation: local.Incarnation, Applied: held.Applied, HoleCount: held.CountHoles(), MayLackEntries: local.MayLackEntries,
		IsReadOnly: local.IsReadOnly, IsFillBlocked: isFillBlocked && len(held.Holes) > 0, StoredBytes: local.StoredBytes,
		IsDamaged: local.DamagedExtentCount > 0, HasOnlyBlockHoles: hasOnlyBlockHoles(held), HasOnlyShortHoles: hasOnlyShortHoles(held),
	}
	switch {
	case !isVerified, local.DamagedExtentCount > 0:
	case len(held.Holes) > 0:
		status.CompleteThrough = held.Holes.GetBounds().After
	default:
		status.CompleteThrough = held.Applied
	}
	for _, pending := range local.Pending {
		status.Pending = append(status.Pending, pending.Through)
	}
	return status
}

func (h *requestHandler) handleInventory(ctx context.Context, _ ids.HostID, request diskprotocol.StatusRequest) (diskprotocol.Inventory, error) {
	t, local, err := h.replicas.findCopyInBranch(ctx, request.Disk, request.Version, request.BranchID)
	if err != nil {
		return diskprotocol.Inventory{}, err
	}
	return t.buildInventory(local)
}

func (t *tracker) buildInventory(local *replicastore.Copy) (diskprotocol.Inventory, error) {
	status, statusErr := local.GetStatus()
	isVerified := t.verification.isVerified(status) // The verification may find the damage, so it precedes the list.
	lost, err := local.ListLostBlocks(0, coverage.EndOfDisk)
	recoverable, recoverableErr := local.ListRecoverableBlocks()
	held := status.Coverage
	lost = lost.Intersect(held.GetCovered())
	held.Holes = held.Holes.Union(lost)
	return diskprotocol.Inventory{Coverage: held, Unreadable: lost.Intersect(recoverable), Pending: status.Pending, IsVerified: isVerified},
		errors.Join(statusErr, err, recoverableErr)
}

func (h *requestHandler) handleEntry(_ context.Context, _ ids.HostID, payload []byte) ([]byte, error) {
	request, _, err := replicastore.DecodeMessage[diskprotocol.EntryRequest](payload)
	if err != nil {
		return nil, err
	}
	local, err := h.replicas.engine.GetCopy(request.Disk)
	if err != nil {
		return nil, err
	}
	entry, err := local.ReadEntry(request.Stamp)
	return replicastore.EncodeMessage(entry, entry.Blocks), err
}

func (h *requestHandler) handleRead(ctx context.Context, from ids.HostID, payload []byte) ([]byte, error) {
	request, _, err := replicastore.DecodeMessage[diskprotocol.ReadRequest](payload)
	if err != nil {
		return nil, err
	}
	t, local, err := h.replicas.findCopyInBranch(ctx, request.Disk, diskrecord.Version{}, request.BranchID)
	if err != nil {
		return nil, err
	}
	blocks, err := local.ReadBlocks(request.Committed, request.First, request.Count)
	if err == nil && request.MustFill && !areIntact(blocks) {
		// FillBlocks charges what it receives.
		if err := h.waitForLink(ctx, linksched.Ingress, request.Disk, 0); err != nil {
			return nil, err
		}
		fillErr := t.filler.FillBlocks(ctx, local, request.Committed, request.First, request.Count, request.FailedHosts...)
		// The reader takes an answer for proof that no source has the block, so it must wait for one that has failed.
		if blocks, err = local.ReadBlocks(request.Committed, request.First, request.Count); fillErr != nil && !areIntact(blocks) {
			return nil, fmt.Errorf("fill %d blocks from block %d of disk %s: %w", request.Count, request.First, request.Disk, fillErr)
		}
	}
	if payloadBytes := replicastore.ComputeBodyLength(blocks); err == nil && from != h.replicas.host && payloadBytes > 0 {
		err = h.waitForLink(ctx, linksched.Egress, request.Disk, payloadBytes)
	}
	return replicastore.EncodeMessage(diskprotocol.ReadResponse{}, blocks), err
}

func areIntact(blocks []replicastore.Block) bool {
	return !slices.ContainsFunc(blocks, func(block replicastore.Block) bool { return !block.IsIntact() })
}

func (h *requestHandler) handleAllocation(ctx context.Context, _ ids.HostID, request diskprotocol.AllocationRequest) (response diskprotocol.AllocationResponse, err error) {
	_, local, err := h.replicas.findCopyInBranch(ctx, request.Disk, diskrecord.Version{}, request.BranchID)
	if err == nil {
		response.Extents, response.EndExtent, err = local.ListAllocatedExtents(request.Committed, request.FirstExtent, request.EndExtent, maxAllocationExtentCount)
	}
	return response, err
}
