package cli

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// executeVariable makes the test binary act as the evac binary.
const executeVariable = "TEST_EXECUTE_EVAC"

func init() {
	if os.Getenv(executeVariable) != "" {
		os.Exit(Execute(os.Args[1:], os.Stdout, os.Stderr))
	}
}

const daemonTimeout = time.Minute

type agentProcess struct {
	*exec.Cmd
	metricsAddress string
}

// startAgentProcess returns when the only agent of a new cluster has started.
func startAgentProcess(t *testing.T, stderr io.Writer) agentProcess {
	directory := t.TempDir()
	runCommand(t, 0, "init", "--data-dir", directory)
	host, port := fmt.Sprintf("127.%d.%d.1", 1+rand.IntN(250), rand.IntN(250)), 20000+rand.IntN(10000)
	ctx, cancel := context.WithTimeout(t.Context(), daemonTimeout)
	t.Cleanup(cancel)
	process := agentProcess{metricsAddress: fmt.Sprint(host, ":", port+4)}
	process.Cmd = exec.CommandContext(ctx, os.Args[0], "agent", "--guest-user", ownGuestUser, "--name", "first", "--data-dir", directory, "--guest-path", os.Args[0],
		"--listen", fmt.Sprint(host, ":", port), "--metrics-listen", process.metricsAddress, "--memory", "16MiB", "--disk", "16MiB", "--link", "1Gbit")
	process.Env, process.Stderr = []string{executeVariable + "=1"}, stderr
	requireNoError(t, process.Start())
	process.waitUntilMetricsMatch(t, `(?m)^evac_raft_`)
	return process
}

func (p agentProcess) waitUntilMetricsMatch(t *testing.T, pattern string) {
	t.Helper()
	for deadline := time.Now().Add(daemonTimeout); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		if response, err := http.Get("http://" + p.metricsAddress + "/metrics"); err == nil {
			body, _ := io.ReadAll(response.Body)
			if response.Body.Close(); regexp.MustCompile(pattern).Match(body) {
				return
			}
		}
	}
	t.Fatalf("the metrics did not match %s within %v", pattern, daemonTimeout)
}

func createPipe(t *testing.T) (reader, writer *os.File) {
	reader, writer, err := os.Pipe()
	requireNoError(t, err)
	t.Cleanup(func() { reader.Close(); writer.Close() })
	return reader, writer
}

func TestAgentOutlivesClosedLogPipeAndHangup(t *testing.T) {
	reader, writer := createPipe(t)
	reader.Close()
	process := startAgentProcess(t, writer)
	requireNoError(t, process.Process.Signal(syscall.SIGHUP))
	process.waitUntilMetricsMatch(t, `(?m)^evac_log_lines_dropped_total [1-9]`)
	requireNoError(t, process.Process.Signal(syscall.SIGTERM))
	requireNoError(t, process.Wait())
}

func TestAgentStartsAndExitsWithFullLogPipe(t *testing.T) {
	_, writer := createPipe(t)
	capacityBytes, err := unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)
	requireNoError(t, err)
	_, err = writer.Write(make([]byte, capacityBytes))
	requireNoError(t, err)
	process := startAgentProcess(t, writer)
	requireNoError(t, process.Process.Signal(syscall.SIGTERM))
	requireNoError(t, process.Wait())
}

func TestFatalRuntimeErrorIsNoUsageError(t *testing.T) {
	process := startAgentProcess(t, io.Discard)
	requireNoError(t, process.Process.Signal(syscall.SIGSEGV))
	_ = process.Wait() // ProcessState has the result.
	if status := process.ProcessState.Sys().(syscall.WaitStatus); status.Signal() != syscall.SIGABRT {
		t.Errorf("the agent ended with %s, expected SIGABRT", process.ProcessState)
	}
}
