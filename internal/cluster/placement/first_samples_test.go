package placement

import (
	"fmt"
	"slices"
	"testing"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
)

func TestFirstSamplesCoverTheChoicesOfANewVM(t *testing.T) {
	const hostCount, vmCount = 400, 500
	var members []membership.Member
	for index := range hostCount {
		members = append(members, membership.Member{ID: ids.HostID(index + 1), Zone: fmt.Sprint(index % 3), Role: membership.RoleAgent, Alive: true})
	}
	placer, sampleCounts := &Placer{Members: fixedDirectory{members: members}}, map[ids.HostID]int{}
	for vm := ids.VMID(1); vm <= vmCount; vm++ {
		var asked []ids.HostID
		request := DiskRequest{Disk: vm, IsNew: true, usesFirstSamples: true}
		for range DiskReplicaCount {
			sample := placer.listDiskClasses(request)[0][:diskSampleSize]
			for _, host := range sample {
				asked = append(asked, host.ID)
			}
			request.Keep = append(request.Keep, sample[int(vm)%diskSampleSize].ID)
		}
		asked = append(asked, placer.selectVoters(VoterRequest{Key: uint64(vm), Count: DefaultGroupSize, Required: request.Keep, IsNew: true})...)
		hosts := placer.listShuffledHosts(vm, nil)
		sortMemoryHosts(hosts, members, vm)
		for _, host := range hosts[:sampleSize] {
			asked = append(asked, host.ID)
		}
		opened := listFirstSamples(members, vm)
		for _, host := range opened {
			sampleCounts[host]++
		}
		if missing := slices.DeleteFunc(asked, func(host ids.HostID) bool { return slices.Contains(opened, host) }); len(missing) > 0 {
			t.Fatalf("VM %s asks hosts %v, which are not among its first samples %v", vm, missing, opened)
		}
	}
	const meanCount = vmCount * (DiskReplicaCount*diskSampleSize + sampleSize) / hostCount
	for _, member := range members {
		if count := sampleCounts[member.ID]; count < meanCount/4 || count > 2*meanCount {
			t.Errorf("host %s is in %d samples, expected about %d", member.ID, count, meanCount)
		}
	}
}

type fixedDirectory struct {
	membership.Directory
	members []membership.Member
}

func (d fixedDirectory) ListMembers() []membership.Member { return d.members }

func (d fixedDirectory) GetMember(host ids.HostID) (membership.Member, bool) {
	return d.members[host-1], true
}
