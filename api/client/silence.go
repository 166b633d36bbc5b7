package client

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"evac/api/evac/v1/evacv1connect"
)

// This file closes the connection to a server that has stopped. The timeout of an HTTP/2 ping is unsuitable, because
// the answer waits behind the data of a transfer. Any received byte counts instead.

const (
	// pingInterval makes a running server send bytes.
	pingInterval = time.Second
	// silenceTimeout applies unless all calls in progress are disk transfers. Those fill the link's queue, cannot fail
	// over, and have transferSilenceTimeout.
	silenceTimeout         = 4 * time.Second
	transferSilenceTimeout = time.Minute
	// Silence is counted in steps of silenceCheckInterval, so that a freeze of the local process does not count.
	silenceCheckInterval = 250 * time.Millisecond
)

// callCounts counts the calls in progress on one route.
type callCounts struct{ transfers, others atomic.Int64 }

// trackCall counts the call that send starts, until its response is closed.
func (c *callCounts) trackCall(request *http.Request, send func(*http.Request) (*http.Response, error)) (*http.Response, error) {
	count := &c.others
	if path := request.URL.Path; path == evacv1connect.EvacServiceImportDiskProcedure || path == evacv1connect.EvacServiceExportDiskProcedure ||
		path == evacv1connect.EvacServiceImportImageProcedure {
		count = &c.transfers
	}
	count.Add(1)
	endCall := sync.OnceFunc(func() { count.Add(-1) })
	response, err := send(request)
	if err != nil {
		endCall()
		return nil, err
	}
	response.Body = trackedBody{response.Body, endCall}
	return response, nil
}

type trackedBody struct {
	io.ReadCloser
	endCall func()
}

func (b trackedBody) Close() error {
	defer b.endCall()
	return b.ReadCloser.Close()
}

// watchedConn is the socket below a TLS connection.
type watchedConn struct {
	net.Conn
	hasReceived, isClosed atomic.Bool
	// silenceErr is set before closeAfterSilence closes the socket.
	silenceErr atomic.Pointer[error]
}

func (c *watchedConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if count > 0 {
		c.hasReceived.Store(true)
	}
	if cause := c.silenceErr.Load(); err != nil && cause != nil {
		err = *cause
	}
	return count, err
}

func (c *watchedConn) Close() error {
	c.isClosed.Store(true)
	return c.Conn.Close()
}

// closeAfterSilence checks the connection until it is closed. silence is the time since the last received byte, and
// callSilence its part since the last check at which only transfers were in progress.
func (c *watchedConn) closeAfterSilence(calls *callCounts, silence, callSilence time.Duration) {
	time.AfterFunc(silenceCheckInterval, func() {
		silence, callSilence = silence+silenceCheckInterval, callSilence+silenceCheckInterval
		if c.hasReceived.Swap(false) {
			silence, callSilence = 0, 0
		} else if calls.transfers.Load() > 0 && calls.others.Load() == 0 {
			callSilence = 0
		}
		if silence >= transferSilenceTimeout || callSilence >= silenceTimeout {
			c.silenceErr.Store(new(fmt.Errorf("the connection was lost: the server has sent nothing for %v", silence)))
			c.Close()
		} else if !c.isClosed.Load() {
			c.closeAfterSilence(calls, silence, callSilence)
		}
	})
}
