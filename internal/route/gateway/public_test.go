package gateway

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"evac/internal/cluster/catalog"
	"evac/internal/cluster/catalog/addresspool"
)

var playerAddress, publicAddress = netip.MustParseAddr("198.51.100.2"), netip.MustParseAddr("203.0.113.7")

func newTestPublicAddresses(packetRate int) *publicAddresses {
	public := newPublicAddresses(packetRate)
	public.setPools(catalog.PoolCopy{PrivateNetworks: addresspool.DefaultPrivateNetworks, Pools: addresspool.Set{
		{Prefix: netip.MustParsePrefix("10.200.0.0/26"), PublicAddress: publicAddress, GatewayAddress: publicAddress},
	}})
	return public
}

// buildPublicPacket has port as both of its ports.
func buildPublicPacket(source, destination netip.Addr, port uint16) []byte {
	packet := buildPacket(source, destination, 0)
	packet[3], packet[9] = byte(len(packet)), unix.IPPROTO_UDP
	binary.BigEndian.PutUint32(packet[20:], uint32(port)<<16|uint32(port))
	return packet
}

func TestPublicPortBelongsToOneVM(t *testing.T) {
	public, vmAddress := newTestPublicAddresses(1000), netip.MustParseAddr("10.200.0.17")
	for _, test := range []struct {
		remote   netip.Addr
		port     uint16
		expected bool
	}{
		{playerAddress, 17 * 1024, true}, {playerAddress, 18*1024 - 1, true}, {playerAddress, 18 * 1024, false}, {playerAddress, 443, false}, {clientAddress, 17 * 1024, false},
	} {
		receiver, isAdmitted := public.admitInput(buildPublicPacket(test.remote, publicAddress, test.port), publicAddress, time.Now())
		isOutput := public.isOutputOf(vmAddress, buildPublicPacket(publicAddress, test.remote, test.port), test.remote)
		if isInput := isAdmitted && receiver == vmAddress; isInput != test.expected || isOutput != test.expected {
			t.Errorf("port %d with %s is input of the VM: %t, and output: %t, expected %t", test.port, test.remote, isInput, isOutput, test.expected)
		}
	}
}

func TestFloodOfOneVMLeavesTheOthersTheirRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		public, admittedCounts := newTestPublicAddresses(1000), map[uint16]int{}
		for port, packetCount := range map[uint16]int{1024: 10000, 2048: 100} {
			for range packetCount {
				if _, isAdmitted := public.admitInput(buildPublicPacket(playerAddress, publicAddress, port), publicAddress, time.Now()); isAdmitted {
					admittedCounts[port]++
				}
			}
		}
		if admittedCounts[1024] != 101 || admittedCounts[2048] != 100 || public.limitedCount.Load() != 9899 {
			t.Errorf("the admitted packets by port are %v, and %d were limited, expected one burst for each VM", admittedCounts, public.limitedCount.Load())
		}
	})
}

func TestICMPErrorIsJudgedByTheRemoteEndOfItsFlow(t *testing.T) {
	public, privateRouter := newTestPublicAddresses(1000), netip.MustParseAddr("100.64.0.1")
	for _, test := range []struct {
		router, remote netip.Addr
		expected       bool
	}{{playerAddress, playerAddress, true}, {privateRouter, playerAddress, true}, {playerAddress, clientAddress, false}} {
		fragmentationNeeded := []byte{3, 4, 0, 0, 0, 0, 5, 0}
		packet := slices.Concat(buildPacket(test.router, publicAddress, 0)[:20], fragmentationNeeded, buildPublicPacket(publicAddress, test.remote, 1024))
		packet[3], packet[9] = byte(len(packet)), unix.IPPROTO_ICMP
		if _, isAdmitted := public.admitInput(packet, publicAddress, time.Now()); isAdmitted != test.expected {
			t.Errorf("an error from %s about a packet to %s has isAdmitted=%t, expected %t", test.router, test.remote, isAdmitted, test.expected)
		}
	}
}
