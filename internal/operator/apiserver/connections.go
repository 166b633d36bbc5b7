package apiserver

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/vmrecord"
)

// A connection remembers its last maxSpecReadCount GetVM results, each for specReadLifetime.
const (
	maxSpecReadCount = 64
	specReadLifetime = 30 * time.Second
)

type connectionKey struct{}

// connection holds what can stand in for the preconditions that a client does not send.
type connection struct {
	// stalls is nil for a call that did not come through a tracked server.
	stalls   *stallDetector
	openTime time.Time

	mu           sync.Mutex
	hasRequest   bool
	responseTime time.Time
	specReads    []specRead
}

type specRead struct {
	vm   ids.VMID
	spec vmrecord.Spec
	time time.Time
}

// NewHTTP2Config returns that of the API's server. A client's ping waits behind its upload, so only the window updates
// show it that the server runs. Each follows a whole frame, and the default size takes seconds on a slow link.
func NewHTTP2Config() *http.HTTP2Config {
	const minFrameBytes = 16 << 10
	return &http.HTTP2Config{MaxReadFrameSize: minFrameBytes}
}

// TrackConnections lets the API's handler on server recognize delayed requests, until stop is called.
func TrackConnections(server *http.Server) (stop func()) {
	stalls := &stallDetector{sampleTime: time.Now()}
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		return context.WithValue(ctx, connectionKey{}, &connection{stalls: stalls, openTime: time.Now().Add(-getAcceptDelay(conn))})
	}
	ctx, cancel := context.WithCancel(context.Background())
	var sampler sync.WaitGroup
	sampler.Go(func() { stalls.sampleClock(ctx) })
	return func() {
		cancel()
		sampler.Wait()
	}
}

// getAcceptDelay returns a lower bound of the time that a new connection has waited in the kernel's
// accept queue. Until a socket sends data, Linux counts tcpi_last_data_sent from its creation.
func getAcceptDelay(conn net.Conn) (delay time.Duration) {
	const maxJiffy = 10 * time.Millisecond
	if tlsConn, ok := conn.(*tls.Conn); ok {
		conn = tlsConn.NetConn()
	}
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return 0
	}
	if rawConn, err := socket.SyscallConn(); err == nil {
		_ = rawConn.Control(func(descriptor uintptr) { // A closed socket delivers no request.
			if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				delay = max(time.Duration(info.Last_data_sent)*time.Millisecond-maxJiffy, 0)
			}
		})
	}
	return delay
}

func (c *connection) recordResponse() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.responseTime = time.Now()
}

func (c *connection) recordSpecRead(record vmrecord.Record) {
	c.mu.Lock()
	defer c.mu.Unlock()
	reads := slices.DeleteFunc(c.specReads, func(read specRead) bool { return read.vm == record.ID })
	c.specReads = append(reads[max(0, len(reads)+1-maxSpecReadCount):], specRead{vm: record.ID, spec: record.GetDesiredSpec(), time: time.Now()})
}

// takeSpecRead returns and forgets the spec of vm that GetVM last returned on the connection.
func (c *connection) takeSpecRead(vm ids.VMID) (spec vmrecord.Spec, isFound bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	index := slices.IndexFunc(c.specReads, func(read specRead) bool { return read.vm == vm })
	if index < 0 {
		return spec, false
	}
	read := c.specReads[index]
	c.specReads = slices.Delete(c.specReads, index, index+1)
	return read.spec, time.Since(read.time) < specReadLifetime
}
