//go:build !race

package diskservice_test

import (
	"testing"
	"testing/synctest"

	"evac/internal/testing/knownbug"
)

// Nothing records that the writer was idle, so host 2 could be the rollback of ErasedMemberConfirmsNoRolledBackOne.
func TestIdleDiskContinuesFromItsLastRestartedMember(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newScenarioRun(t, nil)
		r.runScript("cluster 4 witness; attach w; write all; sleep 5s; crash 1 2 3 w; erase 1; start 1 2")
		knownbug.ExpectFailure(t, "restarted-member-beside-two-lost-ones", func(reporter testing.TB) {
			r.reporter = reporter
			defer func() { r.reporter = t }()
			r.runScript("attach 2")
		})
		r.runScript("recover; attach 2; read all")
	})
}
