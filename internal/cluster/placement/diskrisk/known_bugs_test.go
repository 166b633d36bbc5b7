package diskrisk

import (
	"testing"

	"evac/internal/base/ids"
	"evac/internal/testing/knownbug"
)

// Three uplinks carry the four disks once in 60% of the notice, and twice in 120%. A crash of a first receiver after the deadline then loses a disk.
func TestDisksOfThreeHostsAreAdmittedOnlyWithTimeForTwoCopies(t *testing.T) {
	fleet, disks := buildFleet(3, nil), buildDisks(firstHosts, 45, 45, 45, 45)
	knownbug.ExpectFailure(t, "three-hosts-admit-more-than-two-copies", func(t testing.TB) {
		wave := Wave{Revoked: map[ids.HostID]bool{1: true, 2: true, 3: true}, CopyCount: 2}
		isAdmitted := len(fleet.FindDisksAtRisk(disks))+len(fleet.FindDisksShortOfSecondCopy(disks)) == 0
		if neededTime := fleet.ProjectWave(wave, disks).CompletionTimes[1]; isAdmitted && neededTime > testNotice {
			t.Errorf("the disks are admitted, and their second copies need %v of a notice of %v", neededTime, testNotice)
		}
	})
}
