package process

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/vm/driver"
	"evac/internal/vm/driver/child"
	"evac/internal/vm/guest/protocol"
	"evac/internal/vm/guest/workload"
)

const maximumThrottle = 0.99

var errClosed = errors.New("guest instance was closed")

var processStartTime = time.Now()

type runState uint8

const (
	stateNew runState = iota
	stateRunning
	statePausing
	statePaused
)

// instance implements driver.Instance, driver.Adoptable, driver.HealthChecker and driver.OutputInspector.
type instance struct {
	config         driver.Config
	options        workload.Options
	mapping        driver.Mapping
	child          *child.Process
	adoptionSocket *net.UnixConn
	// socket is closed when sender takes it over.
	socket *net.UnixConn
	sender *sender

	pingAnswered workqueue.Signal
	// readTime is the time.Duration from processStartTime to the latest read of the guest's frames.
	readTime atomic.Int64

	// ctx ends, with the first cause, when the instance starts to terminate.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// workers counts the goroutines that can call Config.SendPackets or Config.Disk.
	workers  sync.WaitGroup
	done     chan struct{}
	busySlot [protocol.DiskSlotCount]atomic.Bool

	mutex sync.Mutex
	state runState
	// unsentSocket is the guest's end of socket while an adopted guest is disconnected.
	unsentSocket *os.File
	// pauseReplies has one channel for each KindPause that the guest has not answered, in order.
	pauseReplies []chan protocol.DeviceState
	lastPause    protocol.DeviceState
}

func (i *instance) startWorkers() (err error) {
	if i.sender, err = newSender(i.socket); err != nil {
		return err
	}
	i.done, i.pingAnswered = make(chan struct{}), workqueue.NewSignal()
	i.ctx, i.cancel = context.WithCancelCause(context.Background())
	i.workers.Go(func() { i.sender.run(i.ctx) })
	i.workers.Go(i.runReceiver)
	go func() {
		defer close(i.done)
		select {
		case <-i.ctx.Done():
			i.child.SendSignal(syscall.SIGKILL)
		case <-i.child.Exited:
			i.cancel(i.child.WaitForExit(processName))
		}
		i.sender.socket.Close()
		<-i.child.Exited
	}()
	return nil
}

// closeResources accepts an instance that lacks any of them.
func (i *instance) closeResources() {
	if i.child != nil {
		i.child.Close()
	}
	for _, socket := range []*net.UnixConn{i.socket, i.adoptionSocket} {
		if socket != nil {
			socket.Close()
		}
	}
	i.mapping.Userfaultfd.Close()
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.unsentSocket.Close()
}

func (i *instance) GetMapping() driver.Mapping      { return i.mapping }
func (i *instance) ReadCPUTime() time.Duration      { return i.child.ReadCPUTime() }
func (i *instance) DeliverPackets(packets [][]byte) { i.sender.sendPackets(packets) }
func (i *instance) Done() <-chan struct{}           { return i.done }

func (i *instance) SetThrottle(fraction float64) {
	if !(fraction > 0) { // Includes NaN.
		fraction = 0
	}
	i.sender.setThrottle(min(fraction, maximumThrottle))
}

func (i *instance) CheckHealth(ctx context.Context) error {
	i.sender.sendPing()
	i.pingAnswered.Wait(ctx, 0)
	return context.Cause(ctx)
}

func (i *instance) HasUnreadOutput(minDelay time.Duration) bool {
	return time.Since(processStartTime)-time.Duration(i.readTime.Load()) >= minDelay && i.sender.socket.HasInput()
}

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
	i.closeResources()
	return nil
}

func (i *instance) Boot(_ context.Context, bootID ids.BootID) error {
	payload, err := binary.Append(binary.LittleEndian.AppendUint64(nil, uint64(bootID)), binary.LittleEndian, i.options)
	if err != nil {
		return fmt.Errorf("encode options of guest %s: %w", i.config.Name, err)
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if err := i.checkStateLocked("boot", i.state == stateNew); err != nil {
		return err
	}
	if i.unsentSocket != nil {
		return i.connectGuestLocked(payload)
	}
	i.state = stateRunning
	i.sender.sendStart(protocol.KindBoot, payload)
	return nil
}

// Pause leaves the guest running if ctx ends first. On a paused guest it returns the same state again.
func (i *instance) Pause(ctx context.Context) ([]byte, error) {
	reply, err := i.requestPause()
	if err != nil {
		return nil, err
	}
	var deviceState protocol.DeviceState
	select {
	case deviceState = <-reply:
	case <-ctx.Done():
		err = context.Cause(ctx)
	case <-i.ctx.Done():
		err = context.Cause(i.ctx)
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if err != nil {
		if i.state == statePausing {
			i.state = stateRunning
			i.sender.sendStart(protocol.KindResume, nil)
		}
		return nil, fmt.Errorf("pause guest %s: %w", i.config.Name, err)
	}
	if i.state == statePausing {
		i.state, i.lastPause = statePaused, deviceState
	}
	return deviceState.AppendTo(nil), nil
}

func (i *instance) requestPause() (<-chan protocol.DeviceState, error) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if err := i.checkStateLocked("pause", i.state == stateRunning || i.state == statePaused); err != nil {
		return nil, err
	}
	reply := make(chan protocol.DeviceState, 1)
	if i.state == statePaused {
		reply <- i.lastPause
		return reply, nil
	}
	i.state, i.pauseReplies = statePausing, append(i.pauseReplies, reply)
	i.sender.sendPause()
	return reply, nil
}

// Load only validates deviceState. The guest receives it from Resume.
func (i *instance) Load(_ context.Context, deviceState []byte) error {
	if _, err := i.parseDeviceState(deviceState); err != nil {
		return fmt.Errorf("load guest %s: %w", i.config.Name, err)
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.checkStateLocked("load", i.state == stateNew)
}

func (i *instance) parseDeviceState(deviceState []byte) (protocol.DeviceState, error) {
	parsed, err := protocol.ParseDeviceState(deviceState)
	if err == nil && parsed.MemoryBytes != uint64(i.config.MemoryBytes) {
		err = fmt.Errorf("device state is for %d bytes of memory, not %d", parsed.MemoryBytes, i.config.MemoryBytes)
	}
	return parsed, err
}

// Resume of an instance that has run accepts only the state of its own last Pause. It does nothing
// if deviceState is empty and the guest is running, as after a Pause that failed.
func (i *instance) Resume(_ context.Context, deviceState []byte) error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	isNoOperation := i.state == stateRunning && len(deviceState) == 0
	if err := i.checkStateLocked("resume", i.state == stateNew || i.state == statePaused || isNoOperation); err != nil || isNoOperation {
		return err
	}
	if i.unsentSocket != nil {
		return i.connectGuestLocked(nil)
	}
	parsed, err := i.parseDeviceState(deviceState)
	switch {
	case err != nil:
		return fmt.Errorf("resume guest %s: %w", i.config.Name, err)
	case i.state == statePaused && parsed != i.lastPause:
		return fmt.Errorf("resume guest %s: device state %+v is not that of its last pause, %+v", i.config.Name, parsed, i.lastPause)
	}
	i.state = stateRunning
	i.sender.sendStart(protocol.KindResume, deviceState)
	return nil
}

func (i *instance) checkStateLocked(operation string, isAllowed bool) error {
	if i.ctx.Err() != nil {
		return fmt.Errorf("%s guest %s: %w", operation, i.config.Name, context.Cause(i.ctx))
	}
	if !isAllowed {
		names := [...]string{stateNew: "not started", stateRunning: "running", statePausing: "pausing", statePaused: "paused"}
		return fmt.Errorf("%s guest %s: it is %s", operation, i.config.Name, names[i.state])
	}
	return nil
}
