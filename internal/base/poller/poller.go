// Package poller serves many descriptors in one goroutine. With a goroutine per descriptor, each event passes
// through the Go scheduler, which costs more than the packets that the event brings (journal/packets/packing.md).
package poller

import (
	"fmt"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const eventBatchSize = 64

// Poller calls the handlers of readable descriptors in turn. Its methods are safe for concurrent use.
type Poller struct {
	file *os.File
	raw  syscall.RawConn
	done chan struct{}

	// mu guards the next fields. It is held while handlers run.
	mu       sync.Mutex
	handlers map[int32]registration
	lastKey  int32
}

type registration struct {
	descriptor int
	handle     func() (isActive bool)
}

// Start starts the goroutine.
func Start() (*Poller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create an epoll instance: %w", err)
	}
	// The goroutine waits in the runtime's poller, which accepts only a non-blocking descriptor.
	_ = unix.SetNonblock(descriptor, true) // It fails only for an invalid descriptor.
	p := &Poller{file: os.NewFile(uintptr(descriptor), "poller"), done: make(chan struct{}), handlers: map[int32]registration{}}
	p.raw, _ = p.file.SyscallConn() // It fails only for a nil file.
	go p.serveEvents()
	return p, nil
}

// Close returns when no handler runs any more.
func (p *Poller) Close() {
	_ = p.file.Close()
	<-p.done
}

// Watch calls handle whenever descriptor is readable, until handle returns false or unwatch is called. The
// descriptor must stay open until then. handle should read one batch, so that the other descriptors get their turn. It
// must not block or call p. After unwatch has returned, handle is not running.
func (p *Poller) Watch(descriptor int, handle func() (isActive bool)) (unwatch func(), err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lastKey++
	key := p.lastKey
	if err := p.changeInterest(unix.EPOLL_CTL_ADD, descriptor, key); err != nil {
		return nil, fmt.Errorf("watch descriptor %d: %w", descriptor, err)
	}
	p.handlers[key] = registration{descriptor, handle}
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.removeLocked(key)
	}, nil
}

func (p *Poller) changeInterest(operation, descriptor int, key int32) (err error) {
	if closeErr := p.raw.Control(func(epoll uintptr) {
		err = unix.EpollCtl(int(epoll), operation, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: key})
	}); closeErr != nil {
		return closeErr
	}
	return err
}

func (p *Poller) removeLocked(key int32) {
	if removed, isWatched := p.handlers[key]; isWatched {
		delete(p.handlers, key)
		_ = p.changeInterest(unix.EPOLL_CTL_DEL, removed.descriptor, key) // It fails only after Close.
	}
}

func (p *Poller) serveEvents() {
	defer close(p.done)
	var events [eventBatchSize]unix.EpollEvent
	var eventCount int
	readEvents := func(epoll uintptr) bool {
		// A raw system call does not wake the runtime's monitor thread. Without a timeout it cannot be interrupted.
		count, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, epoll, uintptr(unsafe.Pointer(&events)), eventBatchSize, 0, 0, 0)
		eventCount = int(count)
		return eventCount > 0
	}
	for p.raw.Read(readEvents) == nil {
		p.mu.Lock()
		for _, event := range events[:eventCount] {
			if watched, isWatched := p.handlers[event.Fd]; isWatched && !watched.handle() {
				p.removeLocked(event.Fd)
			}
		}
		p.mu.Unlock()
	}
}
