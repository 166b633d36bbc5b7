//go:build cluster

package cluster

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"evac/internal/memory"
	"evac/internal/testing/drill"
	"evac/internal/testing/drill/checker"
	"evac/internal/testing/drill/scenario"
	"evac/internal/vm/driver"
	"evac/internal/vm/driver/process"
	"evac/test/sandboxtest"
)

// runWithPlantedFault runs a drill whose agents start through a shell wrapper, which executes
// agentPrologue and can change the arguments. The drill and the binaries are unmodified. It returns
// the report of `evac drill check`, which must fail only the promise expectedPromise, or pass if that is empty.
func runWithPlantedFault(t *testing.T, directory, scenarioName, agentPrologue, expectedPromise string) *checker.Result {
	wrapperPath := filepath.Join(directory, "evac")
	script := fmt.Sprintf("#!/bin/sh\nif [ \"$1\" = agent ]; then\n%s\nfi\nexec '%s' \"$@\"\n", agentPrologue, sandboxtest.GetBinaryPath("evac"))
	requireNoError(t, os.WriteFile(wrapperPath, []byte(script), 0o700))
	requireNoError(t, os.Symlink(sandboxtest.GetBinaryPath("evac-guest"), filepath.Join(directory, "evac-guest")))
	parsed, err := scenario.ReadFile(getScenarioPath(scenarioName))
	requireNoError(t, err)
	plan, err := parsed.Resolve()
	requireNoError(t, err)
	requireNoError(t, drill.Run(t.Context(), drill.Config{
		Plan: plan, OutputDirectory: directory, DataDirectory: filepath.Join(directory, "data"),
		Executable: wrapperPath, WorkerCommand: []string{sandboxtest.GetBinaryPath("evac"), "drill", "worker"}, Progress: t.Output(),
	}))
	t.Log(runCommand(t, min(len(expectedPromise), 1), exec.Command(sandboxtest.GetBinaryPath("evac"), "drill", "check", directory, "--output-dir", directory)))
	result := readReport(t, directory)
	for _, promise := range result.Promises {
		if expected := promise.Name != expectedPromise; promise.Passed != expected {
			t.Errorf("promise %s: passed is %t, expected %t", promise.Name, promise.Passed, expected)
		}
	}
	return result
}

func requireViolation(t *testing.T, result *checker.Result, expected string) {
	t.Helper()
	if !slices.ContainsFunc(result.Violations, func(violation string) bool { return strings.Contains(violation, expected) }) {
		t.Errorf("expected a violation with %q among %q", expected, result.Violations)
	}
}

func TestCheckerDetectsOrphanGuest(t *testing.T) {
	runInSandbox(t, func(directory string) {
		executable, err := os.Executable()
		requireNoError(t, err)
		prologue := fmt.Sprintf(`case "$*" in *"--name b-0"*) '%s' %s & esac`, executable, orphanGuestRole)
		requireViolation(t, runWithPlantedFault(t, directory, "steady", prologue, checker.PromiseConvergence), "guest processes, but reports")
	})
}

func TestCheckerDetectsOvercommittedHost(t *testing.T) {
	runInSandbox(t, func(directory string) {
		// The history records 32 MiB per host.
		result := runWithPlantedFault(t, directory, "oversubscribed", `set -- "$@" --memory 256MiB`, checker.PromiseCapacity)
		requireViolation(t, result, "the memory of running and arriving VMs")
		requireViolation(t, result, "the memory of guest processes")
		requireViolation(t, result, "the allocated memory of guests and resident standby copies")
	})
}

func TestCheckerDetectsUnjustifiedRefusal(t *testing.T) {
	runInSandbox(t, func(directory string) {
		// The history records 32 MiB per host, and one VM needs 8 MiB. Only host a-0 accepts one.
		prologue := `case "$*" in *"--name a-0"*) set -- "$@" --memory 12MiB ;; *) set -- "$@" --memory 4MiB ;; esac`
		requireViolation(t, runWithPlantedFault(t, directory, "steady", prologue, checker.PromiseCapacity), "no evacuation was running")
	})
}

// runOrphanGuest runs a guest process that no agent knows of.
func runOrphanGuest(ctx context.Context) error {
	const memoryBytes = 1 << 20
	region, err := memory.NewRegion("orphan", memoryBytes)
	if err != nil {
		return err
	}
	defer region.Close()
	instance, err := process.New(sandboxtest.GetBinaryPath("evac-guest")).Start(ctx, driver.Config{
		Name: "orphan", Epoch: 1, HostName: "b-0", Address: netip.MustParseAddr("10.200.255.1"),
		Memory: region.GetFile(), MemoryBytes: memoryBytes, DiskBytes: memoryBytes,
	})
	if err != nil {
		return err
	}
	<-instance.Done()
	return instance.Err()
}
