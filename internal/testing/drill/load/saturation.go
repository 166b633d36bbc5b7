package load

import (
	"context"
	"os"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/testing/drill/history"
)

const (
	timerCheckInterval = 25 * time.Millisecond
	// maxTimerLateness is the limit of history.SymptomLateTimer.
	maxTimerLateness = 50 * time.Millisecond
)

// recordLateTimers records the times at which this process did not run, and so sent and read late, until ctx ends.
func (w *worker) recordLateTimers(ctx context.Context) {
	hostname, _ := os.Hostname() // It only labels the records.
	for start := history.Now(); workqueue.Sleep(ctx, timerCheckInterval) == nil; start = history.Now() {
		if due, now := start.Add(timerCheckInterval), history.Now(); now.Sub(due) > maxTimerLateness {
			w.appendRecord(history.Saturation{Start: due, End: now, Component: "a client process on " + hostname, Symptom: history.SymptomLateTimer})
		}
	}
}
