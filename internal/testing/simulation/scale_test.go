package simulation

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/agent"
	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/control/hostcontrol"
	"evac/internal/network/linksched"
	"evac/internal/vm/driver"
)

const (
	// apiHostCount hosts serve the creations. Each comes to have a connection to every other host.
	apiHostCount = 5
	// touchedMemoryBytes is the part of its memory that a guest uses.
	touchedMemoryBytes = 256 << 10
	scaleNotice        = 2 * time.Minute
	// maxScaleRatio bounds a measure of one fleet size relative to the same measure of another.
	maxScaleRatio = 1.5
	// maxConcentration bounds the control bytes of the busiest host relative to the mean of the same wave.
	maxConcentration = 5
	// trafficWindow is the virtual time over which idle traffic is counted, and to which the traffic
	// between the notices and the last release is normalized.
	trafficWindow = 5 * time.Second
)

// waveResult has times on the virtual clock, and the control bytes sent per trafficWindow.
type waveResult struct {
	hostCount                                   int
	creationTime                                time.Duration
	medianEvacuationTime, maxEvacuationTime     time.Duration
	releaseTime                                 time.Duration
	idleBytes, waveBytes                        int64 // mean of all hosts
	maxIdleBytes, maxWaveBytes, revokedMaxBytes int64
	// maxOrdinaryWaveBytes is maxWaveBytes without the revoked hosts and those of catalog replicas.
	maxOrdinaryWaveBytes int64
	heapBytesPerHost     uint64
}

// TestWaveCostIsIndependentOfFleetSize revokes a tenth of the hosts, all in one zone, for each size
// in EVAC_SIMULATION_HOST_COUNTS, such as "100,400,1000", with 15 VMs per host (journal/performance/simulated-scale.md).
// Without the variable it compares two small fleets, with so few VMs that a host's peers are mostly distinct, as
// in a large one. Their worst hosts and times of release vary by more than maxScaleRatio from run to run, so
// only medians and means over a fixed window are compared.
func TestWaveCostIsIndependentOfFleetSize(t *testing.T) {
	hostCounts, vmsPerHost := os.Getenv("EVAC_SIMULATION_HOST_COUNTS"), 15
	isSmall, minWaveWindow := hostCounts == "", time.Duration(0)
	if isSmall {
		hostCounts, vmsPerHost, minWaveWindow = "50,100", 3, trafficWindow
	}
	var results []waveResult
	for text := range strings.SplitSeq(hostCounts, ",") {
		hostCount, err := strconv.Atoi(text)
		if err != nil || hostCount < 6 {
			t.Fatalf("EVAC_SIMULATION_HOST_COUNTS has %q, expected an integer of at least 6", text)
		}
		t.Run(text, func(t *testing.T) {
			RunCluster(t, buildScaleOptions(t, hostCount), func(t *testing.T, c *Cluster) {
				results = append(results, measureWave(c, vmsPerHost, minWaveWindow))
			})
		})
	}
	for _, first := range results {
		if first.maxWaveBytes > maxConcentration*first.waveBytes {
			t.Errorf("the busiest of %d hosts sends %d control bytes, expected at most %d times the mean of %d", first.hostCount, first.maxWaveBytes, maxConcentration, first.waveBytes)
		}
		for _, second := range results {
			for name, value := range first.listMeasures(isSmall) {
				if other := second.listMeasures(isSmall)[name]; float64(value) > maxScaleRatio*float64(other) {
					t.Errorf("%s: %d with %d hosts and %d with %d", name, value, first.hostCount, other, second.hostCount)
				}
			}
		}
	}
}

func (r waveResult) listMeasures(omitsWorstHosts bool) map[string]int64 {
	measures := map[string]int64{
		"median evacuation in ms":        r.medianEvacuationTime.Milliseconds(),
		"control bytes of an idle host":  r.idleBytes,
		"control bytes of the mean host": r.waveBytes,
	}
	if !omitsWorstHosts {
		measures["longest evacuation in ms"] = r.maxEvacuationTime.Milliseconds()
		measures["control bytes of the busiest revoked host"] = r.revokedMaxBytes
		measures["control bytes of the busiest host outside the catalog"] = r.maxOrdinaryWaveBytes
		measures["control bytes of the busiest host"] = r.maxWaveBytes
	}
	return measures
}

func (r waveResult) formatFields() string {
	return fmt.Sprintf("%d hosts: creation %v; evacuation median %v, max %v; release %v; control bytes per host in %v: idle mean %d, max %d; wave mean %d, max %d, max outside the catalog %d, max of revoked hosts %d; heap per host %d",
		r.hostCount, r.creationTime, r.medianEvacuationTime, r.maxEvacuationTime, r.releaseTime, trafficWindow,
		r.idleBytes, r.maxIdleBytes, r.waveBytes, r.maxWaveBytes, r.maxOrdinaryWaveBytes, r.revokedMaxBytes, r.heapBytesPerHost)
}

// buildScaleOptions disables standby copies unless EVAC_SIMULATION_STANDBY is set.
func buildScaleOptions(t *testing.T, hostCount int) Options {
	return Options{
		Seed: getFirstSeed(t), HostCount: hostCount, MemoryBytes: 24 * DefaultMemoryBytes, DiskBytes: 64 << 20, LinkBytesPerSecond: 2e6,
		GroupSize: chooseGroupSize(t, 0), Workload: Workload{Interval: 20 * time.Second, DirtyPageCount: 2}, LogLevel: slog.LevelWarn,
		ConfigureNode: func(_ *Host, config *agent.NodeConfig) {
			config.StandbyOptions.Disabled = os.Getenv("EVAC_SIMULATION_STANDBY") == ""
			config.Drivers[driverName] = smallGuestDriver{config.Drivers[driverName]}
		},
	}
}

// smallGuestDriver confines guests to touchedMemoryBytes, which is less than the smallest valid VM.
type smallGuestDriver struct{ driver.Driver }

func (d smallGuestDriver) Start(ctx context.Context, config driver.Config) (driver.Instance, error) {
	config.MemoryBytes = touchedMemoryBytes
	return d.Driver.Start(ctx, config)
}

func measureWave(c *Cluster, vmsPerHost int, minWaveWindow time.Duration) waveResult {
	// With one latency, many events share an instant and so run in parallel.
	c.network.SetLatency(250*time.Microsecond, 250*time.Microsecond)
	hosts, start := c.ListHosts(), time.Now()
	result := waveResult{hostCount: len(hosts)}
	c.RequireNoError(workqueue.RunForEach(hosts, func(host *Host) (err error) {
		for index := 0; index < vmsPerHost && err == nil; index++ {
			err = hosts[index%apiHostCount].CreateVM(&evacv1.VMSpec{Name: fmt.Sprintf("%s-vm-%d", host.Name, index), DiskBytes: 16 << 10})
		}
		return err
	}))
	result.creationTime = time.Since(start)
	c.t.Logf("created %d VMs", len(hosts)*vmsPerHost)
	waitUntilGroupsAreHealthy(c)
	time.Sleep(trafficWindow)

	finishIdleCount := startControlByteCount(hosts)
	time.Sleep(trafficWindow)
	idleBytes := finishIdleCount()
	result.idleBytes, result.maxIdleBytes = computeMean(idleBytes), slices.Max(idleBytes)
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	result.heapBytesPerHost = (memory.HeapAlloc + memory.StackInuse) / uint64(len(hosts))

	revoked := slices.DeleteFunc(slices.Clone(hosts), func(host *Host) bool { return host.Zone != hosts[0].Zone })[:max(1, len(hosts)/10)]
	c.t.Logf("revoking %d hosts", len(revoked))
	finishCount := startControlByteCount(hosts)
	evacuationTimes := make([]time.Duration, len(revoked))
	start = time.Now()
	err := workqueue.RunForEach(revoked, func(host *Host) (err error) {
		evacuationTimes[slices.Index(revoked, host)], err = evacuateHost(host)
		return err
	})
	result.releaseTime = time.Since(start)
	time.Sleep(minWaveWindow - result.releaseTime)
	waveBytes := finishCount()
	result.waveBytes, result.maxWaveBytes = computeMean(waveBytes), slices.Max(waveBytes)
	for index, host := range hosts {
		if slices.Contains(revoked, host) {
			result.revokedMaxBytes = max(result.revokedMaxBytes, waveBytes[index])
		} else if member, _ := host.GetNode().API.Members.GetMember(host.GetID()); member.CatalogShards == 0 {
			result.maxOrdinaryWaveBytes = max(result.maxOrdinaryWaveBytes, waveBytes[index])
		}
	}
	c.RequireNoError(err)
	slices.Sort(evacuationTimes)
	result.medianEvacuationTime, result.maxEvacuationTime = evacuationTimes[len(revoked)/2], slices.Max(evacuationTimes)
	c.t.Log(result.formatFields())

	for _, host := range revoked {
		host.Crash()
	}
	waitUntilGroupsAreHealthy(c)
	c.RequireNoError(verifyAllGuests(c, len(hosts)*vmsPerHost))
	return result
}

// evacuateHost returns when host is released, with the time until it had no instance.
func evacuateHost(host *Host) (evacuationTime time.Duration, err error) {
	start, node := time.Now(), host.GetNode()
	if err := host.Revoke(scaleNotice); err != nil {
		return 0, err
	}
	for ; time.Since(start) < scaleNotice; time.Sleep(10 * time.Millisecond) {
		if evacuationTime == 0 && len(node.Supervisor.ListInstances()) == 0 {
			evacuationTime = time.Since(start)
		}
		if evacuationTime != 0 && node.Controller.GetStatus(hostcontrol.StatusRequest{}).Released {
			return evacuationTime, nil
		}
	}
	return 0, fmt.Errorf("%s is not released after %v", host.Name, scaleNotice)
}

// startControlByteCount returns a function that returns what each host has sent since, per trafficWindow.
func startControlByteCount(hosts []*Host) (finishCount func() []int64) {
	getTotal := func(host *Host) int64 {
		return host.GetNode().API.Transport.GetScheduler().GetSentBytes(linksched.ClassControl)
	}
	byteCounts := make([]int64, len(hosts))
	for index, host := range hosts {
		byteCounts[index] = getTotal(host)
	}
	start := time.Now()
	return func() []int64 {
		for index, host := range hosts {
			byteCounts[index] = int64(float64(getTotal(host)-byteCounts[index]) * trafficWindow.Seconds() / time.Since(start).Seconds())
		}
		return byteCounts
	}
}

func computeMean(values []int64) (sum int64) {
	for _, value := range values {
		sum += value
	}
	return sum / int64(len(values))
}

// waitUntilGroupsAreHealthy is the part of WaitUntilConverged that stays cheap in a large fleet.
func waitUntilGroupsAreHealthy(c *Cluster) {
	c.WaitUntil(ConvergenceTimeout, func() error {
		snapshot := c.takeSnapshot()
		for group := range snapshot.replicas {
			if group.Kind != ids.KindCatalog {
				if err := snapshot.checkGroup(group, c.options.GroupSize); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// verifyAllGuests checks that expectedCount guests run their first boot with intact memory and disks.
func verifyAllGuests(c *Cluster, expectedCount int) error {
	c.oracle.mu.Lock()
	guests := c.oracle.listGuestsLocked(func(g *guest) bool { return g.isRunningLocked() && len(g.vm.boots) == 1 })
	c.oracle.mu.Unlock()
	if len(guests) != expectedCount {
		return fmt.Errorf("%d guests run their first boot, expected %d", len(guests), expectedCount)
	}
	errs := make([]error, len(guests))
	var checks sync.WaitGroup
	for index, g := range guests {
		checks.Go(func() {
			g.verifyMemory()
			errs[index] = g.verifyDisk()
		})
	}
	checks.Wait()
	return errors.Join(errs...)
}
