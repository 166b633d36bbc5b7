package checkpointer

import (
	"testing"
	"time"
)

func TestGuestsYieldToUploadsThatNeedMuchOfANotice(t *testing.T) {
	const linkRate, notice = 1000, 80 * time.Second
	for name, test := range map[string]struct {
		deltas                 []pendingDelta
		linkRate, expectedRate int64
	}{
		"an eighth of the notice": {[]pendingDelta{{10_000, notice}}, linkRate, 0},
		"more":                    {[]pendingDelta{{11_000, notice}}, linkRate, 600},
		"several disks":           {[]pendingDelta{{6000, notice}, {3000, notice / 2}}, linkRate, 600},
		"no notice":               {[]pendingDelta{{1 << 40, 0}}, linkRate, 0},
		"unlimited link":          {[]pendingDelta{{1 << 40, notice}}, 0, 0},
	} {
		if demand := computeUploadDemand(test.deltas, test.linkRate); demand.Rate != test.expectedRate || demand.IsCritical {
			t.Errorf("%s: the demand is %+v, expected a rate of %d", name, demand, test.expectedRate)
		}
	}
}
