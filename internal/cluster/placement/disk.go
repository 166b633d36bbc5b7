package placement

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/units"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/diskrecord"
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
	// sharedBytes holds the answers to announcements, which only one host of each set knows.
	sharedBytes map[hostTriple]int64
}

// hostTriple holds the hosts of a disk in ascending order.
type hostTriple [DiskReplicaCount]ids.HostID

// getTriple returns false unless the requested replica on host is the disk's third.
func (r DiskRequest) getTriple(host ids.HostID) (triple hostTriple, ok bool) {
	triple[copy(triple[:len(triple)-1], r.Keep)] = host
	slices.Sort(triple[:])
	return triple, len(r.Keep) == len(triple)-1
}

// IsUrgent reports whether the replica is one of the first two of an existing disk.
func (r DiskRequest) IsUrgent() bool { return !r.IsNew && len(r.Keep) < diskrecord.MinCopyCount }

// overridesCordons is true for the first two copies, so that a cordon never leaves a disk with one. A new disk
// needs one host without a cordon.
func (r DiskRequest) overridesCordons() bool { return r.IsUrgent() || len(r.Keep) == 1 }

// DiskLoadRequest holds the fields of a DiskRequest on which a DiskLoad depends.
type DiskLoadRequest struct {
	Disk ids.VMID     `cbor:"1,keyasint,omitempty"`
	Keep []ids.HostID `cbor:"2,keyasint,omitempty"`
	// AnnouncedBytes, if positive, is the size of a disk that is about to be created on Keep and the called host.
	AnnouncedBytes int64 `cbor:"3,keyasint,omitempty"`
}

// DiskLoad is what a host reports about its replicas.
type DiskLoad struct {
	CapacityBytes int64 `cbor:"1,keyasint,omitempty"`
	UsedBytes     int64 `cbor:"2,keyasint,omitempty"`
	ReserveBytes  int64 `cbor:"3,keyasint,omitempty"`
	// SharedBytes is the size of the disks that only this host and those of Keep hold.
	SharedBytes int64 `cbor:"4,keyasint,omitempty"`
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
var DiskLoadMethod = transport.Method[DiskLoadRequest, DiskLoad]{Name: "placement.disk_load", Class: linksched.ClassControl}

type diskCandidate struct {
	membership.Member
	load DiskLoad
}

func (r DiskRequest) hasRoom(candidate diskCandidate) bool {
	load := candidate.load
	freeBytes := load.CapacityBytes - load.UsedBytes
	if r.IsNew {
		freeBytes -= load.ReserveBytes
	}
	return load.HasReplica || freeBytes >= r.SizeBytes
}

// acceptsHost reports whether a host in state may get the requested replica.
func (r DiskRequest) acceptsHost(state hoststate.State) bool {
	return state.CanHoldReplica() || state.IsStayingAgent() && r.overridesCordons()
}

func (r DiskRequest) isOpen(candidate diskCandidate) bool {
	return r.acceptsHost(hoststate.FromReport(candidate.load.Host, time.Now()))
}

func (r DiskRequest) isSuitable(candidate diskCandidate) bool {
	return r.isOpen(candidate) && r.hasRoom(candidate) && !candidate.load.HasStorageFailed
}

// isFallback accepts a host whose storage has failed recently, or that must displace third copies.
func (r DiskRequest) isFallback(candidate diskCandidate) bool {
	return r.isOpen(candidate) && (r.IsNew && r.hasRoom(candidate) || r.IsUrgent() && candidate.load.CapacityBytes >= r.SizeBytes)
}

// RankDiskHosts returns hosts for the requested replica, best first. They come from the first of
// listDiskClasses in which a host has room. If none has, an urgent request gets full hosts.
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
	// Gossip lacks the cordons of newlyCordoned, so they are in too good a class.
	var newlyCordoned, fallbacks []diskCandidate
	for _, hosts := range p.listDiskClasses(request) {
		for size := diskSampleSize; len(hosts) > 0; size *= 4 {
			sample := hosts[:min(size, len(hosts))]
			hosts = hosts[len(sample):]
			var suitable []diskCandidate
			for _, candidate := range fetchAnswers(ctx, sample, fetchLoad, request.isSuitable) {
				switch isSuitable := request.isSuitable(candidate); {
				case isSuitable && candidate.load.Host.IsCordoned && !hoststate.FromGossip(candidate.Member).IsCordoned():
					newlyCordoned = append(newlyCordoned, candidate)
				case isSuitable:
					suitable = append(suitable, candidate)
				case request.isFallback(candidate):
					fallbacks = append(fallbacks, candidate)
				}
			}
			if len(suitable) > 0 {
				return p.sortDiskCandidates(suitable, request)
			}
		}
	}
	if len(newlyCordoned) > 0 {
		fallbacks = newlyCordoned
	}
	return p.sortDiskCandidates(fallbacks, request)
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
	for _, member := range getMembers(p.Members, request.Keep) {
		zoneCounts[member.Zone]++
		hasOnDemand = hasOnDemand || member.OnDemand
	}
	hosts := slices.DeleteFunc(slices.Clone(p.Members.ListMembers()), func(member membership.Member) bool {
		return !request.acceptsHost(hoststate.FromGossip(member)) || slices.Contains(request.Keep, member.ID) || slices.Contains(request.Excluded, member.ID)
	})
	ShuffleHosts(hosts, p.Members.ListMembers(), request.Disk)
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

// sortDiskCandidates prefers, for an urgent copy, a free and fast link. It then prefers a set of three
// hosts whose disks could all be copied twice within a notice, and then the emptiest host.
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
	slices.SortFunc(candidates, func(a, b diskCandidate) int {
		return cmp.Or(cmp.Compare(computeCopyTime(a), computeCopyTime(b)),
			cmp.Compare(p.computeExcessBytes(a, request), p.computeExcessBytes(b, request)),
			cmp.Compare(computeUsage(a), computeUsage(b)))
	})
	return candidates
}

// computeExcessBytes returns what candidate and the two kept hosts hold alone, or zero if that and the
// requested disk could be copied twice within a notice.
func (p *Placer) computeExcessBytes(candidate diskCandidate, request DiskRequest) int64 {
	triple, isThird := request.getTriple(candidate.ID)
	sharedBytes := max(candidate.load.SharedBytes, request.sharedBytes[triple])
	budget, isLimited := computeNoticeBudget(getMembers(p.Members, triple[:]))
	if !isThird || !isLimited || sharedBytes+request.SizeBytes <= budget.GetBytes()/diskrecord.MinCopyCount {
		return 0
	}
	return sharedBytes
}

// announceDisk orders concurrent choices of the same three hosts at the first of them, and returns
// computeExcessBytes with its answer.
func (p *Placer) announceDisk(ctx context.Context, candidate diskCandidate, request DiskRequest) int64 {
	if triple, isThird := request.getTriple(candidate.ID); isThird {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		// The limit is a preference, so a failed call counts as no shared bytes.
		load, _ := DiskLoadMethod.Call(ctx, p.Transport, triple[0], DiskLoadRequest{Disk: request.Disk, Keep: triple[1:], AnnouncedBytes: request.SizeBytes})
		request.sharedBytes[triple] = load.SharedBytes
	}
	return p.computeExcessBytes(candidate, request)
}

// ChooseDiskHosts returns the hosts for all replicas of a new disk.
func (p *Placer) ChooseDiskHosts(ctx context.Context, disk ids.VMID, sizeBytes int64) ([]ids.HostID, error) {
	minCount := max(1, min(diskrecord.MinCopyCount, len(membership.ListAgents(p.Members))))
	replicaCount := max(minCount, min(DiskReplicaCount, len(hoststate.ListGossipedMembers(p.Members, hoststate.State.CanHoldReplica))))
	request, excessBytes := DiskRequest{Disk: disk, SizeBytes: sizeBytes, IsNew: true, sharedBytes: map[hostTriple]int64{}}, int64(0)
	// While the three hosts hold too much alone, the one that was chosen first is chosen again.
	for step := 0; step < replicaCount || excessBytes > 0 && step < replicaCount+maxReselectionCount; step++ {
		if step >= replicaCount {
			request.Keep = request.Keep[1:]
		}
		ranked := p.rankDiskCandidates(ctx, request)
		if len(ranked) == 0 {
			return nil, fmt.Errorf("%w: disk: %d replicas of %s needed, but only %d usable hosts have that much free beside the evacuation reserve; add hosts or delete VMs",
				ErrNoCapacity, replicaCount, units.FormatBytes(sizeBytes), len(request.Keep))
		}
		excessBytes = p.announceDisk(ctx, ranked[0], request)
		request.Keep = append(request.Keep, ranked[0].ID)
	}
	return request.Keep, nil
}
