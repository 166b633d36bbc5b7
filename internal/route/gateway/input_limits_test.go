package gateway

import (
	"sync/atomic"
	"testing"
	"time"

	"evac/internal/network/linksched"
)

func TestFloodDoesNotReachALinkThatACopyHasReserved(t *testing.T) {
	const linkRate, packetBytes, packetCount = 200_000, 1000, 4000
	c := startPacedCluster(t, linkRate)
	owner := c.agents[0]
	c.startGateway(0)
	c.createAddress(1)
	var deliveredCount atomic.Int64
	owner.openPort(1, 1).Deliver(func(packets [][]byte) { deliveredCount.Add(int64(len(packets))) })
	client := c.dialGuest(1)
	sendPackets := func(count int) (receivedCount int64) {
		initialCount := deliveredCount.Load()
		for range count {
			_, _ = client.Write(make([]byte, packetBytes))
			time.Sleep(500 * time.Microsecond)
		}
		return deliveredCount.Load() - initialCount
	}
	c.waitUntil("packets arrive", func() bool { return sendPackets(10) > 0 })

	reservation := owner.transport.GetScheduler().NewReservation(linksched.Ingress)
	reservation.SetDemand(linksched.Demand{Rate: linkRate})
	startTime := time.Now()
	receivedCount := sendPackets(packetCount)
	// The allowance covers the guest's share, and the packets before the first limit.
	if maxCount := int64(0.1*linkRate*time.Since(startTime).Seconds()/packetBytes) + packetCount/4; receivedCount > maxCount {
		t.Errorf("%d of %d packets have crossed the reserved link, expected at most %d", receivedCount, packetCount, maxCount)
	}
	reservation.Release()
	c.waitUntil("the limit ends", func() bool { return sendPackets(200) >= 180 })
}
