package tunnel

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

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
	// socketBufferBytes absorbs a flushed hold queue or a scheduling delay of hundreds of ms.
	socketBufferBytes = 16 << 20
	// batchSize is the number of datagrams in one recvmmsg or sendmmsg call.
	batchSize = 32
	// wireOverheadBytes is the size of the Ethernet, IPv4 and UDP headers.
	wireOverheadBytes = 42
	// controlBufferBytes holds one timestamp.
	controlBufferBytes = unix.SizeofCmsghdr + 16
)

// Config configures Listen.
type Config struct {
	Host ids.HostID
	// Address is the node address, without PortOffset.
	Address   netip.AddrPort
	Authority *pki.Authority
	Members   membership.Directory
	// Scheduler, if not nil, counts all traffic as linksched.ClassGuestIO.
	Scheduler *linksched.Scheduler
	// IsFenceSocket selects FencePortOffset and enables Message.ArrivalTime.
	IsFenceSocket bool
}

// Socket is a node's overlay socket.
type Socket struct {
	config     Config
	connection *net.UDPConn
	raw        syscall.RawConn
	sealer     *datagram.Sealer
	opener     *datagram.Opener
	writers    sync.Pool

	invalidDatagramCount, sendFailureCount atomic.Int64
}

// messageHeader is struct mmsghdr.
type messageHeader struct {
	header unix.Msghdr
	length uint32
}

// datagramBatch is the memory of one recvmmsg or sendmmsg call.
type datagramBatch struct {
	headers [batchSize]messageHeader
	vectors [batchSize]unix.Iovec
	buffers [batchSize][maxDatagramSize]byte
}

func (b *datagramBatch) initialize() {
	for i := range batchSize {
		b.vectors[i].Base = &b.buffers[i][0]
		b.vectors[i].SetLen(maxDatagramSize)
		b.headers[i].header.Iov = &b.vectors[i]
		b.headers[i].header.SetIovlen(1)
	}
}

// transferDatagrams calls recvmmsg or sendmmsg on a non-blocking socket. A raw system call does
// not wake the Go runtime's monitor thread.
func transferDatagrams(trap, fd uintptr, headers []messageHeader) (int, syscall.Errno) {
	for {
		count, _, errno := unix.RawSyscall6(trap, fd, uintptr(unsafe.Pointer(&headers[0])), uintptr(len(headers)), 0, 0, 0)
		if errno != unix.EINTR {
			return int(count), errno
		}
	}
}

func getPortOffset(isFence bool) uint16 {
	if isFence {
		return FencePortOffset
	}
	return PortOffset
}

// Listen binds the overlay port.
func Listen(config Config) (*Socket, error) {
	address := netip.AddrPortFrom(config.Address.Addr(), config.Address.Port()+getPortOffset(config.IsFenceSocket))
	connection, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	if err != nil {
		return nil, fmt.Errorf("bind overlay socket: %w", err)
	}
	raw, err := connection.SyscallConn()
	if err == nil {
		err = raw.Control(enlargeBuffers)
	}
	if err == nil && config.IsFenceSocket {
		err = enableTimestamps(raw)
	}
	if err != nil {
		_ = connection.Close()
		return nil, fmt.Errorf("configure overlay socket %s: %w", address, err)
	}
	keys := config.Authority.GetKeyring("overlay")
	s := &Socket{
		config:     config,
		connection: connection,
		raw:        raw,
		sealer:     datagram.NewSealer(keys, config.Host),
		opener:     datagram.NewOpener(keys, config.Host),
	}
	s.writers.New = func() any { return s.NewWriter() }
	return s, nil
}

// enlargeBuffers sets socketBufferBytes, or without CAP_NET_ADMIN as much of it as
// net.core.rmem_max and net.core.wmem_max allow.
func enlargeBuffers(fd uintptr) {
	for _, options := range [][2]int{{unix.SO_RCVBUFFORCE, unix.SO_RCVBUF}, {unix.SO_SNDBUFFORCE, unix.SO_SNDBUF}} {
		if unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, options[0], socketBufferBytes) != nil {
			_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, options[1], socketBufferBytes)
		}
	}
}

func enableTimestamps(raw syscall.RawConn) error {
	var optionErr error
	err := raw.Control(func(fd uintptr) { optionErr = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS_NEW, 1) })
	return errors.Join(err, optionErr)
}

// Close makes Receive return.
func (s *Socket) Close() error { return s.connection.Close() }

// GetInvalidDatagramCount returns the number of datagrams that were malformed, replayed or not authentic.
func (s *Socket) GetInvalidDatagramCount() int64 { return s.invalidDatagramCount.Load() }

// GetSendFailureCount returns the number of datagrams that had no address or that the kernel refused.
func (s *Socket) GetSendFailureCount() int64 { return s.sendFailureCount.Load() }
