package evacuation

import (
	"cmp"
	"time"

	"evac/internal/memory/standby"
)

// minReplicationSampleTime is the least time by which the receiver of a saved state is judged. It doubles with each receiver
// that the state has given up, because the cause may be local or common to all.
const minReplicationSampleTime = 3 * time.Second

// progressSample is the time since a replication has last waited for a link, or was judged.
type progressSample struct {
	startTime time.Time
	// startBytes is what it had yet to send at startTime.
	startBytes int64
}

// replicationReading is the input of progressSample.needsOtherReceiver. Its sizes are wire bytes.
type replicationReading struct {
	time                       time.Time
	remainingBytes, totalBytes int64
	// localRate is that of the uplink, and rate at most what the receiver offers. isYielding is set while preceding transfers take
	// either link.
	localRate, rate float64
	isYielding      bool
	// age counts from the start of the replication.
	age, timeToStop time.Duration
	// failureCount counts the receivers that the state has given up.
	failureCount int
}

// needsOtherReceiver reports whether the receiver, which may well answer heartbeats, has stalled, or is so slow that only a new
// copy meets the deadline.
func (s *progressSample) needsOtherReceiver(r replicationReading) bool {
	// The bytes in the buffers of the streams count as sent, but cannot have arrived faster than the offered rate.
	undeliveredBytes := min(max(r.remainingBytes, r.totalBytes-int64(r.rate*r.age.Seconds())), r.remainingBytes+standby.MaxUnreportedBytes)
	isTooSlow := func(rate float64) bool {
		return safetyFactor*rate < r.localRate && computeLinkTime(undeliveredBytes, rate) > r.timeToStop && EstimateDuration(r.totalBytes, r.localRate) <= r.timeToStop
	}
	if r.failureCount < maxRetargetCount && isTooSlow(r.rate) {
		return true
	}
	if s.startTime.IsZero() || r.isYielding {
		*s = progressSample{r.time, r.remainingBytes}
	}
	elapsed, sentBytes := r.time.Sub(s.startTime), s.startBytes-r.remainingBytes
	// Progress is counted in blocks.
	if elapsed < max(minReplicationSampleTime, computeLinkTime(safetyFactor*min(standby.MaxUnreportedBytes, r.totalBytes), r.rate))<<min(r.failureCount, maxBackoffDoublings) {
		return false
	}
	*s = progressSample{r.time, r.remainingBytes}
	return sentBytes <= 0 || isTooSlow(float64(sentBytes)/elapsed.Seconds())
}

// judgeReceiverLocked cancels the replication of held if it needs another receiver. isLinkTaken is set while preceding transfers
// fill the local link, whose rate is localRate.
func (e *Evacuator) judgeReceiverLocked(held *heldState, localRate float64, isLinkTaken bool, timeToStop time.Duration) {
	running := held.replication
	if running.isAbandoned {
		return
	}
	reply := running.lease.reply
	if running.sample.needsOtherReceiver(replicationReading{
		time: time.Now(), remainingBytes: held.estimateWireBytes(), totalBytes: held.pinned.WireBytes, timeToStop: timeToStop, failureCount: held.slowReceiverCount,
		localRate: localRate, rate: min(cmp.Or(float64(reply.Offer.UnsharedRate), localRate), localRate),
		age: time.Since(running.lease.startTime), isYielding: isLinkTaken || reply.IsPaused || reply.Offer.Delay > minSetupTime,
	}) {
		receiver := running.upload.GetHolder()
		e.Logger.Warn("the receiver of a saved state is too slow", "vm", held.pinned.Name, "receiver", receiver.Name)
		e.suspensions.failedHolders.addFailure(receiver.Host, time.Now())
		held.slowReceiverCount, running.isAbandoned = held.slowReceiverCount+1, true
		running.cancel()
	}
}

// uplinkMeter measures what takes the local link between two calls of readShares.
type uplinkMeter struct {
	time                        time.Time
	precedingBytes, uplinkBytes int64
}

// readShares takes the counters of the classes before migrations, and of those with migrations. It reports whether each has used
// over half of rate.
func (m *uplinkMeter) readShares(now time.Time, precedingBytes, uplinkBytes int64, rate float64) (isPreceded, isBusy bool) {
	previous := *m
	*m = uplinkMeter{now, precedingBytes, uplinkBytes}
	halfBytes := rate * now.Sub(previous.time).Seconds() / 2
	return float64(precedingBytes-previous.precedingBytes) > halfBytes, float64(uplinkBytes-previous.uplinkBytes) > halfBytes
}
