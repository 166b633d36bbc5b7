package placement

import (
	"context"
	"slices"

	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/placement/copyrank"
	"evac/internal/cluster/placement/diskrisk"
)

// AssessDiskSpace applies diskrisk.AssessSpace to disk. It asks the hosts of disk, and only as many others as the result needs.
func (p *Placer) AssessDiskSpace(ctx context.Context, disk diskrisk.Disk) (assessment diskrisk.SpaceAssessment) {
	var holders, others []membership.Member
	for _, member := range hoststate.ListGossipedMembers(p.Members, hoststate.State.IsRunningAgent) {
		if slices.Contains(disk.Hosts, member.ID) {
			holders = append(holders, member)
		} else if !hoststate.FromGossip(member).IsLeaving() {
			others = append(others, member)
		}
	}
	if len(others) == 0 || BuildFleet(p.Members).GetNotice(disk.Hosts) == 0 {
		return assessment
	}
	ShuffleHosts(others, p.Members.ListMembers(), disk.ID)
	fetchLoads := func(hosts []membership.Member, isEnough func(DiskLoad) bool) []DiskLoad {
		return fetchAnswers(ctx, p.Transport, hosts, func(ctx context.Context, host membership.Member) (DiskLoad, error) {
			return DiskLoadMethod.Call(ctx, p.Transport, host.ID, DiskLoadRequest{Disk: disk.ID})
		}, isEnough)
	}
	var revokedBytes int64
	for _, load := range fetchLoads(holders, func(DiskLoad) bool { return false }) {
		revokedBytes += disk.Bytes
		for rank := range copyrank.Standby {
			revokedBytes += load.Occupancy[rank]
		}
	}
	var staying []diskrisk.Space
	for size := diskSampleSize; len(others) > 0 && !assessment.IsFinal(); size *= 4 {
		sample := others[:min(size, len(others))]
		others = others[len(sample):]
		fetchLoads(sample, func(load DiskLoad) bool {
			staying = append(staying, load.describeSpace())
			assessment = diskrisk.AssessSpace(disk.Bytes, revokedBytes, staying)
			return assessment.IsFinal()
		})
	}
	return assessment
}

func (l DiskLoad) describeSpace() diskrisk.Space {
	return diskrisk.Space{
		CapacityBytes: l.CapacityBytes, FreeBytes: l.CapacityBytes - l.UsedBytes + l.Occupancy[copyrank.Standby],
		ThirdCopyBytes: l.Occupancy[copyrank.Third] + l.Occupancy[copyrank.Surplus],
	}
}
