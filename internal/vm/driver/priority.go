package driver

import (
	"errors"
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

const (
	// GuestNiceOffset gives each thread of a guest about a third of the CPU weight of one of the agent.
	GuestNiceOffset = 5
	// guestIOPriority is the lowest level of the best-effort class; see ioprio_set(2).
	guestIOPriority  = 2<<13 | 7
	ioPriorityThread = 1
	// guestOOMScore makes the kernel kill every guest before the agent, on which all guests depend.
	guestOOMScore = "1000"
)

// LowerPriority ranks the guest process pid below the calling agent for CPU, I/O and memory. Busy guests
// could otherwise delay the agent's heartbeats until they are restarted elsewhere. It needs no privilege.
func LowerPriority(pid int) error {
	// The system call returns 20 minus the nice value.
	agentPriority, err := unix.Getpriority(unix.PRIO_PROCESS, 0)
	if err != nil {
		return err
	}
	errs := []error{os.WriteFile(fmt.Sprintf("/proc/%d/oom_score_adj", pid), []byte(guestOOMScore), 0)}
	// Both priorities belong to a thread, and a new thread inherits them.
	for isLowered, hasNewThread := map[int]bool{}, true; hasNewThread; {
		threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
		errs, hasNewThread = append(errs, err), false
		for _, entry := range threads {
			if thread, err := strconv.Atoi(entry.Name()); err == nil && !isLowered[thread] {
				isLowered[thread], hasNewThread = true, true
				errs = append(errs, unix.Setpriority(unix.PRIO_PROCESS, thread, 20-agentPriority+GuestNiceOffset))
				if _, _, errno := unix.Syscall(unix.SYS_IOPRIO_SET, ioPriorityThread, uintptr(thread), guestIOPriority); errno != 0 {
					errs = append(errs, errno)
				}
			}
		}
	}
	return errors.Join(errs...)
}
