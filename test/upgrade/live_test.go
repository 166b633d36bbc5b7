//go:build cluster

package upgrade

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	evacv1 "evac/api/evac/v1"
	"evac/internal/format/version"
	"evac/test/sandboxtest"
)

const (
	// previousReleaseVariable is the absolute path of a directory with evac and evac-guest of the previous release.
	previousReleaseVariable = "EVAC_PREVIOUS_RELEASE"
	liveAgentCount          = 6
	liveVMCount             = 8
)

// liveCluster runs the binaries that installRelease has last copied.
type liveCluster struct {
	*cluster
	// nodeArguments has those of each agent, and then those of the gateway.
	nodeArguments [][]string
	clients       map[string]*diskClient
}

// installRelease replaces the files like a package manager, so that running processes keep theirs.
func (c *liveCluster) installRelease(directory string) {
	c.runProgram(nil, "install", "-D", "--target-directory", "bin", filepath.Join(directory, "evac"), filepath.Join(directory, "evac-guest"))
}

func startPreviousRelease(t *testing.T, directory string) *liveCluster {
	c := &liveCluster{cluster: newCluster(t), clients: map[string]*diskClient{}}
	c.installRelease(directory)
	t.Setenv("PATH", filepath.Join(c.directory, "bin")+":"+os.Getenv("PATH"))
	t.Setenv("EVAC_CREDENTIALS", "credentials.json")
	c.startStore()
	c.waitUntilEvacSucceeds("init", "--data-dir", "host-1", "--object-store", storeURL, "--object-store-key", "key")
	c.runProgram(nil, "cp", "host-1/admin-credentials.json", "credentials.json")
	c.runProgram(nil, "cp", "host-1/join-token", "join-token")
	for index := range liveAgentCount {
		c.nodeArguments = append(c.nodeArguments, buildAgentArguments(index+1, listJoinFlags()...))
	}
	c.nodeArguments = append(c.nodeArguments, buildGatewayArguments(listJoinFlags()...))
	for _, arguments := range c.nodeArguments {
		c.startNode(arguments)
		c.waitUntilEvacSucceeds("host", "show", getNodeName(arguments))
	}
	c.waitUntilHealthy()
	return c
}

func listJoinFlags() []string {
	return []string{"--join", "10.99.0.1:7400", "--token-file", "join-token"}
}

// killNode leaves the guests and the keeper running.
func (c *liveCluster) killNode(arguments []string) {
	index := slices.IndexFunc(c.nodes, func(node *exec.Cmd) bool { return slices.Equal(node.Args[1:], arguments) })
	requireNoError(c.T, c.nodes[index].Process.Kill())
	if err := c.nodes[index].Wait(); c.nodes[index].ProcessState.Exited() {
		c.Fatalf("%s exited before it was killed: %v", getNodeName(arguments), err)
	}
	c.nodes = slices.Delete(c.nodes, index, index+1)
}

// readVM asks the group of the VM, which the list can lag behind.
func (c *liveCluster) readVM(name string) *evacv1.VM {
	var shown evacv1.GetVMResponse
	c.queryEvac(&shown, "vm", "show", name)
	return shown.Vm
}

func (c *liveCluster) exportSnapshot(vm string) []byte {
	path := filepath.Join(c.TempDir(), "snapshot.raw")
	c.runEvac("vm", "snapshot", "export", vm, "before-upgrade", path)
	content, err := os.ReadFile(path)
	requireNoError(c.T, err)
	return content
}

// waitForWrites returns when every client has had further writes acknowledged.
func (c *liveCluster) waitForWrites(ctx context.Context) {
	c.Helper()
	for name, client := range c.clients {
		expected := client.writeCount.Load() + 200
		c.waitUntilSuccess(func() error {
			requireNoError(c.T, context.Cause(ctx))
			if count := client.writeCount.Load(); count < expected {
				return fmt.Errorf("VM %s has acknowledged %d writes, expected %d", name, count, expected)
			}
			return nil
		})
	}
}

// checkEarlyStarts starts the new release on the last agent, the gateway and a new host while the others run the previous one.
func (c *liveCluster) checkEarlyStarts() {
	c.requireRefusal(upgradeStepText, sandboxtest.GetBinaryPath("evac"), buildAgentArguments(liveAgentCount+1, listJoinFlags()...))
	for _, arguments := range c.nodeArguments[liveAgentCount-1:] {
		c.killNode(arguments)
		c.requireRefusal(upgradeStepText, sandboxtest.GetBinaryPath("evac"), arguments)
		c.startNode(arguments)
		c.waitUntilHealthy()
	}
}

// restartTiming holds the deviations from a simultaneous restart.
type restartTiming struct{ killInterval, lateStartDelay time.Duration }

// restartNodes starts lateHost last. With a killInterval, it also tries each node at once, as a service manager does.
func (c *liveCluster) restartNodes(lateHost string, timing restartTiming) {
	for index, arguments := range c.nodeArguments {
		if c.killNode(arguments); timing.killInterval > 0 && index < len(c.nodeArguments)-1 {
			c.requireRefusal(upgradeStepText, "evac", arguments)
			time.Sleep(timing.killInterval)
		}
	}
	lateIndex := slices.IndexFunc(c.nodeArguments, func(arguments []string) bool { return getNodeName(arguments) == lateHost })
	for index, arguments := range c.nodeArguments {
		if index != lateIndex {
			c.startNode(arguments)
		}
	}
	time.Sleep(timing.lateStartDelay)
	c.startNode(c.nodeArguments[lateIndex])
}

// requireSameGuests expects that every VM of before has its guest, address and spec.
func (c *liveCluster) requireSameGuests(before []*evacv1.VM) {
	c.Helper()
	for _, expected := range before {
		if vm := c.readVM(expected.Spec.Name); vm.Id != expected.Id || vm.BootId != expected.BootId || vm.Address != expected.Address || !proto.Equal(vm.Spec, expected.Spec) {
			c.Errorf("the VM is %v, expected the ID, boot, address and spec of %v", vm, expected)
		}
	}
}

func (c *liveCluster) requireCommittedVersion() {
	c.waitUntilSuccess(func() error {
		var status evacv1.GetStatusResponse
		if c.queryEvac(&status, "status"); status.Versions.ClusterVersion != uint32(version.Supported.Min) {
			return fmt.Errorf("the versions are %v, expected cluster version %d", status.Versions, version.Supported.Min)
		}
		return nil
	})
}

// The test follows docs/upgrades.md. It needs the binaries of the previous release, so make test skips it.
func TestPreviousReleaseUpgradesUnderLoad(t *testing.T) {
	directory := os.Getenv(previousReleaseVariable)
	if directory == "" {
		t.Skip("set " + previousReleaseVariable + " to the directory with the binaries of the previous release")
	}
	for name, timing := range map[string]restartTiming{
		"all nodes together": {},
		"kills within 2 s":   {killInterval: 300 * time.Millisecond},
		"one host 20 s late": {lateStartDelay: 20 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			sandboxtest.RunTest(t, func() { checkLiveUpgrade(t, directory, timing) })
		})
	}
}

func checkLiveUpgrade(t *testing.T, previousDirectory string, timing restartTiming) {
	c := startPreviousRelease(t, previousDirectory)
	before := &contents{blocks: map[string]map[int]string{}}
	for index := range liveVMCount {
		name := fmt.Sprint("vm-", index)
		c.runEvac("vm", "create", name, "--memory", "64MiB", "--disk", "16MiB", "--label", "name="+name, "--priority", fmt.Sprint(index))
		before.vms.Vms = append(before.vms.Vms, c.readVM(name))
	}
	c.waitUntilHealthy()
	workloadCtx, stopWorkload := context.WithCancel(t.Context())
	defer stopWorkload()
	workload, ctx := errgroup.WithContext(workloadCtx)
	for _, vm := range before.vms.Vms {
		client := &diskClient{blocks: map[int]string{}}
		c.clients[vm.Spec.Name], before.blocks[vm.Spec.Name] = client, client.blocks
		workload.Go(func() error { return client.runWrites(ctx, vm.Address, uint64(vm.Spec.DiskBytes/blockBytes)) })
	}
	c.waitForWrites(ctx)
	snapshots := map[string][]byte{}
	for name := range c.clients {
		c.runEvac("vm", "snapshot", "create", name, "before-upgrade")
		snapshots[name] = c.exportSnapshot(name)
	}
	c.checkEarlyStarts()
	c.waitForWrites(ctx)

	lateHost := c.readVM("vm-0").Host
	c.installRelease(sandboxtest.GetBinaryPath(""))
	killTime := time.Now()
	c.restartNodes(lateHost, timing)
	c.waitForWrites(ctx)
	resumeTime := time.Now()
	c.waitUntilHealthy()
	c.requireCommittedVersion()
	c.requireSameGuests(before.vms.Vms)

	// Each guest of the previous release migrates. One agent then attempts a downgrade.
	for name, expected := range snapshots {
		if c.runEvac("vm", "migrate", name); !bytes.Equal(c.exportSnapshot(name), expected) {
			t.Errorf("the snapshot of VM %s has changed", name)
		}
	}
	c.killNode(c.nodeArguments[1])
	c.requireRefusal("the cluster has version", filepath.Join(previousDirectory, "evac"), c.nodeArguments[1])
	c.startNode(c.nodeArguments[1])
	c.waitForWrites(ctx)
	c.waitUntilHealthy()
	c.requireSameGuests(before.vms.Vms)

	stopWorkload()
	requireNoError(t, workload.Wait())
	for _, vm := range before.vms.Vms {
		client := c.clients[vm.Spec.Name]
		t.Logf("%s: %d writes, stall of %v", vm.Spec.Name, len(client.replies), client.findLongestStall(killTime, resumeTime).Round(10*time.Millisecond))
	}
	c.checkExports(before)
}
