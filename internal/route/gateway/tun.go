package gateway

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"

	"evac/internal/vm/driver"
)

const (
	tunControlPath = "/dev/net/tun"
	// tunQueueLength, in packets, is divided among the queues. It covers a scheduling delay of 600 ms
	// at 50,000 packets/s of many flows. The kernel rejects 32,768.
	tunQueueLength = 30000
	tunBatchSize   = 256
)

// tunDevice is a multi-queue TUN device without offloads. Every packet is written by its own system
// call, right after its own lease check.
type tunDevice []*tunQueue

type tunQueue struct {
	fd   int
	name string
	// The next fields are valid if hasExpiryFilter is set. dropCount is the last value read at index of the map dropCountsFD.
	hasExpiryFilter bool
	index           uint32
	dropCountsFD    int
	dropCount       uint64
	clock           clockSample
	// output is the buffer of writePacketBefore.
	output [driver.MTU + trailerSize]byte
	// buffers and packets belong to the caller of readPackets. The extra byte distinguishes an oversized
	// packet from a full one.
	buffers [tunBatchSize][driver.MTU + 1]byte
	packets [tunBatchSize][]byte
}

// createTUN creates the device. Closing it removes the device and its routes.
func createTUN(name string, queueCount int) (device tunDevice, err error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, fmt.Errorf("TUN name %q: %w", name, err)
	}
	for index := range queueCount {
		flags := uint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_MULTI_QUEUE)
		if index == 0 {
			flags |= unix.IFF_TUN_EXCL // Otherwise the queues would join the device of another gateway.
		}
		request.SetUint16(flags)
		queue, err := openQueue(request)
		if err != nil {
			device.close()
			return nil, err
		}
		device = append(device, queue)
	}
	return device, nil
}

func openQueue(request *unix.Ifreq) (*tunQueue, error) {
	fd, err := unix.Open(tunControlPath, unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, fmt.Errorf("open %s (a gateway needs access to it and CAP_NET_ADMIN): %w", tunControlPath, err)
	}
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		_ = unix.Close(fd)
		return nil, fmt.Errorf("create TUN %s (it must not exist, and a gateway needs CAP_NET_ADMIN): %w", request.Name(), err)
	}
	return &tunQueue{fd: fd, name: request.Name()}, nil
}

// readPackets returns up to tunBatchSize packets without waiting. They are valid until the next call.
func (q *tunQueue) readPackets() ([][]byte, error) {
	for index := range q.buffers {
		buffer := &q.buffers[index]
		length, _, errno := unix.RawSyscall(unix.SYS_READ, uintptr(q.fd), uintptr(unsafe.Pointer(buffer)), uintptr(len(buffer)))
		if errno == unix.EAGAIN || errno == unix.EINTR {
			return q.packets[:index], nil
		} else if errno != 0 {
			return nil, fmt.Errorf("read TUN %s: %w", q.name, errno)
		}
		q.packets[index] = buffer[:length]
	}
	return q.packets[:], nil
}

// writePacket never blocks. It bypasses the Go scheduler, so that nothing can delay it
// after the caller's lease check. It must not be called during or after close.
func (q *tunQueue) writePacket(packet []byte) bool {
	_, _, errno := unix.RawSyscall(unix.SYS_WRITE, uintptr(q.fd), uintptr(unsafe.Pointer(&packet[0])), uintptr(len(packet)))
	return errno == 0
}

func (d tunDevice) close() {
	for _, queue := range d {
		_ = unix.Close(queue.fd)
	}
}
