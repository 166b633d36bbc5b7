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
