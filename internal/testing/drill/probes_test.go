package drill

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/workqueue"
	"evac/internal/testing/drill/load"
)

// slowProbeDriver answers each VM's probe after the duration that its name spells.
type slowProbeDriver struct{ load.Driver }

func (slowProbeDriver) StartProbes(context.Context, ...string) error { return nil }
func (slowProbeDriver) StopProbes(...string)                         {}

func (slowProbeDriver) WaitForProbeReply(ctx context.Context, name string) error {
	delay, _ := time.ParseDuration(name)
	return workqueue.Sleep(ctx, delay)
}

func TestCutoverIsExemptOnlyWhileItsProbeHasReplies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := &node{status: &evacv1.GetHostResponse{Host: &evacv1.Host{Migrations: []*evacv1.Migration{{Vm: "1s"}, {Vm: "9s"}}}}}
		r := &runner{generator: slowProbeDriver{}, vms: map[string]*vmState{}, nodes: []*node{host}}
		requireExemptions := func(expectedVMs ...string) {
			t.Helper()
			r.updateProbes(t.Context())
			time.Sleep(5 * time.Second)
			r.mu.Lock()
			defer r.mu.Unlock()
			if request := r.buildProbeRequestLocked(host); !request.Armed || !slices.Equal(request.ExemptVms, expectedVMs) {
				t.Errorf("the request is %v, expected an armed failpoint that exempts %v", request, expectedVMs)
			}
		}
		requireExemptions("1s")
		requireExemptions("1s", "9s")
		r.holdCutovers(t.Context())
		requireExemptions()
	})
}
