package consensus

// bounds limits one search.
type bounds struct {
	// voterSets are the successive sets of voters, with bit 0 for voter A. If there are several, voter A
	// leads term 1 and has sent the first joint configuration.
	voterSets []uint8
	maxTerm   uint8
	// maxCampaignCount is unlimited if it is 0.
	maxCampaignCount uint8
	// maxExtraEntryCount limits the entries other than the first of each term.
	maxExtraEntryCount                               uint8
	maxRollbackCount, maxRestartCount, maxDeathCount uint8
	// hasAbstractTermChanges replaces any number of lost campaigns and intact restarts with their
	// only effect on safety: they raise terms. An intact, unverified voter behaves like a verified
	// one that only reports.
	hasAbstractTermChanges bool
	// allowsRivalCampaign allows a second candidate in one term, which suffices for two leaders.
	// The last of maxCampaignCount campaigns is reserved for it. Searches with hasAbstractTermChanges
	// and without a rival rely on the searches with one.
	allowsRivalCampaign bool
	// predictsElection replaces campaigns with a check, in every state, of the log of each voter that
	// could win one. It omits the votes that precede a rollback.
	predictsElection bool
	// omitsReplication omits all appends but those of a membership change. They can only prevent votes.
	omitsReplication bool
	// hasArbitraryImages rolls back to any lower term and any log, instead of the initial state.
	hasArbitraryImages bool
	// hasAtomicReports collects the reports that verify a voter in one step.
	hasAtomicReports bool
	// hasSnapshots enables the steps of snapshot.go. The last initial voter then misses the creation.
	hasSnapshots bool
	// omitsTermMessages lets a voter learn a term only by voting, appending or reporting.
	omitsTermMessages bool
	// hasProvenRestarts gives each of the maxRestartCount restarts a keeper, which proves that the store lacks no synced write.
	hasProvenRestarts bool
	// hasCopy enables the steps of copy.go. Neither the original nor the copy then has a fault.
	hasCopy                      bool
	hasPowerLoss, checksRecovery bool
}

// variant lists deviations from the implemented rule, which is the zero value.
type variant struct {
	// incrementsOwnTerms makes each reporter move to its own term + 1, in a single round.
	incrementsOwnTerms bool

	noDurablePreVote, noTermConfirmation, noReporterTermChange, noOwnTermChange bool
	votesInFenceTerm, noPositionCheck, noOwnPositionCheck, needsOneReportFewer  bool
	acceptsEarlierBootAnswers, ignoresReportedConfigurations                    bool
	rollbackEndsAtVerification, onlyVerifiedVotersReport, requiresEveryPosition bool
	noReportRefresh, countsLearnerPosition, rollbackErasesVoter                 bool
	// resumesUnsettledVoter lets a proven restart end a verification, resumesWithoutVote makes it forget the vote or the
	// abstention in the current term, and trustsAnyKeeper takes a rollback for a proven restart.
	resumesUnsettledVoter, resumesWithoutVote, trustsAnyKeeper bool
	// trustsSnapshot skips the verification of a replica that a snapshot has created again.
	trustsSnapshot bool
	// countsAbsentReporter lets a host without a replica report, although it cannot store a term.
	countsAbsentReporter bool
	// ignoresSnapshotConfigurations takes no configuration from a reporter that has compacted its log.
	ignoresSnapshotConfigurations bool
	// followsOneChangeOnly ignores the reported configurations beyond the next voter set.
	followsOneChangeOnly bool
	// keepsBallotAtReporters lets only the reporters of a copy know of it. keepsRoleAfterBallot lets a candidate or leader keep what
	// it has counted, countsDisplacedReport lets a restarted voter do so, and abstainsOnlyInFenceTerm ignores higher reported terms.
	keepsBallotAtReporters, keepsRoleAfterBallot, countsDisplacedReport, abstainsOnlyInFenceTerm bool
}
