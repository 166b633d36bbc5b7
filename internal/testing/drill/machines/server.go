package machines

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/rpc"
	"time"

	"evac/internal/testing/drill/testbed"
)

const (
	// controlPort is a TCP port of the client namespaces, not of the machines.
	controlPort = 999
	serviceName = "Service"
	// rendezvousTimeout is how far apart the machines may be started.
	rendezvousTimeout = 3 * time.Minute
	handshakeTimeout  = 10 * time.Second
)

// keepAliveConfig ends a connection to a lost machine after 30 s.
var keepAliveConfig = net.KeepAliveConfig{Enable: true, Idle: 10 * time.Second, Interval: 2 * time.Second, Count: 10}

func formatControlAddress(machineIndex int) string {
	return netip.AddrPortFrom(testbed.GetMachineAddress(machineIndex), controlPort).String()
}

// server is one machine's part of a drill.
type server struct {
	service   *Service
	tlsConfig *tls.Config
	listener  net.Listener
	cancel    context.CancelFunc
}

// Serve runs this machine's part of a drill until the coordinator ends it. It must be called inside
// a sandbox of package testbed.
func Serve(ctx context.Context, config Config) error {
	s, err := startServer(ctx, config)
	if err != nil {
		return err
	}
	return s.serveCoordinator()
}

// startServer prepares the testbed and listens. The caller must call serveCoordinator.
func startServer(ctx context.Context, config Config) (*server, error) {
	tlsConfig, err := newTLSConfig(config.Peers.Secret)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	s := &server{tlsConfig: tlsConfig, cancel: cancel}
	if s.service, err = newService(ctx, config); err != nil {
		cancel()
		return nil, err
	}
	listenConfig := net.ListenConfig{KeepAliveConfig: keepAliveConfig}
	if s.listener, err = listenConfig.Listen(ctx, "tcp", formatControlAddress(config.Peers.Index)); err != nil {
		cancel()
		return nil, errors.Join(err, s.service.close())
	}
	return s, nil
}

// serveCoordinator serves the first authentic connection, and then ends the machine's nodes.
func (s *server) serveCoordinator() (err error) {
	defer func() { err = errors.Join(err, s.service.close()) }()
	defer s.cancel()
	connection, err := s.acceptCoordinator()
	if err != nil {
		return err
	}
	dispatcher := rpc.NewServer()
	if err := dispatcher.RegisterName(serviceName, s.service); err != nil {
		return errors.Join(err, connection.Close())
	}
	context.AfterFunc(s.service.ctx, func() { _ = connection.Close() })
	// ServeConn waits for the calls in progress, so a failed read must cancel them.
	dispatcher.ServeConn(cancelingConnection{connection, s.cancel})
	if !s.service.hasEnded.Load() {
		return errors.New("the connection to machine 0 ended before the drill did; see the output of machine 0")
	}
	return nil
}

func (s *server) acceptCoordinator() (net.Conn, error) {
	ctx, cancel := context.WithTimeout(s.service.ctx, rendezvousTimeout)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = s.listener.Close() })
	var rejection error
	for {
		socket, err := s.listener.Accept()
		if err != nil {
			return nil, errors.Join(fmt.Errorf("wait up to %s for machine 0: %w", rendezvousTimeout, errors.Join(ctx.Err(), err)), rejection)
		}
		connection := tls.Server(socket, s.tlsConfig)
		if rejection = completeHandshake(ctx, connection); rejection == nil {
			return connection, nil
		}
	}
}

// completeHandshake closes connection if the handshake fails.
func completeHandshake(ctx context.Context, connection *tls.Conn) error {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	err := connection.HandshakeContext(ctx)
	if err != nil {
		_ = connection.Close()
	}
	return err
}

type cancelingConnection struct {
	net.Conn
	cancel context.CancelFunc
}

func (c cancelingConnection) Read(buffer []byte) (int, error) {
	length, err := c.Conn.Read(buffer)
	if err != nil {
		c.cancel()
	}
	return length, err
}
