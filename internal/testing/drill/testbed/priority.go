package testbed

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"syscall"
)

// sharedServiceNice gives a gateway or a client process about nine times the CPU weight of a host.
// They stand for separate machines and carry the traffic of all hosts. With the weight of one host,
// their queues overflow on a busy machine, and a drill measures only that.
const sharedServiceNice = -10

// StartClient starts a process of the load generator in its own session, at sharedServiceNice.
func StartClient(process *exec.Cmd) error {
	process.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := process.Start(); err != nil {
		return err
	}
	raisePriority(process.Process.Pid)
	return nil
}

// raisePriority applies sharedServiceNice to a session leader. A kernel with automatic groups weighs
// sessions, and any other weighs threads. Errors are ignored, because without CAP_SYS_NICE the
// process only keeps its priority.
func raisePriority(sessionID int) {
	_ = syscall.Setpriority(syscall.PRIO_PGRP, sessionID, sharedServiceNice)
	setSessionNice(strconv.Itoa(sessionID))
}

// setSessionNice is the part of raisePriority that new sessions do not inherit. process is a name in /proc.
func setSessionNice(process string) {
	_ = os.WriteFile(fmt.Sprintf("/proc/%s/autogroup", process), []byte(strconv.Itoa(sharedServiceNice)), 0o600)
}
