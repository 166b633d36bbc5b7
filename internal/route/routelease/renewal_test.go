package routelease

import (
	"testing"
	"testing/synctest"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/multiraft"
)

func TestNudgesDoNotMultiplyRenewals(t *testing.T) {
	const nudgeInterval, duration = 10 * time.Millisecond, 10 * time.Second
	synctest.Test(t, func(t *testing.T) {
		table, voters, renewalCount := newTable(), []ids.HostID{1, 2, 3}, 0
		applyVouch(table, newTestVouch(1, 1, voters, nil), voters...)
		table.getMinGeneration = func(ids.GroupID) multiraft.Generation {
			renewalCount++
			return 0
		}
		for range duration / nudgeInterval {
			advanceTime(table, nudgeInterval)
			for _, host := range voters {
				table.applyReply(host, time.Now(), heartbeatReply{})
			}
			if age := time.Since(table.routes[testVM].leaseStart); age > minFullRenewalInterval {
				t.Fatalf("the lease is %v old, expected at most %v", age, minFullRenewalInterval)
			}
		}
		if maxCount := len(voters) * int(duration/minFullRenewalInterval); renewalCount > maxCount {
			t.Errorf("the route was renewed %d times, expected at most %d", renewalCount, maxCount)
		}
	})
}
