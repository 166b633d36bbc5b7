// Package runtimetune lowers the CPU time and the memory that the Go runtime uses in a process which
// wakes up thousands of times a second. journal/performance/performance-tuning.md has the measurements.
package runtimetune

import (
	"fmt"
	"os"
	"strconv"
	"time"
)

// monitorTimerSlack is added to each sleep of the runtime's monitor thread. A processor whose
// goroutine blocks in a system call is handed to another thread after at most two such sleeps.
const monitorTimerSlack = 500 * time.Microsecond

// SlowMonitorThread raises the timer slack of the runtime's monitor thread (sysmon), which
// otherwise sleeps in steps of 20 us for as long as the process makes system calls. It needs Linux
// and CAP_SYS_NICE. After an error the process only uses more CPU time.
func SlowMonitorThread() error {
	threadID, err := findMonitorThread()
	if err != nil {
		return err
	}
	return os.WriteFile("/proc/"+threadID+"/timerslack_ns", strconv.AppendInt(nil, monitorTimerSlack.Nanoseconds(), 10), 0o600)
}

// findMonitorThread relies on two facts: the kernel lists threads in the order of their creation,
// and the monitor is the first thread that the runtime creates.
func findMonitorThread() (string, error) {
	directory, err := os.Open("/proc/self/task")
	if err != nil {
		return "", err
	}
	defer directory.Close()
	threadIDs, err := directory.Readdirnames(2)
	if err != nil {
		return "", err
	}
	if len(threadIDs) < 2 {
		return "", fmt.Errorf("process has %d threads, expected at least 2", len(threadIDs))
	}
	return threadIDs[1], nil
}
