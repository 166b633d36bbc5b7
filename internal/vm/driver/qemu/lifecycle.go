package qemu

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"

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
)

// deviceState is encoded with package wire.
type deviceState struct {
	Version int
	// Machine is QEMU's migration stream, with the disk requests that must be issued again. It is
	// empty if the agent carries that stream.
	Machine []byte
	// Frames are input that the guest may not have received.
	Frames  [][]byte
	Console consoleLog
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

// acquireTurn waits for the preceding operation, which can be a load in the background.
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
	defer i.releaseTurn()
	if i.state != stateNew || i.config.IsMigrationTarget {
		return i.wrapError("boot", errors.New("it has already run or is a migration target"))
	}
	return i.wrapError("boot", i.continueMachine(ctx, nil))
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
	case stateNew:
		return nil, i.wrapError("pause", errors.New("it has not started"))
	case stateRunning:
		state, err := i.saveState(ctx)
		if err != nil {
			i.cancel(err)
			return nil, i.wrapError("pause", err)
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
	if state.Machine, err = i.saveMachine(ctx); err != nil {
		return state, err
	}
	state.Version, state.Console = deviceStateVersion, i.saveLog()
	state.Frames, err = i.link.collectFrames(ctx)
	return state, err
}

func (i *instance) saveMachine(ctx context.Context) ([]byte, error) {
	if i.isStreamed {
		return nil, i.monitor.executeCommands(ctx, command{Name: "stop"})
	}
	stream, err := i.monitor.openStream(ctx, "migrate", command{Name: "stop"})
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	defer context.AfterFunc(ctx, func() { stream.Close() })()
	machine := bytes.NewBuffer(make([]byte, 0, 512<<10))
	if _, err := machine.ReadFrom(io.LimitReader(stream, maxMachineStateBytes)); err != nil {
		return nil, fmt.Errorf("read QEMU's migration stream: %w", errors.Join(context.Cause(ctx), err))
	}
	if machine.Len() == maxMachineStateBytes {
		return nil, fmt.Errorf("QEMU's migration stream exceeds %d bytes, so it includes guest memory", maxMachineStateBytes)
	}
	return machine.Bytes(), i.monitor.waitForMigration(ctx)
}

// Resume of a migration target returns before QEMU has loaded the state, which reads guest
// memory. A failure to load it ends the instance. An instance that has run accepts only the state
// of its own last Pause, or no state while it runs.
func (i *instance) Resume(ctx context.Context, encoded []byte) error {
	if err := i.acquireTurn(ctx); err != nil {
		return i.wrapError("resume", err)
	}
	state, err := decodeDeviceState(encoded)
	if err == nil && i.state == stateNew && i.config.IsMigrationTarget {
		i.state = stateRunning
		i.restoreLog(state.Console)
		i.workers.Go(func() {
			defer i.releaseTurn()
			if err := i.loadMachine(state); err != nil {
				i.failInstance(err)
			}
		})
		return nil
	}
	defer i.releaseTurn()
	if i.state == stateRunning && len(encoded) == 0 {
		return i.wrapError("resume", context.Cause(i.ctx))
	}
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

func (i *instance) loadMachine(state deviceState) error {
	if i.isStreamed {
		return i.continueMachine(i.ctx, state.Frames)
	}
	defer i.incoming.Close()
	if _, err := i.incoming.Write(state.Machine); err != nil {
		return fmt.Errorf("write QEMU's migration stream: %w", err)
	}
	// The end of the stream turns a truncated state into an error instead of a wait.
	if err := i.incoming.CloseWrite(); err != nil {
		return err
	}
	if _, err := i.monitor.waitForState(i.ctx, func(state machineState) bool { return state.isRunning }); err != nil {
		return err
	}
	i.link.openInput(state.Frames)
	return i.monitor.waitForMigration(i.ctx)
}
