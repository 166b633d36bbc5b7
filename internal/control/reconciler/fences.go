package reconciler

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/membership"
)

const (
	// Gossip lists a crashed host for many seconds, so a fetch asks another host after each fenceHedgeDelay.
	fenceHedgeDelay     = 100 * time.Millisecond
	maxFenceSourceCount = 4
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
		source, err := r.fetchFencesFromAny(ctx, sources)
		if err != nil {
			return err
		}
		merged[source.FenceDigest] = true
		r.fenceQueue.Add(struct{}{})
	}
	// The recovery of many groups changes every digest many times.
	return workqueue.Sleep(ctx, fleetChangeDelay)
}

// fetchFencesFromAny returns one of sources whose fences it has merged.
func (r *Reconciler) fetchFencesFromAny(ctx context.Context, sources []membership.Member) (membership.Member, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	order, errs := rand.Perm(len(sources)), make([]error, min(len(sources), maxFenceSourceCount))
	var fetches sync.WaitGroup
	for index := range errs {
		fetches.Go(func() {
			if errs[index] = workqueue.Sleep(ctx, time.Duration(index)*fenceHedgeDelay); errs[index] != nil {
				return
			}
			if errs[index] = r.Groups.FetchFences(ctx, sources[order[index]].ID); errs[index] == nil {
				cancel()
			}
		})
	}
	fetches.Wait()
	if index := slices.Index(errs, nil); index >= 0 {
		return sources[order[index]], nil
	}
	return membership.Member{}, errors.Join(errs...)
}
