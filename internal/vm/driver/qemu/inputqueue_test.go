package qemu

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"testing"
)

func buildSegment(sourceHost, destinationHost byte, sourcePort, destinationPort uint16, flags byte, data string) []byte {
	packet := make([]byte, ipHeaderBytes+tcpHeaderBytes)
	packet[0], packet[9], packet[15], packet[19], packet[32], packet[33] = 0x45, protocolTCP, sourceHost, destinationHost, 5<<4, flags
	binary.BigEndian.PutUint16(packet[20:], sourcePort)
	binary.BigEndian.PutUint16(packet[22:], destinationPort)
	return append(packet, data...)
}

func TestOnlyTeardownSegmentsAreOvertaken(t *testing.T) {
	const guest, peer, closedPort, openPort = 1, 2, 1000, 1001
	var queue inputQueue
	queue.observeOutput([][]byte{buildSegment(guest, peer, 80, closedPort, tcpFlagFIN, "")})
	var frames [][]byte
	for _, packet := range [][]byte{
		buildSegment(peer, guest, closedPort, 80, 0, ""),
		buildSegment(peer, guest, closedPort, 80, 0, "data"),
		buildSegment(peer, guest, openPort, 80, 0, ""),
		buildSegment(peer, guest, openPort, 80, tcpFlagRST, ""),
		buildSegment(peer, guest, closedPort, 80, tcpFlagSYN, ""),
		buildSegment(peer, guest, closedPort, 80, 0, ""),
		{0x45},
	} {
		frames = append(frames, newRouter("vm", netip.IPv4Unspecified()).buildFrame(etherTypeIPv4, packet))
		queue.pushFrame(frames[len(frames)-1])
	}
	expected := [][]byte{frames[1], frames[2], frames[4], frames[5], frames[6], frames[0], frames[3]}
	if actual := queue.takeFrames(); !slices.EqualFunc(actual, expected, slices.Equal) {
		t.Errorf("the order is %x, expected %x", actual, expected)
	}
}

func FuzzInputQueue(f *testing.F) {
	f.Add(buildSegment(1, 2, 3, 4, tcpFlagFIN, "data"))
	f.Fuzz(func(t *testing.T, packet []byte) {
		var queue inputQueue
		queue.observeOutput([][]byte{packet})
		queue.pushFrame(newRouter("vm", netip.IPv4Unspecified()).buildFrame(etherTypeIPv4, packet))
		if frames := queue.takeFrames(); len(frames) != 1 {
			t.Errorf("the queue has %d frames, expected 1", len(frames))
		}
	})
}
