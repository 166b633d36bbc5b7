//go:build cluster

package cluster

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"testing"

	"evac/internal/drill/testbed"
)

const (
	// workDirectoryVariable passes workDirectory to the test binary inside a sandbox.
	workDirectoryVariable = "EVAC_TEST_WORK_DIRECTORY"
	maxParallelClusters   = 6
	sandboxInitRole       = "sandbox-init"
	orphanGuestRole       = "orphan-guest"
)

// workDirectory holds the binaries in bin/ and one directory per test.
var workDirectory = os.Getenv(workDirectoryVariable)

// isInSandbox is true in the copy of the test binary that runInSandbox starts.
var isInSandbox = workDirectory != ""

func TestMain(m *testing.M) {
	var status int
	var err error
	switch role := os.Args[min(1, len(os.Args)-1)]; {
	case role == sandboxInitRole:
		status, err = testbed.RunSandboxInit(os.Args[3:], os.Args[2], true)
	case role == orphanGuestRole:
		err = runOrphanGuest(context.Background())
	case isInSandbox:
		status = m.Run()
	default:
		status, err = buildAndRunTests(m)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		status = 1
	}
	os.Exit(status)
}

func buildAndRunTests(m *testing.M) (status int, err error) {
	if err := testbed.CheckPrivileges(); err != nil {
		return 0, err
	}
	// This sets the default: m.Run parses the command line afterwards.
	if err := flag.Set("test.parallel", strconv.Itoa(min(runtime.GOMAXPROCS(0), maxParallelClusters))); err != nil {
		return 0, err
	}
	if workDirectory, err = os.MkdirTemp("", "evac-cluster-test-"); err != nil {
		return 0, err
	}
	// The directory stays only if it contains the logs of a failed test.
	defer os.Remove(workDirectory)
	defer os.RemoveAll(getBinaryPath(""))
	build := exec.Command("go", "build", "-buildvcs=false", "-o", getBinaryPath("")+"/", "evac/cmd/...")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		return 0, fmt.Errorf("build the binaries: %w\n%s", err, output)
	}
	if err := os.Setenv(workDirectoryVariable, workDirectory); err != nil {
		return 0, err
	}
	return m.Run(), nil
}

func getBinaryPath(name string) string { return filepath.Join(workDirectory, "bin", name) }
