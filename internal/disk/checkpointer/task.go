package checkpointer

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"
)

// A failed task is repeated at intervals that double between these bounds.
const (
	minTaskBackoff = time.Second
	maxTaskBackoff = 15 * time.Second
)

// Task is an activity of one replica that runs at most once at a time. The zero value is ready.
type Task struct {
	isRunning atomic.Bool
	// backoff and readyTime are guarded by isRunning.
	backoff   time.Duration
	readyTime time.Time
	failure   failureState
}

// Failure describes an operation that keeps failing.
type Failure struct {
	Err error
	// StartTime is the end of the first of the consecutive attempts that have failed.
	StartTime time.Time
}

// failureState is nil unless the last attempt has failed.
type failureState struct{ atomic.Pointer[Failure] }

func (f *failureState) recordOutcome(err error) {
	if err == nil {
		f.Store(nil)
	} else {
		f.Store(&Failure{err, cmp.Or(f.Load(), &Failure{StartTime: time.Now()}).StartTime})
	}
}

// isReady is called only by the goroutine of Scheduler.Run.
func (t *Task) isReady() bool { return !t.isRunning.Load() && !time.Now().Before(t.readyTime) }

// GetTaskFailure also counts the failed requests of a run that has not ended, which takes long if the store is silent.
func (s *Scheduler) GetTaskFailure(task *Task) *Failure {
	failure := task.failure.Load()
	if failure == nil && !task.isRunning.Load() {
		return nil
	}
	return s.client.includeStoreFailure(failure)
}

// includeStoreFailure returns the earlier of failure, which may be nil, and a current failure of the object store.
func (c *Client) includeStoreFailure(failure *Failure) *Failure {
	if store := c.GetObjectStore(); store != nil {
		if statistics := store.GetStatistics(); statistics.LastError != nil && (failure == nil || statistics.FailingSince.Before(failure.StartTime)) {
			return &Failure{statistics.LastError, statistics.FailingSince}
		}
	}
	return failure
}

// StartTask does nothing unless task is ready. runningCount, if set, counts the run. Only the callback of Run may call it.
func (s *Scheduler) StartTask(ctx context.Context, task *Task, runningCount *atomic.Int32, run func(context.Context) error) {
	if !task.isReady() {
		return
	}
	runningCount = cmp.Or(runningCount, new(atomic.Int32))
	task.isRunning.Store(true)
	runningCount.Add(1)
	s.tasks.Go(func() {
		startTime, err := time.Now(), run(ctx)
		if task.failure.recordOutcome(err); err == nil {
			task.backoff, task.readyTime = 0, startTime.Add(PollInterval/2)
		} else {
			task.backoff = min(max(2*task.backoff, minTaskBackoff), maxTaskBackoff)
			task.readyTime = time.Now().Add(task.backoff)
			s.client.node.Logger.Debug("object store task failed", "error", err)
		}
		task.isRunning.Store(false)
		runningCount.Add(-1)
		s.RequestPoll()
	})
}
