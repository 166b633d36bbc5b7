package tunnel

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"pgregory.net/rapid"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
	"evac/internal/network/datagram"
	"evac/internal/network/pki"
	"evac/internal/vm/driver"
)

// listenPair returns the sockets of hosts 1 and 2.
func listenPair(t *testing.T) (sender, receiver *Socket) {
	authority, err := pki.CreateAuthority(pki.Settings{VMNetwork: netip.MustParsePrefix("10.200.0.0/16"), GroupSize: 3})
	if err != nil {
		t.Fatal(err)
	}
	members := membership.NewStatic()
	listen := func(host ids.HostID) *Socket {
		address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, byte(1 + rand.IntN(250)), byte(rand.IntN(250)), byte(host)}), uint16(20000+rand.IntN(10000)))
		socket, err := Listen(Config{Host: host, Address: address, Authority: authority, QueueCount: 3, Members: members.Join(membership.Member{ID: host, Address: address})})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = socket.Close() })
		return socket
	}
	return listen(1), listen(2)
}

func TestDatagramFitsPathMTUOverIPv6(t *testing.T) {
	if size := channelSize + maxPlaintextSize + datagram.Overhead + 48; size > PathMTU {
		t.Errorf("largest IPv6 packet has %d bytes", size)
	}
}

func TestRecordsArriveIntactAndInOrder(t *testing.T) {
	sender, receiver := listenPair(t)
	received := make(chan Message, 1000)
	go func() {
		_ = receiver.Receive(func() func([]Message) {
			return func(messages []Message) {
				for _, message := range messages {
					message.Payload = bytes.Clone(message.Payload)
					received <- message
				}
			}
		})
	}()
	rapid.Check(t, func(t *rapid.T) {
		lengths := rapid.SliceOfN(rapid.OneOf(rapid.IntRange(0, driver.MTU), rapid.Just(driver.MTU)), 1, 200).Draw(t, "lengths")
		writer := sender.AcquireWriter(7)
		for i, length := range lengths {
			writer.Append(2, Record{Kind: KindToGuest, VM: 7, Epoch: ids.Epoch(i), Payload: bytes.Repeat([]byte{byte(i)}, length)})
			writer.Append(3, Record{Kind: KindAnnounce}) // Host 3 has no address.
		}
		writer.Release()
		for i, length := range lengths {
			select {
			case m := <-received:
				if m.From != 1 || m.Kind != KindToGuest || m.VM != 7 || m.Epoch != ids.Epoch(i) || !bytes.Equal(m.Payload, bytes.Repeat([]byte{byte(i)}, length)) {
					t.Fatalf("message %d is %+v", i, m)
				}
			case <-time.After(20 * time.Second):
				t.Fatalf("message %d did not arrive", i)
			}
		}
	})
	if sender.GetSendFailureCount() == 0 {
		t.Error("datagrams without an address were not counted")
	}
}

func TestWriterAndReceiverDoNotAllocate(t *testing.T) {
	sender, socket := listenPair(t)
	writer, receiver, payload, receivedCount := sender.AcquireWriter(1), socket.NewReceiver(1), make([]byte, 100), 0
	countMessages := func(messages []Message) { receivedCount += len(messages) }
	if count := testing.AllocsPerRun(100, func() {
		writer.Append(2, Record{Kind: KindToGuest, Payload: payload})
		writer.Flush()
		receiver.ReceiveBatch(countMessages)
	}); count != 0 || receivedCount == 0 {
		t.Errorf("one datagram needs %v allocations, and %d arrived in the queue of their channel", count, receivedCount)
	}
}

func TestListenRefusesPortInUse(t *testing.T) {
	socket, _ := listenPair(t)
	if _, err := Listen(socket.config); !errors.Is(err, syscall.EADDRINUSE) {
		t.Errorf("error %v, expected EADDRINUSE", err)
	}
}

func FuzzDecodeMessages(f *testing.F) {
	f.Add(appendRecord([]byte{formatVersion}, NewRedirect(1, 2, 3)))
	f.Fuzz(func(t *testing.T, plaintext []byte) {
		messages, err := decodeMessages(nil, 1, time.Time{}, plaintext)
		encoded := []byte{formatVersion}
		for _, message := range messages {
			encoded = appendRecord(encoded, message.Record)
			message.GetRedirectOwner()
			ParseAddresses(message.Payload)
		}
		if (err != nil && len(messages) > 0) || (err == nil && !bytes.Equal(encoded, plaintext)) {
			t.Fatalf("%x gave %+v, error %v", plaintext, messages, err)
		}
	})
}
