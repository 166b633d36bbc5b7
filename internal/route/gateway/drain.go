package gateway

import (
	"context"
	"errors"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/route/gateway/poolclaim"
)

// transitAllowance covers the packets that agents sent just before they learned of the stop.
const transitAllowance = 200 * time.Millisecond

var errDrained = errors.New("the gateway has drained")

// drainOnRequest waits for config.Drain, moves the address pools and the guests' output to other gateways, and
// returns errDrained when an exit would lose none of it.
func (f *forwarder) drainOnRequest(ctx context.Context, config Config, claimer *poolclaim.Claimer) error {
	select {
	case <-config.Drain:
	case <-ctx.Done():
		return nil
	}
	exitTime := time.Now().Add(config.ShutdownDelay)
	claimer.HandOver(ctx)
	f.leases.AnnounceStop(ctx)
	_ = workqueue.Sleep(ctx, max(time.Until(exitTime), transitAllowance))
	// Clients whose route has not moved may keep the queues filled.
	ctx, cancel := context.WithTimeout(ctx, maxHoldDuration)
	defer cancel()
	for f.hasQueuedPackets() && workqueue.Sleep(ctx, minRetryInterval) == nil {
	}
	f.shards[0].writer.FlushAll()
	return errDrained
}

func (f *forwarder) hasQueuedPackets() bool {
	return f.workers.isAnyBusy() || f.retryHeldPackets()
}
