package evacuation

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"evac/internal/base/ids"
	"evac/internal/memory/migration"
)

func TestTransferIsStarvedOnlyIfARestartEndsEarlier(t *testing.T) {
	for _, test := range []struct {
		name                        string
		achievedRate, availableRate float64
		remainingBytes              int64
		expected                    bool
	}{
		{"the target's link has collapsed", 100, 1000, 3000, true},
		{"it ends before the other transfers", 100, 1000, 900, false},
		{"two sources share the target", 500, 1000, 9000, false},
		{"the local link has collapsed", 90, 100, 3000, false},
		{"local repair takes the whole link", 0, -10, 3000, false},
	} {
		if actual := isStarved(test.achievedRate, test.availableRate, test.remainingBytes, 10*time.Second); actual != test.expected {
			t.Errorf("%s: isStarved is %v", test.name, actual)
		}
	}
}

func TestThrottlingIsChosenOnlyWithSpareTime(t *testing.T) {
	for _, test := range []struct {
		timeToDeadline  time.Duration
		isTargetLeaving bool
		expected        migration.Strategy
	}{
		{math.MaxInt64, false, migration.StrategyThrottle},
		{time.Minute, true, migration.StrategyThrottle},
		{time.Minute, false, migration.StrategyPostcopy},
		{15 * time.Second, true, migration.StrategyPostcopy},
	} {
		if actual := chooseStrategy(10*time.Second, test.timeToDeadline, test.isTargetLeaving); actual != test.expected {
			t.Errorf("%+v: strategy is %d", test, actual)
		}
	}
}

func TestClaimsShareALinkBetweenSources(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var claims ingressClaims
		arriving := map[ids.VMID]bool{}
		requireReply := func(source ids.HostID, request claimRequest, expected claimReply) {
			t.Helper()
			if actual := claims.addClaim(source, request, 1000, arriving); actual != expected {
				t.Fatalf("claim %+v of host %s: reply %+v, expected %+v", request, source, actual, expected)
			}
		}
		requireReply(1, claimRequest{VM: 1, SourceRate: 4000, MinRate: 2000}, claimReply{false, 1000})
		requireReply(1, claimRequest{VM: 1, SourceRate: 400}, claimReply{true, 400})
		requireReply(2, claimRequest{VM: 2, SourceRate: 1000}, claimReply{false, 600})
		requireReply(3, claimRequest{VM: 3, SourceRate: 600}, claimReply{true, 600})
		requireReply(3, claimRequest{VM: 4, SourceRate: 600}, claimReply{true, 600})
		requireReply(2, claimRequest{VM: 2, SourceRate: 1000, IsForced: true}, claimReply{true, 333})
		arriving[1] = true
		time.Sleep(2 * claimLifetime)
		requireReply(4, claimRequest{VM: 5, SourceRate: 1000}, claimReply{false, 600})
	})
}

func TestTargetIsNotJudgedBySampleOfFewFrames(t *testing.T) {
	for _, test := range []struct {
		availableRate float64
		elapsed       time.Duration
		expected      bool
	}{{1e9, starvationWindow, true}, {100e3, starvationWindow, false}, {100e3, 6 * time.Second, true}, {-1, starvationWindow, true}} {
		if actual := isSampleSufficient(test.availableRate, test.elapsed); actual != test.expected {
			t.Errorf("%+v: isSampleSufficient is %t", test, actual)
		}
	}
}
