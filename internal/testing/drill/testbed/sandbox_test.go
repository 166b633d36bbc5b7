package testbed

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"
)

const sandboxVariable = "EVAC_TEST_SANDBOX_DIRECTORY"

// TestMain lets the test binary act as every process of a testbed.
func TestMain(m *testing.M) {
	var status int
	var err error
	switch os.Args[min(1, len(os.Args)-1)] {
	case "parent":
		status, err = RunSandbox(context.Background(), Sandbox{InitArguments: append([]string{"init"}, os.Args[2:]...), Stdout: os.Stdout, Stderr: os.Stderr})
	case "init":
		_ = os.Setenv(sandboxVariable, os.Args[2])
		status, err = RunSandboxInit(os.Args[3:], os.Args[2], true)
	case "node":
		err = runTestNode(os.Args[2:])
	case "guest":
		fmt.Println("started")
		time.Sleep(time.Hour)
	default:
		status = m.Run()
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		status = 1
	}
	os.Exit(status)
}

func requirePrivileges(t *testing.T) {
	t.Helper()
	if err := CheckPrivileges(); err != nil {
		t.Skip(err)
	}
}

// runInSandbox runs the calling test again in a sandbox, and there calls body with a new testbed.
func runInSandbox(t *testing.T, config Config, body func(*Local)) {
	t.Helper()
	if directory := os.Getenv(sandboxVariable); directory != "" {
		config.DataDirectory, config.LogDirectory = filepath.Join(directory, "data"), filepath.Join(directory, "logs")
		local, err := NewLocal(config)
		requireNoError(t, err)
		defer func() { requireNoError(t, local.Close()) }()
		body(local)
		return
	}
	requirePrivileges(t)
	t.Parallel()
	var output bytes.Buffer
	status, err := RunSandbox(t.Context(), Sandbox{
		InitArguments: []string{"init", t.TempDir(), "-test.v", "-test.timeout=2m", "-test.run=^" + t.Name() + "$"}, Stdout: &output, Stderr: &output,
	})
	if t.Log(output.String()); status != 0 || err != nil {
		t.Fatalf("the sandbox ended with status %d and error %v", status, err)
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestKilledParentLeavesNoProcessOrData(t *testing.T) {
	requirePrivileges(t)
	dataDirectory := t.TempDir()
	parent := exec.Command(os.Args[0], "parent", dataDirectory, "guest")
	output, err := parent.StdoutPipe()
	requireNoError(t, err)
	requireNoError(t, parent.Start())
	reader := bufio.NewReader(output)
	_, err = reader.ReadString('\n')
	requireNoError(t, err)
	requireNoError(t, parent.Process.Kill())
	// The pipe ends when the last process of the sandbox has.
	_, err = io.ReadAll(reader)
	requireNoError(t, err)
	_ = parent.Wait()
	if _, err := os.Stat(dataDirectory); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("the data directory remains: %v", err)
	}
}

func TestSecondTestbedInOneNamespaceIsRefused(t *testing.T) {
	runInSandbox(t, Config{}, func(local *Local) {
		if _, err := NewLocal(local.config); err == nil {
			t.Fatal("NewLocal accepted a namespace that is in use")
		}
	})
}
