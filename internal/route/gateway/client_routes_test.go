package gateway

import (
	"net/netip"
	"testing"
)

func TestOnlyAClientOfTheLostRouteShowsThatItsLinkIsReplaced(t *testing.T) {
	parseClient := func(text string) routedClient {
		prefix := netip.MustParsePrefix(text)
		return routedClient{prefix.Addr(), prefix.Bits()}
	}
	for _, test := range []struct {
		former, sender string
		expected       bool
	}{
		{"192.0.2.1/24", "192.0.2.7/0", true},
		{"192.0.2.1/0", "198.51.100.7/0", true},
		{"192.0.2.1/0", "192.0.2.1/24", true},
		{"192.0.2.1/24", "10.0.0.1/0", false},
		{"192.0.2.1/0", "10.0.0.1/16", false},
	} {
		if actual := parseClient(test.former).hasServed(parseClient(test.sender)); actual != test.expected {
			t.Errorf("%+v: the former route has served the sender: %t", test, actual)
		}
	}
}
