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
	"cmp"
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
	"evac/internal/vm/driver/child"
	"evac/internal/vm/guest/arena"
	"evac/internal/vm/guest/protocol"
	"evac/internal/vm/guest/workload"
)

const (
	processName        = "guest process"
	maximumMemoryBytes = 1 << 40
	// socketBufferBytes bounds what the agent and the guest exchange per scheduling delay of either.
	socketBufferBytes = 4 << 20
)

// guestEnvironment gives the network loop and the workload a P each. It disables garbage
// collection, short of a limit that only invalid commands can reach, and the preemption signal,
// which would repeat a pending page fault.
var guestEnvironment = []string{"GOMAXPROCS=2", "GOGC=off", "GOMEMLIMIT=64MiB", "GODEBUG=asyncpreemptoff=1"}

type processDriver struct {
	binaryPath string
	user       *driver.User
}

// New returns a driver that starts the evac-guest binary at guestBinaryPath.
func New(guestBinaryPath string) driver.Driver { return NewWithUser(guestBinaryPath, nil) }

// NewWithUser is New for guests that run as user, unless that is nil.
func NewWithUser(guestBinaryPath string, user *driver.User) driver.Driver {
	return processDriver{binaryPath: guestBinaryPath, user: user}
}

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
	socket, guestSocket, socketErr := driver.CreateSocketPair(unix.SOCK_STREAM, socketBufferBytes)
	adoptionSocket, guestAdoptionSocket, adoptionErr := driver.CreateSocketPair(unix.SOCK_SEQPACKET, 0)
	i := &instance{config: config, options: options, socket: socket, adoptionSocket: adoptionSocket}
	command := exec.Command(d.binaryPath,
		"--name", config.Name, "--epoch", strconv.FormatUint(uint64(config.Epoch), 10),
		"--host", config.HostName, "--address", config.Address.String(),
		"--memory", strconv.FormatInt(config.MemoryBytes, 10), "--disk", strconv.FormatInt(config.DiskBytes, 10))
	command.Env = guestEnvironment
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: config.NeedsOwnSession}
	command.ExtraFiles = []*os.File{guestSocket, config.Memory, guestAdoptionSocket}
	if err = errors.Join(socketErr, adoptionErr); err == nil {
		i.child, err = child.Start(command, d.user, nil)
	}
	guestSocket.Close()
	guestAdoptionSocket.Close()
	if err != nil {
		i.closeResources()
		return nil, err
	}
	// A guest that has ended sends no hello either.
	_ = binary.Write(adoptionSocket, binary.LittleEndian, cmp.Or(d.user, &driver.User{}))
	stop := context.AfterFunc(ctx, func() { socket.Close() })
	i.mapping, err = receiveHello(socket)
	if !stop() {
		err = context.Cause(ctx)
	}
	if i.mapping.PID = i.child.PID; err == nil {
		err = i.startWorkers()
	}
	if err != nil {
		i.closeResources()
		return nil, fmt.Errorf("%w (%w)", err, i.child.WaitForExit(processName))
	}
	return i, nil
}

// receiveHello may return a Userfaultfd together with an error.
func receiveHello(socket *net.UnixConn) (driver.Mapping, error) {
	var hello protocol.Hello
	data, control := make([]byte, binary.Size(hello)), make([]byte, unix.CmsgLen(4))
	dataSize, controlSize, _, _, err := socket.ReadMsgUnix(data, control)
	if err != nil {
		return driver.Mapping{}, fmt.Errorf("receive hello: %w", err)
	}
	descriptors := driver.ParseDescriptors(control[:controlSize]) // control has room for one descriptor.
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
