package qemu

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"evac/internal/base/poller"
	"evac/internal/base/workqueue"
	"evac/internal/vm/driver"
)

const (
	// inputBufferBytes limits the unread frames in the socket to fewer than historyLength: the
	// kernel doubles it and charges at least 512 bytes for a datagram.
	inputBufferBytes = 64 << 10
	// teardownBufferBytes lets a few teardown frames into the socket, where no other can overtake them. A busy QEMU
	// reads only hundreds of frames per second. Each read wakes the writer.
	teardownBufferBytes = 4 << 10
	historyLength       = 512
	// outputBufferBytes keeps QEMU from queueing the guest's output, which it discards at a stop.
	outputBufferBytes = 8 << 20
	receiveBatchSize  = 32
	frameBufferBytes  = 2048

	// discardedFrameCount is how many frames QEMU can read without passing them to the guest
	// around a stop: one that waited for a receive buffer, and the one that it reads next.
	discardedFrameCount = 2
	// inputDrainTimeout bounds a wait that only makes duplicates rare.
	inputDrainTimeout = time.Millisecond
	retryInterval     = 50 * time.Microsecond
)

// link carries the guest's frames over a datagram socket pair, and loses none at a pause.
//
// QEMU reads a frame only after it has passed the previous one to the guest. After a stop, every
// frame is therefore in guest memory except those still in the socket and the discardedFrameCount
// before them. These are delivered again. Before the stop, filler frames replace the unread ones, so that
// QEMU has either read the fillers or waits for a receive buffer. A frame is repeated only if the guest
// provides that buffer between QEMU's last read and the stop.
type link struct {
	router      router
	sendPackets func(packets [][]byte) (finish func())
	socket      *poller.Socket
	// remote is QEMU's end, through which the link takes back unread input and sends marker.
	remote syscall.RawConn
	// marker is a datagram that follows the last output of a stopped guest.
	marker     []byte
	markerSeen chan struct{}
	queued     chan struct{}
	// hasOutput is true if the guest has sent a frame since requestARPReply.
	hasOutput atomic.Bool
	// hasUsedIPv4 is true if the guest has sent this link an IPv4 or ARP frame.
	hasUsedIPv4 atomic.Bool

	mu     sync.Mutex
	isOpen bool
	queue  inputQueue
	// history holds the last frames that were written to the socket, with nil for a filler.
	history [][]byte
}

// newLink takes the socket from connection.
func newLink(config driver.Config, connection *net.UnixConn, remote *os.File) (*link, error) {
	remoteSocket, err := remote.SyscallConn()
	if err := errors.Join(err, connection.SetWriteBuffer(inputBufferBytes)); err != nil {
		return nil, err
	}
	socket, err := poller.TakeSocket(connection)
	return &link{
		router: newRouter(config.Name, config.Address, config.Boot.DNSServers...), sendPackets: config.SendPackets, socket: socket, remote: remoteSocket,
		marker: []byte(rand.Text()), markerSeen: make(chan struct{}, 1), queued: make(chan struct{}, 1),
	}, err
}

func (l *link) deliverPackets(packets [][]byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, packet := range packets {
		if len(packet) <= driver.MTU {
			l.queue.pushFrame(l.router.buildFrame(etherTypeIPv4, packet))
		}
	}
	l.flushOrNotifyLocked()
}

func (l *link) deliverFrame(frame []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.queue.pushFrame(frame)
	l.flushOrNotifyLocked()
}

func (l *link) requestARPReply() {
	l.hasOutput.Store(false)
	l.sendARPRequest()
}

func (l *link) sendARPRequest() {
	l.deliverFrame(l.router.buildFrame(etherTypeARP, slices.Concat(arpRequestPrefix, routerMAC[:], routerAddress[:], make([]byte, 6), l.router.guestAddress)))
}

func (l *link) flushOrNotifyLocked() {
	_ = l.socket.Control(func(descriptor uintptr) { // It fails only after the instance has ended.
		if !l.flushLocked(descriptor) {
			workqueue.Notify(l.queued)
		}
	})
}

// flushLocked returns false if the socket is full.
func (l *link) flushLocked(descriptor uintptr) bool {
	for queue := l.queue.selectQueue(); l.isOpen && queue != nil; queue = l.queue.selectQueue() {
		if queue == &l.queue.teardown && getUnreadBytes(descriptor) > teardownBufferBytes {
			return false
		}
		frame := queue.frames[0]
		_, err := poller.Send(descriptor, frame)
		if errors.Is(err, unix.EAGAIN) {
			return false
		}
		if err == nil {
			l.recordLocked(frame)
		}
		queue.removeFirst()
	}
	return true
}

func (l *link) recordLocked(frame []byte) {
	l.history = append(l.history[max(0, len(l.history)+1-historyLength):], frame)
}

// writeBacklog writes the frames that did not fit into the socket at once.
func (l *link) writeBacklog(ctx context.Context) error {
	for {
		select {
		case <-l.queued:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		err := l.socket.WriteWhenReady(ctx, func(descriptor uintptr) bool {
			l.mu.Lock()
			defer l.mu.Unlock()
			return l.flushLocked(descriptor)
		})
		if err != nil {
			return fmt.Errorf("write a frame to QEMU: %w", err)
		}
	}
}

// readFrames returns when ctx ends.
func (l *link) readFrames(ctx context.Context) error {
	buffers := slices.Collect(slices.Chunk(make([]byte, receiveBatchSize*frameBufferBytes), frameBufferBytes))
	var packets [][]byte
	return l.socket.Serve(ctx, func(descriptor uintptr) (work func() error) {
		packets = packets[:0]
		hasMarker := false
		for _, buffer := range buffers {
			length, err := poller.Receive(descriptor, buffer)
			if err != nil {
				break
			}
			hasMarker = hasMarker || bytes.Equal(buffer[:length], l.marker)
			if packet := l.handleFrame(buffer[:length]); packet != nil {
				packets = append(packets, packet)
			}
		}
		if len(packets) > 0 {
			l.mu.Lock()
			l.queue.observeOutput(packets)
			l.mu.Unlock()
			if finish := l.sendPackets(packets); finish != nil {
				return l.newContinuation(finish, hasMarker)
			}
		}
		l.reportMarker(hasMarker)
		return nil
	})
}

// handleFrame returns the packet in frame if it is for the network.
func (l *link) handleFrame(frame []byte) []byte {
	l.hasOutput.Store(true)
	if !l.hasUsedIPv4.Load() && isIPv4OrARP(frame) {
		l.hasUsedIPv4.Store(true)
	}
	packet, reply := l.router.handleFrame(frame)
	if packet == nil && reply != nil {
		l.deliverFrame(reply)
	}
	return packet
}

func (l *link) newContinuation(finish func(), hasMarker bool) func() error {
	return func() error {
		finish()
		l.reportMarker(hasMarker)
		return nil
	}
}

func (l *link) reportMarker(hasMarker bool) {
	if hasMarker {
		workqueue.Notify(l.markerSeen)
	}
}

// openInput starts to deliver frames, and then what has been queued.
func (l *link) openInput(frames [][]byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.queue.prependFrames(frames)
	l.isOpen = true
	l.flushOrNotifyLocked()
}

// closeInput must precede the stop of the guest.
func (l *link) closeInput() {
	_ = l.socket.Control(func(descriptor uintptr) { // It fails only after the instance has ended.
		l.mu.Lock()
		l.isOpen = false
		l.withdrawUnreadLocked()
		for range discardedFrameCount {
			if _, err := unix.Write(int(descriptor), l.router.buildFrame(etherTypeFiller, make([]byte, 46))); err == nil {
				l.recordLocked(nil)
			}
		}
		l.mu.Unlock()
		for deadline := time.Now().Add(inputDrainTimeout); time.Now().Before(deadline); {
			if getUnreadBytes(descriptor) == 0 {
				return
			}
			sleepBriefly()
		}
	})
}

// withdrawUnreadLocked returns the frames in the socket to the queue. QEMU may read some in between.
func (l *link) withdrawUnreadLocked() {
	var frames [][]byte
	buffer := make([]byte, frameBufferBytes)
	_ = l.useRemote(func(descriptor int) error { // It ends with EAGAIN.
		for {
			length, _, err := unix.Recvfrom(descriptor, buffer, unix.MSG_DONTWAIT)
			if err != nil {
				return err
			}
			frames = append(frames, bytes.Clone(buffer[:length]))
		}
	})
	index := len(l.history)
	for _, frame := range slices.Backward(frames) {
		for index--; index >= 0 && !bytes.Equal(l.history[index], frame); index-- {
		}
		if index >= 0 {
			l.history = slices.Delete(l.history, index, index+1)
		}
	}
	l.queue.prependFrames(frames)
}

// getUnreadBytes returns the kernel memory of the frames that QEMU has not read, or 0 after an error.
func getUnreadBytes(descriptor uintptr) int {
	unreadBytes, _ := unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ)
	return unreadBytes
}

// sleepBriefly avoids time.Sleep, which takes at least a millisecond in an idle process.
func sleepBriefly() { _ = unix.Nanosleep(&unix.Timespec{Nsec: retryInterval.Nanoseconds()}, nil) }

// collectFrames must follow the stop of the guest. It returns the input that the guest may not
// have received, after the guest's output has been passed on.
func (l *link) collectFrames(ctx context.Context) ([][]byte, error) {
	for {
		err := l.useRemote(func(descriptor int) error { return unix.Send(descriptor, l.marker, unix.MSG_DONTWAIT) })
		if err == nil {
			break
		}
		if !errors.Is(err, unix.EAGAIN) {
			return nil, fmt.Errorf("send the end marker of the guest's output: %w", err)
		}
		if err := workqueue.Sleep(ctx, retryInterval); err != nil {
			return nil, err
		}
	}
	select {
	case <-l.markerSeen:
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	unreadCount := 0
	err := l.useRemote(func(descriptor int) error {
		for ; ; unreadCount++ {
			if _, _, err := unix.Recvfrom(descriptor, make([]byte, 1), unix.MSG_DONTWAIT); err != nil {
				return err
			}
		}
	})
	if !errors.Is(err, unix.EAGAIN) {
		return nil, fmt.Errorf("take back the guest's unread input: %w", err)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	frames := slices.Concat(l.history[max(0, len(l.history)-unreadCount-discardedFrameCount):], l.queue.takeFrames())
	l.history = nil
	return slices.DeleteFunc(frames, func(frame []byte) bool { return frame == nil }), nil
}

func (l *link) useRemote(operate func(descriptor int) error) (err error) {
	if err := l.remote.Control(func(descriptor uintptr) { err = operate(int(descriptor)) }); err != nil {
		return err
	}
	return err
}
