package qemu

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"evac/internal/base/ids"
	"evac/internal/format/wire"
)

const (
	deviceStateVersion = 1
	// maxMachineStateBytes limits QEMU's stream, which has about 0.4 MB without guest memory.
	maxMachineStateBytes = 32 << 20
)

type runState string

const (
	stateNew     runState = ""
	stateRunning runState = "running"
	statePaused  runState = "paused"
	stateLoaded  runState = "loaded"
	// stateAdopted hides whether the machine runs.
	stateAdopted runState = "adopted"
)

// deviceState is encoded with package wire.
type deviceState struct {
	Version int `cbor:"1,keyasint"`
	// Machine is QEMU's migration stream, with the disk requests that must be issued again. It is
	// empty if the agent carries that stream.
	Machine []byte `cbor:"2,keyasint"`
	// Frames are input that the guest may not have received.
	Frames  [][]byte   `cbor:"3,keyasint"`
	Console consoleLog `cbor:"4,keyasint"`

	WatchdogExpiryCount int64 `cbor:"5,keyasint,omitempty"`
	// ClockOrigin is when the machine would have booted had it never stopped, or zero; see clock.go.
	ClockOrigin time.Time `cbor:"6,keyasint,omitzero"`
}

func decodeDeviceState(data []byte) (deviceState, error) {
	state, err := wire.Decode[deviceState](data)
	if err == nil && state.Version != deviceStateVersion {
		err = fmt.Errorf("device state has version %d, expected %d", state.Version, deviceStateVersion)
	}
	if offset := state.Console.Offset; err == nil && (offset < 0 || offset > math.MaxInt64/2) {
		err = fmt.Errorf("device state has the invalid console offset %d", offset)
	}
	return state, err
}

// acquireTurn waits for the preceding operation, which can be a Resume in the background.
func (i *instance) acquireTurn(ctx context.Context) error {
	select {
	case i.turn <- struct{}{}:
		return nil
	case <-i.ctx.Done():
		return context.Cause(i.ctx)
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (i *instance) releaseTurn() { <-i.turn }

// Boot ignores the boot ID, because a Linux guest generates its own.
func (i *instance) Boot(ctx context.Context, _ ids.BootID) error {
	if err := i.acquireTurn(ctx); err != nil {
		return i.wrapError("boot", err)
	}
	if i.state == stateAdopted {
		i.continueInBackground(i.recoverMachine)
		return nil
	}
	defer i.releaseTurn()
	if i.state != stateNew || i.config.IsMigrationTarget {
		return i.wrapError("boot", errors.New("it has already run or is a migration target"))
	}
	return i.wrapError("boot", i.continueMachine(ctx, nil))
}

// continueInBackground calls prepare and continues the machine. It then releases the caller's turn.
func (i *instance) continueInBackground(prepare func() error) {
	i.workers.Go(func() {
		defer i.releaseTurn()
		err := prepare()
		if err == nil {
			err = i.continueMachine(i.ctx, i.loadedFrames)
		}
		if i.loadedFrames = nil; err != nil {
			i.failInstance(err)
		}
	})
}

func (i *instance) continueMachine(ctx context.Context, frames [][]byte) error {
	i.disk.Resume()
	if err := i.monitor.executeCommands(ctx, command{Name: "cont"}); err != nil {
		return err
	}
	i.state, i.pausedState = stateRunning, nil
	i.link.openInput(frames)
	return nil
}

// Pause ends the instance if it fails after it has begun, because QEMU's state is then unknown.
// On a paused guest it returns the same state again.
func (i *instance) Pause(ctx context.Context) ([]byte, error) {
	if err := i.acquireTurn(ctx); err != nil {
		return nil, i.wrapError("pause", err)
	}
	defer i.releaseTurn()
	switch i.state {
	case stateNew, stateLoaded, stateAdopted:
		return nil, i.wrapError("pause", errors.New("it has not started"))
	case stateRunning:
		state, err := i.saveState(ctx)
		if err != nil {
			return nil, i.wrapError("pause", i.failOperation(ctx, err))
		}
		i.state, i.pausedState = statePaused, wire.Encode(state)
	case statePaused:
	}
	return i.pausedState, nil
}

func (i *instance) saveState(ctx context.Context) (state deviceState, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(i.ctx, cancel)()
	i.throttle.setFraction(0)
	i.link.closeInput()
	// QEMU's stop waits for all disk requests, so they are failed in the way that makes it save them.
	i.disk.Suspend()
	stopTime := time.Now()
	if state.Machine, err = i.saveMachine(ctx); err != nil {
		return state, err
	}
	if i.clockOrigin.IsZero() && !i.isStreamed {
		i.clockOrigin = stopTime.Add(-readClock(state.Machine))
	}
	state.ClockOrigin = i.clockOrigin
	state.Version, state.Console, state.WatchdogExpiryCount = deviceStateVersion, i.saveLog(), i.monitor.watchdogExpiryCount.Load()
	state.Frames, err = i.link.collectFrames(ctx)
	return state, err
}

func (i *instance) saveMachine(ctx context.Context) ([]byte, error) {
	if i.isStreamed {
		return nil, i.monitor.executeCommands(ctx, command{Name: "stop"})
	}
	machine, err := i.monitor.readStoppedMachine(ctx, maxMachineStateBytes)
	if err != nil {
		return nil, err
	}
	if len(machine) == maxMachineStateBytes {
		return nil, fmt.Errorf("QEMU's migration stream exceeds %d bytes, so it includes guest memory", maxMachineStateBytes)
	}
	return machine, i.monitor.waitForMigration(ctx)
}

// Load ends the instance if QEMU rejects the state, for example because its firmware has another size.
func (i *instance) Load(ctx context.Context, encoded []byte) error {
	if err := i.acquireTurn(ctx); err != nil {
		return i.wrapError("load", err)
	}
	defer i.releaseTurn()
	if i.state != stateNew || !i.config.IsMigrationTarget {
		return i.wrapError("load", errors.New("it is not a new migration target"))
	}
	state, err := decodeDeviceState(encoded)
	if err != nil {
		return i.wrapError("load", err)
	}
	// A streamed guest has loaded its machine by IncomingStream.WaitUntilLoaded.
	if !i.isStreamed {
		if i.clockOrigin = state.ClockOrigin; i.isEmulated && !i.clockOrigin.IsZero() {
			advanceClock(state.Machine, time.Since(i.clockOrigin), i.config.IsResumption)
		}
		if err := i.loadMachine(ctx, state.Machine); err != nil {
			return i.wrapError("load", i.failOperation(ctx, err))
		}
	}
	i.restoreLog(state.Console)
	i.monitor.watchdogExpiryCount.Store(state.WatchdogExpiryCount)
	i.state, i.pausedState, i.loadedFrames = stateLoaded, encoded, state.Frames
	return nil
}

func (i *instance) loadMachine(ctx context.Context, machine []byte) error {
	defer i.incoming.Close()
	defer context.AfterFunc(ctx, func() { i.incoming.Close() })()
	if _, err := i.incoming.Write(machine); err != nil {
		return fmt.Errorf("write QEMU's migration stream: %w", err)
	}
	// The end of the stream turns a truncated state into an error instead of a wait.
	if err := i.incoming.CloseWrite(); err != nil {
		return err
	}
	return i.monitor.waitForMigration(ctx)
}

// Resume accepts only the state of the instance's own last Pause or Load, or no state while it runs.
// After Load it returns before QEMU has restarted its devices, which reads guest memory.
func (i *instance) Resume(ctx context.Context, encoded []byte) error {
	if err := i.acquireTurn(ctx); err != nil {
		return i.wrapError("resume", err)
	}
	if i.state == stateAdopted {
		i.continueInBackground(i.recoverMachine)
		return nil
	} else if i.state == stateLoaded && bytes.Equal(encoded, i.pausedState) {
		i.continueInBackground(func() error { return nil })
		return nil
	}
	defer i.releaseTurn()
	if i.state == stateRunning && len(encoded) == 0 {
		return i.wrapError("resume", context.Cause(i.ctx))
	}
	state, err := decodeDeviceState(encoded)
	if err != nil {
		return i.wrapError("resume", err)
	}
	if i.state != statePaused || !bytes.Equal(encoded, i.pausedState) {
		return i.wrapError("resume", errors.New("it is not paused with this device state"))
	}
	// QEMU restarts a guest that it has stopped itself when its migration is canceled. Requests
	// that the suspended disk has failed since then would stop the guest again after "cont".
	if i.isStreamed {
		if err := i.monitor.executeCommands(ctx, command{Name: "stop"}); err != nil {
			return i.wrapError("resume", err)
		}
	}
	return i.wrapError("resume", i.continueMachine(ctx, state.Frames))
}

// PressPowerButton sends the ACPI event.
func (i *instance) PressPowerButton(ctx context.Context) error {
	if err := i.acquireTurn(ctx); err != nil {
		return i.wrapError("shut down", err)
	}
	// The turn is not held while QEMU answers, because a Pause must end a throttle first.
	state := i.state
	i.releaseTurn()
	if state != stateRunning {
		return i.wrapError("shut down", errors.New("it is not running"))
	}
	return i.wrapError("shut down", i.monitor.executeCommands(ctx, command{Name: "system_powerdown"}))
}
