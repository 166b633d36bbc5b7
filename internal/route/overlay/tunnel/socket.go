package tunnel

import (
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"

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
	// RoleAgent sends each VM's records on the VM's channel, and waits while a send buffer is full.
	RoleAgent Role = iota
	// RoleGateway sends all records on one channel and never waits. Its owner polls the queues.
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
}

// Socket is a node's overlay port. The kernel puts a datagram into the queue whose index is its
// channel modulo the number of queues.
type Socket struct {
	config Config
	queues []*udpSocket
	// senders has an element for each channel of an agent, or for each queue of a gateway.
	senders []sender
	opener  *datagram.Opener
	writers sync.Pool

	invalidDatagramCount, sendFailureCount atomic.Int64
}

// sender has sessions of its own, so a backlog in one queue of a receiver cannot fall behind the
// replay window that another queue advances.
type sender struct {
	socket  *udpSocket
	sealer  *datagram.Sealer
	channel byte
}

// GetChannel returns the channel on which agents send the records of vm.
func GetChannel(vm ids.VMID) int { return int(vm % ChannelCount) }

func getPortOffset(isFence bool) uint16 {
	if isFence {
		return FencePortOffset
	}
	return PortOffset
}

// Listen binds the overlay port.
func Listen(config Config) (*Socket, error) {
	s := &Socket{config: config, opener: datagram.NewOpener(config.Authority.GetKeyring("overlay"), config.Host)}
	s.writers.New = func() any { return newWriter(s, nil) }
	address := netip.AddrPortFrom(config.Address.Addr(), config.Address.Port()+getPortOffset(config.Role == RoleFence))
	var err error
	if s.queues, err = bindQueues(address, max(config.QueueCount, 1), config.Role); err == nil {
		err = s.createSenders()
	}
	if err != nil {
		_ = s.Close()
		return nil, fmt.Errorf("bind overlay socket %s: %w", address, err)
	}
	return s, nil
}

func (s *Socket) createSenders() error {
	addSender := func(socket *udpSocket, channel int) {
		s.senders = append(s.senders, sender{socket, datagram.NewSealer(s.config.Authority.GetKeyring("overlay"), s.config.Host), byte(channel)})
	}
	switch s.config.Role {
	case RoleGateway:
		for _, queue := range s.queues {
			addSender(queue, int(s.config.Host%ChannelCount))
		}
	case RoleAgent:
		// Each channel has a source port. Otherwise the receiver's GRO would merge datagrams of several
		// channels and steer them by the first, and its network card would use one processor for all.
		for channel := range ChannelCount {
			socket, err := bindSocket(netip.AddrPortFrom(s.config.Address.Addr(), 0), 0, nil)
			if err != nil {
				return err
			}
			addSender(socket, channel)
		}
	}
	return nil
}

// Close makes Receive return.
func (s *Socket) Close() (err error) {
	for _, queue := range s.queues {
		err = errors.Join(err, queue.file.Close())
	}
	if s.config.Role == RoleAgent {
		for _, sender := range s.senders {
			err = errors.Join(err, sender.socket.file.Close())
		}
	}
	return err
}

// GetInvalidDatagramCount returns the number of datagrams that were malformed, replayed or not authentic.
func (s *Socket) GetInvalidDatagramCount() int64 { return s.invalidDatagramCount.Load() }

// GetSendFailureCount returns the number of datagrams that had no address or that the kernel refused.
func (s *Socket) GetSendFailureCount() int64 { return s.sendFailureCount.Load() }
