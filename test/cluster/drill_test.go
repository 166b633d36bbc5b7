//go:build cluster

package cluster

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"evac/internal/testing/drill/checker"
	"evac/internal/testing/drill/report"
)

func getScenarioPath(name string) string { return filepath.Join("testdata", name+".yaml") }

func readReport(t testing.TB, outputDirectory string) *checker.Result {
	t.Helper()
	data, err := os.ReadFile(filepath.Join(outputDirectory, report.JSONFileName))
	requireNoError(t, err)
	var result checker.Result
	requireNoError(t, json.Unmarshal(data, &result))
	return &result
}

// runDrill runs a scenario, checks that it leaves nothing behind and that `evac drill check`
// reproduces its verdict, and returns its report.
func (i installation) runDrill(expectedStatus int, scenarioPath string) *checker.Result {
	t := i.t
	t.Helper()
	outputDirectory := i.getPath("output")
	t.Log(i.runEvac(expectedStatus, "drill", "run", scenarioPath, "--output-dir", outputDirectory))
	requireNoError(t, i.checkCleanedUp())
	onlineReport, err := os.ReadFile(filepath.Join(outputDirectory, report.JSONFileName))
	requireNoError(t, err)
	if offlineReport := i.runEvac(expectedStatus, "drill", "check", outputDirectory, "--json"); !strings.HasPrefix(offlineReport, string(onlineReport)) {
		t.Errorf("the offline report differs from %s:\n%s", report.JSONFileName, offlineReport)
	}
	return readReport(t, outputDirectory)
}

func runPassingDrill(t *testing.T, name string) *checker.Result {
	t.Helper()
	t.Parallel()
	result := installBinaries(t).runDrill(0, getScenarioPath(name))
	if counts := result.Counts; !result.Passed || counts.Requests == 0 || counts.DiskWrites == 0 || counts.FinalReads == 0 {
		t.Fatalf("passed is %t with the counts %+v, expected a pass with requests, writes and final reads", result.Passed, counts)
	}
	return result
}

// requireMigration fails unless the report has a migration that satisfies predicate.
func requireMigration(t *testing.T, result *checker.Result, description string, predicate func(checker.MigrationResult) bool) {
	t.Helper()
	if !slices.ContainsFunc(result.Migrations, predicate) {
		t.Errorf("expected %s among %+v", description, result.Migrations)
	}
}

func requireNoRestart(t *testing.T, result *checker.Result) {
	t.Helper()
	if len(result.Restarts) > 0 || result.Counts.BrokenConnections > 0 {
		t.Errorf("restarts %+v and %d broken connections, expected none", result.Restarts, result.Counts.BrokenConnections)
	}
}

func TestDrillFencesStaleOwners(t *testing.T) {
	result := runPassingDrill(t, "faults")
	if counts := result.Counts; counts.StaleWritesRejected == 0 || counts.StalePacketsRejected == 0 {
		t.Errorf("%d stale writes and %d stale packets were rejected, expected some of each", counts.StaleWritesRejected, counts.StalePacketsRejected)
	}
	for _, vm := range []string{"ledger-0", "ledger-1", "ledger-2"} {
		if !slices.ContainsFunc(result.Restarts, func(restart checker.RestartResult) bool { return restart.VM == vm }) {
			t.Errorf("expected a restart of %s among %+v", vm, result.Restarts)
		}
	}
}

func TestDrillEvacuatesRevokedHosts(t *testing.T) {
	result := runPassingDrill(t, "revocation")
	requireNoRestart(t, result)
	if len(result.Evacuations) != 2 || result.RedundancySeconds == nil {
		t.Errorf("%d evacuations and redundancy_seconds %v, expected 2 and a value", len(result.Evacuations), result.RedundancySeconds)
	}
}

func TestDrillSurvivesTargetCrashAtCutover(t *testing.T) {
	result := runPassingDrill(t, "target-crash")
	requireMigration(t, result, "an aborted migration of chat-0", func(m checker.MigrationResult) bool { return m.VM == "chat-0" && !m.Completed })
	requireMigration(t, result, "a completed migration of chat-0", func(m checker.MigrationResult) bool { return m.VM == "chat-0" && m.Completed })
}

func TestDrillMovesHotGuestByPostcopy(t *testing.T) {
	result := runPassingDrill(t, "postcopy")
	requireNoRestart(t, result)
	requireMigration(t, result, "a completed post-copy", func(m checker.MigrationResult) bool { return m.Postcopy && m.Completed })
}

func TestDrillResumesPostcopyAfterLinkBreak(t *testing.T) {
	result := runPassingDrill(t, "postcopy-link-break")
	requireNoRestart(t, result)
	requireMigration(t, result, "a completed post-copy with a fault", func(m checker.MigrationResult) bool { return m.Postcopy && m.Completed && m.Fault != "" })
}

func TestDrillRestartsVMAfterPostcopySourceIsLost(t *testing.T) {
	if result := runPassingDrill(t, "postcopy-source-lost"); len(result.Restarts) != 1 {
		t.Errorf("the restarts are %+v, expected one", result.Restarts)
	}
}

func TestDrillRefusesVMsThatDoNotFit(t *testing.T) {
	requireNoRestart(t, runPassingDrill(t, "capacity"))
}

// writeScenario writes the scenario "steady" followed by extraLines, and returns its path.
func (i installation) writeScenario(extraLines string) string {
	content, err := os.ReadFile(getScenarioPath("steady"))
	requireNoError(i.t, err)
	path := i.getPath("scenario.yaml")
	requireNoError(i.t, os.WriteFile(path, append(content, extraLines...), 0o600))
	return path
}

func TestDrillExitsWithStatus1(t *testing.T) {
	t.Run("FailedExpectation", func(t *testing.T) {
		t.Parallel()
		i := installBinaries(t)
		result := i.runDrill(1, i.writeScenario("expect: {min_refused_placements: 1}\n"))
		if len(result.FailedExpectations) != 1 || len(result.Violations)+len(result.Untested) > 0 {
			t.Errorf("expected only one failed expectation: %q, %q, %q", result.FailedExpectations, result.Violations, result.Untested)
		}
	})
	t.Run("EventNotApplied", func(t *testing.T) {
		t.Parallel()
		i := installBinaries(t)
		result := i.runDrill(1, i.writeScenario("events: [{at: 0s, action: crash, hosts: {role: migration_target}, when: cutover}]\n"))
		if len(result.Untested) != 1 || len(result.Violations)+len(result.FailedExpectations) > 0 {
			t.Errorf("expected only one untested event: %q, %q, %q", result.Untested, result.Violations, result.FailedExpectations)
		}
	})
}

func TestDrillExitsWithStatus2OnInvalidInput(t *testing.T) {
	i := installBinaries(t)
	invalidPath := i.writeScenario("unknown_key: 1\n")
	requireSubstring(t, i.runEvac(2, "drill", "run", invalidPath, "--output-dir", i.getPath("output")), "unknown_key")
	requireSubstring(t, i.runEvac(2, "drill", "run", i.getPath("missing.yaml"), "--output-dir", i.getPath("output")), "missing.yaml")
	i.runEvac(2, "drill", "check", invalidPath)
	requireNoError(t, i.checkCleanedUp())
}

func TestDrillCleansUpAfterSignal(t *testing.T) {
	for name, signal := range map[string]syscall.Signal{"SIGINT": syscall.SIGINT, "SIGKILL": syscall.SIGKILL} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			i := installBinaries(t)
			var output bytes.Buffer
			command := i.newCommand("drill", "run", getScenarioPath("faults"), "--output-dir", i.getPath("output"))
			command.Stdout, command.Stderr, command.SysProcAttr = &output, &output, &syscall.SysProcAttr{Setpgid: true}
			startProcess(t, command)
			waitUntil(t, "the drill has guests", func() error {
				if i.countProcesses("evac-guest") == 0 {
					return errors.New("no guest is running")
				}
				return nil
			})
			// A terminal sends the signal of Ctrl-C to the whole process group.
			requireNoError(t, syscall.Kill(-command.Process.Pid, signal))
			err := command.Wait()
			if signal == syscall.SIGINT {
				if command.ProcessState.ExitCode() != 2 {
					t.Errorf("the drill ended with %v, expected exit status 2", err)
				}
				requireSubstring(t, output.String(), "interrupted")
				_, err := os.Stat(i.getPath("output", "unfinished", report.JSONFileName))
				requireNoError(t, err)
				requireNoError(t, i.checkCleanedUp())
			}
			waitUntil(t, "the drill has cleaned up", i.checkCleanedUp)
			if _, err := os.Stat(i.getPath("output", report.JSONFileName)); err == nil {
				t.Error("the unfinished drill wrote a report")
			}
			// A partial history must not pass.
			if err := i.newCommand("drill", "check", i.getPath("output")).Run(); err == nil {
				t.Error("the history of the unfinished drill passes the offline check")
			}
		})
	}
}
