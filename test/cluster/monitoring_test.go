//go:build cluster

package cluster

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"evac/internal/operator/webhook"
	"evac/test/sandboxtest"
)

func waitUntilPageContains(t *testing.T, url, expected string) {
	t.Helper()
	waitUntil(t, fmt.Sprintf("%s contains %q", url, expected), func() error {
		response, err := http.Get(url)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if err == nil && (response.StatusCode != http.StatusOK || !strings.Contains(string(body), expected)) {
			err = fmt.Errorf("status %d and body %s", response.StatusCode, body)
		}
		return err
	})
}

func TestMonitoringFlagsOfAgentAndGateway(t *testing.T) {
	runInSandbox(t, func(directory string) {
		runCommand(t, 0, exec.Command("ip", "link", "set", "lo", "up"))
		demands := make(chan webhook.CapacityNeeded, 16)
		receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			var payload webhook.Payload
			if err := json.NewDecoder(request.Body).Decode(&payload); err != nil {
				t.Error(err)
			}
			for _, event := range payload.Events {
				if event.CapacityNeeded != nil {
					demands <- *event.CapacityNeeded
				}
			}
		}))
		defer receiver.Close()
		evac, dataDirectory, secretPath := sandboxtest.GetBinaryPath("evac"), filepath.Join(directory, "data", "agent"), filepath.Join(directory, "secret")
		requireNoError(t, os.WriteFile(secretPath, []byte("0123456789abcdef\n"), 0o600))
		runCommand(t, 0, exec.Command(evac, "init", "--data-dir", dataDirectory))
		log, err := os.Create(filepath.Join(directory, "agent.log"))
		requireNoError(t, err)
		defer log.Close()

		gateway := exec.Command(evac, "gateway", "--data-dir", filepath.Join(directory, "data", "gateway"), "--name", "gateway-0", "--listen", "127.0.0.1:7500",
			"--join", "127.0.0.1:7400", "--token-file", filepath.Join(dataDirectory, "join-token"), "--metrics-listen", "127.0.0.1:7504")
		startProcess(t, gateway)
		waitUntilPageContains(t, "http://127.0.0.1:7504/healthz", "ok") // It has not joined yet.
		agent := exec.Command(evac, "agent", "--data-dir", dataDirectory, "--name", "a-0", "--listen", "127.0.0.1:7400", "--memory", "64MiB", "--disk", "1GiB",
			"--link", "1Gbit", "--log-format", "json", "--pprof", "--webhook-url", receiver.URL, "--webhook-secret-file", secretPath)
		agent.Stderr = log
		startProcess(t, agent)
		waitUntilPageContains(t, "http://127.0.0.1:7404/readyz", "ok")
		waitUntilPageContains(t, "http://127.0.0.1:7504/readyz", "ok")
		waitUntilPageContains(t, "http://127.0.0.1:7404/debug/pprof/", "goroutine")

		for name, memory := range map[string]string{"lobby": "16MiB", "oversized": "1GiB"} {
			output, err := exec.Command(evac, "vm", "create", name, "--memory", memory, "--disk", "64MiB",
				"--server", "127.0.0.1", "--credentials", filepath.Join(dataDirectory, "admin-credentials.json")).CombinedOutput()
			if (err == nil) != (name == "lobby") {
				t.Fatalf("create %s: error %v and output %s", name, err, output)
			}
		}
		select {
		case demand := <-demands:
			if expected := (webhook.CapacityNeeded{Reason: "create_refused", MemoryBytes: 1 << 30, DiskBytes: 64 << 20}); demand != expected {
				t.Errorf("the webhook asked for %+v, expected %+v", demand, expected)
			}
		case <-time.After(waitTimeout):
			t.Fatal("the webhook did not report the refused create")
		}
		for _, sample := range []string{`evac_vms{state="running"} 1`, "evac_dropped_packets_total", "process_resident_memory_bytes"} {
			waitUntilPageContains(t, "http://127.0.0.1:7404/metrics", sample)
		}
		waitUntilPageContains(t, "http://127.0.0.1:7504/metrics", "evac_gateway_leased_routes 1")

		text, err := os.ReadFile(log.Name())
		requireNoError(t, err)
		requireSubstring(t, string(text), `"msg":"agent started","node":"a-0"`)
		for line := range strings.Lines(string(text)) {
			if strings.HasSuffix(line, "\n") && !json.Valid([]byte(line)) {
				t.Errorf("log line %q is not JSON", line)
			}
		}
	})
}
