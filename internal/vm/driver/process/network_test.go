package process_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/icmp"
	"golang.org/x/net/ipv4"
)

// createPayload returns up to maximumSize bytes that depend on stream and index.
func createPayload(stream, index, maximumSize int) string {
	random := rand.New(rand.NewPCG(uint64(stream), uint64(index)))
	payload := make([]byte, random.IntN(maximumSize+1))
	for offset := range payload {
		payload[offset] = byte(random.Uint32())
	}
	return string(payload)
}

// runEchoStreams pipelines VM.SEQ commands on each connection, half-closes it and checks every reply.
func runEchoStreams(t *testing.T, vm *testVM, connectionCount, commandCount, maximumSize int) {
	var group sync.WaitGroup
	defer group.Wait()
	for stream := range connectionCount {
		c, err := dialClient(vm.address)
		if err != nil {
			t.Error(err)
			return
		}
		group.Go(func() {
			for index := range commandCount {
				if err := c.sendCommand("VM.SEQ", createPayload(stream, index, maximumSize)); err != nil {
					t.Errorf("stream %d, command %d: %v", stream, index, err)
					return
				}
			}
			if err := c.CloseWrite(); err != nil {
				t.Error(err)
			}
		})
		group.Go(func() {
			defer c.Close()
			for index := range commandCount {
				fields := strings.SplitN(c.readReply(), " ", 4)
				if len(fields) != 4 || fields[0] != strconv.Itoa(index+1) || fields[3] != createPayload(stream, index, maximumSize) {
					t.Errorf("stream %d: reply %d is %.60q", stream, index+1, fields)
					return
				}
			}
			if _, err := c.reader.ReadByte(); err != io.EOF {
				t.Errorf("stream %d: read after the last reply returned %v, expected EOF", stream, err)
			}
		})
	}
}

func TestDataIsIntactUnderLossReorderingAndDuplication(t *testing.T) {
	t.Parallel()
	vm := startVM(t, 64<<20, 0.05, nil)
	runEchoStreams(t, vm, 8, 40, 32<<10)
}

func TestDataIsIntactAcrossMigrationsUnderLoss(t *testing.T) {
	t.Parallel()
	vm := startVM(t, 32<<20, 0.05, map[string]string{"dirty_rate": "20MiB/s"})
	vm.runDuringMigrations(func() { runEchoStreams(t, vm, 8, 200, 2<<10) })
	vm.connectClient().expectReply(t, "+OK", "VM.VERIFY")
}

func TestLargeCommandsShareSmallMemory(t *testing.T) {
	t.Parallel()
	runEchoStreams(t, startVM(t, 4<<20, 0, nil), 30, 4, 64<<10)
}

func TestSmallestGuestServesHundredConnections(t *testing.T) {
	t.Parallel()
	runEchoStreams(t, startVM(t, 1<<20, 0, nil), 100, 5, 512)
}

func TestTwentyThousandConnectionsSurviveMigration(t *testing.T) {
	t.Parallel()
	const processCount, connectionsPerProcess = 4, 5000
	vm := startVM(t, 320<<20, 0, map[string]string{"zero": "0.99"})
	var inputs []io.Writer
	var outputs []*bufio.Scanner
	for range processCount {
		command := createSubprocess(t, "client", vm.address, strconv.Itoa(connectionsPerProcess))
		input, err := command.StdinPipe()
		requireNoError(t, err)
		output, err := command.StdoutPipe()
		requireNoError(t, err)
		requireNoError(t, command.Start())
		t.Cleanup(func() { _ = command.Wait() }) // The test's context kills it.
		inputs, outputs = append(inputs, input), append(outputs, bufio.NewScanner(output))
	}
	runRound := func() {
		for _, input := range inputs {
			fmt.Fprintln(input, vm.config.Epoch)
		}
		for index, output := range outputs {
			if !output.Scan() {
				t.Fatalf("client process %d failed", index)
			}
		}
	}
	runRound()
	control := vm.connectClient()
	if count := control.getInfoNumber(t, "connections"); count != processCount*connectionsPerProcess+1 {
		t.Fatalf("guest has %d connections, expected 20,001", count)
	}

	// Once the last delayed ACK has arrived, only the header page changes.
	waitUntil(t, "idle connections dirty no pages", func() bool {
		requireNoError(t, vm.instance.Resume(t.Context(), vm.pauseGuest()))
		vm.switchInstance(vm.instance)
		before := vm.hashMemoryFrom(pageSize)
		time.Sleep(300 * time.Millisecond)
		return vm.hashMemoryFrom(pageSize) == before
	})
	logPauseLatency(t, vm, control)
	vm.migrateGuest(nil)
	control.expectReply(t, "+PONG", "PING")
	t.Logf("Resume in a new process until a reply: %v", time.Since(vm.resumedAt))
	runRound()
	control.expectReply(t, "+OK", "VM.VERIFY")
}

func TestZeroWindowReopensAfterMigration(t *testing.T) {
	t.Parallel()
	const commandCount = 300
	vm := startVM(t, 16<<20, 0, nil)
	c, value := vm.connectClient(), strings.Repeat("v", 60000)
	c.expectReply(t, "+OK", "SET", "key", value)
	for range commandCount {
		requireNoError(t, c.sendCommand("GET", "key"))
	}
	time.Sleep(time.Second) // The client's receive buffer fills, and the guest probes its window.
	vm.migrateGuest(nil)
	vm.connectClient().expectReply(t, "+PONG", "PING")
	for index := range commandCount {
		if reply := c.readReply(); reply != value {
			t.Fatalf("reply %d is %.60q", index, reply)
		}
	}
}

func TestRebootResetsOldConnections(t *testing.T) {
	t.Parallel()
	vm := startVM(t, 4<<20, 0, nil)
	c := vm.connectClient()
	c.expectReply(t, "+PONG", "PING")
	requireNoError(t, vm.instance.Close())
	rebooted := vm.startInstance(createMemory(t, vm.config.MemoryBytes))
	requireNoError(t, rebooted.Boot(t.Context(), 7))
	vm.switchInstance(rebooted)
	if reply := c.runCommand("PING"); !strings.Contains(reply, "connection reset") {
		t.Errorf("PING on the old connection returned %q, expected a reset", reply)
	}
	vm.connectClient().expectReply(t, "1 0000000000000007 2 x", "VM.SEQ", "x")
	if identification := vm.lastIdentification.Load(); identification != 2 {
		t.Errorf("IPv4 identification is %d, expected epoch 2", identification)
	}
	if _, err := dialClient(net.JoinHostPort(vm.config.Address.String(), "80")); err == nil || !strings.Contains(err.Error(), "refused") {
		t.Errorf("dial of a closed port returned %v, expected a refusal", err)
	}
}

func TestClosedConnectionsReleaseControlBlocks(t *testing.T) {
	t.Parallel()
	vm := startVM(t, 4<<20, 0, nil) // It has 256 control blocks.
	for index := range 900 {
		c := vm.connectClient()
		c.expectReply(t, "+PONG", "PING")
		switch {
		case index%10 == 0:
			c.expectReply(t, "+OK", "QUIT")
			if _, err := c.reader.ReadByte(); err != io.EOF {
				t.Fatalf("read after QUIT returned %v, expected EOF", err)
			}
		case index%2 == 0:
			requireNoError(t, c.SetLinger(0))
		}
		requireNoError(t, c.Close())
	}
	control := vm.connectClient()
	waitUntil(t, "one connection remains", func() bool { return control.getInfoNumber(t, "connections") == 1 })
}

func TestGuestAnswersICMPEcho(t *testing.T) {
	t.Parallel()
	vm := startVM(t, 1<<20, 0, nil)
	socket, err := net.Dial("ip4:icmp", vm.config.Address.String())
	requireNoError(t, err)
	defer socket.Close()
	requireNoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
	message := icmp.Message{Type: ipv4.ICMPTypeEcho, Body: &icmp.Echo{ID: 1, Seq: 2, Data: []byte("odd")}}
	request, err := message.Marshal(nil)
	requireNoError(t, err)
	_, err = socket.Write(request)
	requireNoError(t, err)
	message.Type = ipv4.ICMPTypeEchoReply
	expected, err := message.Marshal(nil)
	requireNoError(t, err)
	reply := make([]byte, 100)
	size, _, err := socket.(*net.IPConn).ReadFrom(reply)
	if err != nil || !bytes.Equal(reply[:size], expected) {
		t.Errorf("reply is %x (%v), expected %x", reply[:size], err, expected)
	}
}

func TestRedisToolsWorkAcrossMigrations(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("redis-benchmark"); err != nil {
		t.Skip(err)
	}
	vm := startVM(t, 16<<20, 0, map[string]string{"dirty_rate": "1MiB/s"})
	host := vm.config.Address.String()
	runTool := func(name string, arguments ...string) string {
		output, err := exec.CommandContext(t.Context(), name, append([]string{"-h", host}, arguments...)...).CombinedOutput()
		if err != nil || bytes.Contains(output, []byte("WARNING")) || bytes.Contains(output, []byte("rror")) {
			t.Errorf("%s %q: %v: %s", name, arguments, err, output)
		}
		t.Logf("%s %q: %s", name, arguments, output)
		return strings.TrimSpace(string(output))
	}
	vm.runDuringMigrations(func() {
		runTool("redis-benchmark", "--csv", "-n", "5000", "-t", "ping,set,get,incr")
		runTool("redis-benchmark", "--csv", "-n", "16000", "-P", "16", "-t", "set,get", "-r", "500")
		runTool("redis-benchmark", "--csv", "-n", "300", "-d", "65536", "-t", "set,get")
	})
	if count := runTool("redis-cli", "GET", "counter:__rand_int__"); count != "5000" {
		t.Errorf("counter is %s, expected 5000", count)
	}
}
