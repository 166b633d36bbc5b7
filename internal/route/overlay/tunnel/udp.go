package tunnel

import (
	"errors"
	"net/netip"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// socketBufferBytes absorbs a flushed hold queue or a scheduling delay of hundreds of ms.
const socketBufferBytes = 16 << 20

// udpSocket is not registered with the Go runtime's poller, whose thread would wake for each datagram that it receives or sends.
type udpSocket struct {
	fd   int
	file *os.File
	raw  syscall.RawConn
}

// messageHeader is struct mmsghdr.
type messageHeader struct {
	header unix.Msghdr
	length uint32
}

// transferDatagrams calls recvmmsg or sendmmsg without blocking. A raw system call does not wake the
// Go runtime's monitor thread.
func transferDatagrams(trap, fd uintptr, headers []messageHeader) (int, syscall.Errno) {
	for {
		count, _, errno := unix.RawSyscall6(trap, fd, uintptr(unsafe.Pointer(&headers[0])), uintptr(len(headers)), unix.MSG_DONTWAIT, 0, 0)
		if errno != unix.EINTR {
			return int(count), errno
		}
	}
}

// bindSocket calls configure, unless it is nil, before it binds the socket.
func bindSocket(address netip.AddrPort, configure func(fd int) error) (*udpSocket, error) {
	family, local := unix.AF_INET6, unix.Sockaddr(&unix.SockaddrInet6{Port: int(address.Port()), Addr: address.Addr().As16()})
	if ip := address.Addr().Unmap(); ip.Is4() {
		family, local = unix.AF_INET, &unix.SockaddrInet4{Port: int(address.Port()), Addr: ip.As4()}
	}
	fd, err := unix.Socket(family, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	enlargeBuffers(fd)
	if configure != nil {
		err = configure(fd)
	}
	if err == nil {
		err = unix.Bind(fd, local)
	}
	if err != nil {
		_ = unix.Close(fd)
		return nil, err
	}
	socket := &udpSocket{fd: fd, file: os.NewFile(uintptr(fd), "overlay socket")}
	socket.raw, _ = socket.file.SyscallConn() // It fails only for a nil file.
	return socket, nil
}

// bindQueues returns the sockets that it has bound, also with an error.
func bindQueues(address netip.AddrPort, count int, role Role) (queues []*udpSocket, err error) {
	enableReuse := func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) }
	for index := range count {
		queue, err := bindSocket(address, func(fd int) (err error) {
			// The first socket is bound without SO_REUSEPORT, so that it cannot join those of another process.
			if index > 0 {
				err = errors.Join(enableReuse(queues[0].fd), enableReuse(fd))
			}
			if role == RoleFence {
				return errors.Join(err, unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS_NEW, 1))
			}
			return errors.Join(err, unix.SetsockoptInt(fd, unix.SOL_UDP, unix.UDP_GRO, 1))
		})
		if err != nil {
			return queues, err
		}
		queues = append(queues, queue)
	}
	if count == 1 {
		return queues, nil
	}
	// The program sees the UDP payload and returns the index of a socket, in the order of binding.
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: 0},
		{Code: unix.BPF_ALU | unix.BPF_MOD | unix.BPF_K, K: uint32(count)},
		{Code: unix.BPF_RET | unix.BPF_A},
	}
	return queues, unix.SetsockoptSockFprog(queues[0].fd, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
}

// setFragmentation selects whether the kernel fragments or refuses a datagram that exceeds the path MTU which it knows.
func (s *udpSocket) setFragmentation(isAllowed bool) {
	mode := unix.IP_PMTUDISC_DO
	if isAllowed {
		mode = unix.IP_PMTUDISC_WANT
	}
	// The modes have the same values in both families. An IPv4 socket refuses the second option.
	_ = s.raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, mode)
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IPV6, unix.IPV6_MTU_DISCOVER, mode)
	})
}

// enlargeBuffers sets socketBufferBytes, or without CAP_NET_ADMIN as much of it as
// net.core.rmem_max and net.core.wmem_max allow.
func enlargeBuffers(fd int) {
	for _, options := range [][2]int{{unix.SO_RCVBUFFORCE, unix.SO_RCVBUF}, {unix.SO_SNDBUFFORCE, unix.SO_SNDBUF}} {
		if unix.SetsockoptInt(fd, unix.SOL_SOCKET, options[0], socketBufferBytes) != nil {
			_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, options[1], socketBufferBytes)
		}
	}
}
