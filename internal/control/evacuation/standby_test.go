package evacuation

import (
	"testing"
	"time"
)

func TestClaimOnAFullHolderGrowsAsOtherTargetsBecomeTooSlow(t *testing.T) {
	for _, row := range []struct {
		copyTime, timeToDeadline time.Duration
		expected                 holderClaim
	}{
		{3 * time.Second, 10 * time.Second, claimNothing},
		{5 * time.Second, 10 * time.Second, claimReservations},
		{8 * time.Second, 10 * time.Second, claimRelocation},
		{8 * time.Second, 30 * time.Second, claimNothing},
		{8 * time.Second, minRelocationTime - 1, claimNothing},
		{8 * time.Second, 0, claimNothing},
	} {
		if actual := computeHolderClaim(row.copyTime, row.timeToDeadline); actual != row.expected {
			t.Errorf("the claim for %+v is %d", row, actual)
		}
	}
}
