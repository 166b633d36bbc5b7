package supervisor

import (
	"context"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/cluster/hoststate"
)

// noticePollInterval is the period at which an instance that loads a saved state looks for a notice.
const noticePollInterval = 200 * time.Millisecond

// validateHostStays precedes a resumption, which releases the saved state. On a host with a notice, the only copy
// of the memory could then end at the deadline. The reason has no cause, so it counts as no failure.
func (i *instance) validateHostStays() error {
	if (hoststate.View{Members: i.Members, Liveness: i.Liveness}).GetState(i.Local.Host).HasDeadline() {
		return &stopReason{message: "the host has received a notice before the resumption"}
	}
	return nil
}

// stopLoadOnNotice frees the VM for another host as soon as validateHostStays fails, until the result is called.
func (i *instance) stopLoadOnNotice() (endWatch func()) {
	ctx, cancel := context.WithCancel(i.ctx)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		for workqueue.SleepWhileActive(ctx, noticePollInterval) {
			if err := i.validateHostStays(); err != nil {
				i.stop(err)
				return
			}
		}
	}()
	return func() {
		cancel()
		<-ended
	}
}
