package blockstore

import (
	"context"
	"slices"
	"time"

	"evac/internal/base/bufferpool"
	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/diskpeers"
	"evac/internal/disk/replicastore"
)

const (
	// maxRoundCount bounds the rounds in flight. Further writes are merged into the next batch.
	maxRoundCount      = 4
	maxBatchBlockCount = 512
	// A batch that follows one in flight waits for the guest's queue depth divided by depthDivisor. The
	// first writer that an acknowledgement wakes would otherwise take a round for itself.
	depthDivisor = 2
	// The limit of the blocks in flight adapts between these bounds so that a batch takes about
	// targetBatchDuration. A slow link then neither delays control messages nor looks stalled.
	minWindowBlockCount = 32
	maxWindowBlockCount = maxRoundCount * maxBatchBlockCount
	targetBatchDuration = 200 * time.Millisecond
	// maxWindowLinkTime bounds how long the copies of the blocks in flight occupy the link, and so how
	// long the writes of other disks wait behind them.
	maxWindowLinkTime = 40 * time.Millisecond
)

// pipeline has the rounds that a device has in flight. It acknowledges them in order, and only the
// oldest one removes replicas. Only the device's goroutine uses it.
type pipeline struct {
	device  *Device
	rounds  []*round
	results chan deliveryResult
	// ticker runs while there are rounds.
	ticker *time.Ticker
	// sent is the stamp of the last batch that was started.
	acknowledged, sent diskrecord.Stamp
	needsRefresh       bool
	// lineage is that of the device's batches. Until the first one, it is that of the attachment's head.
	lineage replicastore.Lineage
	// headRejectionCount counts the rounds that ended with errHeadRejected.
	headRejectionCount int
	// surveyedVersion is the set version of the attachment's last survey.
	surveyedVersion uint64
	// surveyTickCounts has, during an attachment, how long its last survey waited for each host that did not answer.
	surveyTickCounts map[ids.HostID]int
	// hasDiscardedIntactReplica makes every later round wait for two replicas.
	hasDiscardedIntactReplica bool
	// unchangedReadCount counts the periodic reads of the record that have returned readVersion.
	readVersion        diskrecord.Version
	unchangedReadCount int

	// depth is the number of blocks that were queued or in flight at the last acknowledgement, at depthTime.
	depthTime        time.Time
	depth            int
	windowBlockCount int
	// isWindowFull reports that the window has kept writes waiting since it last grew.
	isWindowFull bool
	// unannouncedBlockCount counts the acknowledged blocks that the replicas take to be in flight.
	unannouncedBlockCount int
}

func newPipeline(d *Device) *pipeline {
	p := &pipeline{
		device: d, results: make(chan deliveryResult, maxRoundCount*diskrecord.MaxReplicaCount),
		ticker: time.NewTicker(roundTickInterval), windowBlockCount: minWindowBlockCount,
	}
	p.ticker.Stop()
	return p
}

// replicateBatch returns nil when every replica of the record has batch, which belongs to the attachment.
func (p *pipeline) replicateBatch(batch replicastore.Batch) error {
	p.startRound(batch)
	for len(p.rounds) > 0 {
		if err := p.advanceRounds(nil); err != nil {
			return err
		}
	}
	return nil
}

// serveRequests runs until the device fails.
func (p *pipeline) serveRequests() error {
	for {
		for len(p.rounds) < maxRoundCount && p.startNextRound() {
			record, _ := p.device.getState()
			p.rounds[len(p.rounds)-1].sendRequests(record) // It travels while the next one is encoded.
		}
		if err := p.advanceRounds(p.device.submitted); err != nil {
			return err
		}
	}
}

// startNextRound reports whether there was a reason for one. A round without writes is a probe.
func (p *pipeline) startNextRound() bool {
	d, inFlightCount, minBlockCount := p.device, p.countBlocksInFlight(), 0
	if inFlightCount > 0 && time.Since(p.depthTime) < roundTickInterval {
		minBlockCount = min(p.depth/depthDivisor, minWindowBlockCount)
	}
	d.encodeMu.Lock()
	defer d.encodeMu.Unlock()
	writes, requested, isFull := d.takeRequests(batchLimits{
		blockCount: min(p.windowBlockCount-inFlightCount, p.getBatchShare(inFlightCount)), minBlockCount: minBlockCount,
		fitsExtent: p.windowBlockCount >= replicastore.ExtentBlockCount, isBusy: inFlightCount > 0, changeCount: p.getChangeRoom(),
	})
	p.isWindowFull = p.isWindowFull || isFull
	// Takeovers and rebuilds fetch the blocks in flight without pacing.
	mustAnnounce := len(p.rounds) == 0 && p.unannouncedBlockCount >= minWindowBlockCount
	if len(writes) == 0 && requested == nil && !mustAnnounce {
		return false
	}
	r := p.startRound(buildBatch(writes, p.sent))
	for _, write := range writes {
		r.waiters, r.blockCount = append(r.waiters, write.done), r.blockCount+write.getWeight()
		r.changeCount += write.count
	}
	if requested != nil {
		r.waiters = append(r.waiters, requested)
	}
	return true
}

// getBatchShare spreads the blocks that are queued or in flight over all rounds, in whole extents. A
// replica stores a batch only once it has all of it, so only separate batches overlap with their transfer.
func (p *pipeline) getBatchShare(inFlightCount int) int {
	d := p.device
	d.mu.Lock()
	defer d.mu.Unlock()
	extentCount := (inFlightCount + d.countQueuedBlocksLocked(maxWindowBlockCount)) / maxRoundCount / replicastore.ExtentBlockCount
	return min(max(extentCount, 1)*replicastore.ExtentBlockCount, maxBatchBlockCount)
}

// getChangeRoom returns how many blocks the next batch may write or discard, so that every replica can undo the batches in flight.
func (p *pipeline) getChangeRoom() int64 {
	if p.countBlocksInFlight() == 0 {
		record, _ := p.device.getState()
		return getChangeLimit(record)
	}
	room := int64(replicastore.MaxBlockCount)
	for _, r := range p.rounds {
		room -= r.changeCount
	}
	return room
}

func (p *pipeline) countBlocksInFlight() (blockCount int) {
	for _, r := range p.rounds {
		blockCount += r.blockCount
	}
	return blockCount
}

// startRound copies the data of batch.
func (p *pipeline) startRound(batch replicastore.Batch) *round {
	r := &round{pipeline: p, request: writeRequest{Disk: p.device.disk, Batch: batch, SizeBytes: p.device.sizeBytes}, startTime: time.Now(), deliveries: make(map[replicaKey]*delivery)}
	r.ctx, r.cancel = context.WithCancel(p.device.ctx)
	if !batch.IsProbe() {
		p.sent, r.request.Batch.Lineage = batch.Stamp, p.lineage
	}
	record, _ := p.device.getState()
	r.request = r.describeRequest(record)
	r.request.Batch.Blocks = nil
	header := replicastore.AppendHeader(nil, r.request)
	r.payload = bufferpool.Acquire(len(header) + replicastore.ComputeBodyLength(batch.Blocks))
	r.encodedBlocks = replicastore.AppendBlocks(append(r.payload.Bytes[:0], header...), batch.Blocks)[len(header):]
	if p.rounds, p.unannouncedBlockCount = append(p.rounds, r), 0; len(p.rounds) == 1 {
		p.ticker.Reset(roundTickInterval)
		p.restartWait()
	}
	return r
}

// advanceRounds sends the requests that are due. It then acknowledges rounds, or waits for one event.
func (p *pipeline) advanceRounds(submitted <-chan struct{}) error {
	d, record, deliveredCount := p.device, p.device.watchReplicas(), 0
	awaitsSecondReplica := p.hasDiscardedIntactReplica && len(record.Replicas) < diskrecord.MinCopyCount
	for index, r := range p.rounds {
		if r.sendRequests(record) && index == deliveredCount && !awaitsSecondReplica && !r.mustAwaitStableReplicas(record) {
			deliveredCount++
		}
	}
	for range deliveredCount {
		if p.rounds[0].blockCount > 0 {
			p.rounds[0].reportSlowReplicas(record)
		}
		p.acknowledgeRound(p.rounds[0])
	}
	if deliveredCount > 0 {
		return nil
	}
	select {
	case result := <-p.results:
		if err := p.handleResult(result); err != nil {
			return err
		}
	case <-submitted:
		return nil
	case <-d.changed:
	case <-p.ticker.C:
		for _, r := range p.rounds {
			r.countTick(record)
		}
		p.needsRefresh = p.needsRefresh || p.rounds[0].tick%refreshTickCount == 0 && p.rounds[0].isBlocked(record)
	case <-d.ctx.Done():
		return d.Err()
	}
	if len(p.rounds) == 0 {
		return nil
	}
	oldest := p.rounds[0]
	return p.handleFailure(oldest, oldest.updateRecord())
}

func (p *pipeline) handleResult(result deliveryResult) error {
	if result.round.ctx.Err() != nil {
		return nil
	}
	return p.handleFailure(result.round, result.round.recordResult(result.replica, result.err))
}

// handleFailure returns err, unless a failpoint makes the device drop the probe r and continue.
func (p *pipeline) handleFailure(r *round, err error) error {
	if !r.request.Batch.IsProbe() || !p.device.mustAttemptStaleWrite(err) {
		return err
	}
	p.device.cancelReads(err) // A pending read could block the guest's next write.
	p.removeRound(r)
	return nil
}

// restartTimeouts follows each batch that replica stores, which shows that it works through its backlog.
func (p *pipeline) restartTimeouts(replica replicaKey) {
	for _, r := range p.rounds {
		if state := r.deliveries[replica]; state != nil {
			state.err, state.firstLagTick, state.retryTick = nil, r.lagTickCount, 0
		}
	}
}

func (p *pipeline) removeRound(r *round) {
	r.cancel()
	if p.rounds = slices.DeleteFunc(p.rounds, func(other *round) bool { return other == r }); len(p.rounds) == 0 {
		p.ticker.Stop()
	}
	p.restartWait()
}

func (p *pipeline) acknowledgeRound(r *round) {
	if d := p.device; !r.request.Batch.IsProbe() {
		d.mu.Lock()
		p.acknowledged, d.acknowledged = r.request.Batch.Stamp, r.request.Batch.Stamp
		p.depthTime, p.depth = time.Now(), p.countBlocksInFlight()+d.countQueuedBlocksLocked(depthDivisor*minWindowBlockCount)
		d.mu.Unlock()
	}
	for _, waiter := range r.waiters {
		close(waiter)
	}
	p.removeRound(r)
	r.payload.Release()
	p.unannouncedBlockCount += r.blockCount
	for _, discarded := range r.request.Batch.Ranges { // The replicas free its space only once it is announced.
		p.unannouncedBlockCount += int(discarded.Count)
	}
	if duration := time.Since(r.startTime); duration > targetBatchDuration {
		p.windowBlockCount = max(p.windowBlockCount/2, minWindowBlockCount)
	} else if p.isWindowFull && r.blockCount > 0 && duration < targetBatchDuration/2 {
		p.windowBlockCount, p.isWindowFull = min(2*p.windowBlockCount, computeMaxWindowBlockCount(p.device.store.getLinkRate())), false
	}
}

// computeMaxWindowBlockCount takes a result of getLinkRate.
func computeMaxWindowBlockCount(linkRate int64) int {
	const replicatedBlockBytes = diskrecord.TargetReplicaCount * blockSize
	return max(int(diskpeers.ComputeLinkBytes(linkRate, maxWindowLinkTime, maxWindowBlockCount*replicatedBlockBytes)/replicatedBlockBytes), minWindowBlockCount)
}
