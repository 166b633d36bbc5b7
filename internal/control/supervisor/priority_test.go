package supervisor

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func (g *fakeGuest) SetExpedited(isExpedited bool) error {
	return g.runHook(g.ctx, fmt.Sprint("SetExpedited ", isExpedited))
}

func TestGuestIsExpeditedFromItsTransferUntilItHasWarmedUp(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		var expedited sync.Map
		for _, isExpedited := range []bool{false, true} {
			f.setHook(fmt.Sprint("SetExpedited ", isExpedited), func(_ context.Context, g *fakeGuest) error {
				expedited.Store(g, isExpedited)
				return nil
			})
		}
		checkExpeditedCount := func(stage string, expected int) {
			actual := 0
			for g, isExpedited := range expedited.Range {
				if isExpedited == true && g.(*fakeGuest).Err() == nil {
					actual++
				}
			}
			if actual != expected {
				t.Errorf("%d guests are expedited %s, expected %d", actual, stage, expected)
			}
		}
		f.setHook("Pause", func(context.Context, *fakeGuest) error {
			checkExpeditedCount("at the pause", 2)
			return nil
		})
		f.syncOwner()
		synctest.Wait()
		checkExpeditedCount("before the migration", 0)
		f.requireNoError(f.migrateVM())
		time.Sleep(warmUpPeriod / 2)
		checkExpeditedCount("during the warm-up", 1)
		time.Sleep(warmUpPeriod)
		checkExpeditedCount("after the warm-up", 0)
	})
}
