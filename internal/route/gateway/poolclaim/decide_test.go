package poolclaim

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"evac/internal/cluster/catalog/addresspool"
)

func TestDuePools(t *testing.T) {
	now := time.Now()
	pools, _ := addresspool.SplitPrefix(netip.MustParsePrefix("10.200.0.0/24"), "a")
	// The claims are those for the first pool. A negative age is none.
	buildGateway := func(name string, isReady bool, successAge, failureAge time.Duration) *report {
		var first claim
		if successAge >= 0 {
			first = claim{SuccessTime: now.Add(-successAge), EndTime: now.Add(-successAge + time.Second)}
		}
		if failureAge >= 0 {
			first.EndTime, first.Failure = now.Add(-failureAge), "refused"
		}
		return &report{Name: name, Zone: name[:1], IsReady: isReady, Claims: map[netip.Prefix]claim{pools[0].Prefix: first}}
	}
	const none, second = -1, time.Second
	for name, test := range map[string]struct {
		// The first gateway is the local one.
		gateways        []*report
		changeAge       time.Duration
		expectedIndexes []int
	}{
		"the first of two takes the first half":  {[]*report{buildGateway("a1", true, none, none), buildGateway("a2", true, none, none)}, 0, []int{0, 1}},
		"the second takes the second half":       {[]*report{buildGateway("a2", true, none, none), buildGateway("a1", true, none, none)}, 0, []int{2, 3}},
		"another zone takes none":                {[]*report{buildGateway("b1", true, none, none), buildGateway("a1", true, none, none)}, 0, nil},
		"another zone replaces an unready one":   {[]*report{buildGateway("b1", true, none, none), buildGateway("a1", false, 5*second, none)}, 0, []int{0, 1, 2, 3}},
		"an earlier claim does not count":        {[]*report{buildGateway("a1", true, 9*second, none), buildGateway("a2", false, 5*second, none)}, 0, []int{0, 1, 2, 3}},
		"an unready gateway takes none":          {[]*report{buildGateway("a1", false, none, none)}, 0, nil},
		"a served pool stays after a change":     {[]*report{buildGateway("a1", true, none, none), buildGateway("b1", true, 5*second, none)}, second, []int{1, 2, 3}},
		"and returns later, behind the unserved": {[]*report{buildGateway("a1", true, none, none), buildGateway("b1", true, 5*second, none)}, rebalanceDelay, []int{1, 2, 3, 0}},
		"a current route needs no hook":          {[]*report{buildGateway("a1", true, 5*second, none), buildGateway("b1", true, 9*second, none)}, time.Hour, []int{1, 2, 3}},
		"an old route is refreshed":              {[]*report{buildGateway("a1", true, refreshInterval, none)}, time.Hour, []int{1, 2, 3, 0}},
		"so is one from before a change":         {[]*report{buildGateway("a1", true, 5*second, none)}, 4 * second, []int{1, 2, 3, 0}},
		"so is one that overlapped another hook": {[]*report{buildGateway("a1", true, 5*second, none), buildGateway("b1", true, 5500*time.Millisecond, none)}, time.Hour, []int{1, 2, 3, 0}},
		"a failed hook passes the pool on":       {[]*report{buildGateway("b1", true, none, none), buildGateway("a1", true, none, second)}, 0, []int{0}},
		"until its failure is old":               {[]*report{buildGateway("b1", true, none, none), buildGateway("a1", true, none, failureRetention)}, 0, nil},
		"a sole gateway waits after a failure":   {[]*report{buildGateway("a1", true, none, second)}, 0, []int{1, 2, 3}},
		"and then retries":                       {[]*report{buildGateway("a1", true, none, retryDelay)}, 0, []int{0, 1, 2, 3}},
	} {
		s := snapshot{now: now, pools: pools, local: test.gateways[0], gateways: test.gateways, changeTime: now.Add(-test.changeAge), stateChangeTime: now.Add(-test.changeAge)}
		sortByName(s.gateways)
		var indexes []int
		for _, pool := range s.listDuePools() {
			indexes = append(indexes, slices.Index(pools, pool))
		}
		if !slices.Equal(indexes, test.expectedIndexes) {
			t.Errorf("%s: the due pools are %v, expected %v", name, indexes, test.expectedIndexes)
		}
	}
}

func TestEachGatewayGetsOneContiguousRangeOfEqualSize(t *testing.T) {
	pools, _ := addresspool.SplitPrefix(netip.MustParsePrefix("10.200.0.0/21"), "a")
	s := snapshot{now: time.Now(), pools: pools}
	for index := range 4 {
		s.gateways = append(s.gateways, &report{Name: fmt.Sprint(index), Zone: "a", IsReady: true})
	}
	for _, s.local = range s.gateways {
		if due := s.listDuePools(); len(due) != 8 || len(due.MergeRanges()) != 1 {
			t.Errorf("gateway %s claims %v, expected 8 adjacent pools", s.local.Name, due)
		}
	}
}

func TestRefreshesGoByTheAgeOfTheirClaims(t *testing.T) {
	pools, _ := addresspool.SplitPrefix(netip.MustParsePrefix("10.200.0.0/25"), "a")
	now := time.Now()
	local := &report{Zone: "a", IsReady: true, Claims: map[netip.Prefix]claim{
		pools[0].Prefix: {SuccessTime: now.Add(-refreshInterval)}, pools[1].Prefix: {SuccessTime: now.Add(-2 * refreshInterval)},
	}}
	s := snapshot{now: now, pools: pools, local: local, gateways: []*report{local}}
	if due := s.listDuePools(); !slices.Equal(due, addresspool.Set{pools[1], pools[0]}) {
		t.Errorf("the due pools are %v, expected the second one first", due)
	}
}
