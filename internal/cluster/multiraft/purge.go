package multiraft

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"evac/internal/base/ids"
	"evac/internal/format/wire"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

var purgeMethod = transport.Method[ids.GroupID, struct{}]{Name: "multiraft.purge", Class: linksched.ClassControl}

// PurgeGroup is DestroyGroup without consensus, for a group that may lack a majority or may never
// have had one. The caller must have recorded elsewhere that the group is never needed again.
//
// It leaves a tombstone on this host and on each of hosts that answers before ctx ends. A purged
// replica notifies its members, and any other deletes itself on its first contact with a tombstone.
// It fails only if no host answers, so the whole group may survive a successful call.
func (n *Node) PurgeGroup(ctx context.Context, group ids.GroupID, hosts []ids.HostID) error {
	hosts = appendMissing([]ids.HostID{n.host}, hosts...)
	errs := make([]error, len(hosts))
	var calls sync.WaitGroup
	for index, host := range hosts {
		calls.Go(func() { _, errs[index] = purgeMethod.Call(ctx, n.config.Transport, host, group) })
	}
	calls.Wait()
	for _, err := range errs {
		if err == nil {
			return nil
		}
	}
	return fmt.Errorf("purge group %s: %w", group, errors.Join(errs...))
}

func (n *Node) servePurge(ctx context.Context, _ ids.HostID, group ids.GroupID) (struct{}, error) {
	if group.Kind == ids.KindCatalog || n.config.Machines[group.Kind] == nil {
		return struct{}{}, fmt.Errorf("group %s cannot be purged: %w", group, ErrInvalidRequest)
	}
	n.AddHints(group, []ids.HostID{n.host}) // Local requests then find the tombstone.
	return callOnLoop(ctx, n, func(respond func(struct{})) {
		if r := n.replicas[group]; r != nil {
			r.runGuarded(r.processReady)
		}
		if r := n.replicas[group]; r != nil {
			n.announceRemoval(group, r.storage.Config.listAllHosts())
			r.removeReplica(r.storage.Config, true)
		} else if removed := n.tombstones[group]; !removed.Destroyed {
			removed.Destroyed = true
			n.tombstones[group] = removed
			n.pending.setValue(encodeGroupKey(prefixTombstone, group), wire.Encode(removed))
		}
		n.runAfterWrite(func() { respond(struct{}{}) })
	})
}
