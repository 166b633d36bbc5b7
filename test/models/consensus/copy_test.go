//go:build cluster

package consensus

import "testing"

// threeWithReplacement keeps voter B, the original.
var threeWithReplacement = []uint8{0b0111, 0b1011}

// boundCopy has only concrete steps, so that each counterexample is a real execution.
func boundCopy(voterSets []uint8, maxTerm, campaignCount uint8) bounds {
	return bounds{
		voterSets: voterSets, maxTerm: maxTerm, maxCampaignCount: campaignCount, maxExtraEntryCount: uint8(len(voterSets) - 1),
		hasCopy: true, omitsTermMessages: true,
	}
}

func addAtomicReports(b bounds) bounds {
	b.hasAtomicReports = true
	return b
}

func TestCopyBesideItsOriginal(t *testing.T) {
	elections := boundCopy(five, 2, 2)
	elections.omitsReplication, elections.omitsTermMessages = true, false
	runSearches(t, map[string]search{
		"three/entries":     {bounds: boundCopy(three, 4, 3)},
		"three/replacement": {bounds: boundCopy(threeWithReplacement, 3, 1)},
		"five/elections":    {bounds: elections},
		"five/entries":      {bounds: addAtomicReports(boundCopy(five, 3, 2))},

		"ballot-in-votes":            {elections, variant{keepsBallotAtReporters: true}, twoLeaders},
		"ballot-in-acknowledgements": {boundCopy(three, 3, 2), variant{keepsBallotAtReporters: true}, lostEntry},
		"role-after-ballot":          {elections, variant{keepsRoleAfterBallot: true}, twoLeaders},
		"reported-terms":             {elections, variant{abstainsOnlyInFenceTerm: true}, twoLeaders},
	})
}

func TestCopyBesideItsOriginalWithLargeBounds(t *testing.T) {
	if !*includesLongSearches {
		t.Skip("needs -long")
	}
	rollback := addAtomicReports(boundCopy(five, 4, 2))
	rollback.maxRollbackCount = 1
	runSearches(t, map[string]search{
		"three/replacement": {bounds: boundCopy(threeWithReplacement, 3, 2)},
		"five/rollback":     {bounds: rollback},
		"displaced-report":  {rollback, variant{countsDisplacedReport: true}, lostEntry},
	})
}
