package guestcheck

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"slices"
	"time"

	"evac/internal/base/workqueue"
)

const (
	// maxResponseBytes is how much of a response is read. It is also the receive window.
	maxResponseBytes = 32 << 10
	bodyTimeout      = 200 * time.Millisecond
	inputQueueLength = 64
	minLocalPort     = 1024
)

// localAddress is that of the guest's router. Probes never leave the host, so no network fault fails one.
var localAddress = []byte{169, 254, 0, 1}

// Prober connects to the TCP ports of one guest, by exchanging packets with its driver.
type Prober struct {
	// Warnings receives the guest's own connections to the router.
	Warnings     *WarningServer
	guestAddress netip.Addr
	input        chan []byte
}

// NewProber returns a prober for the guest with the IPv4 address guestAddress.
func NewProber(guestAddress netip.Addr) *Prober {
	warnings := &WarningServer{guestAddress: guestAddress, input: make(chan []byte, inputQueueLength), changed: workqueue.NewSignal(), waiters: map[uint16]waiter{}}
	return &Prober{Warnings: warnings, guestAddress: guestAddress, input: make(chan []byte, inputQueueLength)}
}

func isForProber(packet []byte) bool {
	return len(packet) >= ipHeaderSize && bytes.Equal(packet[16:20], localAddress)
}

// FilterOutput takes the packets for the router from the guest's output, and returns the other packets.
func (p *Prober) FilterOutput(packets [][]byte) [][]byte {
	if !slices.ContainsFunc(packets, isForProber) {
		return packets
	}
	var others [][]byte
	for _, packet := range packets {
		if !isForProber(packet) {
			others = append(others, packet)
		} else if header, _, _ := parseSegment(packet); header.DestinationPort == warningPort {
			queuePacket(p.Warnings.input, bytes.Clone(packet))
		} else {
			queuePacket(p.input, bytes.Clone(packet))
		}
	}
	return others
}

// queuePacket drops packet if queue is full.
func queuePacket(queue chan<- []byte, packet []byte) {
	select {
	case queue <- packet:
	default:
	}
}

// ProbePort returns nil if the guest accepts a connection to port and, unless httpPath is empty, answers a GET
// request with a status from 200 to 399. deliver passes packets to the guest. Calls must not overlap.
func (p *Prober) ProbePort(ctx context.Context, deliver func(packets [][]byte), port uint16, httpPath string) error {
	for len(p.input) > 0 {
		<-p.input
	}
	c := &connection{
		ctx: ctx, deliver: deliver, input: p.input, remote: netip.AddrPortFrom(p.guestAddress, port),
		localPort: uint16(minLocalPort + rand.N(1<<16-minLocalPort)), sequence: rand.Uint32(),
	}
	// A reset leaves no state in the guest. Its server never sees a connection that has no request.
	defer c.sendReset()
	if err := c.awaitAcceptance(); err != nil || httpPath == "" {
		return err
	}
	c.sendRequest(fmt.Appendf(nil, "GET %s HTTP/1.1\r\nHost: %s\r\nUser-Agent: evac-probe\r\nConnection: close\r\n\r\n", httpPath, c.remote))
	reader := bufio.NewReader(io.LimitReader(c, maxResponseBytes))
	response, err := http.ReadResponse(reader, nil)
	for err == nil && response.StatusCode < http.StatusOK {
		_ = response.Body.Close()
		response, err = http.ReadResponse(reader, nil)
	}
	if err != nil {
		return fmt.Errorf("GET %s: %.200w", httpPath, err)
	}
	defer response.Body.Close()
	// Reading the body spares the server a failed write. Only the status decides.
	var cancel context.CancelFunc
	c.ctx, cancel = context.WithTimeout(ctx, bodyTimeout)
	defer cancel()
	if _, _ = io.Copy(io.Discard, response.Body); response.StatusCode >= http.StatusBadRequest {
		return fmt.Errorf("GET %s: HTTP status %d", httpPath, response.StatusCode)
	}
	return nil
}
