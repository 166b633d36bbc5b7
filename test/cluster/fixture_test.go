//go:build cluster

package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	evacv1 "evac/api/evac/v1"
	"evac/internal/testing/drill/checker"
	"evac/internal/testing/drill/history"
	"evac/internal/testing/drill/scenario"
	"evac/internal/testing/drill/testbed"
	"evac/test/sandboxtest"
)

const (
	groupSize   = 3
	callTimeout = 15 * time.Second
)

var (
	hostNames    = []string{"a-0", "a-1", "b-0", "b-1", "c-0", "c-1"}
	gatewayNames = []string{"gateway-0", "gateway-1"}
)

// fixture is a cluster on a testbed, for faults that scenarios cannot express.
type fixture struct {
	*testbed.Local
	t       *testing.T
	cluster *testbed.Cluster
	nodes   map[string]testbed.Node
	// exitedNodes receives the nodes that ended although the testbed did not kill them. A test
	// fails if it leaves one unreceived.
	exitedNodes chan string
	// apiHost receives the fixture's API calls.
	apiHost string
}

// nodeRecorder is a testbed that reports each node before its first start.
type nodeRecorder struct {
	testbed.Testbed
	added chan<- testbed.Node
	// tmpfsPath, unless it is empty, is the part of each host's data directory that is a tmpfs.
	// The first host has none, because `evac init` needs an empty directory.
	tmpfsPath string
}

func (r nodeRecorder) AddNode(spec testbed.NodeSpec) (testbed.Node, error) {
	node, err := r.Testbed.AddNode(spec)
	if err != nil {
		return node, err
	}
	r.added <- node
	if r.tmpfsPath != "" && slices.Contains(hostNames[1:], spec.Name) {
		path := filepath.Join(node.DataDirectory, r.tmpfsPath)
		err = errors.Join(os.MkdirAll(path, 0o700), unix.Mount("tmpfs", path, "tmpfs", 0, "size=128m,mode=0700"))
	}
	return node, err
}

// startFixture must be called inside a sandbox. See nodeRecorder for tmpfsPath.
func startFixture(t *testing.T, directory, tmpfsPath string) *fixture {
	nodeCount := len(hostNames) + len(gatewayNames)
	f := &fixture{t: t, nodes: map[string]testbed.Node{}, exitedNodes: make(chan string, nodeCount), apiHost: hostNames[0]}
	dataDirectory := filepath.Join(directory, "data")
	var err error
	f.Local, err = testbed.NewLocal(testbed.Config{
		DataDirectory: dataDirectory, LogDirectory: filepath.Join(directory, "logs"),
		OnExit: func(name string, err error) {
			fmt.Println(err)
			f.exitedNodes <- name
		},
	})
	requireNoError(t, err)
	t.Cleanup(func() {
		for len(f.exitedNodes) > 0 {
			t.Errorf("node %s ended unexpectedly", <-f.exitedNodes)
		}
		if tmpfsPath != "" {
			for _, name := range hostNames[1:] {
				requireNoError(t, unix.Unmount(filepath.Join(dataDirectory, name, tmpfsPath), unix.MNT_DETACH))
			}
		}
		requireNoError(t, f.Close())
	})
	var hosts []scenario.Host
	for _, name := range hostNames {
		hosts = append(hosts, scenario.Host{Name: name, Zone: name[:1], MemoryBytes: 256 << 20, DiskBytes: 16 << 30, LinkBytesPerSecond: 125_000_000})
	}
	added := make(chan testbed.Node, nodeCount)
	f.cluster, err = testbed.StartCluster(t.Context(), nodeRecorder{f.Local, added, tmpfsPath}, testbed.ClusterConfig{
		Executable: sandboxtest.GetBinaryPath("evac"), SecretDirectory: dataDirectory, GroupSize: groupSize, Standby: true, EnableFailpoints: true,
	}, hosts, gatewayNames)
	requireNoError(t, err)
	for range nodeCount {
		node := <-added
		f.nodes[node.Name] = node
	}
	return f
}

// avoidHost directs the fixture's API calls to a host other than name.
func (f *fixture) avoidHost(name string) {
	f.apiHost = hostNames[slices.IndexFunc(hostNames, func(other string) bool { return other != name })]
}

func callAPI[Request, Response any](f *fixture, method func(context.Context, Request) (Response, error), request Request) (Response, error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), callTimeout)
	defer cancel()
	return method(ctx, request)
}

func (f *fixture) startNodes(names ...string) {
	f.t.Helper()
	var group errgroup.Group
	for _, name := range names {
		group.Go(func() error { return f.cluster.StartNode(f.t.Context(), name, hostNames) })
	}
	requireNoError(f.t, group.Wait())
}

func checkRunning(vm *evacv1.VM) error {
	if vm.State != evacv1.VMState_VM_STATE_RUNNING || vm.BootId == "" {
		return fmt.Errorf("VM %s is %s (%s) with boot ID %q", vm.Spec.Name, vm.State, vm.StateReason, vm.BootId)
	}
	return nil
}

// waitForVM returns the VM once check accepts it.
func (f *fixture) waitForVM(name, description string, check func(*evacv1.VM) error) (vm *evacv1.VM) {
	f.t.Helper()
	waitUntil(f.t, description, func() error {
		response, err := callAPI(f, f.cluster.GetClient(f.apiHost).GetVM, &evacv1.GetVMRequest{Name: name})
		if err != nil {
			return err
		}
		vm = response.Vm
		return check(vm)
	})
	return vm
}

func (f *fixture) createVM(name string) *evacv1.VM {
	f.t.Helper()
	_, err := callAPI(f, f.cluster.GetClient(f.apiHost).CreateVM, &evacv1.CreateVMRequest{Spec: &evacv1.VMSpec{Name: name, MemoryBytes: 8 << 20, DiskBytes: 64 << 20}})
	requireNoError(f.t, err)
	return f.waitForVM(name, "the VM runs", checkRunning)
}

// waitUntilRestarted returns the VM once it runs at its old address under a new epoch and boot ID,
// and an event reports that restart with one of expectedCauses.
func (f *fixture) waitUntilRestarted(previous *evacv1.VM, expectedCauses ...string) *evacv1.VM {
	f.t.Helper()
	return f.waitForVM(previous.Spec.Name, "the VM has restarted", func(vm *evacv1.VM) error {
		if vm.Epoch <= previous.Epoch || vm.BootId == previous.BootId || vm.Address != previous.Address {
			return fmt.Errorf("the VM is %v and was %v", vm, previous)
		}
		response, err := callAPI(f, f.cluster.GetClient(f.apiHost).ListEvents, &evacv1.ListEventsRequest{Vm: vm.Spec.Name})
		if !slices.ContainsFunc(response.GetEvents(), func(event *evacv1.Event) bool {
			return event.Type == "restarted" && event.BootId == vm.BootId && slices.Contains(expectedCauses, event.Cause)
		}) {
			return errors.Join(err, fmt.Errorf("no restart to boot ID %q with a cause of %v is among %v", vm.BootId, expectedCauses, response.GetEvents()))
		}
		return checkRunning(vm)
	})
}

func (f *fixture) requireSameBoot(previous *evacv1.VM) {
	f.t.Helper()
	if vm := f.waitForVM(previous.Spec.Name, "the VM runs", checkRunning); vm.BootId != previous.BootId {
		f.t.Fatalf("VM %s has boot ID %s, expected %s", vm.Spec.Name, vm.BootId, previous.BootId)
	}
}

func (f *fixture) findGuest(vm *evacv1.VM) testbed.Guest {
	f.t.Helper()
	guests, err := f.ListGuests()
	requireNoError(f.t, err)
	index := slices.IndexFunc(guests, func(guest testbed.Guest) bool { return guest.VM == vm.Spec.Name && guest.Epoch == vm.Epoch })
	if index < 0 {
		f.t.Fatalf("no guest of VM %s with epoch %d is among %+v", vm.Spec.Name, vm.Epoch, guests)
	}
	return guests[index]
}

// waitUntilConverged waits for the drill's convergence promise. All hosts must be running.
func (f *fixture) waitUntilConverged(vms ...*evacv1.VM) {
	f.t.Helper()
	waitUntil(f.t, "the cluster has converged", func() error {
		api := f.cluster.GetClient(f.apiHost)
		status, err := callAPI(f, api.GetStatus, &evacv1.GetStatusRequest{})
		if err != nil {
			return err
		}
		state := history.FinalState{Cluster: history.NewClusterStatus(history.Now(), status)}
		for _, vm := range vms {
			response, err := callAPI(f, api.GetVM, &evacv1.GetVMRequest{Name: vm.Spec.Name})
			if err != nil {
				return err
			}
			state.VMs = append(state.VMs, history.NewVMStatus(response.Vm))
		}
		guests, err := f.ListGuests()
		if err != nil {
			return err
		}
		for _, name := range hostNames {
			response, err := callAPI(f, f.cluster.GetClient(name).GetHost, &evacv1.GetHostRequest{})
			if err != nil {
				return err
			}
			usage := history.HostUsage{Host: name}
			for _, guest := range guests {
				if guest.Node == name {
					usage.Guests = append(usage.Guests, history.GuestProcess{PID: guest.PID, MemoryBytes: guest.MemoryBytes})
				}
			}
			state.Hosts, state.Usages = append(state.Hosts, history.NewHostStatus(history.Now(), response)), append(state.Usages, usage)
		}
		if problems := checker.ListConvergenceProblems(groupSize, &state); len(problems) > 0 {
			return errors.New(strings.Join(problems, "\n"))
		}
		return nil
	})
}
