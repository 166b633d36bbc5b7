package blockstore

import (
	"context"
	"sync"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/disk/diskpeers"
	"evac/internal/disk/replicastore"
	"evac/internal/network/linksched"
)

const (
	// The streams of a copy together request what the link carries in two round trips and
	// requestLeadTime, within these bounds per stream. On a slow link that is one extent at a time.
	requestLeadTime       = 100 * time.Millisecond
	minRequestWindowBytes = 32 << 10
	maxRequestWindowBytes = 32 << 20
	// maxLeadBytes bounds the part for requestLeadTime, which one slow stream holds at the end of a copy.
	maxLeadBytes = 2 << 20
	// maxRequestCount keeps the requests within the buffer of a source that is blocked on its response.
	maxRequestCount = 40
	// lateRequestDelay is added to the time that the open requests need before an idle stream repeats one.
	lateRequestDelay = 100 * time.Millisecond
)

// copyFlow is one stream of an extentCopy.
type copyFlow struct {
	*extentCopy
	sourceIndex, streamCount int
	frames                   frameStream
	roundTrip                time.Duration
	// The requests that other streams have had since lateCutoff are late.
	lateCutoff time.Time
	// claims are the requests in flight, in order, and inventories are their arguments.
	claims         []taskClaim
	inventories    []*replicastore.Inventory
	requestedBytes int64
}

// computeRequestWindow returns the bytes that one of streamCount streams requests ahead. linkRate is
// a result of getLinkRate.
func computeRequestWindow(linkRate int64, roundTrip time.Duration, streamCount int) int64 {
	streamRate := int64(4 * streamBytesPerSecond)
	if linkRate > 0 {
		streamRate = max(linkRate/int64(streamCount), 1)
	}
	window := diskpeers.ComputeLinkBytes(streamRate, requestLeadTime, maxLeadBytes) + diskpeers.ComputeLinkBytes(streamRate, 2*roundTrip, maxRequestWindowBytes)
	return min(max(window, minRequestWindowBytes), maxRequestWindowBytes)
}

// runStream runs until ctx ends or the stream fails. onAdmission is set for the first stream to a source.
func (f *copyFlow) runStream(ctx context.Context, onAdmission func()) error {
	s, source := f.worker.store, f.sources[f.sourceIndex]
	var monitor sync.WaitGroup
	defer monitor.Wait()
	ctx, cancel := s.cancelOnSuspicion(ctx, source.host)
	defer cancel()
	priority := f.worker.getCopyPriority(f.rank, source.host)
	stream, err := s.config.Transport.OpenStream(ctx, source.host, copyStreamName, priority.Class)
	if err != nil {
		return err
	}
	stream.SetRank(priority.Order)
	stream.PrioritizeRequests(linksched.Egress)
	monitor.Go(func() {
		defer stream.Close()
		for workqueue.Sleep(ctx, suspicionCheckInterval) == nil {
			priority := f.worker.getCopyPriority(f.rank, source.host)
			stream.SetClass(priority.Class)
			stream.SetRank(priority.Order)
		}
	})

	f.frames = frameStream{connection: stream, onReceive: f.countReceivedBytes}
	start := time.Now()
	header := copyHeader{Disk: f.worker.disk, Generation: source.generation, Rank: f.rank, IsAdditional: onAdmission == nil}
	header.TimeToDeadline = f.worker.getTimeToDeadline(f.rank, source.host)
	if err := f.frames.writeFrame(header, nil); err != nil {
		return err
	}
	if _, _, err := f.frames.readResponse(f.frames.reserveIncoming); err != nil {
		return err
	}
	if f.roundTrip = time.Since(start); onAdmission != nil {
		onAdmission()
	}
	f.admittedStreamCount.Add(1)
	defer f.admittedStreamCount.Add(-1)
	defer func() { f.queue.releaseClaims(f.claims) }()
	for {
		if err := f.sendRequests(ctx); err != nil {
			return err
		}
		if err := f.receiveExtent(); err != nil {
			return err
		}
	}
}

// sendRequests fills the window. If it returns nil, a request is in flight.
func (f *copyFlow) sendRequests(ctx context.Context) error {
	s, source := f.worker.store, sourceSet(1)<<f.sourceIndex
	window := computeRequestWindow(s.getLinkRate(), f.roundTrip, f.streamCount*len(f.sources))
	for ctx.Err() == nil && f.requestedBytes < window && len(f.claims) < maxRequestCount {
		claim, returned := f.queue.claimWaitingTask(source)
		isClaimed := returned == nil
		if !isClaimed && len(f.claims) > 0 {
			return nil
		}
		if !isClaimed {
			claim, isClaimed = f.queue.claimLateTask(source, f.lateCutoff)
		}
		if idleTime := time.Now(); !isClaimed {
			// The other streams get the time that they need if their sources fill the link.
			select {
			case <-time.After(lateRequestDelay + 2*f.roundTrip + s.estimateLinkTime(f.queue.sumRequestedBytes())):
				f.lateCutoff = idleTime
			case <-returned:
			case <-ctx.Done():
			}
		}
		if isClaimed {
			if err := f.requestExtent(claim); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

// requestExtent sends no request if the local blocks are equal to the source's and intact.
func (f *copyFlow) requestExtent(claim taskClaim) error {
	f.claims = append(f.claims, claim)
	if claim.snapshot.IsEqual {
		isIntact, err := f.replica.VerifyExtent(f.generation, claim.snapshot.Extent)
		if err != nil {
			return err
		}
		if isIntact {
			if f.claims = f.claims[:len(f.claims)-1]; f.queue.acceptResponse(claim) {
				f.completeTask(claim, nil)
			}
			return nil
		}
	}
	inventory, err := f.replica.InspectExtent(claim.snapshot.Extent, f.limit)
	if err != nil {
		return err
	}
	f.inventories, f.requestedBytes = append(f.inventories, inventory), f.requestedBytes+getRequestWeight(claim)
	inventory.Checkpoint = f.checkpoint
	inventory.RestrictToBatchesFrom(f.firstStamp)
	return f.frames.writeFrame(inventory, inventory.ListRequestBlocks())
}

// getRequestWeight assumes a whole extent if the size of the response is not known.
func getRequestWeight(claim taskClaim) int64 {
	if claim.snapshot.ByteCount == 0 {
		return extentBytes
	}
	return claim.snapshot.ByteCount
}

// receiveExtent stages the response to the oldest request.
func (f *copyFlow) receiveExtent() error {
	claim, inventory := f.claims[0], f.inventories[0]
	defer inventory.ReleaseResponse()
	sourceProgress, blocks, err := f.frames.readResponse(inventory.ReserveResponse)
	if err != nil {
		return err
	}
	dataBytes := int64(0)
	for _, block := range blocks {
		dataBytes += int64(len(block.Data))
	}
	f.worker.store.copiedBytes.Add(dataBytes)
	f.worker.copiedBytes.Add(dataBytes)
	f.claims, f.inventories, f.requestedBytes = f.claims[1:], f.inventories[1:], f.requestedBytes-getRequestWeight(claim)
	if !f.queue.acceptResponse(claim) {
		return nil
	}
	if limit, isLimited := f.progressLimits[f.sources[f.sourceIndex].host]; isLimited {
		sourceProgress = limit
	}
	if common, isUnrecorded := f.commonStamps[f.sources[f.sourceIndex].host]; isUnrecorded {
		omitValuesAfter(blocks, common)
	}
	staged, err := f.replica.StageExtent(inventory, blocks, sourceProgress, f.selectLossPolicy(claim))
	if err != nil {
		f.queue.completeTask(claim, []replicastore.Block{{Unavailable: true}})
		return err
	}
	f.staged <- stagedTask{claim, staged}
	return nil
}
