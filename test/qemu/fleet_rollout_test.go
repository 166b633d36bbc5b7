//go:build cluster

package qemu

import (
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/test/sandboxtest"
)

const fleetDrainTimeout = 30 * time.Second

// TestDebianFleetRollsDuringAWave takes about a quarter of an hour, and 30 GiB of temporary files.
func TestDebianFleetRollsDuringAWave(t *testing.T) {
	if debianDirectory == "" {
		t.Skip("EVAC_TEST_DEBIAN_DIR is not set")
	}
	sandboxtest.RunLongTest(t, time.Hour, func() { rollDebianFleet(t) })
}

func rollDebianFleet(t *testing.T) {
	f := startDebianFleet(t)
	requireNoError(t, f.cluster.CreateAddressPools(t.Context(), []string{"a"}, debianCount))
	f.runEvac(0, "image", "import", "debian-next", filepath.Join(debianDirectory, "debian.qcow2"))
	f.importTextImage("unbootable")
	writeManifest := func(image string) string {
		return f.writeManifest(image, 384, 1024, 1, fmt.Sprintf("    publish: [tcp/22]\n    update: {max_unavailable: %d, drain_timeout: %v}\n", batchSize, fleetDrainTimeout))
	}
	f.runTimed(0, "apply", "-f", writeManifest("debian"))
	// The players keep the endpoints that they have learned at the start.
	guests := f.waitForGuests(func(vm *evacv1.VM) (net.Conn, error) { return f.dialAsPlayer("tcp", formatEndpoint(vm.Endpoints[0])) })
	startWriterOnNewDisk := func(g *debianGuest) {
		g.hostKey = ""
		g.rowCount.Store(0)
		g.connect()
		g.createTable()
		g.startWriter()
	}
	runConcurrently(t, "first boot", guests, func(g *debianGuest) {
		f.waitForConsole(g.vm.Spec.Name, `(Cloud-init v\S* \S+ running 'init' )`)
		startWriterOnNewDisk(g)
	})

	isApplied := make(chan struct{})
	go func() {
		defer close(isApplied)
		f.runTimed(0, "apply", "-f", writeManifest("debian-next"))
	}()
	f.revokeHosts(f.waitForDrainingHosts()...)
	<-isApplied
	runConcurrently(t, "check of the new image", guests, func(g *debianGuest) {
		f.requireImage(g, "debian-next")
		f.requireConnectionOutlastedDrain(g)
		startWriterOnNewDisk(g)
	})
	if count := f.countMostUnavailable(); count > batchSize {
		t.Errorf("%d VMs were unavailable at one time, expected at most %d", count, batchSize)
	}

	f.runTimed(1, "apply", "-f", writeManifest("unbootable"))
	interruptedCount := 0
	for _, g := range guests {
		f.requireImage(g, "debian-next")
		if g.writeErr.Load() != nil {
			interruptedCount++
			f.requireConnectionOutlastedDrain(g)
			g.connect()
		}
		g.requireRows(g.rowCount.Load())
	}
	if interruptedCount != 1 {
		t.Errorf("the unbootable image has interrupted %d VMs, expected 1", interruptedCount)
	}
}

// waitForDrainingHosts returns two hosts other than apiHost, of which each runs a draining VM.
func (f debianFleet) waitForDrainingHosts() (hosts []string) {
	for deadline := time.Now().Add(15 * time.Minute); time.Now().Before(deadline) && !f.t.Failed(); time.Sleep(time.Second) {
		hosts = nil
		for _, vm := range f.listVMs() {
			if isRunning(vm) && vm.Rollout.GetPhase() == evacv1.RolloutPhase_ROLLOUT_PHASE_DRAINING && vm.Host != apiHost && !slices.Contains(hosts, vm.Host) {
				hosts = append(hosts, vm.Host)
			}
		}
		if len(hosts) >= 2 {
			return hosts[:2]
		}
	}
	f.t.Fatal("no two hosts had draining VMs at one time")
	return nil
}

func (f debianFleet) requireImage(g *debianGuest, image string) {
	f.t.Helper()
	vm := f.waitForVM(g.vm.Spec.Name, "runs", isRunning)
	if vm.Spec.Image != image || vm.Address != g.vm.Address || formatEndpoint(vm.Endpoints[0]) != formatEndpoint(g.vm.Endpoints[0]) {
		f.t.Fatalf("the VM is %v, expected the image %s, and the address and the endpoint of %v", vm, image, g.vm)
	}
}

// requireConnectionOutlastedDrain checks the latest drain, which the connection has held until its timeout.
func (f debianFleet) requireConnectionOutlastedDrain(g *debianGuest) {
	f.t.Helper()
	response, err := f.api.ListEvents(f.t.Context(), &evacv1.ListEventsRequest{Vm: g.vm.Spec.Name})
	requireNoError(f.t, err)
	var drainTime time.Time
	moveCount := 0
	for _, event := range response.Events {
		if event.Type == "draining" && strings.HasPrefix(event.Message, "it stops after") {
			drainTime, moveCount = event.Time.AsTime(), 0
		} else if event.Type == "migrated" {
			moveCount++
		}
	}
	waitUntil(f.t, "the connection to the former guest has ended", func() error { return expect(g.writeErr.Load() != nil, "it is open") })
	duration := g.writeEndTime.Sub(drainTime)
	if drainTime.IsZero() || duration < fleetDrainTimeout {
		f.t.Fatalf("the connection to VM %s has ended %v into a drain of %v: %v", g.vm.Spec.Name, duration, fleetDrainTimeout, *g.writeErr.Load())
	}
	f.t.Logf("VM %s: the connection has ended %v after the drain began; %d moves since then", g.vm.Spec.Name, duration.Round(time.Millisecond), moveCount)
}
