// Package client is the Go client of the evac API.
//
// Any agent serves any request. The client keeps its connection to one agent and fails over to
// the next when it cannot connect. It never resends a request that an agent may have received.
package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"evac/api/evac/v1/evacv1connect"
)

const (
	// connectTimeout limits the TCP and TLS handshakes with one server.
	connectTimeout = 5 * time.Second
	// failoverDelay is the time after which the next server is tried in parallel.
	failoverDelay = 250 * time.Millisecond
	// An HTTP/2 connection that is silent for pingInterval + pingTimeout is closed.
	pingInterval     = time.Second
	pingTimeout      = 3 * time.Second
	maxResponseBytes = 256 << 20
)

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

	config          Config
	tlsConfig       *tls.Config
	httpTransport   *http.Transport
	lastServerIndex atomic.Int64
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
		MinVersion: tls.VersionTLS13, RootCAs: pool, ServerName: ServerName, NextProtos: []string{"h2", "http/1.1"},
	}}
	c.httpTransport = &http.Transport{
		DialTLSContext:    c.dialAnyServer,
		ForceAttemptHTTP2: true,
		IdleConnTimeout:   time.Minute,
		HTTP2:             &http.HTTP2Config{SendPingTimeout: pingInterval, PingTimeout: pingTimeout},
	}
	c.EvacServiceClient = evacv1connect.NewEvacServiceClient(
		bearerClient{transport: c.httpTransport, token: config.Credentials.Token},
		"https://"+ServerName, connect.WithReadMaxBytes(maxResponseBytes))
	return c, nil
}

// Close closes the idle connections.
func (c *Client) Close() error {
	c.httpTransport.CloseIdleConnections()
	return nil
}

// dialAnyServer returns the first connection that completes its handshake. It starts with the
// server that succeeded last and adds the next one after each failure or failoverDelay.
func (c *Client) dialAnyServer(ctx context.Context, _, _ string) (net.Conn, error) {
	type dialResult struct {
		conn  net.Conn
		index int
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan dialResult)
	firstIndex, serverCount := int(c.lastServerIndex.Load()), len(c.config.Servers)
	var failures []error
	for startedCount := 0; len(failures) < serverCount; {
		if startedCount < serverCount {
			index := (firstIndex + startedCount) % serverCount
			startedCount++
			go func() {
				conn, err := c.dialServer(ctx, c.config.Servers[index])
				select {
				case results <- dialResult{conn, index, err}:
				case <-ctx.Done():
					if err == nil {
						conn.Close()
					}
				}
			}()
		}
		select {
		case result := <-results:
			if result.err == nil {
				c.lastServerIndex.Store(int64(result.index))
				return result.conn, nil
			}
			failures = append(failures, fmt.Errorf("connect to %s: %w", c.config.Servers[result.index], result.err))
		case <-time.After(failoverDelay):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return nil, errors.Join(failures...)
}

func (c *Client) dialServer(ctx context.Context, server string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	socket, err := c.config.DialContext(ctx, "tcp", server)
	if err != nil {
		return nil, err
	}
	conn := tls.Client(socket, c.tlsConfig)
	if err := conn.HandshakeContext(ctx); err != nil {
		socket.Close()
		return nil, err
	}
	return conn, nil
}

// bearerClient adds the token to each request and follows no redirects.
type bearerClient struct {
	transport http.RoundTripper
	token     string
}

func (b bearerClient) Do(request *http.Request) (*http.Response, error) {
	request.Header.Set("Authorization", "Bearer "+b.token)
	return b.transport.RoundTrip(request)
}
