package reconciler

import (
	"context"
	"math/rand/v2"

	"evac/internal/base/workqueue"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/membership"
)

// exchangeFences gossips the digest of the local recovery fences, and fetches those of one host whose
// digest is new. A host that returns thus learns of a recovery even if nobody sends it a request.
func (r *Reconciler) exchangeFences(ctx context.Context, _ struct{}) error {
	digest, local := r.Groups.GetFenceDigest(), r.Transport.GetHost()
	if member, _ := r.Placer.Members.GetMember(local); member.FenceDigest != digest {
		r.Placer.Members.UpdateLocal(func(member *membership.Member) { member.FenceDigest = digest })
	}
	for _, group := range catalog.ListGroups() {
		membership.RaiseCatalogGeneration(r.Placer.Members, local, uint32(r.Groups.GetNewestGeneration(group)))
	}
	var sources []membership.Member
	merged := map[uint64]bool{0: true, digest: true}
	for _, member := range r.Placer.Members.ListMembers() {
		if r.mergedFenceDigests[member.FenceDigest] {
			merged[member.FenceDigest] = true
		} else if !merged[member.FenceDigest] && member.ID != local {
			sources = append(sources, member)
		}
	}
	if r.mergedFenceDigests = merged; len(sources) > 0 {
		source := sources[rand.N(len(sources))]
		if err := r.Groups.FetchFences(ctx, source.ID); err != nil {
			return err
		}
		merged[source.FenceDigest] = true
		r.fenceQueue.Add(struct{}{})
	}
	// The recovery of many groups changes every digest many times.
	return workqueue.Sleep(ctx, fleetChangeDelay)
}
