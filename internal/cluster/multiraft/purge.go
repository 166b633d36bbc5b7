package multiraft

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"evac/internal/base/ids"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// purgeMethod takes the group and the newest generation that the caller knows.
var purgeMethod = transport.Method[fence, struct{}]{Name: "multiraft.purge", Class: linksched.ClassControl}

// PurgeGroup is DestroyGroup without consensus, for a group that may lack a majority or may never
// have had one. The caller must have recorded elsewhere that the group is never needed again.
//
// It leaves a tombstone on this host and on each of hosts that answers before ctx ends. A purged
// replica notifies its members, and any other deletes itself on its first contact with a tombstone.
// It fails only if no host answers, so the whole group may survive a successful call.
func (n *Node) PurgeGroup(ctx context.Context, group ids.GroupID, hosts []ids.HostID) error {
	request := fence{group, n.fences.getGeneration(group)}
	if err := n.fences.validateMutation(group); err != nil {
		return fmt.Errorf("purge group %s: %w", group, err)
	}
	hosts = appendMissing([]ids.HostID{n.host}, hosts...)
	errs := make([]error, len(hosts))
	var calls sync.WaitGroup
	for index, host := range hosts {
		calls.Go(func() { _, errs[index] = purgeMethod.Call(ctx, n.config.Transport, host, request) })
	}
	calls.Wait()
	for _, err := range errs {
		if err == nil {
			return nil
		}
	}
	return fmt.Errorf("purge group %s: %w", group, errors.Join(errs...))
}

func (n *Node) servePurge(ctx context.Context, _ ids.HostID, request fence) (struct{}, error) {
	group := request.Group
	if group.Kind == ids.KindCatalog || n.config.Machines[group.Kind] == nil {
		return struct{}{}, fmt.Errorf("group %s cannot be purged: %w", group, ErrInvalidRequest)
	}
	n.AddHints(group, []ids.HostID{n.host}) // Local requests then find the tombstone.
	result, err := callOnLoop(ctx, n, func(respond func(error)) {
		n.addFence(request)
		if known := n.fences.getGeneration(group); request.Generation != known {
			respond(fmt.Errorf("the purge names generation %d, expected %d: %w", request.Generation, known, ErrFenced))
			return
		}
		if r := n.replicas[group]; r != nil {
			r.runGuarded(r.processReady)
		}
		if r := n.replicas[group]; r != nil {
			n.announceRemoval(group, r.storage.Config.listAllHosts())
			r.runGuarded(r.removeDestroyed)
		} else if removed := n.tombstones[group]; !removed.Destroyed {
			removed.Destroyed, removed.MinReplicaID = true, max(removed.MinReplicaID, request.Generation.getFirstIndex())
			n.setTombstone(group, removed)
		}
		n.runAfterWrite(func() { respond(nil) })
	})
	return struct{}{}, errors.Join(err, result)
}
