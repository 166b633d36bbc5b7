package drill

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/testing/drill/load"
)

// delayedDriver makes each VM ready after the duration that its name spells.
type delayedDriver struct{ load.Driver }

func (delayedDriver) AddVM(ctx context.Context, vm load.VM) error {
	delay, err := time.ParseDuration(vm.Name)
	workqueue.SleepWhileActive(ctx, delay)
	return errors.Join(err, ctx.Err())
}

func TestStartLoadsTimesOutOnlyWithoutProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &runner{generator: delayedDriver{}, vms: map[string]*vmState{}}
		if err := r.startLoads(t.Context(), []load.VM{{Name: "50s"}, {Name: "100s"}, {Name: "150s"}}, time.Minute); err != nil {
			t.Errorf("one VM became ready every 50 s: got %v, expected no error", err)
		}
		err := r.startLoads(t.Context(), []load.VM{{Name: "50s"}, {Name: "111s"}}, time.Minute)
		if !errors.Is(err, errLoadStartStalled) || !strings.Contains(err.Error(), "1 of 2 VMs ready") {
			t.Errorf("no VM became ready for 61 s: got %v, expected errLoadStartStalled with 1 of 2 VMs ready", err)
		}
	})
}
