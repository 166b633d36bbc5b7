package tunnel

import (
	"errors"
	"fmt"
	"net/netip"
	"sync/atomic"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
	"evac/internal/network/datagram"
	"evac/internal/network/linksched"
	"evac/internal/network/pki"
)

const (
	// PortOffset is the distance from a node's port to its overlay port.
	PortOffset = 2
	// FencePortOffset is the distance from a gateway's port to that of its fence socket.
	FencePortOffset = 3
	// ChannelCount is the number of channels, and so the most queues that can receive traffic.
	ChannelCount = 16
	// wireOverheadBytes is the size of the Ethernet, IPv4 and UDP headers.
	wireOverheadBytes = 42
)

// Role is the purpose of a Socket.
type Role uint8

const (
	// RoleAgent waits while a send buffer is full.
	RoleAgent Role = iota
	// RoleGateway never waits.
	RoleGateway
	// RoleFence selects FencePortOffset, enables Message.ArrivalTime and does not send.
	RoleFence
)

// Config configures Listen.
type Config struct {
	Role Role
	Host ids.HostID
	// Address is the node address, without PortOffset.
	Address   netip.AddrPort
	Authority *pki.Authority
	Members   membership.Directory
	// Scheduler, if not nil, counts all traffic as linksched.ClassGuestIO.
	Scheduler *linksched.Scheduler
	// QueueCount is the number of receive queues, at most ChannelCount. Zero means one.
	QueueCount int
	Packing    Packing
}

// Socket is a node's overlay port. The kernel puts a datagram into the receive queue whose index is its
// channel modulo the number of queues. The owner polls the descriptors of each queue's Receiver and Writer.
type Socket struct {
	config Config
	// sockets, writers and receiveTimers have an element for each receive queue.
	sockets       []*udpSocket
	writers       []*Writer
	receiveTimers []*timer
	sealer        *datagram.Sealer
	opener        *datagram.Opener
	queues        queueTable
	intervals     intervalController

	invalidDatagramCount, sendFailureCount atomic.Int64
}

// GetChannel returns the channel on which host sends.
func GetChannel(host ids.HostID) int { return int(host % ChannelCount) }

// Listen binds the overlay port.
func Listen(config Config) (*Socket, error) {
	keys := config.Authority.GetKeyring("overlay")
	s := &Socket{config: config, sealer: datagram.NewSealer(keys, config.Host), opener: datagram.NewOpener(keys, config.Host)}
	s.intervals.packing = config.Packing
	address := netip.AddrPortFrom(config.Address.Addr(), config.Address.Port()+PortOffset)
	if config.Role == RoleFence {
		address = netip.AddrPortFrom(config.Address.Addr(), config.Address.Port()+FencePortOffset)
	}
	var err error
	if s.sockets, err = bindQueues(address, max(config.QueueCount, 1), config.Role); err == nil {
		err = s.createWritersAndTimers()
	}
	if err != nil {
		_ = s.Close()
		return nil, fmt.Errorf("bind overlay socket %s: %w", address, err)
	}
	return s, nil
}

func (s *Socket) createWritersAndTimers() error {
	for _, socket := range s.sockets {
		timer, err := newTimer()
		if err != nil {
			return fmt.Errorf("create a timer: %w", err)
		}
		s.writers = append(s.writers, &Writer{socket: s, timer: timer, peers: map[ids.HostID]*writerPeer{}, batch: newSendBatch(socket, s.config.Role == RoleAgent)})
		if timer, err = newTimer(); err != nil {
			return fmt.Errorf("create a timer: %w", err)
		}
		s.receiveTimers = append(s.receiveTimers, timer)
	}
	return nil
}

// GetWriter returns the writer that belongs to a receive queue.
func (s *Socket) GetWriter(queueIndex int) *Writer { return s.writers[queueIndex] }

// resolveAddress returns the zero value for an unknown host.
func (s *Socket) resolveAddress(host ids.HostID, portOffset uint16) netip.AddrPort {
	member, _ := s.config.Members.GetMember(host)
	return netip.AddrPortFrom(member.Address.Addr(), member.Address.Port()+portOffset)
}

// Close discards the queued records. Receivers and writers then do nothing.
func (s *Socket) Close() (err error) {
	for _, socket := range s.sockets {
		err = errors.Join(err, socket.file.Close())
	}
	for _, writer := range s.writers {
		err = errors.Join(err, writer.timer.file.Close())
	}
	for _, timer := range s.receiveTimers {
		err = errors.Join(err, timer.file.Close())
	}
	return err
}

// GetInvalidDatagramCount returns the number of datagrams that were malformed, replayed or not authentic.
func (s *Socket) GetInvalidDatagramCount() int64 { return s.invalidDatagramCount.Load() }

// GetSendFailureCount returns the number of datagrams that had no address or that the kernel refused.
func (s *Socket) GetSendFailureCount() int64 { return s.sendFailureCount.Load() }

// GetDatagramCount returns the number of datagrams that were sent or received.
func (s *Socket) GetDatagramCount() int64 {
	return s.intervals.sentCount.Load() + s.intervals.receivedCount.Load()
}

// GetInterval returns the current packing interval.
func (s *Socket) GetInterval() time.Duration { return s.intervals.updateInterval(readClock()) }
