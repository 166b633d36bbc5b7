package gateway

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/route/overlay/tunnel"
	"evac/internal/route/routelease"
)

const (
	// fenceDelay is the time from the arrival of a fence until it is applied. It lets the source's last
	// packets pass a gateway that is only slightly behind.
	fenceDelay = 30 * time.Millisecond
	// maxFenceLag is how long after a read of the fence socket packets may be forwarded.
	maxFenceLag = 10 * time.Millisecond
	// idleFenceInterval is the period at which a gateway without traffic reads the fence socket.
	idleFenceInterval = time.Second
)

// fenceReader applies the announcements and redirects that arrive on the fence socket, which no
// backlog of packets can delay or fill. Its methods are safe for concurrent use.
type fenceReader struct {
	table  *routelease.Table
	probes *probeMonitor
	// deadline is maxFenceLag after the start of the last complete read, or nil.
	deadline atomic.Pointer[time.Time]

	// mu guards the fields below.
	mu       sync.Mutex
	receiver *tunnel.Receiver
	// pending holds the fences that are not due yet, without payloads and with the owner in From.
	pending []tunnel.Message
}

// applyFences returns a reading of the clock at which the table reflects every fence that has been in the
// kernel for fenceDelay + maxFenceLag.
func (r *fenceReader) applyFences() time.Time {
	now := time.Now()
	for minRemainder := maxFenceLag / 2; r.getRemainder(now) <= minRemainder; now, minRemainder = time.Now(), 0 {
		r.readFences()
	}
	return now
}

// getRemainder returns the time from now until the deadline.
func (r *fenceReader) getRemainder(now time.Time) time.Duration {
	if deadline := r.deadline.Load(); deadline != nil {
		return deadline.Sub(now)
	}
	return 0
}

func (r *fenceReader) readFences() {
	r.mu.Lock()
	defer r.mu.Unlock()
	start := time.Now()
	if r.getRemainder(start) > maxFenceLag/2 {
		return
	}
	for r.receiver.ReceiveBatch(r.queueFencesLocked) {
	}
	r.pending = slices.DeleteFunc(r.pending, func(fence tunnel.Message) bool {
		isDue := time.Since(fence.ArrivalTime) >= fenceDelay
		if isDue {
			r.table.ObserveOwner(fence.VM, fence.From, fence.Epoch)
		}
		return isDue
	})
	deadline := start.Add(maxFenceLag)
	r.deadline.Store(&deadline)
}

func (r *fenceReader) queueFencesLocked(messages []tunnel.Message) {
	for _, message := range messages {
		if message.Kind == tunnel.KindProbe {
			r.probes.resetAgent(message.From)
		}
		isFence := message.Kind == tunnel.KindAnnounce
		if message.Kind == tunnel.KindRedirect {
			message.From, isFence = message.GetRedirectOwner()
		}
		if message.Payload = nil; isFence {
			r.pending = append(r.pending, message)
		}
	}
}

// runIdleReads keeps the fence socket from filling while no guest sends, until ctx ends.
func (r *fenceReader) runIdleReads(ctx context.Context) {
	for workqueue.Sleep(ctx, idleFenceInterval) == nil {
		r.applyFences()
	}
}
