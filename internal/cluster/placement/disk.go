package placement

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/base/units"
	"evac/internal/cluster/membership"
)

// DiskReplicaCount is the number of replicas of a disk in a fleet with at least that many hosts.
const DiskReplicaCount = 3

// diskSampleSize is how many hosts of one preference class are compared first.
const diskSampleSize = 4

// RankDiskHosts returns hosts with room for one more replica of a disk that keeps the replicas on
// keep, best first. It prefers the zones with the fewest replicas; within them an on-demand host
// if the disk has none, otherwise spot hosts; and then the emptiest disk.
func (p *Placer) RankDiskHosts(ctx context.Context, disk ids.VMID, sizeBytes int64, keep []ids.HostID) []ids.HostID {
	zoneCounts, hasOnDemand := map[string]int{}, false
	for _, host := range keep {
		if member, ok := p.Members.GetMember(host); ok {
			zoneCounts[member.Zone]++
			hasOnDemand = hasOnDemand || member.OnDemand
		}
	}
	const classesPerZoneCount = 2
	classes := make([][]membership.Member, classesPerZoneCount*(len(keep)+1))
	for _, member := range p.listShuffledHosts(disk, keep) {
		class := classesPerZoneCount * zoneCounts[member.Zone]
		if member.OnDemand == hasOnDemand {
			class++
		}
		classes[class] = append(classes[class], member)
	}
	hasRoom := func(candidate Candidate) bool {
		return candidate.Load.Memory.ClosedReason == "" && candidate.Load.DiskBytes-candidate.Load.DiskUsedBytes >= sizeBytes
	}
	for _, hosts := range classes {
		for size := diskSampleSize; len(hosts) > 0; size *= 4 {
			sample := hosts[:min(size, len(hosts))]
			hosts = hosts[len(sample):]
			candidates := slices.DeleteFunc(p.FetchLoads(ctx, sample, hasRoom), func(candidate Candidate) bool { return !hasRoom(candidate) })
			if len(candidates) > 0 {
				return sortByDiskUse(candidates, disk)
			}
		}
	}
	return nil
}

func sortByDiskUse(candidates []Candidate, disk ids.VMID) []ids.HostID {
	// Concurrent repairs see the same loads. The jitter of up to 5% of a disk spreads them.
	computeScore := func(candidate Candidate) float64 {
		jitter := float64(hashPair(uint64(disk), candidate.ID)%1000) / 20000
		return float64(candidate.Load.DiskUsedBytes)/float64(candidate.Load.DiskBytes) + jitter
	}
	slices.SortFunc(candidates, func(a, b Candidate) int { return cmp.Compare(computeScore(a), computeScore(b)) })
	hosts := make([]ids.HostID, len(candidates))
	for index, candidate := range candidates {
		hosts[index] = candidate.ID
	}
	return hosts
}

// ChooseDiskHosts returns the hosts for all replicas of a new disk.
func (p *Placer) ChooseDiskHosts(ctx context.Context, disk ids.VMID, sizeBytes int64) ([]ids.HostID, error) {
	replicaCount := max(1, min(DiskReplicaCount, len(p.listUsableHosts(func(membership.Member) bool { return true }))))
	var hosts []ids.HostID
	for len(hosts) < replicaCount {
		ranked := p.RankDiskHosts(ctx, disk, sizeBytes, hosts)
		if len(ranked) == 0 {
			return nil, fmt.Errorf("%w: disk: %d replicas of %s needed, but only %d usable hosts have that much free; add hosts or delete VMs",
				ErrNoCapacity, replicaCount, units.FormatBytes(sizeBytes), len(hosts))
		}
		hosts = append(hosts, ranked[0])
	}
	return hosts, nil
}
