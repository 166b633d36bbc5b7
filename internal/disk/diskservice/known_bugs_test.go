//go:build !race

package diskservice_test

import (
	"testing"
	"testing/synctest"

	"evac/internal/testing/knownbug"
)

// prepareAssertion runs setupScript, which must succeed, and returns a function that runs assertionScript.
func prepareAssertion(t *testing.T, setupScript, assertionScript string) func(testing.TB) {
	run := newScenarioRun(t, nil)
	run.runScript(setupScript)
	return func(t testing.TB) {
		run.reporter = t
		run.runScript(assertionScript)
	}
}

// The writer cannot reach host 3, which has copied every write from the two members.
func TestDiskContinuesFromACurrentReplicaOutsideTheLog(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		knownbug.ExpectFailure(t, "both-members-lost-beside-current-replica", prepareAssertion(t, `
			cluster 3; attach 1; write all; cut 1 3; write 0; await stored all 3; sleep 5s; require nonmember 3; crash 1 2; start 4; sleep 1m`,
			"attach 4; read all"))
	})
}
