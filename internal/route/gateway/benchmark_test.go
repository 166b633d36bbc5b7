package gateway

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"

	"evac/internal/base/ids"
	"evac/internal/route/overlay"
	"evac/internal/vm/driver"
)

const (
	benchmarkVMCount   = 500
	benchmarkHostCount = 34
	loadDuration       = 2 * time.Second
	// smallPayloadSize gives IP packets of 64 bytes.
	smallPayloadSize = 36
	clientBatchSize  = 64
	// bulkBurstLength imitates the windows of a bulk transfer.
	bulkBurstLength = 32
	// clientWindow is the number of packets that one client has in flight.
	clientWindow = 1024
)

var benchmarkCoreCounts = []int{1, 2, 4, 8}

// formatProcessors returns a range of the processors that the process had at its start.
func formatProcessors(start, end int) string {
	var processors []string
	for processor := 0; len(processors) < end; processor++ {
		if initialAffinity.IsSet(processor) {
			processors = append(processors, fmt.Sprint(processor))
		}
	}
	return strings.Join(processors[start:], ",")
}

var initialAffinity = func() (affinity unix.CPUSet) {
	_ = unix.SchedGetaffinity(0, &affinity)
	return affinity
}()

// pinCommand runs a command on the first coreCount processors.
func pinCommand(coreCount int, arguments ...string) *exec.Cmd {
	return exec.Command("taskset", append([]string{"-c", formatProcessors(0, coreCount)}, arguments...)...)
}

// pinLoad keeps this process off the processors of pinCommand.
func (c *testCluster) pinLoad(coreCount int) {
	if runtime.NumCPU() < 2*coreCount {
		c.Skipf("needs %d processors", 2*coreCount)
	}
	c.requireSuccess(exec.Command("taskset", "-apc", formatProcessors(coreCount, runtime.NumCPU()), fmt.Sprint(os.Getpid())).Run())
}

func newMessages(size int) []ipv4.Message {
	messages := make([]ipv4.Message, clientBatchSize)
	for index := range messages {
		messages[index].Buffers = [][]byte{make([]byte, size)}
	}
	return messages
}

// startEchoFleet starts a gateway process on coreCount processors, and agents with echoing VMs on the others. It returns the
// ID of that process and the port of VM 1.
func (c *testCluster) startEchoFleet(coreCount, hostCount, vmCount int) (process int, firstPort *overlay.Port) {
	c.pinLoad(coreCount)
	for len(c.agents) < hostCount {
		c.agents = append(c.agents, c.startAgent(getNodeAddress(20+len(c.agents))))
	}
	for vm := ids.VMID(vmCount); vm > 0; vm-- {
		c.createAddress(vm)
		firstPort = c.agents[int(vm)%hostCount].openPort(vm, 2)
		startEchoGuest(firstPort)
	}
	child := pinCommand(coreCount, getExecutablePath())
	c.runGatewayCommand(child)
	c.waitUntilStats("all routes are leased", 0, func(stats Stats) bool { return stats.RouteCount == vmCount })
	return child.Process.Pid, firstPort
}

// runEchoClient sends burstLength packets to each VM in turn until ctx ends, and counts the correct echoes.
func (c *testCluster) runEchoClient(ctx context.Context, size, burstLength int, echoCount *atomic.Int64) {
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: clientAddress.AsSlice()})
	c.requireSuccess(err)
	defer socket.Close()
	raw, err := socket.SyscallConn()
	c.requireSuccess(err)
	c.requireSuccess(raw.Control(func(fd uintptr) {
		c.requireSuccess(unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 4<<20))
	}))
	connection, requests, replies := ipv4.NewPacketConn(socket), newMessages(size), newMessages(size)
	var addresses [benchmarkVMCount]net.UDPAddr
	for index := range addresses {
		addresses[index] = net.UDPAddr{IP: getVMAddress(ids.VMID(1 + index)).AsSlice(), Port: 7}
	}
	for next, pendingCount := 0, 0; ctx.Err() == nil; {
		for ; pendingCount < clientWindow; pendingCount += clientBatchSize {
			for index := range requests {
				if index%burstLength == 0 {
					next = (next + 1) % benchmarkVMCount
				}
				requests[index].Addr = &addresses[next]
				binary.LittleEndian.PutUint16(requests[index].Buffers[0], uint16(next))
			}
			_, _ = connection.WriteBatch(requests, 0)
		}
		_ = socket.SetReadDeadline(time.Now().Add(20 * time.Millisecond))
		count, err := connection.ReadBatch(replies, 0)
		if err != nil { // The packets were lost.
			count, pendingCount = 0, 0
		}
		for _, reply := range replies[:count] {
			if expected := addresses[binary.LittleEndian.Uint16(reply.Buffers[0])].IP; reply.N != size || !reply.Addr.(*net.UDPAddr).IP.Equal(expected) {
				c.Errorf("%d bytes from %s, expected %d from %s", reply.N, reply.Addr, size, expected)
			}
		}
		pendingCount = max(pendingCount-count, 0)
		echoCount.Add(int64(count))
	}
}

// measureEchoRate returns the packets per second in both directions together.
func (c *testCluster) measureEchoRate(clientCount, size, burstLength int) float64 {
	ctx, cancel := context.WithCancel(c.Context())
	var clients sync.WaitGroup
	var echoCount atomic.Int64
	for range clientCount {
		clients.Go(func() { c.runEchoClient(ctx, size, burstLength, &echoCount) })
	}
	defer time.Sleep(loadDuration / 4) // The packets in flight must not reach the next measurement.
	defer clients.Wait()
	defer cancel()
	time.Sleep(loadDuration / 4)
	start, initialCount := time.Now(), echoCount.Load()
	time.Sleep(loadDuration)
	return 2 * float64(echoCount.Load()-initialCount) / time.Since(start).Seconds()
}

// reportEchoRates returns the rate of small packets.
func (c *testCluster) reportEchoRates(b *testing.B, coreCount int) float64 {
	smallRate := c.measureEchoRate(1+coreCount, smallPayloadSize, 1)
	b.ReportMetric(smallRate, "small-packets/s")
	for unit, burstLength := range map[string]int{"full-size-Gbit/s": 1, "full-size-bursts-Gbit/s": bulkBurstLength} {
		b.ReportMetric(c.measureEchoRate(1+coreCount, maxUDPPayloadSize, burstLength)*driver.MTU*8/1e9, unit)
	}
	b.ReportMetric(0, "ns/op")
	return smallRate
}

// reportFlood sends packetRate small packets a second from port, which is that of VM 1, and measures the
// round trips to each other VM in turn.
func (c *testCluster) reportFlood(b *testing.B, port *overlay.Port, packetRate float64) {
	sink := markerClient{c, c.dialGuest(1)}
	packets := slices.Repeat([][]byte{sink.buildMarker(0, smallPayloadSize)}, 512)
	var senders sync.WaitGroup
	var sentCount atomic.Int64
	start := time.Now()
	for range 3 {
		senders.Go(func() {
			for time.Since(start) < loadDuration {
				if float64(sentCount.Load()) > packetRate*time.Since(start).Seconds() {
					time.Sleep(100 * time.Microsecond)
				} else {
					sentCount.Add(int64(len(packets)))
					port.SendPackets(packets)
				}
			}
		})
	}
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: clientAddress.AsSlice()})
	c.requireSuccess(err)
	defer socket.Close()
	var roundTrips []time.Duration
	for buffer := make([]byte, smallPayloadSize); time.Since(start) < loadDuration; {
		sendTime := time.Now()
		_, _ = socket.WriteToUDPAddrPort(buffer, netip.AddrPortFrom(getVMAddress(ids.VMID(2+len(roundTrips)%(benchmarkVMCount-1))), 7))
		_ = socket.SetReadDeadline(sendTime.Add(200 * time.Millisecond))
		_, _ = socket.Read(buffer) // A loss counts as the timeout.
		roundTrips = append(roundTrips, time.Since(sendTime))
	}
	senders.Wait()
	slices.Sort(roundTrips)
	b.ReportMetric(float64(sentCount.Load())/loadDuration.Seconds(), "flood-packets/s")
	b.ReportMetric(roundTrips[len(roundTrips)*99/100].Seconds()*1000, "flood-p99-ms")
	b.ReportMetric(roundTrips[len(roundTrips)-1].Seconds()*1000, "flood-max-ms")
}

// BenchmarkGateway measures a gateway process on a few cores, with clients and echoing VMs on the others.
// One VM then sends twice the measured rate. Run it with -benchtime 1x.
func BenchmarkGateway(b *testing.B) {
	for _, coreCount := range benchmarkCoreCounts {
		b.Run(fmt.Sprint("cores=", coreCount), func(b *testing.B) {
			c := startCluster(b)
			_, port := c.startEchoFleet(coreCount, benchmarkHostCount, benchmarkVMCount)
			c.reportFlood(b, port, 2*c.reportEchoRates(b, coreCount))
		})
	}
}
