package tunnel

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// timer is a timerfd. The timers of an idle Go process have a resolution of only a millisecond. It is not safe for concurrent use.
type timer struct {
	fd      int
	file    *os.File
	raw     syscall.RawConn
	setting unix.ItimerSpec
	// applySetting is bound once because a closure allocates.
	applySetting func(fd uintptr)
}

func newTimer() (*timer, error) {
	// Without TFD_NONBLOCK, the runtime's poller does not watch the descriptor. Nothing reads it.
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	t := &timer{fd: fd, file: os.NewFile(uintptr(fd), "packing timer")}
	t.raw, _ = t.file.SyscallConn() // It fails only for a nil file.
	t.applySetting = func(fd uintptr) {
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&t.setting)), 0, 0, 0)
	}
	return t, nil
}

// setDelay makes the descriptor readable after delay, and not before.
func (t *timer) setDelay(delay time.Duration) { t.setValue(max(delay, 1)) }

// clearExpiry stops the timer and makes the descriptor unreadable.
func (t *timer) clearExpiry() { t.setValue(0) }

func (t *timer) setValue(value time.Duration) {
	t.setting.Value = unix.NsecToTimespec(value.Nanoseconds())
	_ = t.raw.Control(t.applySetting) // It fails only after Close.
}
