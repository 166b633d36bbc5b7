package evacuation

import (
	"cmp"
	"math"
	"slices"
	"time"

	"evac/internal/control/supervisor"
	"evac/internal/memory/migration"
	"evac/internal/memory/standby"
)

// turnTime is the link time that is lost when the link passes from one queued migration to the
// next: the next is ranked only by the following plan.
const turnTime = planInterval

// estimateLoadBound returns the duration below which the loads of standby pages keep an evacuation
// that has not started: the link waits for the first load, and a VM that cannot move to its holder
// takes as long as all of its pages need to cross one link.
func estimateLoadBound(instances []supervisor.InstanceStatus, linkRate int64) time.Duration {
	if slices.ContainsFunc(instances, func(instance supervisor.InstanceStatus) bool { return instance.Outgoing != nil }) {
		return 0
	}
	var transferBytes int64
	var remoteTime, queuedCount time.Duration
	firstWait := time.Duration(math.MaxInt64)
	for _, instance := range instances {
		transferBytes += estimateTransferBytes(instance, linkRate)
		if !hasSubstantialCopy(instance) {
			firstWait = 0
			continue
		}
		queuedCount++
		firstWait = min(firstWait, estimateLoadWait(instance, linkRate))
		if instance.Standby.IsHolderIneligible {
			remoteTime = max(remoteTime, EstimateDuration(migration.EstimateBytes(instance.Profile, linkRate), linkRate))
		}
	}
	if queuedCount == 0 {
		return 0
	}
	return max(remoteTime, firstWait+(queuedCount-1)*turnTime+EstimateDuration(transferBytes, linkRate))
}

// estimateLoadWait returns how long the link has no page of instance to send but those that it
// reclaims from the load. The working set waits for the end of the load; other pages do not.
func estimateLoadWait(instance supervisor.InstanceStatus, linkRate int64) time.Duration {
	profile, status := instance.Profile, instance.Standby
	sendRate := payloadFraction * float64(max(linkRate, 1)) / cmp.Or(profile.CompressionRatio, 1)
	maxLoadRate := standby.EstimateMaxLoadRate(linkRate)
	loadRate := float64(min(cmp.Or(status.LoadBytesPerSecond, maxLoadRate), maxLoadRate))
	stableBytes := float64(max(profile.NonZeroBytes-status.CurrentBytes-profile.WorkingSetBytes, 0))
	seconds := (float64(status.CurrentBytes)+stableBytes)/(loadRate+sendRate) - stableBytes/sendRate
	return time.Duration(max(seconds, 0) * float64(time.Second))
}
