//go:build cluster

package qemu

import (
	"fmt"
	"net"
	"strconv"
	"sync"
	"testing"
	"time"
)

// datagramTrace numbers the requests to a UDP echo server, which tells a late reply from a lost one.
type datagramTrace struct {
	flow net.Conn

	mu       sync.Mutex
	requests []tracedRequest
}

type tracedRequest struct {
	sendTime time.Time
	// roundTrip is zero until the reply. socketTime is its part between the guest's kernel and the server.
	roundTrip, socketTime time.Duration
	replied               chan struct{}
}

// startDatagramTrace reads flow until the test ends.
func startDatagramTrace(t *testing.T, flow net.Conn) *datagramTrace {
	d := &datagramTrace{flow: flow}
	t.Cleanup(func() { _ = flow.Close() })
	go func() {
		for buffer := make([]byte, 64); t.Context().Err() == nil; {
			length, _ := flow.Read(buffer) // An ICMP error does not end the flow.
			var index, socketMilliseconds int
			if _, err := fmt.Sscan(string(buffer[:length]), &index, &socketMilliseconds); err == nil {
				d.recordReply(index, time.Duration(socketMilliseconds)*time.Millisecond)
			}
		}
	}()
	return d
}

func (d *datagramTrace) recordReply(index int, socketTime time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if request := &d.requests[index]; request.roundTrip == 0 {
		request.roundTrip, request.socketTime = time.Since(request.sendTime), socketTime
		close(request.replied)
	}
}

// sendRequest reports whether the reply has arrived within a second.
func (d *datagramTrace) sendRequest() bool {
	d.mu.Lock()
	index, replied := len(d.requests), make(chan struct{})
	d.requests = append(d.requests, tracedRequest{sendTime: time.Now(), replied: replied})
	d.mu.Unlock()
	_, _ = d.flow.Write([]byte(strconv.Itoa(index)))
	select {
	case <-replied:
		return true
	case <-time.After(time.Second):
		return false
	}
}

// logOutcomes omits the last request, which may be under way. It returns the times of those without a reply.
func (d *datagramTrace) logOutcomes(t *testing.T) (lossTimes []time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	lateCount := 0
	for _, request := range d.requests[:len(d.requests)-1] {
		if request.roundTrip == 0 {
			lossTimes = append(lossTimes, request.sendTime)
			t.Logf("the UDP request at %s has no reply", request.sendTime.Format(time.StampMilli))
		} else if request.roundTrip > time.Second {
			lateCount++
			t.Logf("the UDP request at %s took %v, of which %v in the guest's socket", request.sendTime.Format(time.StampMilli), request.roundTrip, request.socketTime)
		}
	}
	t.Logf("of %d UDP requests, %d were answered after more than a second, and %d never", len(d.requests)-1, lateCount, len(lossTimes))
	return lossTimes
}
