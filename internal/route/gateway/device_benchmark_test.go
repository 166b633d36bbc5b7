package gateway

import (
	"encoding/binary"
	"fmt"
	"net"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"evac/internal/vm/driver"
	"evac/internal/vm/guest/tcp"
)

const (
	deviceBatchSize = 32
	ringFrameSize   = 2048
	tcpHeadersSize  = 40
)

func (c *testCluster) runIP(commands ...string) {
	command := exec.Command("ip", "-batch", "-")
	command.Stdin = strings.NewReader(strings.Join(commands, "\n"))
	if output, err := command.CombinedOutput(); err != nil {
		c.Fatalf("%v: %s", err, output)
	}
}

func buildSegment(size int) []byte {
	packet := append(buildPacket(getVMAddress(1), getVMAddress(2), 0), make([]byte, size-28)...)
	binary.BigEndian.PutUint16(packet[2:], uint16(size))
	packet[8], packet[9], packet[32] = 64, unix.IPPROTO_TCP, 5<<4
	binary.BigEndian.PutUint16(packet[10:], tcp.ComputeChecksum(packet[:20], 0))
	return packet
}

// openTUNPath returns a function that passes deviceBatchSize packets from one TUN device to another.
func (c *testCluster) openTUNPath(size int, hasOffloads bool) func() {
	var fds []int
	for _, name := range []string{"input", "output"} {
		request, _ := unix.NewIfreq(name)
		request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
		queue, err := openQueue(request)
		c.requireSuccess(err)
		c.Cleanup(tunDevice{queue}.close)
		c.requireSuccess(unix.IoctlSetInt(queue.fd, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4))
		fds = append(fds, queue.fd)
	}
	c.runIP("link set input up", "link set output up", "route add 10.200.0.0/16 dev output")
	packet, callCount, buffer := append(make([]byte, 10), buildSegment(size)...), deviceBatchSize, make([]byte, 1<<16)
	if payloadSize := size - tcpHeadersSize; hasOffloads {
		header := []byte{unix.VIRTIO_NET_HDR_F_NEEDS_CSUM, unix.VIRTIO_NET_HDR_GSO_TCPV4, tcpHeadersSize, 0, byte(payloadSize), byte(payloadSize >> 8), 20, 0, 16, 0}
		packet, callCount = append(header, buildSegment(tcpHeadersSize+deviceBatchSize*payloadSize)...), 1
	}
	return func() {
		for range callCount {
			_, _ = unix.Write(fds[0], packet)
		}
		for range callCount {
			if length, err := unix.Read(fds[1], buffer); length != len(packet) {
				c.Fatalf("read %d bytes with error %v, expected %d", length, err, len(packet))
			}
		}
	}
}

func (c *testCluster) openRing(name string, option int) (fd int, ring []byte) {
	const networkOrderIP = unix.ETH_P_IP >> 8
	device, err := net.InterfaceByName(name)
	c.requireSuccess(err)
	fd, err = unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, 0)
	c.requireSuccess(err)
	c.requireSuccess(unix.SetsockoptInt(fd, unix.SOL_PACKET, unix.PACKET_VERSION, unix.TPACKET_V2))
	c.requireSuccess(unix.SetsockoptTpacketReq(fd, unix.SOL_PACKET, option, &unix.TpacketReq{
		Block_size: deviceBatchSize * ringFrameSize, Block_nr: 1, Frame_size: ringFrameSize, Frame_nr: deviceBatchSize,
	}))
	c.requireSuccess(unix.Bind(fd, &unix.SockaddrLinklayer{Protocol: networkOrderIP, Ifindex: device.Index}))
	ring, err = unix.Mmap(fd, 0, deviceBatchSize*ringFrameSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	c.requireSuccess(err)
	c.Cleanup(func() { _, _ = unix.Munmap(ring), unix.Close(fd) })
	return fd, ring
}

// openRingPath is openTUNPath with a transmit ring and a receive ring on two veth pairs.
func (c *testCluster) openRingPath(size int) func() {
	c.runIP("link add input up address 02:00:00:00:00:01 type veth peer name sender", "link add output up type veth peer name receiver", "link set sender up", "link set receiver up",
		"route add 10.200.0.0/16 dev output", "neighbor add "+getVMAddress(2).String()+" lladdr 02:00:00:00:00:02 dev output")
	c.Cleanup(func() { c.runIP("link delete input", "link delete output") })
	fd, transmitRing := c.openRing("sender", unix.PACKET_TX_RING)
	_, receiveRing := c.openRing("receiver", unix.PACKET_RX_RING)
	packet := append([]byte{2, 0, 0, 0, 0, 1, 2, 0, 0, 0, 0, 3, 8, 0}, buildSegment(size)...)
	return func() {
		for frame := range slices.Chunk(transmitRing, ringFrameSize) {
			header := (*unix.Tpacket2Hdr)(unsafe.Pointer(&frame[0]))
			header.Len, header.Status = uint32(copy(frame[unix.SizeofTpacket2Hdr:], packet)), unix.TP_STATUS_SEND_REQUEST
		}
		_, _ = unix.Write(fd, nil)
		for frame := range slices.Chunk(receiveRing, ringFrameSize) {
			header := (*unix.Tpacket2Hdr)(unsafe.Pointer(&frame[0]))
			if header.Status&unix.TP_STATUS_USER == 0 || int(header.Len) != len(packet) {
				c.Fatalf("frame has header %+v, expected %d bytes", header, len(packet))
			}
			header.Status = unix.TP_STATUS_KERNEL
		}
	}
}

// BenchmarkDevice compares the ways to pass a packet into the kernel's forwarding path and to take one out of it.
// The gateway uses "tun": see journal/packets/overlay-data-path.md.
func BenchmarkDevice(b *testing.B) {
	for _, size := range []int{64, driver.MTU} {
		for _, path := range []string{"tun", "tun-offloads", "rings"} {
			b.Run(fmt.Sprintf("%s/bytes=%d", path, size), func(b *testing.B) {
				c := startCluster(b)
				c.requireSuccess(exec.Command("sysctl", "net.ipv4.ip_forward=1", "net.ipv6.conf.default.disable_ipv6=1").Run())
				var passBatch func()
				if path == "rings" {
					passBatch = c.openRingPath(size)
				} else {
					passBatch = c.openTUNPath(size, path == "tun-offloads")
				}
				for b.Loop() {
					passBatch()
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*deviceBatchSize), "ns/packet")
			})
		}
	}
}
