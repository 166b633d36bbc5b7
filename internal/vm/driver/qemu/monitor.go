package qemu

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"evac/internal/vm/driver"
)

const maxMessageBytes = 1 << 20

var errMonitorClosed = errors.New("the QMP connection has ended")

type arguments map[string]any

// command is a QMP command. file, if set, is passed along with it.
type command struct {
	Name      string    `json:"execute"`
	Arguments arguments `json:"arguments,omitempty"`
	ID        string    `json:"id,omitempty"`
	file      *os.File
	// result, if set, receives the decoded return value.
	result any
}

type message struct {
	Return json.RawMessage
	Error  *struct{ Desc string }
	ID     string
	Event  string
	Data   json.RawMessage
}

// machineState is what QEMU's events have reported.
type machineState struct {
	isRunning bool
	// shutdownReason is guest-reset after a reboot, because of -no-reboot.
	shutdownReason  string
	migrationStatus string
}

// monitor is a QMP client. It is safe for concurrent use.
type monitor struct {
	connection *net.UnixConn
	// writeMu keeps pending in the order of the commands, in which QEMU replies.
	writeMu sync.Mutex
	closed  chan struct{}
	// watchdogExpiryCount counts the expiries after which no reload has been observed.
	watchdogExpiryCount atomic.Int64

	// firstReplyID is set while the output that was meant for an earlier agent is skipped. It belongs to readMessages.
	firstReplyID string

	mu      sync.Mutex
	pending []chan message
	state   machineState
	// changed is closed and replaced when state changes.
	changed chan struct{}
}

func newMonitor(connection *net.UnixConn) *monitor {
	return &monitor{connection: connection, closed: make(chan struct{}), changed: make(chan struct{})}
}

// readMessages returns when the connection has ended or QEMU has violated the protocol.
func (m *monitor) readMessages() error {
	defer close(m.closed)
	lines := bufio.NewScanner(m.connection)
	lines.Buffer(nil, maxMessageBytes)
	for lines.Scan() {
		var received message
		switch err := json.Unmarshal(lines.Bytes(), &received); {
		case m.firstReplyID != "" && received.Event == "":
			if received.ID == m.firstReplyID {
				m.firstReplyID = ""
			}
		case err != nil:
			return fmt.Errorf("decode QMP message: %w", err)
		default:
			m.dispatchMessage(received)
		}
	}
	return errors.Join(errMonitorClosed, lines.Err())
}

func (m *monitor) dispatchMessage(received message) {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch received.Event {
	case "STOP", "RESUME":
		m.state.isRunning = received.Event == "RESUME"
	case "SHUTDOWN":
		var data struct{ Reason string }
		_ = json.Unmarshal(received.Data, &data) // An invalid event leaves an empty reason.
		m.state.shutdownReason = data.Reason
	case "WATCHDOG":
		m.watchdogExpiryCount.Add(1)
	case "MIGRATION":
		var data struct{ Status string }
		_ = json.Unmarshal(received.Data, &data) // An invalid event leaves an empty status.
		m.state.migrationStatus = data.Status
	default:
		if (received.Return != nil || received.Error != nil) && len(m.pending) > 0 {
			m.pending[0] <- received
			m.pending = m.pending[1:]
		}
		return
	}
	close(m.changed)
	m.changed = make(chan struct{})
}

// executeCommands sends all commands before it waits for the first reply.
func (m *monitor) executeCommands(ctx context.Context, commands ...command) error {
	replies := make(chan message, len(commands))
	if err := m.sendCommands(commands, replies); err != nil {
		return err
	}
	for _, sent := range commands {
		select {
		case reply := <-replies:
			if reply.Error != nil {
				return fmt.Errorf("QMP command %s: %s", sent.Name, reply.Error.Desc)
			}
			if sent.result != nil {
				if err := json.Unmarshal(reply.Return, sent.result); err != nil {
					return fmt.Errorf("decode the result of QMP command %s: %w", sent.Name, err)
				}
			}
		case <-m.closed:
			return errMonitorClosed
		case <-ctx.Done():
			return fmt.Errorf("QMP command %s: %w", sent.Name, context.Cause(ctx))
		}
	}
	return nil
}

func (m *monitor) sendCommands(commands []command, replies chan message) error {
	m.writeMu.Lock()
	defer m.writeMu.Unlock()
	for _, next := range commands {
		data, err := json.Marshal(next)
		if err != nil {
			return err
		}
		var rights []byte
		if next.file != nil {
			rights = unix.UnixRights(int(next.file.Fd()))
		}
		m.mu.Lock()
		m.pending = append(m.pending, replies)
		m.mu.Unlock()
		if _, _, err := m.connection.WriteMsgUnix(data, rights, nil); err != nil {
			return errors.Join(errMonitorClosed, err)
		}
	}
	return nil
}

// waitForState returns the first state that isExpected accepts.
func (m *monitor) waitForState(ctx context.Context, isExpected func(machineState) bool) (machineState, error) {
	for {
		m.mu.Lock()
		state, changed := m.state, m.changed
		m.mu.Unlock()
		if isExpected(state) {
			return state, nil
		}
		select {
		case <-changed:
		case <-m.closed:
			return state, errMonitorClosed
		case <-ctx.Done():
			return state, context.Cause(ctx)
		}
	}
}

// waitForRunStateChange polls until QEMU has a run state other than current, and returns it.
func (m *monitor) waitForRunStateChange(ctx context.Context, current string) (string, error) {
	for ; ; sleepBriefly() {
		var result struct{ Status string }
		if err := m.executeCommands(ctx, command{Name: "query-status", result: &result}); err != nil || result.Status != current {
			return result.Status, err
		}
	}
}

// openStream executes the commands in setup and then name, which is migrate or migrate-incoming,
// and returns the agent's end of the migration stream.
func (m *monitor) openStream(ctx context.Context, name string, setup ...command) (*net.UnixConn, error) {
	stream, remote, err := driver.CreateSocketPair(unix.SOCK_STREAM, 0)
	if err != nil {
		return nil, err
	}
	if err := m.startMigration(ctx, remote, name, setup...); err != nil {
		return nil, errors.Join(err, stream.Close())
	}
	return stream, nil
}

// startMigration passes remote to QEMU as the migration stream, and closes it.
func (m *monitor) startMigration(ctx context.Context, remote *os.File, name string, setup ...command) error {
	defer remote.Close()
	m.mu.Lock()
	m.state.migrationStatus = ""
	m.mu.Unlock()
	return m.executeCommands(ctx, append(setup,
		command{Name: "getfd", Arguments: arguments{"fdname": "m"}, file: remote}, command{Name: name, Arguments: arguments{"uri": "fd:m"}})...)
}

// readStoppedMachine stops the guest and returns up to maxBytes of its migration stream. It reads from the start, because
// QEMU writes the device state under the lock that it needs for its reply, and that state exceeds the socket's buffer.
func (m *monitor) readStoppedMachine(ctx context.Context, maxBytes int64) ([]byte, error) {
	stream, remote, err := driver.CreateSocketPair(unix.SOCK_STREAM, 0)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { stream.Close() })()
	started := make(chan error, 1)
	go func() {
		err := m.startMigration(ctx, remote, "migrate", command{Name: "stop"})
		if started <- err; err != nil {
			stream.Close() // QEMU may keep its end.
		}
	}()
	machine := bytes.NewBuffer(make([]byte, 0, 512<<10))
	_, readErr := machine.ReadFrom(io.LimitReader(stream, maxBytes))
	stream.Close()
	if err := <-started; err != nil {
		return nil, err
	} else if readErr != nil {
		return nil, fmt.Errorf("read QEMU's migration stream: %w", errors.Join(context.Cause(ctx), readErr))
	}
	return machine.Bytes(), nil
}

func (s machineState) isMigrationOver() bool {
	// Nothing recovers a paused post-copy.
	return slices.Contains([]string{"completed", "failed", "postcopy-paused", "cancelled"}, s.migrationStatus)
}

// waitForMigration returns nil if the migration ends with success.
func (m *monitor) waitForMigration(ctx context.Context) error {
	state, err := m.waitForState(ctx, machineState.isMigrationOver)
	if err != nil || state.migrationStatus == "completed" {
		return err
	}
	var info struct {
		Description string `json:"error-desc"`
	}
	err = m.executeCommands(ctx, command{Name: "query-migrate", result: &info})
	return errors.Join(fmt.Errorf("QEMU's migration has status %s: %s", state.migrationStatus, info.Description), err)
}

func newCapabilitiesCommand(names ...string) command {
	var capabilities []arguments
	for _, name := range names {
		capabilities = append(capabilities, arguments{"capability": name, "state": true})
	}
	return command{Name: "migrate-set-capabilities", Arguments: arguments{"capabilities": capabilities}}
}
