package recovery

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/placement"
)

const rebuildPollInterval = 100 * time.Millisecond

// catalogResult is the outcome of recoverCatalog.
type catalogResult struct {
	// rebuilt has the shards that got a new generation, or would get one in a dry run.
	rebuilt []ids.GroupID
	// recreatedCount counts those of them that had no replica left.
	recreatedCount int
	hasFailed      bool
}

// planShards returns the shards to rebuild. One whose majority has missed a recovery is among them if replacesMissedRecovery
// is set, and otherwise causes errMissedRecovery.
func planShards(states []groupState, replacesMissedRecovery bool) (groups []ids.GroupID, err error) {
	for shard, state := range states {
		if state.hasMajority && state.isSuperseded && !replacesMissedRecovery {
			err = errMissedRecovery
		} else if state.needsRebuild() {
			groups = append(groups, catalog.Shard(shard).GetGroup()) //nolint:gosec // An index is not negative.
		}
	}
	return groups, err
}

func (r *run) recoverCatalog(ctx context.Context, replacesMissedRecovery bool) (result catalogResult) {
	groups, err := planShards(r.probeGroups(ctx, catalog.ListGroups()), replacesMissedRecovery)
	var voters []ids.HostID
	viewCtx, cancel := context.WithTimeout(ctx, viewTimeout)
	defer cancel()
	for _, group := range groups {
		voters = append(voters, r.Catalog.ViewShard(viewCtx, catalog.ViewRequest{Shard: catalog.Shard(group.Key)}).Voters...)
	}
	if result.rebuilt = groups; !r.request.IsDryRun {
		var recreatedCount atomic.Int32
		var rebuildErr error
		result.rebuilt, rebuildErr = r.rebuildGroups(ctx, groups, func(group ids.GroupID, agents []ids.HostID) error {
			err := r.Groups.ForceRecover(ctx, group, agents)
			if errors.Is(err, multiraft.ErrGroupUnknown) {
				if err = r.Groups.RecreateGroup(ctx, group, agents, r.chooseShardVoters(ctx, group), nil); err == nil {
					recreatedCount.Add(1)
				}
			}
			return err
		})
		if result.recreatedCount, err = int(recreatedCount.Load()), errors.Join(err, rebuildErr); err == nil {
			err = r.waitUntilCatalogRebuilt(ctx)
		}
	}
	if result.hasFailed = err != nil; err != nil {
		r.addFailure("recover the catalog: %w", err)
	}
	r.addRebuiltGroups(result.rebuilt, voters)
	return result
}

// chooseShardVoters falls back on this host if every other is cordoned. The reconciler adds the rest.
func (r *run) chooseShardVoters(ctx context.Context, group ids.GroupID) []ids.HostID {
	if voters := r.Placer.ChooseVoters(ctx, placement.VoterRequest{Key: group.Key, Count: maxInitialVoterCount}); len(voters) > 0 {
		return voters
	}
	return []ids.HostID{r.Placer.Transport.GetHost()}
}

func (r *run) waitUntilCatalogRebuilt(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 2*catalog.RebuildTimeout)
	defer cancel()
	var waits errgroup.Group
	for shard := range catalog.Shard(catalog.ShardCount) {
		waits.Go(func() error {
			for {
				_, err := r.Catalog.ListShardEntries(ctx, shard)
				if !errors.Is(err, catalog.ErrRebuilding) || workqueue.Sleep(ctx, rebuildPollInterval) != nil {
					return err
				}
			}
		})
	}
	return waits.Wait()
}
