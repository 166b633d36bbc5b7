package testbed

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sync/errgroup"
)

const (
	testPort   = 7000
	chunkBytes = 256 << 10
	// silenceTimeout is how long a test waits for a reply that must not come.
	silenceTimeout = 300 * time.Millisecond
	replyTimeout   = 30 * time.Second
)

// nodeWithGuestSessions is the name of a test node whose guests lead their own sessions, as those of an agent that runs as root do.
const nodeWithGuestSessions = "with-sessions"

// runTestNode starts a guest and serves lines on TCP: it answers "send N" with N bytes, and any
// other line with the node's name and the number of UDP datagrams that it has received. A gateway
// serves the whole VM network itself.
func runTestNode(arguments []string) error {
	name := arguments[0]
	guest := exec.Command(os.Args[0], "guest", "--name", "vm-of-"+name, "--epoch", "7")
	guest.SysProcAttr = &syscall.SysProcAttr{Setsid: name == nodeWithGuestSessions}
	if err := guest.Start(); err != nil {
		return err
	}
	datagrams, err := net.ListenPacket("udp4", fmt.Sprintf(":%d", testPort))
	if err != nil {
		return err
	}
	var datagramCount atomic.Int64
	go func() {
		for _, _, err := datagrams.ReadFrom(make([]byte, 16)); err == nil; _, _, err = datagrams.ReadFrom(make([]byte, 16)) {
			datagramCount.Add(1)
		}
	}()
	listener, err := net.Listen("tcp4", fmt.Sprintf(":%d", testPort))
	if err == nil && strings.HasPrefix(name, "gateway") {
		err = netlink.AddrAdd(&netlink.Dummy{LinkAttrs: netlink.LinkAttrs{Index: 1, Name: "lo"}}, &netlink.Addr{IPNet: convertPrefix(VMNetwork)})
	}
	for err == nil {
		var connection net.Conn
		if connection, err = listener.Accept(); err != nil {
			break
		}
		go func() {
			for scanner := bufio.NewScanner(connection); scanner.Scan(); {
				var length int
				if _, err := fmt.Sscanf(scanner.Text(), "send %d", &length); err == nil {
					for buffer := make([]byte, chunkBytes); length > 0; length -= chunkBytes {
						_, _ = connection.Write(buffer[:min(length, chunkBytes)])
					}
				} else if scanner.Text() == "exit" {
					panic("requested by the test")
				} else {
					fmt.Fprintln(connection, name, datagramCount.Load())
				}
			}
		}()
	}
	return err
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(replyTimeout); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", description)
		}
	}
}

func startTestNode(t *testing.T, local *Local, spec NodeSpec) Node {
	t.Helper()
	node, err := local.AddNode(spec)
	requireNoError(t, err)
	requireNoError(t, local.Start(t.Context(), spec.Name, []string{os.Args[0], "node", spec.Name}))
	dialNode(t, local, "", "tcp4", node.Address)
	return node
}

// dialNode connects from the named node, or from the client namespace if the name is empty.
func dialNode(t *testing.T, local *Local, from, network string, to netip.Addr) (connection net.Conn) {
	t.Helper()
	dial := func() (err error) {
		connection, err = net.DialTimeout(network, formatAddress(to, testPort), replyTimeout)
		return err
	}
	waitUntil(t, fmt.Sprintf("%q reaches %s", from, to), func() bool {
		if from == "" {
			return dial() == nil
		}
		return local.nodes[from].attachment.namespace.runInside(dial) == nil
	})
	t.Cleanup(func() { connection.Close() })
	return connection
}

func queryNode(connection net.Conn, timeout time.Duration) (name string, datagramCount int, err error) {
	_ = connection.SetDeadline(time.Now().Add(timeout))
	if _, err = fmt.Fprintln(connection, "query"); err == nil {
		_, err = fmt.Fscanln(connection, &name, &datagramCount)
	}
	return name, datagramCount, err
}

func requireSilence(t *testing.T, connection net.Conn) {
	t.Helper()
	if name, _, err := queryNode(connection, silenceTimeout); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("got the reply %q and error %v, expected a timeout", name, err)
	}
}

func requireReply(t *testing.T, connection net.Conn) {
	t.Helper()
	_, _, err := queryNode(connection, replyTimeout)
	requireNoError(t, err)
}

func receiveBytes(connection net.Conn, length int) error {
	_ = connection.SetDeadline(time.Now().Add(time.Minute))
	_, err := fmt.Fprintln(connection, "send", length)
	for buffer := make([]byte, chunkBytes); err == nil && length > 0; length -= chunkBytes {
		_, err = io.ReadFull(connection, buffer[:min(length, chunkBytes)])
	}
	return err
}

func measureRate(t *testing.T, connection net.Conn, length int64) float64 {
	t.Helper()
	startTime := time.Now()
	requireNoError(t, receiveBytes(connection, int(length)))
	return float64(length) / time.Since(startTime).Seconds()
}

func TestLinkIsCappedInBothDirections(t *testing.T) {
	runInSandbox(t, Config{}, func(local *Local) {
		const rate = 3_000_000
		capped := startTestNode(t, local, NodeSpec{Name: "capped", LinkBytesPerSecond: rate})
		uncapped := startTestNode(t, local, NodeSpec{Name: "uncapped"})
		sending, receiving := dialNode(t, local, "uncapped", "tcp4", capped.Address), dialNode(t, local, "capped", "tcp4", uncapped.Address)
		requireRateAtMost := func(limit int64) {
			t.Helper()
			for _, connection := range []net.Conn{sending, receiving} {
				// A token bucket lets its burst through at once, and HTB one whole GSO packet on credit.
				creditBytes := max(limit/250, 3<<10) + 64<<10
				length := limit/2 + creditBytes
				measured := measureRate(t, connection, length) * float64(length-creditBytes) / float64(length)
				if t.Logf("cap %d: %.0f bytes per second", limit, measured); measured > float64(limit) {
					t.Errorf("the rate exceeds the cap")
				}
			}
		}
		requireRateAtMost(rate)
		counters, err := local.GetLinkCounters("capped")
		if err != nil || min(counters.SentBytes, counters.ReceivedBytes) < rate/2 {
			t.Errorf("got the counters %+v and error %v", counters, err)
		}
		for _, override := range []int64{rate / 10, rate * 4} {
			restore, err := local.SetLink([]string{"capped"}, override)
			requireNoError(t, err)
			requireRateAtMost(override)
			requireNoError(t, restore())
		}
		requireRateAtMost(rate)
	})
}

func TestCrashIsSilentAndKillsGuests(t *testing.T) {
	runInSandbox(t, Config{}, func(local *Local) {
		crashed := startTestNode(t, local, NodeSpec{Name: "crashed", LinkBytesPerSecond: 1 << 20})
		startTestNode(t, local, NodeSpec{Name: "peer"})
		connection := dialNode(t, local, "peer", "tcp4", crashed.Address)
		requireReply(t, connection)
		guests, err := local.ListGuests()
		if err != nil || len(guests) != 2 || guests[0].Node != "crashed" || guests[0].VM != "vm-of-crashed" || guests[0].Epoch != 7 {
			t.Fatalf("got the guests %+v and error %v", guests, err)
		}
		requireNoError(t, local.Crash("crashed"))
		requireSilence(t, connection)
		if _, alive := readProcessStatus(fmt.Sprint("/proc/", guests[0].PID)); alive {
			t.Error("the guest survived the crash")
		}
		requireNoError(t, local.Start(t.Context(), "crashed", []string{os.Args[0], "node", "crashed"}))
		requireReply(t, dialNode(t, local, "peer", "tcp4", crashed.Address))
	})
}

func TestGuestsStayWithTheirNodeAfterRestartsOfItsAgent(t *testing.T) {
	runInSandbox(t, Config{}, func(local *Local) {
		const restartCount = 2
		startTestNode(t, local, NodeSpec{Name: nodeWithGuestSessions})
		var guests []Guest
		// Each start of a test node adds a guest.
		for startCount := 1; ; startCount++ {
			waitUntil(t, fmt.Sprintf("the node has %d guests", startCount), func() bool {
				guests, _ = local.ListGuests() // An error gives no guests.
				return len(guests) == startCount
			})
			if startCount > restartCount {
				break
			}
			restart, err := local.killAgent(local.nodes[nodeWithGuestSessions])
			requireNoError(t, err)
			requireNoError(t, restart())
		}
		requireNoError(t, local.Crash(nodeWithGuestSessions))
		for _, guest := range guests {
			if _, isAlive := readProcessStatus(fmt.Sprint("/proc/", guest.PID)); isAlive {
				t.Errorf("guest process %d survived the crash", guest.PID)
			}
		}
	})
}

func TestPauseFreezesNodeAndGuests(t *testing.T) {
	runInSandbox(t, Config{}, func(local *Local) {
		connection := dialNode(t, local, "", "tcp4", startTestNode(t, local, NodeSpec{Name: "paused"}).Address)
		guests, err := local.ListGuests()
		requireNoError(t, err)
		isGuestStopped := func() bool {
			status, _ := readProcessStatus(fmt.Sprint("/proc/", guests[0].PID))
			return status.isStopped()
		}
		resume, err := local.Pause("paused")
		requireNoError(t, err)
		resumeOverlapping, err := local.Pause("paused")
		requireNoError(t, errors.Join(err, resumeOverlapping()))
		waitUntil(t, "the guest stops", isGuestStopped)
		local.nodes["paused"].tree.waitUntilRootStopped(replyTimeout)
		requireSilence(t, connection)
		requireNoError(t, resume())
		requireReply(t, connection)
		waitUntil(t, "the guest runs", func() bool { return !isGuestStopped() })
	})
}

func TestPartitionCutsOffOnlyOtherNodes(t *testing.T) {
	runInSandbox(t, Config{}, func(local *Local) {
		inside, neighbour := startTestNode(t, local, NodeSpec{Name: "inside"}), startTestNode(t, local, NodeSpec{Name: "neighbour"})
		outside := startTestNode(t, local, NodeSpec{Name: "outside"})
		// passesDatagram reports whether a datagram arrives within timeout.
		passesDatagram := func(from, to Node, timeout time.Duration) bool {
			management := dialNode(t, local, "", "tcp4", to.Address)
			_, countBefore, err := queryNode(management, replyTimeout)
			requireNoError(t, err)
			fmt.Fprint(dialNode(t, local, from.Name, "udp4", to.Address), "x")
			for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
				if _, count, _ := queryNode(management, replyTimeout); count > countBefore {
					return true
				}
			}
			return false
		}
		for _, oneWay := range []bool{false, true} {
			heal, err := local.Partition([]string{"inside", "neighbour"}, oneWay)
			requireNoError(t, err)
			if passesDatagram(outside, inside, silenceTimeout) || !passesDatagram(inside, neighbour, replyTimeout) {
				t.Errorf("oneWay %t: the wrong nodes are cut off", oneWay)
			}
			if oneWay && !passesDatagram(inside, outside, replyTimeout) || !oneWay && passesDatagram(inside, outside, silenceTimeout) {
				t.Errorf("oneWay %t: wrong handling of outgoing packets", oneWay)
			}
			requireNoError(t, heal())
			if !passesDatagram(outside, inside, replyTimeout) {
				t.Errorf("oneWay %t: the partition did not heal", oneWay)
			}
		}
	})
}

func TestClientsAreRoutedToHealthyGateways(t *testing.T) {
	runInSandbox(t, Config{}, func(local *Local) {
		for _, name := range []string{"gateway-0", "gateway-1"} {
			startTestNode(t, local, NodeSpec{Name: name, IsGateway: true})
		}
		requireGateways := func(expected ...string) {
			t.Helper()
			var names []string
			for range 40 {
				name, _, err := queryNode(dialNode(t, local, "", "tcp4", VMNetwork.Addr().Next()), replyTimeout)
				requireNoError(t, err)
				names = append(names, name)
			}
			if slices.Sort(names); !slices.Equal(slices.Compact(names), expected) {
				t.Fatalf("connections reached %q, expected %q", names, expected)
			}
		}
		requireGateways("gateway-0", "gateway-1")
		resume, err := local.Pause("gateway-0")
		requireNoError(t, err)
		requireGateways("gateway-1")
		heal, err := local.Partition([]string{"gateway-1"}, false)
		requireNoError(t, errors.Join(err, resume()))
		requireGateways("gateway-0")
		requireNoError(t, errors.Join(heal(), local.Crash("gateway-0")))
		requireGateways("gateway-1")
		requireNoError(t, local.Start(t.Context(), "gateway-0", []string{os.Args[0], "node", "gateway-0"}))
		requireGateways("gateway-0", "gateway-1")
	})
}

func TestZoneRTTDelaysPacketsBetweenZones(t *testing.T) {
	const zoneRTT = 20 * time.Millisecond
	runInSandbox(t, Config{ZoneRTT: zoneRTT}, func(local *Local) {
		startTestNode(t, local, NodeSpec{Name: "a-0", Zone: "a"})
		near, far := startTestNode(t, local, NodeSpec{Name: "a-1", Zone: "a"}), startTestNode(t, local, NodeSpec{Name: "b-0", Zone: "b"})
		measureRTT := func(connection net.Conn) time.Duration {
			startTime := time.Now()
			requireReply(t, connection)
			return time.Since(startTime)
		}
		nearConnection, farConnection := dialNode(t, local, "a-0", "tcp4", near.Address), dialNode(t, local, "a-0", "tcp4", far.Address)
		waitUntil(t, "a round trip inside the zone is not delayed", func() bool { return measureRTT(nearConnection) < zoneRTT })
		rtt := measureRTT(farConnection)
		if t.Logf("RTT %s, %.0f bytes per second", rtt, measureRate(t, farConnection, 16<<20)); rtt < zoneRTT {
			t.Errorf("the round trip between zones took less than %s", zoneRTT)
		}
	})
}

func TestRestoreDataRollsBackToSparseCopy(t *testing.T) {
	runInSandbox(t, Config{}, func(local *Local) {
		node := startTestNode(t, local, NodeSpec{Name: "host"})
		keptPath, removedPath := filepath.Join(node.DataDirectory, "kept"), filepath.Join(node.DataDirectory, "removed")
		requireNoError(t, errors.Join(os.WriteFile(keptPath, []byte("old"), 0o600), os.WriteFile(removedPath, nil, 0o600)))
		requireNoError(t, local.SaveData("host", func(isFrozen bool) {
			if isFrozen { // between the two passes of the copy
				requireNoError(t, errors.Join(os.WriteFile(keptPath, []byte("saved"), 0o600), os.Truncate(keptPath, 1<<20), os.Remove(removedPath)))
			}
		}))
		requireNoError(t, errors.Join(os.WriteFile(keptPath, []byte("new"), 0o600), os.WriteFile(removedPath, nil, 0o600)))
		if local.RestoreData("host") == nil {
			t.Error("RestoreData accepted a running node")
		}
		requireNoError(t, errors.Join(local.Crash("host"), local.RestoreData("host")))
		files, err := local.ListFiles("host")
		if err != nil || len(files) != 1 || files[0].SizeBytes != 1<<20 || files[0].AllocatedBytes >= 1<<20 {
			t.Errorf("got the files %+v and error %v", files, err)
		}
		if data, _ := os.ReadFile(keptPath); !strings.HasPrefix(string(data), "saved\x00") {
			t.Errorf("the restored file starts with %.8q", data)
		}
	})
}

func TestUnexpectedExitIsReportedWithItsPanic(t *testing.T) {
	exits := make(chan error, 1)
	runInSandbox(t, Config{OnExit: func(_ string, err error) { exits <- err }}, func(local *Local) {
		fmt.Fprintln(dialNode(t, local, "", "tcp4", startTestNode(t, local, NodeSpec{Name: "host"}).Address), "exit")
		if err := <-exits; !strings.Contains(err.Error(), "panic: requested by the test") {
			t.Errorf("got %v", err)
		}
	})
}

func TestFastLinkIsCapped(t *testing.T) {
	runInSandbox(t, Config{}, func(local *Local) {
		const rate = 25e9 / 8
		startTestNode(t, local, NodeSpec{Name: "receiver", LinkBytesPerSecond: rate})
		sender := startTestNode(t, local, NodeSpec{Name: "sender", LinkBytesPerSecond: rate})
		connections := make([]net.Conn, 8)
		for index := range connections {
			connections[index] = dialNode(t, local, "receiver", "tcp4", sender.Address)
		}
		const length = 256 << 20
		startTime := time.Now()
		var group errgroup.Group
		for _, connection := range connections {
			group.Go(func() error { return receiveBytes(connection, length) })
		}
		requireNoError(t, group.Wait())
		measured := float64(length*len(connections)) / time.Since(startTime).Seconds()
		if t.Logf("cap %.0f: %.0f bytes per second", rate, measured); measured > 1.05*rate {
			t.Errorf("the rate exceeds the cap")
		}
	})
}
