package process

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"net"
	"sync"
	"syscall"
	"time"

	"evac/internal/base/poller"
	"evac/internal/base/workqueue"
	"evac/internal/vm/guest/protocol"
)

const (
	// maximumPacketBacklog is the amount of queued bytes from which packets are dropped.
	maximumPacketBacklog = 16 << 20
	// maximumIdleCapacity is the largest buffer that an empty queue keeps.
	maximumIdleCapacity = 64 << 10
	maximumPacketSize   = math.MaxUint16
	// throttlePeriod is the period in whose first part a throttled guest receives no input.
	throttlePeriod = 10 * time.Millisecond
)

// sender queues frames for the guest. No method blocks: the caller writes what the socket
// accepts at once, and the goroutine in run writes the rest.
type sender struct {
	socket *poller.Socket
	wakeup chan struct{}

	mutex sync.Mutex
	// queued is sent as soon as possible. held is input for a guest that is paused or throttled.
	queued, held []byte
	writingBytes int // The bytes that run has taken from queued and is writing.
	isPaused     bool
	isStalled    bool // stallTimer is set.
	throttle     float64
	stallTimer   *time.Timer
}

// newSender takes the socket from connection.
func newSender(connection *net.UnixConn) (*sender, error) {
	socket, err := poller.TakeSocket(connection)
	if err != nil {
		return nil, err
	}
	s := &sender{socket: socket, wakeup: make(chan struct{}, 1), isPaused: true}
	s.stallTimer = time.NewTimer(math.MaxInt64)
	return s, nil
}

func (s *sender) sendPackets(packets [][]byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, packet := range packets {
		if len(packet) <= maximumPacketSize && s.getBacklogLocked() < maximumPacketBacklog {
			s.held = protocol.AppendFrame(s.held, protocol.KindPacket, packet)
		}
	}
	s.submitInputLocked()
}

// sendDiskResult returns false if the guest has more results outstanding than it has slots.
func (s *sender) sendDiskResult(kind protocol.Kind, slot uint8, data []byte) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.getBacklogLocked() > 2*(maximumPacketBacklog+protocol.DiskSlotCount*protocol.MaximumFrameSize) {
		return false
	}
	s.held = append(append(protocol.AppendHeader(s.held, kind, 1+len(data)), slot), data...)
	s.submitInputLocked()
	return true
}

// sendPause queues KindPause after all input, and holds later input.
func (s *sender) sendPause() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.releaseHeldLocked()
	s.isPaused = true
	s.queued = protocol.AppendFrame(s.queued, protocol.KindPause, nil)
	s.flushLocked()
}

// sendStart queues KindBoot or KindResume, followed by the held input.
func (s *sender) sendStart(kind protocol.Kind, payload []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isPaused = false
	s.queued = protocol.AppendFrame(s.queued, kind, payload)
	s.releaseHeldLocked()
	s.flushLocked()
}

// openInput sends the held input to a guest that starts without a frame.
func (s *sender) openInput() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isPaused = false
	s.submitInputLocked()
}

// sendPing overtakes held input.
func (s *sender) sendPing() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queued = protocol.AppendFrame(s.queued, protocol.KindPing, nil)
	s.flushLocked()
}

func (s *sender) setThrottle(fraction float64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if fraction != s.throttle {
		s.throttle = fraction
		s.queued = binary.LittleEndian.AppendUint64(protocol.AppendHeader(s.queued, protocol.KindThrottle, 8), math.Float64bits(fraction))
		s.flushLocked()
	}
}

func (s *sender) getBacklogLocked() int { return len(s.queued) + len(s.held) + s.writingBytes }

func (s *sender) submitInputLocked() {
	if s.isPaused {
		return
	}
	if s.throttle > 0 {
		phase := time.Duration(time.Now().UnixNano()) % throttlePeriod
		if stall := time.Duration(s.throttle*float64(throttlePeriod)) - phase; stall > 0 {
			if !s.isStalled {
				s.isStalled = true
				s.stallTimer.Reset(stall)
			}
			return
		}
	}
	s.releaseHeldLocked()
	s.flushLocked()
}

func (s *sender) releaseHeldLocked() {
	if len(s.queued) == 0 {
		s.queued, s.held = s.held, s.queued
	} else {
		s.queued, s.held = append(s.queued, s.held...), resetBuffer(s.held)
	}
}

func resetBuffer(buffer []byte) []byte {
	if cap(buffer) > maximumIdleCapacity {
		return nil
	}
	return buffer[:0]
}

func (s *sender) flushLocked() {
	if s.writingBytes > 0 || len(s.queued) == 0 {
		return
	}
	var count int
	// run repeats a write that fails here, and handles the error.
	_ = s.socket.Control(func(descriptor uintptr) { count, _ = poller.Send(descriptor, s.queued) })
	if count == len(s.queued) {
		s.queued = resetBuffer(s.queued)
		return
	}
	s.queued = s.queued[count:]
	workqueue.Notify(s.wakeup)
}

// run writes the backlog until ctx ends or the socket fails, which the receiver also notices.
func (s *sender) run(ctx context.Context) {
	defer s.stallTimer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.wakeup:
		case <-s.stallTimer.C:
			s.endStall()
		}
		for data := s.takeQueued(); len(data) > 0; data = s.takeQueued() {
			if err := s.writeData(ctx, data); err != nil {
				return
			}
		}
	}
}

func (s *sender) writeData(ctx context.Context, data []byte) (err error) {
	waitErr := s.socket.WriteWhenReady(ctx, func(descriptor uintptr) bool {
		for err = nil; err == nil && len(data) > 0; {
			var count int
			count, err = poller.Send(descriptor, data)
			data = data[count:]
		}
		return !errors.Is(err, syscall.EAGAIN)
	})
	return cmp.Or(waitErr, err)
}

func (s *sender) endStall() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isStalled = false; !s.isPaused {
		s.releaseHeldLocked()
	}
}

func (s *sender) takeQueued() []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	data := s.queued
	s.queued, s.writingBytes = nil, len(data)
	return data
}
