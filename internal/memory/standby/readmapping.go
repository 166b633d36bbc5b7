package standby

import (
	"slices"

	"evac/internal/base/workqueue"
)

// remapGrowthDivisor is the inverse of the growth of a guest's non-zero memory at which its new pages are mapped.
const remapGrowthDivisor = 16

// maintainReadMapping keeps the guest's memory mapped while a replica is resident, until the Copy is closed.
// A migration onto that replica then hashes the pages at memory speed; see journal/performance/verification-speed.md.
func (c *Copy) maintainReadMapping() {
	region := c.guest.Region
	var release func()
	var mappedBytes int64
	for {
		isOpen := workqueue.Sleep(c.ctx, workqueue.AlignDelay(maintenanceInterval)) == nil
		isNeeded := isOpen && slices.ContainsFunc(c.listReplicas(), func(r *replica) bool { return r.getStatus().IsResident })
		if isNeeded && release == nil {
			release = region.MapForReading()
		} else if !isNeeded && release != nil {
			release()
			release, mappedBytes = nil, 0
		}
		if !isOpen {
			return
		}
		if nonZeroBytes := region.GetProfile().NonZeroBytes; isNeeded && nonZeroBytes > mappedBytes+mappedBytes/remapGrowthDivisor && !c.isSuspended() {
			region.PopulateReadMapping(c.ctx)
			mappedBytes = nonZeroBytes
		}
	}
}
