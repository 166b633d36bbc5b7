package tunnel

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"evac/internal/base/ids"
	"evac/internal/network/linksched"
)

const (
	// sendBatchSize is the number of datagrams in one flush. It does not exceed the kernel's limit for
	// the segments of one message.
	sendBatchSize = 64
	// maxSegmentedBytes is the largest UDP payload over IPv4.
	maxSegmentedBytes = 65507
	// addressCacheDuration is how long a writer keeps the addresses of hosts.
	addressCacheDuration = 100 * time.Millisecond
	// sendPollTimeoutMS is how soon a writer that waits for buffer space notices Close.
	sendPollTimeoutMS = 100
)

// Writer packs records into datagrams and sends them in batches. Datagrams of equal size to one host
// pass the kernel as one message (UDP GSO). It does not allocate and is not safe for concurrent use.
type Writer struct {
	socket *Socket
	sender *sender
	// isFence directs the pending datagrams to fence sockets.
	isFence bool

	// destinations and plaintexts have an element for each pending datagram.
	destinations []ids.HostID
	plaintexts   [sendBatchSize][]byte

	addresses     map[ids.HostID]netip.AddrPort
	addressExpiry time.Time

	// sealed holds the data of the first messageCount messages, which headers describe.
	sealed       []byte
	messages     [sendBatchSize]outgoingMessage
	headers      [sendBatchSize]messageHeader
	messageCount int
	unsent       []messageHeader
	// trySend is sendUnsent, bound once because a method value allocates.
	trySend func(fd uintptr)
}

// outgoingMessage is datagrams of segmentSize bytes to one host. The last may be shorter.
type outgoingMessage struct {
	vector unix.Iovec
	// control and segmentSize form the UDP_SEGMENT control message.
	control     unix.Cmsghdr
	segmentSize uint16
	// address is large enough for both address families.
	address unix.RawSockaddrInet6
}

func newWriter(socket *Socket, sender *sender) *Writer {
	w := &Writer{
		socket: socket, sender: sender, destinations: make([]ids.HostID, 0, sendBatchSize),
		addresses: map[ids.HostID]netip.AddrPort{}, sealed: make([]byte, 0, sendBatchSize*maxDatagramSize),
	}
	w.trySend = w.sendUnsent
	storage := make([]byte, sendBatchSize*maxPlaintextSize)
	for i := range sendBatchSize {
		w.plaintexts[i] = storage[i*maxPlaintextSize:][:0:maxPlaintextSize]
		message, header := &w.messages[i], &w.headers[i].header
		message.control.Level, message.control.Type = unix.SOL_UDP, unix.UDP_SEGMENT
		message.control.SetLen(unix.CmsgLen(2))
		header.Name, header.Iov, header.Control = (*byte)(unsafe.Pointer(&message.address)), &message.vector, (*byte)(unsafe.Pointer(&message.control))
		header.SetIovlen(1)
	}
	return w
}

// NewWriter returns the writer that belongs to a queue of a gateway.
func (s *Socket) NewWriter(queueIndex int) *Writer { return newWriter(s, &s.senders[queueIndex]) }

// AcquireWriter returns a pooled writer of an agent for the channel of vm. The caller must call Release.
func (s *Socket) AcquireWriter(vm ids.VMID) *Writer {
	w := s.writers.Get().(*Writer)
	w.sender = &s.senders[GetChannel(vm)]
	return w
}

// SendFence sends record to both sockets of each gateway.
func (s *Socket) SendFence(gateways []ids.HostID, record Record) {
	w := s.AcquireWriter(record.VM)
	defer w.Release()
	for _, w.isFence = range [...]bool{true, false} {
		for _, gateway := range gateways {
			w.Append(gateway, record)
		}
		w.Flush()
	}
}

// Release flushes w and returns it to the pool.
func (w *Writer) Release() {
	w.Flush()
	w.socket.writers.Put(w)
}

// Append queues a copy of record, whose payload must not exceed driver.MTU. It may flush.
func (w *Writer) Append(to ids.HostID, record Record) {
	size := recordHeaderSize + len(record.Payload)
	if 1+size > maxPlaintextSize {
		w.socket.sendFailureCount.Add(1)
		return
	}
	index := len(w.destinations) - 1
	for index >= 0 && w.destinations[index] != to {
		index--
	}
	if index < 0 || len(w.plaintexts[index])+size > maxPlaintextSize {
		if len(w.destinations) == sendBatchSize {
			w.Flush()
		}
		index, w.destinations = len(w.destinations), append(w.destinations, to)
		w.plaintexts[index] = append(w.plaintexts[index][:0], formatVersion)
	}
	w.plaintexts[index] = appendRecord(w.plaintexts[index], record)
}

// Flush hands the queued records to the kernel. While the send buffer is full, an agent blocks and a
// gateway drops them.
func (w *Writer) Flush() {
	if len(w.destinations) == 0 {
		return
	}
	if now := time.Now(); now.After(w.addressExpiry) {
		clear(w.addresses)
		w.addressExpiry = now.Add(addressCacheDuration)
	}
	w.sealed, w.messageCount = w.sealed[:0], 0
	for index, to := range w.destinations {
		if !slices.Contains(w.destinations[:index], to) {
			w.sealDatagrams(to, index)
		}
	}
	w.destinations, w.unsent = w.destinations[:0], w.headers[:w.messageCount]
	for len(w.unsent) > 0 && w.sender.socket.raw.Control(w.trySend) == nil { // Control fails only after Close.
	}
}

func (w *Writer) resolveAddress(host ids.HostID) netip.AddrPort {
	address := w.addresses[host]
	if !address.IsValid() {
		member, _ := w.socket.config.Members.GetMember(host)
		address, w.addresses[host] = member.Address, member.Address
	}
	return address
}

// sealDatagrams adds messages for the pending datagrams to one host, from firstIndex on.
func (w *Writer) sealDatagrams(to ids.HostID, firstIndex int) {
	address, wireBytes := w.resolveAddress(to), 0
	var message *outgoingMessage // nil unless a datagram may follow in the last message
	for index := firstIndex; index < len(w.destinations); index++ {
		if w.destinations[index] != to {
			continue
		} else if !address.IsValid() {
			w.socket.sendFailureCount.Add(1)
			continue
		}
		start := len(w.sealed)
		w.sealed = w.sender.sealer.Seal(append(w.sealed, w.sender.channel), w.plaintexts[index], to)
		size := len(w.sealed) - start
		wireBytes += size + wireOverheadBytes
		if message == nil || size > int(message.segmentSize) || int(message.vector.Len)+size > maxSegmentedBytes {
			message = w.addMessage(address, w.sealed[start:])
			continue
		}
		message.vector.SetLen(int(message.vector.Len) + size)
		w.headers[w.messageCount-1].header.SetControllen(unix.CmsgLen(2))
		if size < int(message.segmentSize) {
			message = nil
		}
	}
	if scheduler := w.socket.config.Scheduler; scheduler != nil && wireBytes > 0 {
		scheduler.RecordSent(linksched.ClassGuestIO, to, wireBytes)
	}
}

func (w *Writer) addMessage(node netip.AddrPort, datagram []byte) *outgoingMessage {
	message, header := &w.messages[w.messageCount], &w.headers[w.messageCount].header
	w.messageCount++
	message.vector.Base, message.segmentSize = &datagram[0], uint16(len(datagram))
	message.vector.SetLen(len(datagram))
	header.SetControllen(0)
	if address := node.Addr().Unmap(); address.Is4() {
		*(*unix.RawSockaddrInet4)(unsafe.Pointer(&message.address)) = unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: address.As4()}
		header.Namelen = unix.SizeofSockaddrInet4
	} else {
		message.address = unix.RawSockaddrInet6{Family: unix.AF_INET6, Addr: address.As16()}
		header.Namelen = unix.SizeofSockaddrInet6
	}
	// The port has the same offset in both families.
	binary.BigEndian.PutUint16((*[2]byte)(unsafe.Pointer(&message.address.Port))[:], node.Port()+getPortOffset(w.isFence))
	return message
}

// sendUnsent makes one attempt to send w.unsent, and removes what it has sent or dropped.
func (w *Writer) sendUnsent(fd uintptr) {
	count, errno := transferDatagrams(unix.SYS_SENDMMSG, fd, w.unsent)
	switch header := &w.unsent[0].header; {
	case errno == 0:
		w.unsent = w.unsent[count:]
	case errno == unix.EAGAIN && w.socket.config.Role == RoleAgent:
		_, _ = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, sendPollTimeoutMS)
	default: // The error, such as EHOSTUNREACH, concerns only the first message.
		// The kernel refuses to segment a message whose datagrams it would have to fragment.
		message := &w.messages[w.messageCount-len(w.unsent)]
		data := unsafe.Slice(message.vector.Base, message.vector.Len)
		header.SetControllen(0)
		for datagram := range slices.Chunk(data, int(message.segmentSize)) {
			message.vector.Base = &datagram[0]
			message.vector.SetLen(len(datagram))
			if _, errno := transferDatagrams(unix.SYS_SENDMMSG, fd, w.unsent[:1]); errno != 0 {
				w.socket.sendFailureCount.Add(1)
			}
		}
		w.unsent = w.unsent[1:]
	}
}
