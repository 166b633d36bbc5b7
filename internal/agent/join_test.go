package agent

import (
	"context"
	"net/netip"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/agent/datadir"
	"evac/internal/base/ids"
	"evac/internal/network/pki"
)

// createSigningAgents returns two stopped on-demand agents of one cluster, and the host ID of the second.
func createSigningAgents(t *testing.T) (seed, second Config, host ids.HostID) {
	seed = newClusterConfig(t)
	second = newJoiningConfig(t, "second", seed)
	seed.Member.OnDemand, second.Member.OnDemand = true, true
	defer startAgent(t, seed)()
	startAgent(t, second)()
	directory, err := datadir.Open(vfs.Default, second.DataDirectory, loadAuthority(t, second))
	requireNoError(t, err)
	requireNoError(t, directory.Close())
	return seed, second, directory.Host
}

func loadAuthority(t *testing.T, config Config) *pki.Authority {
	authority, err := pki.LoadAuthority(vfs.Default, config.DataDirectory)
	requireNoError(t, err)
	return authority
}

func TestSigningNodesThatMissedRotationRefuseToStart(t *testing.T) {
	seed, second, _ := createSigningAgents(t)
	gateway := second.getJoinConfig()
	gateway.DataDirectory = t.TempDir()
	authority := loadAuthority(t, seed)
	requireNoError(t, authority.SaveChanges(vfs.Default, filepath.Join(gateway.DataDirectory, pki.GatewayFile)))
	requireNoError(t, authority.RotateKeys("caller"))
	authority.RetireKeys(authority.ListKeys()[1].ID, "caller")
	requireNoError(t, authority.Save(vfs.Default, seed.DataDirectory))
	startAgent(t, seed)

	// A slow machine may miss signerResumeTimeout, after which the running node would report the refusal.
	waitUntilRefused := func(start func() error) {
		t.Helper()
		for range 20 {
			if err := start(); err != nil && strings.Contains(err.Error(), "needs a new join token") {
				return
			}
		}
		t.Fatal("a node with a retired key has started")
	}
	waitUntilRefused(func() error {
		_, err := JoinAsGateway(t.Context(), gateway)
		return err
	})
	waitUntilRefused(func() error {
		path := filepath.Join(second.DataDirectory, pki.AgentFile)
		return obtainSecrets(t.Context(), second.getJoinConfig(), loadAuthority(t, second), 2, vfs.Default, path)
	})
	if loadAuthority(t, second).IsSigner() {
		t.Error("the agent still stores the retired signing key")
	}
}

func TestRemovedSigningAgentExits(t *testing.T) {
	for _, startsFirst := range []bool{false, true} {
		seed, second, host := createSigningAgents(t)
		authority, results := loadAuthority(t, seed), make(chan error, 1)
		authority.RemoveHost(host, "caller")
		requireNoError(t, authority.Save(vfs.Default, seed.DataDirectory))
		if !startsFirst {
			startAgent(t, seed)
		}
		t.Cleanup(startTask(t.Context(), func(ctx context.Context) { results <- Run(ctx, second) }))
		if startsFirst {
			waitUntilListening(t, second)
			startAgent(t, seed)
		}
		if err := receiveResult(t, results); err == nil || !strings.Contains(err.Error(), "was removed") {
			t.Errorf("error is %v, expected one that names the removal", err)
		}
	}
}

func TestSampleOfAddressesResolvesNamesAndOmitsSkippedNodes(t *testing.T) {
	skipped := map[netip.AddrPort]bool{netip.MustParseAddrPort("127.0.0.1:7400"): true, netip.MustParseAddrPort("[::1]:7400"): true}
	if sample := sampleAddresses(t.Context(), []string{"localhost:7400", "127.0.0.1:7400", "127.0.0.2:7400"}, skipped); len(sample) != 1 || sample[0] != "127.0.0.2:7400" {
		t.Errorf("the sample is %v, expected only 127.0.0.2:7400", sample)
	}
}
