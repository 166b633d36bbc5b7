//go:build cluster

package disklog

import (
	"flag"
	"testing"
)

var isLong = flag.Bool("long", false, "search with large bounds, and walk 100 times as often")

var shortSearches = []model{
	{name: "power-loss", hostCount: 3, requiresTakeover: true, budget: budget{writes: 1, attachments: 1, restarts: 3, losses: 1}},
	{name: "takeover-rollback", hostCount: 3, budget: budget{writes: 1, attachments: 1, restarts: 1, rollbacks: 1, copies: 1}},
	{name: "change-rollback", hostCount: 3, budget: budget{writes: 1, attachments: 1, changes: 1, rollbacks: 1}},
	{name: "change-loss", hostCount: 4, budget: budget{writes: 1, attachments: 1, changes: 1, losses: 1}},
	{name: "two-takeovers-loss", hostCount: 3, budget: budget{writes: 1, attachments: 2, losses: 1, trims: 1}},
	{name: "revocations", hostCount: 4, budget: budget{writes: 1, changes: 2, revocations: 2, losses: 1, copies: 2}},
	{name: "damage-delayed-copies", hostCount: 3, hasDelayedCopies: true, budget: budget{writes: 1, attachments: 1, damages: 1, copies: 2}},
	{name: "checkpoint-revocations", hostCount: 4, budget: budget{writes: 1, changes: 2, revocations: 2, losses: 1, checkpoints: 1}},
	{name: "checkpoints", hostCount: 3, budget: budget{writes: 2, changes: 1, copies: 1, checkpoints: 2}},
	{name: "limit-power-loss", hostCount: 3, requiresTakeover: true, budget: budget{writes: 2, changes: 1, limits: 1, restarts: 2, losses: 1}},
	{name: "limit-sole-survivor", hostCount: 3, budget: budget{writes: 1, attachments: 1, changes: 1, limits: 1, restarts: 1, losses: 1}},
	{name: "limit-rollback", hostCount: 3, budget: budget{writes: 1, attachments: 1, changes: 1, limits: 1, rollbacks: 1}},
	{name: "shared-attachment", hostCount: 3, sharesAttachments: true, budget: budget{writes: 2, attachments: 1, losses: 1}},
	{name: "recorded-answers", hostCount: 4, budget: budget{writes: 1, attachments: 1, answers: 1, rollbacks: 1}},
	{name: "recorded-answers-change", hostCount: 3, budget: budget{writes: 1, attachments: 1, changes: 1, answers: 1, restarts: 1}},
	{name: "restored-volumes", hostCount: 3, budget: budget{writes: 1, attachments: 1, restores: 3}},
	{name: "restored-volume-rollback", hostCount: 3, budget: budget{writes: 1, attachments: 1, restores: 1, rollbacks: 1}},
	{name: "summaries", hostCount: 3, budget: budget{writes: 2, changes: 2, limits: 2, summaries: 1}},
	{name: "moved-copies", hostCount: 5, budget: budget{writes: 1, losses: 2, rollbacks: 1, moves: 2, copies: 1}},
}

var longSearches = []model{
	{name: "power-loss", hostCount: 3, requiresTakeover: true, budget: budget{writes: 2, attachments: 1, restarts: 3, losses: 1}},
	{name: "takeover-rollback", hostCount: 3, budget: budget{writes: 2, attachments: 1, restarts: 1, rollbacks: 1, copies: 1}},
	{name: "change-rollback", hostCount: 3, budget: budget{writes: 1, attachments: 1, changes: 1, restarts: 1, rollbacks: 1}},
	{name: "change-loss", hostCount: 4, budget: budget{writes: 2, attachments: 1, changes: 1, losses: 1}},
	{name: "two-takeovers-loss", hostCount: 3, budget: budget{writes: 2, attachments: 2, losses: 1, trims: 1}},
	{name: "two-takeovers-rollback", hostCount: 3, budget: budget{writes: 1, attachments: 2, rollbacks: 1, trims: 1}},
	{name: "revocations", hostCount: 4, budget: budget{writes: 2, changes: 2, revocations: 2, losses: 1, copies: 2}},
	{name: "revocation-takeover", hostCount: 4, budget: budget{writes: 1, attachments: 1, changes: 1, revocations: 2, losses: 1, copies: 1}},
	{name: "damage-delayed-copies", hostCount: 3, hasDelayedCopies: true, budget: budget{writes: 2, attachments: 1, damages: 1, copies: 2}},
	{name: "rollback-and-loss", hostCount: 4, budget: budget{writes: 1, attachments: 1, changes: 1, rollbacks: 1, losses: 1}},
	{name: "checkpoint-revocations", hostCount: 4, budget: budget{writes: 2, changes: 2, revocations: 2, losses: 1, copies: 1, checkpoints: 1}},
	{name: "checkpoints-takeover", hostCount: 3, budget: budget{writes: 2, attachments: 1, losses: 1, copies: 1, checkpoints: 2}},
	{name: "limit-rollback", hostCount: 3, budget: budget{writes: 2, attachments: 1, changes: 1, limits: 1, rollbacks: 1}},
	{name: "quorum", hostCount: 4, lagCount: 1, budget: budget{writes: 1, attachments: 1, changes: 1, rollbacks: 1}},
}

// mutations must each reach a violation.
var mutations = []model{
	{mutation: applyBeforeCommit, hostCount: 3, budget: budget{writes: 2, attachments: 1}},
	{mutation: trustOneRestartedMember, hostCount: 3, budget: budget{writes: 1, attachments: 1, rollbacks: 1}},
	{mutation: ignoreIncarnationInAck, hostCount: 3, budget: budget{writes: 1, attachments: 1, restarts: 1}},
	{mutation: sealWithoutFence, hostCount: 3, budget: budget{writes: 1, attachments: 1}},
	{mutation: openBeforeReplication, hostCount: 3, budget: budget{writes: 1, attachments: 1, losses: 1}},
	{mutation: commitWithOldMembers, hostCount: 4, budget: budget{writes: 1, attachments: 1, changes: 1}},
	{mutation: commitWithProposedMembers, hostCount: 3, budget: budget{writes: 1, attachments: 1, changes: 1}},
	{mutation: dropUndecidedEntries, hostCount: 3, budget: budget{writes: 2, attachments: 1, losses: 1}},
	{mutation: trimEndWithoutCopies, hostCount: 3, budget: budget{writes: 1, attachments: 1, trims: 1}},
	{mutation: applyEntryWithoutEnd, hostCount: 3, budget: budget{writes: 2, attachments: 2, trims: 1}},
	{mutation: ignoreGapInCoverage, hostCount: 4, budget: budget{writes: 2, changes: 1}},
	{mutation: copyOverwritesLaterStamp, hostCount: 4, budget: budget{writes: 2, changes: 1, copies: 1}},
	{mutation: removeWithOneOtherCopy, hostCount: 4, budget: budget{writes: 1, changes: 1, revocations: 2, losses: 1}},
	{mutation: removeWithoutVersionCheck, hostCount: 4, budget: budget{writes: 1, changes: 1, revocations: 2, losses: 1}},
	{mutation: removeWithPendingEntry, hostCount: 4, budget: budget{writes: 1, changes: 1, revocations: 2, losses: 1}},
	{mutation: removeBesideOlderCheckpoint, hostCount: 3, budget: budget{writes: 2, changes: 2, revocations: 1, losses: 1, checkpoints: 1}},
	{mutation: countNonmemberAsEvidence, hostCount: 5, budget: budget{writes: 1, losses: 2, moves: 1}},
	{mutation: admitRemovedMember, hostCount: 4, budget: budget{writes: 1, attachments: 1, changes: 1, revocations: 2, losses: 1}},
	{mutation: probeOneMember, hostCount: 3, budget: budget{writes: 1, attachments: 1}},
	{mutation: quorumWithOneAnswer, hostCount: 3, lagCount: 1, budget: budget{writes: 1, attachments: 1, rollbacks: 1}},
	{mutation: uploadWithHole, hostCount: 4, budget: budget{writes: 2, changes: 1, checkpoints: 1}},
	{mutation: uploadWithLaterBlock, hostCount: 3, budget: budget{writes: 2, copies: 1, checkpoints: 1}},
	{mutation: fetchOverwritesLaterStamp, hostCount: 4, budget: budget{writes: 2, changes: 1, checkpoints: 1}},
	{mutation: ignoreProposedLimit, hostCount: 3, budget: budget{writes: 1, attachments: 1, changes: 1, limits: 1, rollbacks: 1}},
	{mutation: raiseLimitAfterAttachment, hostCount: 3, budget: budget{writes: 1, attachments: 1, changes: 1, limits: 1, rollbacks: 1}},
	{mutation: recordAnswerOfUnsealedMember, hostCount: 3, budget: budget{writes: 1, attachments: 1, answers: 1}},
	{mutation: countAnswerBeforeItsHead, hostCount: 3, budget: budget{writes: 1, attachments: 1, answers: 1}},
	{mutation: keepAnswersAfterChange, hostCount: 2, budget: budget{writes: 1, attachments: 1, changes: 1, answers: 2, restarts: 2}},
	{mutation: takeOverWithoutMember, hostCount: 3, budget: budget{writes: 1, attachments: 1, changes: 1, limits: 1}},
	{mutation: ignoreSummarizedBlocks, hostCount: 3, budget: budget{writes: 2, changes: 2, limits: 2, summaries: 1}},
	{mutation: ignoreEntryMark, hostCount: 3, budget: budget{writes: 1, attachments: 1, restores: 2}},
	{mutation: trustMemberBeforeLimit, hostCount: 3, budget: budget{writes: 1, attachments: 1, changes: 1, limits: 1, rollbacks: 1}},
}

// limits have no mutation, and must each reach a violation: a fault beyond the design, and the cost of a quorum.
var limits = []model{
	{name: "two-rollbacks", hostCount: 3, budget: budget{writes: 1, attachments: 1, rollbacks: 2}},
	{name: "quorum-power-loss", hostCount: 3, lagCount: 1, requiresTakeover: true, budget: budget{writes: 2, attachments: 1, restarts: 3, losses: 1}},
}

var randomWalks = []model{
	{name: "random-one-loss", hostCount: 5, hasDelayedCopies: true, budget: budget{writes: 8, attachments: 3, changes: 5, restarts: 3, losses: 1, revocations: 3, copies: 12, trims: 2, checkpoints: 3, limits: 4, answers: 4}},
	{name: "random-one-rollback", hostCount: 5, hasDelayedCopies: true, budget: budget{writes: 8, attachments: 3, changes: 5, restarts: 3, rollbacks: 1, revocations: 3, copies: 12, trims: 2, checkpoints: 3, limits: 4, answers: 4}},
	{name: "random-all-faults", hostCount: 5, hasDelayedCopies: true, budget: budget{writes: 8, attachments: 3, changes: 5, restarts: 3, rollbacks: 1, losses: 2, damages: 2, revocations: 2, copies: 12, trims: 2, checkpoints: 3, limits: 4, answers: 4}},
	{name: "random-restores", hostCount: 5, hasDelayedCopies: true, budget: budget{writes: 8, attachments: 3, changes: 5, restarts: 2, rollbacks: 1, restores: 3, summaries: 3, copies: 12, trims: 2, checkpoints: 3, limits: 4, answers: 4}},
}

func checkResult(t *testing.T, outcome result, expectsViolation bool) {
	t.Logf("%d states: %s", outcome.stateCount, outcome.violation)
	for _, step := range outcome.trace {
		t.Log(step)
	}
	if (outcome.violation != "") != expectsViolation || outcome.violation == violationTableFull {
		t.Errorf("violation is %q, and expectsViolation is %t", outcome.violation, expectsViolation)
	}
}

func TestEveryReachableStateKeepsTheInvariants(t *testing.T) {
	searches, tableBits := shortSearches, 22
	if *isLong {
		searches, tableBits = longSearches, 28
	}
	for _, m := range searches {
		t.Run(m.name, func(t *testing.T) { checkResult(t, m.searchStates(tableBits, !*isLong), false) })
	}
}

func TestRandomWalksKeepTheInvariants(t *testing.T) {
	walkCount := 10_000
	if *isLong {
		walkCount *= 100
	}
	for _, m := range randomWalks {
		t.Run(m.name, func(t *testing.T) { checkResult(t, m.runRandomWalks(walkCount), false) })
	}
}

func TestEveryMutationAndEveryLimitHasACounterexample(t *testing.T) {
	for _, m := range append(mutations, limits...) {
		t.Run(m.name+string(m.mutation), func(t *testing.T) { checkResult(t, m.searchStates(22, true), true) })
	}
}
