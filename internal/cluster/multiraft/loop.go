package multiraft

import (
	"context"
	"encoding/binary"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/hoststate"
)

const (
	tickInterval  = 100 * time.Millisecond
	electionTicks = 10
	// auditInterval is the period at which quiesced followers probe their leaders. It bounds the
	// lifetime of a removed replica that missed every notification.
	auditInterval = 10 * time.Minute
	// leavingAuditInterval replaces it on a leaving host, whose release such a replica prevents. The first
	// audit follows the delayed replacement of the host's voters.
	leavingAuditInterval = 20 * time.Second
	// wakeRate and wakeBurst limit wake-ups per second that liveness changes cause.
	wakeRate, wakeBurst = 1000, 128
	// changeRate and changeBurst limit configuration changes and leader transfers per second.
	changeRate, changeBurst = 200, 64
	// maxQueuedTasks is the queue length above which incoming batches are dropped.
	maxQueuedTasks = 16384
	// writeStallTimeout is the duration of one write after which the host transfers its leaderships.
	writeStallTimeout = 5 * time.Second
)

// loopState is accessed only by the event loop.
type loopState struct {
	witnessState
	replicas   map[ids.GroupID]*replica
	tombstones map[ids.GroupID]tombstone
	peers      map[ids.HostID]*peer
	// recoveryLocks may hold expired locks.
	recoveryLocks map[ids.GroupID]recoveryLock
	// awake replicas are ticked. dirty replicas are processed in the current iteration.
	awake, dirty map[*replica]struct{}
	wakeQueue    []*replica
	notices      []removalNotice
	outbox       map[ids.HostID][]envelope
	// responses are delivered after the views are published.
	responses []func()

	pending *writeBatch
	// isStoreErased is true from a call of EraseRemovedData until the next removal of a replica.
	isStoreErased bool
	// writeStart is the submission time of the batch in flight, or zero if there is none.
	writeStart time.Time
	// lastSyncDuration is the time that the last synced batch took.
	lastSyncDuration time.Duration
	// peakSyncDuration is that of the longest recent sync, which ended at peakSyncTime.
	peakSyncDuration time.Duration
	peakSyncTime     time.Time
	localState       hoststate.State
	auditTicker      *time.Ticker

	wakeLimiter, changeLimiter *rate.Limiter
	// hasCommonSlowness is the latest result of isSlownessCommon.
	hasCommonSlowness bool
}

// postTask queues task for the event loop. It never blocks.
func (n *Node) postTask(task func()) {
	if n.lifetime.Err() != nil {
		return
	}
	n.taskMu.Lock()
	n.tasks = append(n.tasks, task)
	n.taskMu.Unlock()
	workqueue.Notify(n.taskSignal)
}

func (n *Node) getQueuedTaskCount() int {
	n.taskMu.Lock()
	defer n.taskMu.Unlock()
	return len(n.tasks)
}

// callOnLoop runs task on the event loop and waits until respond is called, at most once.
func callOnLoop[T any](ctx context.Context, n *Node, task func(respond func(T))) (result T, err error) {
	results := make(chan T, 1)
	n.postTask(func() { task(func(value T) { results <- value }) })
	select {
	case result = <-results:
		return result, nil
	case <-ctx.Done():
		return result, ctx.Err()
	case <-n.lifetime.Done():
		return result, ErrClosed
	}
}

func (n *Node) runLoop() {
	defer n.releasePeers()
	tickTimer := time.NewTimer(tickInterval)
	defer tickTimer.Stop()
	n.auditTicker = time.NewTicker(n.getAuditInterval())
	defer n.auditTicker.Stop()
	for tickScheduled := true; n.lifetime.Err() == nil; {
		n.finishIteration()
		if !tickScheduled && len(n.awake)+len(n.wakeQueue)+len(n.notices) > 0 {
			tickTimer.Reset(n.getTickInterval())
			tickScheduled = true
		}
		select {
		case <-n.lifetime.Done():
		case <-n.taskSignal:
			n.runTasks()
		case <-tickTimer.C:
			tickScheduled = false
			n.runTasks()
			n.tickReplicas()
		case <-n.auditTicker.C:
			for _, r := range n.replicas {
				if !r.isLeader() {
					n.queueWake(r)
				}
			}
		}
	}
}

func (n *Node) getAuditInterval() time.Duration {
	if n.localState.IsLeaving() {
		return leavingAuditInterval
	}
	return auditInterval
}

func (n *Node) runTasks() {
	n.taskMu.Lock()
	tasks := n.tasks
	n.tasks = nil
	n.taskMu.Unlock()
	for _, task := range tasks {
		if n.lifetime.Err() == nil {
			task()
		}
	}
}

func (n *Node) tickReplicas() {
	for r := range n.awake {
		r.runGuarded(r.handleTick)
	}
	n.sendDueNotices()
	n.adoptLostBoots()
}

// finishIteration publishes views before it submits writes and sends messages, so that Settled is
// false before an append can be acknowledged.
func (n *Node) finishIteration() {
	if n.lifetime.Err() != nil {
		return
	}
	for len(n.wakeQueue) > 0 && n.tryAdmitWake() {
		r := n.wakeQueue[0]
		n.wakeQueue[0], n.wakeQueue = nil, n.wakeQueue[1:]
		r.wakeQueued = false
		r.runGuarded(r.reevaluatePeers)
	}
	for len(n.dirty) > 0 {
		for r := range n.dirty {
			r.runGuarded(r.advanceState)
			delete(n.dirty, r)
			r.publishView()
		}
	}
	for _, respond := range n.responses {
		respond()
	}
	n.responses = nil
	n.submitWrite()
	n.flushOutbox()
}

// queueWake wakes r, subject to the rate limit.
func (n *Node) queueWake(r *replica) {
	if !r.wakeQueued {
		r.wakeQueued = true
		n.wakeQueue = append(n.wakeQueue, r)
	}
}

// runAfterWrite calls callback when all changes so far are written, and synced where required.
func (n *Node) runAfterWrite(callback func()) {
	n.pending.callbacks = append(n.pending.callbacks, callback)
}

// submitWrite hands the pending batch to the writer if it is idle. Changes accumulate while it is
// busy, which groups their commits.
func (n *Node) submitWrite() {
	w := n.pending
	if !n.writeStart.IsZero() || w.batch.Empty() && len(w.callbacks) == 0 {
		return
	}
	if w.mustSync {
		w.setValue([]byte{prefixSequence}, binary.BigEndian.AppendUint64(nil, n.syncedSequence+1))
	}
	n.pending, n.writeStart = &writeBatch{}, time.Now()
	n.writeQueue <- w
}

func (n *Node) isWriteStalled() bool {
	return !n.writeStart.IsZero() && time.Since(n.writeStart) > writeStallTimeout
}

// getWriteLatency returns the time that a sync is expected to take, up to writeStallTimeout.
func (n *Node) getWriteLatency() time.Duration {
	latency := n.lastSyncDuration
	if !n.writeStart.IsZero() {
		latency = max(latency, time.Since(n.writeStart))
	}
	return min(latency, writeStallTimeout)
}

func (n *Node) runWriter() {
	for {
		select {
		case <-n.lifetime.Done():
			return
		case <-n.store.health.Done():
			n.handleStoreFailure(fmt.Errorf("consensus store %s: %w", n.store.path, context.Cause(n.store.health)))
			return
		case w := <-n.writeQueue:
			err := n.store.commitBatch(w)
			if err == nil && w.mustRewrite {
				err = n.store.rewriteFiles()
			}
			if err != nil {
				n.handleStoreFailure(err)
				return
			}
			n.postTask(func() {
				if w.mustSync {
					n.syncedSequence++
					n.keptWords.setWord(keptSequenceIndex, n.syncedSequence)
					n.lastSyncDuration = time.Since(n.writeStart)
					if n.lastSyncDuration >= slowSyncDuration {
						n.slowSyncTime.Store(new(time.Now()))
					}
					if n.lastSyncDuration >= n.peakSyncDuration || time.Since(n.peakSyncTime) > slowSyncValidity {
						n.peakSyncDuration, n.peakSyncTime = n.lastSyncDuration, time.Now()
					}
				}
				n.writeStart = time.Time{}
				for _, callback := range w.callbacks {
					callback()
				}
			})
		}
	}
}
