package tunnel

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
	"evac/internal/network/datagram"
	"evac/internal/network/pki"
	"evac/internal/vm/driver"
)

const testTimeout = 30 * time.Second

// testPath connects host 1 to host 2. Its tests poll both sockets themselves.
type testPath struct {
	*testing.T
	sender, receiver *Socket
	readers          [2]*Receiver
	// received holds the messages that have reached host 2.
	received []Message
}

func createLoopbackAddress() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, byte(1 + rand.IntN(250)), byte(rand.IntN(250)), byte(1 + rand.IntN(250))}), uint16(20000+rand.IntN(10000)))
}

// newTestPath makes host 1 a gateway with two writers. advertise, unless it is nil, returns the address at which the other host reaches a node.
func newTestPath(t *testing.T, packing Packing, advertise func(node netip.AddrPort) netip.AddrPort) *testPath {
	authority, err := pki.CreateAuthority(pki.Settings{VMNetwork: netip.MustParsePrefix("10.200.0.0/16"), GroupSize: 3})
	if err != nil {
		t.Fatal(err)
	}
	members := membership.NewStatic()
	listen := func(config Config) *Socket {
		config.Address, config.Authority = createLoopbackAddress(), authority
		member := membership.Member{ID: config.Host, Address: config.Address}
		if advertise != nil {
			member.Address = advertise(config.Address)
		}
		config.Members = members.Join(member)
		socket, err := Listen(config)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = socket.Close() })
		return socket
	}
	p := &testPath{T: t, sender: listen(Config{Host: 1, Role: RoleGateway, QueueCount: 2, Packing: packing}), receiver: listen(Config{Host: 2, QueueCount: 3})}
	// These are the queues of the other host's channel.
	p.readers = [2]*Receiver{p.sender.NewReceiver(0), p.receiver.NewReceiver(1)}
	return p
}

// pollUntil calls condition at least every millisecond.
func (p *testPath) pollUntil(description string, condition func() bool) {
	p.Helper()
	writers := slices.Concat(p.sender.writers, p.receiver.writers)
	var descriptors []unix.PollFd
	for _, writer := range writers {
		descriptors = append(descriptors, unix.PollFd{Fd: int32(writer.GetTimerDescriptor()), Events: unix.POLLIN})
	}
	for _, reader := range p.readers {
		descriptors = append(descriptors, unix.PollFd{Fd: int32(reader.GetDescriptor()), Events: unix.POLLIN})
	}
	for deadline := time.Now().Add(testTimeout); !condition(); {
		if time.Now().After(deadline) {
			p.Fatalf("timeout waiting until %s", description)
		}
		_, _ = unix.Poll(descriptors, 1)
		for index, writer := range writers {
			if descriptors[index].Revents != 0 {
				writer.HandleTimer()
			}
		}
		p.readers[0].ReceiveBatch(func([]Message) {})
		p.readers[1].ReceiveBatch(func(messages []Message) {
			for _, message := range messages {
				message.Payload = bytes.Clone(message.Payload)
				p.received = append(p.received, message)
			}
		})
	}
}

func (p *testPath) takeMessages(count int) []Message {
	p.Helper()
	p.pollUntil(fmt.Sprint(count, " messages arrive"), func() bool { return len(p.received) >= count })
	messages := p.received
	p.received = nil
	return messages
}

func buildPacketRecord(number, size int) Record {
	return Record{Kind: KindToGuest, VM: ids.VMID(number % 5), Epoch: ids.Epoch(number), Payload: bytes.Repeat([]byte{byte(number)}, size)}
}

func TestFullSizePacketFitsPathMTUOverIPv6(t *testing.T) {
	if size := 48 + channelSize + datagram.Overhead + datagramHeaderSize + recordHeaderSize + driver.MTU; size > PathMTU {
		t.Errorf("largest IPv6 packet has %d bytes", size)
	}
}

func TestRecordsOfAllWritersArriveIntactAndInOrder(t *testing.T) {
	p := newTestPath(t, Packing{MinInterval: time.Millisecond}, nil)
	rapid.Check(t, func(t *rapid.T) {
		lengths := rapid.SliceOfN(rapid.OneOf(rapid.IntRange(0, driver.MTU), rapid.Just(driver.MTU)), 1, 100).Draw(t, "lengths")
		for i, length := range lengths {
			writer := p.sender.GetWriter(rapid.IntRange(0, 1).Draw(t, "writer"))
			writer.appendRecord(2, buildPacketRecord(i, length), rapid.IntRange(0, 9).Draw(t, "kind") == 5)
			writer.Append(3, Record{Kind: KindAnnounce}) // Host 3 has no address.
			if rapid.Bool().Draw(t, "flushes") {
				writer.Flush()
			}
		}
		for _, writer := range p.sender.writers {
			writer.Flush()
		}
		for i, message := range p.takeMessages(len(lengths)) {
			if message.From != 1 || !reflect.DeepEqual(message.Record, buildPacketRecord(i, lengths[i])) {
				t.Fatalf("message %d is %+v", i, message)
			}
		}
	})
	if p.sender.GetSendFailureCount() == 0 {
		t.Error("datagrams without an address were not counted")
	}
}

func TestConcurrentWritersKeepTheirOrder(t *testing.T) {
	const recordCount = 500
	p := newTestPath(t, Packing{MinInterval: 100 * time.Microsecond}, nil)
	var writers sync.WaitGroup
	defer writers.Wait()
	for index, writer := range p.sender.writers {
		writers.Go(func() {
			for number := range recordCount {
				writer.Append(2, Record{Kind: KindToGuest, VM: ids.VMID(index), Epoch: ids.Epoch(number), Payload: make([]byte, 40)})
				writer.Flush()
			}
		})
	}
	var expected [2]ids.Epoch
	for _, message := range p.takeMessages(2 * recordCount) {
		if expected[message.VM]++; message.Epoch+1 != expected[message.VM] {
			t.Fatalf("writer %d: received record %d, expected %d", message.VM, message.Epoch, expected[message.VM]-1)
		}
	}
}

func TestPacketsWaitForTheIntervalUnlessFirstOrFollowedByControlRecord(t *testing.T) {
	p := newTestPath(t, Packing{MinInterval: 1000 * time.Hour}, nil)
	requireDatagramCount := func(expected int64) {
		t.Helper()
		if count := p.sender.GetDatagramCount(); count != expected {
			t.Fatalf("%d datagrams were sent, expected %d", count, expected)
		}
	}
	for number := range 10 {
		writer := p.sender.GetWriter(number % 2)
		writer.Append(2, buildPacketRecord(number, 64))
		writer.Flush()
		writer.HandleTimer()
		requireDatagramCount(1)
	}
	p.sender.GetWriter(0).AppendControl(2, Record{Kind: KindRedirectAck})
	p.sender.GetWriter(0).Flush()
	requireDatagramCount(2)
	if messages := p.takeMessages(11); messages[10].Kind != KindRedirectAck {
		t.Errorf("the last message is %+v, expected the control record", messages[10])
	}
	p.sender.GetWriter(0).Append(2, buildPacketRecord(11, 64))
	p.sender.GetWriter(1).FlushAll()
	requireDatagramCount(3)
	for _, step := range []struct {
		expedited []ids.HostID
		expected  int64
	}{{[]ids.HostID{3}, 3}, {[]ids.HostID{2}, 4}, {nil, 4}} {
		p.sender.GetWriter(0).Append(2, buildPacketRecord(12, 64))
		p.sender.GetWriter(0).Expedite(step.expedited)
		p.sender.GetWriter(0).Flush()
		requireDatagramCount(step.expected)
	}
}

func TestPostponedPacketsWaitForAnotherRecordOrTheTimer(t *testing.T) {
	p := newTestPath(t, Packing{}, nil)
	writer, receiver := p.sender.GetWriter(0), p.readers[1]
	sendPostponedPackets := func(count int) {
		receiver.PostponePackets(1000 * time.Hour)
		for number := range count {
			writer.AppendControl(2, buildPacketRecord(number, 64))
			writer.Flush()
		}
		p.pollUntil("the packets are read", func() bool { return len(receiver.messages) == count })
		if len(p.received) > 0 {
			t.Fatalf("%d packets were passed on, expected none", len(p.received))
		}
	}
	sendPostponedPackets(3)
	writer.AppendControl(2, Record{Kind: KindRedirectAck})
	writer.Flush()
	if messages := p.takeMessages(4); !reflect.DeepEqual(messages[0].Record, buildPacketRecord(0, 64)) || messages[3].Kind != KindRedirectAck {
		t.Errorf("received %+v, expected three packets and then the control record", messages)
	}

	sendPostponedPackets(2)
	receiver.timer.setDelay(0) // This stands for the end of the duration.
	descriptors := []unix.PollFd{{Fd: int32(receiver.GetTimerDescriptor()), Events: unix.POLLIN}}
	isTimerReadable := func() bool {
		count, _ := unix.Poll(descriptors, 0)
		return count > 0
	}
	p.pollUntil("the timer expires", isTimerReadable)
	packetCount := 0
	if receiver.HandleTimer(func(messages []Message) { packetCount += len(messages) }); packetCount != 2 || isTimerReadable() {
		t.Errorf("the timer passed %d packets and is readable: %t, expected 2 and false", packetCount, isTimerReadable())
	}
	writer.AppendControl(2, buildPacketRecord(0, 64))
	writer.Flush()
	p.takeMessages(1)
}

func TestAgentAdoptsTheIntervalThatItsGatewayRequests(t *testing.T) {
	p := newTestPath(t, Packing{MaxDatagramRate: 1}, nil)
	queue := p.receiver.queues.ensureQueue(1, readClock())
	p.pollUntil("the agent has the longest interval", func() bool {
		p.sender.GetWriter(0).Append(2, buildPacketRecord(0, 64))
		p.sender.GetWriter(0).Flush()
		return time.Duration(queue.peerInterval.Load()) == MaxInterval
	})
	p.receiver.GetWriter(0).Append(1, buildPacketRecord(0, 64))
	p.receiver.GetWriter(0).Flush()
	if queue.dueTime <= queue.useTime || queue.dueTime%MaxInterval != 0 {
		t.Errorf("after a send at %v the next is due at %v, expected the next multiple of %v", queue.useTime, queue.dueTime, MaxInterval)
	}
}

func TestWriterReplacesRetiredQueue(t *testing.T) {
	p := newTestPath(t, Packing{}, nil)
	for number := range 2 {
		p.sender.GetWriter(0).Append(2, buildPacketRecord(number, 64))
		later := readClock() + 2*queueRetention
		if p.sender.queues.ensureQueue(ids.HostID(10+number), later); p.sender.queues.getQueue(2) == nil {
			t.Fatal("a queue with a record was retired")
		}
		p.sender.GetWriter(0).Flush()
		p.takeMessages(1)
		if p.sender.queues.ensureQueue(ids.HostID(20+number), readClock()+2*queueRetention); p.sender.queues.getQueue(2) != nil {
			t.Fatal("an idle queue was kept")
		}
	}
}

func TestWriterAndReceiverDoNotAllocate(t *testing.T) {
	p := newTestPath(t, Packing{}, nil)
	writer, record, receivedCount := p.sender.GetWriter(0), buildPacketRecord(0, 100), 0
	countMessages := func(messages []Message) { receivedCount += len(messages) }
	if count := testing.AllocsPerRun(100, func() {
		writer.AppendControl(2, record)
		writer.Flush()
		p.readers[1].ReceiveBatch(countMessages)
	}); count != 0 || receivedCount == 0 {
		t.Errorf("one datagram needs %v allocations, and %d arrived in the queue of their channel", count, receivedCount)
	}
}

func TestListenRefusesPortInUse(t *testing.T) {
	if _, err := Listen(newTestPath(t, Packing{}, nil).sender.config); !errors.Is(err, syscall.EADDRINUSE) {
		t.Errorf("error %v, expected EADDRINUSE", err)
	}
}

func FuzzDecodeMessages(f *testing.F) {
	f.Add(appendRecord(appendDatagramHeader(nil), NewRedirect(1, 2, 3)))
	f.Add(appendRecord([]byte{formatVersion, 0xff, 0xff}, Record{Kind: kindPathAck, Epoch: 1, Payload: []byte{0xc0, 0x22}}))
	f.Fuzz(func(t *testing.T, plaintext []byte) {
		messages, err := decodeMessages(nil, 1, time.Time{}, plaintext)
		if err != nil {
			if len(messages) > 0 {
				t.Fatalf("%x gave %+v and the error %v", plaintext, messages, err)
			}
			return
		}
		encoded := bytes.Clone(plaintext[:datagramHeaderSize])
		receiver := Receiver{socket: &Socket{}}
		queue := receiver.socket.queues.ensureQueue(1, 0)
		queue.path.startRound(0, maxQueuedBytes)
		for _, message := range messages {
			encoded = appendRecord(encoded, message.Record)
			message.GetRedirectOwner()
			message.GetPermit()
			ParseAddresses(message.Payload)
			if message.Kind == kindPathAck {
				receiver.handlePathMessage(message)
			}
		}
		if interval, mtu := getRequestedInterval(plaintext), queue.path.getMTU(); !bytes.Equal(encoded, plaintext) || interval > MaxInterval || mtu > probedMTUs[0] {
			t.Fatalf("%x gave %+v, the interval %v and the MTU %d", plaintext, messages, interval, mtu)
		}
	})
}

func TestAgentTakesItsBacklogInOneBatchAndPacksItsOutput(t *testing.T) {
	const datagramCount = 10 * receiveBatchSize
	p := newTestPath(t, Packing{}, nil)
	// Loopback delivers a datagram within its system call, unless the kernel defers that work.
	for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); {
		for number := range datagramCount {
			p.sender.writers[0].AppendControl(2, buildPacketRecord(number, 64))
			p.sender.writers[0].Flush()
		}
		var batchSize int
		p.readers[1].ReceiveBatch(func(messages []Message) { batchSize = max(batchSize, len(messages)) })
		if batchSize >= datagramCount && p.receiver.GetInterval() == busyInterval {
			return
		}
		for p.readers[1].ReceiveBatch(func([]Message) {}) {
		}
	}
	t.Errorf("no batch had all %d queued datagrams with an interval of %s", datagramCount, busyInterval)
}
