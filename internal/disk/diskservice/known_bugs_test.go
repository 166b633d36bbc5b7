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

// Only hosts 1 and 4 have the first "write 0". Host 5 has the second, and host 2 all other blocks.
func TestDiskContinuesIfItsLostWritesWereOverwritten(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		knownbug.ExpectFailure(t, "disk-lost-with-overwritten-writes", prepareAssertion(t, `
			cluster 4; attach w; write all; sleep 5s; pause-fills 4; crash 2 3; write 0
			crash 4; start 5; pause-fills 5; write 0; sleep 2s; crash 1 w; start 2; resume-fills 5; sleep 1m`,
			"attach 2; read all"))
	})
}
