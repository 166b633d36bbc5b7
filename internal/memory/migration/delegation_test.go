package migration

import (
	"testing"
	"testing/synctest"
	"time"

	"evac/internal/memory"
)

func TestWritesDuringSlowLoadDoNotForcePostcopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		simulation := startSimulation(t, 1, simulatedLinkRate, Options{DisableReclaiming: true}, calmGuest)
		delegated := memory.NewBitmap(uint32(calmGuest.pageCount))
		delegated.Add(0)
		attempt := simulation.startAttempt(2, SenderOptions{DelegatedPages: delegated})
		time.AfterFunc(20*time.Second, func() { attempt.sender.ResolveDelegated([]uint32{0}, false) })
		requireSuccess(t, attempt.sender.Precopy(simulation.ctx))
		if remainingCount := attempt.sender.precopy.remainingCount; remainingCount > 2*computePausePages(simulatedLinkRate) {
			t.Errorf("pre-copy ended with %d pages left", remainingCount)
		}
		attempt.cutOver()
		attempt.waitUntilComplete()
		simulation.guest.verifyMemory()
	})
}
