package placement

import (
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
)

// copyPayloadFraction is the part of a link that carries the blocks of a copy. The rest is headers and
// pacing headroom.
const copyPayloadFraction = 0.9

// NoticeBudget limits what can leave a set of spot hosts that are all revoked at once. A copy has one
// receiver, so it gets one link however many hosts send it.
type NoticeBudget struct {
	// Notice and LinkBytesPerSecond are the lowest configured values of the hosts.
	Notice             time.Duration
	LinkBytesPerSecond int64
}

// GetBytes returns the size of the largest disk that can leave.
func (b NoticeBudget) GetBytes() int64 {
	return int64(b.Notice.Seconds() * float64(b.LinkBytesPerSecond) * copyPayloadFraction)
}

// computeNoticeBudget returns false if one of holders is on-demand, or none states a notice and a link rate.
func computeNoticeBudget(holders []membership.Member) (budget NoticeBudget, isLimited bool) {
	for _, holder := range holders {
		switch {
		case holder.OnDemand:
			return NoticeBudget{}, false
		case holder.ExpectedNotice <= 0 || holder.LinkBytesPerSecond <= 0:
		case isLimited:
			budget = NoticeBudget{min(budget.Notice, holder.ExpectedNotice), min(budget.LinkBytesPerSecond, holder.LinkBytesPerSecond)}
		default:
			budget, isLimited = NoticeBudget{holder.ExpectedNotice, holder.LinkBytesPerSecond}, true
		}
	}
	return budget, isLimited
}

// AssessDiskRisk reports whether a full disk of sizeBytes would be lost if all of hosts were revoked at once.
func AssessDiskRisk(members membership.Directory, hosts []ids.HostID, sizeBytes int64) (budget NoticeBudget, isAtRisk bool) {
	budget, isLimited := computeNoticeBudget(getMembers(members, hosts))
	return budget, isLimited && sizeBytes > budget.GetBytes()
}

// getMembers omits the hosts that gossip does not know.
func getMembers(directory membership.Directory, hosts []ids.HostID) (members []membership.Member) {
	for _, host := range hosts {
		if member, ok := directory.GetMember(host); ok {
			members = append(members, member)
		}
	}
	return members
}
