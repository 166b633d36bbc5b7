//go:build cluster

package qemu

import (
	"bufio"
	"cmp"
	"fmt"
	"maps"
	"net"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"evac/api/client"
	evacv1 "evac/api/evac/v1"
	"evac/internal/testing/drill/scenario"
	"evac/internal/testing/drill/testbed"
	"evac/test/sandboxtest"
)

const (
	// sourceHost is the host that tests remove. apiHost answers their calls.
	sourceHost  = "a-1"
	apiHost     = "d-1"
	gatewayName = "gateway-1"
	gigabit     = 125_000_000
	dirtierPort = "7000"
	redisPort   = "6379"
)

type fixture struct {
	t       testing.TB
	testbed *testbed.Local
	cluster *testbed.Cluster
	api     *client.Client
}

func startTestbed(t testing.TB) *testbed.Local {
	local, err := testbed.NewLocal(testbed.Config{DataDirectory: sandboxtest.GetTestPath("data"), LogDirectory: sandboxtest.GetTestPath("logs")})
	requireNoError(t, err)
	return local
}

// startFixture starts four hosts in four zones, and a gateway. The sandbox ends them.
func startFixture(t testing.TB, linkBytesPerSecond int64, hasStandby bool) *fixture {
	var hosts []scenario.Host
	for _, zone := range []string{"d", "a", "b", "c"} {
		hosts = append(hosts, scenario.Host{Name: zone + "-1", Zone: zone, MemoryBytes: 4 << 30, DiskBytes: 8 << 30, LinkBytesPerSecond: linkBytesPerSecond})
	}
	return startHosts(t, testbed.ClusterConfig{Standby: hasStandby}, hosts)
}

// startHosts sends API calls to the first of hosts.
func startHosts(t testing.TB, config testbed.ClusterConfig, hosts []scenario.Host) *fixture {
	f := &fixture{t: t, testbed: startTestbed(t)}
	config.Executable, config.SecretDirectory = sandboxtest.GetBinaryPath("evac"), sandboxtest.GetTestPath("data")
	config.GroupSize, config.EnableFailpoints, config.LogLevel = 3, true, "debug"
	var err error
	gateways := []string{gatewayName}
	if config.GatewayZones != nil {
		gateways = slices.Sorted(maps.Keys(config.GatewayZones))
	}
	f.cluster, err = testbed.StartCluster(t.Context(), f.testbed, config, hosts, gateways)
	requireNoError(t, err)
	f.api = f.cluster.GetClient(hosts[0].Name)
	return f
}

func (f *fixture) newCommand(arguments ...string) *exec.Cmd {
	command := exec.CommandContext(f.t.Context(), sandboxtest.GetBinaryPath("evac"), arguments...)
	command.Env = append(os.Environ(), "EVAC_SERVER="+f.cluster.ListAPIAddresses()[0], "EVAC_CREDENTIALS="+sandboxtest.GetTestPath("data/"+testbed.CredentialsFileName))
	return command
}

func (f *fixture) runEvac(expectedStatus int, arguments ...string) string {
	f.t.Helper()
	command := f.newCommand(arguments...)
	output, err := command.CombinedOutput()
	if command.ProcessState.ExitCode() != expectedStatus {
		f.t.Fatalf("evac %v ended with %v, expected status %d:\n%s", arguments, err, expectedStatus, output)
	}
	return string(output)
}

func (f *fixture) waitForVM(name, description string, check func(*evacv1.VM) bool) (vm *evacv1.VM) {
	f.t.Helper()
	waitUntil(f.t, "VM "+name+" "+description, func() error {
		response, err := f.api.GetVM(f.t.Context(), &evacv1.GetVMRequest{Name: name})
		if vm = response.GetVm(); err != nil {
			return err
		}
		return expect(check(vm), "it is %v", vm)
	})
	return vm
}

func isRunning(vm *evacv1.VM) bool { return vm.State == evacv1.VMState_VM_STATE_RUNNING }

// createGuest returns a VM that is booting the test guest on sourceHost. Later flags override the defaults.
func (f *fixture) createGuest(name, kernelParameters string, flags ...string) *evacv1.VM {
	f.t.Helper()
	f.runEvac(0, append([]string{"vm", "create", name, "--driver", "qemu", "--memory", "320MiB", "--disk", "128MiB",
		"--option", "kernel=vmlinuz", "--option", "initramfs=initramfs", "--option", "append=console=ttyS0 quiet panic=1 " + kernelParameters}, flags...)...)
	if f.waitForVM(name, "runs", isRunning).Host != sourceHost {
		f.runEvac(0, "vm", "migrate", name, "--to", sourceHost)
	}
	return f.waitForVM(name, "runs", isRunning)
}

func (f *fixture) waitUntilRestarted(previous *evacv1.VM) *evacv1.VM {
	f.t.Helper()
	return f.waitForVM(previous.Spec.Name, "has restarted elsewhere", func(vm *evacv1.VM) bool {
		return isRunning(vm) && vm.BootId != previous.BootId && vm.Host != previous.Host
	})
}

func (f *fixture) getHost(name string) *evacv1.GetHostResponse {
	response, _ := f.api.GetHost(f.t.Context(), &evacv1.GetHostRequest{Name: name}) // Callers poll, and accept nil.
	return response
}

// waitForConsole returns the first group of the first match of pattern in the output of this boot.
func (f *fixture) waitForConsole(name, pattern string) string {
	f.t.Helper()
	var match [][]byte
	waitUntil(f.t, "the console of VM "+name+" shows "+pattern, func() error {
		response, err := f.api.ReadConsole(f.t.Context(), &evacv1.ReadConsoleRequest{Name: name})
		match = regexp.MustCompile(pattern).FindSubmatch(response.GetOutput())
		return cmp.Or(err, expect(match != nil, "it shows %s", response.GetOutput()))
	})
	return string(match[1])
}

func (f *fixture) typeLine(name, line string) {
	f.t.Helper()
	f.waitForConsole(name, `(/ # )`)
	_, err := f.api.WriteConsole(f.t.Context(), &evacv1.WriteConsoleRequest{Name: name, Input: []byte(line + "\n")})
	requireNoError(f.t, err)
}

// lineClient talks to the dirtier, and to Redis with inline commands.
type lineClient struct {
	t          testing.TB
	connection net.Conn
	reader     *bufio.Reader
}

func connectClient(t testing.TB, address, port string) *lineClient {
	t.Helper()
	c := &lineClient{t: t}
	waitUntil(t, "the guest accepts a connection", func() (err error) {
		c.connection, err = net.DialTimeout("tcp", net.JoinHostPort(address, port), time.Second)
		return err
	})
	c.reader = bufio.NewReader(c.connection)
	return c
}

func (c *lineClient) exchangeLine(format string, arguments ...any) (string, error) {
	_ = c.connection.SetDeadline(time.Now().Add(waitTimeout))
	if _, err := fmt.Fprintf(c.connection, format+"\n", arguments...); err != nil {
		return "", err
	}
	line, err := c.reader.ReadString('\n')
	if err == nil && strings.HasPrefix(line, "$") && !strings.HasPrefix(line, "$-1") {
		line, err = c.reader.ReadString('\n')
	}
	return strings.TrimSpace(line), err
}

func (c *lineClient) requireReply(expected, format string, arguments ...any) {
	c.t.Helper()
	if reply, err := c.exchangeLine(format, arguments...); reply != expected || err != nil {
		c.t.Fatalf("%s: %q got %q and error %v, expected %q", c.connection.RemoteAddr(), fmt.Sprintf(format, arguments...), reply, err, expected)
	}
}

// workload is in MiB.
type workload struct{ filled, workingSet, perSecond int }

func startWorkload(t testing.TB, address string, load workload) *lineClient {
	t.Helper()
	dirtier := connectClient(t, address, dirtierPort)
	dirtier.requireReply("ok", "fill %d", load.filled<<20)
	dirtier.requireReply("ok", "dirty %d %d", load.workingSet<<20, load.perSecond<<20)
	return dirtier
}
