package linksched

import (
	"testing"
	"time"
)

func TestMigrationFillsLinkWhoseLatencyKeepsChanging(t *testing.T) {
	runOnLink(t, time.Hour, func(t *testing.T, f *linkFixture) {
		const stepCount, stepDuration = 40, 500 * time.Millisecond
		f.startMigration()
		var share float64
		for step := range stepCount {
			f.link.setConditions(testRate, 0, time.Duration(step%2)*10*time.Millisecond)
			share += f.measureMigrationShare(stepDuration) / stepCount
		}
		if share < 0.7 {
			t.Errorf("the migration has used %.2f of an otherwise idle link, expected at least 0.7", share)
		}
	})
}
