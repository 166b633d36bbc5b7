package provision

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/placement"
)

const (
	// availabilityProbeTimeout only spares a group that answers the longer check of ForceRecover.
	availabilityProbeTimeout = time.Second
	// maxRecoveryFanout bounds the number of VMs that are recovered at once times the number of agents,
	// all of which each recovery calls.
	maxRecoveryFanout   = 50_000
	rebuildPollInterval = 100 * time.Millisecond
	// silentMemberTimeout exceeds the time that gossip needs to report a crash.
	silentMemberTimeout      = 30 * time.Second
	silentMemberPollInterval = time.Second
)

var errMissedRecovery = errors.New("its running hosts have missed an earlier recovery; start a host that took part in it, " +
	"or discard every change since then with evac catalog recover and evac vm recover")

// Recovery is the result of RecoverAll.
type Recovery struct {
	Groups []ids.GroupID
	// VMs holds the names of the recovered VMs.
	VMs []string
	// Failures has an error for the catalog and for each VM that still needs an operator.
	Failures []error
}

// RecoverAll recovers the catalog and, at the same time, every VM that needs it.
func (p *Provisioner) RecoverAll(ctx context.Context) (result Recovery) {
	var mu sync.Mutex
	addResult := func(groups []ids.GroupID, err error, vms ...string) {
		mu.Lock()
		defer mu.Unlock()
		if result.Groups = append(result.Groups, groups...); err != nil {
			result.Failures = append(result.Failures, err)
		} else {
			result.VMs = append(result.VMs, vms...)
		}
	}
	var recoveries errgroup.Group
	recoveries.SetLimit(maxRecoveryFanout / max(len(membership.ListAgents(p.Placer.Members)), 1))
	recoveries.Go(func() error {
		groups, recreatedCount, err := p.recoverCatalog(ctx, false)
		if addResult(groups, err); recreatedCount > 0 {
			addResult(nil, fmt.Errorf("%d catalog shards had no replica left, so a VM that has lost all of its own hosts too is neither recovered nor listed; "+
				"compare evac vm list with the VMs that you expect, and start their hosts or name them to evac cluster restore", recreatedCount))
		}
		return nil
	})
	for _, summary := range p.Catalog.DiscoverVMs(ctx).VMs {
		recoveries.Go(func() error {
			groups, err := p.recoverVMIfNeeded(ctx, summary)
			if name := summary.Record.Spec.Name; err == nil {
				addResult(groups, nil, name)
			} else if !errors.Is(err, errNoRecoveryNeeded) && !errors.Is(err, multiraft.ErrGroupNotFound) {
				addResult(groups, fmt.Errorf("VM %s: %w", name, err))
			}
			return nil
		})
	}
	_ = recoveries.Wait() // The errors are in result.
	sortGroups(result.Groups)
	slices.Sort(result.VMs)
	return result
}

// RecoverCatalog starts a new generation of each catalog shard that has no majority, and returns those
// shards once their leaders have rebuilt them from the VM groups.
func (p *Provisioner) RecoverCatalog(ctx context.Context) ([]ids.GroupID, error) {
	recovered, _, err := p.recoverCatalog(ctx, true)
	return recovered, err
}

// recoverCatalog also counts the recovered shards that had no replica.
func (p *Provisioner) recoverCatalog(ctx context.Context, replacesMissedRecovery bool) ([]ids.GroupID, int32, error) {
	var recreatedCount atomic.Int32
	recovered, err := p.recoverGroups(ctx, catalog.ListGroups(), replacesMissedRecovery, func(group ids.GroupID, agents []ids.HostID) error {
		err := p.Groups.ForceRecover(ctx, group, agents)
		if errors.Is(err, multiraft.ErrGroupUnknown) {
			if err = p.Groups.RecreateGroup(ctx, group, agents, p.chooseInitialVoters(ctx, group), nil); err == nil {
				recreatedCount.Add(1)
			}
		}
		return err
	})
	if err == nil {
		err = p.waitUntilCatalogRebuilt(ctx)
	}
	if err != nil {
		err = fmt.Errorf("recover the catalog: %w", err)
	}
	return recovered, recreatedCount.Load(), err
}

// chooseInitialVoters falls back on this host if every other is cordoned. The reconciler adds the rest.
func (p *Provisioner) chooseInitialVoters(ctx context.Context, group ids.GroupID) []ids.HostID {
	if voters := p.Placer.ChooseVoters(ctx, placement.VoterRequest{Key: group.Key, Count: placement.DiskReplicaCount}); len(voters) > 0 {
		return voters
	}
	return []ids.HostID{p.Placer.Transport.GetHost()}
}

func (p *Provisioner) waitUntilCatalogRebuilt(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 2*catalog.RebuildTimeout)
	defer cancel()
	var waits errgroup.Group
	for shard := range catalog.Shard(catalog.ShardCount) {
		waits.Go(func() error {
			for {
				_, err := p.Catalog.ListShardEntries(ctx, shard)
				if !errors.Is(err, catalog.ErrRebuilding) || workqueue.Sleep(ctx, rebuildPollInterval) != nil {
					return err
				}
			}
		})
	}
	return waits.Wait()
}

// recoverGroups calls startGeneration, in parallel, for those of groups that do not answer. A group that answers in a
// superseded generation is one of them if replacesMissedRecovery is set, and otherwise causes errMissedRecovery.
func (p *Provisioner) recoverGroups(ctx context.Context, groups []ids.GroupID, replacesMissedRecovery bool,
	startGeneration func(group ids.GroupID, agents []ids.HostID) error,
) (recovered []ids.GroupID, err error) {
	var mu sync.Mutex
	var recoveries sync.WaitGroup
	for _, group := range groups {
		recoveries.Go(func() {
			groupErr := p.validateRecoveryNeed(ctx, group, replacesMissedRecovery)
			if groupErr == nil {
				groupErr = p.retryWhileMemberIsSilent(ctx, func(agents []ids.HostID) error { return startGeneration(group, agents) })
			}
			mu.Lock()
			defer mu.Unlock()
			if groupErr == nil {
				recovered = append(recovered, group)
			} else if !errors.Is(groupErr, multiraft.ErrHasQuorum) && !errors.Is(groupErr, multiraft.ErrGroupExists) {
				err = cmp.Or(err, groupErr)
			}
		})
	}
	recoveries.Wait()
	sortGroups(recovered)
	return recovered, err
}

// validateRecoveryNeed returns multiraft.ErrHasQuorum or errMissedRecovery for a group that recoverGroups must not change.
func (p *Provisioner) validateRecoveryNeed(ctx context.Context, group ids.GroupID, replacesMissedRecovery bool) error {
	isAvailable := func(timeout time.Duration) bool {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		_, err := p.Groups.GetGroupInfo(ctx, group)
		return err == nil
	}
	hasAnswered := isAvailable(availabilityProbeTimeout)
	switch isSuperseded := p.Groups.FetchArchivedGeneration(ctx, group) > p.Groups.GetNewestGeneration(group); {
	case !isSuperseded && hasAnswered:
		return multiraft.ErrHasQuorum
	case isSuperseded && !replacesMissedRecovery && (hasAnswered || isAvailable(multiraft.QuorumCheckTimeout)):
		return errMissedRecovery
	}
	return nil
}

// retryWhileMemberIsSilent waits until each member has answered or gossip has reported it as dead. One that
// other agents still reach may have a majority, or the only copy of a commit.
func (p *Provisioner) retryWhileMemberIsSilent(ctx context.Context, startGeneration func(agents []ids.HostID) error) error {
	for start := time.Now(); ; {
		err := startGeneration(membership.ListAgents(p.Placer.Members))
		if !errors.Is(err, multiraft.ErrMemberSilent) {
			return err
		}
		if time.Since(start) >= silentMemberTimeout || workqueue.Sleep(ctx, silentMemberPollInterval) != nil {
			return fmt.Errorf("%w; send the request to another agent, or stop that host", err)
		}
	}
}

func sortGroups(groups []ids.GroupID) {
	slices.SortFunc(groups, func(a, b ids.GroupID) int { return cmp.Compare(a.String(), b.String()) })
}
