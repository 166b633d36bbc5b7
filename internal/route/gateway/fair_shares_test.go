package gateway

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"evac/internal/base/ids"
	"evac/internal/route/overlay/tunnel"
	"evac/internal/vm/driver"
)

func TestScansAndFloodsLeaveHoldQueuesForOtherVMs(t *testing.T) {
	var held holdQueues[int]
	packet := tunnel.Message{Record: tunnel.Record{Payload: make([]byte, driver.MTU)}}
	for range 2 * maxQueueBytes / driver.MTU {
		for key := range 200 {
			held.holdUnknownPacket(1000+key, packet)
		}
		for key := range 20 {
			held.holdPacket(key, packet)
		}
	}
	for key := range 2 * maxQueueCount {
		held.holdUnknownPacket(2000+key, packet)
	}
	if held.holdPacket(100, packet); !held.hasPackets(100) || len(held.queues) > maxUnknownQueueCount+21 {
		t.Errorf("there are %d queues of %d bytes, and one for another VM: %t", len(held.queues), held.byteCount, held.hasPackets(100))
	}
	held.retryPackets(func(int, tunnel.Message) bool { return true })
	if held.holdUnknownPacket(1, packet); !held.hasPackets(1) {
		t.Error("the queues of a finished scan still count")
	}
}

func TestFloodOfOneClientLeavesAVMsOtherClientsTheirPackets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const packetRate = 10000
		public, admittedCounts := newTestPublicAddresses(packetRate), map[netip.Addr]int{}
		sendPacket := func(client netip.Addr) {
			if _, isAdmitted := public.admitInput(buildPublicPacket(client, publicAddress, 1024), publicAddress, time.Now()); isAdmitted {
				admittedCounts[client]++
			}
		}
		for millisecond := range 1000 {
			for range 100 {
				sendPacket(playerAddress.Next())
			}
			if millisecond%10 == 0 {
				sendPacket(playerAddress)
			}
			time.Sleep(time.Millisecond)
		}
		if floodCount := admittedCounts[playerAddress.Next()]; admittedCounts[playerAddress] != 100 || floodCount < packetRate*9/10 || floodCount > packetRate*12/10 {
			t.Errorf("the admitted packets by client are %v, expected all 100 of %s and about %d of the flood", admittedCounts, playerAddress, packetRate)
		}
	})
}

func TestPacketOvertakesTheBacklogOfAFloodedVM(t *testing.T) {
	const floodCount = 1500
	c := startCluster(t)
	// With one shard, the flood and the other VM's packet share a queue of the device.
	t.Setenv("GOMAXPROCS", "1")
	runWhileFrozen := c.startGatewayProcess()
	arrivals := make(chan int, 2*floodCount)
	for vm := range ids.VMID(2) {
		c.agents[0].openPort(1+vm, 1).Deliver(func(packets [][]byte) {
			for range packets {
				arrivals <- int(1 + vm)
			}
		})
		c.createAddress(1 + vm)
	}
	c.waitUntilStats("both VMs have routes", 0, func(stats Stats) bool { return stats.RouteCount == 2 })
	flooded, other := c.dialGuest(1), c.dialGuest(2)
	runWhileFrozen(func() {
		for range floodCount {
			// The agent groups each 64 KiB of its input by VM, which would hide the order of smaller packets.
			_, err := flooded.Write(make([]byte, 500))
			c.requireSuccess(err)
		}
		_, err := other.Write([]byte{2})
		c.requireSuccess(err)
	})
	c.waitUntil("all packets have arrived", func() bool { return len(arrivals) == floodCount+1 })
	position := 0
	for <-arrivals != 2 {
		position++
	}
	if position >= floodCount {
		t.Errorf("the other VM's packet has waited for %d packets of the flood, expected fewer", position)
	}
}
