//go:build cluster

package consensus

import (
	"flag"
	"strings"
	"testing"
)

var includesLongSearches = flag.Bool("long", false, "also search with large bounds")

// The successive voter sets of a search.
var (
	five, four, three    = []uint8{0b11111}, []uint8{0b1111}, []uint8{0b111}
	fiveWithReplacement  = []uint8{0b011111, 0b101111}
	fiveWithReplacements = []uint8{0b0011111, 0b0101111, 0b1100111}
	// Only voter A is in both the first and the last set.
	threeWithReplacements = []uint8{0b00111, 0b01011, 0b11001}
	threeToFiveToThree    = []uint8{0b00111, 0b11111, 0b11001}
)

// Each function below returns the bounds of one kind of search.

func boundElections(voterSets []uint8, maxTerm, maxRollbackCount uint8) bounds {
	return bounds{
		voterSets: voterSets, maxTerm: maxTerm, maxRollbackCount: maxRollbackCount,
		hasAbstractTermChanges: true, hasArbitraryImages: true, allowsRivalCampaign: true, omitsReplication: true,
	}
}

func boundEntries(voterSets []uint8, maxTerm, maxRollbackCount uint8) bounds {
	return bounds{voterSets: voterSets, maxTerm: maxTerm, maxRollbackCount: maxRollbackCount, hasAbstractTermChanges: true, hasArbitraryImages: true}
}

// boundChanges lets the first leader make every change, and append extraEntryCount entries after them.
func boundChanges(voterSets []uint8, extraEntryCount uint8) bounds {
	return bounds{
		voterSets: voterSets, maxTerm: 2, maxExtraEntryCount: uint8(2*len(voterSets)-3) + extraEntryCount, maxRollbackCount: 1,
		predictsElection: true, hasSnapshots: true, hasAtomicReports: true, omitsTermMessages: true,
	}
}

func boundElectionsInChanges(voterSets []uint8) bounds {
	return bounds{
		voterSets: voterSets, maxTerm: 3, maxCampaignCount: 2, maxExtraEntryCount: uint8(2*len(voterSets) - 3), maxRollbackCount: 1,
		hasAbstractTermChanges: true, allowsRivalCampaign: true, omitsReplication: true, hasSnapshots: true, hasAtomicReports: true, omitsTermMessages: true,
	}
}

func boundPowerLoss(voterSets []uint8, campaignCount, rollbackCount uint8) bounds {
	return bounds{
		voterSets: voterSets, maxTerm: campaignCount + 1, maxCampaignCount: campaignCount, maxExtraEntryCount: uint8(len(voterSets) - 1),
		maxDeathCount: 1, maxRollbackCount: rollbackCount, hasPowerLoss: true, hasAtomicReports: true,
		omitsTermMessages: rollbackCount == 0, checksRecovery: true,
	}
}

func addSnapshots(b bounds) bounds {
	b.hasSnapshots = true
	return b
}

func addProvenRestarts(b bounds, restartCount uint8) bounds {
	b.hasProvenRestarts, b.maxRestartCount = true, restartCount
	return b
}

// boundLosses checks that a leader can be elected after deathCount permanent failures and one restart.
func boundLosses(voterSets []uint8, deathCount uint8) bounds {
	return bounds{voterSets: voterSets, maxTerm: 2, maxDeathCount: deathCount, maxRestartCount: 1, checksRecovery: true}
}

// search must end with expectedViolation, which is empty if every invariant must hold.
type search struct {
	bounds
	variant
	expectedViolation string
}

func runSearches(t *testing.T, searches map[string]search) {
	t.Parallel()
	for name, s := range searches {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := (&model{s.bounds, s.variant}).searchStates()
			t.Logf("%d states\n%s", result.stateCount, strings.Join(result.trace, "\n"))
			if result.violation != s.expectedViolation {
				t.Errorf("violation is %q, expected %q", result.violation, s.expectedViolation)
			}
		})
	}
}

func TestRestartRuleKeepsInvariants(t *testing.T) {
	runSearches(t, map[string]search{
		"five/elections":            {bounds: addSnapshots(boundElections(five, 3, 1))},
		"five/entries":              {bounds: bounds{voterSets: five, maxTerm: 3, maxRollbackCount: 1, hasAbstractTermChanges: true, omitsTermMessages: true}},
		"five/replacement":          {bounds: boundChanges(fiveWithReplacement, 1)},
		"five/power-loss":           {bounds: boundPowerLoss(five, 1, 1)},
		"four/elections":            {bounds: addSnapshots(boundElections(four, 3, 2))},
		"four/entries":              {bounds: addSnapshots(boundEntries(four, 3, 1))},
		"three/elections":           {bounds: addSnapshots(boundElections(three, 4, 2))},
		"three/entries":             {bounds: addSnapshots(boundEntries(three, 3, 2))},
		"three/two-replacements":    {bounds: boundChanges(threeWithReplacements, 1)},
		"three/growth-and-decrease": {bounds: boundChanges(threeToFiveToThree, 1)},

		"five/proven-restart-and-elections":  {bounds: addProvenRestarts(boundElections(five, 3, 1), 1)},
		"five/proven-restart-and-losses":     {bounds: addProvenRestarts(boundLosses(five, 2), 1)},
		"three/proven-restart-and-elections": {bounds: addProvenRestarts(boundElections(three, 3, 1), 2)},
		"three/proven-restart-and-entries":   {bounds: addProvenRestarts(boundEntries(three, 3, 1), 2)},
		"three/proven-restart-and-changes":   {bounds: addProvenRestarts(boundChanges(threeWithReplacements, 1), 1)},
		"three/proven-restart-and-losses":    {bounds: addProvenRestarts(boundLosses(three, 1), 2)},
	})
}

func TestRestartRuleKeepsInvariantsWithLargeBounds(t *testing.T) {
	if !*includesLongSearches {
		t.Skip("needs -long")
	}
	runSearches(t, map[string]search{
		"five/elections":                      {bounds: addSnapshots(boundElections(five, 4, 2))},
		"five/entries":                        {bounds: boundEntries(five, 3, 2)},
		"five/entries-with-snapshots":         {bounds: addSnapshots(boundEntries(five, 3, 1))},
		"three/entries":                       {bounds: addSnapshots(boundEntries(three, 4, 2))},
		"five/two-replacements":               {bounds: boundChanges(fiveWithReplacements, 1)},
		"five/power-loss-in-replacement":      {bounds: boundPowerLoss(fiveWithReplacement, 1, 0)},
		"three/elections-in-two-replacements": {bounds: boundElectionsInChanges(threeWithReplacements)},
		"three/elections-in-growth":           {bounds: boundElectionsInChanges(threeToFiveToThree)},
	})
}

func TestRemovalOfAnyRuleViolatesInvariant(t *testing.T) {
	// These bounds have only concrete steps, so that each counterexample is a real execution.
	elections := bounds{voterSets: five, maxTerm: 3, maxRollbackCount: 1, omitsReplication: true}
	entries := bounds{voterSets: five, maxTerm: 3, maxCampaignCount: 2, maxRollbackCount: 1}
	twoRollbacks := bounds{
		voterSets: five, maxTerm: 4, maxCampaignCount: 2, maxRollbackCount: 2, omitsTermMessages: true, hasAbstractTermChanges: true, hasAtomicReports: true,
	}
	runSearches(t, map[string]search{
		"durable-pre-vote":           {elections, variant{noDurablePreVote: true}, twoLeaders},
		"boot-in-answers":            {elections, variant{acceptsEarlierBootAnswers: true}, twoLeaders},
		"term-read":                  {entries, variant{incrementsOwnTerms: true}, lostEntry},
		"term-confirmation":          {boundElections(five, 3, 2), variant{noTermConfirmation: true}, twoLeaders},
		"reporter-term-change":       {entries, variant{noReporterTermChange: true}, lostEntry},
		"own-term-change":            {elections, variant{noOwnTermChange: true}, twoLeaders},
		"abstention":                 {elections, variant{votesInFenceTerm: true}, twoLeaders},
		"abstention-in-changes":      {boundElectionsInChanges(threeWithReplacements), variant{votesInFenceTerm: true}, twoLeaders},
		"position-check":             {entries, variant{noPositionCheck: true}, lostEntry},
		"own-position-check":         {entries, variant{noOwnPositionCheck: true}, lostEntry},
		"third-report-of-five":       {entries, variant{needsOneReportFewer: true}, lostEntry},
		"second-report-of-three":     {boundEntries(three, 3, 1), variant{needsOneReportFewer: true}, lostEntry},
		"reported-configurations":    {boundChanges(fiveWithReplacement, 1), variant{ignoresReportedConfigurations: true}, lostEntry},
		"second-change":              {boundChanges(threeWithReplacements, 1), variant{followsOneChangeOnly: true}, lostEntry},
		"snapshot-configuration":     {boundChanges(fiveWithReplacement, 1), variant{ignoresSnapshotConfigurations: true}, lostEntry},
		"verification-of-snapshot":   {boundChanges(fiveWithReplacement, 0), variant{trustsSnapshot: true}, lostEntry},
		"replica-of-reporter":        {boundChanges(fiveWithReplacement, 0), variant{countsAbsentReporter: true}, lostEntry},
		"catch-up-between-rollbacks": {twoRollbacks, variant{rollbackEndsAtVerification: true}, lostEntry},
		"catch-up-before-resumption": {addProvenRestarts(boundEntries(three, 3, 1), 1), variant{resumesUnsettledVoter: true}, lostEntry},
		"vote-in-resumption":         {addProvenRestarts(boundElections(three, 3, 1), 1), variant{resumesWithoutVote: true}, twoLeaders},
		"sequence-of-keeper":         {boundEntries(three, 3, 1), variant{trustsAnyKeeper: true}, lostEntry},

		"reports-of-unverified-voters": {boundPowerLoss(five, 2, 0), variant{onlyVerifiedVotersReport: true}, noRecovery},
		"any-three-positions":          {boundPowerLoss(five, 2, 0), variant{requiresEveryPosition: true}, noRecovery},
		"report-refresh":               {boundPowerLoss(five, 1, 1), variant{noReportRefresh: true}, noRecovery},
		"learner-position-zero":        {boundPowerLoss(fiveWithReplacement, 1, 0), variant{countsLearnerPosition: true}, noRecovery},
		"no-erasure":                   {boundPowerLoss(five, 1, 1), variant{rollbackErasesVoter: true}, noRecovery},
		"at-most-one-dead-of-five":     {boundLosses(five, 2), variant{}, noRecovery},
		"no-dead-of-four":              {boundLosses(four, 1), variant{}, noRecovery},
	})
}
