//go:build cluster

package cluster

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"evac/internal/testing/drill/checker"
	"evac/internal/testing/drill/scenario"
	"evac/internal/testing/drill/testbed"
	"evac/test/sandboxtest"
)

// The agents run as under the packaged unit: not as root, and with its capabilities.
func TestDrillKeepsGuestsAcrossAgentRestarts(t *testing.T) {
	runInSandbox(t, func(directory string) {
		unit, err := os.ReadFile("../../packaging/evac-agent.service")
		requireNoError(t, err)
		capabilities := strings.NewReplacer("CAP_", "+", " ", ",").Replace(string(regexp.MustCompile(`AmbientCapabilities=(.*)`).FindSubmatch(unit)[1]))
		prologue := fmt.Sprintf(`chown -R daemon "$(echo "$*" | sed 's/.*--data-dir \([^ ]*\).*/\1/')"
exec setpriv --reuid daemon --regid daemon --clear-groups --no-new-privs --inh-caps %s --ambient-caps %[1]s '%s' "$@" --guest-user nobody`,
			strings.ToLower(capabilities), sandboxtest.GetBinaryPath("evac"))
		result := runWithPlantedFault(t, directory, "agent-restart", prologue, "")
		requireNoRestart(t, result)
		requireMigration(t, result, "a completed post-copy", func(m checker.MigrationResult) bool { return m.Postcopy && m.Completed })
	})
}

// findKeeper returns the keeper that is a child of the agent, or 0.
func findKeeper(t *testing.T, agentPID int) int {
	paths, err := filepath.Glob("/proc/[0-9]*/stat")
	requireNoError(t, err)
	index := slices.IndexFunc(paths, func(path string) bool {
		status, _ := os.ReadFile(path) // A process that is gone does not match.
		return regexp.MustCompile(fmt.Sprintf(`\(evac-keeper\) [RS] %d `, agentPID)).Match(status)
	})
	if index < 0 {
		return 0
	}
	pid, err := strconv.Atoi(filepath.Base(filepath.Dir(paths[index])))
	requireNoError(t, err)
	return pid
}

// replaceKeeper kills the agent's keeper, and returns its successor when that holds a guest.
func replaceKeeper(t *testing.T, agentPID int) (keeperPID int) {
	killedPID := findKeeper(t, agentPID)
	if killedPID == 0 {
		t.Fatalf("agent %d has no keeper", agentPID)
	}
	requireNoError(t, syscall.Kill(killedPID, syscall.SIGKILL))
	waitUntil(t, "another keeper holds the guest", func() error {
		keeperPID = findKeeper(t, agentPID)
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", keeperPID)) // The pattern is valid.
		if keeperPID == killedPID || !slices.ContainsFunc(paths, func(path string) bool {
			target, _ := os.Readlink(path) // A descriptor that is gone does not match.
			return strings.Contains(target, "guest-words")
		}) {
			return fmt.Errorf("keeper %d has the descriptors %v", keeperPID, paths)
		}
		return nil
	})
	return keeperPID
}

func TestGuestNeedsItsAgentOrItsKeeper(t *testing.T) {
	runInSandbox(t, func(directory string) {
		f := startFixture(t, directory, "")
		vm := f.createVM("ledger")
		f.avoidHost(vm.Host)
		guestPID, connection := f.findGuest(vm).PID, connectToGuest(t, vm, netip.Addr{})
		sandboxtest.RequireUnprivileged(t, guestPID, filepath.Join(directory, "data"))
		killAgent := func() (restart func() error) {
			restart, err := f.InjectFault([]string{vm.Host}, testbed.PartialFault{Action: scenario.ActionKillAgent})
			requireNoError(t, err)
			return restart
		}
		keeperPID := replaceKeeper(t, readParentPID(t, guestPID))
		requireNoError(t, killAgent()())
		connection.getReply(t, "DISK.WRITE", "1", "adopted")
		f.requireSameBoot(vm)

		// A frozen guest does not end by itself.
		requireNoError(t, syscall.Kill(guestPID, syscall.SIGSTOP))
		killAgent()
		requireNoError(t, syscall.Kill(keeperPID, syscall.SIGKILL))
		waitUntil(t, "the guest has ended", func() error {
			if syscall.Kill(guestPID, 0) == nil {
				return fmt.Errorf("process %d exists", guestPID)
			}
			return nil
		})
		f.waitUntilRestarted(vm, "host_failure")
	})
}
