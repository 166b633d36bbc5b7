package qemu

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"evac/internal/vm/driver"
)

const (
	// downtimeLimitMilliseconds is the remaining transfer time below which QEMU finishes a pre-copy without a post-copy.
	downtimeLimitMilliseconds = 10
	// returnHeaderBytes are the type and the length of a message from the target.
	returnHeaderBytes   = 4
	finalizationTimeout = 10 * time.Second
)

// returnSuccess is MIG_RP_MSG_SHUT without an error, with which a target ends a migration.
var returnSuccess = []byte{0, 1, 0, 4, 0, 0, 0, 0}

// returnStateLoaded is MIG_RP_MSG_PONG with QEMU_VM_PING_PACKAGED_LOADED, by which a target confirms that it has loaded the
// device state. QEMU 10.2 and later neither complete nor cancel a post-copy without it. Earlier versions ignore it.
var returnStateLoaded = []byte{0, 2, 0, 4, 0, 0, 0, 0x42}

var continueCommand = command{Name: "migrate-continue", Arguments: arguments{"state": "pre-switchover"}}

// streamInstance is an instance with the option migration=qemu. It implements driver.StreamMigrator.
type streamInstance struct{ *instance }

func (i streamInstance) OpenOutgoingStream(ctx context.Context) (driver.OutgoingStream, error) {
	if err := i.acquireTurn(ctx); err != nil {
		return nil, i.wrapError("migrate", err)
	}
	defer i.releaseTurn()
	// With switchover-ack, QEMU stops a running guest only after a message that a target without that capability never
	// sends. The guest therefore runs until Pause. A call that ended early would leave a migration that nobody cancels.
	connection, err := i.monitor.openStream(i.ctx, "migrate", newCapabilitiesCommand("return-path", "switchover-ack"))
	if err != nil {
		return nil, i.wrapError("migrate", err)
	}
	return &outgoingStream{instance: i.instance, connection: connection}, nil
}

func (i streamInstance) GetIncomingStream() driver.IncomingStream {
	return incomingStream{i.incoming, i.monitor}
}

type outgoingStream struct {
	instance   *instance
	connection *net.UnixConn
	// isSwitchingOver is set once QEMU may have begun a post-copy, which it cannot cancel.
	isSwitchingOver bool

	mu       sync.Mutex
	isClosed bool
	// partial is the start of a message from the target. QEMU gets whole messages only, so that
	// Close can add one.
	partial []byte
}

func (s *outgoingStream) Read(data []byte) (int, error) { return s.connection.Read(data) }

func (s *outgoingStream) Write(data []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isClosed {
		return 0, net.ErrClosed
	}
	for s.partial = append(s.partial, data...); len(s.partial) >= returnHeaderBytes; {
		length := returnHeaderBytes + int(binary.BigEndian.Uint16(s.partial[2:]))
		if length > len(s.partial) {
			break
		}
		if _, err := s.connection.Write(s.partial[:length]); err != nil {
			return 0, err
		}
		s.partial = s.partial[length:]
	}
	return len(data), nil
}

func (s *outgoingStream) GetProgress(ctx context.Context) (driver.StreamProgress, error) {
	var info struct {
		RAM struct {
			Remaining int64
			SyncCount int `json:"dirty-sync-count"`
		}
	}
	err := s.instance.monitor.executeCommands(ctx, command{Name: "query-migrate", result: &info})
	return driver.StreamProgress{RemainingBytes: info.RAM.Remaining, PassCount: info.RAM.SyncCount}, err
}

// waitForStep fails if the migration ends before isReached holds.
func (s *outgoingStream) waitForStep(ctx context.Context, isReached func(machineState) bool) (machineState, error) {
	state, err := s.instance.monitor.waitForState(ctx, func(state machineState) bool { return isReached(state) || state.isMigrationOver() })
	if err == nil && state.isMigrationOver() {
		err = s.WaitUntilComplete(ctx)
	}
	return state, err
}

func (s *outgoingStream) WaitUntilConverged(ctx context.Context) error {
	// QEMU reports the stop before it waits for the disk, from which Pause then releases it.
	_, err := s.waitForStep(ctx, func(state machineState) bool { return !state.isRunning })
	return err
}

func (s *outgoingStream) SwitchOver(ctx context.Context) (bool, error) {
	monitor := s.instance.monitor
	// This has no effect if QEMU has already decided to finish the pre-copy.
	if err := monitor.executeCommands(ctx, command{Name: "migrate-start-postcopy"}); err != nil {
		return false, err
	}
	if _, err := s.waitForStep(ctx, func(state machineState) bool { return state.migrationStatus == "pre-switchover" }); err != nil {
		return false, err
	}
	if err := s.confirmStateLoaded(); err != nil {
		return false, err
	}
	if err := s.instance.slot.storeStream(s.connection); err != nil {
		return false, err
	}
	s.isSwitchingOver = true
	if err := monitor.executeCommands(ctx, continueCommand); err != nil {
		return false, err
	}
	state, err := s.waitForStep(ctx, func(state machineState) bool { return state.migrationStatus == "postcopy-active" })
	return !state.isMigrationOver(), err
}

// confirmStateLoaded answers in the name of the target before the post-copy begins, so that returnSuccess can end it
// at any point, also after the target or the agent has ended. The commit does not depend on this message: it
// follows the target's own WaitUntilLoaded.
func (s *outgoingStream) confirmStateLoaded() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, err := s.connection.Write(returnStateLoaded)
	return err
}

func (s *outgoingStream) WaitUntilComplete(ctx context.Context) error {
	return s.instance.monitor.waitForMigration(ctx)
}

// Close lets a migration that is switching over complete, by discarding the stream and answering
// in the name of the target. QEMU resumes a guest after a completed post-copy, but not after a
// broken one.
func (s *outgoingStream) Close() {
	defer s.connection.Close()
	i := s.instance
	defer i.slot.removeStream()
	drained := drainStream(s.connection)
	s.mu.Lock()
	s.isClosed = true
	s.mu.Unlock()
	// Both fail only if the migration or the process has ended.
	if s.isSwitchingOver {
		_, _ = s.connection.Write(returnSuccess)
	} else {
		_ = i.monitor.executeCommands(i.ctx, command{Name: "migrate_cancel"})
	}
	<-drained
	_, _ = i.monitor.waitForState(i.ctx, machineState.isMigrationOver)
	// A canceled migration can report its end while QEMU still refuses to continue the guest.
	ctx, cancel := context.WithTimeout(i.ctx, finalizationTimeout)
	defer cancel()
	if _, err := i.monitor.waitForRunStateChange(ctx, "finish-migrate"); err != nil {
		i.failInstance(fmt.Errorf("wait for QEMU to end its migration: %w", err))
	}
}

// drainStream discards what QEMU sends, and closes the result at the end of the stream.
func drainStream(stream io.Reader) <-chan struct{} {
	drained := make(chan struct{})
	go func() {
		defer close(drained)
		_, _ = io.Copy(io.Discard, stream)
	}()
	return drained
}

type incomingStream struct {
	*net.UnixConn
	monitor *monitor
}

// WaitUntilLoaded polls, because no event marks the end of the load in a post-copy.
func (s incomingStream) WaitUntilLoaded(ctx context.Context) error {
	runState, err := s.monitor.waitForRunStateChange(ctx, "inmigrate")
	if err == nil && runState != "paused" {
		err = fmt.Errorf("QEMU has run state %s after the load, expected paused", runState)
	}
	return err
}

func (s incomingStream) WaitUntilComplete(ctx context.Context) error {
	if err := s.monitor.waitForMigration(ctx); err != nil {
		return errors.Join(errors.New("QEMU has not received all memory"), err)
	}
	return s.waitForCleanup(ctx)
}

// waitForCleanup polls until QEMU has removed the migration from its yank instances, which is the last step of its
// cleanup. QEMU 10.2 and later report a post-copy as completed before they unregister their userfaultfd, and
// memory can be registered with only one.
func (s incomingStream) waitForCleanup(ctx context.Context) error {
	type yankInstance struct{ Type string }
	for ; ; sleepBriefly() {
		var instances []yankInstance
		err := s.monitor.executeCommands(ctx, command{Name: "query-yank", result: &instances})
		if err != nil || !slices.Contains(instances, yankInstance{Type: "migration"}) {
			return err
		}
	}
}
