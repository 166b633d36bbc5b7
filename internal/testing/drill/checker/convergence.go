package checker

import (
	"fmt"
	"maps"
	"slices"

	"evac/internal/testing/drill/history"
)

// convergenceCheck compares the recorded state of the VMs with what the hosts hold.
type convergenceCheck struct {
	state     *history.FinalState
	groupSize int
	// agents holds the running agents, and vms each VM under both its name and its ID.
	agents      map[string]history.HostStatus
	vms         map[string]history.VMStatus
	usableCount int
	// instanceHosts lists the host of each instance by VM name; memberships counts replicas of VM
	// groups by host.
	instanceHosts map[string][]string
	memberships   map[string]int
	problems      []string
}

// ListConvergenceProblems returns how state falls short of the convergence promise: each VM has one
// instance, on its recorded owner; nothing leaks; and groups and disks are at the full strength
// that the hosts allow. A failed query is one problem, and the checks that need its answer are omitted.
func ListConvergenceProblems(groupSize int, state *history.FinalState) []string {
	v := &convergenceCheck{
		state: state, groupSize: groupSize, agents: map[string]history.HostStatus{}, vms: map[string]history.VMStatus{},
		instanceHosts: map[string][]string{}, memberships: map[string]int{},
	}
	for _, message := range state.Errors {
		v.addProblem("a query failed: %s", message)
	}
	for _, vm := range state.VMs {
		v.vms[vm.Name], v.vms[vm.ID] = vm, vm
	}
	for _, host := range state.Hosts {
		if host.Gateway {
			continue
		}
		v.agents[host.Host] = host
		if host.State == hostStateReady {
			v.usableCount++
		}
		for _, current := range host.Instances {
			name := v.vms[current.VM].Name
			v.instanceHosts[name] = append(v.instanceHosts[name], host.Host)
		}
	}
	if len(v.agents)+len(state.Unread.Hosts) == 0 {
		v.addProblem("no agent is running")
	}
	for _, vm := range state.VMs {
		v.checkInstance(vm)
		v.checkGroups(vm)
		if vm.State != stateDiskLost {
			v.checkDisk(vm)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(v.agents)) {
		v.checkLeaks(v.agents[name])
		if count := v.agents[name].BackedReplicaCount; count > 0 {
			v.addProblem("host %s has %d replicas that still fetch from the object store", name, count)
		}
	}
	if cluster := state.Cluster; !state.Unread.Cluster && !cluster.IsFullyRedundant() {
		v.addProblem("the cluster reports %d degraded disks, %d VMs with degraded groups, %d degraded catalog shards, and %d of %d shards available",
			len(cluster.DegradedDisks), len(cluster.DegradedGroups), cluster.DegradedCatalogShardCount, cluster.AvailableCatalogShardCount, cluster.CatalogShardCount)
	}
	return v.problems
}

func (v *convergenceCheck) addProblem(format string, arguments ...any) {
	v.problems = append(v.problems, fmt.Sprintf(format, arguments...))
}

// mayKeepReplicas is also true for a degraded host, which gets no new replica or vote but keeps those that it has.
func (v *convergenceCheck) mayKeepReplicas(host string) bool {
	state := v.agents[host].State
	return state == hostStateReady || state == hostStateDegraded || v.state.Unread.HasHost(host)
}

// isWaitingForCapacity reports whether a VM is pending and fits on no usable host.
func isWaitingForCapacity(vm history.VMStatus, state *history.FinalState) bool {
	return (vm.State == statePending || vm.State == stateSuspended) && !slices.ContainsFunc(state.Hosts, func(host history.HostStatus) bool {
		return host.State == hostStateReady && host.MemoryBytes-sumInstanceMemory(host) >= vm.MemoryBytes
	})
}

func (v *convergenceCheck) checkInstance(vm history.VMStatus) {
	hosts := v.instanceHosts[vm.Name]
	switch {
	case vm.State == stateDiskLost || isWaitingForCapacity(vm, v.state):
		if len(hosts) > 0 {
			v.addProblem("VM %s is %s, but has instances on %v", vm.Name, vm.State, hosts)
		}
	case vm.State != stateRunning:
		v.addProblem("VM %s is %s (%s), expected running", vm.Name, vm.State, vm.StateReason)
	case len(hosts) == 0 && v.state.Unread.HasHost(vm.Host):
	case !slices.Equal(hosts, []string{vm.Host}):
		v.addProblem("VM %s has instances on %v, expected one on its owner %s", vm.Name, hosts, vm.Host)
	case !slices.ContainsFunc(v.agents[vm.Host].Instances, func(current history.Instance) bool {
		return v.vms[current.VM].Name == vm.Name && current.Running && current.Epoch == vm.Epoch
	}):
		v.addProblem("the instance of VM %s on %s is not running under the recorded epoch %d", vm.Name, vm.Host, vm.Epoch)
	}
}

func (v *convergenceCheck) checkGroups(vm history.VMStatus) {
	// An even number of voters tolerates no more faults than the next smaller odd number.
	minimumCount := (min(v.groupSize, v.usableCount) - 1) | 1
	for _, kind := range []string{"vm", "disk", "address"} {
		index := slices.IndexFunc(vm.Groups, func(group history.Group) bool { return group.Kind == kind })
		if index < 0 {
			v.addProblem("VM %s has no %s group", vm.Name, kind)
			continue
		}
		group := vm.Groups[index]
		var usableCount int
		for _, voter := range group.Voters {
			v.memberships[voter]++
			if v.mayKeepReplicas(voter) {
				usableCount++
			}
		}
		if usableCount < minimumCount || len(group.Voters) > v.groupSize || len(group.Learners) > 0 {
			v.addProblem("the %s group of VM %s has voters %v, %d of them usable, and learners %v; expected %d to %d usable voters and no learner",
				kind, vm.Name, group.Voters, usableCount, group.Learners, minimumCount, v.groupSize)
		}
	}
}

func hasReplica(host history.HostStatus, vm history.VMStatus) bool {
	return slices.Contains(host.DiskReplicas, vm.Name) || slices.Contains(host.DiskReplicas, vm.ID)
}

func (v *convergenceCheck) checkDisk(vm history.VMStatus) {
	var completeCount, candidateCount int
	for _, host := range v.agents {
		if host.State == hostStateReady && (hasReplica(host, vm) || host.DiskBytes-host.DiskUsedBytes >= vm.DiskBytes) {
			candidateCount++
		}
	}
	for _, replica := range vm.DiskReplicas {
		isPresent := hasReplica(v.agents[replica.Host], vm) || v.state.Unread.HasHost(replica.Host)
		if replica.Complete && isPresent && v.mayKeepReplicas(replica.Host) {
			completeCount++
		}
	}
	if expectedCount := min(diskReplicaCount, candidateCount); completeCount < expectedCount || len(vm.DiskReplicas) > diskReplicaCount {
		v.addProblem("the disk of VM %s records replicas %v, of which usable hosts hold %d complete ones; expected %d", vm.Name, vm.DiskReplicas, completeCount, expectedCount)
	}
}

func (v *convergenceCheck) checkLeaks(host history.HostStatus) {
	unread := v.state.Unread
	for _, m := range host.Migrations {
		v.addProblem("host %s still migrates VM %s from %s to %s, in phase %s", host.Host, m.VM, m.Source, m.Target, m.Phase)
	}
	for _, current := range host.Instances {
		if _, known := v.vms[current.VM]; !known && !unread.HasVM(current.VM) {
			v.addProblem("host %s has an instance of the unknown VM %s", host.Host, current.VM)
		}
	}
	if instanceBytes := sumInstanceMemory(host); host.MemoryUsedBytes > instanceBytes {
		v.addProblem("host %s counts %d bytes of memory as used, but its instances have %d", host.Host, host.MemoryUsedBytes, instanceBytes)
	}
	for _, name := range host.DiskReplicas {
		vm := v.vms[name]
		isRecorded := slices.ContainsFunc(vm.DiskReplicas, func(replica history.DiskReplica) bool { return replica.Host == host.Host })
		if vm.State != stateDiskLost && !isRecorded && !unread.HasVM(name) {
			v.addProblem("host %s holds a replica of disk %s that no record names", host.Host, name)
		}
	}
	for _, name := range host.StandbyCopies {
		if _, known := v.vms[name]; !known && !unread.HasVM(name) {
			v.addProblem("host %s holds a standby copy of the unknown VM %s", host.Host, name)
		}
	}
	knowsAllGroups := !unread.Listing && !unread.Cluster && len(unread.VMs) == 0
	if limit := v.memberships[host.Host] + v.state.Cluster.CatalogShardCount; knowsAllGroups && host.RaftReplicaCount > limit {
		v.addProblem("host %s has %d Raft replicas, but VM groups and catalog shards account for at most %d", host.Host, host.RaftReplicaCount, limit)
	}
	if !unread.Usages {
		v.checkProcesses(host)
	}
}

func (v *convergenceCheck) checkProcesses(host history.HostStatus) {
	index := slices.IndexFunc(v.state.Usages, func(usage history.HostUsage) bool { return usage.Host == host.Host })
	if index < 0 {
		v.addProblem("the processes of host %s were not listed", host.Host)
	} else if guests := v.state.Usages[index].Guests; len(guests) != len(host.Instances) {
		v.addProblem("host %s has %d guest processes, but reports %d instances", host.Host, len(guests), len(host.Instances))
	}
}

// checkConvergence also compares the final state with what the clients saw.
func (c *checker) checkConvergence() {
	if c.history.Final == nil || c.history.Scenario == nil {
		c.addViolation(PromiseConvergence, "the history has no final state or no scenario")
		return
	}
	for _, problem := range ListConvergenceProblems(c.history.Scenario.GroupSize, c.history.Final) {
		c.addViolation(PromiseConvergence, "at %s %s", c.formatTime(c.history.Final.Time), problem)
	}
	for _, name := range slices.Sorted(maps.Keys(c.vms)) {
		switch vm := c.vms[name]; {
		case vm.client == nil || vm.final == nil && c.history.Final.Unread.HasVM(name):
		case vm.final == nil:
			c.addViolation(PromiseConvergence, "VM %s is missing from the final state", name)
		case vm.answeredAtEnd && len(vm.instances) > 0:
			last := vm.instances[len(vm.instances)-1]
			if last.epoch < vm.final.Epoch || last.epoch == vm.final.Epoch && last.host != vm.final.Host {
				c.addViolation(PromiseConvergence, "VM %s answers from host %s under epoch %d, but its record names host %s and epoch %d",
					name, last.host, last.epoch, vm.final.Host, vm.final.Epoch)
			}
		}
	}
}
