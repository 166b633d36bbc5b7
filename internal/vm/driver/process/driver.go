// Package process is the driver that runs evac-guest as a child process.
//
// Options, all optional:
//
//	seed               integer that selects page contents together with the boot ID
//	zero               fraction of pages that stay zero (0.1)
//	compressible       fraction of pages that compress about 3:1 (0.3)
//	random             fraction of incompressible pages (0.6)
//	dirty_rate         page writes in bytes per second, as an integer or with a unit (0)
//	write_size         bytes that a page write changes: a size, or a range such as 64B..512B (4KiB)
//	working_set        fraction of pages that writes fall in (0.15)
//	dirty_skew         Zipf exponent inside the working set (0.9)
//	working_set_drift  fraction of memory per minute by which the working set moves (0.01)
//
// The guest is untrusted. The driver checks every frame and kills a guest that violates the
// protocol. Queues in both directions are bounded, and only Start, Pause and CheckHealth wait for the guest,
// until their context ends.
package process

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"

	"evac/internal/vm/driver"
	"evac/internal/vm/guest/arena"
	"evac/internal/vm/guest/protocol"
	"evac/internal/vm/guest/workload"
)

const (
	maximumMemoryBytes = 1 << 40
	// socketBufferBytes bounds what the agent and the guest exchange per scheduling delay of either.
	socketBufferBytes = 4 << 20
)

// guestEnvironment gives the network loop and the workload a P each. It disables garbage
// collection, short of a limit that only invalid commands can reach, and the preemption signal,
// which would repeat a pending page fault.
var guestEnvironment = []string{"GOMAXPROCS=2", "GOGC=off", "GOMEMLIMIT=64MiB", "GODEBUG=asyncpreemptoff=1"}

type processDriver struct{ binaryPath string }

// New returns a driver that starts the evac-guest binary at guestBinaryPath.
func New(guestBinaryPath string) driver.Driver { return processDriver{binaryPath: guestBinaryPath} }

func (processDriver) ValidateOptions(memoryBytes int64, options map[string]string) error {
	_, err := parseOptions(memoryBytes, options)
	return err
}

func (d processDriver) CheckHost() error {
	_, err := exec.LookPath(d.binaryPath)
	return err
}

func parseOptions(memoryBytes int64, options map[string]string) (workload.Options, error) {
	if memoryBytes < protocol.MinimumMemoryBytes || memoryBytes > maximumMemoryBytes || memoryBytes%arena.PageSize != 0 {
		return workload.Options{}, fmt.Errorf("memory size is %d bytes, expected a multiple of %d from 1 MiB to 1 TiB",
			memoryBytes, arena.PageSize)
	}
	return workload.ParseOptions(options)
}

func (d processDriver) Start(ctx context.Context, config driver.Config) (driver.Instance, error) {
	started, err := d.startInstance(ctx, config)
	if err != nil {
		return nil, fmt.Errorf("start guest %s: %w", config.Name, err)
	}
	return started, nil
}

func (d processDriver) startInstance(ctx context.Context, config driver.Config) (*instance, error) {
	options, err := parseOptions(config.MemoryBytes, config.Options)
	if err != nil {
		return nil, err
	}
	if !config.Address.Is4() {
		return nil, fmt.Errorf("address %s is not an IPv4 address", config.Address)
	}
	socket, guestSocket, err := createSocketPair()
	if err != nil {
		return nil, err
	}
	command := exec.Command(d.binaryPath,
		"--name", config.Name, "--epoch", strconv.FormatUint(uint64(config.Epoch), 10),
		"--host", config.HostName, "--address", config.Address.String(),
		"--memory", strconv.FormatInt(config.MemoryBytes, 10), "--disk", strconv.FormatInt(config.DiskBytes, 10))
	command.Env = guestEnvironment
	command.ExtraFiles = []*os.File{guestSocket, config.Memory}
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	child, err := startChild(command)
	guestSocket.Close()
	if err != nil {
		socket.Close()
		return nil, err
	}
	_ = driver.LowerPriority(command.Process.Pid) // The guest also works at the agent's priority.
	stop := context.AfterFunc(ctx, func() { socket.Close() })
	mapping, err := receiveHello(socket)
	if !stop() {
		err = context.Cause(ctx)
	}
	var started *instance
	if mapping.PID = command.Process.Pid; err == nil {
		started, err = newInstance(config, options, child, socket, mapping)
	}
	if err != nil {
		child.killProcess()
		socket.Close()
		mapping.Userfaultfd.Close()
		return nil, fmt.Errorf("%w (%w)", err, child.waitForExit())
	}
	return started, nil
}

func createSocketPair() (*net.UnixConn, *os.File, error) {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, fmt.Errorf("create socket pair: %w", err)
	}
	for _, descriptor := range descriptors {
		driver.SetSendBuffer(descriptor, socketBufferBytes)
	}
	local, remote := os.NewFile(uintptr(descriptors[0]), "guest"), os.NewFile(uintptr(descriptors[1]), "driver")
	defer local.Close()
	connection, err := net.FileConn(local)
	if err != nil {
		remote.Close()
		return nil, nil, fmt.Errorf("open socket pair: %w", err)
	}
	return connection.(*net.UnixConn), remote, nil
}

// receiveHello may return a Userfaultfd together with an error.
func receiveHello(socket *net.UnixConn) (driver.Mapping, error) {
	var hello protocol.Hello
	data, control := make([]byte, binary.Size(hello)), make([]byte, unix.CmsgLen(4))
	dataSize, controlSize, _, _, err := socket.ReadMsgUnix(data, control)
	if err != nil {
		return driver.Mapping{}, fmt.Errorf("receive hello: %w", err)
	}
	var descriptors []int
	if messages, err := unix.ParseSocketControlMessage(control[:controlSize]); err == nil && len(messages) == 1 {
		descriptors, _ = unix.ParseUnixRights(&messages[0]) // control has room for one descriptor.
	}
	if len(descriptors) != 1 {
		return driver.Mapping{}, errors.New("hello has no userfaultfd")
	}
	// O_NONBLOCK is set after os.NewFile, which would otherwise add the descriptor to the network
	// poller while it still reports EPOLLERR because UFFDIO_API has not been called.
	mapping := driver.Mapping{Userfaultfd: os.NewFile(uintptr(descriptors[0]), "userfaultfd")}
	if err := unix.SetNonblock(descriptors[0], true); err != nil {
		return mapping, fmt.Errorf("make the userfaultfd non-blocking: %w", err)
	}
	if _, err := binary.Decode(data[:dataSize], binary.LittleEndian, &hello); err != nil {
		return mapping, fmt.Errorf("decode hello of %d bytes: %w", dataSize, err)
	}
	if hello.Version != protocol.Version || hello.MemoryAddress%arena.PageSize != 0 {
		return mapping, fmt.Errorf("hello has version %d and address %#x, expected version %d and a page boundary",
			hello.Version, hello.MemoryAddress, protocol.Version)
	}
	mapping.Address = uintptr(hello.MemoryAddress)
	return mapping, nil
}
