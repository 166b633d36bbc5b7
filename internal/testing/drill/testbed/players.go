package testbed

import (
	"errors"
	"fmt"
	"net/netip"

	"golang.org/x/sys/unix"
)

// The player namespace stands for the internet. Its only route leads to the pools' public addresses, through the client namespace.
var (
	// PublicNetwork holds the public addresses of the pools. It is reserved for tests (RFC 2544).
	PublicNetwork = netip.MustParsePrefix("198.18.0.0/16")
	// PlayerAddress is that of the player namespace.
	PlayerAddress = netip.MustParseAddr("198.51.100.2")
)

// createPlayerNamespace must be called in the client namespace.
func createPlayerNamespace(routerAddress netip.Addr) (*namespace, error) {
	players, err := createNamespace()
	if err != nil {
		return nil, err
	}
	err = errors.Join(addFallbackRoute(PublicNetwork, unix.RTN_BLACKHOLE), players.runInside(func() error { return configureNamespace(false) }))
	if err == nil {
		_, err = (&attachment{namespace: players}).createPeerLink("players", fabricLinkName, PlayerAddress, nil, 0)
	}
	if err == nil {
		err = players.runInside(func() error {
			_, err := configureNodeLink(fabricLinkName, PlayerAddress, routerAddress, PublicNetwork)
			return err
		})
	}
	if err != nil {
		players.close()
		return nil, fmt.Errorf("configure the player namespace: %w", err)
	}
	return players, nil
}

// RunAsPlayer calls function in the player namespace, in which the sockets that it opens stay.
func (l *Local) RunAsPlayer(function func() error) error { return l.players.runInside(function) }

// GetPlayerNamespacePath returns a path inside the sandbox.
func (l *Local) GetPlayerNamespacePath() string { return l.players.getPath() }
