package firewall

import (
	"encoding/binary"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"
)

// buildClientPacket returns a packet between port 80 of the guest and remotePort of one client.
func buildClientPacket(protocol uint8, isInput bool, remotePort uint16, flags uint8) [][]byte {
	packet := make([]byte, ipv4MinHeaderSize+tcpMinHeaderSize)
	packet[0], packet[3], packet[9], packet[ipv4MinHeaderSize+tcpFlagsOffset] = 0x45, byte(len(packet)), protocol, flags
	remoteOffset, remotePortOffset, localPortOffset := 16, 22, 20
	if isInput {
		remoteOffset, remotePortOffset, localPortOffset = 12, 20, 22
	}
	packet[remoteOffset] = 192
	binary.BigEndian.PutUint16(packet[remotePortOffset:], remotePort)
	binary.BigEndian.PutUint16(packet[localPortOffset:], 80)
	return [][]byte{packet}
}

func requireClientCount(t *testing.T, table *ClientTable, expected int, isKnownExpected bool) {
	t.Helper()
	if count, isKnown := table.CountClients(); count != expected || isKnown != isKnownExpected {
		t.Fatalf("the table has %d clients (known: %t), expected %d (%t)", count, isKnown, expected, isKnownExpected)
	}
}

func TestClientTableCountsAcceptedConnectionsUntilTheyClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := &ClientTable{}
		if requireClientCount(t, table, 0, false); table.ExportClients() != nil {
			t.Fatal("an incomplete table has exported its clients")
		}
		table.ImportClients(Clients{})
		for port := range uint16(4) {
			table.RecordOutput(buildClientPacket(unix.IPPROTO_TCP, false, 1000+port, tcpFlagSYN|tcpFlagACK))
			if port > 0 {
				table.RecordInput(buildClientPacket(unix.IPPROTO_TCP, true, 1000+port, tcpFlagACK))
			}
		}
		// The guest's own connection is no client.
		table.RecordOutput(buildClientPacket(unix.IPPROTO_TCP, false, 5432, tcpFlagSYN))
		table.RecordInput(buildClientPacket(unix.IPPROTO_TCP, true, 5432, tcpFlagSYN|tcpFlagACK))
		table.RecordInput(buildClientPacket(unix.IPPROTO_TCP, true, 5432, tcpFlagACK))
		requireClientCount(t, table, 4, true)
		time.Sleep(24 * time.Hour)
		requireClientCount(t, table, 3, true)

		moved := &ClientTable{}
		moved.ImportClients(*table.ExportClients())
		moved.RecordInput(buildClientPacket(unix.IPPROTO_TCP, true, 1001, tcpFlagFIN|tcpFlagACK))
		requireClientCount(t, moved, 3, true)
		moved.RecordOutput(buildClientPacket(unix.IPPROTO_TCP, false, 1001, tcpFlagFIN|tcpFlagACK))
		moved.RecordInput(buildClientPacket(unix.IPPROTO_TCP, true, 1002, tcpFlagRST))
		moved.RecordOutput(buildClientPacket(unix.IPPROTO_TCP, false, 1003, tcpFlagRST))
		requireClientCount(t, moved, 0, true)
	})
}

func TestClientTableAwaitsTheDatagramPeersOfAMovedGuest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, moved, movedAgain := &ClientTable{}, &ClientTable{}, &ClientTable{}
		table.ImportClients(Clients{})
		for _, port := range []uint16{53, 123, 4000, 4000} {
			table.RecordInput(buildClientPacket(unix.IPPROTO_UDP, true, port, 0))
		}
		requireClientCount(t, table, 1, true)
		moved.ImportClients(*table.ExportClients())
		movedAgain.ImportClients(*moved.ExportClients())
		requireClientCount(t, movedAgain, 0, false)
		time.Sleep(datagramIdleSeconds * time.Second)
		requireClientCount(t, table, 0, true)
		requireClientCount(t, movedAgain, 0, true)
	})
}

func BenchmarkClientTablePerPacketPair(b *testing.B) {
	table, input, output := &ClientTable{}, buildClientPacket(unix.IPPROTO_TCP, true, 1000, tcpFlagACK), buildClientPacket(unix.IPPROTO_TCP, false, 1000, tcpFlagACK)
	for b.Loop() {
		table.RecordInput(input)
		table.RecordOutput(output)
	}
}
