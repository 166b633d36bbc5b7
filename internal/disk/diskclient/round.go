package diskclient

import (
	"context"
	"time"

	"evac/internal/base/bufferpool"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/diskprotocol"
	"evac/internal/network/transport"
)

// round delivers one entry or probe to all members. Its times are counted in ticks, so that a freeze of the local process
// does not advance them.
type round struct {
	// ctx ends with the round.
	ctx    context.Context
	cancel context.CancelFunc
	// stamp is zero for a probe.
	stamp   diskrecord.Stamp
	payload *bufferpool.Buffer
	// compressedPayload is nil until isCompressionTried, and stays so if payload is incompressible.
	compressedPayload  *bufferpool.Buffer
	isCompressionTried bool
	writes             []queuedWrite
	// weight is the sum of those of writes, and changeCount the number of blocks that they write or discard.
	weight      int
	changeCount int64
	readers     []chan struct{}
	startTime   time.Time
	tick        int
	// acknowledgementCount includes replicas that have left the log since.
	acknowledgementCount int
	// firstWait and secondWait are those of lagObservation.
	firstWait, secondWait time.Duration
	deliveries            map[diskrecord.Member]*delivery
}

// compressPayload compresses the payload at most once. It returns nil if that is incompressible.
func (r *round) compressPayload() *bufferpool.Buffer {
	if !r.isCompressionTried {
		r.compressedPayload, r.isCompressionTried = diskprotocol.CompressAppends(r.payload.Bytes), true
	}
	return r.compressedPayload
}

// selectRequest compresses the payload only for a member in another zone.
func (r *round) selectRequest(isInOtherZone bool) (transport.RawMethod, *bufferpool.Buffer) {
	if isInOtherZone && r.compressPayload() != nil {
		return diskprotocol.CompressedAppendMethod, r.compressedPayload
	}
	return diskprotocol.AppendMethod, r.payload
}

// delivery is the state of a round with respect to one member.
type delivery struct {
	isInFlight, isAcknowledged bool
	// err is the result of the last request, which is repeated from retryTick on.
	err       error
	retryTick int
	// latency is the time from the start of the round until the acknowledgement.
	latency time.Duration
	// lagTickCounts counts the ticks at which the member lacked the round while at least one, and at least two others had it.
	lagTickCounts [diskrecord.MinCopyCount]int
}

func (r *round) isProbe() bool { return r.stamp.IsZero() }

// hasWaited is false for a nil round.
func (r *round) hasWaited(duration time.Duration) bool {
	return r != nil && time.Duration(r.tick)*tickInterval >= duration
}

// isAcknowledgedBy is the commit rule.
func (r *round) isAcknowledgedBy(members []diskrecord.Member) bool {
	for _, member := range members {
		if r.isMissingOn(member) {
			return false
		}
	}
	return true
}

func (r *round) isMissingOn(member diskrecord.Member) bool {
	state := r.deliveries[member]
	return state == nil || !state.isAcknowledged
}

func (r *round) acknowledgeWrites() {
	for _, write := range r.writes {
		close(write.done)
	}
	r.writes = nil
}
