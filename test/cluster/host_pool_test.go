//go:build cluster

package cluster

import (
	"testing"
)

func TestHostPoolReplacesAndTerminatesDrainedHost(t *testing.T) {
	t.Parallel()
	c := devCluster{installBinaries(t)}
	t.Cleanup(func() { c.runEvac(0, "dev", "down") })
	c.runEvac(0, "dev", "up", "--host-pool", "--hosts", "3", "--memory", "256MiB", "--launch-delay", "0s", "--object-store=false")
	vm := c.createVM("lobby")
	requireSubstring(t, c.runClient(4, "evac", "host-pool", "terminate", vm.Host, "--force"), "evac host drain")

	c.runClient(0, "evac", "host", "drain", vm.Host)
	c.waitUntilOutputContains("instance "+vm.Host+" of pool main was retired and is terminated", "evac", "events")
	if moved := c.getVM("lobby"); moved.Host == vm.Host || moved.BootId != vm.BootId {
		t.Errorf("the VM is on %s with boot ID %s, expected another host than %s and boot ID %s", moved.Host, moved.BootId, vm.Host, vm.BootId)
	}
	requireSubstring(t, c.runClient(0, "evac", "host-pool", "show", "main"), "local-4")
}
