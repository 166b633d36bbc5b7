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

func TestDiskContinuesFromALoneRestartedMemberOfThree(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		knownbug.ExpectFailure(t, "lone-restarted-member-of-three", prepareAssertion(t, `
			cluster 4 witness; attach w; write all; sleep 5s; crash 1 2 3 w; start 2; sleep 1m`,
			"attach 2; read all"))
	})
}

// Host 3 keeps running, and has not learned that the log continued without it.
func TestRecoveryRefusesAReplicaThatOnlyLostHostsKnewToBeBypassed(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		knownbug.ExpectFailure(t, "recovery-continues-from-bypassed-replica", prepareAssertion(t, `
			cluster 3 witness; attach w; write all; sleep 5s; isolate 3; write 0; require nonmember 3; crash 1 2 o w v; heal; start 4; sleep 10s`,
			"failed-recover"))
	})
}
