package simulation

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"evac/api/client"
	evacv1 "evac/api/evac/v1"
	"evac/api/evac/v1/evacv1connect"
	"evac/internal/network/pki"
	"evac/internal/operator/apiserver"
)

// apiNetwork serves the API of every host over HTTPS, on in-memory connections.
type apiNetwork struct {
	cluster     *Cluster
	credentials client.Credentials
	listeners   map[string]*pipeListener
}

type pipeListener struct {
	conns     chan net.Conn
	closed    chan struct{}
	closeOnce sync.Once
}

func (l *pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

func (l *pipeListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func startAPINetwork(c *Cluster) *apiNetwork {
	authority := c.network.GetAuthority()
	credentials, err := authority.CreateCredentials(pki.RoleAdmin, time.Hour)
	c.RequireNoError(err)
	n := &apiNetwork{cluster: c, credentials: credentials, listeners: map[string]*pipeListener{}}
	for _, host := range c.ListRunningHosts() {
		listener := &pipeListener{conns: make(chan net.Conn), closed: make(chan struct{})}
		n.listeners[host.Name] = listener
		_, apiHandler := host.GetNode().API.NewHandler()
		handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if path := request.URL.Path; path == evacv1connect.EvacServiceDeleteVMProcedure || path == evacv1connect.EvacServiceReplaceVMProcedure {
				c.AllowDeletion(subjectVM)
			}
			apiHandler.ServeHTTP(writer, request)
		})
		server := &http.Server{Handler: handler, TLSConfig: authority.GetAPIServerTLSConfig(), ErrorLog: slog.NewLogLogger(c.logger.Handler(), slog.LevelDebug)}
		server.HTTP2 = apiserver.NewHTTP2Config()
		stopTracking := apiserver.TrackConnections(server)
		c.tasks.Go(func() { _ = server.ServeTLS(listener, "", "") })
		c.tasks.Go(func() {
			<-c.closed
			server.Close()
			stopTracking()
		})
	}
	return n
}

// sendGate can delay what clients send.
type sendGate struct {
	released atomic.Pointer[chan struct{}]
	// byteDelay is the time that the link takes for one byte.
	byteDelay time.Duration
}

func (g *sendGate) holdWrites() (release func()) {
	released := make(chan struct{})
	g.released.Store(&released)
	return func() { close(released) }
}

// queuedConn has a send buffer.
type queuedConn struct {
	net.Conn
	writes chan []byte
}

func (q queuedConn) Write(data []byte) (int, error) {
	q.writes <- bytes.Clone(data)
	return len(data), nil
}

func (n *apiNetwork) dialHost(name string, gate *sendGate) net.Conn {
	c := n.cluster
	clientEnd, serverEnd := net.Pipe()
	n.listeners[name].conns <- serverEnd
	conn := queuedConn{Conn: clientEnd, writes: make(chan []byte, 1024)}
	c.tasks.Go(func() {
		defer clientEnd.Close()
		for {
			select {
			case data := <-conn.writes:
				if released := gate.released.Load(); released != nil {
					select {
					case <-*released:
					case <-c.closed:
					}
				}
				time.Sleep(time.Duration(len(data)) * gate.byteDelay)
				_, _ = clientEnd.Write(data) // The client's next read fails too.
			case <-c.closed:
				return
			}
		}
	})
	return conn
}

func (n *apiNetwork) newClient(gate *sendGate, hosts ...*Host) *client.Client {
	config := client.Config{Credentials: n.credentials, DialContext: func(_ context.Context, _, address string) (net.Conn, error) {
		return n.dialHost(strings.TrimSuffix(address, ":1"), gate), nil
	}}
	for _, host := range hosts {
		config.Servers = append(config.Servers, host.Name+":1")
	}
	api, err := client.New(config)
	n.cluster.RequireNoError(err)
	return api
}

type bearerTransport struct {
	*http.Transport
	token string
}

func (b bearerTransport) Do(request *http.Request) (*http.Response, error) {
	request.Header.Set("Authorization", "Bearer "+b.token)
	return b.RoundTrip(request)
}

// newPlainClient returns a client that, like curl, adds no precondition and repeats nothing. It has
// one HTTP/1.1 connection, which is already open.
func (n *apiNetwork) newPlainClient(gate *sendGate, host *Host) evacv1connect.EvacServiceClient {
	pool := x509.NewCertPool()
	pool.AppendCertsFromPEM([]byte(n.credentials.CACertificate))
	conn := tls.Client(n.dialHost(host.Name, gate), &tls.Config{RootCAs: pool, ServerName: client.ServerName})
	n.cluster.RequireNoError(conn.Handshake())
	transport := &http.Transport{DialTLSContext: func(context.Context, string, string) (net.Conn, error) { return conn, nil }, MaxConnsPerHost: 1}
	return evacv1connect.NewEvacServiceClient(bearerTransport{transport, n.credentials.Token}, "https://"+client.ServerName)
}

// getError drops the response of a call.
func getError[Response any](_ Response, err error) error { return err }

func requireErrorCode(c *Cluster, expected connect.Code, err error) {
	c.t.Helper()
	if connect.CodeOf(err) != expected {
		c.RequireNoError(fmt.Errorf("the call returned %w, expected the code %s", err, expected))
	}
}

func TestImportSucceedsOverASlowLink(t *testing.T) {
	t.Parallel()
	runBackupCluster(t, nil, func(b *backupCluster) {
		b.api = startAPINetwork(b.Cluster).newClient(&sendGate{byteDelay: time.Second / 50_000}, getAPIHost(b.Cluster))
		b.createFilledVM(1)
		b.requireDisk(1)
	})
}

func TestImportSucceedsOverAVerySlowLink(t *testing.T) {
	t.Parallel()
	runBackupCluster(t, nil, func(b *backupCluster) {
		b.createVMForImport()
		api := startAPINetwork(b.Cluster).newClient(&sendGate{byteDelay: time.Second / 3000}, getAPIHost(b.Cluster))
		part := &evacv1.ImportDiskRequest{Data: bytes.Repeat([]byte{1}, 64<<10)}
		err := startImport(b.t.Context(), b.Cluster, api, len(part.Data), part)()
		time.Sleep(time.Minute) // The link delivers its queue.
		b.RequireNoError(err)
	})
}
