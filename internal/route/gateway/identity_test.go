package gateway

import (
	"context"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/cluster/membership"
	"evac/internal/network/pki"
)

func TestRemovedGatewayIsRefusedAtItsNextStart(t *testing.T) {
	c := startCluster(t)
	config := buildGatewayConfig(0, c.authority)
	config.DataDirectory = c.TempDir()
	ctx, cancel := context.WithCancel(c.Context())
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- Run(ctx, config) }()
	c.waitUntilGatewayIsKnown(0)
	removed := membership.ListGateways(c.agents[0].members)[0]
	cancel()
	c.requireSuccess(<-result)
	c.authority.RemoveHost(removed.GetGatewayID(), "caller")

	ctx, cancelRestart := context.WithTimeout(c.Context(), testTimeout)
	defer cancelRestart()
	if err := Run(ctx, config); !errors.Is(err, pki.ErrInvalidIdentity) {
		t.Errorf("the restart returned %v, expected ErrInvalidIdentity", err)
	}
	checkNextID := func(name string, expectsRemoval bool) {
		t.Helper()
		if host, err := createHostID(config.DataDirectory, name); err != nil || host == removed || c.authority.IsHostRemoved(host) != expectsRemoval {
			t.Errorf("gateway %s gets ID %s after %s with error %v, expected a new ID that is removed: %t", name, host, removed, err, expectsRemoval)
		}
	}
	checkNextID(config.Name, true)
	checkNextID("other", false)
	c.requireSuccess(vfs.Default.Remove(vfs.Default.PathJoin(config.DataDirectory, idFileName)))
	checkNextID(config.Name, false)
}
