//go:build cluster

package cluster

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/testing/drill/testbed"
)

// startEpochCapture captures the packets of vm that pass any gateway into the sandbox's client
// namespace. The returned function ends the capture and returns their epochs in order of arrival,
// without consecutive repetitions. A guest puts its epoch in the IPv4 identification field.
func startEpochCapture(t *testing.T, vm *evacv1.VM) (finishCapture func() []uint64) {
	protocol := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, unix.ETH_P_IP))
	descriptor, err := unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, int(protocol))
	requireNoError(t, err)
	requireNoError(t, unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, 16<<20))
	socket, address := os.NewFile(uintptr(descriptor), "capture"), netip.MustParseAddr(vm.Address)
	var epochs []uint64
	var group sync.WaitGroup
	group.Go(func() {
		for header := make([]byte, 20); ; {
			length, err := socket.Read(header)
			if err != nil {
				if !errors.Is(err, os.ErrClosed) {
					t.Error(err)
				}
				return
			}
			if length < len(header) || header[9] != unix.IPPROTO_TCP || [4]byte(header[12:16]) != address.As4() {
				continue
			}
			if epoch := uint64(binary.BigEndian.Uint16(header[4:])); len(epochs) == 0 || epochs[len(epochs)-1] != epoch {
				epochs = append(epochs, epoch)
			}
		}
	})
	return func() []uint64 {
		requireNoError(t, socket.Close())
		group.Wait()
		return epochs
	}
}

// pinnedRouteTable routes pinnedAddress through one gateway even while the testbed has withdrawn
// that gateway, like a load balancer that has not noticed a fault.
const pinnedRouteTable = 100

var pinnedAddress = testbed.ListClientAddresses()[1]

func (f *fixture) pinRoute(gateway string) {
	t, gatewayAddress := f.t, f.nodes[gateway].Address.AsSlice()
	routes, err := netlink.RouteGet(gatewayAddress)
	requireNoError(t, err)
	destination := &net.IPNet{IP: testbed.VMNetwork.Addr().AsSlice(), Mask: net.CIDRMask(testbed.VMNetwork.Bits(), 32)}
	requireNoError(t, netlink.RouteReplace(&netlink.Route{Table: pinnedRouteTable, Dst: destination, Gw: gatewayAddress, LinkIndex: routes[0].LinkIndex}))
	rule := netlink.NewRule()
	rule.Priority, rule.Table, rule.Src = pinnedRouteTable, pinnedRouteTable, netlink.NewIPNet(pinnedAddress.AsSlice())
	if err := netlink.RuleAdd(rule); !errors.Is(err, unix.EEXIST) {
		requireNoError(t, err)
	}
}

// provokeRetransmissions makes the current guest of vm retransmit replies through the pinned
// gateway for as long as it runs: the client's sockets discard all input, so they acknowledge nothing.
func provokeRetransmissions(t *testing.T, vm *evacv1.VM) {
	const connectionCount = 16
	for range connectionCount {
		connection := connectToGuest(t, vm, pinnedAddress)
		connection.getReply(t, "PING")
		raw, err := connection.SyscallConn()
		requireNoError(t, err)
		requireNoError(t, raw.Control(func(descriptor uintptr) {
			discard := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
			requireNoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &discard))
		}))
		requireNoError(t, connection.sendCommand("PING"))
		// The delay spreads the retransmission times.
		time.Sleep(100 * time.Millisecond)
	}
}

// requestEpoch returns an error unless a new connection from source reaches the epoch of vm.
func requestEpoch(vm *evacv1.VM, source netip.Addr) error {
	connection, err := dialGuest(vm, source)
	if err != nil {
		return err
	}
	defer connection.Close()
	reply, err := connection.executeCommand(2*time.Second, "VM.INFO")
	if err == nil && !strings.Contains(reply, fmt.Sprintf("epoch:%d\r\n", vm.Epoch)) {
		return fmt.Errorf("VM.INFO returned %q, expected epoch %d", reply, vm.Epoch)
	}
	return err
}

func (f *fixture) waitUntilStalePacketsRejected() {
	f.t.Helper()
	waitUntil(f.t, "a gateway rejects a stale packet", func() (errs error) {
		for _, name := range gatewayNames {
			response, err := callAPI(f, f.cluster.GetClient(f.apiHost).GetHost, &evacv1.GetHostRequest{Name: name})
			if response.GetDetail().GetStalePacketsRejected() > 0 {
				return nil
			}
			errs = errors.Join(errs, err, fmt.Errorf("%s reports none", name))
		}
		return errs
	})
}

func TestGatewayThatFailsWithOldOwnerPassesNoLowerEpoch(t *testing.T) {
	for name, fault := range map[string]struct{ isFrozen, resumesInPartition, isRestarted bool }{
		"Frozen": {isFrozen: true}, "Partitioned": {}, "ResumedInPartition": {resumesInPartition: true}, "RestartedInPartition": {isRestarted: true},
	} {
		t.Run(name, func(t *testing.T) {
			runInSandbox(t, func(directory string) {
				f := startFixture(t, directory, "")
				original, gateway := f.createVM("ledger"), gatewayNames[0]
				f.avoidHost(original.Host)
				setStaleInstanceHeld := func(isArmed bool) {
					_, err := callAPI(f, f.cluster.GetClient(original.Host).SetFailpoint,
						&evacv1.SetFailpointRequest{Name: "stale-instance", Armed: isArmed, MaxHold: durationpb.New(5 * waitTimeout)})
					requireNoError(t, err)
				}
				setStaleInstanceHeld(true)
				f.pinRoute(gateway)
				writer, finishCapture := startDiskWriter(t, original), startEpochCapture(t, original)
				provokeRetransmissions(t, original)

				var resumeGateway, endFault func() error
				var err error
				if fault.resumesInPartition {
					// The old owner's packets collect in the socket of the frozen gateway.
					resumeGateway, err = f.Pause(gateway)
					requireNoError(t, err)
				}
				if fault.isFrozen {
					endFault, err = f.Pause(gateway, original.Host)
				} else {
					endFault, err = f.Partition([]string{gateway, original.Host}, false)
				}
				requireNoError(t, err)
				go writer.stopWriting()
				restarted := f.waitUntilRestarted(original, "host_failure")
				waitUntil(t, "the new owner answers", func() error { return requestEpoch(restarted, netip.Addr{}) })
				if fault.resumesInPartition {
					requireNoError(t, resumeGateway())
				}
				if fault.isRestarted {
					requireNoError(t, f.Crash(gateway))
					f.startNodes(gateway)
					f.pinRoute(gateway)
				}
				// Only the old owner is reachable through the failed gateway.
				for range 2 {
					if connection, err := dialGuest(original, pinnedAddress); err == nil {
						connection.Close()
						t.Fatalf("a connection through %s was accepted during the fault", gateway)
					}
				}

				requireNoError(t, endFault())
				waitUntil(t, "the new owner answers through the failed gateway", func() error { return requestEpoch(restarted, pinnedAddress) })
				f.waitUntilStalePacketsRejected()
				setStaleInstanceHeld(false)
				f.waitUntilConverged(restarted)
				writer.verifyBlocks()
				if epochs := finishCapture(); len(epochs) != 2 || epochs[0] != original.Epoch || epochs[1] != restarted.Epoch {
					t.Errorf("the packets had the epochs %v, expected %d and then %d", epochs, original.Epoch, restarted.Epoch)
				}
			})
		})
	}
}
