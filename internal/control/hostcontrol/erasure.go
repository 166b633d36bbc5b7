package hostcontrol

import (
	"context"
	"errors"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
)

// erasureTimeout bounds the time for which a stalled volume delays a release. The erasure continues afterwards.
const erasureTimeout = 3 * time.Second

// eraseData removes the stored identity, and what the Raft store retains of the groups that have left.
func (c *Controller) eraseData(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, erasureTimeout)
	defer cancel()
	storeResult := make(chan error, 1)
	go func() { storeResult <- c.Groups.EraseRemovedData(ctx) }()
	if err := errors.Join(c.WaitForKeys(ctx), <-storeResult); err != nil && c.ctx.Err() == nil {
		c.Logger.Error("the data directory of this released host may still have its identity, or user data of VMs", "error", err)
	}
}

// eraseAfterRelease repeats the erasure when the groups that a released host has followed as a last resort have left it.
func (c *Controller) eraseAfterRelease() {
	changes := workqueue.NewSignal()
	for _, kind := range []ids.GroupKind{ids.KindVM, ids.KindDisk, ids.KindAddress, ids.KindCatalog} {
		defer c.Groups.OnChange(kind, func(ids.GroupID) {
			if c.isReleaseReported.Load() {
				changes.Notify()
			}
		})()
	}
	for changes.Wait(c.ctx, 0) {
		if len(c.Groups.ListLocalGroups()) == 0 {
			c.eraseData(c.ctx)
		}
	}
}
