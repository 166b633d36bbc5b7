package gateway

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"evac/internal/base/ids"
	"evac/internal/route/overlay/tunnel"
)

func buildMessage(kind tunnel.Kind, vm ids.VMID, number, size int) tunnel.Message {
	return tunnel.Message{From: 9, Record: tunnel.Record{Kind: kind, VM: vm, Epoch: ids.Epoch(number), Payload: bytes.Repeat([]byte{byte(number)}, size)}}
}

func TestFairQueueKeepsMessagesOfEachVMIntactAndInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var queue fairQueue
		expected := map[ids.VMID][]tunnel.Message{}
		requireNext := func(message tunnel.Message) {
			next := expected[message.VM][0]
			if message.From != next.From || message.Kind != next.Kind || message.Epoch != next.Epoch || !bytes.Equal(message.Payload, next.Payload) {
				t.Fatalf("popped %+v, expected %+v", message, next)
			}
			expected[message.VM] = expected[message.VM][1:]
		}
		for number := range 60 {
			message := buildMessage(tunnel.KindFromGuest, ids.VMID(rapid.IntRange(0, 3).Draw(t, "vm")), number, rapid.IntRange(0, 100).Draw(t, "size"))
			messages := slices.Repeat([]tunnel.Message{message}, rapid.IntRange(1, 20).Draw(t, "pushCount"))
			expected[message.VM] = append(expected[message.VM], messages...)
			queue.pushMessages(messages)
			queue.popMessages(rapid.IntRange(0, 12).Draw(t, "popCount"), requireNext)
		}
		queue.popMessages(60*20, requireNext)
		for vm, messages := range expected {
			if len(messages) > 0 || !queue.isEmpty() || queue.byteCount != 0 {
				t.Fatalf("VM %s lost %d messages, and %d bytes remain", vm, len(messages), queue.byteCount)
			}
		}
	})
}

func TestFloodIsDroppedAndDelaysOtherVMByOneQuantum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queue fairQueue
		flood := slices.Repeat([]tunnel.Message{buildMessage(tunnel.KindFromGuest, 1, 0, 1000)}, 200)
		for range 1000 {
			queue.pushMessages(flood)
			queue.popMessages(len(flood)/2, func(tunnel.Message) {})
			time.Sleep(time.Millisecond)
		}
		if queue.byteCount > maxStandingBytes || queue.droppedCount.Load() == 0 {
			t.Errorf("%d bytes are queued and %d packets were dropped", queue.byteCount, queue.droppedCount.Load())
		}
		queue.pushMessages(slices.Concat(flood, []tunnel.Message{buildMessage(tunnel.KindRedirect, 1, 0, 8), buildMessage(tunnel.KindFromGuest, 2, 0, 64)}))
		var popped []tunnel.Message
		queue.popMessages(maxStandingBytes, func(message tunnel.Message) { popped = append(popped, message) })
		if popped[quantumMessageCount].VM != 2 || popped[len(popped)-1].Kind != tunnel.KindRedirect {
			t.Errorf("message %d is of VM %s, and the last has kind %d", quantumMessageCount, popped[quantumMessageCount].VM, popped[len(popped)-1].Kind)
		}
	})
}

func TestForwardDoesNotWaitForFrozenGatewayAndLosesNoPacket(t *testing.T) {
	c := startCluster(t)
	runWhileFrozen := c.startGatewayProcess()
	client, source := c.startMarkerClient()
	unblock := func() {}
	runWhileFrozen(func() {
		// Without its fence socket the gateway routes the queued packets to the source.
		_, unblock = c.blockFencePort()
		c.fillOverlaySocket(2000)
		c.requireSuccess(source.Forward(t.Context(), c.agents[1].id, 2))
		source.Close()
		target := c.agents[1].openPort(1, 2)
		for marker := range byte(10) {
			_, err := client.connection.Write([]byte{marker})
			c.requireSuccess(err)
		}
		time.AfterFunc(2*freezeDuration, func() { startEchoGuest(target) })
	})
	defer unblock()
	var markers []byte
	for c.requireSuccess(client.connection.SetReadDeadline(time.Now().Add(testTimeout))); len(markers) < 10; {
		markers = append(markers, 0)
		_, err := client.connection.Read(markers[len(markers)-1:])
		c.requireSuccess(err)
	}
	if slices.Sort(markers); len(slices.Compact(markers)) != 10 {
		t.Errorf("received markers %v, expected 0 to 9", markers)
	}
}
