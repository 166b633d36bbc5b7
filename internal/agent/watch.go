package agent

import (
	"context"
	"errors"
	"fmt"

	"evac/internal/agent/datadir"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/membership"
	"evac/internal/network/transport"
)

const identityCheckInterval = workqueue.TickInterval

// watchIdentity returns the reason why this process must give up its host ID or name, or nil when ctx
// ends. Either another directory has appeared at the path of its own, or an older process that
// Gossip.ClaimIdentity could not reach has the same ID or name.
func watchIdentity(ctx context.Context, directory *datadir.Directory, gossip *membership.Gossip, t *transport.Transport) error {
	for workqueue.Sleep(ctx, workqueue.AlignDelay(identityCheckInterval)) == nil {
		if err := gossip.FindDuplicate(ctx); err != nil {
			return reportDuplicate(ctx, gossip, t, err)
		}
		if err := directory.CheckMounts(); err != nil {
			return fmt.Errorf("%w; the next start uses what is there now", err)
		}
	}
	return nil
}

// reportDuplicate tells the cluster of an error about a duplicate ID or name, and adds the class ErrInvalidSetup to it.
func reportDuplicate(ctx context.Context, gossip *membership.Gossip, t *transport.Transport, err error) error {
	if errors.Is(err, membership.ErrDuplicateID) || errors.Is(err, membership.ErrDuplicateName) {
		gossip.ReportDuplicate(ctx, t, err)
		return fmt.Errorf("%w: %w", ErrInvalidSetup, err)
	}
	return err
}
