package runtimetune

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// RunOnBatchThread returns the result of work, which it runs on a thread whose nice value is higher
// by niceOffset and whose wake-ups preempt no other thread. Restoring the priority would need a
// privilege, so the thread ends afterwards.
func RunOnBatchThread(niceOffset int32, work func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() == unix.Getpid() {
			// The main thread cannot end. While this goroutine holds it, the next one gets another.
			defer runtime.UnlockOSThread()
			result <- RunOnBatchThread(niceOffset, work)
			return
		}
		if attributes, err := unix.SchedGetAttr(0, 0); err == nil {
			// After an error the thread only keeps its priority.
			_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: attributes.Nice + niceOffset}, 0)
		}
		result <- work()
	}()
	return <-result
}
