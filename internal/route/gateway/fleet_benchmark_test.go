package gateway

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"

	"evac/internal/base/ids"
)

const (
	minFleetPayloadSize, maxFleetPayloadSize = 64, 512
	// fleetClientCount is the number of sockets that send requests.
	fleetClientCount = 2
	// The peak is the highest rate with at most maxPeakLoss and maxPeakRoundTrip at the 99th percentile.
	maxPeakLoss, maxPeakRoundTrip = 0.01, 10 * time.Millisecond
)

// fleetLoad sends UDP requests to echoing VMs. The VM of rank n gets a share proportional to (n + 10)^-1.1.
type fleetLoad struct {
	*testCluster
	vmCount                  int
	start                    time.Time
	isMeasuring              atomic.Bool
	requestCount, replyCount atomic.Int64
	roundTrips               [fleetClientCount][]time.Duration
}

// sendRequests sends requestRate requests a second at random times.
func (l *fleetLoad) sendRequests(ctx context.Context, socket *net.UDPConn, seed uint64, requestRate float64) {
	random := rand.New(rand.NewPCG(seed, 1))
	ranks, connection, requests := rand.NewZipf(random, 1.1, 10, uint64(l.vmCount-1)), ipv4.NewPacketConn(socket), newMessages(maxFleetPayloadSize)
	addresses := make([]net.UDPAddr, l.vmCount)
	for index := range addresses {
		addresses[index] = net.UDPAddr{IP: getVMAddress(ids.VMID(1 + index)).AsSlice(), Port: 7}
	}
	for nextTime := time.Now(); ctx.Err() == nil; {
		count := 0
		for now := time.Now(); count < len(requests) && nextTime.Before(now); count++ {
			nextTime = nextTime.Add(time.Duration(random.ExpFloat64() / requestRate * float64(time.Second)))
		}
		if count == 0 {
			_ = unix.Nanosleep(&unix.Timespec{Nsec: 20_000}, nil)
			continue
		}
		for index := range requests[:count] {
			rank, size := ranks.Uint64(), minFleetPayloadSize+random.IntN(maxFleetPayloadSize-minFleetPayloadSize+1)
			payload := requests[index].Buffers[0][:size]
			binary.LittleEndian.PutUint64(payload, uint64(time.Since(l.start)))
			binary.LittleEndian.PutUint16(payload[8:], uint16(size))
			binary.LittleEndian.PutUint16(payload[size-2:], uint16(rank))
			requests[index].Addr, requests[index].Buffers[0] = &addresses[rank], payload
		}
		l.requestCount.Add(int64(count))
		_, _ = connection.WriteBatch(requests[:count], 0)
	}
}

// checkReplies returns when socket is closed.
func (l *fleetLoad) checkReplies(socket *net.UDPConn, roundTrips *[]time.Duration) {
	for connection, replies := ipv4.NewPacketConn(socket), newMessages(maxFleetPayloadSize); ; {
		count, err := connection.ReadBatch(replies, 0)
		if err != nil {
			return
		}
		now := time.Since(l.start)
		for _, reply := range replies[:count] {
			payload := reply.Buffers[0][:reply.N]
			size, vm := int(binary.LittleEndian.Uint16(payload[8:])), 1+ids.VMID(binary.LittleEndian.Uint16(payload[reply.N-2:]))
			if source, _ := netip.AddrFromSlice(reply.Addr.(*net.UDPAddr).IP.To4()); reply.N != size || source != getVMAddress(vm) {
				l.Errorf("%d bytes from %s, expected %d from %s", reply.N, source, size, getVMAddress(vm))
			} else if l.isMeasuring.Load() {
				*roundTrips = append(*roundTrips, now-time.Duration(binary.LittleEndian.Uint64(payload)))
			}
		}
		l.replyCount.Add(int64(count))
	}
}

// readFleetCounters returns the packets on the link between the nodes, and the CPU time of process.
func (c *testCluster) readFleetCounters(process int) (outerCount uint64, cpuTime time.Duration) {
	loopback, err := netlink.LinkByName("lo")
	c.requireSuccess(err)
	var clock unix.Timespec
	c.requireSuccess(unix.ClockGettime(int32(^process<<3|2), &clock)) // This is the ID of clock_getcpuclockid.
	return loopback.Attrs().Statistics.TxPackets, time.Duration(clock.Nano())
}

type fleetResult struct {
	packetRate, coreCount, outerPerPacket, loss float64
	p50, p99                                    time.Duration
}

func (r fleetResult) reportMetrics(b *testing.B) {
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(r.packetRate, "packets/s")
	b.ReportMetric(r.coreCount, "cores")
	b.ReportMetric(r.outerPerPacket, "outer/packet")
	b.ReportMetric(float64(r.p50.Microseconds()), "p50-us")
	b.ReportMetric(float64(r.p99.Microseconds()), "p99-us")
	b.ReportMetric(r.loss, "loss")
}

// measureFleetLoad offers packetRate in both directions together.
func (c *testCluster) measureFleetLoad(process, vmCount int, packetRate float64, duration time.Duration) fleetResult {
	load := &fleetLoad{testCluster: c, vmCount: vmCount, start: time.Now()}
	ctx, cancel := context.WithCancel(c.Context())
	var clients sync.WaitGroup
	for index := range fleetClientCount {
		socket := c.listenAsClient()
		clients.Go(func() { load.checkReplies(socket, &load.roundTrips[index]) })
		clients.Go(func() {
			load.sendRequests(ctx, socket, uint64(index), packetRate/2/fleetClientCount)
			time.Sleep(duration / 8)
			_ = socket.Close()
		})
	}
	time.Sleep(duration / 4)
	initialOuterCount, initialCPUTime := c.readFleetCounters(process)
	load.isMeasuring.Store(true)
	time.Sleep(duration)
	load.isMeasuring.Store(false)
	outerCount, cpuTime := c.readFleetCounters(process)
	cancel()
	clients.Wait()
	roundTrips := slices.Sorted(slices.Values(slices.Concat(load.roundTrips[:]...)))
	packetCount := float64(2 * len(roundTrips))
	if packetCount == 0 {
		return fleetResult{loss: 1}
	}
	return fleetResult{
		packetRate: packetCount / duration.Seconds(), coreCount: (cpuTime - initialCPUTime).Seconds() / duration.Seconds(),
		outerPerPacket: float64(outerCount-initialOuterCount) / packetCount, loss: 1 - float64(load.replyCount.Load())/float64(load.requestCount.Load()),
		p50: roundTrips[len(roundTrips)/2], p99: roundTrips[len(roundTrips)*99/100],
	}
}

// findFleetPeak raises the rate in steps of 7% until three in a row fail.
func (c *testCluster) findFleetPeak(process, vmCount int) (peak fleetResult) {
	for rate, failureCount := 120_000.0, 0; failureCount < 3; rate *= 1.07 {
		if result := c.measureFleetLoad(process, vmCount, rate, loadDuration/4); result.loss <= maxPeakLoss && result.p99 <= maxPeakRoundTrip {
			peak, failureCount = result, 0
		} else {
			failureCount++
		}
	}
	return peak
}

// BenchmarkFleet measures a gateway on one core in a fleet of 400 hosts and 6,000 VMs. Without address pools it reaches
// them all. With pools, it is one of 12 gateways, and reaches 500 VMs on 49 hosts. Run it with -benchtime 1x.
func BenchmarkFleet(b *testing.B) {
	for _, layout := range []struct{ hostCount, vmCount int }{{49, 500}, {400, 6000}} {
		b.Run(fmt.Sprint("hosts=", layout.hostCount), func(b *testing.B) {
			c := startCluster(b)
			process, _ := c.startEchoFleet(1, layout.hostCount, layout.vmCount)
			loopback, err := netlink.LinkByName("lo")
			c.requireSuccess(err)
			defer func() { c.requireSuccess(netlink.LinkSetMTU(loopback, loopback.Attrs().MTU)) }()
			for _, mtu := range []int{9001, 1460} {
				c.requireSuccess(netlink.LinkSetMTU(loopback, mtu))
				for _, load := range []struct {
					name       string
					packetRate float64
				}{{"quiet", 2000}, {"busy", 100_000}} {
					b.Run(fmt.Sprint("mtu=", mtu, "/", load.name), func(b *testing.B) {
						c.measureFleetLoad(process, layout.vmCount, load.packetRate, loadDuration).reportMetrics(b)
					})
				}
				b.Run(fmt.Sprint("mtu=", mtu, "/peak"), func(b *testing.B) { c.findFleetPeak(process, layout.vmCount).reportMetrics(b) })
			}
		})
	}
}
