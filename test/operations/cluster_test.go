//go:build cluster

package operations

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"evac/api/client"
	evacv1 "evac/api/evac/v1"
	"evac/internal/control/notice/noticemock"
	"evac/internal/testing/drill/scenario"
	"evac/internal/testing/drill/testbed"
	"evac/test/sandboxtest"
)

const (
	// mockAddress is on the loopback interface of each host's own namespace.
	mockAddress = "127.0.0.1:8169"
	waitTimeout = 90 * time.Second
)

// flagTestbed adds flags to the command of every agent.
type flagTestbed struct {
	testbed.Testbed
	agentFlags []string
	// afterAgentStart is called concurrently.
	afterAgentStart func(name string)
}

func (f flagTestbed) Start(ctx context.Context, name string, command []string) error {
	if command[1] != "agent" {
		return f.Testbed.Start(ctx, name, command)
	}
	err := f.Testbed.Start(ctx, name, append(command, f.agentFlags...))
	if err == nil {
		f.afterAgentStart(name)
	}
	return err
}

type cluster struct {
	*testing.T
	*testbed.Cluster
	api             *client.Client
	local           *testbed.Local
	directory       string
	hosts, gateways []string
	// exits receives the description of each node's exit.
	exits map[string]chan error
}

func startCluster(t *testing.T, hostCount int, agentFlags ...string) *cluster {
	directory := t.TempDir()
	c := &cluster{T: t, directory: directory, gateways: []string{"gateway-0", "gateway-1"}, exits: map[string]chan error{}}
	var hosts []scenario.Host
	for index := range hostCount {
		zone := string(rune('a' + index%3))
		c.hosts = append(c.hosts, fmt.Sprintf("%s-%d", zone, index/3))
		hosts = append(hosts, scenario.Host{Name: c.hosts[index], Zone: zone, MemoryBytes: 512 << 20, DiskBytes: 1 << 40, LinkBytesPerSecond: 125e6})
	}
	for _, name := range c.listNodes() {
		c.exits[name] = make(chan error, 1)
	}
	var err error
	c.local, err = testbed.NewLocal(testbed.Config{
		DataDirectory: filepath.Join(directory, "data"), LogDirectory: directory, OnExit: func(name string, err error) { c.exits[name] <- err },
	})
	c.requireNoError(err)
	t.Cleanup(func() {
		c.requireNoError(c.local.Close())
		for _, name := range c.listNodes() {
			if log, _ := os.ReadFile(filepath.Join(directory, name+".log")); t.Failed() {
				t.Logf("end of the log of %s:\n%s", name, log[max(0, len(log)-4000):])
			}
		}
	})
	// A host that cannot read its notices becomes degraded instead of ready, so each has a mock until the cluster is ready.
	launchCtx, endLaunch := context.WithCancel(t.Context())
	var mocks sync.WaitGroup
	c.launchNodes(directory, flagTestbed{c.local, agentFlags, func(name string) {
		if launchCtx.Err() == nil && slices.Contains(agentFlags, "--notice-endpoint") {
			c.waitUntil("the agent of "+name+" runs", func() bool { return searchPID(name) != 0 })
			server := c.serveMock(name, &noticemock.Server{})
			mocks.Go(func() {
				<-launchCtx.Done()
				server.Close()
			})
		}
	}}, hosts, c.gateways)
	endLaunch()
	mocks.Wait()
	return c
}

// launchNodes creates a cluster whose secrets are in directory, and makes it the one that commands use.
func (c *cluster) launchNodes(directory string, nodes testbed.Testbed, hosts []scenario.Host, gateways []string) {
	var err error
	c.Cluster, err = testbed.StartCluster(c.Context(), nodes, testbed.ClusterConfig{
		Executable: getEvacPath(), SecretDirectory: directory, GroupSize: 3, Standby: true,
	}, hosts, gateways)
	c.requireNoError(err)
	credentialsPath := filepath.Join(directory, testbed.CredentialsFileName)
	c.Setenv("EVAC_SERVER", strings.Join(c.ListAPIAddresses(), ","))
	c.Setenv("EVAC_CREDENTIALS", credentialsPath)
	credentials, err := client.LoadCredentials(credentialsPath)
	c.requireNoError(err)
	c.api, err = client.New(client.Config{Servers: c.ListAPIAddresses(), Credentials: credentials})
	c.requireNoError(err)
}

func getEvacPath() string { return sandboxtest.GetBinaryPath("evac") }

func (c *cluster) listNodes() []string { return slices.Concat(c.hosts, c.gateways) }

func (c *cluster) requireNoError(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

// runEvac returns the standard output and the standard error of the command.
func (c *cluster) runEvac(expectedStatus int, arguments ...string) string {
	c.Helper()
	ctx, cancel := context.WithTimeout(c.Context(), waitTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, getEvacPath(), arguments...)
	output, err := command.CombinedOutput()
	if command.ProcessState.ExitCode() != expectedStatus {
		c.Fatalf("evac %v ended with %v, expected exit status %d:\n%s", arguments, err, expectedStatus, output)
	}
	return string(output)
}

func (c *cluster) expectOutput(expectedStatus int, expectedText string, arguments ...string) {
	c.Helper()
	if output := c.runEvac(expectedStatus, arguments...); !strings.Contains(output, expectedText) {
		c.Fatalf("the output of evac %v lacks %q:\n%s", arguments, expectedText, output)
	}
}

func (c *cluster) waitUntil(description string, isTrue func() bool) {
	c.Helper()
	for start := time.Now(); !isTrue(); time.Sleep(50 * time.Millisecond) {
		if time.Since(start) > waitTimeout {
			c.Fatalf("timeout after %v while waiting until %s", waitTimeout, description)
		}
	}
}

func (c *cluster) waitUntilHost(name, description string, isExpected func(*evacv1.Host) bool) {
	c.Helper()
	c.waitUntil(name+" "+description, func() bool {
		response, err := c.GetClient(name).GetHost(c.Context(), &evacv1.GetHostRequest{})
		return err == nil && isExpected(response.Host)
	})
}

func (c *cluster) waitUntilHostState(name string, state evacv1.HostState) {
	c.Helper()
	c.waitUntilHost(name, "is "+state.String(), func(host *evacv1.Host) bool { return host.State == state })
}

func (c *cluster) getVM(name string) (vm *evacv1.VM) {
	c.Helper()
	c.waitUntil("VM "+name+" can be read", func() bool {
		response, err := c.api.GetVM(c.Context(), &evacv1.GetVMRequest{Name: name})
		vm = response.GetVm()
		return err == nil
	})
	return vm
}

// searchPID searches the sandbox's /proc, which shows only the processes of this test. It returns zero without a match.
func searchPID(node string) int {
	paths, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range paths {
		if commandLine, _ := os.ReadFile(path); bytes.Contains(commandLine, []byte("\x00--name\x00"+node+"\x00--data-dir\x00")) {
			pid, _ := strconv.Atoi(filepath.Base(filepath.Dir(path))) // The names in /proc that start with a digit are numbers.
			return pid
		}
	}
	return 0
}

func (c *cluster) findPID(node string) int {
	c.Helper()
	pid := searchPID(node)
	if pid == 0 {
		c.Fatalf("node %s has no process", node)
	}
	return pid
}

func (c *cluster) sendSIGTERM(node string) {
	c.Helper()
	c.requireNoError(syscall.Kill(c.findPID(node), syscall.SIGTERM))
}

func (c *cluster) waitForExit(node string, expectedStatus int) {
	c.Helper()
	select {
	case err := <-c.exits[node]:
		if !strings.Contains(err.Error(), fmt.Sprintf("ended with exit status %d;", expectedStatus)) {
			c.Fatalf("expected exit status %d: %v", expectedStatus, err)
		}
	case <-time.After(waitTimeout):
		c.Fatalf("node %s still runs %v after SIGTERM", node, waitTimeout)
	}
}

func (c *cluster) startNode(node string) {
	c.Helper()
	c.requireNoError(c.StartNode(c.Context(), node, c.hosts))
}

// serveMock serves mock at mockAddress in the current network namespace of a host.
func (c *cluster) serveMock(host string, mock *noticemock.Server) *http.Server {
	namespace, err := os.Open(fmt.Sprintf("/proc/%d/ns/net", c.findPID(host)))
	c.requireNoError(err)
	defer namespace.Close()
	var listener net.Listener
	listening := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread ends with the goroutine.
		err := unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET)
		if err == nil {
			listener, err = net.Listen("tcp4", mockAddress)
		}
		listening <- err
	}()
	c.requireNoError(<-listening)
	server := &http.Server{Handler: mock}
	go func() {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			c.Error(err)
		}
	}()
	c.Cleanup(func() { server.Close() })
	return server
}

func (c *cluster) waitUntilHealthy() {
	c.Helper()
	c.waitUntil("every node is ready and nothing is degraded", func() bool {
		status, err := c.api.GetStatus(c.Context(), &evacv1.GetStatusRequest{})
		return err == nil && int(status.HostCounts["ready"]) == len(c.hosts) && int(status.GatewayCount) == len(c.gateways) &&
			len(status.VmCounts) == 1 && status.VmCounts["running"] > 0 &&
			len(status.DegradedDisks)+len(status.DegradedGroups)+int(status.DegradedCatalogShardCount) == 0
	})
}
