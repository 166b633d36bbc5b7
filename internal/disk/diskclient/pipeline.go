package diskclient

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/diskprotocol"
)

const (
	// tickInterval is the period of the timer while rounds are in flight.
	tickInterval   = 25 * time.Millisecond
	retryTickCount = int(retryInterval / tickInterval)
	// refreshInterval is the period of the timer while only the members or the announcement of the commit point need attention.
	refreshInterval = 500 * time.Millisecond
	// maxUnannouncedBlockCount is the number of committed blocks from which an idle writer announces its commit point at once.
	maxUnannouncedBlockCount = 32
)

// pipeline has the rounds that a device has in flight under one writer. Only the device's goroutine uses it.
type pipeline struct {
	device *Device
	// ctx ends with the pipeline.
	ctx     context.Context
	events  eventQueue
	members *memberManager
	limit   commitLimit
	rounds  []*round
	window  window
	pause   writePause
	writer  diskrecord.Writer
	// gate is nil unless the writes depend on the checkpoints.
	gate *checkpointGate
	// issued is the stamp of the last entry, which is the commit point while none is in flight.
	committed, issued diskrecord.Stamp
	// unannouncedBlockCount counts the blocks that were committed after the last round began.
	unannouncedBlockCount int64
	needsProbe            bool
}

// eventQueue passes the results of requests to the device's goroutine.
type eventQueue struct {
	posted   workqueue.Signal
	mu       sync.Mutex
	handlers []func() error
}

// postEvent never blocks. An error of handle ends the pipeline.
func (q *eventQueue) postEvent(handle func() error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.handlers = append(q.handlers, handle)
	q.posted.Notify()
}

func (q *eventQueue) handleEvents() (err error) {
	q.mu.Lock()
	handlers := q.handlers
	q.handlers = nil
	q.mu.Unlock()
	for _, handle := range handlers {
		err = errors.Join(err, handle())
	}
	return err
}

// newPipeline takes a record whose log has just been opened.
func newPipeline(d *Device, record diskrecord.Record) *pipeline {
	return &pipeline{
		device: d, events: eventQueue{posted: workqueue.NewSignal()}, window: window{blockCount: minWindowBlockCount},
		writer: record.Log.Writer, committed: record.Log.Start, issued: record.Log.Start,
	}
}

// serveRequests runs until the device ends, the writer is fenced or the disk is lost.
func (p *pipeline) serveRequests() error {
	d := p.device
	ctx, cancel := context.WithCancel(d.ctx)
	defer cancel()
	defer d.waits.setCause(waitForAttachment, 0)
	p.ctx, p.members = ctx, newMemberManager(ctx, d, &p.events, p.writer)
	p.limit = commitLimit{device: d, events: &p.events}
	d.setWaiting(false)
	ticker, interval := time.NewTicker(tickInterval), tickInterval
	defer ticker.Stop()
	for {
		if err := p.advanceRounds(); err != nil {
			return err
		}
		if next := p.getTimerInterval(); next != interval {
			if interval = next; next == 0 {
				ticker.Stop()
			} else {
				ticker.Reset(next)
			}
		}
		select {
		case <-d.queue.submitted:
		case <-d.changed:
			p.needsProbe = p.members.hasMemberHostChanged() || p.needsProbe
		case <-p.events.posted:
			if err := p.events.handleEvents(); err != nil {
				return err
			}
		case <-ticker.C:
			p.handleTick()
		case <-ctx.Done():
			return d.Err()
		}
	}
}

// getTimerInterval returns zero if nothing needs a timer.
func (p *pipeline) getTimerInterval() time.Duration {
	switch {
	case len(p.rounds) > 0 || len(p.pause.endTimes) > 0:
		return tickInterval
	case p.unannouncedBlockCount > 0 || !p.members.isSettled():
		return refreshInterval
	}
	return 0
}

// advanceRounds takes every step that needs no further event.
func (p *pipeline) advanceRounds() error {
	if err := p.members.applyLatestRecord(); err != nil {
		return err
	}
	p.updateCheckpointGate()
	for len(p.rounds) > 0 && p.canCommit(p.rounds[0]) && (p.rounds[0].isProbe() || p.device.advanceCommitPoint(p.rounds[0].stamp)) {
		p.commitOldestRound()
	}
	if finalWriter, _ := p.device.getSuspension(); finalWriter == p.writer {
		return errFenced
	}
	if p.members.isLimited {
		p.limit.raiseLimit(p.ctx, p.findLastStoredEntry(), p.committed, p.rounds)
	}
	if p.gate != nil { // An entry commits as a whole.
		p.window.blockCount = min(p.window.blockCount, p.gate.limitBytes/blockSize)
	}
	for len(p.rounds) < diskprotocol.MaxInFlightEntryCount && p.startRound() {
		p.sendRequests(p.rounds[len(p.rounds)-1]) // It travels while the next one is encoded.
	}
	p.members.maintainMembers(p.getOldestRound(), p.committed)
	for _, r := range p.rounds {
		p.sendRequests(r)
	}
	p.device.waits.setCause(p.classifyWait())
	return nil
}

func (p *pipeline) getOldestRound() *round {
	if len(p.rounds) == 0 {
		return nil
	}
	return p.rounds[0]
}

func (p *pipeline) canCommit(r *round) bool {
	isRedundant := p.members.record.HasEnoughMembers() && p.isWithinLimit(r)
	return r.isAcknowledgedBy(p.members.required) && (r.isProbe() || isRedundant && p.mayCommitUnderNotices(r))
}

func (p *pipeline) isWithinLimit(r *round) bool {
	return !p.members.isLimited || !p.limit.accepted.IsBefore(r.stamp)
}

// findLastStoredEntry returns the stamp up to which all members have the entries in flight, or zero. A higher commit
// limit would be safe too, but after a power loss no member might have reached it.
func (p *pipeline) findLastStoredEntry() (stamp diskrecord.Stamp) {
	for _, r := range p.rounds {
		if !r.isAcknowledgedBy(p.members.required) {
			break
		}
		stamp = cmp.Or(r.stamp, stamp)
	}
	return stamp
}

func (p *pipeline) commitOldestRound() {
	d, r := p.device, p.rounds[0]
	p.rounds = slices.Delete(p.rounds, 0, 1)
	if !r.isProbe() {
		p.committed = r.stamp
		p.unannouncedBlockCount += r.changeCount
		p.members.recordLatencies(r)
		p.window.recordCommit(r.weight, d.queue.getWeight(depthDivisor*minWindowBlockCount), time.Since(r.startTime), d.client.node.Transport.GetScheduler().GetRate())
		if p.gate != nil {
			p.gate.recordCommit(time.Now(), r.stamp, r.writes, r.estimateBytesPerBlock())
		}
	}
	r.acknowledgeWrites()
	for _, reader := range r.readers {
		close(reader)
	}
	r.cancel()
	r.payload.Release()
	r.compressedPayload.Release()
	d.setWaiting(len(p.rounds) > 0)
}

// startRound reports whether there was a reason for a round.
func (p *pipeline) startRound() bool {
	d := p.device
	d.queue.encodeMu.Lock()
	defer d.queue.encodeMu.Unlock()
	if d.ctx.Err() != nil {
		return false // The callers no longer keep their data.
	}
	writes, readers := d.queue.takeRequests(&p.window, p.pause.isActive(time.Now(), p.members.record.Log.HasMember))
	needsProbe := len(p.rounds) == 0 && (p.needsProbe || p.unannouncedBlockCount >= maxUnannouncedBlockCount)
	if len(writes)+len(readers) == 0 && !needsProbe {
		return false
	}
	r := &round{writes: writes, readers: readers, startTime: time.Now(), deliveries: make(map[diskrecord.Member]*delivery)}
	r.ctx, r.cancel = context.WithCancel(p.ctx)
	record := p.members.record
	request := diskprotocol.NewAppend(d.disk, record, p.committed)
	if len(writes) > 0 {
		r.stamp = p.writer.GetStampAfter(p.issued)
		request.Entry, p.issued = buildEntry(writes, r.stamp, p.issued), r.stamp
	}
	for _, write := range writes {
		r.weight, r.changeCount = r.weight+write.getWeight(), r.changeCount+write.count
	}
	r.payload = diskprotocol.EncodeAppend(request)
	p.window.inFlightBlockCount += r.weight
	p.unannouncedBlockCount, p.needsProbe = 0, false
	if p.rounds = append(p.rounds, r); len(p.rounds) == 1 {
		d.setWaiting(true)
	}
	return true
}

// sendRequests starts the requests of r that are due. It forgets the acknowledgements of replicas that are no longer
// required, because the record may delete those before they join again.
func (p *pipeline) sendRequests(r *round) {
	maps.DeleteFunc(r.deliveries, func(member diskrecord.Member, _ *delivery) bool { return !slices.Contains(p.members.required, member) })
	for _, member := range p.members.required {
		state := r.deliveries[member]
		if state == nil {
			state = &delivery{}
			r.deliveries[member] = state
		}
		if state.isAcknowledged || state.isInFlight || r.tick < state.retryTick {
			continue
		}
		state.isInFlight = true
		method, request := r.selectRequest(p.device.client.node.IsInOtherZone(member.Host))
		method.StartCall(r.ctx, p.device.client.node.Transport, member.Host, request, func(response []byte, err error) {
			var writeDelay time.Duration
			if err == nil {
				writeDelay, err = diskprotocol.ParseAppendResponse(response, member.Incarnation)
			}
			p.events.postEvent(func() error {
				p.pause.recordDelay(member.Host, writeDelay, time.Now())
				return p.recordResult(r, member.Host, state, err)
			})
		})
	}
}

func (p *pipeline) recordResult(r *round, host ids.HostID, state *delivery, err error) error {
	if errors.Is(err, diskrecord.ErrStaleEpoch) {
		return errFenced
	}
	state.isInFlight, state.isAcknowledged, state.err = false, err == nil, err
	if err != nil {
		state.retryTick = r.tick + retryTickCount
		return nil
	}
	now, client := time.Now(), p.device.client
	state.latency = now.Sub(r.startTime)
	wait := min(state.latency, time.Duration(r.tick)*tickInterval)
	client.latencies.RecordConfirmation(host, wait, now)
	switch r.acknowledgementCount++; {
	case r.acknowledgementCount >= len(r.deliveries): // The last acknowledgement is the one under judgement.
	case r.acknowledgementCount == 1:
		r.firstWait = client.firstWaits.RecordFirstConfirmation(wait, now)
	case r.acknowledgementCount == diskrecord.MinCopyCount:
		r.secondWait = wait
	}
	return nil
}

func (p *pipeline) handleTick() {
	p.needsProbe = p.needsProbe || len(p.rounds) == 0 && (p.unannouncedBlockCount > 0 || p.pause.claimRefresh(time.Now()))
	for _, r := range p.rounds {
		r.tick++
		count, _ := p.members.countAcknowledgements(r)
		for _, state := range r.deliveries {
			for index := range min(count, diskrecord.MinCopyCount) {
				state.lagTickCounts[index]++
			}
		}
	}
	if oldest := p.getOldestRound(); oldest != nil {
		p.members.probeLaggingHosts(oldest)
	}
}
