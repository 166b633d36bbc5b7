package tunnel

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"evac/internal/base/ids"
)

// startBlackHole returns the node address of a relay to node, which silently drops the datagrams that exceed mtu over IPv4.
func startBlackHole(t *testing.T, node netip.AddrPort, mtu *atomic.Int64) netip.AddrPort {
	const headerSize = 28
	address := createLoopbackAddress()
	relay, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(address.Addr(), address.Port()+PortOffset)))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = relay.Close() })
	go func() {
		for buffer := make([]byte, maxMergedBytes); ; {
			size, err := relay.Read(buffer)
			if err != nil {
				return
			} else if int64(size+headerSize) <= mtu.Load() {
				_, _ = relay.WriteToUDPAddrPort(buffer[:size], netip.AddrPortFrom(node.Addr(), node.Port()+PortOffset))
			}
		}
	}()
	return address
}

func getPathMTU(socket *Socket, peer ids.HostID) int {
	return socket.queues.getQueue(peer).path.getMTU()
}

// Both directions are busy and shrink together, so an acknowledgement must not travel in a large datagram.
func TestPathMTUFollowsAPathThatSilentlyShrinksAndGrows(t *testing.T) {
	var linkMTU atomic.Int64
	p := newTestPath(t, Packing{}, func(node netip.AddrPort) netip.AddrPort { return startBlackHole(t, node, &linkMTU) })
	writers := map[ids.HostID]*Writer{2: p.sender.GetWriter(0), 1: p.receiver.GetWriter(1)}
	sendBurst := func(marker int) {
		for peer, writer := range writers {
			for range 20 {
				writer.Append(peer, buildPacketRecord(marker, 400))
			}
			writer.Flush()
		}
	}
	for marker, step := range []struct{ linkMTU, expected int }{{9001, 8896}, {8600, 8500}, {1460, 1460}, {4000, 3498}} {
		isGrowth := int64(step.linkMTU) > linkMTU.Swap(int64(step.linkMTU))
		p.pollUntil(fmt.Sprint("both hosts use the MTU ", step.expected), func() bool {
			sendBurst(100)
			if isGrowth { // This stands for searchInterval.
				p.sender.queues.getQueue(2).path.searchTime, p.receiver.queues.getQueue(1).path.searchTime = 0, 0
			}
			p.received = nil
			return getPathMTU(p.sender, 2) == step.expected && getPathMTU(p.receiver, 1) == step.expected
		})
		p.pollUntil("packets arrive", func() bool {
			sendBurst(marker)
			return slices.ContainsFunc(p.received, func(message Message) bool { return message.Epoch == ids.Epoch(marker) })
		})
	}
}

func TestPathStateChangesOnlyOnEvidence(t *testing.T) {
	var path pathState
	now := searchInterval
	for index, step := range []struct {
		probed, acknowledged []int
		expected             int
	}{
		{probedMTUs, []int{8500, 8896, 3498, PathMTU}, 8896}, // reordered
		{[]int{8896, PathMTU}, nil, 8896},                    // The peer is silent.
		{[]int{8896, PathMTU}, []int{PathMTU}, PathMTU},
		{probedMTUs, []int{PathMTU}, PathMTU},
		{nil, nil, PathMTU},
	} {
		now += confirmationInterval
		if probed := path.startRound(now, maxQueuedBytes); !slices.Equal(probed, step.probed) || path.startRound(now, maxQueuedBytes) != nil {
			t.Fatalf("step %d probed %v, expected %v once", index, probed, step.probed)
		}
		for _, mtu := range step.acknowledged {
			path.recordAcknowledgement(path.round, mtu)
			path.recordAcknowledgement(path.round-1, 8896) // delayed
		}
		if path.getMTU() != step.expected {
			t.Fatalf("step %d gave the MTU %d, expected %d", index, path.getMTU(), step.expected)
		}
	}
	if probed := path.startRound(now+searchInterval, maxQueuedBytes); !slices.Equal(probed, probedMTUs) {
		t.Errorf("the search probed %v, expected %v", probed, probedMTUs)
	}
}

func TestPathIsProbedAndUsedOnlyWhileLargeDatagramsSaveMoreThanTheProbesCost(t *testing.T) {
	path, now := pathState{mtu: 8896, searchTime: searchInterval}, time.Duration(0)
	for _, step := range []struct{ largeSendCount, expectedProbeCount, expectedMTU int }{
		{minSavedDatagramCount - 1, 0, PathMTU}, {minSavedDatagramCount, 2, 8896}, {0, 0, PathMTU},
	} {
		path.roundTime = now + confirmationInterval
		for range step.largeSendCount {
			path.startRound(now, basePlaintextSize+1)
		}
		now += confirmationInterval
		if probed := path.startRound(now, 100); len(probed) != step.expectedProbeCount || path.getMTU() != step.expectedMTU {
			t.Errorf("%+v: probed %v, and the MTU is %d", step, probed, path.getMTU())
		}
	}
}
