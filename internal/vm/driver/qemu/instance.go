package qemu

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"evac/internal/vm/driver"
	"evac/internal/vm/driver/child"
	"evac/internal/vm/driver/nbd"
)

// exitTimeout is how long a QEMU that has closed a socket gets to exit with its own status.
const exitTimeout = time.Second

var errClosed = errors.New("guest instance was closed")

// instance implements driver.Instance, driver.Adoptable, driver.BootChecker, driver.Console, driver.HealthChecker and driver.PowerButton.
type instance struct {
	*console
	config     driver.Config
	isStreamed bool
	// isEmulated is set only in an instance that may Load.
	isEmulated bool
	mapping    driver.Mapping
	process    *child.Process
	// diskListener accepts QEMU's NBD connections, and linkRemote is its end of the link.
	diskListener *net.UnixListener
	linkRemote   *os.File
	monitor      *monitor
	disk         *nbd.Server
	link         *link
	throttle     *throttle
	// incoming is the migration stream of a target.
	incoming *net.UnixConn
	slot     streamSlot
	// hasBootSignature is true once CheckBoot has found it on the disk.
	hasBootSignature bool

	// ctx ends, with the first cause, when the instance starts to terminate.
	ctx     context.Context
	cancel  context.CancelCauseFunc
	workers sync.WaitGroup
	done    chan struct{}
	// resources are closed after the process has been killed.
	resources []io.Closer

	// turn serializes Boot, Pause, Load, Resume and PressPowerButton, and guards the rest.
	turn         chan struct{}
	state        runState
	pausedState  []byte
	loadedFrames [][]byte
	clockOrigin  time.Time
}

func newInstance(config driver.Config, isStreamed bool) *instance {
	return &instance{
		config: config, isStreamed: isStreamed, disk: nbd.NewServer(config.Disk, config.DiskBytes), done: make(chan struct{}), turn: make(chan struct{}, 1),
		// Emulated guests are tracked like those under KVM, so that both run the same code.
		mapping: driver.Mapping{HasSecondaryMMU: true},
	}
}

func (d *qemuDriver) startInstance(ctx context.Context, config driver.Config, parsed options) (*instance, error) {
	i := newInstance(config, parsed.isStreamed)
	i.isEmulated = d.Accelerator == AcceleratorTCG
	if err := i.launchProcess(d, parsed); err != nil {
		i.closeResources()
		return nil, err
	}
	i.startWorkers()
	i.connectDevices()
	if err := i.configureMachine(ctx); err != nil {
		return nil, errors.Join(i.failOperation(ctx, err), i.Close())
	}
	return i, nil
}

func (i *instance) startWorkers() {
	i.mapping.PID = i.process.PID
	i.throttle = &throttle{process: i.process, started: make(chan struct{}, 1)}
	i.ctx, i.cancel = context.WithCancelCause(context.Background())
	i.workers.Go(func() { i.failInstance(i.monitor.readMessages()) })
	i.workers.Go(func() { i.failInstance(i.link.writeBacklog(i.ctx)) })
	i.workers.Go(func() { i.throttle.runCycles(i.ctx) })
	i.workers.Go(i.recordOutput)
	go func() {
		<-i.ctx.Done()
		i.process.SendSignal(syscall.SIGKILL)
		i.closeResources()
		<-i.process.Exited
		close(i.done)
	}()
}

// connectDevices starts to serve the guest's disk requests and output.
func (i *instance) connectDevices() {
	i.workers.Go(func() { i.failInstance(i.serveDisk()) })
	i.workers.Go(func() { i.failInstance(i.link.readFrames(i.ctx)) })
}

// serveDisk serves QEMU's connections in turn. Any local process can connect to the listener.
func (i *instance) serveDisk() error {
	for {
		connection, err := i.diskListener.AcceptUnix()
		if err != nil {
			return fmt.Errorf("accept an NBD connection: %w", err)
		}
		if peer, err := driver.GetPeerCredentials(connection); err == nil && int(peer.Pid) == i.process.PID {
			_ = i.disk.ServeConnection(i.ctx, connection) // QEMU connects again and repeats its requests.
		}
		connection.Close()
	}
}

func (i *instance) launchProcess(d *qemuDriver, parsed options) (err error) {
	diskSocketName := "evac-nbd-" + rand.Text()
	if i.diskListener, err = net.ListenUnix("unix", &net.UnixAddr{Name: "@" + diskSocketName}); err != nil {
		return err
	}
	i.resources = append(i.resources, i.diskListener)
	qemu, connections := exec.Command(d.BinaryPath, d.buildArguments(i.config, parsed, diskSocketName)...), map[int]*net.UnixConn{}
	qemu.ExtraFiles = []*os.File{i.config.Memory}
	for descriptor := monitorDescriptor; descriptor <= consoleDescriptor; descriptor++ {
		socketType := unix.SOCK_STREAM
		if descriptor == networkDescriptor {
			socketType = unix.SOCK_DGRAM
		}
		connection, remote, err := driver.CreateSocketPair(socketType, 0)
		if err != nil {
			return err
		}
		if descriptor == networkDescriptor {
			i.linkRemote, i.resources = remote, append(i.resources, remote)
			driver.SetSendBuffer(int(remote.Fd()), outputBufferBytes)
		} else {
			defer remote.Close()
		}
		connections[descriptor], qemu.ExtraFiles, i.resources = connection, append(qemu.ExtraFiles, remote), append(i.resources, connection)
	}
	cloudInitDrive, err := createCloudInitDrive(i.config)
	if err != nil {
		return err
	}
	defer cloudInitDrive.Close()
	qemu.ExtraFiles = append(qemu.ExtraFiles, cloudInitDrive)
	for _, path := range []string{parsed.firmwarePath, parsed.kernelPath, parsed.initramfsPath} {
		if path != "" {
			image, err := os.Open(path)
			if err != nil {
				return err
			}
			defer image.Close()
			qemu.ExtraFiles = append(qemu.ExtraFiles, image)
		}
	}
	if err = i.openDevices(connections, nil); err == nil {
		i.process, i.mapping.Userfaultfd, err = d.startProcess(qemu, i.isStreamed && i.config.IsMigrationTarget)
	}
	return err
}

// openDevices takes the agent's ends of the sockets, by the descriptor numbers of QEMU's ends. files are
// those of an earlier agent's handle, or nil.
func (i *instance) openDevices(connections map[int]*net.UnixConn, files driver.Files) (err error) {
	if i.slot, err = openStreamSlot(files); err != nil {
		return err
	}
	i.resources = append(i.resources, i.slot.sender, i.slot.receiver)
	lastLine := files.TakeFile(lastLineName)
	if lastLine == nil {
		descriptor, err := unix.MemfdCreate(lastLineName, unix.MFD_CLOEXEC)
		if err != nil {
			return os.NewSyscallError("memfd_create", err)
		}
		lastLine = os.NewFile(uintptr(descriptor), lastLineName)
	}
	i.resources = append(i.resources, lastLine)
	i.monitor = newMonitor(connections[monitorDescriptor])
	if i.link, err = newLink(i.config, connections[networkDescriptor], i.linkRemote); err == nil {
		i.resources = append(i.resources, i.link.socket)
		i.console, err = newConsole(connections[consoleDescriptor], lastLine)
	}
	return err
}

func (i *instance) closeResources() {
	for _, resource := range i.resources {
		_ = resource.Close()
	}
}

func (i *instance) configureMachine(ctx context.Context) (err error) {
	capabilities := newCapabilitiesCommand("events", "x-ignore-shared")
	parameters := arguments{"max-bandwidth": int64(1) << 40, "announce-rounds": 0}
	if i.isStreamed {
		capabilities = newCapabilitiesCommand("events", "postcopy-ram", "pause-before-switchover")
		parameters["downtime-limit"] = downtimeLimitMilliseconds
	}
	err = i.monitor.executeCommands(ctx, command{Name: "qmp_capabilities"}, capabilities, command{Name: "migrate-set-parameters", Arguments: parameters})
	if err != nil {
		return err
	}
	if i.mapping.Address, err = findMapping(i.process.PID, i.config.Memory, i.config.MemoryBytes); err != nil {
		return err
	}
	// Dirty tracking starts after this call and would miss an earlier write. The migration engine, however,
	// verifies or clears every page that a target has, such as those of an adopted standby copy.
	isVerified := i.config.IsMigrationTarget && !i.isStreamed
	if _, err := unix.Seek(int(i.config.Memory.Fd()), 0, unix.SEEK_DATA); !isVerified && !errors.Is(err, unix.ENXIO) {
		return errors.New("QEMU wrote guest memory before the boot; the kernel must be a bzImage")
	}
	if i.config.IsMigrationTarget {
		i.incoming, err = i.monitor.openStream(ctx, "migrate-incoming")
	}
	return err
}

// failOperation ends the instance after an operation under ctx has failed, and returns the best cause.
func (i *instance) failOperation(ctx context.Context, err error) error {
	if ctx.Err() == nil {
		i.failInstance(err)
	}
	i.cancel(err)
	return context.Cause(i.ctx)
}

// failInstance ends the instance. If QEMU is exiting, its own report is the better cause.
func (i *instance) failInstance(cause error) {
	select {
	case <-i.process.Exited:
		cause = i.process.WaitForExit(processName)
		<-i.monitor.closed // Its last events have been read then.
	case <-time.After(exitTimeout):
	case <-i.ctx.Done():
	}
	switch i.getShutdownReason() {
	case "guest-shutdown":
		cause = driver.ErrPoweredOff
	case "guest-panic":
		cause = i.describePanic()
	}
	i.cancel(cause)
}

func (i *instance) getShutdownReason() string {
	i.monitor.mu.Lock()
	defer i.monitor.mu.Unlock()
	return i.monitor.state.shutdownReason
}

func (i *instance) GetMapping() driver.Mapping      { return i.mapping }
func (i *instance) ReadCPUTime() time.Duration      { return i.process.ReadCPUTime() }
func (i *instance) DeliverPackets(packets [][]byte) { i.link.deliverPackets(packets) }
func (i *instance) SetThrottle(fraction float64)    { i.throttle.setFraction(fraction) }
func (i *instance) Done() <-chan struct{}           { return i.done }

func (i *instance) Err() error {
	select {
	case <-i.done:
		return context.Cause(i.ctx)
	default:
		return nil
	}
}

// Close also waits for the process to exit, which releases its mapping of the memory.
func (i *instance) Close() error {
	i.cancel(errClosed)
	i.workers.Wait()
	<-i.done
	if i.incoming != nil {
		i.incoming.Close()
	}
	i.mapping.Userfaultfd.Close()
	i.process.Close()
	return nil
}

func (i *instance) wrapError(operation string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s guest %s: %w", operation, i.config.Name, err)
}
