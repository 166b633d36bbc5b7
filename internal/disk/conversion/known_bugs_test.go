package conversion_test

import (
	"slices"
	"testing"
	"time"

	"evac/internal/cluster/membership"
	"evac/internal/testing/knownbug"
)

func TestUndecidedDiskLeavesItsRevokedLastHolder(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		const notice = 2 * time.Minute
		r, holder, spares := c.loadState("filled"), c.hosts[0], c.hosts[3:]
		c.startHosts(slices.Concat(c.controlHosts, spares, []*testHost{holder})...)
		holder.config.Members.UpdateLocal(func(member *membership.Member) { member.Leaving = true })
		holder.config.Liveness.SetLeaving(true, time.Now().Add(notice))
		time.Sleep(notice)
		c.crashHosts(holder)
		t := c.T
		knownbug.ExpectFailure(t, "undecided-conversion-on-revoked-host", func(t testing.TB) {
			if err := c.recoverDisk(); err != nil {
				t.Fatal(err)
			}
			r.requireUniformValues(spares[0], 0, testBlockCount, 1)
		})
	})
}
