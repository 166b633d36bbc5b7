package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/addressrecord"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
	"evac/internal/operator/apiserver"
)

// ConvergenceTimeout bounds the repair of any drift once the faults have ended.
const ConvergenceTimeout = 2 * time.Minute

// maxStepsPerHost ends a wait for convergence early, because a livelock makes virtual time slow.
const maxStepsPerHost = 3000

var vmGroupKinds = []ids.GroupKind{ids.KindVM, ids.KindDisk, ids.KindAddress}

// WaitUntilConverged fails the test fatally unless, within ConvergenceTimeout:
//   - Every VM is in a state that the results of the API calls allow, in GetVM and in ListVMs.
//   - Every acknowledged VM has its ID and its acknowledged updates, and a name and an address of its own.
//   - A running VM has exactly one guest, whose packets pass and whose disk requests complete.
//   - Every VM that should run does, or, with Options.AllowWaitingVMs, says why not and fits nowhere.
//   - A suspended VM has its saved state on a host that stays, and would not fit in place of VMs of lower priorities.
//   - Every boot of a VM has an event.
//   - Disks, VM groups and catalog shards are at full strength on hosts that stay, spread over zones.
//   - No host has a guest, port, reservation, disk replica, Raft replica or pending catalog entry
//     that this does not account for.
//
// It then verifies every page and block of every running VM. No API call may be in progress.
func (c *Cluster) WaitUntilConverged() {
	c.t.Helper()
	var snapshot *clusterSnapshot
	stepLimit := c.stepCount.Load() + maxStepsPerHost*int64(len(c.ListHosts()))
	c.WaitUntil(ConvergenceTimeout, func() error {
		c.deleteForkedCopies()
		snapshot = c.takeSnapshot()
		err := snapshot.findDrift()
		if err != nil && c.stepCount.Load() > stepLimit {
			c.RequireNoError(fmt.Errorf("livelock: after %d steps per host: %w", maxStepsPerHost, err))
		}
		if err != nil {
			return err
		}
		return snapshot.verifyGuests()
	})
	c.oracle.recordConvergence(snapshot.records)
	c.clearLateDeletions()
	c.Logf("converged")
	if c.violationCount.Load() > 0 {
		c.t.FailNow()
	}
}

// clusterSnapshot is one comparison of the cluster with its expected state.
type clusterSnapshot struct {
	*Cluster
	processes map[ids.HostID]*process
	// staying holds the running hosts that are not leaving, and zoneCount counts their zones.
	staying   map[ids.HostID]*Host
	zoneCount int
	apiHost   *Host
	replicas  map[ids.GroupID]map[ids.HostID]multiraft.GroupInfo

	// The checks of the VMs fill in what the hosts are expected to hold.
	records      []vmrecord.Record
	guests       []*guest
	diskReplicas map[ids.HostID][]ids.VMID
}

// verifyGuests returns an error if a guest has ended since the snapshot, as after a move that rebalances the
// fleet. Any other failed read is fatal.
func (s *clusterSnapshot) verifyGuests() error {
	s.t.Helper()
	for _, g := range s.guests {
		g.verifyMemory()
		err := g.verifyDisk()
		s.oracle.mu.Lock()
		isRunning := g.isRunningLocked()
		s.oracle.mu.Unlock()
		if !isRunning {
			return errors.Join(fmt.Errorf("the guest of VM %s stopped running during its verification", g.config.Name), err)
		}
		s.RequireNoError(err)
	}
	return nil
}

func (c *Cluster) takeSnapshot() *clusterSnapshot {
	s := &clusterSnapshot{
		Cluster: c, processes: map[ids.HostID]*process{}, staying: map[ids.HostID]*Host{},
		replicas: map[ids.GroupID]map[ids.HostID]multiraft.GroupInfo{}, diskReplicas: map[ids.HostID][]ids.VMID{},
	}
	for _, host := range c.ListHosts() {
		p := host.process.Load()
		if p == nil {
			continue
		}
		s.processes[p.id] = p
		if !p.node.Controller.GetState().IsLeaving() {
			s.staying[p.id], s.apiHost = host, host
		}
		for _, info := range p.node.Groups.ListLocalGroups() {
			if s.replicas[info.Group] == nil {
				s.replicas[info.Group] = map[ids.HostID]multiraft.GroupInfo{}
			}
			s.replicas[info.Group][p.id] = info
		}
	}
	s.zoneCount = s.countZones(slices.Collect(maps.Keys(s.staying)))
	return s
}

func (s *clusterSnapshot) countZones(hosts []ids.HostID) int {
	zones := map[string]bool{}
	for _, host := range hosts {
		zones[s.staying[host].Zone] = true
	}
	return len(zones)
}

// findDrift inspects the replicas before it calls the API, which is slow while groups are down.
func (s *clusterSnapshot) findDrift() error {
	if s.apiHost == nil {
		return errors.New("every host is down or leaving")
	}
	for _, group := range catalog.ListGroups() {
		if err := s.checkGroup(group, catalog.VoterCount); err != nil {
			return err
		}
	}
	names := map[string]expectation{}
	for group := range s.replicas {
		if group.Kind == ids.KindCatalog {
			continue
		}
		if err := s.checkGroup(group, int(s.groupSize.Load())); err != nil {
			return err
		}
	}
	for group := range s.replicas {
		if group.Kind == ids.KindCatalog {
			continue
		}
		record, err := s.checkVMGroups(group)
		if err != nil {
			return err
		}
		if group.Kind == ids.KindVM {
			if names[record.Spec.Name], err = s.checkVM(record); err != nil {
				return fmt.Errorf("VM %s (%s): %w", record.Spec.Name, record.ID, err)
			}
			s.records = append(s.records, record)
		}
	}
	if err := errors.Join(s.checkHosts(), s.checkSuspendedVMs(), s.checkExpectations(names), s.oracle.checkRecords(s.records)); err != nil {
		return err
	}
	return s.checkCatalog(s.records)
}

// checkPlacement requires hosts to be the given number of staying hosts, in as many zones as possible.
func (s *clusterSnapshot) checkPlacement(hosts []ids.HostID, count int) error {
	count = min(count, len(s.staying))
	if len(hosts) != count || slices.ContainsFunc(hosts, func(host ids.HostID) bool { return s.staying[host] == nil }) {
		return fmt.Errorf("hosts %v are not %d running hosts that stay", hosts, count)
	}
	if zoneCount, expected := s.countZones(hosts), min(count, s.zoneCount); zoneCount != expected {
		return fmt.Errorf("hosts %v are in %d zones, expected %d", hosts, zoneCount, expected)
	}
	return nil
}

func (s *clusterSnapshot) getLeader(group ids.GroupID) (*process, multiraft.GroupInfo) {
	for host, info := range s.replicas[group] {
		if info.IsLeader {
			return s.processes[host], info
		}
	}
	return nil, multiraft.GroupInfo{}
}

func (s *clusterSnapshot) checkGroup(group ids.GroupID, voterCount int) error {
	leader, info := s.getLeader(group)
	holders := slices.Sorted(maps.Keys(s.replicas[group]))
	if leader == nil {
		return fmt.Errorf("group %s has replicas on %v and no leader", group, holders)
	}
	voters := slices.Sorted(slices.Values(info.Voters))
	// A group takes a cordoned host only to reach placement.MinVoterCount.
	eligibleCount := 0
	for host := range s.staying {
		if state := s.processes[host].node.Controller.GetState(); !state.Cordoned || state.IsLastResort || slices.Contains(voters, host) {
			eligibleCount++
		}
	}
	eligibleCount = min(max(eligibleCount, placement.MinVoterCount), len(s.staying))
	// A fleet that is too small may keep one failed voter if that does not raise the quorum.
	if eligibleCount < voterCount && len(voters) == eligibleCount|1 {
		voters = slices.DeleteFunc(voters, func(host ids.HostID) bool { return s.processes[host] == nil })
	}
	if len(info.Learners)+len(info.OutgoingVoters)+len(info.Unverified) > 0 || !slices.Equal(holders, voters) {
		return fmt.Errorf("group %s has replicas on %v, but its leader reports %+v", group, holders, info)
	}
	for host, replica := range s.replicas[group] {
		if !replica.Settled || replica.Leader != leader.id {
			return fmt.Errorf("the replica of group %s on %s is behind: %+v", group, host, replica)
		}
	}
	if err := s.checkPlacement(voters, min(voterCount, eligibleCount)); err != nil {
		return fmt.Errorf("group %s: %w", group, err)
	}
	return nil
}

// checkVMGroups requires that all three groups of a VM exist if one does.
func (s *clusterSnapshot) checkVMGroups(group ids.GroupID) (vmrecord.Record, error) {
	vm := ids.VMID(group.Key)
	for _, kind := range vmGroupKinds {
		if s.replicas[vm.GetGroup(kind)] == nil {
			return vmrecord.Record{}, fmt.Errorf("group %s exists without a %s group", group, kind)
		}
	}
	leader, _ := s.getLeader(vm.GetGroup(ids.KindVM))
	record, _, _ := vmrecord.Type.GetLocal(leader.node.Groups, vm)
	return record, nil
}

// checkVM returns the state that the VM has converged to.
func (s *clusterSnapshot) checkVM(record vmrecord.Record) (expectation, error) {
	leader, _ := s.getLeader(record.ID.GetGroup(ids.KindDisk))
	disk, _, _ := diskrecord.Type.GetLocal(leader.node.Groups, record.ID)
	if err := s.checkPlacement(disk.ListCompleteHosts(), placement.DiskReplicaCount); err != nil || disk.Lost || len(disk.Replicas) != len(disk.ListCompleteHosts()) {
		return 0, errors.Join(fmt.Errorf("its disk is %+v", disk), err)
	}
	for _, host := range disk.ListHosts() {
		s.diskReplicas[host] = append(s.diskReplicas[host], record.ID)
		for _, kind := range vmGroupKinds {
			if _, ok := s.replicas[record.ID.GetGroup(kind)][host]; !ok {
				return 0, fmt.Errorf("host %s has a disk replica, but none of the %s group", host, kind)
			}
		}
	}
	leader, _ = s.getLeader(record.ID.GetGroup(ids.KindAddress))
	if address, _, _ := addressrecord.Type.GetLocal(leader.node.Groups, record.ID); address.Owner != record.Owner.Host || address.Suspended {
		return 0, fmt.Errorf("its address is %+v, but its owner is %+v", address, record.Owner)
	}
	if record.Intent == vmrecord.IntentStopped && !record.HasOwner() {
		return expectStopped, nil
	}
	if s.options.AllowWaitingVMs && record.Intent == vmrecord.IntentRunning && !record.HasOwner() && record.WaitReason != "" && !s.hasRoom(record) {
		return expectRunning, nil
	}
	if record.Intent != vmrecord.IntentRunning || !record.Booted || record.Migration != nil || record.PageSource.Host != 0 || s.staying[record.Owner.Host] == nil {
		record.Events = nil
		return 0, fmt.Errorf("it is neither running nor stopped: %+v", record)
	}
	return expectRunning, s.checkGuest(record)
}

// hasRoom reports whether any host could start the VM. Only one that lost a host may use the reserve.
func (s *clusterSnapshot) hasRoom(record vmrecord.Record) bool {
	for host := range s.staying {
		load := s.processes[host].node.Controller.GetLoad().Memory
		if load.GetAvailableBytes(record.RestartCause != "" || record.Unfenced) >= record.Spec.MemoryBytes {
			return true
		}
	}
	return false
}

func (s *clusterSnapshot) checkGuest(record vmrecord.Record) error {
	s.oracle.mu.Lock()
	defer s.oracle.mu.Unlock()
	vm := s.oracle.vms[record.ID]
	if vm == nil || len(vm.guests) != 1 {
		return errors.New("it does not have exactly one guest")
	}
	g := slices.Collect(maps.Keys(vm.guests))[0]
	if !g.isRunningLocked() || g.boot.id != record.BootID || g.config.Epoch != record.Epoch || g.process.id != record.Owner.Host || g.throttle != 0 {
		return fmt.Errorf("its guest of epoch %d on %s does not run boot %s of epoch %d unthrottled", g.config.Epoch, g.process.host.Name, record.BootID, record.Epoch)
	}
	maxAge := 2*cmp.Or(s.oracle.workloads[vm.name], s.options.Workload).Interval + liveness.SuspectTimeout/4
	if vm.packetEpoch != record.Epoch || time.Since(vm.lastPacketTime) > maxAge || time.Since(g.lastDiskTime) > maxAge {
		return fmt.Errorf("its last packet passed at %s and its last disk request completed at %s", formatTime(vm.lastPacketTime), formatTime(g.lastDiskTime))
	}
	s.guests = append(s.guests, g)
	return nil
}

func (s *clusterSnapshot) checkHosts() error {
	guestCounts, memoryBytes := map[*process]int{}, map[*process]int64{}
	for _, g := range s.guests {
		guestCounts[g.process]++
		memoryBytes[g.process] += g.config.MemoryBytes
	}
	for id, p := range s.processes {
		name := p.host.Name
		p.mu.Lock()
		portCount := len(p.ports)
		p.mu.Unlock()
		if instanceCount := len(p.node.Supervisor.ListInstances()); instanceCount != guestCounts[p] || portCount != guestCounts[p] {
			return fmt.Errorf("%s has %d instances and %d ports, expected %d", name, instanceCount, portCount, guestCounts[p])
		}
		if load, regionBytes := p.node.Controller.GetLoad().Memory, p.getRegionBytes(); load.UsedBytes != memoryBytes[p] || regionBytes != load.UsedBytes+load.CachedBytes {
			return fmt.Errorf("%s counts %d used and %d cached bytes of memory and holds %d, expected %d used", name, load.UsedBytes, load.CachedBytes, regionBytes, memoryBytes[p])
		}
		if replicas, expected := p.node.Disks.GetUsage().Replicas, slices.Sorted(slices.Values(s.diskReplicas[id])); !slices.Equal(replicas, expected) {
			return fmt.Errorf("%s has replicas of disks %v, expected %v", name, replicas, expected)
		}
		for shard := range catalog.Shard(catalog.ShardCount) {
			if pending := (&catalog.Client{Groups: p.node.Groups}).ListPendingEntries(shard); len(pending) > 0 {
				return fmt.Errorf("%s has a catalog entry of VM %s in state %d", name, pending[0].Record.Spec.Name, pending[0].State)
			}
			if pending := (&catalog.Client{Groups: p.node.Groups}).ListPendingReplacements(shard); len(pending) > 0 {
				return fmt.Errorf("%s has a pending replacement of VM %s", name, pending[0].Replacement.Spec.Name)
			}
		}
	}
	return nil
}

func (s *clusterSnapshot) checkExpectations(states map[string]expectation) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for name, allowed := range s.expectations {
		if state := cmp.Or(states[name], expectAbsent); state&allowed == 0 {
			return fmt.Errorf("VM %s is in state %03b, expected one of %03b (the bits are stopped, running, absent)", name, state, allowed)
		}
	}
	return nil
}

func (s *clusterSnapshot) checkCatalog(records []vmrecord.Record) error {
	listing, err := CallAPI(s.apiHost, (*apiserver.Server).ListVMs, &evacv1.ListVMsRequest{})
	if err != nil {
		return err
	}
	events, err := s.apiHost.ListEvents("")
	if err != nil {
		return err
	}
	listed, reportedBoots := map[string]*evacv1.VM{}, map[string]bool{}
	for _, vm := range listing.Vms {
		listed[vm.Id] = vm
	}
	for _, event := range events {
		if event.Type == string(vmrecord.EventStarted) || (event.Type == string(vmrecord.EventRestarted) && event.Cause != "") {
			reportedBoots[event.BootId] = true
		}
	}
	if len(listed) != len(records) {
		return fmt.Errorf("the catalog lists %d VMs, but %d have groups: %v", len(listed), len(records), listing.Vms)
	}
	s.oracle.mu.Lock()
	defer s.oracle.mu.Unlock()
	for _, record := range records {
		vm, expectedState := listed[record.ID.String()], evacv1.VMState_VM_STATE_RUNNING
		if record.Intent == vmrecord.IntentStopped {
			expectedState = evacv1.VMState_VM_STATE_STOPPED
		} else if record.IsSuspended() {
			expectedState = evacv1.VMState_VM_STATE_SUSPENDED
		} else if !record.HasOwner() {
			expectedState = evacv1.VMState_VM_STATE_PENDING
		}
		if vm.GetState() != expectedState || vm.Epoch != uint64(record.Epoch) || len(vm.DiskReplicas) != min(placement.DiskReplicaCount, len(s.staying)) {
			return fmt.Errorf("the catalog lists VM %s of epoch %d as %v", record.Spec.Name, record.Epoch, vm)
		}
		for _, boot := range cmp.Or(s.oracle.vms[record.ID], &vmModel{}).boots {
			if !reportedBoots[boot.id.String()] && !boot.mayLackEvent {
				return fmt.Errorf("boot %s of VM %s has no event", boot.id, record.Spec.Name)
			}
		}
	}
	return nil
}

// logState adds every host's replicas and instances to the log.
func (c *Cluster) logState() {
	for _, p := range c.takeSnapshot().processes {
		for _, info := range p.node.Groups.ListLocalGroups() {
			var state any
			switch vm := ids.VMID(info.Group.Key); info.Group.Kind {
			case ids.KindVM:
				state, _, _ = vmrecord.Type.GetLocal(p.node.Groups, vm)
			case ids.KindDisk:
				state, _, _ = diskrecord.Type.GetLocal(p.node.Groups, vm)
			case ids.KindAddress:
				state, _, _ = addressrecord.Type.GetLocal(p.node.Groups, vm)
			}
			c.Logf("STATE %s (%s): %+v %+v", p.host.Name, p.id, info, state)
		}
		for _, instance := range p.node.Supervisor.ListInstances() {
			c.Logf("STATE %s: instance %v, running %t, incoming %+v, outgoing %+v", p.host.Name, instance.Key, instance.Running, instance.Incoming, instance.Outgoing)
		}
	}
}
