package placement

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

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
	// IsFleetWide selects the disks that such requests have announced instead, whatever their hosts.
	IsFleetWide bool `cbor:"3,keyasint,omitempty"`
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
	return p.callLowestHost(ctx, disk.Hosts, SharedDisksRequest{Subject: disk, IsAnnouncement: true})
}

// announceDiskToFleet calls the lowest agent that answers, which thus orders all concurrent admissions.
func (p *Placer) announceDiskToFleet(ctx context.Context, disk SharedDisk) ([]SharedDisk, error) {
	var hosts []ids.HostID
	for _, member := range hoststate.ListGossipedMembers(p.Members, hoststate.State.IsRunningAgent) {
		hosts = append(hosts, member.ID)
	}
	return p.callLowestHost(ctx, hosts, SharedDisksRequest{Subject: disk, IsAnnouncement: true, IsFleetWide: true})
}

func (p *Placer) callLowestHost(ctx context.Context, hosts []ids.HostID, request SharedDisksRequest) ([]SharedDisk, error) {
	var errs []error
	for _, host := range slices.Sorted(slices.Values(hosts)) {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		shared, err := SharedDisksMethod.Call(ctx, p.Transport, host, request)
		if cancel(); err == nil {
			return shared, nil
		}
		errs = append(errs, err)
	}
	return nil, errors.Join(errs...)
}

// DiskRisk has the first invariant of package diskrisk that a disk violates. Its zero value has none.
type DiskRisk struct {
	FirstCopy, SecondCopy diskrisk.Assessment
	Space                 diskrisk.SpaceAssessment
}

// RecordedDisks collects the inputs of package diskrisk from the catalog.
type RecordedDisks struct {
	// Used has the disks with data on the hosts of their complete copies. Replicas is the argument of diskrisk.Fleet.AddReplicas.
	Used, Replicas []diskrisk.Disk
}

// AddVM adds the disk of vm.
func (r *RecordedDisks) AddVM(vm *catalog.Summary) {
	disk := diskrisk.Disk{ID: vm.Record.ID, Bytes: vm.Record.Spec.DiskBytes}
	for _, replica := range vm.DiskReplicas {
		disk.Hosts = append(disk.Hosts, replica.Host)
	}
	if r.Replicas = append(r.Replicas, disk); vm.IsDiskUsed() {
		disk.Hosts = vm.ListCompleteHosts()
		r.Used = append(r.Used, disk)
	}
}

// AdmitDisk assesses disk together with the recorded ones and with those that are being admitted. Concurrent admissions count it from now on,
// so the caller must call WithdrawDisk if it does not go on to use the disk.
func (p *Placer) AdmitDisk(ctx context.Context, disk diskrisk.Disk, listRecorded func() RecordedDisks) (risk DiskRisk, err error) {
	emptyFleet := BuildFleet(p.Members)
	isRevocable := emptyFleet.GetNotice(disk.Hosts) > 0
	if !isRevocable && !emptyFleet.ExpectsNotices() {
		return risk, nil
	}
	var shared []SharedDisk
	if isRevocable {
		if shared, err = p.announceDisk(ctx, SharedDisk{Disk: disk}); err != nil {
			return risk, fmt.Errorf("list the other disks on hosts %v: %w", disk.Hosts, err)
		}
	}
	// In this order, a concurrent creation is in at least one of the two lists.
	announced, err := p.announceDiskToFleet(ctx, SharedDisk{Disk: disk})
	if err != nil {
		return risk, fmt.Errorf("list the disks that are being admitted: %w", err)
	}
	recorded, concurrent := listRecorded(), SelectDisks(announced, false)
	replicas := mergeDisks([]diskrisk.Disk{disk}, concurrent, recorded.Replicas)
	fleet := emptyFleet.AddReplicas(replicas)
	if risk.FirstCopy = fleet.AssessDisk(disk, SelectDisks(shared, false)); risk.FirstCopy.IsAtRisk() {
		return risk, nil
	}
	if risk.Space = fleet.FindDisksShortOfSpace([]diskrisk.Disk{disk})[disk.ID]; risk.Space.IsShort {
		return risk, nil
	}
	previousFleet := emptyFleet.AddReplicas(slices.DeleteFunc(replicas, func(other diskrisk.Disk) bool { return other.ID == disk.ID }))
	risk.SecondCopy = fleet.AssessSecondCopy(disk, mergeDisks(concurrent, recorded.Used), previousFleet)
	return risk, nil
}

// mergeDisks gives each disk its largest size, and its hosts in the last list that has it.
func mergeDisks(lists ...[]diskrisk.Disk) []diskrisk.Disk {
	disks := map[ids.VMID]diskrisk.Disk{}
	for _, disk := range slices.Concat(lists...) {
		if disk.Bytes = max(disk.Bytes, disks[disk.ID].Bytes); len(disk.Hosts) == 0 {
			disk.Hosts = disks[disk.ID].Hosts
		}
		disks[disk.ID] = disk
	}
	return slices.Collect(maps.Values(disks))
}

// WithdrawDisk undoes AdmitDisk. An announcement that it misses expires.
func (p *Placer) WithdrawDisk(ctx context.Context, disk ids.VMID, hosts []ids.HostID) {
	withdrawn := SharedDisk{Disk: diskrisk.Disk{ID: disk, Hosts: hosts}}
	if _, _ = p.announceDisk(ctx, withdrawn); BuildFleet(p.Members).ExpectsNotices() {
		_, _ = p.announceDiskToFleet(ctx, withdrawn)
	}
}
