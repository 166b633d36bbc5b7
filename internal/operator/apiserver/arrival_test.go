package apiserver

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"evac/api/client"
)

func TestRequestsFromBeforeStallAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stalls := &stallDetector{sampleTime: time.Now()}
		openConnection := func() context.Context {
			return context.WithValue(t.Context(), connectionKey{}, &connection{stalls: stalls, openTime: time.Now()})
		}
		requireRefusal := func(description string, ctx context.Context, expected client.Refusal) error {
			t.Helper()
			err := getArrival(ctx).validateDelay()
			if getArrival(ctx).connection.recordResponse(); client.GetRefusal(err) != expected {
				t.Fatalf("%s: the error is %v, expected the refusal %q", description, err, expected)
			}
			return err
		}
		old := openConnection()
		running := recordArrival(old, nil)
		_ = requireRefusal("before the stall", running, "")
		time.Sleep(2 * maxRequestDelay) // Without samples, this is a stall.
		go stalls.sampleClock(t.Context())
		_ = requireRefusal("first buffered request", recordArrival(old, nil), client.RefusalDelayed)
		time.Sleep(time.Millisecond)
		refusal, _ := errors.AsType[*connect.Error](requireRefusal("second buffered request", recordArrival(old, nil), client.RefusalDelayed))
		_ = requireRefusal("repetition with the stall's ID", recordArrival(old, refusal.Meta()), "")
		_ = requireRefusal("new connection", recordArrival(openConnection(), nil), "")
		time.Sleep(2 * backlogDuration)
		_ = requireRefusal("after the backlog", recordArrival(old, nil), "")
		_ = requireRefusal("handler that ran through the stall", running, client.RefusalDelayed)
	})
}

func TestAcceptDelayCountsTimeInKernelQueue(t *testing.T) {
	const queueTime = 100 * time.Millisecond
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialTime := time.Now()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer dialed.Close()
	time.Sleep(queueTime)
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer accepted.Close()
	if delay := getAcceptDelay(accepted); delay < queueTime/2 || delay > time.Since(dialTime)+queueTime {
		t.Errorf("the delay is %v, expected about %v", delay, time.Since(dialTime))
	}
}

func TestClockOffsetExcludesRoundTrip(t *testing.T) {
	sendTime := time.Unix(1000, 0)
	for remoteLead, expected := range map[time.Duration]time.Duration{-time.Minute: -time.Minute, 0: 0, time.Second / 2: 0, time.Minute: 59 * time.Second} {
		if offset := computeClockOffset(sendTime, sendTime.Add(remoteLead), sendTime.Add(time.Second)); offset != expected {
			t.Errorf("a reading %v after the send time gives the offset %v, expected %v", remoteLead, offset, expected)
		}
	}
}
