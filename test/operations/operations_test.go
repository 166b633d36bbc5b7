//go:build cluster

package operations

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/control/notice/noticemock"
)

func TestAWSNoticeEvacuatesHostUnderLoad(t *testing.T) {
	if !enterSandbox(t) {
		return
	}
	c := startCluster(t, 6, "--notice-source", "aws", "--notice-endpoint", "http://"+mockAddress)
	names := c.createVMs(8)
	finishLoad := c.startLoad(names)
	host, mock := c.getVM(names[0]).Host, &noticemock.Server{}
	c.serveMock(host, mock)

	mock.Update(func(state *noticemock.State) { state.Rebalance = true })
	c.waitUntilHostState(host, evacv1.HostState_HOST_STATE_CORDONED)
	start := time.Now()
	mock.Update(func(state *noticemock.State) { state.Deadline = start.Add(2 * time.Minute) })
	c.waitUntilHostState(host, evacv1.HostState_HOST_STATE_REVOKED)
	c.waitUntilHost(host, "is released", (*evacv1.Host).GetReleased)
	t.Logf("%s was released %v after the notice", host, time.Since(start))

	c.requireNoError(c.local.Crash(host))
	c.waitUntil("the host's loss is visible", func() bool {
		return !strings.Contains(c.runEvac(0, "host", "list", "--state", "revoked"), host)
	})
	// The mock is not back yet, so only the state file can supply the notice.
	c.startNode(host)
	c.expectOutput(0, "revoked", "host", "show", host, "--server", c.ListAPIAddresses()[slices.Index(c.hosts, host)])
	c.serveMock(host, &noticemock.Server{})
	c.waitUntilHostState(host, evacv1.HostState_HOST_STATE_READY)
	finishLoad()
}

// restartAllNodes starts the next restart as soon as the previous node's API answers, which is
// earlier than an operator is told to.
func restartAllNodes(t *testing.T, hostCount int) {
	c := startCluster(t, hostCount)
	finishLoad := c.startLoad(c.createVMs(6))
	for _, node := range c.listNodes() {
		start := time.Now()
		c.sendSIGTERM(node)
		c.waitForExit(node, 0)
		t.Logf("%s exited %v after SIGTERM", node, time.Since(start))
		c.startNode(node)
	}
	c.waitUntilHealthy()
	finishLoad()
}

func TestRollingRestartOfThreeHostsBreaksNoConnection(t *testing.T) {
	if enterSandbox(t) {
		restartAllNodes(t, 3)
	}
}

func TestRollingRestartOfSixHostsBreaksNoConnection(t *testing.T) {
	if enterSandbox(t) {
		restartAllNodes(t, 6)
	}
}

func TestSimultaneousSIGTERMsKeepTwoDiskCopies(t *testing.T) {
	if !enterSandbox(t) {
		return
	}
	c := startCluster(t, 3)
	finishLoad := c.startLoad(c.createVMs(3))
	first, second := c.hosts[0], c.hosts[1]
	c.sendSIGTERM(first)
	c.sendSIGTERM(second)
	c.waitUntil("one host has exited", func() bool { return len(c.exits[first])+len(c.exits[second]) > 0 })
	if len(c.exits[first]) == 0 {
		first, second = second, first
	}
	time.Sleep(3 * time.Second)
	if len(c.exits[second]) > 0 {
		t.Fatalf("%s exited while %s was down", second, first)
	}
	for _, host := range []string{first, second} {
		c.waitForExit(host, 0)
		c.startNode(host)
	}
	c.waitUntilHealthy()
	finishLoad()
}

// A whole copy of the disk takes longer than waitTimeout, so neither the exit nor the repair may need one.
func TestRestartCopiesNoWholeDisk(t *testing.T) {
	if !enterSandbox(t) {
		return
	}
	const linkBytesPerSecond = 1 << 20
	c := startCluster(t, 4)
	c.runEvac(0, "vm", "create", "large", "--memory", "4MiB")
	vm := c.getVM("large")
	blockCount := 2 * int(waitTimeout.Seconds()) * linkBytesPerSecond / 4096
	if output, err := exec.CommandContext(t.Context(), "redis-cli", "-h", vm.Address, "DISK.FILL", "100", strconv.Itoa(blockCount), "1").CombinedOutput(); string(output) != "OK\n" {
		t.Fatalf("DISK.FILL gave %q and error %v", output, err)
	}
	_, err := c.local.SetLink(c.hosts, linkBytesPerSecond)
	c.requireNoError(err)
	host := vm.DiskReplicas[slices.IndexFunc(vm.DiskReplicas, func(replica *evacv1.DiskReplica) bool { return replica.Host != vm.Host })].Host
	start := time.Now()
	c.sendSIGTERM(host)
	c.waitForExit(host, 0)
	t.Logf("%s exited after %v", host, time.Since(start))
	c.startNode(host)
	c.waitUntilHealthy()
	t.Logf("the disk had three copies after %v", time.Since(start))
}

// startFullCluster starts three hosts, none of which has room for another's VM.
func startFullCluster(t *testing.T, drainTimeout, suspendTimeout string) *cluster {
	c := startCluster(t, 3, "--drain-timeout", drainTimeout)
	for _, name := range []string{"first", "second", "third"} {
		c.runEvac(0, "vm", "create", name, "--memory", "300MiB", "--option", "zero=1,compressible=0,random=0", "--suspend-timeout", suspendTimeout)
	}
	return c
}

func TestShutdownWithoutCapacitySuspendsTheVM(t *testing.T) {
	if !enterSandbox(t) {
		return
	}
	c := startFullCluster(t, "15s", "1h")
	host := c.getVM("first").Host
	c.expectOutput(8, "VMs to be suspended:", "host", "plan", host)
	c.sendSIGTERM(host)
	c.waitForExit(host, 0)
	c.expectOutput(0, "first", "vm", "list", "--state", "suspended")
	c.startNode(host)
	c.waitUntilHealthy()
	c.expectOutput(0, "resumed", "events", "--vm", "first")
	if events := c.runEvac(0, "events"); strings.Contains(events, "restarted") {
		t.Errorf("a VM has restarted:\n%s", events)
	}
}

func TestDrainTimeoutEndsShutdownWithoutCapacity(t *testing.T) {
	if !enterSandbox(t) {
		return
	}
	c := startFullCluster(t, "3s", "0")
	host := c.getVM("first").Host
	c.expectOutput(8, "1 (first)", "host", "plan", host)
	c.sendSIGTERM(host)
	c.waitForExit(host, 1)
	c.startNode(host)
	c.waitUntilHealthy()
	c.expectOutput(0, "missed_deadline", "events", "--vm", "first")
	c.expectOutput(8, "lost their memory: 1 (first)", "host", "revoke", c.getVM("first").Host, "--notice", "2s")
}

func TestCommandsOperateCluster(t *testing.T) {
	if !enterSandbox(t) {
		return
	}
	c := startCluster(t, 4)
	path := filepath.Join(t.TempDir(), "vms.yaml")
	applyManifest := func(vms string, expectedStatus int, expectedText string, flags ...string) {
		t.Helper()
		c.requireNoError(os.WriteFile(path, []byte("vms: ["+vms+"]"), 0o600))
		c.expectOutput(expectedStatus, expectedText, append([]string{"apply", "-f", path}, flags...)...)
	}
	const web, database = "{name: web, memory: 16MB, disk: 1GB, labels: {app: x}},", "{name: db, memory: 16MiB, disk: 1GiB, labels: {app: x}}"
	applyManifest(web+database, 0, "planned", "--dry-run")
	c.runEvac(3, "vm", "show", "web")
	applyManifest(web+database, 0, "Unchanged VMs: 0")
	applyManifest(web+database, 0, "Unchanged VMs: 2")
	applyManifest(web+"{name: db, memory: 32MiB, disk: 1GiB, driver: missing}", 4, "--allow-replace")
	applyManifest(web+"{name: db, memory: 32MiB, disk: 1GiB, driver: missing}", 2, "nothing was changed", "--allow-replace")
	c.runEvac(4, "vm", "create", "db")
	applyManifest(web+"{name: db, memory: 32MiB, disk: 1GiB, state: stopped, labels: {app: x}}", 0, "done", "--allow-stop")
	c.expectOutput(0, "db", "vm", "list", "--state", "stopped")
	c.expectOutput(0, "running", "vm", "start", "db")
	applyManifest(web, 0, "Unchanged VMs: 1")
	applyManifest(web, 0, "not in the manifest", "--prune", "app=x")
	c.runEvac(3, "vm", "delete", "db")
	c.runEvac(5, "vm", "create", "large", "--memory", "1GiB")
	c.expectOutput(0, "app=x,tier=1", "vm", "update", "web", "--label", "tier=1")
	c.expectOutput(0, "web moved to", "vm", "migrate", "web")
	c.expectOutput(0, "none was rebuilt", "catalog", "recover", "--accept-data-loss")

	host := c.getVM("web").Host
	c.expectOutput(0, "VMs migrated live: 1 (web)", "host", "drain", host, "--wait", "released")
	c.expectOutput(0, "ready", "host", "uncordon", host)
	c.expectOutput(0, "revoked", "host", "revoke", host, "--wait", "none")
	c.expectOutput(0, "ready", "host", "revoke", host, "--cancel")
	c.expectOutput(0, "cordoned", "host", "cordon", host)
	c.sendSIGTERM(host)
	c.waitForExit(host, 0)
	c.startNode(host)
	c.waitUntilHostState(host, evacv1.HostState_HOST_STATE_CORDONED)
}
