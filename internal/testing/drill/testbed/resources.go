package testbed

import (
	"crypto/md5" // It is a workload without special instructions, not a checksum.
	"fmt"
	"maps"
	"os"
	"runtime"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"evac/internal/testing/drill/history"
)

// benchmarkBytes takes about half a millisecond to hash.
const benchmarkBytes = 256 << 10

// cpuAccount keeps the CPU time of processes that have ended in the totals of their roles.
type cpuAccount struct {
	mu           sync.Mutex
	processTimes map[int]time.Duration
	roleTimes    map[string]time.Duration
}

// addReading returns the totals by role. roles lacks the processes of history.RoleClients.
func (a *cpuAccount) addReading(processes map[int]processStatus, roles map[int]string) map[string]time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	totals, processTimes := map[string]time.Duration{}, map[int]time.Duration{}
	maps.Copy(totals, a.roleTimes)
	for pid, process := range processes {
		role, hasRole := roles[pid]
		if !hasRole {
			role = history.RoleClients
		}
		totals[role] += max(process.cpuTime-a.processTimes[pid], 0)
		processTimes[pid] = process.cpuTime
	}
	a.processTimes, a.roleTimes = processTimes, totals
	return totals
}

// ListMachines implements Controller.
func (l *Local) ListMachines() []history.Machine { return []history.Machine{{Role: "all"}} }

// SampleMachines implements Controller.
func (l *Local) SampleMachines() ([]history.MachineSample, error) {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	trees := l.getProcessTrees()
	processes, err := listProcesses()
	if err != nil {
		return nil, err
	}
	statistics, err := filesystem.Stat()
	if err != nil {
		return nil, err
	}
	now, cpu := history.Now(), statistics.CPUTotal
	convertSeconds := func(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }
	readPressure := func(resource string) time.Duration {
		if pressure, err := filesystem.PSIStatsForResource(resource); err == nil && pressure.Some != nil {
			return time.Duration(pressure.Some.Total) * time.Microsecond
		}
		return 0
	}
	sample := history.MachineSample{
		Time: now, Clock: now.Sub(0), CPUCount: len(statistics.CPU),
		BusyTime:   convertSeconds(cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ),
		StolenTime: convertSeconds(cpu.Steal), IdleTime: convertSeconds(cpu.Idle + cpu.Iowait),
		CPUPressure: readPressure("cpu"), DiskPressure: readPressure("io"), MemoryPressure: readPressure("memory"),
		RoleCPUTimes: l.cpu.addReading(processes, l.assignRoles(trees, processes)),
		Gateways:     l.sampleGateways(processes), BenchmarkTime: runBenchmark(),
	}
	if l.tunnels != nil {
		sample.Network, err = l.tunnels.readMachineCounters()
	}
	return []history.MachineSample{sample}, err
}

// assignRoles returns the role of each process but the clients, by PID.
func (l *Local) assignRoles(trees map[string]*processTree, processes map[int]processStatus) map[int]string {
	roles := map[int]string{1: history.RoleDrill, os.Getpid(): history.RoleDrill}
	for name, tree := range trees {
		node, _ := l.getNode(name) // every tree has a node
		for _, member := range tree.listMembers(processes) {
			switch {
			case node.IsGateway:
				roles[member.pid] = history.RoleGateways
			case name == ObjectStoreName:
				roles[member.pid] = history.RoleObjectStore
			case member.pid == tree.rootPID:
				roles[member.pid] = history.RoleAgents
			default:
				roles[member.pid] = history.RoleGuests
			}
		}
	}
	return roles
}

func (l *Local) sampleGateways(processes map[int]processStatus) (samples []history.GatewaySample) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, gateway := range l.gateways {
		if gateway.tree == nil {
			continue
		}
		clients, clientErr := readInterfaceCounters(gateway.attachment.clientLink.Attrs().Index)
		var fabric history.InterfaceCounters
		fabricErr := l.fabric.runInside(func() (err error) {
			fabric, err = readInterfaceCounters(gateway.attachment.fabricLink.Attrs().Index)
			return err
		})
		if clientErr == nil && fabricErr == nil {
			samples = append(samples, history.GatewaySample{
				Name: gateway.Name, CPUTime: processes[gateway.tree.rootPID].cpuTime, DatagramCount: fabric.PacketCount, ClientPacketCount: clients.PacketCount,
			})
		}
	}
	return samples
}

// readInterfaceCounters reads a link of the calling thread's namespace.
func readInterfaceCounters(linkIndex int) (history.InterfaceCounters, error) {
	link, err := netlink.LinkByIndex(linkIndex)
	if err != nil {
		return history.InterfaceCounters{}, err
	}
	s := link.Attrs().Statistics
	return history.InterfaceCounters{
		ByteCount: int64(s.TxBytes + s.RxBytes), PacketCount: int64(s.TxPackets + s.RxPackets), DroppedCount: int64(s.TxDropped + s.RxMissedErrors),
	}, nil
}

// runBenchmark returns the CPU time of a fixed computation, which tells a slow processor from a busy one.
func runBenchmark() time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var start, end unix.Timespec
	var block [4096]byte
	hash := md5.New()
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &start) // every supported kernel has this clock
	for range benchmarkBytes / len(block) {
		hash.Write(block[:])
	}
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &end)
	return time.Duration(end.Nano() - start.Nano())
}

// readAgentActivity returns zero for a process that is gone.
func readAgentActivity(pid int) (activity history.AgentActivity) {
	taskDirectory := fmt.Sprintf("/proc/%d/task/", pid)
	threads, _ := os.ReadDir(taskDirectory)
	for _, thread := range threads {
		var cpuTime, runQueueTime time.Duration
		line, _ := os.ReadFile(taskDirectory + thread.Name() + "/schedstat")
		if _, err := fmt.Sscan(string(line), &cpuTime, &runQueueTime); err == nil {
			activity.CPUTime, activity.RunQueueTime = activity.CPUTime+cpuTime, activity.RunQueueTime+runQueueTime
		}
		if status, _ := readProcessStatus(taskDirectory + thread.Name()); status.state == 'D' {
			activity.IsBlocked = true
		}
	}
	return activity
}
