package addresspool

import (
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
)

var testNetwork = netip.MustParsePrefix("10.0.0.0/8")

func addPrefix(pools Set, text, zone string) (Set, error) {
	prefix, err := ParsePrefix(text, testNetwork)
	if err != nil {
		return nil, err
	}
	added, err := SplitPrefix(prefix, zone)
	if err != nil {
		return nil, err
	}
	return pools.AddPools(added)
}

func TestAddedPrefixIsSplitOrRefusedWithItsCause(t *testing.T) {
	existing, _ := addPrefix(nil, "10.200.0.0/24", "a")
	for _, test := range []struct {
		text, zone    string
		expectedCount int
		expectedClass error
		expectedCause string
	}{
		{"10.200.8.0/21", "b", 36, nil, ""},
		{" 10.200.1.0/26\r\n", "b", 5, nil, ""},
		{"10.200.0.0/24", "a", 4, nil, ""},
		{"10.200.0.0/23", "a", 8, nil, ""},
		{"10.200.0.128/25", "b", 0, ErrOverlap, "10.200.0.128/26 is already a pool of zone a"},
		{"10.200.0.0/16", "b", 0, ErrOverlap, "10.200.0.0/26 is already"},
		{"10.200.1.7/32", "b", 5, nil, ""},
		{"10.200.0.7/32", "a", 0, ErrOverlap, "10.200.0.0/26 is already"},
		{"10.200.1.0", "b", 0, ErrInvalid, "not an IPv4 prefix"},
		{"", "b", 0, ErrInvalid, "not an IPv4 prefix"},
		{"::ffff:10.200.1.0/120", "b", 0, ErrInvalid, "not an IPv4 prefix"},
		{"10.200.1.7/24", "b", 0, ErrInvalid, "the prefix is 10.200.1.0/24"},
		{"10.200.1.0/27", "b", 0, ErrInvalid, "smaller than one pool"},
		{"192.0.2.0/24", "b", 0, ErrInvalid, "not inside the VM network 10.0.0.0/8"},
		{"10.0.0.0/7", "b", 0, ErrInvalid, "not inside the VM network"},
		{"10.0.0.0/8", "b", 0, ErrInvalid, "has 262144 pools"},
		{"10.1.0.0/16", "b", 0, ErrInvalid, "would have 1028 pools"},
	} {
		pools, err := addPrefix(existing, test.text, test.zone)
		if len(pools) != test.expectedCount || !errors.Is(err, test.expectedClass) || err != nil && !strings.Contains(err.Error(), test.expectedCause) {
			t.Errorf("prefix %q gave %d pools and error %v, expected %d and %q", test.text, len(pools), err, test.expectedCount, test.expectedCause)
		}
	}
}

func TestLookupsAgreeWithALinearSearchAfterRandomChanges(t *testing.T) {
	const seed = 1
	random, base := rand.New(rand.NewPCG(seed, 0)), netip.MustParseAddr("10.200.0.0")
	var pools Set
	for range 2000 {
		prefix := netip.PrefixFrom(AddOffset(base, random.IntN(4096)), []int{23, 25, 26, 32}[random.IntN(4)]).Masked()
		if random.IntN(3) == 0 {
			if remaining, _, err := pools.RemovePools(prefix); err == nil {
				pools = remaining
			}
		} else if union, err := addPrefix(pools, prefix.String(), string(rune('a'+random.IntN(3)))); err == nil {
			pools = union
		}
		address, expectedZone := AddOffset(prefix.Addr(), random.IntN(2)*random.IntN(256)), ""
		if index := slices.IndexFunc(pools, func(pool Pool) bool { return pool.Prefix.Contains(address) }); index >= 0 {
			expectedZone = pools[index].Zone
		}
		if zone, isInZoneA := pools.GetHomeZone(address), pools.SelectZone("a").MergeRanges().Contains(address); zone != expectedZone || isInZoneA != (zone == "a") {
			t.Fatalf("seed %d: %s has zone %q and is in the ranges of zone a: %t, expected zone %q in %v", seed, address, zone, isInZoneA, expectedZone, pools)
		}
	}
	if zone := pools.GetHomeZone(netip.Addr{}); zone != "" {
		t.Errorf("the zero address has zone %q", zone)
	}
}

func TestPublicAddressesAreValidatedAndDividedAmongTheVMs(t *testing.T) {
	shared, _ := addPrefix(nil, "10.200.0.0/25", "a")
	for _, test := range []struct {
		texts         []string
		expectedCause string
	}{
		{[]string{"203.0.113.1"}, "needs as many public addresses, not 1"},
		{[]string{"203.0.113.1", "203.0.113.2=203.0.113.1"}, "would both have the public address 203.0.113.1"},
		{[]string{"203.0.113.1", "10.0.0.1"}, "outside the VM network"},
		{[]string{"203.0.113.1", "127.0.0.1"}, "unicast IPv4"},
		{[]string{"203.0.113.1", "203.0.113.2="}, "unicast IPv4"},
	} {
		added, err := shared.WithPublicAddresses(test.texts, testNetwork)
		if err == nil {
			_, err = shared.AddPools(added)
		}
		if err == nil || !strings.Contains(err.Error(), test.expectedCause) {
			t.Errorf("%q gives %v, expected %q", test.texts, err, test.expectedCause)
		}
	}
	pools, _ := shared.WithPublicAddresses([]string{"203.0.113.1", " 203.0.113.2 = 192.0.2.2"}, testNetwork)
	for port := range 1 << 16 {
		block, hasBlock := pools.GetPortBlock(pools[1].GetPortOwner(uint16(port)))
		if hasBlock != (port >= 1024) || hasBlock && (!block.ContainsPort(uint16(port)) || block.LastPort-block.FirstPort != 1023 || block.GatewayAddress.String() != "192.0.2.2") {
			t.Fatalf("the owner of port %d has the block %+v", port, block)
		}
	}
}
