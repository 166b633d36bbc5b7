//go:build cluster

package cluster

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"evac/internal/testing/alerttest"
	"evac/test/sandboxtest"
)

func TestRefusedNodesAndBlockedFencePortAreProblems(t *testing.T) {
	runInSandbox(t, func(directory string) {
		runCommand(t, 0, exec.Command("ip", "link", "set", "lo", "up"))
		evac, seedDirectory := sandboxtest.GetBinaryPath("evac"), filepath.Join(directory, "data", "1")
		tokenPath, expiredTokenPath := filepath.Join(seedDirectory, "join-token"), filepath.Join(directory, "expired-token")
		runCommand(t, 0, exec.Command(evac, "init", "--data-dir", seedDirectory))
		expiredToken, err := exec.Command(evac, "token", "create", "--data-dir", seedDirectory, "--ttl", "1s").Output()
		requireNoError(t, err)
		requireNoError(t, os.WriteFile(expiredTokenPath, expiredToken, 0o600))
		tokenExpiry := time.After(2 * time.Second)
		newNode := func(role, name string, index int, tokenPath string) *exec.Cmd {
			address := fmt.Sprint("127.0.0.", index)
			command := exec.Command(evac, role, "--name", name, "--data-dir", filepath.Join(directory, "data", fmt.Sprint(index)),
				"--listen", address+":7400", "--metrics-listen", address+":7404", "--join", "127.0.0.1:7400", "--token-file", tokenPath)
			if role == "agent" {
				command.Args = append(command.Args, "--memory", "64MiB", "--disk", "1GiB", "--link", "1Gbit")
			}
			return command
		}
		waitUntilOutputContains := func(expected string, arguments ...string) {
			t.Helper()
			waitUntil(t, fmt.Sprintf("evac %v prints %q", arguments, expected), func() error {
				output, err := exec.Command(evac, append(arguments, "--server", "127.0.0.1", "--credentials", filepath.Join(seedDirectory, "admin-credentials.json"))...).CombinedOutput()
				if err == nil && !strings.Contains(string(output), expected) {
					err = fmt.Errorf("the output is\n%s", output)
				}
				return err
			})
		}
		for index := 1; index <= 3; index++ {
			startProcess(t, newNode("agent", fmt.Sprint("a-", index), index, tokenPath))
		}
		gateway := newNode("gateway", "gateway-0", 9, tokenPath)
		startProcess(t, gateway)
		waitUntilOutputContains("none", "status", "--check")

		<-tokenExpiry
		for _, attempt := range []struct{ name, tokenPath, expectedProblem string }{
			{"a-4", expiredTokenPath, "join_token_expired (warning): address 127.0.0.4"},
			{"a-2", tokenPath, "duplicate_host (warning): address 127.0.0.4"},
		} {
			if output, err := newNode("agent", attempt.name, 4, attempt.tokenPath).CombinedOutput(); err == nil {
				t.Fatalf("the agent was not refused: %s", output)
			}
			waitUntilOutputContains(attempt.expectedProblem, "status")
		}
		startProcess(t, newNode("agent", "a-4", 4, tokenPath))
		waitUntilOutputContains("4 ready", "status", "--check")

		runCommand(t, 0, exec.Command("nft", "add table ip fence; add chain ip fence input { type filter hook input priority 0; }; add rule ip fence input ip daddr 127.0.0.9 udp dport 7403 drop"))
		waitUntilOutputContains("fence_port_blocked (warning): host gateway-0", "status")
		recording := alerttest.Recording{RulePath: "../../packaging/prometheus/alerts.yaml", Interval: time.Minute}
		for range 3 {
			recording.AddScrape(map[string]string{
				"a-1":       runCommand(t, 0, exec.Command("curl", "--silent", "--noproxy", "*", "http://127.0.0.1:7404/metrics")),
				"gateway-0": runCommand(t, 0, exec.Command("curl", "--silent", "--noproxy", "*", "http://127.0.0.9:7404/metrics")),
			})
		}
		recording.RequireAlerts(t, `severity="critical"`, "EvacFencePortBlocked")

		requireNoError(t, gateway.Process.Signal(os.Interrupt))
		waitUntilOutputContains("no_gateway (critical)", "status")
		waitUntilOutputContains("gateway-0", "host", "list", "--state", "down")
		waitUntilOutputContains("gateway-0", "events", "--type", "host_down")
	})
}
