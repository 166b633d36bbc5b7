package guestcheck

import (
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"evac/internal/base/ids"
)

func buildRequest(text string) []byte {
	header := tcpHeader{SourcePort: 2000, DestinationPort: warningPort, Sequence: 7, Acknowledgment: 100, Flags: flagACK}
	return buildSegment(netip.AddrFrom4([4]byte(localAddress)), header, []byte(text))
}

// startWarningServer reports that the guest runs once epoch is positive.
func startWarningServer(t *testing.T, epoch *atomic.Uint64) (*Prober, chan []byte) {
	prober, output := NewProber(testGuestAddress), make(chan []byte, 8)
	go prober.Warnings.Serve(t.Context(), func(packets [][]byte) { output <- packets[0] }, func() (Warning, bool) {
		return Warning{State: StateMoved, Epoch: ids.Epoch(epoch.Load())}, epoch.Load() > 0
	})
	return prober, output
}

func TestWaitingRequestIsAnsweredByAnyServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const request = "GET /v1/state?after=1-moved HTTP/1.1\r\n\r\n"
		var sourceEpoch, targetEpoch atomic.Uint64
		sourceEpoch.Store(1)
		source, sourceOutput := startWarningServer(t, &sourceEpoch)
		target, targetOutput := startWarningServer(t, &targetEpoch)
		startTime := time.Now()
		requireResponse := func(output chan []byte, expected string, expectedDelay time.Duration) {
			t.Helper()
			header, payload, _ := parseSegment(<-output)
			if !strings.Contains(string(payload), expected) || header.Sequence != 100 || int(header.Acknowledgment) != 7+len(request) || time.Since(startTime) != expectedDelay {
				t.Errorf("got %+v and %q after %v, expected %s after %v", header, payload, time.Since(startTime), expected, expectedDelay)
			}
		}
		source.FilterOutput([][]byte{buildRequest(request)})
		time.Sleep(time.Second)
		target.Warnings.ImportRequests(source.Warnings.ExportRequests())
		time.Sleep(time.Second)
		targetEpoch.Store(2)
		target.Warnings.NoteChange()
		requireResponse(targetOutput, `"version":"2-moved"`, 2*time.Second)
		// The guest retransmits the request if the response is lost.
		target.FilterOutput([][]byte{buildRequest(request)})
		requireResponse(targetOutput, `"version":"2-moved"`, 2*time.Second)
		requireResponse(sourceOutput, `"version":"1-moved"`, maxWaitTime)
	})
}

func FuzzWarningRequest(f *testing.F) {
	f.Add(buildRequest("GET /v1/state?after=%zz HTTP/1.1\r\n\r\n"))
	f.Add(buildRequest("POST / HTTP/1.0\r\n"))
	f.Fuzz(func(t *testing.T, packet []byte) {
		server := NewProber(testGuestAddress).Warnings
		replies := server.handleSegment(packet)
		if responses, _ := server.answerWaiters(Warning{}); len(replies)+len(responses) > 1 {
			t.Fatalf("one packet has %d replies and %d responses", len(replies), len(responses))
		}
	})
}
