package blockstore

import (
	"slices"
	"sync"
	"time"

	"evac/internal/disk/replicastore"
)

// sourceSet has one bit per source of a copy.
type sourceSet uint32

// copyTask is an extent that is not complete yet.
type copyTask struct {
	replicastore.PendingExtent
	// tried has the sources that have supplied what they can. On those in corrupt, every block that
	// is still missing is corrupt.
	tried, corrupt sourceSet
	// isUnreadable reports that a source may have a missing block but has not supplied it.
	isUnreadable bool
	// holders has the sources with a request in flight, of which the last was made at claimTime.
	holders   sourceSet
	claimTime time.Time
	// revision counts the responses that were accepted. It invalidates all other requests.
	revision int
}

// taskClaim is one request for a task, and the task's state at that time.
type taskClaim struct {
	task     *copyTask
	source   sourceSet
	snapshot copyTask
}

// copyQueue assigns extents to the streams of a copy, as fast as each of them delivers. It is safe for
// concurrent use.
type copyQueue struct {
	// finish is called once no active source can contribute more.
	finish func()

	mu sync.Mutex
	// waiting has the tasks without a holder, by their tried sources.
	waiting map[sourceSet][]*copyTask
	// requested has the tasks with a holder. stagedCount counts those that wait for their commit.
	requested   []*copyTask
	stagedCount int
	// active has the sources that are connected or in their first attempt to connect.
	active sourceSet
	// incompleteCount counts the tasks in all states.
	incompleteCount int
	// returned is closed and replaced when a task returns to waiting.
	returned chan struct{}
}

func newCopyQueue(extents []replicastore.PendingExtent, sources sourceSet, finish func()) *copyQueue {
	tasks := make([]*copyTask, len(extents))
	for index, extent := range extents {
		tasks[index] = &copyTask{PendingExtent: extent}
	}
	return &copyQueue{finish: finish, waiting: map[sourceSet][]*copyTask{0: tasks}, active: sources, incompleteCount: len(tasks), returned: make(chan struct{})}
}

// claimWaitingTask returns a task that source has not tried. If there is none, it returns a channel
// that is closed when there may be one.
func (q *copyQueue) claimWaitingTask(source sourceSet) (claim taskClaim, returned <-chan struct{}) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for tried, tasks := range q.waiting {
		if tried&source == 0 && len(tasks) > 0 {
			q.waiting[tried], q.requested = tasks[1:], append(q.requested, tasks[0])
			return tasks[0].addHolder(source), nil
		}
	}
	return claim, q.returned
}

// claimLateTask duplicates a request that another source has had since before cutoff.
func (q *copyQueue) claimLateTask(source sourceSet, cutoff time.Time) (taskClaim, bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, task := range q.requested {
		if (task.tried|task.holders)&source == 0 && !task.claimTime.After(cutoff) {
			return task.addHolder(source), true
		}
	}
	return taskClaim{}, false
}

func (t *copyTask) addHolder(source sourceSet) taskClaim {
	t.holders, t.claimTime = t.holders|source, time.Now()
	return taskClaim{task: t, source: source, snapshot: *t}
}

func (q *copyQueue) sumRequestedBytes() (byteCount int64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, task := range q.requested {
		byteCount += task.ByteCount
	}
	return byteCount
}

// acceptResponse reports whether claim has the first response. If so, the caller must call completeTask.
func (q *copyQueue) acceptResponse(claim taskClaim) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	task := claim.task
	if task.revision != claim.snapshot.revision {
		return false
	}
	task.revision, task.holders = task.revision+1, 0
	q.removeRequestLocked(task)
	q.stagedCount++
	return true
}

// completeTask takes the blocks that are missing after the commit of the response.
func (q *copyQueue) completeTask(claim taskClaim, missing []replicastore.Block) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.stagedCount--
	if task := claim.task; len(missing) == 0 {
		q.incompleteCount--
	} else {
		task.tried, task.IsEqual = task.tried|claim.source, false
		if !slices.ContainsFunc(missing, func(block replicastore.Block) bool { return !block.Corrupt }) {
			task.corrupt |= claim.source
		}
		task.isUnreadable = task.isUnreadable || slices.ContainsFunc(missing, func(block replicastore.Block) bool { return block.Unavailable })
		q.returnTaskLocked(task)
	}
	q.finishIfExhaustedLocked()
}

// releaseClaims takes the requests of a stream that has failed.
func (q *copyQueue) releaseClaims(claims []taskClaim) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, claim := range claims {
		if task := claim.task; task.revision == claim.snapshot.revision {
			if task.holders &^= claim.source; task.holders == 0 {
				q.removeRequestLocked(task)
				q.returnTaskLocked(task)
			}
		}
	}
}

// isExhausted reports whether none of sources has a block that is still missing.
func (q *copyQueue) isExhausted(sources sourceSet) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	tasks := q.waiting[sources]
	return len(tasks) == q.incompleteCount && !slices.ContainsFunc(tasks, func(task *copyTask) bool { return task.isUnreadable })
}

func (q *copyQueue) setSourceActive(source sourceSet, isActive bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.active &^= source; isActive {
		q.active |= source
	}
	q.finishIfExhaustedLocked()
}

func (q *copyQueue) removeRequestLocked(task *copyTask) {
	q.requested = slices.DeleteFunc(q.requested, func(other *copyTask) bool { return other == task })
}

func (q *copyQueue) returnTaskLocked(task *copyTask) {
	q.waiting[task.tried] = append(q.waiting[task.tried], task)
	close(q.returned)
	q.returned = make(chan struct{})
}

func (q *copyQueue) finishIfExhaustedLocked() {
	for tried, tasks := range q.waiting {
		if len(tasks) > 0 && q.active&^tried != 0 {
			return
		}
	}
	if len(q.requested)+q.stagedCount == 0 {
		q.finish()
	}
}
