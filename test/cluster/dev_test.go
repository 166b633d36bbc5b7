//go:build cluster

package cluster

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	evacv1 "evac/api/evac/v1"
)

// devCluster is a cluster that the test reaches only through `evac dev`.
type devCluster struct{ installation }

func startDevCluster(t *testing.T) devCluster {
	t.Parallel()
	c := devCluster{installBinaries(t)}
	t.Cleanup(func() { c.runEvac(0, "dev", "down") })
	c.runEvac(0, "dev", "up", "--hosts", "4", "--memory", "256MiB")
	return c
}

func formatExecArguments(command ...string) []string {
	return append([]string{"dev", "exec", "--"}, command...)
}

func (c devCluster) runClient(expectedStatus int, command ...string) string {
	c.t.Helper()
	return strings.TrimSpace(c.runEvac(expectedStatus, formatExecArguments(command...)...))
}

func (c devCluster) getVM(name string) *evacv1.VM {
	c.t.Helper()
	var response evacv1.GetVMResponse
	requireNoError(c.t, protojson.Unmarshal([]byte(c.runClient(0, "evac", "vm", "show", name, "--output", "json")), &response))
	return response.Vm
}

func (c devCluster) createVM(name string) (vm *evacv1.VM) {
	c.t.Helper()
	c.runClient(0, "evac", "vm", "create", name, "--memory", "16MiB", "--disk", "64MiB", "--option", "dirty_rate=1MiB/s")
	waitUntil(c.t, "the VM runs", func() error {
		vm = c.getVM(name)
		return checkRunning(vm)
	})
	return vm
}

func (c devCluster) requireReply(vm *evacv1.VM, expected string, command ...string) {
	c.t.Helper()
	if reply := c.runClient(0, append([]string{"redis-cli", "-h", vm.Address}, command...)...); reply != expected {
		c.t.Fatalf("%v returned %q, expected %q", command, reply, expected)
	}
}

func (c devCluster) waitUntilOutputContains(expected string, command ...string) {
	c.t.Helper()
	waitUntil(c.t, fmt.Sprintf("%v prints %q", command, expected), func() error {
		if output := c.runClient(0, command...); !strings.Contains(output, expected) {
			return fmt.Errorf("the output is:\n%s", output)
		}
		return nil
	})
}

func TestCommandLineLifeCycle(t *testing.T) {
	const exitNotFound, exitConflict, exitNoCapacity = 3, 4, 5
	c := startDevCluster(t)
	requireSubstring(t, c.runEvac(1, "dev", "up"), "already running")
	requireSubstring(t, c.runClient(0, "evac", "status"), "4 ready")
	requireSubstring(t, c.runClient(0, "evac", "host", "list"), "gateway-1")
	c.runClient(7, "sh", "-c", "exit 7")

	created := c.createVM("lobby")
	c.waitUntilOutputContains(created.Address, "evac", "vm", "list")
	c.requireReply(created, "1", "INCR", "visits")
	c.requireReply(created, "OK", "DISK.WRITE", "3", "durable")
	requireSubstring(t, c.runClient(exitConflict, "evac", "vm", "create", "lobby", "--memory", "32MiB"), "lobby")
	requireSubstring(t, c.runClient(exitNoCapacity, "evac", "vm", "create", "oversized", "--memory", "1GiB"), "memory")
	requireSubstring(t, c.runClient(exitNotFound, "evac", "vm", "show", "oversized"), "oversized")

	// Hosts that are short of CPU time replace replicas after up to 40% of the notice, which must be less than waitTimeout.
	c.runClient(0, "evac", "host", "revoke", created.Host, "--notice", "3m")
	c.waitUntilOutputContains("host_released", "evac", "events")
	c.waitUntilOutputContains("migrated", "evac", "events", "--vm", "lobby")
	if moved := c.getVM("lobby"); moved.Host == created.Host || moved.BootId != created.BootId {
		t.Fatalf("after the revocation the VM is %v, expected boot ID %s on a host other than %s", moved, created.BootId, created.Host)
	}
	c.requireReply(created, "2", "INCR", "visits")
	c.requireReply(created, "durable", "DISK.READ", "3")

	c.runClient(0, "evac", "vm", "delete", "lobby")
	waitUntil(t, "the deleted VM holds nothing", func() error {
		replicaFiles, err := filepath.Glob(c.getPath("dev", "evac-data", "*", "disks", "replica-*"))
		guestCount, isListed := c.countProcesses("evac-guest"), strings.Contains(c.runClient(0, "evac", "vm", "list"), "lobby")
		if guestCount > 0 || len(replicaFiles) > 0 || isListed {
			return fmt.Errorf("%d guests, replica files %v, listed: %t", guestCount, replicaFiles, isListed)
		}
		return err
	})
	c.requireReply(c.createVM("lobby"), "", "DISK.READ", "3")

	if guestCount := c.countProcesses("evac-guest"); guestCount != 1 {
		t.Fatalf("%d guests are running, expected 1", guestCount)
	}
	c.runEvac(0, "dev", "down")
	requireNoError(t, c.checkCleanedUp())
	entries, err := os.ReadDir(c.getPath("dev"))
	requireNoError(t, err)
	for _, entry := range entries {
		if entry.Name() != "logs" && entry.Name() != "supervisor.log" {
			t.Errorf("dev down left %s in the state directory", entry.Name())
		}
	}
	requireSubstring(t, c.runClient(1, "evac", "status"), "no cluster is running")
}

// redisCLI is a redis-cli process that reads its commands from a pipe.
type redisCLI struct {
	t      *testing.T
	pid    int
	input  io.Writer
	pipe   *os.File
	output *bufio.Reader
}

func (c devCluster) startRedisCLI(address string) *redisCLI {
	command := c.newCommand(formatExecArguments("redis-cli", "-h", address)...)
	input, err := command.StdinPipe()
	requireNoError(c.t, err)
	reader, writer, err := os.Pipe()
	requireNoError(c.t, err)
	defer writer.Close()
	c.t.Cleanup(func() { reader.Close() })
	command.Stdout, command.Stderr = writer, writer
	startProcess(c.t, command)
	return &redisCLI{t: c.t, pid: command.Process.Pid, input: input, pipe: reader, output: bufio.NewReader(reader)}
}

func (r *redisCLI) executeCommand(command string) string {
	r.t.Helper()
	_, err := fmt.Fprintln(r.input, command)
	requireNoError(r.t, err)
	requireNoError(r.t, r.pipe.SetReadDeadline(time.Now().Add(waitTimeout)))
	line, err := r.output.ReadString('\n')
	requireNoError(r.t, err)
	return strings.TrimSpace(line)
}

// listSockets returns the socket inodes of a process. A new connection has a new inode.
func listSockets(t *testing.T, pid int) (sockets []string) {
	links, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
	requireNoError(t, err)
	for _, link := range links {
		if target, err := os.Readlink(link); err == nil && strings.HasPrefix(target, "socket:") {
			sockets = append(sockets, target)
		}
	}
	return sockets
}

func TestRedisClientsKeepConnectionsAcrossTenMigrations(t *testing.T) {
	const migrationCount, connectionCount, requestsPerMigration = 10, 20, 8000
	const requestCount = (migrationCount + 5) * requestsPerMigration
	c := startDevCluster(t)
	vm := c.createVM("lobby")
	cli := c.startRedisCLI(vm.Address)
	var benchmarkOutput bytes.Buffer
	benchmark := c.newCommand(formatExecArguments("redis-benchmark", "-h", vm.Address, "-q",
		"-c", strconv.Itoa(connectionCount), "-n", strconv.Itoa(requestCount), "INCR", "benchmark")...)
	benchmark.Stdout, benchmark.Stderr = &benchmarkOutput, &benchmarkOutput
	startProcess(t, benchmark)

	// exchangeRequests checks that redis-cli still has its first connection, whose VM.SEQ commands
	// the guest counts, and returns the benchmark's counter.
	exchangeCount := 0
	exchangeRequests := func() int {
		exchangeCount++
		if reply := cli.executeCommand("INCR cli"); reply != strconv.Itoa(exchangeCount) {
			t.Fatalf("INCR returned %q, expected %d", reply, exchangeCount)
		}
		if reply, expected := cli.executeCommand("VM.SEQ x"), fmt.Sprintf("%d %s ", exchangeCount, vm.BootId); !strings.HasPrefix(reply, expected) {
			t.Fatalf("VM.SEQ returned %q, expected the prefix %q", reply, expected)
		}
		counter, _ := strconv.Atoi(cli.executeCommand("GET benchmark")) // The reply is empty before the first INCR.
		return counter
	}
	// resumeBenchmark returns once the benchmark has made progress.
	resumeBenchmark := func() int {
		initialCounter := exchangeRequests()
		requireNoError(t, benchmark.Process.Signal(syscall.SIGCONT))
		for deadline := time.Now().Add(waitTimeout); time.Now().Before(deadline); {
			if counter := exchangeRequests(); counter > initialCounter+connectionCount {
				return counter
			}
		}
		t.Fatalf("redis-benchmark made no progress from the counter value %d", initialCounter)
		return 0
	}
	resumeBenchmark()
	listClientSockets := func() []string { return append(listSockets(t, cli.pid), listSockets(t, benchmark.Process.Pid)...) }
	initialSockets := listClientSockets()
	if len(initialSockets) != 1+connectionCount {
		t.Fatalf("the clients have %d sockets, expected %d", len(initialSockets), 1+connectionCount)
	}

	for index := range migrationCount {
		migrationResult := make(chan error, 1)
		go func() {
			output, err := c.newCommand(formatExecArguments("evac", "vm", "migrate", "lobby")...).CombinedOutput()
			if err != nil {
				err = fmt.Errorf("migration %d: %w: %s", index, err, output)
			}
			migrationResult <- err
		}()
		// The benchmark is stopped at its quota, so it outlasts the migrations on a machine of any speed.
		quota := resumeBenchmark() + requestsPerMigration
		for len(migrationResult) == 0 {
			if exchangeRequests() >= quota {
				requireNoError(t, benchmark.Process.Signal(syscall.SIGSTOP))
			}
		}
		requireNoError(t, <-migrationResult)
	}
	resumeBenchmark()
	if sockets := listClientSockets(); !slices.Equal(sockets, initialSockets) {
		t.Errorf("the clients have the sockets %v, expected %v", sockets, initialSockets)
	}

	timer := time.AfterFunc(2*waitTimeout, func() { _ = benchmark.Process.Kill() })
	defer timer.Stop()
	if err := benchmark.Wait(); err != nil || strings.Contains(strings.ToLower(benchmarkOutput.String()), "error") {
		t.Fatalf("redis-benchmark ended with %v:\n%s", err, benchmarkOutput.String())
	}
	if counter := exchangeRequests(); counter != requestCount {
		t.Errorf("the benchmark's counter is %d, expected %d", counter, requestCount)
	}
	c.requireReply(vm, "OK", "VM.VERIFY")
	if moved := c.getVM("lobby"); moved.Epoch < vm.Epoch+migrationCount {
		t.Errorf("the epoch went from %d to %d, expected an increase of at least %d", vm.Epoch, moved.Epoch, migrationCount)
	}
}
