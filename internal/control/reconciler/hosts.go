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

// addJoinedHosts records the nodes that gossip lists and shard lacks.
func (r *Reconciler) addJoinedHosts(ctx context.Context, shard catalog.Shard) error {
	return r.changeHosts(ctx, shard, func(ctx context.Context, recorded []ids.HostID, changes *errgroup.Group) {
		for _, member := range r.Placer.Members.ListMembers() {
			if catalog.GetShard(member.Name) == shard && !slices.Contains(recorded, member.ID) {
				changes.Go(func() error { return r.Catalog.AddHost(ctx, member) })
			}
		}
	})
}

// removeFailedHosts removes the nodes that shard has recorded and gossip lacks. It takes hostWatchDuration, so it has a queue of its own.
func (r *Reconciler) removeFailedHosts(ctx context.Context, shard catalog.Shard) error {
	return r.changeHosts(ctx, shard, func(ctx context.Context, recorded []ids.HostID, changes *errgroup.Group) {
		for _, host := range recorded {
			if member, _ := r.Placer.Members.GetMember(host); !member.Alive {
				changes.Go(func() error { return r.removeFailedHost(ctx, shard, host) })
			}
		}
	})
}

// changeHosts passes the nodes that shard has recorded to startChanges and waits for the changes, if this host leads the shard.
func (r *Reconciler) changeHosts(ctx context.Context, shard catalog.Shard, startChanges func(context.Context, []ids.HostID, *errgroup.Group)) error {
	if info, _ := r.Groups.GetLocalInfo(shard.GetGroup()); !info.IsLeader {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, hostWatchDuration+stepTimeout)
	defer cancel()
	var changes errgroup.Group
	startChanges(ctx, r.Catalog.ListLocalHosts(shard), &changes)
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
