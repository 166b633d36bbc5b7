package evacuation

import (
	"math"
	"testing"
)

func TestProjectionIncludesPagesOfSlowLoads(t *testing.T) {
	const linkRate, payloadRate = 1000, payloadFraction * 1000
	for _, test := range []struct {
		name            string
		loads           []pendingLoad
		expectedSeconds float64
	}{
		{"unlimited", []pendingLoad{{1, 9000, 0, 1}, {2, 9000, 0, 1}}, 2000 / payloadRate},
		{"faster than the transfers", []pendingLoad{{1, 9000, 9000, 1}, {2, 9000, 9000, 1}}, 2000 / payloadRate},
		{"two slow holders", []pendingLoad{{1, 9000, 500, 1}, {2, 9000, 500, 1}}, 20000 / (payloadRate + 1000)},
		{"one shared holder", []pendingLoad{{1, 9000, 500, 1}, {1, 9000, 500, 1}}, 20000 / (payloadRate + 500)},
	} {
		transfers := []Transfer{{Bytes: 1000}, {Bytes: 1000}}
		addReclaimedBytes(transfers, test.loads, linkRate)
		if seconds := float64(transfers[0].Bytes+transfers[1].Bytes) / payloadRate; math.Abs(seconds-test.expectedSeconds) > 0.01 {
			t.Errorf("%s: projected %.3f s, expected %.3f s", test.name, seconds, test.expectedSeconds)
		}
	}
}
