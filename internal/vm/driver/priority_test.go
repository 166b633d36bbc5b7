package driver

import (
	"fmt"
	"os"
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"
)

func TestGuestRanksBelowAgent(t *testing.T) {
	guest := exec.CommandContext(t.Context(), "sleep", "60")
	if err := guest.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = guest.Wait() })
	pid := guest.Process.Pid
	if err := LowerPriority(pid); err != nil {
		t.Fatal(err)
	}
	agentPriority, _ := unix.Getpriority(unix.PRIO_PROCESS, 0)
	if actual, _ := unix.Getpriority(unix.PRIO_PROCESS, pid); actual != max(agentPriority-GuestNiceOffset, 1) {
		t.Errorf("the CPU priority is %d, and that of the agent %d", actual, agentPriority)
	}
	if actual, _, _ := unix.Syscall(unix.SYS_IOPRIO_GET, ioPriorityThread, uintptr(pid), 0); actual != guestIOPriority {
		t.Errorf("the I/O priority is %#x, expected %#x", actual, guestIOPriority)
	}
	if actual, _ := os.ReadFile(fmt.Sprintf("/proc/%d/oom_score_adj", pid)); string(actual) != guestOOMScore+"\n" {
		t.Errorf("oom_score_adj is %q, expected %s", actual, guestOOMScore)
	}
}
