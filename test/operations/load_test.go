//go:build cluster

package operations

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"net"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"time"

	evacv1 "evac/api/evac/v1"
)

const (
	// connectionsPerVM makes it all but certain that every gateway carries some.
	connectionsPerVM = 8
	requestInterval  = 10 * time.Millisecond
)

// createVMs returns the names of the VMs.
func (c *cluster) createVMs(count int) (names []string) {
	for index := range count {
		names = append(names, fmt.Sprintf("vm-%d", index))
		c.runEvac(0, "vm", "create", names[index], "--memory", "32MiB", "--disk", "64MiB", "--option", "dirty_rate=1MiB/s")
	}
	return names
}

// startLoad runs redis-benchmark against the first VM, and checked connections against all. The
// returned function fails the test if a connection broke, a VM rebooted, a disk write was lost, or a
// disk had fewer than two complete copies.
func (c *cluster) startLoad(names []string) (finish func()) {
	ctx, cancel := context.WithCancel(c.Context())
	var clients sync.WaitGroup
	for index, name := range names {
		vm := c.getVM(name)
		for block := range connectionsPerVM {
			connection, err := net.Dial("tcp", vm.Address+":6379")
			c.requireNoError(err)
			clients.Go(func() {
				defer connection.Close()
				longestDelay, err := runClient(ctx, connection, block)
				if err != nil {
					c.Errorf("connection %d to %s: %v", block, name, err)
				} else if block == 0 {
					c.Logf("longest disk write and read on %s: %v", name, longestDelay)
				}
			})
		}
		clients.Go(func() { c.watchVM(ctx, vm) })
		if index == 0 {
			clients.Go(func() { c.runBenchmark(ctx, vm.Address) })
		}
	}
	finish = func() {
		cancel()
		clients.Wait()
	}
	c.Cleanup(finish)
	return finish
}

// runClient writes a block and reads it back. It makes one more round after ctx has ended.
func runClient(ctx context.Context, connection net.Conn, block int) (longestDelay time.Duration, err error) {
	reader := bufio.NewReader(connection)
	previous := ""
	for round, isLast := 0, false; !isLast; round++ {
		time.Sleep(requestInterval)
		isLast = ctx.Err() != nil
		start, value := time.Now(), fmt.Sprint("value-", round)
		if err := connection.SetDeadline(start.Add(waitTimeout)); err != nil {
			return 0, err
		}
		fmt.Fprintf(connection, "DISK.READ %d\r\nDISK.WRITE %[1]d %s\r\n", block, value)
		var reply strings.Builder
		for range 3 {
			line, err := reader.ReadString('\n')
			if reply.WriteString(line); err != nil || line[0] == '-' {
				return 0, fmt.Errorf("round %d: reply %q and error %w", round, line, err)
			}
		}
		if expected := fmt.Sprintf("$%d\r\n%s\r\n+OK\r\n", len(previous), previous); reply.String() != expected {
			return 0, fmt.Errorf("round %d: reply is %q, expected %q", round, reply.String(), expected)
		}
		previous, longestDelay = value, max(longestDelay, time.Since(start))
	}
	return longestDelay, nil
}

func (c *cluster) watchVM(ctx context.Context, initial *evacv1.VM) {
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		response, err := c.api.GetVM(ctx, &evacv1.GetVMRequest{Name: initial.Spec.Name})
		if err != nil {
			continue // The agent that the client uses is restarting.
		}
		completeCount := 0
		for _, replica := range response.Vm.DiskReplicas {
			if replica.Complete {
				completeCount++
			}
		}
		if completeCount < 2 || response.Vm.BootId != initial.BootId {
			c.Errorf("VM has fewer than two complete disk copies, or its boot ID is not %s: %v", initial.BootId, response.Vm)
			return
		}
	}
}

// runBenchmark relies on redis-benchmark to exit when a connection breaks.
func (c *cluster) runBenchmark(ctx context.Context, address string) {
	benchmark := exec.CommandContext(ctx, "redis-benchmark", "-h", address, "-c", "8", "-n", "2000000000", "-t", "incr", "-q")
	var output bytes.Buffer
	benchmark.Stdout, benchmark.Stderr = &output, &output
	err := benchmark.Run()
	if benchmark.ProcessState == nil || benchmark.ProcessState.Sys().(syscall.WaitStatus).Signal() != syscall.SIGKILL || !strings.Contains(output.String(), "rps=") {
		c.Errorf("redis-benchmark ended with %v: %s", err, output.Bytes()[max(0, output.Len()-500):])
	}
}
