package tunnel

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// sendBatchSize is the most datagrams in one message or one system call. It does not exceed the kernel's limit for segments.
	sendBatchSize = 64
	// maxSegmentedBytes is the largest UDP payload over IPv4.
	maxSegmentedBytes = 65507
	// sendPollTimeoutMS is how soon a writer that waits for buffer space notices Close.
	sendPollTimeoutMS = 100
)

// sendBatch passes datagrams for one address to the kernel. Consecutive ones of equal size pass as one message (UDP GSO).
// It does not allocate and is not safe for concurrent use.
type sendBatch struct {
	socket *udpSocket
	// waitsForSpace selects between blocking and dropping while the send buffer is full.
	waitsForSpace bool
	// data holds the datagrams, which end at the offsets in ends.
	data []byte
	ends []int

	// address is large enough for both address families.
	address      unix.RawSockaddrInet6
	messages     [sendBatchSize]outgoingMessage
	headers      [sendBatchSize]messageHeader
	messageCount int
	unsent       []messageHeader
	failureCount int
	// trySend is sendUnsent, bound once because a method value allocates.
	trySend func(fd uintptr)
}

// outgoingMessage is datagrams of segmentSize bytes. The last may be shorter.
type outgoingMessage struct {
	vector unix.Iovec
	// control and segmentSize form the UDP_SEGMENT control message.
	control     unix.Cmsghdr
	segmentSize uint16
}

func newSendBatch(socket *udpSocket, waitsForSpace bool) *sendBatch {
	b := &sendBatch{socket: socket, waitsForSpace: waitsForSpace}
	b.trySend = b.sendUnsent
	for i := range sendBatchSize {
		message, header := &b.messages[i], &b.headers[i].header
		message.control.Level, message.control.Type = unix.SOL_UDP, unix.UDP_SEGMENT
		message.control.SetLen(unix.CmsgLen(2))
		header.Name, header.Namelen = (*byte)(unsafe.Pointer(&b.address)), unix.SizeofSockaddrInet6
		header.Iov, header.Control = &message.vector, (*byte)(unsafe.Pointer(&message.control))
		header.SetIovlen(1)
	}
	return b
}

// sendDatagrams empties the batch, and returns the number of datagrams that it could not send.
func (b *sendBatch) sendDatagrams(to netip.AddrPort) (failureCount int) {
	if b.failureCount = 0; to.IsValid() {
		b.setAddress(to)
		start := 0
		for ends := range slices.Chunk(b.ends, sendBatchSize) {
			b.buildMessages(start, ends)
			start, b.unsent = ends[len(ends)-1], b.headers[:b.messageCount]
			for len(b.unsent) > 0 && b.socket.raw.Control(b.trySend) == nil { // Control fails only after Close.
			}
		}
	} else {
		b.failureCount = len(b.ends)
	}
	b.data, b.ends = b.data[:0], b.ends[:0]
	return b.failureCount
}

func (b *sendBatch) setAddress(to netip.AddrPort) {
	if address := to.Addr().Unmap(); address.Is4() {
		*(*unix.RawSockaddrInet4)(unsafe.Pointer(&b.address)) = unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: address.As4()}
	} else {
		b.address = unix.RawSockaddrInet6{Family: unix.AF_INET6, Addr: address.As16()}
	}
	// The port has the same offset in both families.
	binary.BigEndian.PutUint16((*[2]byte)(unsafe.Pointer(&b.address.Port))[:], to.Port())
}

func (b *sendBatch) buildMessages(start int, ends []int) {
	b.messageCount = 0
	var message *outgoingMessage // nil unless a datagram may follow in the last message
	for _, end := range ends {
		if size := end - start; message == nil || size > int(message.segmentSize) || int(message.vector.Len)+size > maxSegmentedBytes {
			message = &b.messages[b.messageCount]
			message.vector.Base, message.segmentSize = &b.data[start], uint16(size)
			message.vector.SetLen(size)
			b.headers[b.messageCount].header.SetControllen(0)
			b.messageCount++
		} else {
			message.vector.SetLen(int(message.vector.Len) + size)
			b.headers[b.messageCount-1].header.SetControllen(unix.CmsgLen(2))
			if size < int(message.segmentSize) {
				message = nil
			}
		}
		start = end
	}
}

// sendUnsent makes one attempt to send b.unsent, and removes what it has sent or dropped.
func (b *sendBatch) sendUnsent(fd uintptr) {
	count, errno := transferDatagrams(unix.SYS_SENDMMSG, fd, b.unsent)
	switch header := &b.unsent[0].header; {
	case errno == 0:
		b.unsent = b.unsent[count:]
	case errno == unix.EAGAIN && b.waitsForSpace:
		_, _ = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, sendPollTimeoutMS)
	default: // The error, such as EHOSTUNREACH, concerns only the first message.
		// The kernel refuses to segment a message whose datagrams it would have to fragment.
		message := &b.messages[b.messageCount-len(b.unsent)]
		data := unsafe.Slice(message.vector.Base, message.vector.Len)
		header.SetControllen(0)
		for datagram := range slices.Chunk(data, int(message.segmentSize)) {
			message.vector.Base = &datagram[0]
			message.vector.SetLen(len(datagram))
			if _, errno := transferDatagrams(unix.SYS_SENDMMSG, fd, b.unsent[:1]); errno != 0 {
				b.failureCount++
			}
		}
		b.unsent = b.unsent[1:]
	}
}
