package testbed

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// lifelineDescriptor is a pipe on which the sandbox's init process sees the end of its parent.
const lifelineDescriptor = 3

// machineNetworkDescriptor is the network namespace of the process that started the sandbox. The
// worker inherits it through init.
const machineNetworkDescriptor = 4

// Sandbox describes a new PID, mount and network namespace in which this executable runs again.
// Its init process starts one worker process. When the worker ends, or the process that started an
// attached sandbox dies, init kills every process in the sandbox and removes the data directory.
type Sandbox struct {
	// InitArguments make this executable call RunSandboxInit.
	InitArguments  []string
	Stdout, Stderr io.Writer
	// PassesMachineNetwork lets the worker of an attached sandbox call OpenMachineNetwork.
	PassesMachineNetwork bool
}

// CheckPrivileges returns an error that names the fix if this user cannot run a testbed.
func CheckPrivileges() error {
	device, err := os.OpenFile(tunDevicePath, os.O_RDWR, 0)
	if err == nil {
		return device.Close()
	}
	if os.Geteuid() != 0 {
		return fmt.Errorf("gateways need a TUN device, which user %d cannot create (%w); run this command with sudo", os.Geteuid(), err)
	}
	return fmt.Errorf("gateways need a TUN device (%w); load the tun module, or give the container this device", err)
}

func (s Sandbox) startInit(extraFiles ...*os.File) (*exec.Cmd, error) {
	if err := CheckPrivileges(); err != nil {
		return nil, err
	}
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	process := exec.Command(executable, s.InitArguments...)
	process.Stdout, process.Stderr, process.ExtraFiles = s.Stdout, s.Stderr, extraFiles
	// In its own session, init survives a SIGKILL of the caller's process group and can clean up.
	process.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Cloneflags: unix.CLONE_NEWPID | unix.CLONE_NEWNS | unix.CLONE_NEWNET}
	fix := "in a container, add the capabilities SYS_ADMIN and NET_ADMIN"
	if os.Geteuid() != 0 {
		fix = "unprivileged user namespaces are unavailable, so run this command with sudo"
		process.SysProcAttr.Cloneflags |= unix.CLONE_NEWUSER
		process.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		process.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	if err := process.Start(); err != nil {
		return nil, fmt.Errorf("create namespaces: %w; %s", err, fix)
	}
	return process, nil
}

// RunSandbox runs an attached sandbox and returns the worker's exit status. When ctx ends, the
// worker receives SIGTERM.
func RunSandbox(ctx context.Context, sandbox Sandbox) (int, error) {
	lifelineReader, lifelineWriter, err := os.Pipe()
	if err != nil {
		return 0, err
	}
	defer lifelineWriter.Close()
	defer lifelineReader.Close()
	files := []*os.File{lifelineReader}
	if sandbox.PassesMachineNetwork {
		machineNetwork, err := openNamespace(threadNamespacePath)
		if err != nil {
			return 0, err
		}
		defer machineNetwork.close()
		files = append(files, machineNetwork.file)
	}
	process, err := sandbox.startInit(files...)
	if err != nil {
		return 0, err
	}
	defer context.AfterFunc(ctx, func() { _ = process.Process.Signal(syscall.SIGTERM) })()
	if err := process.Wait(); err != nil && (process.ProcessState == nil || !process.ProcessState.Exited()) {
		return 0, fmt.Errorf("sandbox: %w", err)
	}
	return process.ProcessState.ExitCode(), nil
}

// OpenMachineNetwork returns the network namespace from which the sandbox was started. It must be
// called once, before the worker starts a process, and only with Sandbox.PassesMachineNetwork.
func OpenMachineNetwork() *os.File {
	syscall.CloseOnExec(machineNetworkDescriptor)
	return os.NewFile(machineNetworkDescriptor, "machine network")
}

// StartDetachedSandbox starts a sandbox that outlives the caller and returns its init process,
// which passes SIGTERM on to the worker. Stdout and Stderr must be files.
func StartDetachedSandbox(sandbox Sandbox) (*exec.Cmd, error) { return sandbox.startInit() }

// RunSandboxInit is the init process of a sandbox. It runs this executable with workerArguments
// and returns the worker's exit status, or an error if the worker was killed.
func RunSandboxInit(workerArguments []string, dataDirectory string, isAttached bool) (int, error) {
	if os.Getpid() != 1 {
		return 0, fmt.Errorf("the sandbox's init process must have PID 1, not %d", os.Getpid())
	}
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGTERM, syscall.SIGINT)
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		return 0, fmt.Errorf("make the sandbox's mounts private: %w; run this command with sudo", err)
	}
	if err := unix.Mount("proc", "/proc", "proc", unix.MS_NOSUID|unix.MS_NODEV|unix.MS_NOEXEC, ""); err != nil {
		return 0, fmt.Errorf("mount the sandbox's /proc: %w; run this command with sudo", err)
	}
	executable, err := os.Executable()
	if err != nil {
		return 0, err
	}
	if isAttached {
		syscall.CloseOnExec(lifelineDescriptor)
	}
	worker := exec.Command(executable, workerArguments...)
	worker.Stdout, worker.Stderr = os.Stdout, os.Stderr
	if err := worker.Start(); err != nil {
		return 0, err
	}
	if isAttached {
		go func() {
			_, _ = io.Copy(io.Discard, os.NewFile(lifelineDescriptor, "lifeline"))
			_ = worker.Process.Kill()
		}()
	}
	go func() {
		const shutdownTimeout = 30 * time.Second
		<-signals
		_ = worker.Process.Signal(syscall.SIGTERM)
		time.Sleep(shutdownTimeout)
		_ = worker.Process.Kill()
	}()
	status, err := reapUntilExit(worker.Process.Pid)
	if err == nil && !status.Exited() {
		err = fmt.Errorf("the sandbox's worker process ended with signal %d (%s)", status.Signal(), status.Signal())
	}
	return status.ExitStatus(), errors.Join(err, killSandboxProcesses(), os.RemoveAll(dataDirectory))
}

// reapUntilExit reaps orphans until the child with the given PID ends.
func reapUntilExit(pid int) (unix.WaitStatus, error) {
	for {
		var status unix.WaitStatus
		reapedPID, err := unix.Wait4(-1, &status, 0, nil)
		if reapedPID == pid || err != nil && !errors.Is(err, unix.EINTR) {
			return status, err
		}
	}
}

// killSandboxProcesses kills the other processes of the sandbox, so that none writes to the data
// directory during its removal.
func killSandboxProcesses() error {
	for {
		processes, err := listProcesses()
		delete(processes, os.Getpid())
		if err != nil || len(processes) == 0 {
			return err
		}
		for pid := range processes {
			_ = syscall.Kill(pid, syscall.SIGKILL)
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// ClientNamespacePath is a path inside a sandbox.
const ClientNamespacePath = "/proc/1/ns/net"

// ExecInNamespace replaces the calling process by a command in the network namespace that has namespacePath in the
// sandbox whose init process is initPID. It returns only on failure.
func ExecInNamespace(initPID int, namespacePath string, command, environment []string) error {
	namespacePath = fmt.Sprintf("/proc/%d/root%s", initPID, namespacePath)
	if os.Geteuid() != 0 {
		// Only a single-threaded process can join a user namespace, and a Go process never is one.
		command = append([]string{"nsenter", "--target", fmt.Sprint(initPID), "--user", "--net=" + namespacePath, "--preserve-credentials", "--"}, command...)
	}
	path, err := exec.LookPath(command[0])
	if err != nil {
		return err
	}
	execute := func() error { return fmt.Errorf("execute %s: %w", path, syscall.Exec(path, command, environment)) }
	if os.Geteuid() != 0 {
		return execute()
	}
	entered, err := openNamespace(namespacePath)
	if err != nil {
		return err
	}
	defer entered.close()
	return entered.runInside(execute)
}
