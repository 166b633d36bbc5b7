package runtimetune

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// VisitThreads calls apply once for each thread of process pid, including those that start meanwhile.
func VisitThreads(pid int, apply func(threadID int) error) error {
	var errs []error
	for isApplied, hasNewThread := map[int]bool{}, true; hasNewThread; {
		threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
		errs, hasNewThread = append(errs, err), false
		for _, entry := range threads {
			if threadID, err := strconv.Atoi(entry.Name()); err == nil && !isApplied[threadID] {
				isApplied[threadID], hasNewThread = true, true
				errs = append(errs, apply(threadID))
			}
		}
	}
	return errors.Join(errs...)
}

// SetTimeSlice sets the time slice of all threads of process pid, which new threads and children inherit.
func SetTimeSlice(pid int, slice time.Duration) error {
	return VisitThreads(pid, func(threadID int) error {
		attributes, err := unix.SchedGetAttr(threadID, 0)
		if err != nil {
			return err
		}
		attributes.Runtime = uint64(slice)
		return unix.SchedSetAttr(threadID, attributes, 0)
	})
}
