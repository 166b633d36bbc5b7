package transport_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/format/wire"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

func TestConcurrentCallsGetTheirOwnResponses(t *testing.T) {
	runCluster(t, 2, 1e9, func(t *testing.T, c cluster) {
		var calls sync.WaitGroup
		for index := range 120 {
			calls.Go(func() {
				method := transport.Method[[]byte, []byte]{Name: "echo", Class: linksched.Class(index / 2 % linksched.ClassCount)}
				request := bytes.Repeat([]byte{byte(index)}, index*index*30)
				response, err := method.Call(t.Context(), c.hosts[1], ids.HostID(1+index%2), request)
				if err != nil || !bytes.Equal(response, request) {
					t.Errorf("call %d returned %d bytes and error %v, expected %d bytes", index, len(response), err, len(request))
				}
			})
		}
		calls.Wait()
	})
}

func TestCallErrorsKeepTheirClass(t *testing.T) {
	runCluster(t, 2, 0, func(t *testing.T, c cluster) {
		sentinel := wire.NewError("test.sentinel", "sentinel")
		method := transport.Method[int, []byte]{Name: "fail"}
		for _, to := range []ids.HostID{1, 2} {
			_, err := method.Call(t.Context(), c.hosts[1], to, 0)
			requireError(t, err, transport.ErrUnknownMethod)
			method.Handle(c.hosts[to], func(_ context.Context, from ids.HostID, length int) ([]byte, error) {
				if length == 0 && from == 1 {
					return nil, fmt.Errorf("wrapped: %w", sentinel)
				}
				return make([]byte, length), nil
			})
			_, err = method.Call(t.Context(), c.hosts[1], to, 0)
			requireError(t, err, sentinel)
		}
		_, err := echoMethod.Call(t.Context(), c.hosts[1], 99, nil)
		requireError(t, err, transport.ErrUnreachable)
		c.hosts[1].Close()
		_, err = echoMethod.Call(t.Context(), c.hosts[1], 2, nil)
		requireError(t, err, transport.ErrClosed)
	})
}

func TestCallsAreLimitedToMaxPayloadBytes(t *testing.T) {
	// framingBytes covers the encoding of a byte slice and the header of a call.
	const framingBytes = 64
	defer debug.SetGCPercent(debug.SetGCPercent(10)) // Each call copies its payload several times.
	runCluster(t, 2, 0, func(t *testing.T, c cluster) {
		upload, download := transport.Method[[]byte, int]{Name: "upload"}, transport.Method[int, []byte]{Name: "download"}
		payload := make([]byte, 256<<20)
		upload.Handle(c.hosts[2], func(_ context.Context, _ ids.HostID, request []byte) (int, error) { return len(request), nil })
		download.Handle(c.hosts[2], func(_ context.Context, _ ids.HostID, length int) ([]byte, error) { return payload[:length], nil })
		for length, expected := range map[int]error{len(payload) - framingBytes: nil, len(payload): transport.ErrTooLarge} {
			uploadedBytes, err := upload.Call(t.Context(), c.hosts[1], 2, payload[:length])
			requireError(t, err, expected)
			response, err := download.Call(t.Context(), c.hosts[1], 2, length)
			if requireError(t, err, expected); expected == nil && (uploadedBytes != length || len(response) != length) {
				t.Errorf("the request had %d bytes and the response %d, expected %d", uploadedBytes, len(response), length)
			}
		}
	})
}

var blockMethod = transport.Method[int, int]{Name: "block"}

func handleByBlocking(host *transport.Transport) (returned chan struct{}) {
	returned = make(chan struct{}, 1)
	blockMethod.Handle(host, func(ctx context.Context, _ ids.HostID, _ int) (int, error) {
		<-ctx.Done()
		returned <- struct{}{}
		return 0, ctx.Err()
	})
	return returned
}

func TestCallerTimeoutCancelsHandler(t *testing.T) {
	runCluster(t, 2, 0, func(t *testing.T, c cluster) {
		for _, to := range []ids.HostID{1, 2} {
			returned, startTime := handleByBlocking(c.hosts[to]), time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
			_, err := blockMethod.Call(ctx, c.hosts[1], to, 0)
			cancel()
			requireError(t, err, context.DeadlineExceeded)
			<-returned
			if elapsed := time.Since(startTime); elapsed > 10*time.Minute+time.Second {
				t.Errorf("handler on host %s returned after %s", to, elapsed)
			}
		}
	})
}

func TestPendingCallFailsAfterPeerCrashAndRestartRecovers(t *testing.T) {
	runCluster(t, 2, 0, func(t *testing.T, c cluster) {
		handleByBlocking(c.hosts[2])
		time.AfterFunc(time.Second, func() { c.Crash(2) })
		startTime := time.Now()
		_, err := blockMethod.Call(t.Context(), c.hosts[1], 2, 0)
		requireError(t, err, transport.ErrConnectionLost)
		if elapsed := time.Since(startTime); elapsed > 3600*time.Millisecond {
			t.Errorf("call failed after %s, expected at most 2.6 s after the crash", elapsed)
		}
		restarted, err := c.NewTransport(2)
		requireError(t, err, nil)
		echoMethod.Handle(restarted, handleEcho)
		_, err = echoMethod.Call(t.Context(), c.hosts[1], 2, nil)
		requireError(t, err, nil)
	})
}

func TestCallSurvivesShortPartition(t *testing.T) {
	runCluster(t, 2, 0, func(t *testing.T, c cluster) {
		for range 2 { // first while dialing, then on the open connection
			c.SetBlocked(2, 1, true)
			time.AfterFunc(time.Second, c.Heal)
			_, err := echoMethod.Call(t.Context(), c.hosts[1], 2, nil)
			requireError(t, err, nil)
		}
	})
}

func TestCallCanceledDuringDialIsNotSent(t *testing.T) {
	runCluster(t, 2, 0, func(t *testing.T, c cluster) {
		var callCount atomic.Int64
		blockMethod.Handle(c.hosts[2], func(context.Context, ids.HostID, int) (int, error) { return int(callCount.Add(1)), nil })
		c.Isolate(2)
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		_, err := blockMethod.Call(ctx, c.hosts[1], 2, 0)
		requireError(t, err, context.DeadlineExceeded)
		c.Heal()
		time.Sleep(time.Second)
		if callCount.Load() != 0 {
			t.Error("the handler ran")
		}
	})
}

func TestMessagesKeepOrderAcrossIdleTimeouts(t *testing.T) {
	runCluster(t, 2, 0, func(t *testing.T, c cluster) {
		for _, to := range []ids.HostID{1, 2} {
			var receivedCount atomic.Uint64
			c.hosts[to].HandleMessage("count", func(from ids.HostID, payload []byte) {
				if actual, expected := binary.BigEndian.Uint64(payload), receivedCount.Add(1); actual != expected || from != 1 {
					t.Errorf("received message %d from host %s, expected %d from host 1", actual, from, expected)
				}
			})
			payload := make([]byte, 8)
			for index := range uint64(1000) {
				binary.BigEndian.PutUint64(payload, index+1)
				c.hosts[1].Send(to, "count", payload)
				if index%100 == 99 {
					time.Sleep(2 * time.Minute)
				}
			}
			if receivedCount.Load() != 1000 {
				t.Errorf("received %d messages, expected 1000", receivedCount.Load())
			}
		}
	})
}

func TestSendDropsMessagesWhenQueueIsFull(t *testing.T) {
	runCluster(t, 2, 0, func(t *testing.T, c cluster) {
		var receivedCount atomic.Int64
		c.hosts[2].HandleMessage("large", func(ids.HostID, []byte) { receivedCount.Add(1) })
		for range 20 {
			c.hosts[1].Send(2, "large", make([]byte, 1<<20))
		}
		time.Sleep(time.Second)
		if receivedCount.Load() != 8 {
			t.Errorf("received %d messages of 1 MiB, expected 8", receivedCount.Load())
		}
	})
}

func TestDatagramsRespectOneWayPartition(t *testing.T) {
	runCluster(t, 2, 0, func(t *testing.T, c cluster) {
		received := make(chan string, 2)
		for _, host := range c.hosts[1:] {
			host.HandleDatagram(func(from ids.HostID, payload []byte) { received <- fmt.Sprintf("%d:%s", from, payload) })
		}
		c.SetBlocked(1, 2, true)
		c.hosts[1].SendDatagram(2, []byte("blocked"))
		c.hosts[2].SendDatagram(1, []byte("open"))
		time.Sleep(time.Second)
		if first := <-received; first != "2:open" || len(received) > 0 {
			t.Errorf("received %q and %d more, expected only 2:open", first, len(received))
		}
	})
}

func TestStartingHostIsUnreachableForMethodsThatItLacks(t *testing.T) {
	runCluster(t, 2, 0, func(t *testing.T, c cluster) {
		for isStarting, expected := range map[bool]error{true: transport.ErrUnreachable, false: transport.ErrUnknownMethod} {
			c.hosts[2].SetStarting(isStarting)
			_, err := transport.Method[int, int]{Name: "late"}.Call(t.Context(), c.hosts[1], 2, 0)
			requireError(t, err, expected)
			_, err = c.hosts[1].OpenStream(t.Context(), 2, "late", linksched.ClassControl)
			requireError(t, err, expected)
		}
	})
}

func TestSerialHandlerSkipsCallsWhoseCallersHaveGivenUp(t *testing.T) {
	runCluster(t, 2, 0, func(t *testing.T, c cluster) {
		method := transport.Method[struct{}, struct{}]{Name: "serial", IsSerial: true}
		var runCount atomic.Int64
		method.Handle(c.hosts[2], func(context.Context, ids.HostID, struct{}) (struct{}, error) {
			runCount.Add(1)
			time.Sleep(time.Second)
			return struct{}{}, nil
		})
		ctx, cancel := context.WithTimeout(t.Context(), 2500*time.Millisecond)
		defer cancel()
		var calls sync.WaitGroup
		for range 100 {
			calls.Go(func() { _, _ = method.Call(ctx, c.hosts[1], 2, struct{}{}) })
		}
		calls.Wait()
		if time.Sleep(time.Minute); runCount.Load() != 3 {
			t.Errorf("the handler ran %d times, expected 3", runCount.Load())
		}
	})
}
