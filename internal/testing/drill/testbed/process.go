package testbed

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

// clockTick is the unit of times in /proc/PID/stat.
const clockTick = 10 * time.Millisecond

// processStatus is what /proc/PID/stat says about a process.
type processStatus struct {
	pid, parentPID, sessionID int
	state                     byte
	cpuTime                   time.Duration
}

func (s processStatus) isStopped() bool { return s.state == 'T' || s.state == 't' }

// readProcessStatus reads the stat file in directory. It returns false if the process is gone.
func readProcessStatus(directory string) (processStatus, bool) {
	data, err := os.ReadFile(directory + "/stat")
	if err != nil {
		return processStatus{}, false
	}
	// The command name, in parentheses, may itself contain spaces and parentheses.
	const stateField, parentField, sessionField, userTimeField, systemTimeField = 0, 1, 3, 11, 12
	fields := strings.Fields(string(data[bytes.LastIndexByte(data, ')')+1:]))
	if len(fields) <= systemTimeField {
		return processStatus{}, false
	}
	parseField := func(index int) int {
		number, _ := strconv.Atoi(fields[index]) // the kernel writes a number
		return number
	}
	status := processStatus{
		state: fields[stateField][0], parentPID: parseField(parentField), sessionID: parseField(sessionField),
		cpuTime: time.Duration(parseField(userTimeField)+parseField(systemTimeField)) * clockTick,
	}
	return status, status.state != 'Z' && status.state != 'X'
}

// listProcesses returns the live processes of the sandbox, whose /proc shows no others.
func listProcesses() (map[int]processStatus, error) {
	entries, err := os.ReadDir("/proc")
	if err != nil {
		return nil, err
	}
	processes := map[int]processStatus{}
	for _, entry := range entries {
		pid, err := strconv.Atoi(entry.Name())
		if err != nil {
			continue
		}
		if status, alive := readProcessStatus("/proc/" + entry.Name()); alive {
			status.pid = pid
			processes[pid] = status
		}
	}
	return processes, nil
}

// processTree is a node's main process with its descendants.
type processTree struct {
	rootPID int
	command []string
	// orphanSessionIDs is nil, or holds the sessions of the processes that have outlived a main process.
	orphanSessionIDs atomic.Pointer[[]int]
	// isRootKilled is set if the end of the main process is no crash of the node.
	isRootKilled bool
	// exited is closed when the main process has ended, after exitErr is set.
	exited  chan struct{}
	exitErr error
	// freezeCount is the number of pauses in force, and frozenPIDs are the processes that they
	// stopped. A process that the node had stopped itself is not among them.
	freezeCount int
	frozenPIDs  []int
}

func startProcessTree(nodeNamespace *namespace, command []string, logPath string) (*processTree, error) {
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	fmt.Fprintf(logFile, "%s testbed: starting %s\n", time.Now().Format(time.RFC3339Nano), strings.Join(command, " "))
	process := exec.Command(command[0], command[1:]...)
	process.Stdout, process.Stderr = logFile, logFile
	process.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := nodeNamespace.runInside(process.Start); err != nil {
		return nil, err
	}
	tree := &processTree{rootPID: process.Process.Pid, command: command, exited: make(chan struct{})}
	go func() {
		if tree.exitErr = process.Wait(); tree.exitErr == nil {
			tree.exitErr = fmt.Errorf("%s", process.ProcessState)
		}
		close(tree.exited)
	}()
	return tree, nil
}

// listMembers returns the processes that are in the tree's sessions or descend from one that is.
func (t *processTree) listMembers(processes map[int]processStatus) []processStatus {
	var members []processStatus
	sessionIDs := []int{t.rootPID}
	if orphanSessionIDs := t.orphanSessionIDs.Load(); orphanSessionIDs != nil {
		sessionIDs = append(sessionIDs, *orphanSessionIDs...)
	}
	for _, process := range processes {
		// The depth limit ends a cycle that PID reuse during the listing could produce.
		for ancestor, depth := process, 0; ancestor.pid != 0 && depth < 64; ancestor, depth = processes[ancestor.parentPID], depth+1 {
			if slices.Contains(sessionIDs, ancestor.sessionID) {
				members = append(members, process)
				break
			}
		}
	}
	return members
}

// killRoot keeps the other members in the tree, also those that lead a session and so would be lost with their parent.
func (t *processTree) killRoot() error {
	_ = syscall.Kill(t.rootPID, syscall.SIGSTOP) // The second signal reports a process that is gone.
	processes, err := listProcesses()
	var sessionIDs []int
	for _, member := range t.listMembers(processes) {
		sessionIDs = append(sessionIDs, member.sessionID)
	}
	t.orphanSessionIDs.Store(&sessionIDs)
	return errors.Join(err, syscall.Kill(t.rootPID, syscall.SIGKILL))
}

// stopProcesses stops every member, the root first so that it starts no others and sees no child stop.
func (t *processTree) stopProcesses() error {
	t.frozenPIDs = append(t.frozenPIDs, t.rootPID)
	_ = syscall.Kill(t.rootPID, syscall.SIGSTOP) // a process that is gone needs no signal
	processes, err := listProcesses()
	for _, member := range t.listMembers(processes) {
		if member.pid != t.rootPID && !member.isStopped() {
			_ = syscall.Kill(member.pid, syscall.SIGSTOP)
			t.frozenPIDs = append(t.frozenPIDs, member.pid)
		}
	}
	return err
}

func (t *processTree) freezeProcesses() error {
	if t.freezeCount++; t.freezeCount > 1 {
		return nil
	}
	return t.stopProcesses()
}

func (t *processTree) resumeProcesses() {
	if t.freezeCount--; t.freezeCount > 0 {
		return
	}
	for _, pid := range slices.Backward(t.frozenPIDs) {
		_ = syscall.Kill(pid, syscall.SIGCONT)
	}
	t.frozenPIDs = nil
}

// waitUntilRootStopped waits for the system calls that the root had begun before its SIGSTOP.
func (t *processTree) waitUntilRootStopped(timeout time.Duration) {
	taskDirectory := fmt.Sprintf("/proc/%d/task/", t.rootPID)
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		threads, _ := os.ReadDir(taskDirectory) // a root that is gone has no threads
		if !slices.ContainsFunc(threads, func(thread os.DirEntry) bool {
			status, alive := readProcessStatus(taskDirectory + thread.Name())
			return alive && !status.isStopped()
		}) {
			return
		}
	}
}

// stopGroup stops the root's process group without listing processes.
func (t *processTree) stopGroup() { _ = syscall.Kill(-t.rootPID, syscall.SIGSTOP) }

// killProcessTrees kills the trees and returns when their processes have ended.
func killProcessTrees(trees []*processTree) error {
	// A stopped root cannot react to the death of its children, nor orphan them before they are listed.
	for _, tree := range trees {
		tree.stopGroup()
	}
	const timeout = time.Minute
	for deadline := time.Now().Add(timeout); ; time.Sleep(5 * time.Millisecond) {
		processes, err := listProcesses()
		if err != nil {
			return err
		}
		memberCount := 0
		for _, tree := range trees {
			for _, member := range tree.listMembers(processes) {
				_ = syscall.Kill(member.pid, syscall.SIGKILL)
				memberCount++
			}
		}
		if memberCount == 0 {
			break
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("%d processes are alive %s after SIGKILL", memberCount, timeout)
		}
	}
	for _, tree := range trees {
		<-tree.exited
	}
	return nil
}

// parseGuestArguments extracts the values of --name and --epoch from a command line.
func parseGuestArguments(arguments []string) (vm string, epoch uint64, isGuest bool) {
	nameIndex, epochIndex := slices.Index(arguments, "--name")+1, slices.Index(arguments, "--epoch")+1
	if nameIndex == 0 || epochIndex == 0 || max(nameIndex, epochIndex) == len(arguments) {
		return "", 0, false
	}
	epoch, err := strconv.ParseUint(arguments[epochIndex], 10, 64)
	return arguments[nameIndex], epoch, err == nil
}

func (t *processTree) listGuests(nodeName string, processes map[int]processStatus) []Guest {
	var guests []Guest
	for _, member := range t.listMembers(processes) {
		commandLine, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", member.pid)) // empty if the process is gone
		if vm, epoch, isGuest := parseGuestArguments(strings.Split(string(commandLine), "\x00")); isGuest {
			guests = append(guests, Guest{Node: nodeName, VM: vm, Epoch: epoch, PID: member.pid, MemoryBytes: readGuestMemorySize(member.pid)})
		}
	}
	return guests
}

// readGuestMemorySize returns the end offset of the process's mappings of its RAM file.
func readGuestMemorySize(pid int) int64 {
	mappings, _ := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid)) // empty if the process is gone
	var sizeBytes int64
	for line := range strings.Lines(string(mappings)) {
		if !strings.Contains(line, memoryFilePrefix) {
			continue
		}
		var start, end, offset int64
		var permissions string
		if _, err := fmt.Sscanf(line, "%x-%x %s %x", &start, &end, &permissions, &offset); err == nil {
			sizeBytes = max(sizeBytes, offset+end-start)
		}
	}
	return sizeBytes
}
