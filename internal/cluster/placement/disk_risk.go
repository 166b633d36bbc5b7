package placement

import (
	"context"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/placement/diskrisk"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// This file supplies the inputs of package diskrisk. Each replica host knows every disk that shares all its hosts with one of its own,
// so only the second invariant and the free space need the catalog.

// SharedDisk is a disk at its full size.
type SharedDisk struct {
	diskrisk.Disk
	// IsEmpty is true if nothing may write to the disk before it has passed Placer.AdmitDisk.
	IsEmpty bool `cbor:"10,keyasint,omitempty"`
}

// SharedDisksRequest selects the disks that have no replica outside the hosts of Subject.
type SharedDisksRequest struct {
	Subject SharedDisk `cbor:"1,keyasint"`
	// IsAnnouncement makes the called host report Subject to other callers until its record can have arrived. A Subject of zero bytes ends that.
	IsAnnouncement bool `cbor:"2,keyasint,omitempty"`
}

// SharedDisksMethod is served by each host's block store. The result does not include the subject.
var SharedDisksMethod = transport.Method[SharedDisksRequest, []SharedDisk]{Name: "placement.shared_disks", Class: linksched.ClassControl}

// DescribeHost converts what gossip has about an agent.
func DescribeHost(member membership.Member) diskrisk.Host {
	return diskrisk.Host{
		Zone: member.Zone, LinkBytesPerSecond: member.LinkBytesPerSecond, CapacityBytes: member.DiskBytes, ExpectedNotice: member.ExpectedNotice,
		IsOnDemand: member.OnDemand, IsLeaving: hoststate.FromGossip(member).IsLeaving(), HasFailedVolume: member.Conditions&membership.VolumeConditions != 0,
	}
}

// BuildFleet returns the running agents that gossip shows.
func BuildFleet(directory membership.Directory) diskrisk.Fleet {
	hosts := map[ids.HostID]diskrisk.Host{}
	for _, member := range hoststate.ListGossipedMembers(directory, hoststate.State.IsRunningAgent) {
		hosts[member.ID] = DescribeHost(member)
	}
	return diskrisk.NewFleet(hosts)
}

// SelectDisks returns the disks of shared, the empty ones only if includesEmpty is set.
func SelectDisks(shared []SharedDisk, includesEmpty bool) (disks []diskrisk.Disk) {
	for _, disk := range shared {
		if includesEmpty || !disk.IsEmpty {
			disks = append(disks, disk.Disk)
		}
	}
	return disks
}

// announceDisk calls the lowest host of disk that answers, which thus orders the concurrent choices of the same hosts.
func (p *Placer) announceDisk(ctx context.Context, disk SharedDisk) ([]SharedDisk, error) {
	return callLowestHost(ctx, disk.Hosts, func(host ids.HostID) ([]SharedDisk, error) {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		return SharedDisksMethod.Call(ctx, p.Transport, host, SharedDisksRequest{Subject: disk, IsAnnouncement: true})
	})
}

// RecordedDisks collects the inputs of package diskrisk from the catalog.
type RecordedDisks struct {
	// Used has the disks with data on the hosts of their complete copies. Replicas is the argument of diskrisk.Fleet.AddReplicas.
	Used, Replicas []diskrisk.Disk
}

// AddVM adds the disk of vm.
func (r *RecordedDisks) AddVM(vm *catalog.Summary) {
	disk, isComplete := diskrisk.Disk{ID: vm.Record.ID, Hosts: make([]ids.HostID, len(vm.DiskReplicas)), Bytes: vm.Record.Spec.DiskBytes}, true
	for index, replica := range vm.DiskReplicas {
		disk.Hosts[index], isComplete = replica.Host, isComplete && replica.Complete
	}
	if r.Replicas = append(r.Replicas, disk); vm.IsDiskUsed() {
		if !isComplete {
			disk.Hosts = vm.ListCompleteHosts()
		}
		r.Used = append(r.Used, disk)
	}
}
