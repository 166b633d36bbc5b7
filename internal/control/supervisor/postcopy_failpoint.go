package supervisor

import (
	"context"
	"errors"
	"time"

	"evac/internal/base/failpoint"
	"evac/internal/base/workqueue"
	"evac/internal/memory/migration"
)

// failpointRemainderDivisor is the ratio of a guest's memory to what the post-copy failpoint leaves missing.
const failpointRemainderDivisor = 20

var errPostcopyFailpoint = errors.New("the post-copy failpoint is armed")

// runPrecopyUntilFailpoint leaves the last pages of a throttled guest to a post-copy while that failpoint
// is armed. Such a guest would otherwise never reach the point.
func (o *outgoingMigration) runPrecopyUntilFailpoint() error {
	ctx, cancel := context.WithCancelCause(o.handoffCtx)
	defer cancel(nil)
	o.operations.Go(func() {
		for workqueue.Sleep(ctx, 20*time.Millisecond) == nil {
			sender, ok := o.sender.(*migration.Sender)
			if !ok || !o.getState().IsThrottled || !o.Failpoints.IsArmed(failpoint.Postcopy, o.name, o.request.Target.Name) {
				continue
			}
			// The remainder can be sent between two polls, or before the pause.
			if sender.ForcePostcopy(); sender.GetProgress().RemainingBytes <= o.region.GetProfile().NonZeroBytes/failpointRemainderDivisor {
				cancel(errPostcopyFailpoint)
			}
		}
	})
	if err := o.sender.Precopy(ctx); !errors.Is(err, errPostcopyFailpoint) {
		return err
	}
	return nil
}
