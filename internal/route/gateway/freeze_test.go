package gateway

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/ids"
	"evac/internal/network/pki"
	"evac/internal/route/overlay"
	"evac/internal/route/overlay/tunnel"
)

const (
	// authorityVariable makes the test binary run gateway 0 with the authority in that directory.
	authorityVariable = "EVAC_GATEWAY_TEST_AUTHORITY"
	// freezeDuration exceeds the drill's transit allowance and is shorter than the leases.
	freezeDuration = 200 * time.Millisecond
)

func runGatewayProcess(authorityDirectory string) {
	authority, err := pki.LoadAuthority(vfs.Default, authorityDirectory)
	if err == nil {
		err = Run(context.Background(), buildGatewayConfig(0, authority))
	}
	fmt.Fprintln(os.Stderr, err)
	os.Exit(1)
}

func getExecutablePath() string {
	path, _ := os.Executable()
	return path
}

// runGatewayCommand starts gateway 0 with child, which must run the test binary.
func (c *testCluster) runGatewayCommand(child *exec.Cmd) {
	directory := c.TempDir()
	c.requireSuccess(c.authority.Save(vfs.Default, directory))
	child.Env, child.Stderr = append(os.Environ(), authorityVariable+"="+directory), os.Stderr
	child.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	c.requireSuccess(child.Start())
	c.Cleanup(func() { _, _ = child.Process.Kill(), child.Wait() })
	c.waitUntilGatewayIsKnown(0)
}

// startGatewayProcess starts gateway 0 in a child process. The returned function calls action while
// that process is stopped, and continues it freezeDuration later.
func (c *testCluster) startGatewayProcess() (runWhileFrozen func(action func())) {
	child := exec.Command(getExecutablePath())
	c.runGatewayCommand(child)
	return func(action func()) {
		c.requireSuccess(child.Process.Signal(syscall.SIGSTOP))
		c.requireSuccess(unix.Waitid(unix.P_PID, child.Process.Pid, new(unix.Siginfo), unix.WSTOPPED, nil))
		action()
		time.Sleep(freezeDuration)
		c.requireSuccess(child.Process.Signal(syscall.SIGCONT))
	}
}

// fillOverlaySocket sends invalid datagrams to the queue of the first agent in gateway 0. 30,000 exceed its receive buffer.
func (c *testCluster) fillOverlaySocket(datagramCount int) {
	node := getNodeAddress(10)
	connection, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(node.Addr(), node.Port()+tunnel.PortOffset)))
	c.requireSuccess(err)
	defer connection.Close()
	datagram := make([]byte, maxUDPPayloadSize)
	datagram[0] = byte(tunnel.GetChannel(c.agents[0].id))
	for range datagramCount {
		_, err = connection.Write(datagram)
		c.requireSuccess(err)
	}
}

// markerClient is a UDP client of VM 1 that receives packets with a one-byte payload.
type markerClient struct {
	*testCluster
	connection *net.UDPConn
}

// startMarkerClient creates VM 1 and returns its port at epoch 1, with a valid route.
func (c *testCluster) startMarkerClient() (markerClient, *overlay.Port) {
	port := c.agents[0].openPort(1, 1)
	startEchoGuest(port)
	c.createAddress(1)
	client := markerClient{c, c.dialGuest(1)}
	c.requireSuccess(exchangePackets(client.connection, 0, 1, 16, testTimeout))
	return client, port
}

func (m markerClient) sendMarker(port *overlay.Port, marker byte) {
	port.SendPackets([][]byte{m.buildMarker(marker, 1)})
}

// buildMarker returns a UDP packet without a UDP checksum from VM 1 to the client.
func (m markerClient) buildMarker(marker byte, payloadSize int) []byte {
	packet := append(buildPacket(getVMAddress(1), clientAddress, 0), bytes.Repeat([]byte{marker}, payloadSize)...)
	packet[3], packet[8], packet[9] = byte(len(packet)), 64, unix.IPPROTO_UDP
	var sum uint32
	for offset := 0; offset < 20; offset += 2 {
		sum += uint32(binary.BigEndian.Uint16(packet[offset:]))
	}
	binary.BigEndian.PutUint16(packet[10:], ^uint16(sum+sum>>16))
	packet[21], packet[25] = 7, byte(len(packet)-20)
	binary.BigEndian.PutUint16(packet[22:], netip.MustParseAddrPort(m.connection.LocalAddr().String()).Port())
	return packet
}

func (m markerClient) requireMarker(expected byte) {
	m.Helper()
	var payload [1]byte
	m.requireSuccess(m.connection.SetReadDeadline(time.Now().Add(testTimeout)))
	if _, err := m.connection.Read(payload[:]); err != nil || payload[0] != expected {
		stats, _ := m.getStats(0)
		m.Fatalf("received marker %d and error %v, expected marker %d; the gateway has %+v, and the second agent %+v", payload[0], err, expected, stats, m.agents[1].endpoint.GetStats())
	}
}

// pauseSource calls a port as the source of a migration does before its handoff.
func (c *testCluster) pauseSource(source *overlay.Port, sendLastPacket func()) {
	c.requireSuccess(source.ShortenPermits(c.Context()))
	sendLastPacket()
	source.Hold()
	source.RevokePermits()
}

func TestFrozenGatewayPassesNoPacketOfSupersededEpoch(t *testing.T) {
	for name, test := range map[string]struct {
		isAnnounced bool
		extraFreeze time.Duration
	}{"announcement is queued": {true, 0}, "announcement is lost": {false, 0}, "announcement is lost and a tick is late": {false, 1500 * time.Millisecond}} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			runWhileFrozen := c.startGatewayProcess()
			client, source := c.startMarkerClient()
			const targetEpoch ids.Epoch = 2
			target := c.agents[1].openPort(1, targetEpoch)
			runWhileFrozen(func() {
				client.sendMarker(source, 1)
				c.pauseSource(source, func() { client.sendMarker(source, 1) })
				if time.Sleep(test.extraFreeze); test.isAnnounced {
					startEchoGuest(target)
				}
			})
			time.Sleep(freezeDuration)
			startEchoGuest(target)
			client.sendMarker(target, byte(targetEpoch))
			client.requireMarker(byte(targetEpoch))
		})
	}
}

func TestFenceSocketStopsPacketOfSupersededEpoch(t *testing.T) {
	for name, fillerCount := range map[string]int{"socket has room": 0, "socket is full": 30000} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			runWhileFrozen := c.startGatewayProcess()
			client, source := c.startMarkerClient()
			const targetEpoch ids.Epoch = 2
			target := c.agents[1].openPort(1, targetEpoch)
			runWhileFrozen(func() {
				client.sendMarker(source, 1)
				source.Hold()
				c.fillOverlaySocket(fillerCount)
				startEchoGuest(target)
			})
			// The marker must not be dropped by a socket that is still full.
			c.waitUntilStats("the old packet is rejected", 0, func(stats Stats) bool { return stats.StalePacketsRejected == 1 })
			c.waitUntil("the target answers", func() bool { return exchangePackets(c.dialGuest(1), 0, 1, 16, time.Second) == nil })
			client.sendMarker(target, byte(targetEpoch))
			client.requireMarker(byte(targetEpoch))
		})
	}
}

func TestFrozenGatewayLosesNoPacketOfCurrentOwner(t *testing.T) {
	const packetCount = 100
	c := startCluster(t)
	runWhileFrozen := c.startGatewayProcess()
	client, owner := c.startMarkerClient()
	runWhileFrozen(func() {
		for marker := range byte(packetCount) {
			client.sendMarker(owner, marker)
		}
	})
	for marker := range byte(packetCount) {
		client.requireMarker(marker)
	}
}
