package simulation

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/memory"
	"evac/internal/route/routelease"
	"evac/internal/vm/driver"
)

// oracle holds what the guests have done and what left the gateways. It shares no state with the
// agents.
type oracle struct {
	cluster *Cluster
	// noise is the source of incompressible page content.
	noise []byte
	// packetMu orders the verdicts of all gateways. It is acquired before mu.
	packetMu sync.Mutex

	// mu guards the fields below, and those of every vmModel and guest.
	mu          sync.Mutex
	vms         map[ids.VMID]*vmModel
	workloads   map[string]Workload
	startCounts map[ids.HostID]int
	// faulty holds the processes that a fault has affected since the last convergence.
	faulty map[*process]bool
	// dataFaults holds when a fault last changed the files of a host, until the repair is certain. The time is
	// zero for an erasure, which leaves no latent damage and so is repaired at the next convergence.
	dataFaults map[*Host]time.Time
	// faultyFiles holds the names in the disks directory of each of those hosts, before its faults.
	faultyFiles map[*Host][]string
	// retained holds the names of the acknowledged VMs whose deletion has not been requested.
	retained map[ids.VMID]string
	// updateCounts holds the results of the acknowledged calls of Host.IncrementLabel, in any order.
	updateCounts map[ids.VMID][]int
}

// vmModel is the expected state of one VM. It exists from the start of the VM's first guest.
type vmModel struct {
	id     ids.VMID
	name   string
	guests map[*guest]struct{}
	boots  []*bootModel
	disk   diskModel
	// mayRestart is true if a fault or a request since the last convergence justifies a new boot.
	mayRestart bool
	// mayLoseDisk is true if a fault since the last convergence has stopped the hosts of all complete replicas.
	mayLoseDisk bool
	// mayHaveFork is true once a recovery may have lost a write: an acknowledged one, or one whose outcome no guest has seen.
	mayHaveFork bool
	// isDiskDeleted is true once a host has removed a disk replica because the VM's deletion was committed.
	isDiskDeleted bool
	// successors have run under the name or the address of this VM after its deletion.
	successors []*vmModel
	// ignoresPause makes Pause wait until its context ends.
	ignoresPause atomic.Bool

	packetEpoch    ids.Epoch
	lastPacketTime time.Time
	stats          VMStats
}

// bootModel is the expected state of one boot, on whichever host it runs.
type bootModel struct {
	id ids.BootID
	// epoch is that of the first guest.
	epoch ids.Epoch
	// isSaved is true from the pause for a suspension until a guest continues it.
	isSaved bool
	// savedCopies holds the copies of the latest suspension, by the data that their keepers hold.
	savedCopies map[*[]byte]*savedCopyModel
	// pageVersions counts the writes to each page.
	pageVersions []uint32
	pattern      WritePattern
	startTime    time.Time
	running      *guest
	// pauseCount identifies the only device state from which the boot may continue.
	pauseCount uint64
	// mayLackEvent is set by allowRecoveryOfVMs.
	mayLackEvent bool
}

// VMStats describes a VM as its guests and the gateways saw it.
type VMStats struct {
	BootCount int
	// MaxPacketGap is the longest time between two packets that passed a gateway.
	MaxPacketGap time.Duration
	// StalePacketCount and FailedWriteCount count the rejections by gateways and by the disk.
	StalePacketCount, FailedWriteCount int
	AcknowledgedWriteCount             int
}

func newOracle(c *Cluster) *oracle {
	o := &oracle{
		cluster: c, noise: make([]byte, 256*memory.PageSize), vms: map[ids.VMID]*vmModel{},
		workloads: map[string]Workload{}, startCounts: map[ids.HostID]int{}, faulty: map[*process]bool{},
		dataFaults: map[*Host]time.Time{}, faultyFiles: map[*Host][]string{}, retained: map[ids.VMID]string{}, updateCounts: map[ids.VMID][]int{},
	}
	random := c.NewRandom(0)
	for index := range o.noise {
		o.noise[index] = byte(random.Uint32())
	}
	return o
}

func (o *oracle) recordStart(host ids.HostID) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.startCounts[host]++
}

func (o *oracle) getStartCount(host ids.HostID) int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.startCounts[host]
}

func (o *oracle) listGuestsLocked(include func(*guest) bool) (guests []*guest) {
	for _, vm := range o.vms {
		for g := range vm.guests {
			if include(g) {
				guests = append(guests, g)
			}
		}
	}
	return guests
}

func (o *oracle) recordFault(p *process) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.faulty[p] = true
	for _, g := range o.listGuestsLocked(func(g *guest) bool { return g.process == p }) {
		g.vm.mayRestart = true
	}
}

func (o *oracle) recordDataFault(host *Host) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.recordFaultyFilesLocked(host)
	o.dataFaults[host] = time.Now()
}

func (o *oracle) recordErasure(host *Host) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.recordFaultyFilesLocked(host)
	if _, isFaulty := o.dataFaults[host]; !isFaulty {
		o.dataFaults[host] = time.Time{}
	}
}

func (o *oracle) recordFaultyFilesLocked(host *Host) {
	if _, isFaulty := o.dataFaults[host]; !isFaulty {
		delete(o.faultyFiles, host)
	}
	names, _ := host.files.Load().List(diskDirectory) // An erased host has no such directory.
	o.faultyFiles[host] = append(o.faultyFiles[host], names...)
}

// countFaultyHolders counts the hosts other than remover that have had a data fault, and a replica of disk then or now.
func (o *oracle) countFaultyHolders(disk ids.VMID, remover *Host) (count int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for host := range o.dataFaults {
		if host != remover && len(selectIndexFiles(o.faultyFiles[host], disk))+len(listIndexFiles(host.files.Load(), disk)) > 0 {
			count++
		}
	}
	return count
}

// recordCrash ends p and its guests in one step.
func (o *oracle) recordCrash(p *process, captureFiles func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	captureFiles()
	p.crash()
	o.recordKeeperLossLocked(p.host)
	for _, g := range o.listGuestsLocked(func(g *guest) bool { return g.process == p }) {
		g.vm.mayRestart = true
		g.terminateLocked()
	}
	for _, kept := range p.keptGuests {
		kept.guest.vm.mayRestart = true
	}
}

func (o *oracle) recordConvergence(records []vmrecord.Record) {
	o.mu.Lock()
	defer o.mu.Unlock()
	clear(o.faulty)
	maps.DeleteFunc(o.dataFaults, func(_ *Host, faultTime time.Time) bool { return faultTime.IsZero() })
	for _, record := range records {
		o.retained[record.ID] = record.Spec.Name
		if vm := o.vms[record.ID]; vm != nil {
			vm.name = record.Spec.Name // A conflict after a recovery renames a VM.
		}
	}
	for _, vm := range o.vms {
		vm.mayRestart, vm.mayLoseDisk = len(vm.guests) == 0, false
	}
	for _, record := range records {
		if vm := o.vms[record.ID]; vm != nil && record.IsSuspended() {
			vm.mayRestart = false
		}
	}
}

func (o *oracle) recordPacket(id ids.VMID, epoch ids.Epoch, verdict routelease.Verdict) {
	o.mu.Lock()
	defer o.mu.Unlock()
	switch vm := o.vms[id]; {
	case verdict == routelease.VerdictStale:
		vm.stats.StalePacketCount++
	case verdict != routelease.VerdictAccepted:
	case epoch < vm.packetEpoch:
		o.cluster.reportViolation("VM %s: a packet of epoch %d passed a gateway after one of epoch %d", vm.name, epoch, vm.packetEpoch)
	default:
		if !vm.lastPacketTime.IsZero() {
			vm.stats.MaxPacketGap = max(vm.stats.MaxPacketGap, time.Since(vm.lastPacketTime))
		}
		vm.packetEpoch, vm.lastPacketTime = epoch, time.Now()
		o.checkSenderLocked(vm)
	}
}

func (o *oracle) sumDiskBytes(disks []ids.VMID) (byteCount int64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, disk := range disks {
		if vm := o.vms[disk]; vm != nil {
			byteCount += int64(len(vm.disk.blocks)) * driver.BlockSize
		}
	}
	return byteCount
}

// forEachVM calls visit under the mutex for every VM that has had the name.
func (o *oracle) forEachVM(name string, visit func(*vmModel)) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, vm := range o.vms {
		if vm.name == name {
			visit(vm)
		}
	}
}

// AllowRestart permits new boots of a VM until the cluster has converged.
func (c *Cluster) AllowRestart(name string) {
	c.oracle.forEachVM(name, func(vm *vmModel) { vm.mayRestart = true })
}

// KillGuests ends the VM's guest processes, on host only unless host is nil.
func (c *Cluster) KillGuests(name string, host *Host) {
	c.Logf("kill the guests of %s", name)
	c.oracle.forEachVM(name, func(vm *vmModel) {
		for _, g := range slices.Collect(maps.Keys(vm.guests)) {
			if host == nil || g.process.host == host {
				vm.mayRestart = true
				g.terminateLocked()
			}
		}
	})
}

// SetWorkload changes the workload of the VM, from its next tick on.
func (c *Cluster) SetWorkload(name string, workload Workload) {
	c.oracle.mu.Lock()
	defer c.oracle.mu.Unlock()
	c.oracle.workloads[name] = workload
}

// GetVMStats returns the statistics of the VM whose packets passed last under name.
func (c *Cluster) GetVMStats(name string) (stats VMStats) {
	var latest time.Time
	c.oracle.forEachVM(name, func(vm *vmModel) {
		if !vm.lastPacketTime.Before(latest) {
			latest, stats = vm.lastPacketTime, vm.stats
			stats.BootCount = len(vm.boots)
		}
	})
	return stats
}

// ListGuestHosts returns the hosts on which a guest of the VM is executing.
func (c *Cluster) ListGuestHosts(name string) (hosts []*Host) {
	c.oracle.forEachVM(name, func(vm *vmModel) {
		for g := range vm.guests {
			if g.isRunningLocked() {
				hosts = append(hosts, g.process.host)
			}
		}
	})
	return hosts
}

// SetPauseIgnored makes the guests of a VM keep running when they are asked to pause.
func (c *Cluster) SetPauseIgnored(name string, isIgnored bool) {
	c.oracle.forEachVM(name, func(vm *vmModel) { vm.ignoresPause.Store(isIgnored) })
}
