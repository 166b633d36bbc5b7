package reconciler

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/liveness"
)

// hostWatchDuration lets a new watch of a silent host reach its failure timeout.
const hostWatchDuration = liveness.FailureTimeout + time.Second

var errHostStillAnswers = errors.New("a host that gossip does not list still answers")

func (r *Reconciler) getHostState(host ids.HostID) hoststate.State {
	return hoststate.View{Members: r.Placer.Members, Liveness: r.Liveness}.GetState(host)
}

// reconcileHosts compares the nodes that a shard has recorded with gossip, if this host leads the shard.
func (r *Reconciler) reconcileHosts(ctx context.Context, shard catalog.Shard) error {
	if info, _ := r.Groups.GetLocalInfo(shard.GetGroup()); !info.IsLeader {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, hostWatchDuration+stepTimeout)
	defer cancel()
	recorded := r.Catalog.ListLocalHosts(shard)
	var changes errgroup.Group
	for _, member := range r.Placer.Members.ListMembers() {
		if catalog.GetShard(member.Name) == shard && !slices.Contains(recorded, member.ID) {
			changes.Go(func() error { return r.Catalog.AddHost(ctx, member) })
		}
	}
	for _, host := range recorded {
		if member, _ := r.Placer.Members.GetMember(host); !member.Alive {
			changes.Go(func() error { return r.removeFailedHost(ctx, shard, host) })
		}
	}
	// Every commit in the shard triggers this step.
	return errors.Join(changes.Wait(), workqueue.Sleep(ctx, fleetChangeDelay))
}

// removeFailedHost does not rely on gossip alone, whose view is incomplete on a host that has just started.
func (r *Reconciler) removeFailedHost(ctx context.Context, shard catalog.Shard, host ids.HostID) error {
	defer r.Liveness.Watch(host)()
	if err := workqueue.Sleep(ctx, hostWatchDuration); err != nil {
		return err
	}
	if member, _ := r.Placer.Members.GetMember(host); member.Alive || !r.Liveness.GetStatus(host).Failed {
		return errHostStillAnswers
	}
	return r.Catalog.RemoveHost(ctx, shard, host)
}
