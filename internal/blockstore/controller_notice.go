package blockstore

import (
	"time"

	"evac/internal/ownership/diskrecord"
)

// The replacements of replicas that a notice causes are spread over this part of it, up to
// maxNoticeDelay. All at once, they saturate the processors and delay every commit.
const (
	noticeDelayFraction = 0.025
	maxNoticeDelay      = 3 * time.Second
	// noticeDelaySteps equals the reconciler's modulus, so that a disk is repaired before its voters.
	noticeDelaySteps = 800
)

// getNoticeDelay returns how long the controller should leave record unchanged. That is positive only
// early in the notice of one host of a disk whose replicas are all complete and in contact. The
// leaving replica takes every write meanwhile.
func (c *controller) getNoticeDelay(record diskrecord.Record) time.Duration {
	s, hosts := c.store, record.ListCompleteHosts()
	leaving := filterHosts(hosts, s.isLeaving)
	var deadline time.Time
	if len(hosts) == diskrecord.TargetReplicaCount && len(record.Replicas) == len(hosts) && !record.Lost &&
		len(leaving) == 1 && len(filterHosts(hosts, s.isSuspect)) == 0 {
		deadline = s.config.Liveness.GetStatus(leaving[0]).Deadline
	}
	if deadline.IsZero() {
		c.noticeTime = time.Time{}
		return 0
	}
	if c.noticeTime.IsZero() {
		c.noticeTime = time.Now()
	}
	span := min(time.Duration(float64(deadline.Sub(c.noticeTime))*noticeDelayFraction), maxNoticeDelay)
	return max(0, span/noticeDelaySteps*time.Duration(c.disk%noticeDelaySteps)-time.Since(c.noticeTime))
}
