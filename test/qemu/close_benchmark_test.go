//go:build cluster

package qemu

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

// closedConnectionCount leaves the test a few descriptors below a limit of 20,000.
const closedConnectionCount = 19_900

const (
	holderPort           = "7001"
	closeObservationTime = 20 * time.Second
)

// BenchmarkMassClose measures how long a session stalls while another process of its guest is killed with its connections.
func BenchmarkMassClose(b *testing.B) {
	for systemName, start := range map[string]func(*testing.B) subject{
		"qemu": func(b *testing.B) subject { return startPlainQEMU(b, 1, plainSettings{}) },
		"evac": func(b *testing.B) subject { return startEvac(b, 1, false) },
	} {
		b.Run(systemName, func(b *testing.B) { measureInSandbox(b, func() { measureMassClose(b, start(b).address) }) })
	}
}

func measureMassClose(b *testing.B, address string) {
	controller, session := connectClient(b, address, dirtierPort), connectClient(b, address, dirtierPort)
	controller.requireReply("ok", "start-holder")
	connectClient(b, address, holderPort)
	var dials errgroup.Group
	var openCount atomic.Int64
	dials.SetLimit(32)
	for range closedConnectionCount {
		dials.Go(func() error {
			connection, err := (&net.Dialer{KeepAlive: -1}).Dial("tcp", net.JoinHostPort(address, holderPort))
			if err == nil {
				_, err = io.CopyN(io.Discard, connection, 1)
				openCount.Add(1)
				go func() {
					defer openCount.Add(-1)
					defer connection.Close()
					_, _ = io.CopyN(io.Discard, connection, 1)
				}()
			}
			return err
		})
	}
	requireNoError(b, dials.Wait())
	time.Sleep(settleTime)

	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	var gap time.Duration
	var probe errgroup.Group
	probe.Go(func() (err error) {
		gap, err = measureGap(ctx, session)
		return err
	})
	controller.requireReply("ok", "kill-holder")
	time.Sleep(closeObservationTime)
	// A guest with too many orphaned sockets sends one reset for each, and does not repeat it.
	b.ReportMetric(float64(openCount.Load()), "open-connections")
	cancel()
	requireNoError(b, probe.Wait())
	b.ReportMetric(float64(gap.Milliseconds()), "gap-ms")
}
