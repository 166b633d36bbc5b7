package simulation

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/control/hostcontrol"
)

// getSetting returns the integer in the environment variable name, or defaultValue.
func getSetting(t *testing.T, name string, defaultValue int) int {
	text := os.Getenv(name)
	if text == "" {
		return defaultValue
	}
	value, err := strconv.Atoi(text)
	if err != nil || value < 1 {
		t.Fatalf("%s=%q is not a positive integer", name, text)
	}
	return value
}

// getFirstSeed returns EVAC_SIMULATION_SEED, which every test of the package uses.
func getFirstSeed(t *testing.T) uint64 { return uint64(getSetting(t, "EVAC_SIMULATION_SEED", 1)) }

// groupSizes are the sizes with which every fault is tested.
var groupSizes = []int{5, 3}

// chooseGroupSize returns EVAC_SIMULATION_GROUP_SIZE, or else alternates between groupSizes with index.
func chooseGroupSize(t *testing.T, index uint64) int {
	return getSetting(t, "EVAC_SIMULATION_GROUP_SIZE", groupSizes[index%uint64(len(groupSizes))])
}

// runParallelCluster runs test with each of groupSizes, unless options.GroupSize is set.
func runParallelCluster(t *testing.T, options Options, test func(*testing.T, *Cluster)) {
	t.Parallel()
	options.Seed = getFirstSeed(t)
	if options.GroupSize != 0 {
		RunCluster(t, options, test)
		return
	}
	for _, size := range groupSizes {
		options.GroupSize = size
		sized := options
		t.Run(fmt.Sprint("voters=", size), func(t *testing.T) { runParallelCluster(t, sized, test) })
	}
}

// createVMs creates vm-0 and so on, and waits until they run.
func createVMs(c *Cluster, count int) (names []string) {
	c.t.Helper()
	for index := range count {
		names = append(names, fmt.Sprintf("vm-%d", index))
		c.RequireNoError(getAPIHost(c).CreateVM(&evacv1.VMSpec{Name: names[index]}))
	}
	c.WaitUntilConverged()
	return names
}

// getAPIHost returns a running host other than the excluded ones.
func getAPIHost(c *Cluster, excluded ...*Host) *Host { return listOtherHosts(c, excluded...)[0] }

func listOtherHosts(c *Cluster, excluded ...*Host) []*Host {
	return slices.DeleteFunc(c.ListRunningHosts(), func(host *Host) bool { return slices.Contains(excluded, host) })
}

// vmHosts holds the hosts that have a role for a VM.
type vmHosts struct {
	owner, leader    *Host
	replicas, voters []*Host
}

func getVMHosts(c *Cluster, name string) vmHosts {
	c.t.Helper()
	vm, err := getAPIHost(c).GetVM(name)
	c.RequireNoError(err)
	hosts := vmHosts{owner: c.FindHost(vm.Host), leader: c.FindHost(vm.Groups[0].Leader)}
	for _, replica := range vm.DiskReplicas {
		hosts.replicas = append(hosts.replicas, c.FindHost(replica.Host))
	}
	for _, voter := range vm.Groups[0].Voters {
		hosts.voters = append(hosts.voters, c.FindHost(voter))
	}
	return hosts
}

// moveVM makes host the owner of the VM.
func moveVM(c *Cluster, name string, host *Host) {
	c.t.Helper()
	if getVMHosts(c, name).owner != host {
		c.RequireNoError(host.MigrateVM(name, host))
	}
}

// setWorkload returns when the workload has been in effect long enough to show in write histories.
func setWorkload(c *Cluster, name string, workload Workload) {
	c.SetWorkload(name, workload)
	time.Sleep(2 * IdleWorkload.Interval)
}

// restoreCluster ends all faults and waits for convergence.
func restoreCluster(c *Cluster) {
	c.t.Helper()
	c.Heal()
	for _, host := range c.ListHosts() {
		host.Start()
	}
	c.WaitUntilConverged()
}

func requireBootCount(c *Cluster, name string, expected int) {
	c.t.Helper()
	if count := c.GetVMStats(name).BootCount; count != expected {
		c.RequireNoError(fmt.Errorf("VM %s has booted %d times, expected %d", name, count, expected))
	}
}

func waitUntilBootCount(c *Cluster, name string, expected int, timeout time.Duration) {
	c.t.Helper()
	c.WaitUntil(timeout, func() error {
		if count := c.GetVMStats(name).BootCount; count < expected {
			return fmt.Errorf("VM %s has booted %d times, expected %d", name, count, expected)
		}
		return nil
	})
}

func setCordoned(c *Cluster, isCordoned bool, hosts ...*Host) {
	for _, host := range hosts {
		if p := host.process.Load(); p != nil {
			p.node.Controller.ApplyChange(hostcontrol.Change{Cordon: isCordoned, Uncordon: !isCordoned})
			c.Logf("%s is cordoned: %t", host.Name, isCordoned)
		}
	}
}
