//go:build linux

// Command resourcesampler writes the resource use of every agent and gateway of a drill or
// development cluster as CSV, until interrupted. It needs root, because it reads each node's
// metrics inside the node's network namespace.
//
//	resourcesampler [-interval 30s] [-count N] DIRECTORY
//
// A node is sampled if its --data-dir is under DIRECTORY.
package main

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const metricsAddress = "127.0.0.1:7404"

var metricNames = []string{
	"process_resident_memory_bytes", "go_memstats_heap_alloc_bytes", "go_memstats_next_gc_bytes", "go_goroutines",
	"go_threads", "process_open_fds", "evac_guests", "evac_raft_replicas", "evac_raft_messages_sent_total", "evac_disk_replicas",
}

var subdirectoryNames = []string{"raft", "disks", "standby"}

type node struct{ processDirectory, dataDirectory string }

func main() {
	interval := flag.Duration("interval", 30*time.Second, "time between samples")
	count := flag.Int("count", 0, "number of samples; 0 is unlimited")
	flag.Parse()
	root, err := filepath.Abs(flag.Arg(0))
	if err != nil || flag.NArg() != 1 {
		log.Fatal("usage: resourcesampler [-interval DURATION] [-count N] DIRECTORY")
	}
	fmt.Printf("seconds,node,cpu_seconds,%s,data_bytes,%s_bytes\n", strings.Join(metricNames, ","), strings.Join(subdirectoryNames, "_bytes,"))
	start := time.Now()
	for index := 0; *count == 0 || index < *count; index++ {
		time.Sleep(time.Until(start.Add(time.Duration(index) * *interval)))
		for _, n := range listNodes(root) {
			if row, err := n.readSample(); err != nil {
				log.Printf("skipping %s: %v", n.dataDirectory, err)
			} else {
				fmt.Printf("%.2f,%s\n", time.Since(start).Seconds(), strings.Join(row, ","))
			}
		}
	}
}

func listNodes(root string) []node {
	var nodes []node
	paths, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range paths {
		commandLine, _ := os.ReadFile(path) // empty if the process has exited
		arguments := strings.Split(string(commandLine), "\x00")
		index := slices.Index(arguments, "--data-dir")
		if index > 1 && index+1 < len(arguments) && (arguments[1] == "agent" || arguments[1] == "gateway") && strings.HasPrefix(arguments[index+1], root+"/") {
			nodes = append(nodes, node{filepath.Dir(path), arguments[index+1]})
		}
	}
	return nodes
}

func (n node) readSample() ([]string, error) {
	values, err := n.readMetrics()
	if err != nil {
		return nil, err
	}
	row := []string{filepath.Base(n.dataDirectory), strconv.FormatFloat(n.readCPUTime().Seconds(), 'f', 4, 64)}
	for _, name := range metricNames {
		row = append(row, strconv.FormatFloat(values[name], 'f', -1, 64))
	}
	for _, name := range append([]string{"."}, subdirectoryNames...) {
		row = append(row, strconv.FormatInt(sumAllocatedBytes(filepath.Join(n.dataDirectory, name)), 10))
	}
	return row, nil
}

// readCPUTime reads the process's CPU clock, which is exact, unlike the ticks in /proc/PID/stat.
// It returns 0 if the process has exited.
func (n node) readCPUTime() time.Duration {
	const schedulerClock = 2 // CPUCLOCK_SCHED
	pid, _ := strconv.ParseInt(filepath.Base(n.processDirectory), 10, 32)
	var value unix.Timespec
	_ = unix.ClockGettime(^int32(pid)<<3|schedulerClock, &value)
	return time.Duration(value.Nano())
}

// dialInNamespace connects from the node's network namespace.
func (n node) dialInNamespace(_ context.Context, network, address string) (connection net.Conn, err error) {
	namespace, err := os.Open(n.processDirectory + "/ns/net")
	if err != nil {
		return nil, err
	}
	defer namespace.Close()
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread() // never unlocked, so the thread ends with the goroutine
		if err = unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET); err == nil {
			connection, err = net.DialTimeout(network, address, time.Second)
		}
	}()
	<-done
	return connection, err
}

// readMetrics returns the values by name, including any labels.
func (n node) readMetrics() (map[string]float64, error) {
	client := http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{DialContext: n.dialInNamespace, DisableKeepAlives: true, DisableCompression: true}}
	response, err := client.Get("http://" + metricsAddress + "/metrics")
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	values := map[string]float64{}
	lines := bufio.NewScanner(response.Body)
	for lines.Scan() {
		name, text, _ := strings.Cut(lines.Text(), " ")
		if value, err := strconv.ParseFloat(text, 64); err == nil {
			values[name] = value
		}
	}
	return values, lines.Err()
}

func sumAllocatedBytes(directory string) (total int64) {
	// Files may disappear during the walk.
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			total += info.Sys().(*syscall.Stat_t).Blocks * 512
		}
		return nil
	})
	return total
}
