package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"evac/internal/network/dialer"
)

const (
	// A connection fails when written data is retransmitted and stays unacknowledged this long.
	// Streams are more expensive to restart than calls.
	callAckTimeout   = 2 * time.Second
	streamAckTimeout = 4 * time.Second
	minRetryCount    = 2
	// maxRetransmissionTimeout limits the backoff, so that a connection resumes soon after a partition. Below the round
	// trip, it would repeat each segment that only waits in a queue.
	maxRetransmissionTimeout = time.Second
	ackCheckInterval         = 250 * time.Millisecond
	// TCP keepalive detects a dead peer on a connection that only receives.
	callKeepAliveIdle   = 10 * time.Second
	streamKeepAliveIdle = time.Second
	keepAliveProbeCount = 4
)

// Network opens sockets. Its connections must fail when the peer's host stops acknowledging data.
type Network interface {
	Listen(netip.AddrPort) (net.Listener, error)
	Dial(context.Context, netip.AddrPort) (net.Conn, error)
	ListenPacket(netip.AddrPort) (net.PacketConn, error)
}

// SystemNetwork is the kernel's network stack.
//
// Its connections poll TCP_INFO while they have unacknowledged data. TCP_USER_TIMEOUT is unsuitable
// because it also expires on the zero window of a peer whose process is merely frozen.
type SystemNetwork struct {
	// Source is the local address of outgoing connections. If it is invalid, the kernel chooses one.
	Source netip.Addr
}

// Listen opens a TCP listener.
func (SystemNetwork) Listen(address netip.AddrPort) (net.Listener, error) {
	// Go's default, a multipath listener, refuses TCP_MAXSEG on most kernels.
	var config net.ListenConfig
	config.SetMultipathTCP(false)
	listener, err := config.Listen(context.Background(), "tcp", address.String())
	if err != nil {
		return nil, err
	}
	return systemListener{listener.(*net.TCPListener)}, nil
}

// Dial opens a TCP connection.
func (n SystemNetwork) Dial(ctx context.Context, address netip.AddrPort) (net.Conn, error) {
	return dialSystemConn(ctx, dialer.New(n.Source), address)
}

func dialSystemConn(ctx context.Context, configured *net.Dialer, address netip.AddrPort) (net.Conn, error) {
	conn, err := configured.DialContext(ctx, "tcp", address.String())
	if err != nil {
		return nil, err
	}
	return newSystemConn(conn.(*net.TCPConn)), nil
}

// ListenPacket opens a UDP socket.
func (SystemNetwork) ListenPacket(address netip.AddrPort) (net.PacketConn, error) {
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	if err != nil {
		return nil, err
	}
	return newSystemPacketConn(conn), nil
}

type systemListener struct{ *net.TCPListener }

func (l systemListener) Accept() (net.Conn, error) {
	conn, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	return newSystemConn(conn), nil
}

type systemConn struct {
	*net.TCPConn
	writeData    func([]byte) (int, error)
	ackTimeout   atomic.Int64 // a time.Duration
	isMonitoring atomic.Bool  // a timer will call checkAcknowledgments
	hasTimedOut  atomic.Bool
	timeoutScale atomic.Pointer[func(time.Duration) time.Duration]
	// retransmissionLimit is the socket's current maxRetransmissionTimeout, a time.Duration.
	retransmissionLimit atomic.Int64
}

func newSystemConn(conn *net.TCPConn) *systemConn {
	c := &systemConn{TCPConn: conn, writeData: newSocketWriter(conn)}
	c.setTimeouts(callAckTimeout, callKeepAliveIdle)
	tuneSocket(conn)
	c.SetTimeoutScale(func(timeout time.Duration) time.Duration { return timeout })
	return c
}

// SetTimeoutScale implements TimeoutScaler.
func (c *systemConn) SetTimeoutScale(scaleTimeout func(time.Duration) time.Duration) {
	c.timeoutScale.Store(&scaleTimeout)
	c.updateRetransmissionLimit()
}

func (c *systemConn) scaleTimeout(timeout time.Duration) time.Duration {
	return (*c.timeoutScale.Load())(timeout)
}

func (c *systemConn) updateRetransmissionLimit() {
	if limit := c.scaleTimeout(maxRetransmissionTimeout); c.retransmissionLimit.Swap(int64(limit)) != int64(limit) {
		limitRetransmissionTimeout(c.TCPConn, limit)
	}
}

func (c *systemConn) getAckTimeout() time.Duration {
	return c.scaleTimeout(time.Duration(c.ackTimeout.Load()))
}

func (c *systemConn) useStreamTimeouts() { c.setTimeouts(streamAckTimeout, streamKeepAliveIdle) }

func (c *systemConn) setTimeouts(ackTimeout, keepAliveIdle time.Duration) {
	c.ackTimeout.Store(int64(ackTimeout))
	// This fails only on a closed socket, which the next read reports.
	_ = c.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: keepAliveIdle, Interval: time.Second, Count: keepAliveProbeCount})
}

func (c *systemConn) Read(buffer []byte) (int, error) {
	length, err := readSocket(c.TCPConn, buffer)
	return length, c.explainError(err)
}

func (c *systemConn) Write(data []byte) (int, error) {
	// The first call covers a write that blocks; the second, a check that ran just before the write.
	c.startMonitoring()
	length, err := c.writeData(data)
	c.startMonitoring()
	return length, c.explainError(err)
}

func (c *systemConn) explainError(err error) error {
	if errors.Is(err, net.ErrClosed) && c.hasTimedOut.Load() {
		return fmt.Errorf("%s acknowledged no data for %s", c.RemoteAddr(), c.getAckTimeout())
	}
	return err
}

// getAckCheckDelay is about ackCheckInterval, and makes the checks of all connections share a wake-up.
func getAckCheckDelay() time.Duration {
	now := time.Now()
	return now.Add(ackCheckInterval).Round(ackCheckInterval).Sub(now)
}

func (c *systemConn) startMonitoring() {
	if !c.isMonitoring.Swap(true) {
		busyTime := time.Now()
		time.AfterFunc(getAckCheckDelay(), func() { c.checkAcknowledgments(busyTime) })
	}
}

// checkAcknowledgments repeats while data is pending, which it has been since busyTime.
func (c *systemConn) checkAcknowledgments(busyTime time.Time) {
	c.updateRetransmissionLimit()
	state := getAckState(c.TCPConn)
	switch {
	case !state.hasPendingData:
		c.isMonitoring.Store(false)
		if getAckState(c.TCPConn).hasPendingData {
			c.startMonitoring()
		}
	case state.retryCount >= minRetryCount && min(state.silence, time.Since(busyTime)) >= c.getAckTimeout():
		c.hasTimedOut.Store(true)
		_ = c.SetLinger(0) // discards the pending data
		c.Close()
	default:
		time.AfterFunc(getAckCheckDelay(), func() { c.checkAcknowledgments(busyTime) })
	}
}

type ackState struct {
	// isKnown is false for a closed socket, and on systems other than Linux.
	isKnown        bool
	hasPendingData bool
	// retryCount counts consecutive unanswered retransmissions or window probes.
	retryCount int
	// silence is the time since the last acknowledgment.
	silence time.Duration
}
