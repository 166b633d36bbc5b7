package reconciler

import (
	"context"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
)

// enqueueWitnesses makes a restarted host ask every agent once whether its data was rolled back.
// Otherwise a witness that shares no group with it would tell it at their next contact, which the
// failure of a third host often causes, and the groups of both hosts would lose two voters at once.
func (r *Reconciler) enqueueWitnesses() {
	if !r.Groups.HasRestarted() {
		return
	}
	members := r.Placer.Members.ListMembers()
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, member := range members {
		if member.Role == membership.RoleAgent && member.ID != r.Transport.GetHost() && !r.witnesses[member.ID] {
			r.witnesses[member.ID] = true
			r.witnessQueue.Add(member.ID)
		}
	}
}

// queryWitness gives up on a host that gossip has lost. If it returns, enqueueWitnesses adds it again.
func (r *Reconciler) queryWitness(ctx context.Context, host ids.HostID) error {
	if member, _ := r.Placer.Members.GetMember(host); member.Alive {
		return r.Groups.CheckRollback(ctx, host)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.witnesses, host)
	return nil
}
