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

// The leader creates a copy beside the orphan of host 1, and that copy fills from the bypassed host 3.
func TestSalvageIsPossibleBesideRecreatedMember(t *testing.T) {
	setup := `cluster 3 witness; attach w; write all; sleep 3s; crash 3; write 0; sleep 3s; write 1; write 2; crash 1 2 w
		damage 1 manifest renamed; start 1 3; sleep 1m`
	runKnownBug(t, setup, "recover; attach 3; read all", func(t *testing.T, assertCorrect func(testing.TB)) {
		knownbug.ExpectFailure(t, "log-refuses-salvage-beside-recreated-member", assertCorrect)
	})
}
