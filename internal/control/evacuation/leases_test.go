package evacuation

import (
	"testing"
	"time"

	"evac/internal/network/linksched"
)

func TestBusyTargetCostsOnlyTheBytesThatItAwaits(t *testing.T) {
	lease := linksched.Lease{Bytes: 10 * testRate, MaxRate: testRate}
	for name, test := range map[string]struct {
		offer    linksched.Offer
		ownBytes int64
		expected time.Duration
	}{
		"free":                   {linksched.Offer{UnsharedRate: testRate, Rate: testRate}, 0, 10 * time.Second},
		"faster than the source": {linksched.Offer{UnsharedRate: 2 * testRate, Rate: 2 * testRate}, 0, 10 * time.Second},
		"an urgent copy":         {linksched.Offer{UnsharedRate: testRate, Rate: testRate, Delay: time.Second}, 0, 11 * time.Second},
		"an own transfer":        {linksched.Offer{UnsharedRate: testRate, Rate: testRate}, 2 * testRate, 12 * time.Second},
		"a short other transfer": {linksched.Offer{UnsharedRate: testRate, Rate: testRate / 2, SharedBytes: testRate}, 0, 11 * time.Second},
		"a slow other sender":    {linksched.Offer{UnsharedRate: testRate, Rate: testRate * 4 / 5, SharedBytes: 10 * testRate}, 0, 12500 * time.Millisecond},
	} {
		if actual := estimateLeaseDuration(lease, test.offer, test.ownBytes); actual != test.expected {
			t.Errorf("%s: the duration is %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestLoadsShareALinkOnlyIfAllMeetTheGoal(t *testing.T) {
	for name, test := range map[string]struct {
		offer      linksched.Offer
		timeToGoal time.Duration
		expected   bool
	}{
		"both fit":                 {linksched.Offer{LoadCount: 1, LoadBytes: 5 * testRate}, 10 * time.Second, true},
		"only one fits":            {linksched.Offer{LoadCount: 1, LoadBytes: 6 * testRate}, 10 * time.Second, false},
		"an urgent copy":           {linksched.Offer{LoadCount: 1, LoadBytes: 5 * testRate, Delay: time.Second}, 10 * time.Second, false},
		"the other ends soon":      {linksched.Offer{LoadCount: 1, LoadBytes: testRate / 10}, time.Second, true},
		"too many loads":           {linksched.Offer{LoadCount: maxTransferCount, LoadBytes: testRate}, time.Hour, false},
		"a renewal of a late load": {linksched.Offer{LoadCount: 1, LoadBytes: 6 * testRate}, 0, true},
	} {
		test.offer.UnsharedRate = testRate
		if actual := (leaseRequest{Lease: linksched.Lease{Bytes: 5 * testRate}, TimeToGoal: test.timeToGoal}).isAcceptable(test.offer, false); actual != test.expected {
			t.Errorf("%s: isAcceptable is %t, expected %t", name, actual, test.expected)
		}
	}
}

func TestLoadsExplainAStarvationUntilItEnds(t *testing.T) {
	var m managedMigration
	for index, step := range []struct {
		starvedCount        int
		loadBytes, expected int64
	}{{0, 900, 900}, {0, 800, 800}, {1, 500, 800}, {9, 0, 800}, {0, 0, 0}} {
		m.starvedCount = step.starvedCount
		if m.addReply(leaseReply{Offer: linksched.Offer{LoadBytes: step.loadBytes}}, time.Millisecond); m.peakLoadBytes != step.expected {
			t.Errorf("step %d, %+v: peakLoadBytes is %d", index, step, m.peakLoadBytes)
		}
	}
}
