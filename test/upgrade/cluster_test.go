//go:build cluster

package upgrade

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"evac/test/sandboxtest"
)

const waitTimeout = 90 * time.Second

func TestMain(m *testing.M) { sandboxtest.RunMain(m, 3) }

// cluster runs the current binaries on the data directories of an archive, with the names and addresses
// that testdata/record-cluster used.
type cluster struct {
	*testing.T
	directory string
	nodes     []*exec.Cmd
}

// extractCluster must run in a sandbox.
func extractCluster(t *testing.T, archiveName string) *cluster {
	c := newCluster(t)
	c.runProgram(openFixture(t, archiveName), "tar", "--extract")
	return c
}

// newCluster must run in a sandbox.
func newCluster(t *testing.T) *cluster {
	c := &cluster{T: t, directory: sandboxtest.GetTestPath("data")}
	requireNoError(t, os.MkdirAll(c.directory, 0o700))
	c.runProgram(nil, "ip", "link", "set", "lo", "up")
	c.runProgram(nil, "ip", "address", "add", "10.99.0.250/24", "dev", "lo")
	t.Setenv("PATH", sandboxtest.GetBinaryPath("")+":"+os.Getenv("PATH"))
	t.Setenv("EVAC_SERVER", "10.99.0.1,10.99.0.2,10.99.0.3")
	t.Setenv("EVAC_CREDENTIALS", "expected/credentials.json")
	t.Cleanup(c.killNodes)
	return c
}

// tryProgram returns the standard output of a program.
func (c *cluster) tryProgram(input io.Reader, name string, arguments ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(c.Context(), waitTimeout)
	defer cancel()
	var messages strings.Builder
	command := exec.CommandContext(ctx, name, arguments...)
	command.Dir, command.Stdin, command.Stderr = c.directory, input, &messages
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%s %v: %w: %s", name, arguments, err, &messages)
	}
	return output, err
}

func (c *cluster) runProgram(input io.Reader, name string, arguments ...string) []byte {
	c.Helper()
	output, err := c.tryProgram(input, name, arguments...)
	requireNoError(c.T, err)
	return output
}

func (c *cluster) runEvac(arguments ...string) []byte {
	c.Helper()
	return c.runProgram(nil, "evac", arguments...)
}

func (c *cluster) queryEvac(response proto.Message, arguments ...string) {
	c.Helper()
	requireNoError(c.T, protojson.Unmarshal(c.runEvac(append(arguments, "--output", "json")...), response))
}

func (c *cluster) readExpectedFile(name string) []byte {
	c.Helper()
	data, err := os.ReadFile(filepath.Join(c.directory, "expected", name))
	requireNoError(c.T, err)
	return data
}

func buildNodeArguments(role, name, address string, flags ...string) []string {
	return append([]string{role, "--name", name, "--data-dir", name, "--listen", address + ":7400", "--metrics-listen", "off"}, flags...)
}

func buildGatewayArguments(flags ...string) []string {
	return buildNodeArguments("gateway", "gateway", "10.99.0.100", flags...)
}

func buildAgentArguments(index int, flags ...string) []string {
	return buildNodeArguments("agent", fmt.Sprint("host-", index), fmt.Sprint("10.99.0.", index), append(flags,
		"--zone", fmt.Sprint("zone-", index%3), "--allow-overcommit", "--memory", "1GiB", "--disk", "100GiB", "--link", "10Gbit")...)
}

// getNodeName returns the name, which is also the data directory, in a result of buildNodeArguments.
func getNodeName(arguments []string) string { return arguments[2] }

func (c *cluster) startNode(arguments []string) {
	log, err := os.OpenFile(sandboxtest.GetTestPath(getNodeName(arguments)+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	requireNoError(c.T, err)
	defer log.Close()
	command := exec.Command("evac", arguments...)
	command.Dir, command.Stderr = c.directory, log
	requireNoError(c.T, command.Start())
	c.nodes = append(c.nodes, command)
}

func (c *cluster) startAgent(index int, flags ...string) {
	c.startNode(buildAgentArguments(index, flags...))
}

// startNodes passes no --join, so the nodes depend on their member caches.
func (c *cluster) startNodes(agentCount int) {
	for index := range agentCount {
		c.startAgent(index + 1)
	}
	c.startNode(buildGatewayArguments())
}

// listDescendants returns the IDs of the processes under the one with pid.
func listDescendants(pid string) (pids []string) {
	paths, _ := filepath.Glob("/proc/" + pid + "/task/*/children")
	for _, path := range paths {
		children, _ := os.ReadFile(path) // The thread may have ended.
		for child := range strings.FieldsSeq(string(children)) {
			pids = append(append(pids, child), listDescendants(child)...)
		}
	}
	return pids
}

// killNodes is a power loss, so it also ends the guests, which would outlive their agents.
func (c *cluster) killNodes() {
	var descendants []string
	for _, node := range c.nodes {
		descendants = append(descendants, listDescendants(strconv.Itoa(node.Process.Pid))...)
	}
	for _, node := range c.nodes {
		requireNoError(c.T, node.Process.Kill())
	}
	for _, text := range descendants {
		if pid, err := strconv.Atoi(text); err == nil {
			_ = syscall.Kill(pid, syscall.SIGKILL) // It may have ended.
		}
	}
	for _, node := range c.nodes {
		if err := node.Wait(); node.ProcessState.Exited() {
			c.Errorf("%s exited before it was killed: %v", node, err)
		}
	}
	c.nodes = nil
}

func (c *cluster) waitUntilSuccess(attempt func() error) {
	c.Helper()
	for start := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		err := attempt()
		if err == nil {
			return
		}
		if time.Since(start) > waitTimeout {
			c.Fatalf("timeout after %v: %v", waitTimeout, err)
		}
	}
}

func (c *cluster) waitUntilHealthy() {
	c.Helper()
	c.waitUntilSuccess(func() error {
		_, err := c.tryProgram(nil, "evac", "status", "--check")
		return err
	})
}
