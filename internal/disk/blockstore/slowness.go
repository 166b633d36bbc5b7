package blockstore

import (
	"errors"
	"time"

	"evac/internal/cluster/liveness"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/replicalag"
	"evac/internal/network/transport"
)

// slownessMeter covers the rounds of all devices of a host. It is safe for concurrent use.
type slownessMeter struct {
	timeouts replicalag.Timeouts
	detector replicalag.Detector
}

// isFailing reports whether the last request has returned an error for which the replica is to blame. A slow host
// loses connections to healthy ones, so it treats that like a missing answer.
func (r *round) isFailing(state *delivery) bool {
	if errors.Is(state.err, transport.ErrUnreachable) || errors.Is(state.err, transport.ErrConnectionLost) {
		return r.device.store.config.Liveness.GetTimeoutFactor() < liveness.MaxTimeoutFactor
	}
	return state.err != nil
}

// recordConfirmation follows the acknowledgement of the round by one replica.
func (r *round) recordConfirmation(state *delivery) {
	now := time.Now()
	if state.latency = now.Sub(r.startTime); !r.hasAcknowledgement {
		r.hasAcknowledgement = true
		r.fastestWait = r.device.store.slowness.timeouts.RecordFirstConfirmation(time.Duration(r.tick)*roundTickInterval, now)
	}
}

func (r *round) isLate(state *delivery, tickLimit int) bool {
	lag, timeout := time.Duration(r.lagTickCount-state.firstLagTick)*roundTickInterval, time.Duration(tickLimit)*roundTickInterval
	return lag >= timeout && lag >= replicalag.ExtendTimeout(timeout, r.fastestWait, r.device.store.config.Liveness.GetTimeoutFactor())
}

// reportSlowReplicas follows the acknowledgement of the round by every replica of record.
func (r *round) reportSlowReplicas(record diskrecord.Record) {
	s, confirmations := r.device.store, make([]replicalag.Confirmation, 0, diskrecord.MaxReplicaCount)
	for _, replica := range record.Replicas {
		if replica.Complete {
			confirmations = append(confirmations, replicalag.Confirmation{Host: replica.Host, Latency: r.getDelivery(replica).latency})
		}
	}
	for _, host := range s.slowness.detector.RecordWrite(confirmations, time.Now()) {
		s.config.Liveness.ReportSlowReplica(host, replicalag.VerdictLifetime)
	}
}
