package simulation

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/control/recovery"
	"evac/internal/disk/replicastore"
)

// This file crashes a holder of a disk just after a change of its replica set, and keeps it down until the disk is usable.

const (
	multiExtentVMCount   = 2
	multiExtentDiskBytes = 5 * replicastore.ExtentBytes / 2
	// blockedStartTimeout is the time after which an operator acts on a disk that is not reported lost.
	blockedStartTimeout = time.Minute
	// recordPollInterval bounds the time from the commit of a change to its detection.
	recordPollInterval = 20 * time.Millisecond
)

// drawSlowCopyOptions returns a fleet whose links need 1 to 5 s for the 40 blocks that a guest uses.
func drawSlowCopyOptions(seed uint64, groupSize int) Options {
	random := rand.New(rand.NewPCG(seed, 1<<34))
	return Options{
		Seed: seed, GroupSize: groupSize, HostCount: 3 + random.IntN(5), HasObjectStore: random.IntN(3) == 0,
		BlockStride: 8, Workload: Workload{Interval: IdleWorkload.Interval}, ConfigureNode: disableStandby,
		DiskBytes: 2 * multiExtentVMCount * multiExtentDiskBytes, LinkBytesPerSecond: []int64{50e3, 80e3, 200e3}[random.IntN(3)],
	}
}

// createMultiExtentVMs returns when the guests have written most of their blocks.
func createMultiExtentVMs(c *Cluster) {
	for index := range multiExtentVMCount {
		c.RequireNoError(getAPIHost(c).CreateVM(&evacv1.VMSpec{Name: fmt.Sprintf("vm-%d", index), DiskBytes: multiExtentDiskBytes}))
	}
	time.Sleep(15 * time.Second)
	c.WaitUntilConverged()
}

// transientFault can cost a host its membership in a replica set, but leaves its files intact.
type transientFault struct {
	begin, end func(*Host)
}

func newStorageFault(fault StorageFault) transientFault {
	return transientFault{func(host *Host) { host.SetStorageFault(fault) }, func(host *Host) { host.SetStorageFault(StorageFault{}) }}
}

var (
	isolationFault  = transientFault{(*Host).Isolate, (*Host).EndIsolation}
	restartFault    = transientFault{(*Host).Crash, (*Host).Start}
	stallFault      = newStorageFault(StorageFault{AreReplicasStalled: true})
	drainFault      = transientFault{drainHost, func(host *Host) { setCordoned(host.cluster, false, host) }}
	transientFaults = []transientFault{
		drainFault, isolationFault, isolationFault, restartFault, restartFault, stallFault, stallFault, newStorageFault(StorageFault{IsFullAtWrite: true}),
	}
)

// aimedFaults times each fault of a disk's holders by the change of the record that the previous one has caused.
type aimedFaults struct {
	*episode
	disk ids.VMID
	// faulty holds the hosts that have a transient fault, and faults holds those faults.
	faulty []*Host
	faults map[*Host]transientFault
}

// planAimedCrash keeps the fault budget: one host stays down, and every other fault is transient.
func (e *episode) planAimedCrash() []string {
	name := fmt.Sprintf("vm-%d", e.random.IntN(multiExtentVMCount))
	vm, err := getAPIHost(e.Cluster).GetVM(name)
	e.RequireNoError(err)
	// These draws depend on the run, so they have a stream of their own.
	a := &aimedFaults{episode: &episode{Cluster: e.Cluster, random: e.NewRandom(e.random.Uint64())}, disk: parseVMID(vm), faults: map[*Host]transientFault{}}
	stepCount, plans := drawElement(e, []int{1, 2, 3, 3, 4, 4, 4, 5, 5, 6, 8}), []string{name}
	var cordoned []*Host
	if e.drawOneIn(4) {
		cordoned, plans = listOtherHosts(e.Cluster, getVMHosts(e.Cluster, name).replicas...), append(plans, "Cordons")
	}
	if e.drawOneIn(6) {
		caller := e.drawHost()
		e.addAction(func() { _ = caller.MigrateVM(name, nil) })
		plans = append(plans, "Migration")
	}
	e.addAction(func() {
		setCordoned(e.Cluster, true, cordoned...)
		for range stepCount {
			a.takeStep()
		}
		if host := a.drawHolder(diskrecord.Record.ListCompleteHosts); host != nil {
			a.Logf("%s stays down; the disk is %+v", host.Name, a.getLatestDiskRecord(a.disk))
			host.Crash()
		}
		for len(a.faulty) > 0 {
			a.endFault()
		}
		setCordoned(e.Cluster, false, cordoned...)
	})
	e.finish = e.waitUntilDisksUsable
	return append(plans, fmt.Sprintf("CrashAfter%dSteps", stepCount))
}

// drawHolder returns one of the result of listHolders that has no fault, or nil.
func (a *aimedFaults) drawHolder(listHolders func(diskrecord.Record) []ids.HostID) *Host {
	holders := listHolders(a.getLatestDiskRecord(a.disk))
	for _, host := range a.drawHostOrder() {
		if slices.Contains(holders, host.GetID()) && !slices.Contains(a.faulty, host) {
			return host
		}
	}
	return nil
}

// receivesWrites reports whether host is a member of the open log, or else has a replica.
func receivesWrites(record diskrecord.Record, host ids.HostID) bool {
	return record.Log.HasMember(host) || !record.Log.IsOpen() && record.HasReplica(host)
}

// listTailHolders returns the incomplete members of a log that has fewer than two complete ones.
func listTailHolders(record diskrecord.Record) []ids.HostID {
	members := slices.DeleteFunc(record.ListHosts(), func(host ids.HostID) bool { return !record.Log.HasMember(host) })
	incomplete := slices.DeleteFunc(slices.Clone(members), func(host ids.HostID) bool { return slices.Contains(record.ListCompleteHosts(), host) })
	if len(members)-len(incomplete) >= diskrecord.MinCopyCount {
		return nil
	}
	return incomplete
}

// takeStep begins or ends a fault. It prefers the states in which a merge is the disk's second copy.
func (a *aimedFaults) takeStep() {
	tailHolder, holder := a.drawHolder(listTailHolders), a.drawHolder(diskrecord.Record.ListCompleteHosts)
	if a.drawOneIn(5) {
		holder = a.drawHolder(diskrecord.Record.ListHosts)
	}
	switch {
	case tailHolder != nil && !a.drawOneIn(3):
		a.beginFault(tailHolder, a.drawDuration(3*time.Second))
	case holder != nil && (len(a.faulty) == 0 || len(a.faulty) == 1 && !a.drawOneIn(4)):
		a.beginFault(holder, drawElement(a.episode, []time.Duration{a.drawDuration(time.Second), 12 * time.Second, 12 * time.Second, 12 * time.Second}))
	case len(a.faulty) > 0:
		a.endFault()
	}
}

// beginFault returns just after the removal or discard of the replica on host, or after timeout.
func (a *aimedFaults) beginFault(host *Host, timeout time.Duration) {
	a.faulty, a.faults[host] = append(a.faulty, host), drawElement(a.episode, transientFaults)
	a.Logf("a fault of %s begins", host.Name)
	a.faults[host].begin(host)
	a.waitForMembership(host, false, timeout)
}

// endFault returns just after the start of the resync, or after the removal of a replica that has returned outdated.
func (a *aimedFaults) endFault() {
	index := a.random.IntN(min(len(a.faulty), 2)) // The third is a tail holder.
	host := a.faulty[index]
	a.faulty = slices.Delete(a.faulty, index, index+1)
	a.faults[host].end(host)
	a.waitForMembership(host, !receivesWrites(a.getLatestDiskRecord(a.disk), host.GetID()), a.drawDuration(12*time.Second))
}

// waitForMembership returns a short, random time after the record's membership of host is isMember, or after timeout.
func (a *aimedFaults) waitForMembership(host *Host, isMember bool, timeout time.Duration) {
	for start := time.Now(); time.Since(start) < timeout && receivesWrites(a.getLatestDiskRecord(a.disk), host.GetID()) != isMember; {
		time.Sleep(recordPollInterval)
	}
	time.Sleep(a.drawDuration(drawElement(a.episode, []time.Duration{time.Millisecond, 400 * time.Millisecond, 400 * time.Millisecond, 3 * time.Second})))
}

// waitUntilDisksUsable fails the test fatally if a disk completes no request within ConvergenceTimeout, although the running
// hosts together store every acknowledged block. An operator runs `evac recover` only if a group of the VM stays without a leader,
// and `evac vm recover` only if every running member of the log has restarted, because any of them may have been
// rolled back, or if the former command refuses to rebuild the groups without a source. Neither may lose a write.
func (e *episode) waitUntilDisksUsable() {
	e.t.Helper()
	start, recovered := time.Now(), map[ids.VMID]error{}
	recoverLeaderlessGroups := sync.OnceFunc(e.recoverLeaderlessGroups)
	e.WaitUntil(ConvergenceTimeout, func() error {
		disks := e.oracle.copyDisks(func(id ids.VMID) bool {
			return e.oracle.retained[id] != "" && !e.oracle.vms[id].hasUsedDiskSince(start)
		})
		for id, disk := range disks {
			snapshot, record := e.takeSnapshot(), e.getLatestDiskRecord(id)
			lacksLeader := func(group ids.GroupID) bool { leader, _ := snapshot.getLeader(group); return leader == nil }
			if slices.ContainsFunc(vmGroupKinds, func(kind ids.GroupKind) bool { return lacksLeader(id.GetGroup(kind)) }) {
				if time.Since(start) >= gossipTimeout {
					recoverLeaderlessGroups()
				}
				return fmt.Errorf("a group of VM %s has no leader", id)
			}
			if !record.Lost && time.Since(start) < blockedStartTimeout {
				return fmt.Errorf("disk %s has completed no request: %+v", id, record)
			}
			copies := listStoredCopies(e.ListRunningHosts(), map[ids.VMID]diskModel{id: disk})[id]
			if block, isMissing := findMissingBlock(copies, disk); isMissing {
				e.RequireNoError(fmt.Errorf("after one crash no running host stores value %v of block %d of disk %s: %+v", disk.blocks[block].current, block, id, record))
			}
			hasTrustedHolder := slices.ContainsFunc(append(record.ListCompleteHosts(), listTailHolders(record)...), func(holder ids.HostID) bool {
				p := snapshot.processes[holder]
				return p != nil && !e.hasRestarted(p.host) && receivesWrites(record, holder)
			})
			if _, isRecovered := recovered[id]; !hasTrustedHolder && !isRecovered {
				if slices.ContainsFunc(catalog.ListGroups(), lacksLeader) {
					recoverLeaderlessGroups() // The command finds the VM through the catalog.
				}
				recovered[id] = e.recoverDisk(id)
			}
			return fmt.Errorf("disk %s stays unusable, although the running hosts store every acknowledged block (results of recoveries: %v): %+v", id, recovered, record)
		}
		return nil
	})
}

func (e *episode) hasRestarted(host *Host) bool {
	return host.process.Load() != e.initialProcesses[host]
}

// recoverLeaderlessGroups runs `evac recover`, and follows the advice of each refusal that asks for a source.
func (e *episode) recoverLeaderlessGroups() {
	snapshot := e.takeSnapshot()
	e.allowRecoveryOfVMs(func(vm ids.VMID) bool {
		return e.getLatestDiskRecord(vm).Lost || slices.ContainsFunc(vmGroupKinds, func(kind ids.GroupKind) bool {
			leader, _ := snapshot.getLeader(vm.GetGroup(kind))
			return leader == nil
		})
	})
	response, err := e.sendCheckedRecovery(getAPIHost(e.Cluster), &evacv1.RecoverGroupsRequest{All: true})
	e.t.Logf("an operator recovers the groups without a leader: %v, error %v", response, err)
	for _, plan := range response.GetPlans() {
		if plan.Action == string(recovery.ActionRefuse) && hasFailure(response, "evac vm recover "+plan.Vm+" --source") {
			e.t.Logf("the recovery of %s returned %v", plan.Vm, e.recoverDisk(parseVMID(&evacv1.VM{Id: plan.VmId})))
		}
	}
}

// recoverDisk runs `evac vm recover`, and then names the best copy if nothing proves one current.
func (e *episode) recoverDisk(id ids.VMID) error {
	e.oracle.mu.Lock()
	name := e.oracle.vms[id].name
	e.oracle.mu.Unlock()
	e.t.Logf("an operator recovers the disk of %s", name)
	e.AllowRestart(name)
	request := &evacv1.RecoverGroupsRequest{Vm: name, VmId: id.String()}
	response, err := e.sendCheckedRecovery(getAPIHost(e.Cluster), request)
	if errors.Is(err, recovery.ErrNoSource) && len(response.Plans[0].Copies) > 0 {
		request.Sources = []string{response.Plans[0].Copies[0].Name}
		_, err = e.sendCheckedRecovery(getAPIHost(e.Cluster), request)
	}
	return err
}

// findMissingBlock returns the first block of disk whose value none of copies has.
func findMissingBlock(copies []storedCopy, disk diskModel) (int, bool) {
	for block := range disk.blocks {
		if countCopiesOfBlock(copies, block) == 0 {
			return block, true
		}
	}
	return 0, false
}

// hasUsedDiskSince requires the oracle's mutex.
func (vm *vmModel) hasUsedDiskSince(start time.Time) bool {
	for g := range vm.guests {
		if g.lastDiskTime.After(start) {
			return true
		}
	}
	return false
}
