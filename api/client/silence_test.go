package client

import (
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"testing"
	"testing/synctest"
	"time"

	"evac/api/evac/v1/evacv1connect"
)

func TestConnectionEndsOnlyAfterTheSilenceThatItsCallsAllow(t *testing.T) {
	const transfer, other = evacv1connect.EvacServiceExportDiskProcedure, evacv1connect.EvacServiceGetVMProcedure
	for name, test := range map[string]struct {
		openCalls, closedCalls []string
		expected               time.Duration
	}{
		"no call":        {nil, nil, silenceTimeout},
		"transfer":       {[]string{transfer}, []string{other}, transferSilenceTimeout},
		"ended transfer": {nil, []string{transfer}, silenceTimeout},
		"both":           {[]string{transfer, other}, nil, silenceTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			var calls callCounts
			for index, path := range append(test.openCalls, test.closedCalls...) {
				response, _ := calls.trackCall(&http.Request{URL: &url.URL{Path: path}}, func(*http.Request) (*http.Response, error) {
					return &http.Response{Body: http.NoBody}, nil
				})
				if index >= len(test.openCalls) {
					response.Body.Close()
				}
			}
			clientEnd, serverEnd := net.Pipe()
			conn, start := &watchedConn{Conn: clientEnd}, time.Now()
			conn.closeAfterSilence(&calls, 0, 0)
			const byteCount, byteDelay = 100, 3 * time.Second
			go func() {
				for range byteCount {
					time.Sleep(byteDelay)
					_, _ = serverEnd.Write([]byte{0}) // The reader counts the bytes.
				}
			}()
			received, err := io.ReadAll(conn)
			silence := time.Since(start) - byteCount*byteDelay
			if len(received) != byteCount || errors.Is(err, io.ErrClosedPipe) || silence < test.expected || silence > test.expected+silenceCheckInterval {
				t.Errorf("%s: %v after %d bytes and %v of silence, expected %d bytes and %v", name, err, len(received), silence, byteCount, test.expected)
			}
		})
	}
}
