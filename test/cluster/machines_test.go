//go:build cluster

package cluster

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"evac/internal/testing/drill/checker"
	"evac/internal/testing/drill/history"
	"evac/test/sandboxtest"
)

// clockSkewStep is how far each machine's monotonic clock is ahead of that of the one before it.
const clockSkewStep = 1000 * time.Second

// machineSet is a set of network namespaces on one bridge that stand for separate machines. Only
// their own addresses are routed between them.
type machineSet struct {
	t         *testing.T
	directory string
	addresses []string
}

// createMachines must be called inside a sandbox.
func createMachines(t *testing.T, directory string, machineCount int) *machineSet {
	m := &machineSet{t: t, directory: directory}
	requireNoError(t, unix.Mount("tmpfs", "/run", "tmpfs", 0, "")) // ip keeps its namespaces there
	runIP := func(format string, arguments ...any) {
		runCommand(t, 0, exec.Command("ip", strings.Fields(fmt.Sprintf(format, arguments...))...))
	}
	runIP("link add switch up type bridge")
	for index := range machineCount {
		m.addresses = append(m.addresses, fmt.Sprintf("192.0.2.%d", index+1))
		runIP("netns add machine%d", index)
		runIP("link add port%d up master switch type veth peer name eth0 netns machine%[1]d", index)
		runIP("-n machine%d address add %s/24 dev eth0", index, m.addresses[index])
		runIP("-n machine%d link set eth0 up", index)
	}
	return m
}

func (m *machineSet) getOutputDirectory(index int) string {
	return filepath.Join(m.directory, fmt.Sprintf("output%d", index))
}

// startDrill runs the drill on one machine, with a skewed clock. The returned function waits for its
// exit status and returns its output.
func (m *machineSet) startDrill(index int, secret string, options ...string) func(expectedStatus int) string {
	secretPath := filepath.Join(m.directory, fmt.Sprintf("secret%d", index))
	requireNoError(m.t, os.WriteFile(secretPath, []byte(secret), 0o600))
	command := exec.Command("ip", append([]string{
		"netns", "exec", fmt.Sprintf("machine%d", index),
		"unshare", "--time", "--fork", "--monotonic", strconv.Itoa(index * int(clockSkewStep.Seconds())),
		sandboxtest.GetBinaryPath("evac"), "drill", "run", getScenarioPath("machines"), "--output-dir", m.getOutputDirectory(index),
		"--peers", strings.Join(m.addresses, ","), "--machine-index", strconv.Itoa(index), "--secret-file", secretPath,
	}, options...)...)
	var output bytes.Buffer
	command.Stdout, command.Stderr = &output, &output
	requireNoError(m.t, command.Start()) // The end of the sandbox kills what is left.
	return func(expectedStatus int) string {
		if err := command.Wait(); command.ProcessState.ExitCode() != expectedStatus {
			m.t.Fatalf("machine %d ended with %v, expected the exit status %d:\n%s", index, err, expectedStatus, &output)
		}
		return output.String()
	}
}

const testSecret = "0123456789abcdef"

func TestDrillRunsOnMachinesWithSkewedClocks(t *testing.T) {
	runInSandbox(t, func(directory string) {
		const gatewayCount, clientMachineCount, hostMachineCount = 2, 2, 6
		m := createMachines(t, directory, 1+gatewayCount+clientMachineCount+hostMachineCount)
		var waitFunctions []func(int) string
		for index := range m.addresses {
			waitFunctions = append(waitFunctions, m.startDrill(index, testSecret, "--host-machines", strconv.Itoa(hostMachineCount)))
		}
		for _, waitForExit := range waitFunctions {
			t.Log(waitForExit(0))
		}
		result := readReport(t, m.getOutputDirectory(0))
		if !result.Passed || result.Counts.VMs != 8 || result.PauseMS.Count == 0 || len(result.Restarts) == 0 {
			t.Errorf("passed is %t with %d VMs, %d pauses and %d restarts, expected a pass with 8 VMs and some of each",
				result.Passed, result.Counts.VMs, result.PauseMS.Count, len(result.Restarts))
		}
		checkProfile(t, result, len(m.addresses))
		merged, err := history.ReadFile(m.getOutputDirectory(0))
		requireNoError(t, err)
		if len(merged.Clocks) != gatewayCount+clientMachineCount {
			t.Fatalf("the history has %d clocks, expected %d", len(merged.Clocks), gatewayCount+clientMachineCount)
		}
		for _, clock := range merged.Clocks {
			expected := time.Duration(clock.MachineIndex) * clockSkewStep
			if skew := clock.First.Remote.Sub(clock.First.Local); (skew - expected).Abs() > clock.First.RoundTrip+time.Millisecond {
				t.Errorf("machine %d: the measured skew is %s, expected %s within %s", clock.MachineIndex, skew, expected, clock.First.RoundTrip)
			}
		}
	})
}

// checkProfile checks that every machine was sampled, and that the hooks have routed the pools.
func checkProfile(t *testing.T, result *checker.Result, machineCount int) {
	sampled := slices.DeleteFunc(slices.Clone(result.Profile.Machines), func(machine checker.MachineProfile) bool { return machine.Load.Busy == 0 })
	if len(sampled) != machineCount || result.Profile.Wave.Hosts[0].Shares.GetTotal() == 0 {
		t.Errorf("the profile covers %d of %d machines, and the wave is %+v", len(sampled), machineCount, result.Profile.Wave)
	}
	if !slices.ContainsFunc(result.Logs, func(log checker.LogResult) bool { return log.Message == "pool claimed" }) {
		t.Errorf("no gateway has logged a claim: %+v", result.Logs)
	}
}

func TestDrillRejectsMachineWithOtherSecret(t *testing.T) {
	runInSandbox(t, func(directory string) {
		m := createMachines(t, directory, 2)
		m.startDrill(1, testSecret+"0")
		requireSubstring(t, m.startDrill(0, testSecret)(2), "the peer has another secret")
	})
}

func TestDrillRejectsMachineWithOtherPlan(t *testing.T) {
	runInSandbox(t, func(directory string) {
		m := createMachines(t, directory, 2)
		waitForPeer := m.startDrill(1, testSecret, "--seed", "2")
		requireSubstring(t, m.startDrill(0, testSecret)(2), "differ from those of machine 0")
		requireSubstring(t, waitForPeer(2), "the connection to machine 0 ended")
	})
}
