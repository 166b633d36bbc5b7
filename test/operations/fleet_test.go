//go:build cluster

package operations

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

func TestGroupIsResizedAndRestarted(t *testing.T) {
	if !enterSandbox(t) {
		return
	}
	c := startCluster(t, 4)
	c.startEmbeddedStore()
	c.addObjectStore()
	path := filepath.Join(t.TempDir(), "vms.yaml")
	applyManifest := func(resources string, expectedStatus int, expectedText string) {
		t.Helper()
		c.requireNoError(os.WriteFile(path, fmt.Appendf(nil, "vms: [{name: db, count: 3, labels: {app: db}, probe: {port: 6379}, %s}]", resources), 0o600))
		c.expectOutput(expectedStatus, expectedText, "apply", "-f", path)
	}
	applyManifest("memory: 16MiB, disk: 16MiB, state: stopped", 0, "db-3")
	image := bytes.Repeat([]byte("evac"), 4<<20)
	c.requireNoError(os.WriteFile(path, image, 0o600))
	c.runEvac(0, "vm", "disk", "import", "db-1", path, "--raw")
	c.runEvac(0, "vm", "snapshot", "create", "db-1", "small")
	c.runEvac(0, "vm", "start", "-l", "app=db")
	first := c.getVM("db-1")

	applyManifest("memory: 32MiB, disk: 8MiB", 4, "cannot shrink")
	applyManifest("memory: 32MiB, disk: 1TiB", 5, "disk: host")
	applyManifest("memory: 32MiB, disk: 80MiB", 0, "at the next restart")
	applyManifest("memory: 32MiB, disk: 80MiB", 0, "Unchanged VMs: 3")
	c.expectOutput(2, "cannot shrink", "vm", "update", "db-1", "--disk", "16MiB")
	c.runEvac(0, "vm", "migrate", "-l", "app=db")
	if vm := c.getVM("db-1"); vm.BootId != first.BootId || vm.Epoch == first.Epoch || vm.ActiveSpec.GetMemoryBytes() != 16<<20 {
		t.Fatalf("VM is %v, expected the first guest on another host", vm)
	}
	c.runEvac(0, "vm", "restart", "db-2")
	c.expectOutput(0, "skipped", "vm", "restart", "-l", "app=db", "--changed")
	c.expectOutput(0, "requested", "events", "--vm", "db-1")
	second := c.getVM("db-1")
	if second.BootId == first.BootId || second.Id != first.Id || second.Address != first.Address || second.ActiveSpec != nil {
		t.Fatalf("VM is %v, expected another guest of %v", second, first)
	}

	c.runEvac(0, "vm", "update", "db-1", "--memory", "1TiB")
	c.expectOutput(5, "keeps its guest", "vm", "restart", "db-1")
	c.runEvac(0, "vm", "update", "db-1", "--memory", "32MiB")
	// A VM that fails its probe is restarted first, and ends the command.
	c.runEvac(0, "vm", "update", "db-3", "--probe-port", "1", "--probe-start-timeout", "5s")
	c.expectOutput(1, "ended before it was ready", "vm", "restart", "-l", "app=db")
	if vm := c.getVM("db-1"); vm.BootId != second.BootId {
		t.Fatalf("VM is %v, expected boot %s", vm, second.BootId)
	}

	c.runEvac(3, "vm", "stop", "-l", "app=other")
	c.runEvac(2, "vm", "stop", "db-1", "-l", "app=db")
	c.runEvac(0, "vm", "stop", "-l", "app=db")
	c.expectOutput(4, "evac vm start", "vm", "restart", "db-1")
	requireGrownImage := func() {
		t.Helper()
		if !bytes.Equal(c.exportFile("vm", "disk", "export", "db-1"), append(image, make([]byte, 64<<20)...)) {
			t.Fatal("the grown disk is not the image followed by zeros")
		}
	}
	requireGrownImage()
	c.requireNoError(os.WriteFile(path, bytes.Repeat([]byte{1}, 20<<20), 0o600))
	c.runEvac(0, "vm", "disk", "import", "db-1", path, "--raw")
	c.runEvac(0, "vm", "snapshot", "restore", "db-1", "small", "--yes")
	requireGrownImage()
}
