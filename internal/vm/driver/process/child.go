package process

import (
	"bytes"
	"fmt"
	"os/exec"
	"runtime"
	"time"
)

const maximumStderrBytes = 2048

// child is a running guest process.
type child struct {
	command *exec.Cmd
	stderr  prefixWriter
	exited  chan struct{}
}

// startChild starts command from a thread that lives until the process has exited, because the
// kernel sends Pdeathsig when the parent thread ends, not the parent process.
func startChild(command *exec.Cmd) (*child, error) {
	c := &child{command: command, exited: make(chan struct{})}
	command.Stderr, command.WaitDelay = &c.stderr, time.Second
	started := make(chan error)
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		defer close(c.exited)
		err := command.Start()
		started <- err
		if err == nil {
			_ = command.Wait() // waitForExit reports ProcessState.
		}
	}()
	return c, <-started
}

func (c *child) killProcess() {
	_ = c.command.Process.Kill() // It fails only if the process has already exited.
}

// waitForExit returns the exit status and the start of the standard error output.
func (c *child) waitForExit() error {
	<-c.exited
	if output := bytes.TrimSpace(c.stderr.data); len(output) > 0 {
		return fmt.Errorf("guest process ended with %s: %q", c.command.ProcessState, output)
	}
	return fmt.Errorf("guest process ended with %s", c.command.ProcessState)
}

// prefixWriter keeps the first maximumStderrBytes bytes.
type prefixWriter struct{ data []byte }

func (w *prefixWriter) Write(data []byte) (int, error) {
	w.data = append(w.data, data[:min(len(data), maximumStderrBytes-len(w.data))]...)
	return len(data), nil
}
