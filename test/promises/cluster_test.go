//go:build cluster

package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
)

func TestPromisesOnOneMachine(t *testing.T) {
	binaryDirectory, stateDirectory := t.TempDir(), filepath.Join(t.TempDir(), "state")
	t.Setenv("PATH", binaryDirectory+string(os.PathListSeparator)+os.Getenv("PATH"))
	t.Setenv("EVAC_DEV_DIR", stateDirectory)
	runProgram := func(name string, arguments ...string) string {
		t.Helper()
		output, err := exec.Command(name, arguments...).CombinedOutput()
		if err != nil {
			t.Fatalf("%s %v: %v\n%s", name, arguments, err, output)
		}
		return string(output)
	}
	script, err := filepath.Abs("testdata/faults.sh")
	if err != nil {
		t.Fatal(err)
	}
	runProgram("go", "build", "-o", binaryDirectory, "evac/cmd/...", ".")
	runProgram("evac", "dev", "up", "--hosts", "6", "--memory", "128MiB", "--disk", "1GiB")
	t.Cleanup(func() { runProgram("evac", "dev", "down") })
	report := runProgram("evac", "dev", "exec", "--", script, stateDirectory, t.TempDir())
	t.Log(report)
	for _, promise := range promiseNames {
		if !regexp.MustCompile(`(?m)^` + promise + `: [1-9]`).MatchString(report) {
			t.Errorf("the run did not exercise the promise %s", promise)
		}
	}
}
