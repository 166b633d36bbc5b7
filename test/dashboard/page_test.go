//go:build cluster

package dashboard

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
)

const fitsViewport = "document.documentElement.scrollWidth <= innerWidth"

func TestLargeFleetIsRenderedAndFiltered(t *testing.T) {
	page := newLargeCluster().openDashboard(t)
	page.waitUntilCount(".host", largeHostCount+4)
	page.waitUntilCount("#vms tbody tr", 200)
	page.waitUntilCount("#disks tbody tr", 200)
	page.waitUntilCount("#events tbody tr", 200)
	t.Logf("all sections were rendered %s ms after the navigation", page.evaluateScript("Math.round(performance.now())"))
	page.waitUntilCount(".host.revoked", largeRevokedCount)
	page.waitUntilCount("#evacuations .countdown", largeRevokedCount)
	page.waitUntilCount("#migrations tbody tr", largeRevokedCount)
	page.waitUntilContains("#evacuations tbody tr", "4.0 s late")
	page.waitUntilContains("#events tbody tr", "host_revoked")
	page.waitUntilContains("#vms", "200 of 6000")
	page.saveScreenshot("large")

	t.Logf("the keystrokes of a filter took %s ms, including layout", page.evaluateScript(`[..."team=t07"].map((character) => {
		const start = performance.now(), input = document.getElementById("filter");
		input.value += character; input.dispatchEvent(new Event("input")); document.body.offsetHeight;
		return Math.round(performance.now() - start) })`))
	page.waitUntilCount("#vms tbody tr", 120)
	page.evaluateScript(`document.querySelector('[data-host="spot-b1"]').click()`)
	page.waitUntilCount("#vms tbody tr", largeVMsPerHost)
	page.waitUntilContains("#selected-host", "spot-b1: ready")

	page.callMethod("Emulation.setEmulatedMedia", parameters{"features": []parameters{{"name": "prefers-color-scheme", "value": "dark"}}}, nil)
	page.setViewport(420, 900)
	page.waitUntilEqual(fitsViewport, true)
	page.saveScreenshot("narrow-dark")
	page.requireNoProblems()
}

func TestOutageIsShownWhileCountdownsContinue(t *testing.T) {
	cluster := newLargeCluster()
	cluster.hosts[0].TimeToDeadline = durationpb.New(3 * time.Second)
	page := cluster.openDashboard(t)
	page.waitUntilCount("#evacuations .countdown", largeRevokedCount)
	cluster.isDown.Store(true)
	page.waitUntilContains("#errors", cluster.failure)
	page.waitUntilContains("#evacuations .countdown", "passed")
	page.waitUntilCount(".host", largeHostCount+4)
	cluster.isDown.Store(false)
	page.waitUntilCount("#errors p", 0)
	page.waitUntilContains("#evacuations .countdown", "0:0")
}

func TestMarkupInNamesStaysText(t *testing.T) {
	const markup = `"'></td><img src=x onerror="window.injected=1"><script>window.injected=1</script>`
	name := markup + "\u202e" + strings.Repeat("W", 1000)
	cluster := &fakeCluster{
		failure: name,
		hosts: []*evacv1.Host{{Name: "__proto__", Zone: "constructor", State: evacv1.HostState_HOST_STATE_READY}, {
			Name: name, Zone: name, Lifecycle: name, State: evacv1.HostState_HOST_STATE_REVOKED, TimeToDeadline: durationpb.New(time.Minute),
			Migrations: []*evacv1.Migration{{Vm: name, Source: name, Target: name}},
		}},
		vms: []*evacv1.VM{{
			Spec: &evacv1.VMSpec{Name: name, Labels: map[string]string{name: name, "__proto__": name}},
			Host: name, StateReason: name, DiskReplicas: []*evacv1.DiskReplica{{Host: name}},
		}},
		events: []*evacv1.Event{{Type: name, Vm: name, Host: name, Cause: name, Message: name}},
		status: &evacv1.GetStatusResponse{DegradedDisks: []string{name}},
	}
	page := cluster.openDashboard(t)
	for _, selector := range []string{"#fleet", "#evacuations", "#migrations", "#disks", "#events", "#vms"} {
		page.waitUntilContains(selector, markup)
	}
	page.evaluateScript(`document.querySelector(".host.revoked").click()`)
	page.waitUntilContains("#selected-host", markup)
	page.requireNoProblems()
	cluster.isDown.Store(true)
	page.waitUntilContains("#errors", markup)
	page.waitUntilCount("body img, body script", 0)
	page.waitUntilEqual("window.injected === undefined", true)
	page.waitUntilEqual(fitsViewport, true)
	page.saveScreenshot("markup")
}

func TestDevClusterIsShownDuringEvacuation(t *testing.T) {
	directory := t.TempDir()
	newCommand := func(program string, arguments ...string) *exec.Cmd {
		command := exec.Command(program, arguments...)
		command.Env = append(os.Environ(), "CGO_ENABLED=0", "EVAC_DEV_DIR="+filepath.Join(directory, "dev"))
		return command
	}
	runCommand := func(program string, arguments ...string) {
		t.Helper()
		if output, err := newCommand(program, arguments...).CombinedOutput(); err != nil {
			t.Fatalf("%s %v: %v\n%s", program, arguments, err, output)
		}
	}
	evac := filepath.Join(directory, "evac")
	runCommand("go", "build", "-buildvcs=false", "-o", directory+"/", "evac/cmd/...")
	t.Cleanup(func() { runCommand(evac, "dev", "down") })
	// The slow link makes each migration last for several polls of the page.
	runCommand(evac, "dev", "up", "--memory", "256MiB", "--link", "50Mbit", "--no-standby")
	const vmCount = 18
	for index := range vmCount {
		runCommand(evac, "dev", "exec", "--", "evac", "vm", "create", "lobby-"+strconv.Itoa(index), "--memory", "32MiB", "--disk", "64MiB", "--label", "team=games")
	}

	server := newCommand(evac, "dev", "dashboard", "--listen", "127.0.0.1:0")
	server.Stderr = os.Stderr
	output, err := server.StdoutPipe()
	requireNoError(t, err)
	requireNoError(t, server.Start())
	t.Cleanup(func() {
		requireNoError(t, server.Process.Signal(os.Interrupt))
		requireNoError(t, server.Wait())
	})
	line, err := bufio.NewReader(output).ReadString('\n')
	requireNoError(t, err)
	page := openPage(t, strings.TrimSpace(line[strings.Index(line, "http://"):]))
	page.waitUntilCount(".host.ready", 8)
	page.waitUntilCount("#vms tbody tr", vmCount)

	host := page.evaluateScript(`document.querySelector("#vms tbody tr").cells[2].textContent`)
	runCommand(evac, "dev", "exec", "--", "evac", "host", "revoke", host, "--notice", "2m", "--wait", "none")
	page.waitUntilCount("#evacuations .countdown", 1)
	page.waitUntilContains("#events", "migrated")
	page.waitUntilContains("#migrations", host)
	page.saveScreenshot("evacuation")
	page.waitUntilContains("#evacuations", "released")
	page.waitUntilContains("#events", "host_released")
	page.waitUntilContains("#disks", "No disk is short")
	page.waitUntilEqual(`document.querySelector(".host.revoked").textContent.includes("0 VMs")`, true)
	page.requireNoProblems()
}
