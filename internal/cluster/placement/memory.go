package placement

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/units"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/vmrecord"
)

const (
	// maxReservationPasses bounds how often the fleet is asked when concurrent requests take the
	// room that a pass saw.
	maxReservationPasses = 3
	// maxConditionalAttempts is how often a search gives way to concurrent ones. They all see the
	// same best host, so without that they would all take it.
	maxConditionalAttempts = 24
	// evacuationGracePeriod is how long a new VM waits for evacuees to obtain their reservations.
	evacuationGracePeriod = 2 * time.Second
	// noticeZonePenalty inflates the score of hosts in a zone with hosts under notice, because
	// revocations come in waves per zone.
	noticeZonePenalty     = 1.15
	lowerPriorityDiscount = 16
	// endangeredPenalty is no concession, because a VM with a short notice has no time to ask every host.
	endangeredPenalty = 16
)

// concessions is the set of preferences that a placement gives up. A lower value is better.
type concessions uint16

const (
	// concedeLastResort uses a host with an advisory cordon.
	concedeLastResort concessions = 1 << iota
	// concedeCPUs exceeds a host's CPU overcommit ratio, or uses a host whose guests leave too little CPU time.
	concedeCPUs
	// concedeAvoidedHost uses Demand.AvoidedHost.
	concedeAvoidedHost
	// concedeBusyLink uses a host whose downlink an urgent disk copy takes.
	concedeBusyLink
	// concedeZone uses a zone that leaves the anti-affinity group uneven.
	concedeZone
	concedeColocation
	// concedeLinkDeadline uses a host whose downlink stays busy beyond Demand.LinkDeadline.
	concedeLinkDeadline
	concedePreemption
	// concedeDegradedHost uses a host that may be unable to serve the VM.
	concedeDegradedHost
	// concedeFailedHost uses a host that has failed to start the VM, or whose driver is unusable.
	concedeFailedHost
)

// ReserveMemory reserves room for demand on a host other than the excluded ones, and returns it. It
// makes a concession only after every host has been asked. Only a displaced VM may share a host with
// its anti-affinity group or preempt reservations.
func (p *Placer) ReserveMemory(ctx context.Context, demand Demand, excluded ...ids.HostID) (vmrecord.Owner, error) {
	allowed := concedeLastResort | concedeBusyLink | concedeLinkDeadline | concedeAvoidedHost | concedeDegradedHost | concedeFailedHost | concedeZone | concedeCPUs
	if demand.Displaced {
		allowed |= concedeColocation | concedePreemption
	} else if err := p.waitForEvacuees(ctx); err != nil {
		return vmrecord.Owner{}, err
	}
	return p.searchHosts(ctx, demand, allowed, excluded)
}

// ReserveAlternative is ReserveMemory for a VM that has a reservation on current. It returns no host
// that is less preferred than current.
func (p *Placer) ReserveAlternative(ctx context.Context, demand Demand, current ids.HostID, excluded ...ids.HostID) (vmrecord.Owner, error) {
	var allowed concessions
	if hoststate.GetGossipedState(p.Members, current).IsAvoided() {
		allowed = concedeLastResort
	}
	if demand.Displaced { // An evacuation's speed outranks the overcommit ratio.
		allowed |= concedeCPUs
	}
	return p.searchHosts(ctx, demand, allowed, append(slices.Clip(excluded), current))
}

// ReserveRelocation is ReserveMemory for a VM that leaves a healthy host so that a displaced one fits. It gives up
// what that VM would, but takes no reservation away and risks no unhealthy host.
func (p *Placer) ReserveRelocation(ctx context.Context, demand Demand, excluded ...ids.HostID) (vmrecord.Owner, error) {
	return p.searchHosts(ctx, demand, concedeLastResort|concedeCPUs|concedeBusyLink|concedeZone|concedeColocation, excluded)
}

func (p *Placer) searchHosts(ctx context.Context, demand Demand, allowed concessions, excluded []ids.HostID) (vmrecord.Owner, error) {
	if zone := p.GetHomeZone(demand); zone != "" {
		if owner, isReserved := p.ReserveInZone(ctx, demand, zone, excluded...); isReserved {
			return owner, nil
		}
	}
	search := memorySearch{placer: p, demand: demand, startTime: time.Now(), noticeZones: p.getNoticeZones(), zones: p.ListPreferredZones(demand)}
	for pass := 1; pass <= maxReservationPasses; pass++ {
		search.asked, search.contended = nil, false
		hosts := p.listShuffledHosts(demand.VM, excluded)
		if demand.IsNew && pass == 1 {
			sortMemoryHosts(hosts, p.Members.ListMembers(), demand.VM)
		}
		hosts = search.orderByZone(hosts)
		var unavoidable concessions
		if !slices.ContainsFunc(hosts, func(host membership.Member) bool { return hoststate.FromGossip(host).IsPreferred() }) {
			unavoidable = allowed & concedeLastResort
		}
		if !slices.ContainsFunc(hosts, func(host membership.Member) bool { return !hoststate.FromGossip(host).IsDegraded() }) {
			unavoidable |= allowed & concedeDegradedHost
		}
		for _, sample := range splitSamples(hosts) {
			// The last pass waits for every answer.
			candidates := p.FetchLoads(ctx, sample, func(candidate Candidate) bool {
				return pass < maxReservationPasses && search.canHost(candidate, unavoidable)
			})
			search.asked = append(search.asked, candidates...)
			if owner, ok := search.reserveBest(ctx, candidates, unavoidable); ok {
				return owner, nil
			}
		}
		// A contended pass may have skipped slow hosts that need no concession.
		if search.contended && pass < maxReservationPasses {
			continue
		}
		if owner, ok := search.reserveBest(ctx, search.asked, allowed); ok {
			return owner, nil
		}
		if !search.contended {
			break
		}
	}
	if ctx.Err() != nil {
		return vmrecord.Owner{}, context.Cause(ctx)
	}
	if demand.AllowsRelocation && (search.requestRoom(ctx) || demand.PreemptsMigrations && search.requestPreemption(ctx)) {
		return vmrecord.Owner{}, ErrMakingRoom
	}
	if demand.AllowsRelocation && slices.ContainsFunc(search.asked, search.canMakeRoomLater) {
		return vmrecord.Owner{}, fmt.Errorf("%w; %w", search.explainRefusal(), ErrRelocationPossible)
	}
	return vmrecord.Owner{}, search.explainRefusal()
}

// ReserveMemoryOn creates or renews a reservation on host.
func (p *Placer) ReserveMemoryOn(ctx context.Context, host ids.HostID, demand Demand) (vmrecord.Owner, error) {
	response, err := p.requestReservation(ctx, host, reserveRequest{Demand: demand})
	return response.Owner, err
}

// ReserveMemoryUnlessBusy is ReserveMemoryOn, but fails while host receives an urgent disk copy or cannot use the VM's driver.
func (p *Placer) ReserveMemoryUnlessBusy(ctx context.Context, host ids.HostID, demand Demand) (vmrecord.Owner, error) {
	response, err := p.requestReservation(ctx, host, reserveRequest{Demand: demand, NeedsFreeLink: true})
	return response.Owner, err
}

func (p *Placer) requestReservation(ctx context.Context, host ids.HostID, request reserveRequest) (reserveResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	response, err := reserveMethod.Call(ctx, p.Transport, host, request)
	if err == nil && response.NewerLoad == nil {
		p.replaceHold(ctx, request.Demand.VM, host, false)
	}
	return response, err
}

// CancelReservation frees a reservation before it expires, if host can be reached.
func (p *Placer) CancelReservation(ctx context.Context, host ids.HostID, vm ids.VMID) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestTimeout)
	defer cancel()
	_, _ = cancelMethod.Call(ctx, p.Transport, host, vm)
}

func (p *Placer) listLeavingHosts() []membership.Member {
	return hoststate.ListGossipedMembers(p.Members, hoststate.State.IsLeaving)
}

func (p *Placer) getNoticeZones() map[string]bool {
	zones := map[string]bool{}
	for _, member := range p.listLeavingHosts() {
		zones[member.Zone] = true
	}
	return zones
}

// waitForEvacuees keeps new VMs from taking room that a running evacuation needs. Evacuees
// reserve their room at the notice, so it only has to wait while some have none.
func (p *Placer) waitForEvacuees(ctx context.Context) error {
	for start := time.Now(); ; {
		var unplacedBytes int64
		for _, host := range p.FetchLoads(ctx, p.listLeavingHosts(), func(Candidate) bool { return true }) {
			unplacedBytes += host.Load.UnplacedBytes
		}
		if unplacedBytes == 0 {
			return nil
		}
		if time.Since(start) > evacuationGracePeriod {
			return fmt.Errorf("%w: memory: a running evacuation still needs room for %s; add hosts", ErrNoCapacity, units.FormatBytes(unplacedBytes))
		}
		if err := workqueue.Sleep(ctx, 200*time.Millisecond); err != nil {
			return err
		}
	}
}

type memorySearch struct {
	placer      *Placer
	demand      Demand
	startTime   time.Time
	noticeZones map[string]bool
	// zones holds the preferred zones, or nil.
	zones []string
	// asked holds the hosts that answered in this pass.
	asked []Candidate
	// contended is true if a host that had shown room in this pass did not grant it.
	contended bool
}

// getConcessions returns what a placement on candidate gives up.
func (s *memorySearch) getConcessions(candidate Candidate) (needed concessions) {
	load := candidate.Load.Memory
	if hoststate.FromGossip(candidate.Member).IsAvoided() {
		needed |= concedeLastResort
	}
	if copyTime := candidate.Load.UrgentCopyTime; candidate.Load.isLinkBusy() {
		needed |= concedeBusyLink
		if deadline := s.demand.LinkDeadline; !deadline.IsZero() && s.startTime.Add(copyTime).After(deadline) {
			needed |= concedeLinkDeadline
		}
	}
	if load.lacksCPUs(s.demand) {
		needed |= concedeCPUs
	}
	if s.isOtherZone(candidate.Member) {
		needed |= concedeZone
	}
	if load.hasGroupConflict(s.demand) {
		needed |= concedeColocation
	}
	if load.GetObtainableBytes(s.demand) < s.demand.MemoryBytes {
		needed |= concedePreemption
	}
	if candidate.Name == s.demand.AvoidedHost && candidate.Name != "" {
		needed |= concedeAvoidedHost
	}
	if candidate.Load.Host.IsDegraded {
		needed |= concedeDegradedHost
	}
	if candidate.Load.expectsStartFailure(s.demand) {
		needed |= concedeFailedHost
	}
	return needed
}

// buildDemand permits only the concessions that the load of candidate shows to be needed, so that its
// ledger refuses the demand if a concurrent search has made further ones necessary.
func (s *memorySearch) buildDemand(candidate Candidate) Demand {
	demand, needed := s.demand, s.getConcessions(candidate)
	demand.AllowsColocation, demand.AllowsPreemption = needed&concedeColocation != 0, needed&concedePreemption != 0
	return demand
}

func (s *memorySearch) canHost(candidate Candidate, allowed concessions) bool {
	return s.getConcessions(candidate)&^allowed == 0 && candidate.Load.Memory.checkDemand(s.buildDemand(candidate)) == nil
}

// reserveBest tries the candidates that need no more than the allowed concessions.
func (s *memorySearch) reserveBest(ctx context.Context, candidates []Candidate, allowed concessions) (vmrecord.Owner, bool) {
	candidates = slices.DeleteFunc(slices.Clone(candidates), func(candidate Candidate) bool { return !s.canHost(candidate, allowed) })
	for attempt := 0; len(candidates) > 0 && ctx.Err() == nil; attempt++ {
		slices.SortFunc(candidates, func(a, b Candidate) int {
			return cmp.Or(cmp.Compare(s.getConcessions(a), s.getConcessions(b)), cmp.Compare(s.computeScore(a), s.computeScore(b)),
				cmp.Compare(hashPair(uint64(s.demand.VM), a.ID), hashPair(uint64(s.demand.VM), b.ID)))
		})
		best, request := &candidates[0], reserveRequest{Demand: s.buildDemand(candidates[0])}
		if attempt < maxConditionalAttempts && len(candidates) > 1 {
			request.SeenUsedBytes = &best.Load.Memory.UsedBytes
		}
		switch response, err := s.placer.requestReservation(ctx, best.ID, request); {
		case err != nil:
			s.contended, candidates = true, candidates[1:]
		case response.NewerLoad != nil:
			best.Load.Memory = *response.NewerLoad
		default:
			return response.Owner, true
		}
	}
	return vmrecord.Owner{}, false
}

// computeScore returns the seconds until a full copy would have moved the VM off the host. VMs of a
// lower priority leave after it, so they count for little, and important VMs spread out. A host with
// busy writers counts as fuller, because any VM may turn out to be another.
func (s *memorySearch) computeScore(candidate Candidate) float64 {
	// A second reservation would keep the first from other VMs until it expires.
	if load := candidate.Load.Memory; load.hasReservation(s.demand.VM) || load.isAwaiting(s.demand.VM) {
		return 0
	}
	score := float64(s.demand.MemoryBytes)
	for priority, byteCount := range candidate.Load.Memory.BytesByPriority {
		if priority < s.demand.Priority {
			byteCount /= lowerPriorityDiscount
		}
		score += float64(byteCount)
	}
	linkRate := candidate.LinkBytesPerSecond
	if s.demand.TimeToDeadline > 0 { // VMs avoid a host whose link has slowed, which would make it the emptiest.
		linkRate = cmp.Or(candidate.Load.LinkBytesPerSecond, linkRate)
	}
	score /= float64(max(linkRate, 1))
	score *= 1 + candidate.Load.RefreshLoad
	if s.noticeZones[candidate.Zone] {
		score *= noticeZonePenalty
	}
	if s.placer.Waves.IsEndangered(candidate.ID) {
		score *= endangeredPenalty
	}
	return score
}

func (s *memorySearch) explainRefusal() error {
	var largestBytes int64
	var cpuErr error
	openCount, conflictCount := 0, 0
	for _, candidate := range s.asked {
		load := candidate.Load.Memory
		if load.ClosedReason != "" {
			continue
		}
		openCount++
		if available := load.GetAvailableBytes(s.demand.Displaced); available >= s.demand.MemoryBytes && load.hasGroupConflict(s.demand) {
			conflictCount++
		} else if err := load.checkCPUs(s.demand); err != nil && available >= s.demand.MemoryBytes {
			cpuErr = fmt.Errorf("no host with enough memory fits, for example %s: %w", candidate.Name, err)
		} else {
			largestBytes = max(largestBytes, available)
		}
	}
	if cpuErr != nil {
		return cpuErr
	}
	if conflictCount > 0 {
		return fmt.Errorf("%w: hosts: each of the %d with enough memory runs a VM of anti-affinity group %s; add hosts",
			ErrNoCapacity, conflictCount, s.demand.AntiAffinityGroup)
	}
	qualifier := " beside the evacuation reserve"
	if s.demand.Displaced {
		qualifier = ""
	}
	return fmt.Errorf("%w: memory: %s needed, but none of %d usable hosts has more than %s free%s; add hosts or stop VMs",
		ErrNoCapacity, units.FormatBytes(s.demand.MemoryBytes), openCount, units.FormatBytes(largestBytes), qualifier)
}
