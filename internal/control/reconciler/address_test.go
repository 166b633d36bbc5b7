package reconciler

import (
	"testing"
	"time"

	"evac/internal/cluster/ownership/addressrecord"
)

func TestFenceTimeIsThatOfSuspensionOnlyIfReleaseFollowsIt(t *testing.T) {
	suspended := addressrecord.Record{Owner: 1, Epoch: 1, Suspended: true, Revision: 5}
	for name, test := range map[string]struct {
		// observed holds one record per second.
		observed         []addressrecord.Record
		releasedRevision uint64
		expectedSeconds  int64
	}{
		"no suspension":     {nil, 1, 100},
		"release is next":   {[]addressrecord.Record{suspended, suspended, {Epoch: 2, Revision: 6}}, 6, 0},
		"missed resumption": {[]addressrecord.Record{suspended}, 7, 100},
		"second suspension": {[]addressrecord.Record{suspended, {Owner: 1, Epoch: 1, Suspended: true, Revision: 7}}, 8, 1},
		"recovery lost it":  {[]addressrecord.Record{suspended, {Owner: 1, Epoch: 1, Revision: 4}}, 6, 100},
	} {
		var latest suspension
		for second, address := range test.observed {
			latest.observeAddress(address, time.Unix(int64(second), 0))
		}
		released := addressrecord.Record{Epoch: 2, Revision: test.releasedRevision}
		if seconds := latest.getFenceTime(released, time.Unix(100, 0)).Unix(); seconds != test.expectedSeconds {
			t.Errorf("%s: fence time is %d s, expected %d s", name, seconds, test.expectedSeconds)
		}
	}
}
