package placement

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/units"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/placement/copyrank"
	"evac/internal/cluster/placement/diskrisk"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// DiskReplicaCount is the number of replicas of a disk in a fleet with at least that many hosts.
const DiskReplicaCount = diskrecord.TargetReplicaCount

const (
	// diskSampleSize is how many hosts of one preference class are compared first.
	diskSampleSize = 4
	// maxReselectionCount bounds the search for three hosts that share no other large disk.
	maxReselectionCount = 2 * DiskReplicaCount
)

// DiskRequest asks for the host of one more replica of a disk.
type DiskRequest struct {
	Disk      ids.VMID
	SizeBytes int64
	// Keep holds the hosts whose replicas stay. Neither they nor Excluded are returned.
	Keep, Excluded []ids.HostID
	// IsNew is true for a disk that is being created. It cannot use the evacuation reserve.
	IsNew bool
	// IsOptional is true for a replica that would only improve the placement. It displaces nothing.
	IsOptional bool
	// TimeToDeadline and NeededTime are those of copyrank.Demand.
	TimeToDeadline, NeededTime time.Duration
	// IsCrashSafe is that of copyrank.Demand.
	IsCrashSafe bool
	// MinLifetime, if positive, admits leaving hosts with that remaining lifetime; see ComputeMinLifetime.
	MinLifetime time.Duration
	// announced holds the answers to announcements, which only one host of each set knows.
	announced map[hostTriple][]SharedDisk
	// usesFirstSamples asks the hosts of Placer.OpenConnections first.
	usesFirstSamples bool
}

// hostTriple holds the hosts of a disk in ascending order.
type hostTriple [DiskReplicaCount]ids.HostID

// getTriple returns false unless the requested replica on host is the disk's third.
func (r DiskRequest) getTriple(host ids.HostID) (triple hostTriple, ok bool) {
	triple[copy(triple[:len(triple)-1], r.Keep)] = host
	slices.Sort(triple[:])
	return triple, len(r.Keep) == len(triple)-1
}

// GetDemand returns the claim of the replica to the space of other copies.
func (r DiskRequest) GetDemand() copyrank.Demand {
	if r.IsNew || r.IsOptional {
		return copyrank.Demand{Rank: copyrank.Surplus}
	}
	return copyrank.Demand{Rank: copyrank.ComputeRank(len(r.Keep)), TimeToDeadline: r.TimeToDeadline, NeededTime: r.NeededTime, IsCrashSafe: r.IsCrashSafe}
}

// IsUrgent reports whether the replica is one of the first two of an existing disk.
func (r DiskRequest) IsUrgent() bool { return r.GetDemand().Rank.IsUrgent() }

// overridesCordons is true for the first two copies, so that a cordon never leaves a disk with one. A new disk
// needs one host without a cordon.
func (r DiskRequest) overridesCordons() bool { return r.IsUrgent() || len(r.Keep) == 1 }

// DiskLoadRequest holds the fields of a DiskRequest on which a DiskLoad depends.
type DiskLoadRequest struct {
	Disk ids.VMID     `cbor:"1,keyasint,omitempty"`
	Keep []ids.HostID `cbor:"2,keyasint,omitempty"`
}

// DiskLoad is what a host reports about its replicas.
type DiskLoad struct {
	CapacityBytes int64 `cbor:"1,keyasint,omitempty"`
	UsedBytes     int64 `cbor:"2,keyasint,omitempty"`
	ReserveBytes  int64 `cbor:"3,keyasint,omitempty"`
	// SharedDisks have no replica outside this host and those of Keep. It is set only for a third copy.
	SharedDisks []SharedDisk `cbor:"11,keyasint,omitempty"`
	// Occupancy is the part of UsedBytes that the copies of other disks and the reservations take.
	Occupancy copyrank.Occupancy `cbor:"12,keyasint,omitzero"`
	// PrecedingCopyCount is the number of rebuilds that would get the link before the requested one.
	PrecedingCopyCount int `cbor:"5,keyasint,omitempty"`
	// HasReplica is true if UsedBytes already includes a replica of the disk.
	HasReplica bool `cbor:"6,keyasint,omitempty"`
	// Host is more recent than gossip.
	Host hoststate.Report `cbor:"10,keyasint,omitzero"`
	// HasStorageFailed is true during the backoff after an I/O error.
	HasStorageFailed bool `cbor:"9,keyasint,omitempty"`
}

// DiskLoadMethod is served by each host's block store.
var DiskLoadMethod = transport.Method[DiskLoadRequest, DiskLoad]{Name: "placement.disk_load", Class: linksched.ClassControl, IsSerial: true}

type diskCandidate struct {
	membership.Member
	load DiskLoad
}

func (r DiskRequest) getMissingBytes(candidate diskCandidate) int64 {
	load := candidate.load
	if load.HasReplica {
		return 0
	}
	freeBytes := load.CapacityBytes - load.UsedBytes
	if r.IsNew {
		freeBytes -= load.ReserveBytes
	}
	return max(r.SizeBytes-freeBytes, 0)
}

// acceptsHost reports whether a host in state may get the requested replica.
func (r DiskRequest) acceptsHost(state hoststate.State) bool {
	return state.CanHoldReplica() || state.IsStayingAgent() && r.overridesCordons()
}

// concession is what a replica on a host gives up, in ascending order of cost.
type concession int

const (
	concedesNothing concession = iota
	// concedesCordon uses a cordon that gossip lacks, so the host is in too good a class.
	concedesCordon
	concedesStandbyCopies
	concedesThirdCopies
	concedesStorageBackoff
	concedesLeavingHost
	concedesSecondCopies
	concedesSecondCopiesOnLeavingHost
	cannotPlace
)

func (r DiskRequest) getConcession(candidate diskCandidate) concession {
	now, load, cost := time.Now(), candidate.load, concedesNothing
	state := hoststate.FromReport(load.Host, now)
	if load.Host.IsCordoned && !hoststate.FromGossip(candidate.Member).IsCordoned() {
		cost = concedesCordon
	}
	if missingBytes := r.getMissingBytes(candidate); missingBytes > 0 {
		switch victim, isFeasible := r.GetDemand().AdjustToHost(state.GetRemainingLifetime(now)).FindVictimRank(load.Occupancy, missingBytes); {
		case !isFeasible:
			return cannotPlace
		case victim == copyrank.Standby:
			cost = concedesStandbyCopies
		case victim == copyrank.Second:
			cost = concedesSecondCopies
		default:
			cost = concedesThirdCopies
		}
	}
	if load.HasStorageFailed {
		if !r.IsNew && !r.IsUrgent() {
			return cannotPlace
		}
		cost = max(cost, concedesStorageBackoff)
	}
	switch {
	case r.acceptsHost(state):
		return cost
	case r.MinLifetime == 0 || state.GetRemainingLifetime(now) < r.MinLifetime:
		return cannotPlace
	case cost == concedesSecondCopies:
		return concedesSecondCopiesOnLeavingHost
	}
	return concedesLeavingHost
}

// RankDiskHosts returns hosts for the requested replica, best first. They come from the first of listDiskClasses in which
// a host needs no concession. If there is none, they are those with the cheapest concession.
func (p *Placer) RankDiskHosts(ctx context.Context, request DiskRequest) (hosts []ids.HostID) {
	for _, candidate := range p.rankDiskCandidates(ctx, request) {
		hosts = append(hosts, candidate.ID)
	}
	return hosts
}

func (p *Placer) rankDiskCandidates(ctx context.Context, request DiskRequest) []diskCandidate {
	fetchLoad := func(ctx context.Context, host membership.Member) (diskCandidate, error) {
		load, err := DiskLoadMethod.Call(ctx, p.Transport, host.ID, DiskLoadRequest{Disk: request.Disk, Keep: request.Keep})
		return diskCandidate{host, load}, err
	}
	var best []diskCandidate
	bestCost := cannotPlace
	askHosts := func(hosts []membership.Member) {
		// The first answer comes from a host with an open connection. A new disk waits for a second, or such hosts would fill first.
		missingCount := 1 + convertToInt(request.IsNew && len(hosts) >= diskSampleSize)
		isEnough := func(candidate diskCandidate) bool {
			missingCount -= convertToInt(request.getConcession(candidate) <= concedesCordon)
			return missingCount <= 0
		}
		for _, candidate := range fetchAnswers(ctx, p.Transport, hosts, fetchLoad, isEnough) {
			if cost := request.getConcession(candidate); cost < bestCost {
				best, bestCost = []diskCandidate{candidate}, cost
			} else if cost == bestCost && cost != cannotPlace {
				best = append(best, candidate)
			}
		}
	}
	for _, hosts := range p.listDiskClasses(request) {
		for size := diskSampleSize; len(hosts) > 0 && bestCost != concedesNothing; size *= 4 {
			sample := hosts[:min(size, len(hosts))]
			askHosts(sample)
			hosts = hosts[len(sample):]
		}
	}
	excluded := slices.Concat(request.Keep, request.Excluded)
	askLeavingHosts := func(hosts []OutlastingHost) {
		var leaving []membership.Member
		for _, host := range hosts {
			leaving, excluded = append(leaving, host.Member), append(excluded, host.ID)
		}
		askHosts(leaving)
	}
	if bestCost > concedesLeavingHost {
		askLeavingHosts(p.ListOutlastingHosts(ctx, request.MinLifetime, nil, excluded))
	}
	if bestCost > concedesLeavingHost {
		askLeavingHosts(p.ListLastResortHosts(ctx, request.MinLifetime, excluded))
	}
	return p.sortDiskCandidates(best, request)
}

func convertToInt(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// listDiskClasses groups the hosts by what gossip shows, best class first. In order of importance, a
// host should:
//   - not be cordoned; such a host takes only a first or second copy;
//   - not put all three replicas in one zone;
//   - have no advisory cordon;
//   - be in a zone with few replicas;
//   - be on-demand if the disk has no such replica, and otherwise spot.
func (p *Placer) listDiskClasses(request DiskRequest) (ordered [][]membership.Member) {
	zoneCounts, hasOnDemand := map[string]int{}, false
	for _, host := range request.Keep {
		member, _ := p.Members.GetMember(host)
		zoneCounts[member.Zone]++
		hasOnDemand = hasOnDemand || member.OnDemand
	}
	hosts := slices.DeleteFunc(slices.Clone(p.Members.ListMembers()), func(member membership.Member) bool {
		return !request.acceptsHost(hoststate.FromGossip(member)) || slices.Contains(request.Keep, member.ID) || slices.Contains(request.Excluded, member.ID)
	})
	if request.usesFirstSamples {
		sortDiskHosts(hosts, p.Members.ListMembers(), request.Disk)
	} else {
		ShuffleHosts(hosts, p.Members.ListMembers(), request.Disk)
	}
	type classKey [5]int
	classes := map[classKey][]membership.Member{}
	for _, member := range hosts {
		zoneCount, state := zoneCounts[member.Zone], hoststate.FromGossip(member)
		key := classKey{
			convertToInt(state.IsCordoned()), convertToInt(zoneCount >= DiskReplicaCount-1), convertToInt(state.IsAvoided()),
			zoneCount, convertToInt(member.OnDemand == hasOnDemand),
		}
		classes[key] = append(classes[key], member)
	}
	for _, key := range slices.SortedFunc(maps.Keys(classes), func(a, b classKey) int { return slices.Compare(a[:], b[:]) }) {
		ordered = append(ordered, classes[key])
	}
	return ordered
}

// sortDiskCandidates prefers a host without a deadline and, for an urgent copy, a free and fast link. It then prefers a set of three
// hosts that has slack, and then the emptiest host.
func (p *Placer) sortDiskCandidates(candidates []diskCandidate, request DiskRequest) []diskCandidate {
	computeCopyTime := func(candidate diskCandidate) float64 {
		if !request.IsUrgent() {
			return 0
		}
		return float64(candidate.load.PrecedingCopyCount+1) / float64(max(candidate.LinkBytesPerSecond, 1))
	}
	// Concurrent repairs see the same loads. The jitter of up to 5% of a disk spreads them.
	computeUsage := func(candidate diskCandidate) float64 {
		jitter := float64(hashPair(uint64(request.Disk), candidate.ID)%1000) / 20000
		return float64(candidate.load.UsedBytes)/float64(candidate.load.CapacityBytes) + jitter
	}
	hasDeadline := func(candidate diskCandidate) bool {
		return hoststate.FromReport(candidate.load.Host, time.Now()).HasDeadline()
	}
	excessBytes, getFleet := map[ids.HostID]int64{}, sync.OnceValue(func() diskrisk.Fleet { return BuildFleet(p.Members) })
	for _, candidate := range candidates {
		excessBytes[candidate.ID] = request.computeExcessBytes(getFleet, candidate)
	}
	slices.SortFunc(candidates, func(a, b diskCandidate) int {
		return cmp.Or(preferTrue(!hasDeadline(a), !hasDeadline(b)),
			cmp.Compare(computeCopyTime(a), computeCopyTime(b)),
			cmp.Compare(excessBytes[a.ID], excessBytes[b.ID]),
			cmp.Compare(computeUsage(a), computeUsage(b)))
	})
	return candidates
}

// computeExcessBytes returns what candidate and the two kept hosts hold alone, or zero if they have slack with the requested disk.
func (r DiskRequest) computeExcessBytes(getFleet func() diskrisk.Fleet, candidate diskCandidate) (sharedBytes int64) {
	triple, isThird := r.getTriple(candidate.ID)
	shared, isAnnounced := r.announced[triple]
	if !isAnnounced {
		shared = candidate.load.SharedDisks
	}
	if !isThird || len(shared) == 0 {
		return 0
	}
	disks := SelectDisks(shared, true)
	for _, disk := range disks {
		sharedBytes += disk.Bytes
	}
	// Disks that are too large even alone are spread too, because they may be sparse or have checkpoints.
	assessment := getFleet().AssessDisk(diskrisk.Disk{ID: r.Disk, Hosts: triple[:], Bytes: r.SizeBytes}, disks)
	if assessment.Notice == 0 || assessment.HasSlack() && assessment.DiskCount > len(disks) {
		return 0
	}
	return sharedBytes
}

// announceChoice returns computeExcessBytes with the choices of concurrent creations.
func (p *Placer) announceChoice(ctx context.Context, candidate diskCandidate, request DiskRequest) int64 {
	if triple, isThird := request.getTriple(candidate.ID); isThird {
		// Slack is a preference, so a failed call counts as no shared disks.
		request.announced[triple], _ = p.announceDisk(ctx, SharedDisk{Disk: diskrisk.Disk{ID: request.Disk, Hosts: triple[:], Bytes: request.SizeBytes}, IsEmpty: true})
	}
	return request.computeExcessBytes(func() diskrisk.Fleet { return BuildFleet(p.Members) }, candidate)
}

// ChooseDiskHosts returns the hosts for all replicas of a new disk.
func (p *Placer) ChooseDiskHosts(ctx context.Context, disk ids.VMID, sizeBytes int64) ([]ids.HostID, error) {
	minCount := max(1, min(diskrecord.MinCopyCount, len(membership.ListAgents(p.Members))))
	replicaCount := max(minCount, min(DiskReplicaCount, len(hoststate.ListGossipedMembers(p.Members, hoststate.State.CanHoldReplica))))
	request, excessBytes := DiskRequest{Disk: disk, SizeBytes: sizeBytes, IsNew: true, announced: map[hostTriple][]SharedDisk{}}, int64(0)
	// While the three hosts hold too much alone, the one that was chosen first is chosen again.
	for step := 0; step < replicaCount || excessBytes > 0 && step < replicaCount+maxReselectionCount; step++ {
		if request.usesFirstSamples = step < replicaCount; step >= replicaCount {
			request.Keep = request.Keep[1:]
		}
		ranked := p.rankDiskCandidates(ctx, request)
		if len(ranked) == 0 {
			return nil, fmt.Errorf("%w: disk: %d replicas of %s needed, but only %d usable hosts have that much free beside the evacuation reserve; add hosts or delete VMs",
				ErrNoCapacity, replicaCount, units.FormatBytes(sizeBytes), len(request.Keep))
		}
		excessBytes = p.announceChoice(ctx, ranked[0], request)
		request.Keep = append(request.Keep, ranked[0].ID)
	}
	return request.Keep, nil
}
