package load

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"evac/internal/testing/drill/history"
	"evac/internal/testing/drill/testbed"
)

// The kernel hands over a block of the ring when it is full or captureBlockTimeout old, so the ring
// holds up to 6 s of packets and costs one wakeup per block.
const (
	captureBlockBytes   = 256 << 10
	captureBlockCount   = 128
	captureBlockTimeout = 50 * time.Millisecond
	// captureSnapBytes covers an IPv4 header with options and the TCP source port.
	captureSnapBytes = 64
)

type flowKey struct {
	source         netip.AddrPort
	identification uint16
}

// packetCapture reads the headers of all IPv4 packets that arrive in the worker's network
// namespace from a TPACKET_V3 ring.
type packetCapture struct {
	socket     int
	ring       []byte
	stop, done chan struct{}
	// These belong to readPackets until done is closed.
	flows        map[flowKey]*history.PacketFlow
	droppedCount int64
	err          error
}

// openCapture ignores the packets that arrive on ignoredInterface, unless that is empty.
func openCapture(ignoredInterface string) (*packetCapture, error) {
	ignoredIndex := 0
	if ignoredInterface != "" {
		device, err := net.InterfaceByName(ignoredInterface)
		if err != nil {
			return nil, fmt.Errorf("find the interface %s for the capture: %w", ignoredInterface, err)
		}
		ignoredIndex = device.Index
	}
	socket, err := unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open a packet socket, which needs CAP_NET_RAW: %w", err)
	}
	c := &packetCapture{socket: socket, stop: make(chan struct{}), done: make(chan struct{}), flows: map[flowKey]*history.PacketFlow{}}
	if err := c.configureSocket(ignoredIndex); err != nil {
		return nil, errors.Join(fmt.Errorf("configure the packet socket: %w", err), unix.Close(socket))
	}
	return c, nil
}

func (c *packetCapture) configureSocket(ignoredInterfaceIndex int) (err error) {
	const frameBytes = 256
	// interfaceIndexOffset is SKF_AD_OFF + SKF_AD_IFINDEX.
	const interfaceIndexOffset = 0xfffff000 + 8
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: interfaceIndexOffset},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: uint32(ignoredInterfaceIndex), Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: captureSnapBytes},
		{Code: unix.BPF_RET | unix.BPF_K, K: 0},
	}
	networkOrderProtocol := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, unix.ETH_P_IP))
	if err := errors.Join(
		unix.SetsockoptSockFprog(c.socket, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}),
		unix.SetsockoptInt(c.socket, unix.SOL_PACKET, unix.PACKET_VERSION, unix.TPACKET_V3),
		unix.SetsockoptTpacketReq3(c.socket, unix.SOL_PACKET, unix.PACKET_RX_RING, &unix.TpacketReq3{
			Block_size: captureBlockBytes, Block_nr: captureBlockCount, Retire_blk_tov: uint32(captureBlockTimeout.Milliseconds()),
			Frame_size: frameBytes, Frame_nr: captureBlockBytes / frameBytes * captureBlockCount,
		}),
		unix.Bind(c.socket, &unix.SockaddrLinklayer{Protocol: networkOrderProtocol}),
	); err != nil {
		return err
	}
	c.ring, err = unix.Mmap(c.socket, 0, captureBlockBytes*captureBlockCount, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	return err
}

// readPackets consumes the ring until finishCapture is called or ctx ends, and closes the socket.
func (c *packetCapture) readPackets(ctx context.Context) {
	defer close(c.done)
	ticker := time.NewTicker(captureBlockTimeout)
	defer ticker.Stop()
	blockIndex := 0
	for running := true; running; {
		select {
		case <-ctx.Done():
			running = false
		case <-c.stop:
			running = false
			time.Sleep(3 * captureBlockTimeout) // The kernel hands over the last block.
		case <-ticker.C:
		}
		for c.consumeBlock(c.ring[blockIndex*captureBlockBytes:][:captureBlockBytes]) {
			blockIndex = (blockIndex + 1) % captureBlockCount
		}
	}
	statistics, err := unix.GetsockoptTpacketStatsV3(c.socket, unix.SOL_PACKET, unix.PACKET_STATISTICS)
	if err == nil {
		c.droppedCount = int64(statistics.Drops)
	}
	c.err = errors.Join(err, unix.Munmap(c.ring), unix.Close(c.socket))
}

// consumeBlock returns false if the kernel still owns the block.
func (c *packetCapture) consumeBlock(block []byte) bool {
	header := (*unix.TpacketHdrV1)(unsafe.Pointer(&block[unsafe.Offsetof(unix.TpacketBlockDesc{}.Hdr)]))
	if atomic.LoadUint32(&header.Block_status)&unix.TP_STATUS_USER == 0 {
		return false
	}
	// The kernel stamps packets with the wall clock.
	now := time.Now()
	wallClockOrigin := history.ConvertTime(now).Add(-time.Duration(now.UnixNano()))
	offset := header.Offset_to_first_pkt
	for range header.Num_pkts {
		frame := (*unix.Tpacket3Hdr)(unsafe.Pointer(&block[offset]))
		arrival := wallClockOrigin.Add(time.Duration(frame.Sec)*time.Second + time.Duration(frame.Nsec))
		c.recordPacket(block[offset+uint32(frame.Net):][:frame.Snaplen], arrival)
		offset += frame.Next_offset
	}
	atomic.StoreUint32(&header.Block_status, unix.TP_STATUS_KERNEL)
	return true
}

// parseServicePacket returns false unless packet is a TCP segment from ServicePort or from a public address.
func parseServicePacket(packet []byte) (flowKey, bool) {
	if len(packet) < 20 || packet[0]>>4 != 4 || packet[9] != unix.IPPROTO_TCP {
		return flowKey{}, false
	}
	headerBytes := int(packet[0]&0x0f) * 4
	if len(packet) < headerBytes+2 {
		return flowKey{}, false
	}
	source := netip.AddrPortFrom(netip.AddrFrom4([4]byte(packet[12:])), binary.BigEndian.Uint16(packet[headerBytes:]))
	return flowKey{source, binary.BigEndian.Uint16(packet[4:])}, source.Port() == ServicePort || testbed.PublicNetwork.Contains(source.Addr())
}

// formatServiceAddress returns the text by which a history matches a VM with its captured packets.
func formatServiceAddress(address netip.AddrPort) string {
	if address.Port() == ServicePort {
		return address.Addr().String()
	}
	return address.String()
}

func (c *packetCapture) recordPacket(packet []byte, arrival history.Time) {
	key, found := parseServicePacket(packet)
	if !found {
		return
	}
	flow := c.flows[key]
	if flow == nil {
		flow = &history.PacketFlow{Address: formatServiceAddress(key.source), Identification: key.identification, First: arrival}
		c.flows[key] = flow
	}
	flow.Last = max(flow.Last, arrival)
	flow.PacketCount++
}

func (c *packetCapture) finishCapture() (history.Capture, error) {
	close(c.stop)
	<-c.done
	record := history.Capture{DroppedCount: c.droppedCount}
	for _, flow := range c.flows {
		record.Flows = append(record.Flows, *flow)
	}
	slices.SortFunc(record.Flows, func(a, b history.PacketFlow) int { return cmp.Compare(a.First, b.First) })
	return record, c.err
}
