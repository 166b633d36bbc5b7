package gateway

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"evac/internal/base/ids"
	"evac/internal/network/linksched"
	"evac/internal/route/overlay/tunnel"
	"evac/internal/vm/driver"
)

const maxUDPPayloadSize = driver.MTU - 28

func buildPacket(source, destination netip.Addr, marker byte) []byte {
	packet := make([]byte, 28)
	packet[0], packet[27] = 0x45, marker
	copy(packet[12:], source.AsSlice())
	copy(packet[16:], destination.AsSlice())
	return packet
}

func TestPacketWaitsForRouteOfNewVM(t *testing.T) {
	c := startCluster(t)
	c.startGateway(0)
	startEchoGuest(c.agents[0].openPort(1, 1))
	connection, result := c.dialGuest(1), make(chan error)
	go func() { result <- exchangePackets(connection, 0, 10, maxUDPPayloadSize, testTimeout) }()
	time.Sleep(100 * time.Millisecond)
	c.createAddress(1)
	c.requireSuccess(<-result)
	if device, err := net.InterfaceByName("evac0"); err != nil || device.MTU != driver.MTU {
		t.Errorf("device is %+v, error %v", device, err)
	}
	c.agents[0].endpoint.SendEcho(c.agents[1].id, nil) // It waits for the writer, which counts a batch after sending it.
	if sent := c.agents[0].transport.GetScheduler().GetSentBytes(linksched.ClassGuestIO); sent < 10*driver.MTU {
		t.Errorf("scheduler counted %d overlay bytes", sent)
	}
}

func TestCutoversUnderLoadLoseNoPacket(t *testing.T) {
	c := startCluster(t)
	c.startGateway(0)
	c.startGateway(1)
	source := c.agents[0].openPort(1, 1)
	startEchoGuest(source)
	c.createAddress(1)
	ctx, stopLoad := context.WithCancel(t.Context())
	defer stopLoad()
	var clients errgroup.Group
	var windowCount atomic.Int64
	for index := range 8 {
		connection, size := c.dialGuest(1), 16+index*190
		clients.Go(func() error {
			for first := uint64(0); ctx.Err() == nil; first += 16 {
				if err := exchangePackets(connection, first, 16, size, testTimeout); err != nil {
					return err
				}
				windowCount.Add(1)
				time.Sleep(time.Millisecond)
			}
			return nil
		})
	}
	for epoch := ids.Epoch(2); epoch < 42; epoch++ {
		previousCount := windowCount.Load()
		c.waitUntil("clients make progress", func() bool { return windowCount.Load() > previousCount+20 })
		owner := c.agents[(epoch+1)%2]
		target := owner.openPort(1, epoch)
		source.Hold()
		source.RevokePermits()
		// The clients' next windows are held, or still in flight when the route changes.
		time.Sleep(time.Duration(epoch%5) * time.Millisecond)
		if epoch%4 < 2 {
			startEchoGuest(target)
		}
		start := time.Now()
		c.requireSuccess(source.Forward(t.Context(), owner.id, epoch))
		t.Logf("Forward took %v", time.Since(start))
		if epoch%8 != 0 { // Otherwise the port coexists with the next one on its host.
			source.Close()
		}
		startEchoGuest(target)
		if epoch%3 != 0 { // Otherwise the address group lags behind.
			c.setOwner(1, owner, epoch)
		}
		source = target
	}
	stopLoad()
	c.requireSuccess(clients.Wait())
	for index := range 2 {
		if stats, err := c.getStats(index); err != nil || stats.StalePacketsRejected != 0 || stats.RouteCount != 1 {
			t.Errorf("gateway %d has stats %+v, error %v", index, stats, err)
		}
	}
}

func TestStaleOwnerIsRejectedCountedAndNotified(t *testing.T) {
	c := startCluster(t)
	c.startGateway(0)
	old := c.agents[0].openPort(1, 1)
	startEchoGuest(old)
	c.createAddress(1)
	connection := c.dialGuest(1)
	c.requireSuccess(exchangePackets(connection, 0, 1, 16, testTimeout))
	successor := c.agents[1].openPort(1, 2)
	c.setOwner(1, c.agents[1], 2)
	select {
	case <-old.Stale():
	case <-time.After(testTimeout):
		t.Fatal("idle stale owner was not notified")
	}
	old.SendPackets([][]byte{buildPacket(getVMAddress(1), clientAddress, 0), buildPacket(getVMAddress(1), getVMAddress(2), 0)})
	c.waitUntilStats("both packets are rejected", 0, func(stats Stats) bool { return stats.StalePacketsRejected == 2 })
	startEchoGuest(successor)
	c.requireSuccess(exchangePackets(connection, 1, 1, 16, testTimeout))
	if err := old.Forward(t.Context(), c.agents[1].id, 1); err == nil {
		t.Error("Forward accepted the port's own epoch")
	}
}

func TestGuestsReachEachOtherOnlyFromTheirOwnAddress(t *testing.T) {
	c := startCluster(t)
	c.startGateway(0)
	sender, receiver := c.agents[0].openPort(1, 1), c.agents[0].openPort(2, 1)
	misconfigured := c.agents[0].endpoint.OpenPort(1, getVMAddress(3), 1)
	markers := make(chan byte, 10)
	receiver.Deliver(func(packets [][]byte) {
		for _, packet := range packets {
			markers <- packet[27]
		}
	})
	c.createAddress(1)
	c.createAddress(2)
	misconfigured.SendPackets([][]byte{buildPacket(getVMAddress(3), getVMAddress(2), 1)})
	sender.SendPackets([][]byte{{0x45}, buildPacket(getVMAddress(3), getVMAddress(2), 2), buildPacket(getVMAddress(1), getVMAddress(2), 3)})
	c.waitUntil("a packet arrives", func() bool { return len(markers) > 0 })
	if marker, stats := <-markers, c.agents[0].endpoint.GetStats(); marker != 3 || stats.InvalidPackets != 2 {
		t.Errorf("packet %d arrived first, and stats are %+v", marker, stats)
	}
	c.waitUntilStats("the gateway rejects the wrong source", 0, func(stats Stats) bool { return stats.InvalidPackets == 1 })
}

func TestHeldPacketOfSupersededEpochIsDropped(t *testing.T) {
	c := startCluster(t)
	c.startGateway(0)
	old, receiver := c.agents[0].openPort(1, 1), c.agents[0].openPort(2, 1)
	startEchoGuest(old)
	c.createAddress(1)
	connection := c.dialGuest(1)
	c.requireSuccess(exchangePackets(connection, 0, 1, 16, testTimeout))
	// VM 2 has no route yet. The echo proves that the gateway has accepted and held the packet.
	old.SendPackets([][]byte{buildPacket(getVMAddress(1), getVMAddress(2), 1)})
	c.requireSuccess(exchangePackets(connection, 1, 1, 16, testTimeout))

	successor := c.agents[1].openPort(1, 2)
	c.requireSuccess(old.Forward(t.Context(), c.agents[1].id, 2))
	markers := make(chan byte, 10)
	receiver.Deliver(func(packets [][]byte) {
		for _, packet := range packets {
			markers <- packet[27]
		}
	})
	c.createAddress(2)
	successor.SendPackets([][]byte{buildPacket(getVMAddress(1), getVMAddress(2), 2)})
	c.waitUntil("a packet arrives", func() bool { return len(markers) > 0 })
	if epoch := <-markers; epoch != 2 {
		t.Errorf("first packet has epoch %d, expected 2", epoch)
	}
}

func TestFlowsAndForwardOutlastDeadGateway(t *testing.T) {
	c := startCluster(t)
	stopFirst := c.startGateway(0)
	source := c.agents[0].openPort(1, 1)
	startEchoGuest(source)
	c.createAddress(1)
	var connections []*net.UDPConn
	for range 32 {
		connections = append(connections, c.dialGuest(1))
		c.requireSuccess(exchangePackets(connections[len(connections)-1], 0, 1, 16, testTimeout))
	}
	c.startGateway(1) // Its route replaces that of the first gateway.
	stopFirst()
	target := c.agents[1].openPort(1, 2)
	c.requireSuccess(source.Forward(t.Context(), c.agents[1].id, 2))
	source.Close()
	startEchoGuest(target)
	for _, connection := range connections {
		c.requireSuccess(exchangePackets(connection, 1, 1, 16, testTimeout))
	}
}

func TestHoldQueuesAreOrderedAndBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var held holdQueues[int]
		const keyCount, packetCount = 20, 4000
		for key := range keyCount {
			for index := range ids.Epoch(packetCount) {
				held.holdPacket(key, tunnel.Message{Record: tunnel.Record{Epoch: index, Payload: make([]byte, driver.MTU)}})
			}
		}
		if held.byteCount > maxTotalBytes || held.queues[0].byteCount > maxQueueBytes {
			t.Errorf("queues hold %d bytes, the first %d", held.byteCount, held.queues[0].byteCount)
		}
		var consumedCount ids.Epoch
		held.retryPackets(func(key int, message tunnel.Message) bool {
			if key == 0 && message.Epoch == consumedCount {
				consumedCount++
				return true
			}
			return false
		})
		if held.hasPackets(0) || !held.hasPackets(1) {
			t.Errorf("queue 0 was not released alone and in order: %d packets consumed", consumedCount)
		}
		time.Sleep(maxHoldDuration + time.Millisecond)
		hasPackets := held.retryPackets(func(int, tunnel.Message) bool { return false })
		if total := held.droppedCount.Load() + int64(consumedCount); hasPackets || held.byteCount != 0 || total != keyCount*packetCount {
			t.Errorf("%d bytes remain and %d packets are accounted for", held.byteCount, total)
		}
	})
}

// BenchmarkEcho measures round trips from a client socket through the TUN, a gateway and a port.
func BenchmarkEcho(b *testing.B) {
	c := startCluster(b)
	c.startGateway(0)
	startEchoGuest(c.agents[0].openPort(1, 1))
	c.createAddress(1)
	for _, load := range []struct{ clientCount, window, size int }{{1, 1, 64}, {8, 32, 64}, {8, 32, maxUDPPayloadSize}} {
		b.Run(fmt.Sprintf("clients=%d/window=%d/bytes=%d", load.clientCount, load.window, load.size), func(b *testing.B) {
			var clients sync.WaitGroup
			for range load.clientCount {
				connection := c.dialGuest(1)
				clients.Go(func() {
					for first := 0; first < b.N/load.clientCount; first += load.window {
						if err := exchangePackets(connection, uint64(first), load.window, load.size, testTimeout); err != nil {
							b.Error(err)
							return
						}
					}
				})
			}
			clients.Wait()
			b.ReportMetric(2*float64(b.N)/b.Elapsed().Seconds(), "packets/s")
		})
	}
}
