package guestcheck

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"maps"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
)

const (
	warningPort = 80
	warningPath = "/v1/state"
	// maxWaitTime ends a request whose version is still current.
	maxWaitTime    = 30 * time.Second
	maxWaiterCount = 64
)

// The values of Warning.State.
const (
	StateRunning         = "running"
	StateMoveComing      = "move_coming"
	StateRestartExpected = "restart_expected"
	StateSuspendExpected = "suspend_expected"
	StateMoved           = "moved"
	StateDraining        = "draining"
)

// Warning is what a guest is told about its VM.
type Warning struct {
	// Version is set by the server.
	Version string `json:"version"`
	State   string `json:"state"`
	// RestartTime and SecondsLeft are set for StateRestartExpected. The server sets SecondsLeft.
	RestartTime time.Time `json:"restart_time,omitzero"`
	SecondsLeft *float64  `json:"seconds_left,omitempty"`
	VM          string    `json:"vm"`
	Host        string    `json:"host"`
	Epoch       ids.Epoch `json:"epoch"`
	// DrainEndTime is set while the guest drains, also for StateRestartExpected.
	DrainEndTime time.Time `json:"drain_end_time,omitzero"`
	// PublicPorts holds the public port of each published one, such as "tcp/443", at PublicAddress.
	PublicAddress netip.Addr        `json:"public_address,omitzero"`
	PublicPorts   map[string]uint16 `json:"public_ports,omitempty"`
}

// WarningServer answers "GET /v1/state[?after=VERSION]" on the address of the guest's router. It delays the
// response while VERSION is current.
//
// Its TCP needs no state, so a request survives a move and a restart of the agent: the request is acknowledged
// only by the one segment that has the whole response, and until then the guest retransmits it.
type WarningServer struct {
	guestAddress netip.Addr
	input        chan []byte
	changed      workqueue.Signal

	mu sync.Mutex
	// waiters holds the unanswered requests by the guest's port.
	waiters map[uint16]waiter
}

type waiter struct {
	packet  []byte
	endTime time.Time
}

// NoteChange must follow a change of the warning. It does not block.
func (s *WarningServer) NoteChange() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.waiters) > 0 {
		s.changed.Notify()
	}
}

// ExportRequests returns the waiting requests. With ImportRequests, another server need not await their retransmission.
func (s *WarningServer) ExportRequests() (packets [][]byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, waiting := range s.waiters {
		packets = append(packets, waiting.packet)
	}
	return packets
}

// ImportRequests takes the result of ExportRequests.
func (s *WarningServer) ImportRequests(packets [][]byte) {
	for _, packet := range packets {
		queuePacket(s.input, packet)
	}
}

// Serve runs until ctx ends. It sends no response while getWarning reports that the guest does not run.
func (s *WarningServer) Serve(ctx context.Context, deliver func(packets [][]byte), getWarning func() (_ Warning, isRunning bool)) {
	var timeout <-chan time.Time
	for {
		var replies [][]byte
		select {
		case <-ctx.Done():
			return
		case packet := <-s.input:
			replies = s.handleSegment(packet)
		case <-s.changed:
		case <-timeout:
		}
		warning, isRunning := getWarning()
		if timeout = nil; !isRunning {
			continue
		}
		responses, hasWaiters := s.answerWaiters(warning)
		if replies = append(replies, responses...); len(replies) > 0 {
			deliver(replies)
		}
		if hasWaiters {
			timeout = time.After(time.Second)
		}
	}
}

// handleSegment returns the replies that do not depend on the warning.
func (s *WarningServer) handleSegment(packet []byte) [][]byte {
	header, payload, ok := parseSegment(packet)
	s.mu.Lock()
	defer s.mu.Unlock()
	_, isWaiting := s.waiters[header.SourcePort]
	switch {
	case !ok:
	case header.Flags&flagRST != 0:
		delete(s.waiters, header.SourcePort)
	case header.Flags&flagSYN != 0:
		delete(s.waiters, header.SourcePort)
		header.Acknowledgment = header.Sequence
		return [][]byte{s.buildReply(header, 1, flagSYN, nil)}
	case isWaiting: // Any acknowledgement would include the request.
	case isRequestStart(payload):
		if len(s.waiters) < maxWaiterCount {
			s.waiters[header.SourcePort] = waiter{packet, time.Now().Add(maxWaitTime)}
		}
	case len(payload) > 0 || header.Flags&flagFIN != 0:
		return [][]byte{s.buildReply(header, len(payload)+int(header.Flags&flagFIN), 0, nil)}
	}
	return nil
}

func isRequestStart(payload []byte) bool {
	line, _, _ := bytes.Cut(payload, []byte("\n"))
	return bytes.Contains(line, []byte(" HTTP/1."))
}

func (s *WarningServer) answerWaiters(warning Warning) (responses [][]byte, hasWaiters bool) {
	warning.Version = fmt.Sprintf("%d-%s", warning.Epoch, warning.State)
	if warning.PublicAddress.IsValid() {
		warning.Version += fmt.Sprintf("-%x", crc32.ChecksumIEEE(fmt.Append(nil, warning.PublicAddress, warning.PublicPorts)))
	}
	if !warning.DrainEndTime.IsZero() {
		warning.Version += fmt.Sprint("-", warning.DrainEndTime.Unix())
	}
	if !warning.RestartTime.IsZero() {
		warning.Version += fmt.Sprint("-", warning.RestartTime.Unix())
		warning.SecondsLeft = new(max(time.Until(warning.RestartTime), 0).Round(time.Millisecond).Seconds())
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, port := range slices.Sorted(maps.Keys(s.waiters)) {
		header, request, _ := parseSegment(s.waiters[port].packet)
		method, rest, _ := strings.Cut(string(request), " ")
		targetText, _, _ := strings.Cut(rest, " ")
		status, body := http.StatusNotFound, []byte(`{"error":"the only request is GET `+warningPath+`[?after=VERSION]"}`)
		if target, err := url.ParseRequestURI(targetText); err == nil && method == http.MethodGet && target.Path == warningPath {
			if target.Query().Get("after") == warning.Version && time.Now().Before(s.waiters[port].endTime) {
				continue
			}
			status = http.StatusOK
			body, _ = json.Marshal(warning) // It fails only for a time after the year 9999.
		}
		delete(s.waiters, port)
		response := fmt.Appendf(nil, "HTTP/1.1 %d %s\r\nContent-Type: application/json\r\nContent-Length: %d\r\nConnection: close\r\n\r\n%s\n",
			status, http.StatusText(status), len(body)+1, body)
		responses = append(responses, s.buildReply(header, len(request), flagPSH|flagFIN, response))
	}
	return responses, len(s.waiters) > 0
}

// buildReply acknowledges acknowledgedCount sequence numbers of the segment with header.
func (s *WarningServer) buildReply(header tcpHeader, acknowledgedCount int, flags uint8, payload []byte) []byte {
	return buildSegment(s.guestAddress, tcpHeader{
		SourcePort: warningPort, DestinationPort: header.SourcePort, Flags: flags | flagACK,
		Sequence: header.Acknowledgment, Acknowledgment: header.Sequence + uint32(acknowledgedCount),
	}, payload)
}
