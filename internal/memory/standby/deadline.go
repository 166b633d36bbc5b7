package standby

import (
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/cluster/placement"
	"evac/internal/network/linksched"
)

// journal/migration/deadline-refresh.md has the reasons for these values.
const (
	// The refresh rate rises from zero to maxRefreshFraction of the link while the host's projection rises from
	// onsetFraction to saturationFraction of its expected notice. That is below targetFraction, because a wave
	// displaces guests to worse replicas than the projection assumes.
	onsetFraction      = 0.2
	saturationFraction = 0.45
	targetFraction     = 0.5
	maxRefreshFraction = 0.14
	// overloadFraction is the part of the notice at which a projection counts as a refresh load of 1.
	overloadFraction = 0.75
	// maxZoneReplicaCount leaves one guest in nine without a replica when a wave takes a third of the zone.
	maxZoneReplicaCount = 2
	// fillTimeFactor is the ratio of the time that is allowed for a fill to its time on an idle link.
	fillTimeFactor = 1.5
	// maxDecayedFraction is the stale part of a guest's memory at which a replica in another zone is worth less
	// than a current one in the same zone, even if no deadline requires that.
	maxDecayedFraction = 0.5
	// refreshOverhead is the ratio of refresh traffic, with its signatures, to the divergence that it removes.
	refreshOverhead = 1.2
	// divergenceSampleCount is the number of maintenance intervals over which the divergence is averaged.
	divergenceSampleCount = 60
)

// divergenceMeter measures by how many wire bytes per second a guest would depart from a replica without refresh.
type divergenceMeter struct {
	// totalBytes is the stale and the refreshed bytes of source at sampleTime.
	source      location
	totalBytes  float64
	sampleTime  time.Time
	sampleCount int
	rate        float64
}

func (d *divergenceMeter) addSample(source location, totalBytes float64) {
	if elapsed := time.Since(d.sampleTime).Seconds(); source == d.source && elapsed > 0 {
		d.sampleCount = min(d.sampleCount+1, divergenceSampleCount)
		d.rate += ((totalBytes-d.totalBytes)/elapsed - d.rate) / float64(d.sampleCount)
	}
	d.source, d.totalBytes, d.sampleTime = source, totalBytes, time.Now()
}

// exposure describes what one guest, or all guests of a host, would send after a notice, in wire bytes.
type exposure struct {
	// fullBytes applies without a copy. projectedBytes applies with the worst replica that a wave may leave, and is
	// zero while the only replica is being filled, which refresh cannot hasten.
	fullBytes, projectedBytes float64
	// divergenceRate is that of a divergenceMeter.
	divergenceRate float64
}

// deadlineModel decides how much refresh and which replicas a host needs. Its rates are wire bytes per second.
type deadlineModel struct {
	exposure
	guestCount int
	// notice is zero if the host is never revoked. evacuationRate is what the guests' own traffic leaves of linkRate.
	notice                                  time.Duration
	linkRate, evacuationRate, crossZoneRate float64
	zoneReplicaLimit                        int
}

func (m *Manager) newDeadlineModel() deadlineModel {
	local, _ := m.config.Members.GetMember(m.config.Transport.GetHost())
	// The measured link rate falls with each congestion, which is no reason for new replicas.
	capacity, guestRate := linksched.ComputeCapacity(local.LinkBytesPerSecond), m.config.Transport.GetScheduler().GetBudget(linksched.Egress).GuestRate
	model := deadlineModel{
		linkRate: float64(m.getLinkRate()), evacuationRate: max(capacity-guestRate, capacity/2),
		crossZoneRate: float64(m.config.CrossZoneBytesPerDay) / (24 * time.Hour).Seconds(), zoneReplicaLimit: maxZoneReplicaCount,
	}
	if !local.OnDemand && capacity > 0 && model.linkRate > 0 {
		model.notice = local.ExpectedNotice
	}
	if m.config.SingleZoneReplica {
		model.zoneReplicaLimit = 1
	}
	return model
}

func (d *deadlineModel) addGuest(guest exposure) {
	d.guestCount++
	d.fullBytes += guest.fullBytes
	d.projectedBytes += guest.projectedBytes
	d.divergenceRate += guest.divergenceRate
}

// computeNoticeFraction returns the part of the notice that wireBytes take.
func (d *deadlineModel) computeNoticeFraction(wireBytes float64) float64 {
	if d.notice <= 0 {
		return 0
	}
	return wireBytes / d.evacuationRate / d.notice.Seconds()
}

func (d *deadlineModel) dependsOnCopies() bool {
	return d.computeNoticeFraction(d.fullBytes) > targetFraction
}

// computeRefreshRate is a proportional controller, so the projection settles where refresh equals divergence.
func (d *deadlineModel) computeRefreshRate() float64 {
	if !d.dependsOnCopies() {
		return 0
	}
	urgency := (d.computeNoticeFraction(d.projectedBytes) - onsetFraction) / (saturationFraction - onsetFraction)
	return min(max(urgency, 0), 1) * maxRefreshFraction * d.linkRate
}

// isFallingBehind reports whether the budget between zones would let the projection pass its target before
// replicas in this zone could be filled.
func (d *deadlineModel) isFallingBehind() bool {
	if !d.dependsOnCopies() {
		return false
	}
	fillSeconds := fillTimeFactor * maxZoneReplicaCount * d.fullBytes / d.evacuationRate
	return d.computeNoticeFraction(d.projectedBytes+(d.divergenceRate-d.crossZoneRate)*fillSeconds) > targetFraction
}

// countZoneReplicas returns how many replicas in this zone a guest needs that has needed previousCount. The need
// never ends, because the replica in another zone decays from then on.
func (d *deadlineModel) countZoneReplicas(guest guestDemand, previousCount int) int {
	exceedsShare := guest.divergenceRate*refreshOverhead > d.crossZoneRate/float64(d.guestCount)
	switch {
	case previousCount == 0 && !guest.isDecayed && (!exceedsShare || !d.isFallingBehind()):
		return 0
	case d.dependsOnCopies():
		return d.zoneReplicaLimit
	}
	return 1
}

// keepsGuestsAtHome reports whether a notice is expected, and leaves the time to evacuate within the zone.
func (d *deadlineModel) keepsGuestsAtHome() bool {
	return placement.HasTimeForHomeZone(time.Duration(d.computeNoticeFraction(d.fullBytes)*float64(d.notice)), d.notice)
}

func (d *deadlineModel) computeRefreshLoad(guest exposure) float64 {
	if !d.dependsOnCopies() {
		return 0
	}
	rateLoad := guest.divergenceRate * refreshOverhead * float64(d.zoneReplicaLimit) / (maxRefreshFraction * d.linkRate)
	// Pages that are written too often for any refresh diverge no further, but take up the notice.
	return max(rateLoad, d.computeNoticeFraction(guest.projectedBytes)/overloadFraction)
}

func (c *Copy) applyModel(model *deadlineModel, demand guestDemand) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.refreshLoad = model.computeRefreshLoad(demand.exposure)
	homeZone := c.manager.getHomeZone(c.guest.Demand)
	c.willStayAtHome = model.keepsGuestsAtHome() && homeZone != "" && homeZone == c.manager.getZone(c.manager.config.Transport.GetHost())
	if count := model.countZoneReplicas(demand, c.zoneReplicaCount); count != c.zoneReplicaCount {
		c.zoneReplicaCount = count
		workqueue.Notify(c.changed)
	}
}

// GetRefreshLoad returns the refresh rate that the guests' writes require, as a fraction of the highest. Above 1
// the projection grows. It is zero on a host that meets its deadline without copies.
func (m *Manager) GetRefreshLoad() (load float64) {
	for _, c := range m.listCopies() {
		c.mu.Lock()
		load += c.refreshLoad
		c.mu.Unlock()
	}
	return load
}
