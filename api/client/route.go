package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"time"
)

const (
	// connectTimeout limits the TCP and TLS handshakes with one server.
	connectTimeout = 5 * time.Second
	// failoverDelay is the time after which the next server is tried in parallel.
	failoverDelay = 250 * time.Millisecond
	// pingTimeout leaves the detection of a stopped server to watchedConn.
	pingTimeout = 24 * time.Hour
)

// route holds the connection that new calls use. A failover replaces it, and lets its calls finish.
type route struct {
	transport *http.Transport
	// serverIndex is the server that was connected last, or that is tried first.
	serverIndex atomic.Int64
	calls       callCounts
}

func (c *Client) newRoute(serverIndex int64) *route {
	r := &route{}
	r.serverIndex.Store(serverIndex)
	r.transport = &http.Transport{
		DialTLSContext:    func(ctx context.Context, _, _ string) (net.Conn, error) { return c.dialAnyServer(ctx, r) },
		ForceAttemptHTTP2: true,
		IdleConnTimeout:   time.Minute,
		HTTP2:             &http.HTTP2Config{SendPingTimeout: pingInterval, PingTimeout: pingTimeout},
	}
	return r
}

// replaceRoute moves on to the next server, unless a concurrent call has already replaced failed. A sole server
// gets a new connection, because it may relay to several agents.
func (c *Client) replaceRoute(failed *route) {
	c.route.CompareAndSwap(failed, c.newRoute(failed.serverIndex.Load()+1))
	failed.transport.CloseIdleConnections()
}

// dialAnyServer returns the first connection that completes its handshake. It starts with the
// server of r and adds the next one after each failure or failoverDelay.
func (c *Client) dialAnyServer(ctx context.Context, r *route) (net.Conn, error) {
	type dialResult struct {
		conn  net.Conn
		index int
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan dialResult)
	firstIndex, serverCount := int(r.serverIndex.Load()), len(c.config.Servers)
	var failures []error
	for startedCount := 0; len(failures) < serverCount; {
		if startedCount < serverCount {
			index := (firstIndex + startedCount) % serverCount
			startedCount++
			go func() {
				conn, err := c.dialServer(ctx, c.config.Servers[index], &r.calls)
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
				r.serverIndex.Store(int64(result.index))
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

func (c *Client) dialServer(ctx context.Context, server string, calls *callCounts) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	socket, err := c.config.DialContext(ctx, "tcp", server)
	if err != nil {
		return nil, err
	}
	watched := &watchedConn{Conn: socket}
	conn := tls.Client(watched, c.tlsConfig)
	if err := conn.HandshakeContext(ctx); err != nil {
		socket.Close()
		return nil, err
	}
	if conn.ConnectionState().NegotiatedProtocol == "h2" { // HTTP/1.1 has no pings.
		watched.closeAfterSilence(calls, 0, 0)
	}
	return conn, nil
}

// bearerClient adds the token to each request and follows no redirects.
type bearerClient struct{ client *Client }

func (b bearerClient) Do(request *http.Request) (*http.Response, error) {
	// The transport can still read the header of a failed attempt while the next one is prepared.
	request = request.Clone(request.Context())
	request.Header.Set("Authorization", "Bearer "+b.client.config.Credentials.Token)
	r := b.client.route.Load()
	return r.calls.trackCall(request, r.transport.RoundTrip)
}
