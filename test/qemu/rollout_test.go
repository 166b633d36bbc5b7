//go:build cluster

package qemu

import (
	"bufio"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/operator/rollout"
	"evac/internal/testing/drill/scenario"
	"evac/internal/testing/drill/testbed"
	"evac/test/sandboxtest"
)

func startStoreFixture(t *testing.T) *fixture {
	var hosts []scenario.Host
	for _, zone := range []string{"a", "b", "c"} {
		hosts = append(hosts, scenario.Host{Name: zone + "-1", Zone: zone, MemoryBytes: 4 << 30, DiskBytes: 8 << 30, LinkBytesPerSecond: 10 * gigabit})
	}
	return startHosts(t, testbed.ClusterConfig{ObjectStore: true}, hosts)
}

func (f *fixture) writeTestFile(name, content string) string {
	path := sandboxtest.GetTestPath(name)
	requireNoError(f.t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// importTextImage imports one block that begins with the image's name.
func (f *fixture) importTextImage(name string) {
	f.runEvac(0, "image", "import", name, f.writeTestFile(name+".raw", name+strings.Repeat("\x00", 4096-len(name))))
}

func (f *fixture) listVMs() []*evacv1.VM {
	response, err := f.api.ListVMs(f.t.Context(), &evacv1.ListVMsRequest{})
	requireNoError(f.t, err)
	return response.Vms
}

// killEvacAt kills the command when it prints a line that contains text.
func (f *fixture) killEvacAt(text string, arguments ...string) {
	command := f.newCommand(arguments...)
	messages, err := command.StderrPipe()
	requireNoError(f.t, err)
	requireNoError(f.t, command.Start())
	lines, isFound := bufio.NewScanner(messages), false
	for !isFound && lines.Scan() {
		isFound = strings.Contains(lines.Text(), text)
	}
	_ = command.Process.Kill()
	if err := command.Wait(); !isFound {
		f.t.Fatalf("evac %v ended with %v and %q before it printed %q", arguments, err, lines.Text(), text)
	}
}

// countMostUnavailable returns the most VMs that were between the beginning and the end of a rollout at one time.
func (f *fixture) countMostUnavailable() (maxCount int) {
	var events []*evacv1.Event
	for _, vm := range f.listVMs() {
		response, err := f.api.ListEvents(f.t.Context(), &evacv1.ListEventsRequest{Vm: vm.Spec.Name})
		requireNoError(f.t, err)
		events = append(events, response.Events...)
	}
	slices.SortFunc(events, func(a, b *evacv1.Event) int { return a.Time.AsTime().Compare(b.Time.AsTime()) })
	unavailable := map[string]bool{}
	for _, event := range events {
		if event.Type == "stopped" || event.Type == "draining" {
			unavailable[event.Vm] = true
		} else if event.Type == "rollout" && strings.Contains(event.Message, "is done") {
			delete(unavailable, event.Vm)
		}
		maxCount = max(maxCount, len(unavailable))
	}
	return maxCount
}

func (f *fixture) writeGroupManifest(count int, image, policy string) string {
	return f.writeTestFile("vms.yaml", fmt.Sprintf("vms: [{name: web, count: %d, driver: process, image: %s, memory: 16MiB, disk: 1MiB, labels: {app: web}, probe: {port: %s}, update: %s}]",
		count, image, redisPort, policy))
}

func (f *fixture) requireBlock(vm *evacv1.VM, block int, expected string) {
	f.t.Helper()
	client := connectClient(f.t, vm.Address, redisPort)
	defer client.connection.Close()
	client.requireReply(expected, "DISK.READ %d", block)
}

func TestKilledApplyContinuesItsRolloutWhichAnUndoReverts(t *testing.T) {
	sandboxtest.RunTest(t, func() {
		const policy = "{max_unavailable: 2, drain_timeout: 1s}"
		f := startStoreFixture(t)
		f.importTextImage("v1")
		f.importTextImage("v2")
		f.runEvac(0, "apply", "-f", f.writeGroupManifest(5, "v1", policy))
		before := f.listVMs()
		for _, vm := range before {
			connectClient(t, vm.Address, redisPort).requireReply("+OK", "DISK.WRITE 1 %s", vm.Spec.Name)
		}
		path := f.writeGroupManifest(5, "v2", policy)
		for range 2 {
			f.killEvacAt(": draining", "apply", "-f", path)
		}
		f.runEvac(0, "apply", "-f", path)
		f.runEvac(0, "rollout", "status", "-l", "app=web")
		for index, vm := range f.listVMs() {
			if vm.Id != before[index].Id || vm.Address != before[index].Address || vm.Spec.Image != "v2" {
				t.Fatalf("the VM is %v, expected the image v2 and the ID and the address of %v", vm, before[index])
			}
			f.requireBlock(vm, 1, "")
		}
		if count := f.countMostUnavailable(); count > 2 {
			t.Errorf("%d VMs were unavailable at one time, expected at most 2", count)
		}
		f.runEvac(0, "rollout", "undo", "-l", "app=web", "--max-unavailable", "5", "--drain-timeout", "0s")
		for _, vm := range before {
			f.requireBlock(vm, 1, vm.Spec.Name)
		}
	})
}

func TestScalingDownDrainsTheEmptiestVMUntilItsClientLeaves(t *testing.T) {
	sandboxtest.RunTest(t, func() {
		const policy = "{drain_timeout: 1h}"
		f := startStoreFixture(t)
		f.importTextImage("v1")
		f.runEvac(0, "apply", "-f", f.writeGroupManifest(2, "v1", policy))
		vms := f.listVMs()
		var clients []*lineClient
		for _, vm := range []*evacv1.VM{vms[0], vms[1], vms[1]} {
			clients = append(clients, connectClient(t, vm.Address, redisPort))
			clients[len(clients)-1].requireReply("+PONG", "PING")
		}
		path := f.writeGroupManifest(1, "v1", policy)
		f.killEvacAt("web-1: draining", "apply", "-f", path, "--prune", "app=web")
		f.runEvac(0, "vm", "migrate", "web-1")
		waitUntil(t, "the label has only the address of web-2", func() error {
			addresses, err := newClusterResolver().LookupHost(t.Context(), "web.app.label.evac.internal.")
			return expect(slices.Equal(addresses, []string{vms[1].Address}), "it has %v (error: %v)", addresses, err)
		})
		// A VM without clients that begins to drain later shows that the first one would have stopped by then.
		f.runEvac(0, "vm", "create", "idle", "--memory", "16MiB", "--disk", "1MiB")
		f.runEvac(0, "vm", "drain", "idle")
		clients[0].requireReply("+PONG", "PING")
		requireNoError(t, clients[0].connection.Close())
		f.runEvac(0, "apply", "-f", path, "--prune", "app=web")
		clients[1].requireReply("+PONG", "PING")
		if vms := f.listVMs(); len(vms) != 2 || vms[1].Spec.Name != "web-2" {
			t.Errorf("the VMs are %v, expected idle and web-2", vms)
		}
	})
}

func TestUnbootableImageLeavesEveryVMOnItsFormerImageWithItsData(t *testing.T) {
	sandboxtest.RunTest(t, func() {
		f := startStoreFixture(t)
		f.runEvac(0, "image", "import", "good", filepath.Join(imageDirectory, "disk.raw"))
		f.importTextImage("bad")
		writeManifest := func(image string) string {
			return f.writeTestFile("vms.yaml", "vms: [{name: game, count: 2, driver: qemu, memory: 256MiB, disk: 64MiB, image: "+image+"}]")
		}
		f.runEvac(0, "apply", "-f", writeManifest("good"))
		f.typeLine("game-1", "echo score-$((6 * 7)) | dd of=/dev/vda bs=1M seek=63 conv=fsync && echo saved-$?")
		f.waitForConsole("game-1", "(saved-0)")
		defer connectClient(t, f.listVMs()[1].Address, dirtierPort).connection.Close() // This client holds the drain below.
		before := f.listVMs()
		waitUntil(t, "both guests are ready, so that the first one is chosen", func() error {
			instances := rollout.FetchInstances(t.Context(), f.api, before)
			return expect(instances["game-1"].GetReady() && instances["game-2"].GetReady(), "the instances are %v", instances)
		})

		f.runEvac(exitConflict, "apply", "-f", writeManifest("bad"))
		if output := f.runEvac(1, "apply", "--allow-replace", "-f", writeManifest("bad")); !strings.Contains(output, "no boot sector") {
			t.Errorf("the output lacks the cause:\n%s", output)
		}
		f.runEvac(1, "rollout", "status", "game-1")
		after := f.listVMs()
		if after[0].Spec.Image != "good" || after[0].Address != before[0].Address || after[1].BootId != before[1].BootId {
			t.Fatalf("the VMs are %v, expected the first with its former image, and the second unchanged from %v", after, before)
		}
		f.typeLine("game-1", "dd if=/dev/vda bs=1M skip=63 count=1 | head -n 1")
		f.waitForConsole("game-1", "(score-42)")

		f.typeLine("game-2", watchWarnings)
		_, err := f.api.DrainVM(t.Context(), &evacv1.DrainVMRequest{Name: "game-2", Timeout: durationpb.New(time.Hour)})
		requireNoError(t, err)
		f.waitForConsole("game-2", `("state":"draining".*"drain_end_time")`)
		f.typeLine("game-2", "poweroff -f")
		f.waitForVM("game-2", "has stopped", func(vm *evacv1.VM) bool { return vm.State == evacv1.VMState_VM_STATE_STOPPED })
	})
}
