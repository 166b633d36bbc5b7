package standby

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/placement"
)

const (
	// sampleSize is how many hosts are compared for one copy.
	sampleSize = 10
	// offerTimeout bounds the wait for a sample, which a crashed host delays.
	offerTimeout = 500 * time.Millisecond
	// The weights of held bytes that a notice would bring to the holder together with the new
	// copy: probably for a wave in the owner's zone, and certainly for the same owner.
	zoneWeight   = 2
	callerWeight = 8
	// shortageWeight applies to the memory that the holder would lack to be the VM's target.
	shortageWeight = 16
	// fileWeight applies to a copy for which the holder has no idle memory.
	fileWeight = 4
	// displacementWeight applies to a saved state for which other copies must yield.
	displacementWeight = 1 << 10
	// waveDivisor is the ratio of a zone's hosts to those that one wave is expected to revoke.
	waveDivisor = 3
)

type candidate struct {
	host          ids.HostID
	score         float64
	isUnableToRun bool
}

func (m *Manager) getZone(host ids.HostID) string {
	member, _ := m.config.Members.GetMember(host)
	return member.Zone
}

// getHomeZone returns "" for a guest without one.
func (m *Manager) getHomeZone(demand placement.Demand) string {
	if m.config.GetAddressPools == nil {
		return ""
	}
	return m.config.GetAddressPools().GetHomeZone(demand.Address)
}

func (m *Manager) isInLocalZone(host ids.HostID) bool {
	return m.getZone(host) == m.getZone(m.config.Transport.GetHost())
}

// isHolderAvailable reports whether gossip shows that host can still serve its copies.
func (m *Manager) isHolderAvailable(host ids.HostID) bool {
	member, ok := m.config.Members.GetMember(host)
	return ok && member.Alive
}

func (m *Manager) isHolderLeaving(host ids.HostID) bool {
	return hoststate.GetGossipedState(m.config.Members, host).IsLeaving()
}

// computeScore returns a weighted transfer time in seconds; the lowest is the best holder. It
// evens out the bytes that holders receive, in the first fill and at a notice.
func computeScore(reply offer, sizeBytes, linkBytesPerSecond int64) float64 {
	arrivingBytes := sizeBytes + reply.CallerBytes + (reply.ZoneBytes-reply.CallerBytes)/waveDivisor
	shortageBytes := max(0, arrivingBytes-reply.FreeMemoryBytes)
	weightedBytes := sizeBytes + reply.HeldBytes + zoneWeight*reply.ZoneBytes + callerWeight*reply.CallerBytes + shortageWeight*shortageBytes
	if reply.DisplacesCopies {
		weightedBytes += displacementWeight * sizeBytes
	}
	if !reply.CanBeResident {
		weightedBytes += fileWeight * sizeBytes
	}
	return float64(weightedBytes) / float64(max(linkBytesPerSecond, 1))
}

// holderConstraints restrict the choice of a holder.
type holderConstraints struct {
	// isInZone prefers this host's zone to the others. A host that is not preferred is used only if
	// acceptsAnyZone is set and no sampled host that is preferred accepts.
	isInZone, acceptsAnyZone bool
	excluded                 []ids.HostID
	// A host that could not run the guest of demand is used only if acceptsAnyZone is set and no other accepts.
	demand placement.Demand
}

// createCopy creates an empty copy.
func (m *Manager) createCopy(ctx context.Context, request copyRequest, constraints holderConstraints) (location, error) {
	select {
	case m.choiceSlot <- struct{}{}:
		defer func() { <-m.choiceSlot }()
	case <-ctx.Done():
		return location{}, context.Cause(ctx)
	}
	var preferred, others []membership.Member
	for _, member := range m.config.Members.ListMembers() {
		switch state := hoststate.FromGossip(member); {
		case !state.CanHoldReplica() || member.ID == m.config.Transport.GetHost() || slices.Contains(constraints.excluded, member.ID):
		case m.isInLocalZone(member.ID) == constraints.isInZone && !state.IsAvoided() && !m.config.Waves.IsEndangered(member.ID):
			preferred = append(preferred, member)
		case constraints.acceptsAnyZone:
			others = append(others, member)
		}
	}
	var errs []error
	// A copy in the home zone makes the guest's return cheap.
	homeZone := m.getHomeZone(constraints.demand)
	atHome := slices.DeleteFunc(slices.Clone(preferred), func(member membership.Member) bool {
		return constraints.isInZone || homeZone == "" || member.Zone != homeZone
	})
	samples := [...][]membership.Member{atHome, preferred, others, nil}
	const fallbackIndex = len(samples) - 1
	for index := range samples {
		for _, best := range m.rankSample(ctx, request, constraints.demand, samples[index]) {
			if best.isUnableToRun && index != fallbackIndex {
				if member, _ := m.config.Members.GetMember(best.host); constraints.acceptsAnyZone {
					samples[fallbackIndex] = append(samples[fallbackIndex], member)
				}
				continue
			}
			request.ID = ids.New[copyID]()
			createCtx, cancel := context.WithTimeout(ctx, requestTimeout)
			_, err := createMethod.Call(createCtx, m.config.Transport, best.host, request)
			cancel()
			if err == nil {
				return location{Holder: best.host, ID: request.ID}, nil
			}
			errs = append(errs, err)
		}
	}
	return location{}, errors.Join(append(errs, fmt.Errorf("no sampled host of %d accepts a standby copy of %d bytes", len(preferred)+len(others), request.getSizeBytes()))...)
}

// rankSample returns those of a random sample of members that would accept request, best first.
func (m *Manager) rankSample(ctx context.Context, request copyRequest, demand placement.Demand, members []membership.Member) []candidate {
	ctx, cancel := context.WithTimeout(ctx, offerTimeout)
	defer cancel()
	placement.ShuffleHosts(members, m.config.Members.ListMembers(), request.VM)
	candidates := make([]candidate, min(len(members), sampleSize))
	var requests sync.WaitGroup
	for index, member := range members[:len(candidates)] {
		requests.Go(func() {
			if reply, err := offerMethod.Call(ctx, m.config.Transport, member.ID, request); err == nil {
				candidates[index] = candidate{host: member.ID, score: computeScore(reply, request.getSizeBytes(), member.LinkBytesPerSecond)}
				candidates[index].isUnableToRun = placement.IsUnableToRun(ctx, m.config.Transport, member.ID, demand)
			}
		})
	}
	requests.Wait()
	candidates = slices.DeleteFunc(candidates, func(listed candidate) bool { return listed.host == 0 })
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.score, b.score) })
	return candidates
}
