package tunnel

import (
	"encoding/binary"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"

	"evac/internal/base/ids"
	"evac/internal/network/linksched"
)

// Writer packs records into datagrams and sends them in batches. It does not allocate and is not
// safe for concurrent use.
type Writer struct {
	socket       *Socket
	pending      [batchSize]pendingDatagram
	pendingCount int
	// isFence directs the pending datagrams to fence sockets.
	isFence bool

	batch datagramBatch
	// addresses is large enough for both address families.
	addresses [batchSize]unix.RawSockaddrInet6
	unsent    []messageHeader
	// These are sendUnsent, bound once because a method value allocates.
	trySend   func(fd uintptr)
	awaitSend func(fd uintptr) bool
}

type pendingDatagram struct {
	to        ids.HostID
	length    int
	plaintext [maxPlaintextSize]byte
}

// NewWriter returns a writer for long-term use.
func (s *Socket) NewWriter() *Writer {
	w := &Writer{socket: s}
	w.batch.initialize()
	w.awaitSend = w.sendUnsent
	w.trySend = func(fd uintptr) { w.sendUnsent(fd) }
	return w
}

// AcquireWriter returns a pooled writer. The caller must call Release.
func (s *Socket) AcquireWriter() *Writer { return s.writers.Get().(*Writer) }

// SendFence sends record to both sockets of each gateway.
func (s *Socket) SendFence(gateways []ids.HostID, record Record) {
	w := s.AcquireWriter()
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
	var target *pendingDatagram
	for i := w.pendingCount - 1; i >= 0 && target == nil; i-- {
		if w.pending[i].to == to {
			target = &w.pending[i]
		}
	}
	if target == nil || target.length+recordHeaderSize+len(record.Payload) > maxPlaintextSize {
		if w.pendingCount == batchSize {
			w.Flush()
		}
		target = &w.pending[w.pendingCount]
		w.pendingCount++
		target.to, target.length, target.plaintext[0] = to, 1, formatVersion
	}
	if length := len(appendRecord(target.plaintext[:target.length], record)); length <= maxPlaintextSize {
		target.length = length
	} else {
		w.socket.sendFailureCount.Add(1)
	}
}

// Flush hands the queued records to the kernel. It blocks only while the send buffer is full.
func (w *Writer) Flush() {
	s, count := w.socket, 0
	for i := range w.pendingCount {
		pending := &w.pending[i]
		member, ok := s.config.Members.GetMember(pending.to)
		if !ok || !member.Address.IsValid() {
			s.sendFailureCount.Add(1)
			continue
		}
		sealed := s.sealer.Seal(w.batch.buffers[count][:0], pending.plaintext[:pending.length], pending.to)
		w.batch.vectors[count].Base = &sealed[0]
		w.batch.vectors[count].SetLen(len(sealed))
		w.setDestination(count, member.Address)
		count++
		if s.config.Scheduler != nil {
			s.config.Scheduler.RecordSent(linksched.ClassGuestIO, pending.to, len(sealed)+wireOverheadBytes)
		}
	}
	w.pendingCount = 0
	if count == 0 {
		return
	}
	w.unsent = w.batch.headers[:count]
	// Control, unlike Write, does not serialize the writers of one socket. Both fail only after Close.
	if s.raw.Control(w.trySend) == nil && len(w.unsent) > 0 {
		_ = s.raw.Write(w.awaitSend)
	}
}

// sendUnsent returns false if the send buffer is full.
func (w *Writer) sendUnsent(fd uintptr) bool {
	for len(w.unsent) > 0 {
		count, errno := transferDatagrams(unix.SYS_SENDMMSG, fd, w.unsent)
		if errno == unix.EAGAIN {
			return false
		} else if errno != 0 {
			// The error, such as EHOSTUNREACH, concerns only the first datagram.
			w.socket.sendFailureCount.Add(1)
			count = 1
		}
		w.unsent = w.unsent[count:]
	}
	return true
}

func (w *Writer) setDestination(index int, node netip.AddrPort) {
	storage, header := &w.addresses[index], &w.batch.headers[index].header
	header.Name = (*byte)(unsafe.Pointer(storage))
	if address := node.Addr().Unmap(); address.Is4() {
		*(*unix.RawSockaddrInet4)(unsafe.Pointer(storage)) = unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: address.As4()}
		header.Namelen = unix.SizeofSockaddrInet4
	} else {
		*storage = unix.RawSockaddrInet6{Family: unix.AF_INET6, Addr: address.As16()}
		header.Namelen = unix.SizeofSockaddrInet6
	}
	// The port has the same offset in both families.
	binary.BigEndian.PutUint16((*[2]byte)(unsafe.Pointer(&storage.Port))[:], node.Port()+getPortOffset(w.isFence))
}
