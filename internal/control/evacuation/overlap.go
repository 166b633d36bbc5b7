package evacuation

import (
	"cmp"
	"slices"
	"time"

	"evac/internal/control/supervisor"
	"evac/internal/network/linksched"
)

const (
	// overlapTime is how much transfer time may be left in the running migrations when the next
	// one starts. It covers that one's commit, guest start and connection set-up.
	overlapTime = 150 * time.Millisecond
	// Another migration also starts when the link was underused for utilizationWindow, as happens
	// when a target is slow. The threshold is minUtilization beside one transfer, and is lower by
	// utilizationStep for each further one: if those have not helped, the cause is local.
	utilizationWindow = 250 * time.Millisecond
	minUtilization    = 0.8
	utilizationStep   = 0.1
	// startupTimeout is how long a migration that has sent nothing keeps the window from starting.
	startupTimeout = 750 * time.Millisecond
	// maxTransferCount bounds the migrations that are sending pages.
	maxTransferCount = 4
)

// hasSpareLink reports whether another migration should start.
func (e *Evacuator) hasSpareLink(instances []supervisor.InstanceStatus) bool {
	linkRate := e.Link.GetAverageRate()
	var transferCount int
	var remainingBytes int64
	isStarting := false
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, instance := range instances {
		switch {
		case instance.Movable && e.started[instance.Key], isTransferring(instance) && instance.Outgoing.Phase == supervisor.PhasePreparing:
			remainingBytes += estimateTransferBytes(instance, linkRate)
			isStarting = true
		case isTransferring(instance) && !instance.Outgoing.IsReclaiming:
			remainingBytes += getRemainingWireBytes(instance)
			isStarting = isStarting || instance.Outgoing.SentBytes == 0
		default:
			continue
		}
		transferCount++
	}
	isUnderused := false
	sentBytes := e.Link.SumSentBytes(linksched.ClassMigration)
	if elapsed := time.Since(e.windowStart); transferCount == 0 || isStarting && time.Since(e.lastStartTime) < startupTimeout {
		e.windowStart, e.windowSentBytes = time.Now(), sentBytes
	} else if elapsed >= utilizationWindow {
		threshold := minUtilization - utilizationStep*float64(transferCount-1)
		isUnderused = float64(sentBytes-e.windowSentBytes) < threshold*float64(min(linkRate, e.Link.GetRate()))*elapsed.Seconds()
		e.windowStart, e.windowSentBytes = time.Now(), sentBytes
	}
	return transferCount < maxTransferCount && (isUnderused || float64(remainingBytes) <= overlapTime.Seconds()*float64(linkRate))
}

// isPredecessorUnfinished reports whether the transfer that started last is far from its end, which
// means that it cannot fill the link. The last VM then takes the same rank, so that the two end
// together instead of leaving one of them alone on a slow target.
func (e *Evacuator) isPredecessorUnfinished(instances []supervisor.InstanceStatus) bool {
	return slices.ContainsFunc(instances, func(instance supervisor.InstanceStatus) bool {
		return isTransferring(instance) && e.nextRank > 0 && instance.Outgoing.Rank == e.nextRank && instance.Outgoing.IsBacklogged &&
			float64(getRemainingWireBytes(instance)) > 2*overlapTime.Seconds()*float64(e.Link.GetAverageRate())
	})
}

// getRemainingWireBytes returns the compressed size of what an outgoing migration has yet to send.
func getRemainingWireBytes(instance supervisor.InstanceStatus) int64 {
	return convertToWireBytes(instance, instance.Outgoing.RemainingBytes-instance.Outgoing.DelegatedBytes)
}

// convertToWireBytes returns the compressed size of pageBytes of the instance's memory.
func convertToWireBytes(instance supervisor.InstanceStatus, pageBytes int64) int64 {
	return int64(float64(pageBytes) * cmp.Or(instance.Profile.CompressionRatio, 1))
}
