package gateway

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"evac/internal/base/ids"
)

const (
	minFleetPayloadSize, maxFleetPayloadSize = 64, 512
	// fleetClientCount is the number of sockets that send requests.
	fleetClientCount = 3
	// The peak is the highest rate with at most maxPeakLoss and maxPeakRoundTrip at the 99th percentile.
	maxPeakLoss, maxPeakRoundTrip = 0.01, 10 * time.Millisecond
)

// fleetClient sends UDP requests to echoing VMs. The VM of rank n gets a share proportional to (n + 10)^-1.1. The client
// never sleeps: real clients are on other machines, so the gateway's core should not pay for their wake-ups.
type fleetClient struct {
	*testCluster
	start                    time.Time
	requestCount, replyCount int
	// roundTrips holds those of the requests that were sent in the measurement.
	roundTrips []time.Duration
}

// exchangeRequests sends at random times. The measurement lasts for duration, and follows a warm-up of a quarter of that.
func (c *fleetClient) exchangeRequests(seed uint64, vmCount int, requestRate float64, duration time.Duration) {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	c.requireSuccess(err)
	defer unix.Close(socket)
	c.requireSuccess(errors.Join(unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 4<<20), unix.Bind(socket, &unix.SockaddrInet4{Addr: clientAddress.As4()})))
	random, buffer := rand.New(rand.NewPCG(seed, 1)), make([]byte, maxFleetPayloadSize)
	ranks, warmup := rand.NewZipf(random, 1.1, 10, uint64(vmCount-1)), duration/4
	for now, nextTime := time.Since(c.start), time.Since(c.start); now < 2*warmup+duration; now = time.Since(c.start) {
		if nextTime <= now && now < warmup+duration {
			nextTime += time.Duration(random.ExpFloat64() / requestRate * float64(time.Second))
			vm, size := 1+ids.VMID(ranks.Uint64()), minFleetPayloadSize+random.IntN(maxFleetPayloadSize-minFleetPayloadSize+1)
			binary.LittleEndian.PutUint64(buffer, uint64(now))
			binary.LittleEndian.PutUint16(buffer[8:], uint16(size))
			binary.LittleEndian.PutUint16(buffer[size-2:], uint16(vm))
			_ = unix.Sendto(socket, buffer[:size], 0, &unix.SockaddrInet4{Addr: getVMAddress(vm).As4(), Port: 7}) // A failure counts as a loss.
			c.requestCount++
		}
		if size, source, err := unix.Recvfrom(socket, buffer, 0); err == nil {
			c.checkReply(buffer[:size], netip.AddrFrom4(source.(*unix.SockaddrInet4).Addr))
			if sendTime := time.Duration(binary.LittleEndian.Uint64(buffer)); sendTime >= warmup {
				c.roundTrips = append(c.roundTrips, time.Since(c.start)-sendTime)
			}
		}
	}
}

func (c *fleetClient) checkReply(payload []byte, source netip.Addr) {
	c.replyCount++
	size, vm := int(binary.LittleEndian.Uint16(payload[8:])), ids.VMID(binary.LittleEndian.Uint16(payload[len(payload)-2:]))
	if len(payload) != size || source != getVMAddress(vm) {
		c.Errorf("%d bytes from %s, expected %d from %s", len(payload), source, size, getVMAddress(vm))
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
	var clients [fleetClientCount]fleetClient
	var running sync.WaitGroup
	for index := range clients {
		clients[index] = fleetClient{testCluster: c, start: time.Now()}
		running.Go(func() {
			clients[index].exchangeRequests(uint64(index), vmCount, packetRate/2/fleetClientCount, duration)
		})
	}
	time.Sleep(duration / 4)
	initialOuterCount, initialCPUTime := c.readFleetCounters(process)
	time.Sleep(duration)
	outerCount, cpuTime := c.readFleetCounters(process)
	running.Wait()
	var roundTrips []time.Duration
	requestCount, replyCount := 0, 0
	for _, client := range clients {
		roundTrips, requestCount, replyCount = append(roundTrips, client.roundTrips...), requestCount+client.requestCount, replyCount+client.replyCount
	}
	slices.Sort(roundTrips)
	packetCount := float64(2 * len(roundTrips))
	if packetCount == 0 {
		return fleetResult{loss: 1}
	}
	return fleetResult{
		packetRate: packetCount / duration.Seconds(), coreCount: (cpuTime - initialCPUTime).Seconds() / duration.Seconds(),
		outerPerPacket: float64(outerCount-initialOuterCount) / packetCount, loss: 1 - float64(replyCount)/float64(requestCount),
		p50: roundTrips[len(roundTrips)/2], p99: roundTrips[len(roundTrips)*99/100],
	}
}

// findFleetPeak raises the rate in steps of 10% until four in a row fail.
func (c *testCluster) findFleetPeak(process, vmCount int) (peak fleetResult) {
	for rate, failureCount := 60_000.0, 0; failureCount < 4; rate *= 1.1 {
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

// BenchmarkFleetOnEightCores measures one of 12 gateways below and above the capacity of one core. Run it with -benchtime 1x.
func BenchmarkFleetOnEightCores(b *testing.B) {
	const hostCount, vmCount = 49, 500
	c := startCluster(b)
	process, _ := c.startEchoFleet(8, hostCount, vmCount)
	for _, packetRate := range []float64{3000, 27_000, 60_000, 200_000} {
		b.Run(fmt.Sprint("rate=", packetRate), func(b *testing.B) { c.measureFleetLoad(process, vmCount, packetRate, loadDuration).reportMetrics(b) })
	}
}
