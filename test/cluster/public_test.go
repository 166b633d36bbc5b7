//go:build cluster

package cluster

import (
	"fmt"
	"os"
	"testing"
)

func TestDrillFencesStaleOwnersAtPublicAddresses(t *testing.T) {
	if counts := runPassingDrill(t, "public-clients").Counts; counts.StalePacketsRejected == 0 {
		t.Errorf("no stale packet was rejected: %+v", counts)
	}
}

func TestPlayerReachesOnlyPublishedPorts(t *testing.T) {
	const exitUsage, exitNotFound, exitConflict = 2, 3, 4
	c := startDevCluster(t)
	runAsPlayer := func(expectedStatus int, address string, port uint32) string {
		return c.runEvac(expectedStatus, "dev", "exec", "--player", "--", "redis-cli", "-h", address, "-p", fmt.Sprint(port), "PING")
	}
	requireNoError(t, os.WriteFile(c.getPath("addresses"), []byte("\ufeff# zone a\r\n\r\n198.18.9.9 \r\n"), 0o600))
	createPool := func(expectedStatus int, zone, prefix string) string {
		return c.runClient(expectedStatus, "evac", "address-pool", "create", "--zone", zone, "--prefix", prefix, "--public-addresses-file", c.getPath("addresses"))
	}
	createPool(0, "a", "10.200.32.1/32")
	requireSubstring(t, createPool(0, "a", "10.200.32.1/32"), "already existed")
	requireSubstring(t, createPool(exitConflict, "b", "10.200.32.0/26"), "10.200.32.1/32 is already a pool of zone a")
	requireSubstring(t, createPool(exitUsage, "b", "10.200.33.1/26"), "has host bits")

	manifest := "vms: [{name: lobby, memory: 16MiB, disk: 64MiB, zone: a, address: 10.200.32.1, publish: [TCP/6379], outbound: none}]"
	requireNoError(t, os.WriteFile(c.getPath("manifest"), []byte(manifest), 0o600))
	c.runClient(0, "evac", "apply", "-f", c.getPath("manifest"))
	requireSubstring(t, c.runClient(0, "evac", "apply", "-f", c.getPath("manifest")), "Unchanged VMs: 1")
	requireSubstring(t, c.runClient(0, "evac", "vm", "show", "lobby"), "tcp/6379 at 198.18.9.9:6379")
	requireSubstring(t, runAsPlayer(0, "198.18.9.9", 6379), "PONG")
	requireSubstring(t, runAsPlayer(1, "10.200.32.1", 6379), "unreachable")
	c.requireReply(c.getVM("lobby"), "PONG", "PING")

	c.createVM("chat")
	c.runClient(0, "evac", "vm", "update", "chat", "--publish", "tcp/6379")
	endpoint := c.getVM("chat").Endpoints[0]
	requireSubstring(t, runAsPlayer(0, endpoint.Address, endpoint.Port), "PONG")

	requireSubstring(t, c.runClient(exitConflict, "evac", "address-pool", "delete", "10.200.32.1/32"), "VM lobby uses the public address")
	c.runClient(0, "evac", "vm", "update", "lobby", "--publish", "none")
	c.runClient(0, "evac", "address-pool", "delete", "10.200.32.1/32")
	c.runClient(exitNotFound, "evac", "address-pool", "delete", "10.200.32.1/32")
}
