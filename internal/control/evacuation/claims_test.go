package evacuation

import (
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/network/linksched"
)

func TestMigrationYieldsOnlyIfThatSavesAHigherPriority(t *testing.T) {
	const megabyte, linkRate = 1e6, 10e6
	now := time.Now()
	newClaim := func(source ids.HostID, priority int32, rateMegabytes int64, seconds int, plannedMegabytes ...int64) receivedClaim {
		claim := receivedClaim{linkClaim: linkClaim{Priority: priority, TimeToStop: time.Duration(seconds) * time.Second}, source: source, requestTime: now}
		for _, size := range plannedMegabytes {
			claim.PlannedBytes = append(claim.PlannedBytes, size*megabyte)
		}
		claim.lease = linksched.Lease{VM: ids.VMID(source), Bytes: claim.PlannedBytes[0], MaxRate: rateMegabytes * megabyte}
		return claim
	}
	batch, slowBatch := newClaim(1, 0, 10, 60, 50), newClaim(1, 0, 3, 60, 50)
	allowDelay := func(claim receivedClaim, seconds int) receivedClaim {
		claim.RestartBytes, claim.MaxDelay = claim.lease.Bytes, time.Duration(seconds)*time.Second
		return claim
	}
	addPriority := func(claim receivedClaim, priority int32, plannedMegabytes int64) receivedClaim {
		claim.OtherPriorities = map[int32][]int64{priority: {plannedMegabytes * megabyte}}
		return claim
	}
	lateBatch := allowDelay(batch, 45)
	waitingBatch := lateBatch
	waitingBatch.isWaiting = true
	for name, test := range map[string]struct {
		claim    receivedClaim
		others   []receivedClaim
		expected bool
	}{
		"endangered":           {batch, []receivedClaim{newClaim(2, 1, 10, 12, 100)}, true},
		"second VM endangered": {batch, []receivedClaim{newClaim(2, 1, 10, 12, 10, 90)}, true},
		"both fit":             {batch, []receivedClaim{newClaim(2, 1, 10, 20, 100)}, false},
		"equal priority":       {batch, []receivedClaim{newClaim(2, 0, 10, 12, 100)}, false},
		"link is not full":     {slowBatch, []receivedClaim{newClaim(2, 1, 6, 17, 100)}, false},
		"both miss anyway":     {batch, []receivedClaim{newClaim(2, 1, 10, 15, 100), newClaim(3, 1, 10, 15, 100)}, false},
		"second VM never fits": {batch, []receivedClaim{newClaim(2, 1, 40, 20, 100, 200)}, false},
		"larger of two yields": {batch, []receivedClaim{newClaim(2, 1, 10, 18, 100), newClaim(3, 0, 10, 60, 40)}, true},
		"smaller of two stays": {batch, []receivedClaim{newClaim(2, 1, 10, 18, 100), newClaim(3, 0, 10, 60, 60)}, false},

		"priority without a lease":       {batch, []receivedClaim{addPriority(newClaim(2, 9, 10, 12, 10), 5, 90)}, true},
		"lower priority without a lease": {batch, []receivedClaim{addPriority(newClaim(2, 9, 10, 12, 10), -1, 90)}, false},

		"earlier deadline":                {lateBatch, []receivedClaim{newClaim(2, 0, 10, 12, 100)}, true},
		"earlier deadline, low priority":  {lateBatch, []receivedClaim{newClaim(2, -1, 10, 12, 100)}, true},
		"earlier deadline, both fit":      {lateBatch, []receivedClaim{newClaim(2, 0, 10, 20, 100)}, false},
		"earlier deadline, misses anyway": {lateBatch, []receivedClaim{newClaim(2, 0, 10, 8, 100)}, false},
		"waiting, both barely fit":        {waitingBatch, []receivedClaim{newClaim(2, 0, 10, 20, 100)}, true},
		"waiting, both fit easily":        {waitingBatch, []receivedClaim{newClaim(2, 0, 10, 20, 20)}, false},
		"source is too slow to restart":   {allowDelay(batch, 10), []receivedClaim{newClaim(2, 0, 10, 12, 100)}, false},
		"target is too busy to restart":   {lateBatch, []receivedClaim{newClaim(2, 0, 10, 12, 100), allowDelay(newClaim(3, -1, 10, 60, 200), 45)}, false},
	} {
		claims := linkClaims{byVM: map[ids.VMID]receivedClaim{}}
		for _, other := range test.others {
			claims.storeClaim(other)
		}
		if mustYield := claims.mustYield(test.claim, linkRate); mustYield != test.expected {
			t.Errorf("%s: mustYield is %t, expected %t", name, mustYield, test.expected)
		}
	}
}
