//go:build !race

package diskservice_test

import (
	"testing"
	"testing/synctest"

	"evac/internal/testing/knownbug"
)

// journal/disks/independent-check-of-the-gate.md has the causes. The scripts of a fixed bug belong into testdata/scenarios.

// runKnownBug runs the script setup, which must succeed, and passes the script assertion to expectFailure.
func runKnownBug(t *testing.T, setup, assertion string, expectFailure func(*testing.T, func(testing.TB))) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newScenarioRun(t, nil)
		r.runScript(setup)
		expectFailure(t, func(reporter testing.TB) {
			r.reporter = reporter
			defer func() { r.reporter = t }()
			r.runScript(assertion)
		})
	})
}

// Hosts 4 to 6 have empty replicas, which have every write up to Log.Start.
func TestReplicasOutsideAnOpenLogJustifyNoDeletion(t *testing.T) {
	expectFailure := func(t *testing.T, assertCorrect func(testing.TB)) {
		knownbug.ExpectFailure(t, "log-deletes-last-copy", assertCorrect)
	}
	for name, restoreVolume := range map[string]string{
		"new host ID":   "move-files 1 7; start 7",
		"lost manifest": "damage 1 manifest renamed; start 1",
	} {
		t.Run(name, func(t *testing.T) {
			setup := "cluster 6 witness; attach 1; write all; sleep 5s; write 1; write 2; crash 1 2 3; await listed 4 5 6; await lost;" + restoreVolume
			runKnownBug(t, setup, "sleep 2m; recover; attach 4; read all", expectFailure)
		})
	}
}

// The writer's host 7 does not vote, so the leader reaches hosts 1 to 6 throughout the notice.
func TestDiskLeavesRevokedMembersThatItsWriterCannotReplace(t *testing.T) {
	expectFailure := func(t *testing.T, assertCorrect func(testing.TB)) {
		knownbug.ExpectFailure(t, "log-stays-on-revoked-members", assertCorrect)
	}
	for name, blockWriter := range map[string]string{
		"writer cut from the new replicas": "cut 7 4 5 6",
		"takeover cut from the members":    "cut 7 1 2 3; begin-attach 7",
		"suspended writer":                 "suspend",
	} {
		t.Run(name, func(t *testing.T) {
			setup := "cluster 7; cordon 7; attach 7; write all; sleep 2s;" + blockWriter + "; notice 2m 1 2 3; expire 1 2 3; heal"
			runKnownBug(t, setup, "sleep 1m; attach 4; read all", expectFailure)
		})
	}
}

// Only host 4 has the last writes, and hosts 2 and 3 return with the earlier ones.
func TestLastWritesOfLostDiskLeaveTheirRevokedHost(t *testing.T) {
	setup := `cluster 4; attach 1; write all; pause-fills 4; crash 2 3; write 0; write 200; crash 1; resume-fills 4; await lost
		start 5 6; notice 2m 4; expire 4; start 2 3`
	runKnownBug(t, setup, "sleep 1m; attach 5; read all", func(t *testing.T, assertCorrect func(testing.TB)) {
		knownbug.ExpectFailure(t, "log-copies-nothing-of-lost-disk", assertCorrect)
	})
}

// Host 2 is refilled from host 3, which the last writes have bypassed.
func TestRecoveryNeedsNamedSourceBesideRecreatedMember(t *testing.T) {
	setup := "cluster 3; attach w; write all; sleep 5s; crash 3; write 0; write 1; crash 1 2 w; erase 2; start 2 3; sleep 1m"
	runKnownBug(t, setup, "try-recover; begin-attach 3; try-read 0-1", func(t *testing.T, assertCorrect func(testing.TB)) {
		knownbug.ExpectFailure(t, "log-recovers-from-recreated-member", assertCorrect)
	})
}

func TestRecoveredDiskAcknowledgesNoWriteOnOneOfThreeReplicas(t *testing.T) {
	setup := "cluster 3; attach 1; write all; crash 1 2 3; start 1; sleep 5s; recover; attach 1; start 4 5; cut 1 4 5; await listed 4 5; sleep 5s"
	runKnownBug(t, setup, "failed-write 0 30s", func(t *testing.T, assertCorrect func(testing.TB)) {
		knownbug.ExpectFailure(t, "log-commits-on-one-member", assertCorrect)
	})
}

// The high-water mark of host 1 precedes the last write, which host 3 still has.
func TestErasedMemberConfirmsNoRolledBackOne(t *testing.T) {
	setup := "cluster 3 witness; attach w; write all; sleep 5s; save 2; write 0; crash 1 2 3 w; erase 1; roll-back 2; start 1 2; sleep 5s"
	runKnownBug(t, setup, "begin-attach 2; try-read 0", func(t *testing.T, assertCorrect func(testing.TB)) {
		knownbug.ExpectFailure(t, "log-trusts-rollback-beside-erased-member", assertCorrect)
	})
}

// Only host 4 can store entries, and the writer has crashed.
func TestDiskLeavesReadOnlyMembersForOneHost(t *testing.T) {
	setup := "cluster 4; attach w; write all; sleep 2s; fail-writes 1 2 3; try-write 0 100ms; crash w; notice 2m 1 2 3; expire 1 2 3; start 5"
	runKnownBug(t, setup, "sleep 1m; attach 4; read all", func(t *testing.T, assertCorrect func(testing.TB)) {
		knownbug.ExpectFailure(t, "log-stays-on-read-only-members", assertCorrect)
	})
}

// The leader creates a copy beside the orphan of host 1, and that copy fills from the bypassed host 3.
func TestSalvageIsPossibleBesideRecreatedMember(t *testing.T) {
	setup := `cluster 3 witness; attach w; write all; sleep 3s; crash 3; write 0; sleep 3s; write 1; write 2; crash 1 2 w
		damage 1 manifest renamed; start 1 3; sleep 1m`
	runKnownBug(t, setup, "recover; attach 3; read all", func(t *testing.T, assertCorrect func(testing.TB)) {
		knownbug.ExpectFailure(t, "log-refuses-salvage-beside-recreated-member", assertCorrect)
	})
}
