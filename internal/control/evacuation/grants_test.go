package evacuation

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"evac/internal/base/ids"
	"evac/internal/network/linksched"
)

const megabyte = 1_000_000

// newInboundTransfers returns the VMs 10*source, 10*source+1 and so on.
func newInboundTransfers(source ids.HostID, priority int32, rateMegabytes float64, seconds int, sizeMegabytes ...int64) (transfers []inboundTransfer) {
	for index, size := range sizeMegabytes {
		transfers = append(transfers, inboundTransfer{
			plannedTransfer: plannedTransfer{VM: ids.VMID(10*int(source) + index), Priority: priority, Bytes: size * megabyte},
			source:          source, timeToStop: time.Duration(seconds) * time.Second, sourceRate: rateMegabytes * megabyte, position: index,
		})
	}
	return transfers
}

// formatGrants lists the VMs by rank, with their wait times in whole seconds.
func formatGrants(grants map[ids.VMID]linkGrant) string {
	var entries []string
	for _, vm := range slices.SortedFunc(maps.Keys(grants), func(a, b ids.VMID) int { return cmp.Or(grants[a].rank-grants[b].rank, cmp.Compare(a, b)) }) {
		entries = append(entries, fmt.Sprintf("%d after %v%s", uint64(vm), grants[vm].waitTime.Round(time.Second), map[bool]string{true: " late"}[grants[vm].isLate]))
	}
	return strings.Join(entries, ", ")
}

func TestTargetOrdersSourcesOnlyIfThatSavesAVM(t *testing.T) {
	newSource := newInboundTransfers
	batch, drain := newSource(1, 0, 10, 60, 50), newSource(1, drainPriority, 10, 0, 50)
	drain[0].timeToStop = noDeadline - StopMargin
	for name, test := range map[string]struct {
		sources [][]inboundTransfer
		// expected is empty if the sources share the link evenly.
		expected string
	}{
		"one source":                      {[][]inboundTransfer{newSource(2, 0, 10, 5, 40, 100)}, ""},
		"both fit":                        {[][]inboundTransfer{batch, newSource(2, 1, 10, 20, 100)}, ""},
		"higher priority":                 {[][]inboundTransfer{batch, newSource(2, 1, 10, 12, 100)}, "20 after 0s, 10 after 10s"},
		"second VM of a source":           {[][]inboundTransfer{batch, newSource(2, 1, 10, 12, 10, 90)}, "20 after 0s, 21 after 0s, 10 after 10s"},
		"earlier deadline":                {[][]inboundTransfer{batch, newSource(2, 0, 10, 12, 100)}, "20 after 0s, 10 after 10s"},
		"earlier deadline, low priority":  {[][]inboundTransfer{batch, newSource(2, -1, 10, 12, 100)}, "20 after 0s, 10 after 10s"},
		"no margin for the high priority": {[][]inboundTransfer{newSource(1, 1, 10, 16, 100), newSource(2, 0, 10, 6, 50)}, "10 after 0s, 20 after 10s late"},
		"only the high priority fits":     {[][]inboundTransfer{newSource(1, 0, 10, 11, 100), newSource(2, 1, 10, 12, 100)}, "20 after 0s, 10 after 10s late"},
		"only the smaller fits":           {[][]inboundTransfer{newSource(1, 0, 10, 15, 100), newSource(2, 0, 10, 15, 90)}, "20 after 0s, 10 after 9s late"},
		"misses its deadline anyway":      {[][]inboundTransfer{batch, newSource(2, 0, 10, 8, 100)}, ""},
		"link is not full":                {[][]inboundTransfer{newSource(1, 0, 3, 60, 50), newSource(2, 1, 6, 17, 100)}, ""},
		"slow sources fit only together":  {[][]inboundTransfer{newSource(1, 0, 6, 21, 100), newSource(2, 0, 6, 21, 100)}, ""},
		"slow source leaves a part":       {[][]inboundTransfer{batch, newSource(2, 0, 8, 11, 80)}, "20 after 0s, 10 after 8s"},
		"a drain":                         {[][]inboundTransfer{drain, newSource(2, 0, 10, 12, 100)}, "20 after 0s, 10 after 10s"},
		"a post-copy never waits":         {[][]inboundTransfer{newSource(1, cutoverPriority, 10, 60, 10), newSource(2, 0, 10, 12, 100), newSource(3, 0, 10, 60, 50)}, "10 after 0s, 20 after 1s, 30 after 11s"},
	} {
		if actual := formatGrants(grantLink(slices.Concat(test.sources...), testRate)); actual != test.expected {
			t.Errorf("%s: the grants are %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestOrderLastsUntilTheEndangeredVMHasArrived(t *testing.T) {
	link, now := linksched.New(testRate), time.Now()
	defer link.Close()
	claims := linkClaims{byVM: map[ids.VMID]receivedClaim{}}
	isPaused := func(vm ids.VMID, timeToStop time.Duration, sizeMegabytes int64) bool {
		lease := linksched.Lease{VM: vm, Bytes: sizeMegabytes * megabyte, MaxRate: testRate}
		_, isPaused := claims.storeClaim(receivedClaim{linkClaim: linkClaim{TimeToStop: timeToStop}, lease: lease, source: ids.HostID(vm), requestTime: now}, link)
		return isPaused
	}
	// The last MB of VM 1 would fit a shared link. VM 3 has time to share it.
	for _, step := range []struct {
		vm            ids.VMID
		sizeMegabytes int64
		isOtherPaused bool
	}{{1, 1, false}, {1, 90, true}, {1, 1, true}, {3, 1, true}, {1, 0, false}} {
		isPaused(step.vm, 12*time.Second, step.sizeMegabytes)
		if actual := isPaused(2, time.Minute, 100); actual != step.isOtherPaused {
			t.Errorf("after %+v, VM 2 is paused: %t", step, actual)
		}
	}
}

func TestTargetSavesEveryVMIfAnyOrderDoes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var transfers []inboundTransfer
		var totalMegabytes int64
		for _, source := range rapid.Permutation([]ids.HostID{1, 2, 3, 4, 5}).Draw(t, "order")[:rapid.IntRange(2, 5).Draw(t, "count")] {
			size := rapid.Int64Range(1, 200).Draw(t, "megabytes")
			totalMegabytes += size
			seconds := int(totalMegabytes*megabyte/testRate) + 2 + rapid.IntRange(0, 20).Draw(t, "slack")
			transfers = append(transfers, newInboundTransfers(source, 0, 0, seconds, size)...)
		}
		grants := grantLink(transfers, testRate)
		for index, transfer := range transfers {
			// This reference serves the bytes of the lower ranks first, and shares the link evenly within a rank.
			var linkBytes int64
			for _, other := range transfers {
				if order := grants[other.VM].rank - grants[transfer.VM].rank; order < 0 {
					linkBytes += other.Bytes
				} else if order == 0 {
					linkBytes += min(other.Bytes, transfer.Bytes)
				}
			}
			if duration := computeLinkTime(linkBytes, testRate); duration > transfer.timeToStop || grants[transfer.VM].isLate {
				t.Fatalf("transfer %d ends after %v, expected within %v; the grants are %q", index, duration, transfer.timeToStop, formatGrants(grants))
			}
		}
	})
}

func TestTargetCountsTheLatestPlanOfEachSource(t *testing.T) {
	now := time.Now()
	newClaim := func(source ids.HostID, vm ids.VMID, age time.Duration, planned ...ids.VMID) receivedClaim {
		claim := receivedClaim{linkClaim: linkClaim{TimeToStop: time.Minute}, lease: linksched.Lease{VM: vm, Bytes: 1}, source: source, requestTime: now.Add(-age)}
		for _, vm := range planned {
			claim.Plan = append(claim.Plan, plannedTransfer{VM: vm, Bytes: 1})
		}
		return claim
	}
	var actual []ids.VMID
	for _, transfer := range listInboundTransfers(map[ids.VMID]receivedClaim{
		11: newClaim(1, 11, 0, 11, 13), 12: newClaim(1, 12, time.Millisecond, 12, 19), 21: newClaim(2, 21, time.Second/2), 31: newClaim(3, 31, time.Minute, 31),
	}, now) {
		actual = append(actual, transfer.VM)
	}
	if expected := []ids.VMID{11, 13, 12, 21}; !slices.Equal(actual, expected) {
		t.Errorf("the VMs are %d, expected %d", actual, expected)
	}
}

func TestTransferIsPausedOnlyBehindOneThatRuns(t *testing.T) {
	waiting := receivedClaim{lease: linksched.Lease{VM: 2, MaxRate: testRate}, source: 2}
	grants := map[ids.VMID]linkGrant{1: {rank: 0}, 2: {rank: 1, waitTime: time.Second}, 3: {rank: 2, waitTime: time.Minute}}
	for name, test := range map[string]struct {
		other    receivedClaim
		expected bool
	}{
		"a running one":        {receivedClaim{lease: linksched.Lease{VM: 1, MaxRate: testRate}, source: 1}, true},
		"a queued one":         {receivedClaim{lease: linksched.Lease{VM: 1}, source: 1}, false},
		"a later one":          {receivedClaim{lease: linksched.Lease{VM: 3, MaxRate: testRate}, source: 1}, false},
		"one of the same host": {receivedClaim{lease: linksched.Lease{VM: 1, MaxRate: testRate}, source: 2}, false},
	} {
		if actual := isClaimPaused(waiting, map[ids.VMID]receivedClaim{2: waiting, test.other.lease.VM: test.other}, grants); actual != test.expected {
			t.Errorf("beside %s: isClaimPaused is %t, expected %t", name, actual, test.expected)
		}
	}
}
