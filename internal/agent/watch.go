package agent

import (
	"context"
	"errors"
	"fmt"

	"evac/internal/agent/datadir"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/membership"
)

const identityCheckInterval = workqueue.TickInterval

// watchIdentity returns the reason why this process must give up its host ID or name, or nil when ctx
// ends. Either another directory has appeared at the path of its own, or an older process that
// Gossip.ClaimIdentity could not reach has the same ID or name.
func watchIdentity(ctx context.Context, directory *datadir.Directory, gossip *membership.Gossip) error {
	for workqueue.Sleep(ctx, workqueue.AlignDelay(identityCheckInterval)) == nil {
		if err := gossip.FindDuplicate(ctx); err != nil {
			return classifyDuplicate(err)
		}
		if err := directory.CheckMounts(); err != nil {
			return fmt.Errorf("%w; the next start uses what is there now", err)
		}
	}
	return nil
}

// classifyDuplicate adds the class ErrInvalidSetup to an error about a duplicate ID or name.
func classifyDuplicate(err error) error {
	if errors.Is(err, membership.ErrDuplicateID) || errors.Is(err, membership.ErrDuplicateName) {
		return fmt.Errorf("%w: %w", ErrInvalidSetup, err)
	}
	return err
}
