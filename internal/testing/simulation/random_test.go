package simulation

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"reflect"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/failpoint"
	"evac/internal/base/ids"
)

const (
	initialVMCount = 4
	// nameCount VMs would need more memory than the hosts offer to new VMs.
	nameCount = 14
	// The actions of an episode start within maxWindow. A fault that ends by itself lasts at most maxOutage.
	maxWindow = 8 * time.Second
	maxOutage = 20 * time.Second
)

// TestRandomFaultsKeepInvariants runs EVAC_SIMULATION_SEED_COUNT seeds from EVAC_SIMULATION_SEED.
// Membership changes, partitions and pauses together gave split brain and stale reads in
// https://jepsen.io/analyses/redis-raft-1b3fbf6.
func TestRandomFaultsKeepInvariants(t *testing.T) {
	t.Parallel()
	for offset := range getSetting(t, "EVAC_SIMULATION_SEED_COUNT", 2) {
		seed := getFirstSeed(t) + uint64(offset)
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			runRandomFaults(t, seed)
		})
	}
}

// runRandomFaults runs one cluster, and for some seeds further ones.
// EVAC_SIMULATION_EPISODES, such as 0,3, selects episodes of the seed.
func runRandomFaults(t *testing.T, seed uint64) {
	groupSize, selection := chooseGroupSize(t, seed), os.Getenv("EVAC_SIMULATION_EPISODES")
	runEpisodes := func(options Options, createInitialVMs func(*Cluster), firstIndex int, planners ...func(*episode) []string) {
		var indexes []int
		for index := firstIndex; index < firstIndex+len(planners); index++ {
			if selection == "" || slices.Contains(strings.Split(selection, ","), strconv.Itoa(index)) {
				indexes = append(indexes, index)
			}
		}
		if len(indexes) == 0 {
			return
		}
		RunCluster(t, options, func(t *testing.T, c *Cluster) {
			t.Logf("%d hosts with %d bytes for disks and links of %d B/s, groups of %d, object store: %t",
				options.HostCount, options.DiskBytes, c.options.LinkBytesPerSecond, options.GroupSize, options.HasObjectStore)
			createInitialVMs(c)
			backups := map[*Host]*vfs.MemFS{}
			for _, index := range indexes {
				e := &episode{Cluster: c, random: c.NewRandom(1<<32 + uint64(index)), backups: backups, busyNames: map[string]bool{}}
				e.runEpisode(index, planners[index-firstIndex])
			}
		})
	}
	mixed, aimed := (*episode).planMixedFaults, (*episode).planAimedCrash
	runEpisodes(drawOptions(seed, groupSize), func(c *Cluster) { createVMs(c, initialVMCount) }, 0, mixed, mixed, mixed, mixed, (*episode).planPartialFaults)
	if selection != "" || rand.New(rand.NewPCG(seed, 1<<35)).IntN(4) == 0 {
		runEpisodes(drawSlowCopyOptions(seed, groupSize), createMultiExtentVMs, 5, aimed, aimed, aimed)
	}
	if selection != "" || rand.New(rand.NewPCG(seed, 1<<37)).IntN(3) == 0 {
		runEpisodes(drawFullFleetOptions(seed, groupSize), createVMsUntilRefusal, 8, (*episode).planLastCopies)
	}
	if selection != "" || rand.New(rand.NewPCG(seed, 1<<39)).IntN(3) == 0 {
		runEpisodes(drawSuspensionOptions(seed, groupSize), createPrioritizedVMs, 9, (*episode).planSuspensions, (*episode).planSuspensions, (*episode).planHolderFaults)
	}
	if selection != "" || rand.New(rand.NewPCG(seed, 1<<43)).IntN(3) == 0 {
		runEpisodes(drawOptions(seed, groupSize), func(c *Cluster) { createVMs(c, initialVMCount) }, 20, (*episode).planConnectionFault, (*episode).planConnectionFault)
	}
}

// drawOptions returns a fleet in which a host admits two new VMs and a third displaced one, and a zone has
// room for every disk.
func drawOptions(seed uint64, groupSize int) Options {
	random := rand.New(rand.NewPCG(seed, 1<<33))
	options := Options{
		Seed: seed, GroupSize: groupSize, AllowWaitingVMs: true, HostCount: min(3+random.IntN(5), 6),
		MemoryBytes: 3 * DefaultMemoryBytes, DiskBytes: (nameCount + 2) * DefaultDiskBytes,
	}
	if options.HostCount == 6 && random.IntN(2) == 0 {
		options.DiskBytes /= 2
	}
	options.HasObjectStore = random.IntN(5) < 2
	return options
}

// episode is a set of overlapping actions, after which the cluster must converge. Its random choices
// are made on one goroutine, so that they depend only on the seed.
//
// An episode has one kind of host fault. Crashes with intact data beside the loss of a host can leave a
// group without a verifiable majority, which only planRecovery repairs.
type episode struct {
	*Cluster
	random  *rand.Rand
	backups map[*Host]*vfs.MemFS
	actions []func()
	// initialProcesses has the agents that ran at the start of the episode.
	initialProcesses map[*Host]*process
	// finish, unless it is nil, runs on the test's goroutine after the actions.
	finish func()
	// busyNames holds the VMs that already have a call which changes their intent.
	busyNames map[string]bool
	// isBudgetExhausted excludes the other faults that can cost a disk its third copy.
	isBudgetExhausted bool

	mu sync.Mutex
	// lostIDs holds the hosts that were erased before their release.
	lostIDs []ids.HostID
}

func (e *episode) runEpisode(index int, planActions func(*episode) []string) {
	e.initialProcesses = map[*Host]*process{}
	for _, host := range e.ListHosts() {
		e.initialProcesses[host] = host.process.Load()
		host.SetFailpoint(failpoint.StaleInstance, &failpoint.Rule{MaxHold: e.drawDuration(5 * time.Second)})
		if e.drawOneIn(2) || e.backups[host] == nil {
			e.backups[host] = host.CopyData()
		}
	}
	plans := planActions(e)
	// A short window makes the actions meet within one protocol run.
	window := drawElement(e, []time.Duration{20 * time.Millisecond, 500 * time.Millisecond, maxWindow})
	e.t.Logf("episode %d at %s: %v within %v", index, formatTime(time.Now()), plans, window)
	e.Logf("episode %d: %v", index, plans)
	e.runActions(window)
	if e.finish != nil {
		e.finish()
	}
	e.restoreHosts()
}

func (e *episode) planMixedFaults() []string {
	plans := []string{e.drawPlan(
		e.planCrashes, e.planCrashes, e.planPowerLoss, e.planDataLoss, e.planDataLoss, e.planRevocation, e.planRevocation, e.planNoHostFault,
		e.planSilentDamage, e.planDamageAndCrashes, e.planDamageAndDataLoss, e.planWave, e.planWave, e.planRecovery, e.planRecovery,
		e.planRefusedDirectories, e.planSwappedDirectories, e.planAcceptedDirectory, e.planAcceptedDirectory,
		e.planAgentKills, e.planAgentKills, e.planAgentKills, e.planFullRaftVolumes,
	)}
	others := []func(){e.planMigration, e.planMigration, e.planGuestExit, e.planStopAndStart, e.planCreates, e.planDelete, e.planReplace, e.planUpdates}
	if !e.isBudgetExhausted {
		others = append(others, e.planNetworkFault, e.planNetworkFault, e.planNetworkFault, e.planStorageFaults, e.planStorageFaults, e.planCordons)
	}
	for range 1 + e.random.IntN(6) {
		plans = append(plans, e.drawPlan(others...))
	}
	if e.options.HasObjectStore {
		plans = append(plans, e.drawPlan(e.planNoStoreFault, e.planStoreFaults, e.planStoreFaults, e.planLostObjects))
	}
	return plans
}

// drawPlan calls one of plans, and returns its name.
func (e *episode) drawPlan(plans ...func()) string {
	plan := drawElement(e, plans)
	plan()
	name := runtime.FuncForPC(reflect.ValueOf(plan).Pointer()).Name()
	return strings.TrimSuffix(strings.TrimPrefix(path.Ext(name), ".plan"), "-fm")
}

func (e *episode) addAction(action func()) { e.actions = append(e.actions, action) }

// runActions starts the planned actions within window, and waits for them.
func (e *episode) runActions(window time.Duration) {
	var running sync.WaitGroup
	for _, action := range e.actions {
		delay := e.drawDuration(window)
		running.Go(func() {
			time.Sleep(delay)
			action()
		})
	}
	e.actions = nil
	running.Wait()
}

func (e *episode) restoreHosts() {
	e.t.Helper()
	for _, host := range e.ListHosts() {
		host.Start()
	}
	setCordoned(e.Cluster, false, e.ListHosts()...) // A host that was down has kept its cordon.
	e.Heal()
	e.WaitUntilConverged()
	e.WaitUntilReplicasIntact()
	e.WaitUntilCheckpointsIntact()
}

func drawElement[Element any](e *episode, elements []Element) Element {
	return elements[e.random.IntN(len(elements))]
}

func (e *episode) drawOneIn(count int) bool { return e.random.IntN(count) == 0 }

func (e *episode) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(1 + e.random.Int64N(int64(limit)))
}

// drawOutage returns durations on both sides of failure detection.
func (e *episode) drawOutage() time.Duration {
	return e.drawDuration(drawElement(e, []time.Duration{time.Second, 6 * time.Second, maxOutage}))
}

func (e *episode) drawHost() *Host { return drawElement(e, e.ListHosts()) }

// drawHostOrder returns all hosts in random order.
func (e *episode) drawHostOrder() []*Host {
	hosts := e.ListHosts()
	e.random.Shuffle(len(hosts), reflect.Swapper(hosts))
	return hosts
}

func (e *episode) listZoneHosts(zone string) []*Host {
	return slices.DeleteFunc(e.ListHosts(), func(host *Host) bool { return host.Zone != zone })
}
