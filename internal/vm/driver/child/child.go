// Package child runs a guest process that can outlive the agent, and that a later agent can adopt.
//
// The kernel kills the process when no other one has its handle open. The handle has both ends of a pipe, each set
// to send SIGKILL to the guest when the other is closed. The guest holds neither, so it cannot prevent that.
package child

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"evac/internal/vm/driver"
)

// The names of the files of a handle.
const (
	pidfdName      = "pidfd"
	stderrName     = "stderr"
	killReaderName = "kill-reader"
	killWriterName = "kill-writer"
)

const (
	// keptOutputBytes is how much of the start, and of the end, of the standard error output is reported.
	keptOutputBytes = 1024
	// outputTimeout bounds the wait for output that a descendant of an ended process could still write.
	outputTimeout = time.Second
)

// Process is safe for concurrent use.
type Process struct {
	PID int
	// Exited is closed when the process has ended.
	Exited chan struct{}

	files driver.Files
	// status and output are valid once Exited is closed.
	status string
	output outputBuffer
}

// Start starts command below the caller's priority. user is nil unless the process will switch to it. prepare, unless it is nil, runs on the parent thread, from
// which alone the kernel accepts ptrace requests.
func Start(command *exec.Cmd, user *driver.User, prepare func(pid int) error) (*Process, error) {
	p := &Process{Exited: make(chan struct{}), files: driver.Files{}}
	stderrReader, stderrWriter, stderrErr := os.Pipe()
	defer stderrWriter.Close()
	killReader, killWriter, killErr := os.Pipe()
	p.files[stderrName], p.files[killReaderName], p.files[killWriterName], command.Stderr = stderrReader, killReader, killWriter, stderrWriter
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	err := errors.Join(stderrErr, killErr)
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		p.files.Close()
		return nil, err
	}
	p.PID = command.Process.Pid
	pidfd, err := unix.PidfdOpen(p.PID, unix.PIDFD_NONBLOCK)
	if err == nil {
		p.files[pidfdName] = os.NewFile(uintptr(pidfd), pidfdName)
		err = runWithRealUser(user, func() error {
			return errors.Join(requestKillSignal(killReader, p.PID), requestKillSignal(killWriter, p.PID))
		})
	}
	_ = driver.LowerPriority(p.PID) // The guest also works at the agent's priority.
	if err == nil && prepare != nil {
		err = prepare(p.PID)
	}
	if err != nil {
		_, _ = command.Process.Kill(), command.Wait()
		p.files.Close()
		return nil, err
	}
	go p.waitForEnd(func() string {
		_ = command.Wait() // ProcessState has the result.
		return command.ProcessState.String()
	})
	return p, nil
}

// runWithRealUser changes the real user ID of a thread that ends after run. The kernel delivers the signal of a file only
// if its requester was root or had the receiver's user ID.
func runWithRealUser(user *driver.User, run func() error) error {
	if user == nil || os.Geteuid() == 0 {
		return run()
	}
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		const unchanged = ^uintptr(0)
		if _, _, errno := unix.RawSyscall(unix.SYS_SETRESUID, uintptr(user.UID), unchanged, unchanged); errno != 0 {
			result <- os.NewSyscallError("setresuid", errno)
			return
		}
		err := run()
		// The main thread outlives its goroutine.
		_, _, _ = unix.RawSyscall(unix.SYS_SETRESUID, uintptr(os.Geteuid()), unchanged, unchanged)
		result <- err
	}()
	return <-result
}

func requestKillSignal(pipe *os.File, pid int) error {
	return useDescriptor(pipe, func(descriptor uintptr) error {
		_, ownerErr := unix.FcntlInt(descriptor, unix.F_SETOWN, pid)
		_, signalErr := unix.FcntlInt(descriptor, unix.F_SETSIG, int(unix.SIGKILL))
		_, flagErr := unix.FcntlInt(descriptor, unix.F_SETFL, unix.O_ASYNC|unix.O_NONBLOCK)
		return os.NewSyscallError("fcntl", errors.Join(ownerErr, signalErr, flagErr))
	})
}

func useDescriptor(file *os.File, use func(descriptor uintptr) error) error {
	raw, err := file.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) { err = use(descriptor) })
	return errors.Join(controlErr, err)
}

// Adopt takes from files those that AddFiles added in another process. The guest may have ended.
func Adopt(pid int, files driver.Files) (*Process, error) {
	names := []string{pidfdName, stderrName, killReaderName, killWriterName}
	if err := files.RequireFiles(names...); err != nil {
		return nil, err
	}
	pidfd, err := files[pidfdName].SyscallConn()
	if err != nil {
		return nil, err
	}
	p := &Process{PID: pid, Exited: make(chan struct{}), files: driver.Files{}}
	for _, name := range names {
		p.files[name] = files.TakeFile(name)
	}
	go p.waitForEnd(func() string {
		_ = pidfd.Read(hasExited) // Close waits for Exited.
		return "a status that only its parent knows"
	})
	return p, nil
}

func hasExited(pidfd uintptr) bool {
	for {
		if count, err := unix.Poll([]unix.PollFd{{Fd: int32(pidfd), Events: unix.POLLIN}}, 0); !errors.Is(err, unix.EINTR) {
			return count > 0
		}
	}
}

func (p *Process) waitForEnd(waitForStatus func() string) {
	defer close(p.Exited)
	var copying sync.WaitGroup
	copying.Go(func() { _, _ = io.Copy(&p.output, p.files[stderrName]) })
	p.status = waitForStatus()
	_ = p.files[stderrName].SetReadDeadline(time.Now().Add(outputTimeout))
	copying.Wait()
}

// AddFiles adds the files that Adopt needs to handle.
func (p *Process) AddFiles(handle map[string]syscall.Conn) map[string]syscall.Conn {
	for name, file := range p.files {
		handle[name] = file
	}
	return handle
}

// SendSignal does nothing after the process has exited.
func (p *Process) SendSignal(signal syscall.Signal) {
	_ = useDescriptor(p.files[pidfdName], func(pidfd uintptr) error { return unix.PidfdSendSignal(int(pidfd), signal, nil, 0) })
}

// WaitForExit returns the exit status and the standard error output of the process with the given name.
func (p *Process) WaitForExit(name string) error {
	<-p.Exited
	if output := bytes.TrimSpace(p.output); len(output) > 0 {
		return fmt.Errorf("%s ended with %s: %q", name, p.status, output)
	}
	return fmt.Errorf("%s ended with %s", name, p.status)
}

// Close kills the process and waits for its exit.
func (p *Process) Close() {
	p.SendSignal(unix.SIGKILL)
	<-p.Exited
	for _, file := range p.files {
		_ = file.Close()
	}
}

// outputBuffer keeps the first and the last keptOutputBytes bytes.
type outputBuffer []byte

func (b *outputBuffer) Write(data []byte) (int, error) {
	if *b = append(*b, data...); len(*b) > 2*keptOutputBytes {
		*b = append((*b)[:keptOutputBytes], (*b)[len(*b)-keptOutputBytes:]...)
	}
	return len(data), nil
}
