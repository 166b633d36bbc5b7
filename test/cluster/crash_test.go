//go:build cluster

package cluster

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"syscall"
	"testing"

	evacv1 "evac/api/evac/v1"
)

func TestKilledGuestRestartsWithItsDisk(t *testing.T) {
	testGuestRestart(t, syscall.SIGKILL, "guest_exit")
}

func TestFrozenGuestRestartsWithItsDisk(t *testing.T) {
	testGuestRestart(t, syscall.SIGSTOP, "guest_unresponsive")
}

func testGuestRestart(t *testing.T, signal syscall.Signal, expectedCause string) {
	runInSandbox(t, func(directory string) {
		f := startFixture(t, directory, "")
		vm, otherVM := f.createVM("ledger"), f.createVM("lobby")
		idleConnection, otherConnection := connectToGuest(t, vm, netip.Addr{}), connectToGuest(t, otherVM, netip.Addr{})
		idleConnection.getReply(t, "PING")
		writer := startDiskWriter(t, vm)

		requireNoError(t, syscall.Kill(f.findGuest(vm).PID, signal))
		writer.stopWriting()
		f.waitUntilRestarted(vm, expectedCause)
		writer.verifyBlocks()
		if _, err := idleConnection.executeCommand(waitTimeout, "PING"); !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("a connection to the killed guest returned %v, expected a reset", err)
		}
		otherConnection.getReply(t, "PING")
		f.waitUntilConverged(vm, otherVM)
	})
}

func readParentPID(t *testing.T, pid int) (parentPID int) {
	t.Helper()
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	requireNoError(t, err)
	var name, state string
	_, err = fmt.Sscan(string(status), &pid, &name, &state, &parentPID)
	requireNoError(t, err)
	return parentPID
}

func TestKilledAgentLosesNoWrite(t *testing.T) {
	for name, restartsAtOnce := range map[string]bool{"ImmediateRestart": true, "RestartAfterFailover": false} {
		t.Run(name, func(t *testing.T) {
			runInSandbox(t, func(directory string) {
				f := startFixture(t, directory, "")
				vm := f.createVM("ledger")
				f.avoidHost(vm.Host)
				writer := startDiskWriter(t, vm)

				requireNoError(t, syscall.Kill(readParentPID(t, f.findGuest(vm).PID), syscall.SIGKILL))
				go writer.stopWriting()
				if name := <-f.exitedNodes; name != vm.Host {
					t.Fatalf("node %s ended, expected %s", name, vm.Host)
				}
				if restartsAtOnce {
					f.startNodes(vm.Host)
				}
				f.waitUntilRestarted(vm, "agent_restart", "host_failure")
				if !restartsAtOnce {
					f.startNodes(vm.Host)
				}
				writer.verifyBlocks()
				f.waitUntilConverged(vm)
			})
		})
	}
}

func TestClusterRestartLosesNoWrite(t *testing.T) {
	runInSandbox(t, func(directory string) {
		f := startFixture(t, directory, "")
		vms := make([]*evacv1.VM, 6)
		for index := range vms {
			vms[index] = f.createVM(fmt.Sprintf("ledger-%d", index))
		}
		allNodes := slices.Concat(hostNames, gatewayNames)
		// The second round crashes a cluster whose state comes from a recovery.
		for range 2 {
			var writers []*diskWriter
			for _, vm := range vms {
				writers = append(writers, startDiskWriter(t, vm))
			}
			requireNoError(t, f.Crash(allNodes...))
			for _, writer := range writers {
				writer.stopWriting()
			}
			f.startNodes(allNodes...)
			for index, vm := range vms {
				vms[index] = f.waitUntilRestarted(vm, "agent_restart", "host_failure")
				writers[index].verifyBlocks()
			}
			f.waitUntilConverged(vms...)
		}
		f.createVM("lobby")
	})
}
