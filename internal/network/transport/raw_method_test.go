package transport_test

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"
	"time"

	"evac/internal/base/bufferpool"
	"evac/internal/base/ids"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

func TestPooledRequestOutlivesItsCanceledCall(t *testing.T) {
	const requestBytes = 100 << 10
	// The paced class keeps the connection reading a request long after its call has ended.
	method := transport.RawMethod{Name: "raw", Class: linksched.ClassRepair}
	runCluster(t, 2, 1e6, func(t *testing.T, c cluster) {
		for _, to := range c.hosts[1:] {
			var handledCount atomic.Int32
			method.Handle(to, func(_ context.Context, _ ids.HostID, request []byte) ([]byte, error) {
				expected := bytes.Repeat(request[:1], requestBytes)
				time.Sleep(time.Second)
				if handledCount.Add(1); !bytes.Equal(request, expected) {
					t.Errorf("request %d to host %s was overwritten", expected[0], to.GetHost())
				}
				return nil, nil
			})
			for value := range byte(50) {
				request := bufferpool.Acquire(requestBytes)
				copy(request.Bytes, bytes.Repeat([]byte{value}, requestBytes))
				ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
				results := make(chan error, 1)
				method.StartCall(ctx, c.hosts[1], to.GetHost(), request, func(_ []byte, err error) {
					results <- err
					close(results) // A second result panics.
				})
				request.Release()
				requireError(t, <-results, context.DeadlineExceeded)
				cancel()
			}
			time.Sleep(2 * time.Second)
			if handledCount.Load() < 5 {
				t.Errorf("host %s handled %d requests, expected at least 5", to.GetHost(), handledCount.Load())
			}
		}
	})
}
