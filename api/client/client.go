// Package client is the Go client of the evac API.
//
// Any agent serves any request. The client keeps its connection to one agent and fails over to
// the next when it cannot connect, or when that agent cannot reach the cluster. It never resends a
// change that an agent may have executed.
//
// Every change carries the ID and the revision or epoch of its VM, or the ID of its host. The client
// reads those that the caller leaves out, so a call that has timed out cannot undo a later one.
//
// The client also changes the server when its agent is slow, and after any UNAVAILABLE. With one server it opens a new
// connection, which a gateway can relay to another agent. With several, a read-only call gets a second attempt. It closes a
// connection after 4 s without a byte, or after a minute if that carries only transfers. UpdateVM with a spec that GetVM
// returned fails with ABORTED if that spec is outdated.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect"

	"evac/api/evac/v1/evacv1connect"
)

const maxResponseBytes = 256 << 20

// Config configures a Client.
type Config struct {
	// Servers lists API addresses as HOST:PORT.
	Servers     []string
	Credentials Credentials
	// DialContext opens TCP connections. The default is a net.Dialer.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
}

// Client is safe for concurrent use.
type Client struct {
	evacv1connect.EvacServiceClient

	config    Config
	tlsConfig *tls.Config
	route     atomic.Pointer[route]
	// specOrigins maps a weak pointer to each spec that GetVM has returned to its specOrigin.
	specOrigins sync.Map
}

// New validates config. The first request opens the connection.
func New(config Config) (*Client, error) {
	if len(config.Servers) == 0 {
		return nil, errors.New("the server list is empty")
	}
	for _, server := range config.Servers {
		if _, _, err := net.SplitHostPort(server); err != nil {
			return nil, fmt.Errorf("server %q is not HOST:PORT", server)
		}
	}
	pool, err := config.Credentials.parseCertificatePool()
	if err != nil {
		return nil, err
	}
	config.Servers = slices.Clone(config.Servers)
	if config.DialContext == nil {
		config.DialContext = new(net.Dialer).DialContext
	}
	c := &Client{config: config, tlsConfig: &tls.Config{
		MinVersion: tls.VersionTLS13, RootCAs: pool, ServerName: cmp.Or(config.Credentials.ServerName, ServerName), NextProtos: []string{"h2", "http/1.1"},
	}}
	c.route.Store(c.newRoute(0))
	c.EvacServiceClient = evacv1connect.NewEvacServiceClient(bearerClient{c}, "https://"+ServerName,
		connect.WithReadMaxBytes(maxResponseBytes),
		connect.WithInterceptors(streamInterceptor{c.retryCall, c}))
	return c, nil
}

// Close closes the idle connections.
func (c *Client) Close() error {
	c.route.Load().transport.CloseIdleConnections()
	return nil
}
