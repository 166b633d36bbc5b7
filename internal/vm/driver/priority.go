package driver

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"evac/internal/base/runtimetune"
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
	return errors.Join(
		os.WriteFile(fmt.Sprintf("/proc/%d/oom_score_adj", pid), []byte(guestOOMScore), 0),
		SetCPUPriority(pid, false),
		runtimetune.VisitThreads(pid, func(threadID int) error {
			if _, _, errno := unix.Syscall(unix.SYS_IOPRIO_SET, ioPriorityThread, uintptr(threadID), guestIOPriority); errno != 0 {
				return errno
			}
			return nil
		}),
	)
}

// SetCPUPriority gives the guest process pid the CPU priority of the calling agent if isExpedited is set, and
// otherwise that of a guest. Raising it needs CAP_SYS_NICE or an RLIMIT_NICE that allows the agent's nice value.
func SetCPUPriority(pid int, isExpedited bool) error {
	agent, err := unix.SchedGetAttr(os.Getpid(), 0)
	if err != nil {
		return err
	}
	attributes := unix.SchedAttr{Nice: agent.Nice + GuestNiceOffset, Runtime: 500_000}
	if isExpedited {
		attributes = unix.SchedAttr{Nice: agent.Nice, Runtime: 100_000}
	}
	return runtimetune.VisitThreads(pid, func(threadID int) error { return unix.SchedSetAttr(threadID, &attributes, 0) })
}

// Expediter is implemented by an Instance whose guest is a process.
type Expediter interface {
	// SetExpedited calls SetCPUPriority for the guest.
	SetExpedited(isExpedited bool) error
}
