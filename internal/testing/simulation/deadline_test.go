package simulation

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/membership"
	"evac/internal/control/evacuation"
	"evac/internal/memory"
	"evac/internal/network/linksched"
	"evac/internal/testing/knownbug"
)

// The links of a fleet have 1 to 2.5 times one of these rates, in bytes per second.
const slowLinkRate, fastLinkRate = 2_000_000, 8_000_000

// EVAC_SIMULATION_DEADLINE_COUNT is the number of fleets for each link rate. They differ in links, latency, standby memory, sizes,
// priorities, dirty rates and guest traffic. EVAC_SIMULATION_MIN_LINK_RATE selects one rate.
func TestEveryVMStaysLiveIfItsBytesFitFourFifthsOfTheNotice(t *testing.T) {
	t.Parallel()
	minLinkRates := []int{slowLinkRate, fastLinkRate}
	if selected := getSetting(t, "EVAC_SIMULATION_MIN_LINK_RATE", 0); selected > 0 {
		minLinkRates = []int{selected}
	}
	for _, minLinkRate := range minLinkRates {
		for index := range getSetting(t, "EVAC_SIMULATION_DEADLINE_COUNT", 3) {
			seed := getFirstSeed(t) + uint64(index)
			t.Run(fmt.Sprintf("rate=%d/seed=%d", minLinkRate, seed), func(t *testing.T) {
				t.Parallel()
				runRandomFleet(t, seed, minLinkRate, func(t *testing.T, c *Cluster, random *rand.Rand, linkRates map[string]float64) {
					for _, name := range runRandomDeadline(t, c, random, linkRates, func(*Host) {}) {
						requireBootCount(c, name, 1)
					}
				})
			})
		}
	}
}

// The holder of a VM is the other revoked host, so the source sends the delegated pages itself, and to the slower of two targets.
func TestVMWhoseHolderIsLeavingKeepsItsRankOnTheLink(t *testing.T) {
	t.Parallel()
	runRandomFleet(t, 2015, slowLinkRate, func(t *testing.T, c *Cluster, random *rand.Rand, linkRates map[string]float64) {
		for _, name := range runRandomDeadline(t, c, random, linkRates, func(*Host) {}) {
			requireBootCount(c, name, 1)
		}
	})
}

// These are the fleets of seeds 2001 to 2200 that have missed their deadline. Each may keep it in one run.
func TestEveryVMStaysLiveInHardestFleetsOnSlowLinks(t *testing.T) {
	t.Parallel()
	var restarted []string
	for _, seed := range slices.Repeat([]uint64{2120, 2170, 2139, 2047, 2015, 2021, 2027, 2056, 2057, 2060, 2084}, 4) {
		if len(restarted) > 0 {
			break
		}
		runRandomFleet(t, seed, slowLinkRate, func(t *testing.T, c *Cluster, random *rand.Rand, linkRates map[string]float64) {
			for _, name := range runRandomDeadline(t, c, random, linkRates, (*Host).AllowRestarts) {
				if c.GetVMStats(name).BootCount > 1 {
					restarted = append(restarted, fmt.Sprintf("%s of seed %d", name, seed))
				}
			}
		})
	}
	knownbug.ExpectFailure(t, "missed-deadline-on-slow-links", func(t testing.TB) {
		if len(restarted) > 0 {
			t.Errorf("VMs %q have restarted, expected none", restarted)
		}
	})
}

func runRandomFleet(t *testing.T, seed uint64, minLinkRate int, test func(t *testing.T, c *Cluster, random *rand.Rand, linkRates map[string]float64)) {
	random, linkRates := rand.New(rand.NewPCG(seed, 0)), map[string]float64{}
	options := Options{Seed: seed, GroupSize: 3, HostCount: 5 + random.IntN(3), MemoryBytes: 256 << 20, DiskBytes: 256 << 20}
	options.ConfigureMember = func(member *membership.Member) {
		linkRates[member.Name] = float64(minLinkRate) * math.Pow(2.5, random.Float64())
		member.LinkBytesPerSecond = int64(linkRates[member.Name])
	}
	if random.IntN(3) > 0 {
		options.ConfigureNode = disableStandby
	}
	RunCluster(t, options, func(t *testing.T, c *Cluster) { test(t, c, random, linkRates) })
}

// runRandomDeadline calls prepareSource before each notice, and returns the names of the VMs after the evacuation.
func runRandomDeadline(t *testing.T, c *Cluster, random *rand.Rand, linkRates map[string]float64, prepareSource func(*Host)) []string {
	latency := time.Duration(100e3 * math.Pow(10, random.Float64()))
	c.network.SetLatency(latency, 2*latency)
	sources, workloads := c.ListHosts()[:1+random.IntN(2)], map[string]Workload{}
	for _, source := range sources {
		vmCount := 2 + random.IntN(5)
		for index := range vmCount {
			pageCount := int64((0.2 + 1.6*random.Float64()) * 4 * linkRates[source.Name] / float64(vmCount) / memory.PageSize)
			name := fmt.Sprint(source.Name, "-", index)
			createVMsOn(c, source, &evacv1.VMSpec{Name: name, MemoryBytes: max(pageCount*memory.PageSize, DefaultMemoryBytes), Priority: random.Int32N(2)})
			workloads[name] = []Workload{
				IdleWorkload, IdleWorkload, {Interval: 200 * time.Millisecond, DirtyPageCount: 80},
				{Interval: 100 * time.Millisecond, DirtyPageCount: 500}, {Interval: 10 * time.Millisecond, PacketBytes: 60000},
			}[random.IntN(5)]
		}
	}
	setCordoned(c, false, c.ListHosts()...)
	for name, workload := range workloads {
		c.SetWorkload(name, workload)
	}
	time.Sleep(10 * time.Second)
	var seconds, totalBytes, totalRate, bestRate float64
	for _, target := range listOtherHosts(c, sources...) {
		totalRate, bestRate = totalRate+linkRates[target.Name], max(bestRate, linkRates[target.Name])
	}
	for _, source := range sources {
		hostBytes := 0.0
		for _, instance := range source.GetNode().Supervisor.ListInstances() {
			wireBytes := float64(linksched.EstimateWireBytes(int(instance.Profile.NonZeroBytes)))
			hostBytes, seconds = hostBytes+wireBytes, max(seconds, wireBytes/bestRate)
		}
		totalBytes, seconds = totalBytes+hostBytes, max(seconds, hostBytes/linkRates[source.Name])
	}
	bound, startTime := time.Duration(max(seconds, totalBytes/totalRate)*float64(time.Second)), time.Now()
	for _, source := range sources {
		prepareSource(source)
		c.RequireNoError(source.Revoke(bound*5/4 + evacuation.StopMargin))
	}
	waitUntilEmpty(c, 2*bound, sources...)
	t.Logf("the evacuation took %.2f times the bound of %v", time.Since(startTime).Seconds()/bound.Seconds(), bound)
	time.Sleep(2 * time.Second)
	return slices.Collect(maps.Keys(workloads))
}

func TestHostInItsReserveMovesVMsToAReplacementHostOnce(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 3, HostCount: 4, MemoryBytes: 2 * DefaultMemoryBytes}, func(t *testing.T, c *Cluster) {
		names, source := createVMs(c, 4), c.ListHosts()[3]
		c.RequireNoError(source.Revoke(testNotice))
		waitUntilReleased(c, testNotice, source)
		source.Terminate()
		setRebalancingPause := func(isPaused bool) {
			_, err := getAPIHost(c).GetNode().API.UpdateSettings(t.Context(), &evacv1.UpdateSettingsRequest{PauseRebalancing: &isPaused})
			c.RequireNoError(err)
		}
		setRebalancingPause(true)
		replacement := c.AddHost()
		time.Sleep(3 * time.Minute)
		if vmCount := len(replacement.GetNode().Supervisor.ListInstances()); vmCount != 0 {
			t.Fatalf("the replacement received %d VMs while rebalancing was paused", vmCount)
		}
		setRebalancingPause(false)
		announcedPollCount := 0
		for range 5 * 60 {
			time.Sleep(time.Second)
			for _, host := range c.ListHosts() {
				status, err := host.GetNode().API.GetHost(t.Context(), &evacv1.GetHostRequest{})
				c.RequireNoError(err)
				if len(status.Host.AnnouncedMoves) == 1 && len(status.Host.Migrations) == 0 {
					announcedPollCount++
				}
			}
		}
		if announcedPollCount < 2 {
			t.Errorf("%d polls showed the announcement before the move, expected at least 2", announcedPollCount)
		}
		c.WaitUntilConverged()
		epochSum := 0
		for _, host := range c.ListHosts() {
			instances := host.GetNode().Supervisor.ListInstances()
			if len(instances) != 1 {
				t.Fatalf("%s has %d VMs, expected 1", host.Name, len(instances))
			}
			epochSum += int(instances[0].Key.Epoch)
		}
		if moveCount := epochSum - len(names); moveCount != 2 {
			t.Errorf("VMs moved %d times, expected 2", moveCount)
		}
	})
}

func TestAnnouncedMoveIsGivenUpWhenAnotherHostEvacuates(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 3, HostCount: 4, MemoryBytes: 2 * DefaultMemoryBytes}, func(t *testing.T, c *Cluster) {
		createVMs(c, 4)
		source := c.ListHosts()[3]
		c.RequireNoError(source.Revoke(testNotice))
		waitUntilReleased(c, testNotice, source)
		source.Terminate()
		replacement, hosts := c.AddHost(), c.ListHosts()[:3]
		hasAnnouncedMove := func(host *Host) bool { return len(host.GetNode().Controller.Evacuator.ListAnnouncedMoves()) > 0 }
		for startTime := time.Now(); !slices.ContainsFunc(hosts, hasAnnouncedMove); time.Sleep(time.Second) {
			if time.Since(startTime) > 5*time.Minute {
				t.Fatal("no host has announced a move")
			}
		}
		for range 100 {
			for _, host := range hosts {
				host.GetNode().Liveness.SetMigrating(true)
			}
			time.Sleep(100 * time.Millisecond)
		}
		if vmCount := len(replacement.GetNode().Supervisor.ListInstances()); vmCount != 0 {
			t.Errorf("the replacement received %d VMs during an evacuation", vmCount)
		}
	})
}

func TestReplacementHostReceivesOneOptionalMoveAtATime(t *testing.T) {
	options := Options{GroupSize: 3, HostCount: 6, MemoryBytes: 6 * DefaultMemoryBytes, LinkBytesPerSecond: 1e6, ConfigureNode: disableStandby}
	runParallelCluster(t, options, func(t *testing.T, c *Cluster) {
		createVMs(c, 30)
		source := c.ListHosts()[5]
		c.RequireNoError(source.Revoke(2 * time.Minute))
		waitUntilReleased(c, 2*time.Minute, source)
		source.Terminate()
		replacement := c.AddHost()
		countReceivedVMs := func() int { return len(replacement.GetNode().Supervisor.ListInstances()) }
		for deadline := time.Now().Add(5 * time.Minute); time.Now().Before(deadline) && countReceivedVMs() < 3; time.Sleep(500 * time.Millisecond) {
			var moves []string
			for _, host := range c.ListHosts() {
				moves = append(moves, host.GetNode().Controller.Evacuator.ListAnnouncedMoves()...)
			}
			if len(moves) > 1 {
				t.Fatalf("VMs %v move at once, expected at most one", moves)
			}
		}
		if vmCount := countReceivedVMs(); vmCount < 2 {
			t.Errorf("the replacement has %d VMs, expected at least 2", vmCount)
		}
	})
}

// Placement prefers the empty host for both VMs. Each needs about 2 s of a link.
func TestTwoSourcesDoNotShareATargetWhileAnotherIsIdle(t *testing.T) {
	const memoryBytes, linkRate = 4 * DefaultMemoryBytes, 2e6
	options := Options{GroupSize: 3, HostCount: 4, MemoryBytes: 8 * memoryBytes, LinkBytesPerSecond: linkRate, ConfigureNode: disableStandby}
	runParallelCluster(t, options, func(_ *testing.T, c *Cluster) {
		sources := c.ListHosts()[:2]
		createVMsOn(c, c.ListHosts()[2], &evacv1.VMSpec{Name: "resident", MemoryBytes: 3 * memoryBytes})
		for _, source := range sources {
			createVMsOn(c, source, &evacv1.VMSpec{Name: source.Name, MemoryBytes: memoryBytes})
		}
		setCordoned(c, false, c.ListHosts()[2:]...)
		setCordoned(c, true, sources...)
		for _, source := range sources {
			c.RequireNoError(source.Revoke(time.Minute))
		}
		waitUntilEmpty(c, 3*time.Second, sources...)
	})
}
