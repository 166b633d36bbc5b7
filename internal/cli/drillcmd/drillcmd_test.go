package drillcmd

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"evac/internal/testing/drill/scenario"
)

const smokeScenarioPath = "../../../scenarios/smoke.yaml"

func executeCommand(t *testing.T, arguments ...string) ([]byte, error) {
	var output bytes.Buffer
	root := &cobra.Command{SilenceErrors: true, SilenceUsage: true}
	root.AddCommand(NewCommands()...)
	root.SetArgs(arguments)
	root.SetOut(&output)
	err := root.ExecuteContext(t.Context())
	return output.Bytes(), err
}

func TestFlagsOverrideTheScenario(t *testing.T) {
	output, err := executeCommand(t, "drill", "run", smokeScenarioPath, "--dry-run", "--seed", "0", "--scale", "64", "--no-standby")
	var plan scenario.Plan
	if err := errors.Join(err, json.Unmarshal(output, &plan)); err != nil {
		t.Fatal(err)
	}
	if plan.Seed != 0 || plan.Standby || plan.Hosts[0].MemoryBytes != 1<<30 {
		t.Errorf("got seed %d, standby %t and host %+v", plan.Seed, plan.Standby, plan.Hosts[0])
	}
}

func TestDrillThatCannotRunExitsWithStatusTwo(t *testing.T) {
	for _, arguments := range [][]string{
		{"run"}, {"run", "missing.yaml"}, {"run", smokeScenarioPath, "--scale", "0"}, {"run", smokeScenarioPath, "--unknown"},
		{"check", smokeScenarioPath},
	} {
		_, err := executeCommand(t, append([]string{"drill"}, arguments...)...)
		if coded, ok := errors.AsType[exitError](err); !ok || coded.ExitCode() != exitCouldNotRun {
			t.Errorf("%q: got %v", arguments, err)
		}
	}
}

func TestDevUpNamesEachInvalidFlag(t *testing.T) {
	_, err := executeCommand(t, "dev", "up", "--state-dir", t.TempDir(), "--hosts", "0", "--memory", "lots")
	if err == nil || !strings.Contains(err.Error(), "--hosts") || !strings.Contains(err.Error(), "--memory") {
		t.Errorf("got %v", err)
	}
}

func TestRecordOfReusedPIDIsNotACluster(t *testing.T) {
	state := devState(t.TempDir())
	if err := writeJSONFile(state.getPath("init.json"), devProcess{PID: os.Getpid(), PIDNamespace: "pid:[1]"}); err != nil {
		t.Fatal(err)
	}
	if pid, err := state.findInitProcess(); pid != 0 || err != nil {
		t.Errorf("got PID %d and error %v", pid, err)
	}
}

func TestDevDownKeepsFilesOfOtherPrograms(t *testing.T) {
	path := filepath.Join(t.TempDir(), "config.json")
	if err := os.WriteFile(path, []byte("{}"), 0o600); err != nil {
		t.Fatal(err)
	}
	_, downErr := executeCommand(t, "dev", "down", "--state-dir", filepath.Dir(path))
	if _, err := os.Stat(path); err != nil || downErr != nil {
		t.Errorf("dev down gave %v, and the file %v", downErr, err)
	}
}

func TestDevKeepsFilesThatItDidNotCreate(t *testing.T) {
	for _, name := range []string{"evac-data/authority", "init.json", "ready.json"} {
		t.Run(name, func(t *testing.T) {
			state := devState(t.TempDir())
			path := state.getPath(name)
			err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte("{}"), 0o600))
			if createErr := state.createCluster(devConfig{}); createErr == nil {
				t.Error("a cluster was created over the file")
			}
			if filepath.Dir(name) == devDataDirectoryName {
				// A cluster that ended by itself has removed its data and left its configuration.
				err = errors.Join(err, writeJSONFile(state.getPath(devConfigFileName), devConfig{}))
			}
			_, downErr := executeCommand(t, "dev", "down", "--state-dir", string(state))
			_, statErr := os.Stat(path)
			if err := errors.Join(err, downErr, statErr); err != nil {
				t.Error(err)
			}
		})
	}
}
