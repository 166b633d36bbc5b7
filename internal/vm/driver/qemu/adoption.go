package qemu

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"slices"
	"syscall"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/format/wire"
	"evac/internal/vm/driver"
	"evac/internal/vm/driver/child"
)

const (
	handleVersion = 1

	diskListenerName = "disk-listener"
	linkRemoteName   = "link-remote"
	userfaultfdName  = "userfaultfd"
	// The handle of a guest that format version 2 has started lacks these files.
	lastLineName     = "console-last-line"
	slotSenderName   = "stream-slot-sender"
	slotReceiverName = "stream-slot-receiver"
)

// socketNames names the agent's ends of the sockets in a handle, by the descriptor numbers of QEMU's ends.
var socketNames = map[int]string{monitorDescriptor: "monitor", networkDescriptor: "link", consoleDescriptor: "console"}

// handleState is encoded with package wire.
type handleState struct {
	Version       int    `cbor:"1,keyasint"`
	PID           int    `cbor:"2,keyasint"`
	MemoryAddress uint64 `cbor:"3,keyasint"`
	IsStreamed    bool   `cbor:"4,keyasint,omitempty"`
}

// GetHandle omits the NBD connection, whose requests QEMU repeats on its next one.
func (i *instance) GetHandle() ([]byte, map[string]syscall.Conn) {
	state := handleState{Version: handleVersion, PID: i.mapping.PID, MemoryAddress: uint64(i.mapping.Address), IsStreamed: i.isStreamed}
	return wire.Encode(state), i.process.AddFiles(map[string]syscall.Conn{
		diskListenerName: i.diskListener, linkRemoteName: i.linkRemote, userfaultfdName: i.mapping.Userfaultfd, lastLineName: i.lastLine,
		slotSenderName: i.slot.sender, slotReceiverName: i.slot.receiver,
		socketNames[monitorDescriptor]: i.monitor.connection, socketNames[networkDescriptor]: i.link.socket, socketNames[consoleDescriptor]: i.connection,
	})
}

func (*qemuDriver) AdoptInstance(config driver.Config, encoded []byte, files driver.Files) (driver.Instance, error) {
	state, err := wire.Decode[handleState](encoded)
	if err == nil && state.Version != handleVersion {
		err = fmt.Errorf("the guest's handle has version %d, expected %d", state.Version, handleVersion)
	}
	if err := errors.Join(err, files.RequireFiles(diskListenerName, linkRemoteName, userfaultfdName)); err != nil {
		return nil, err
	}
	i := newInstance(config, state.IsStreamed)
	if err = i.adoptDevices(files); err == nil {
		i.process, err = child.Adopt(state.PID, files)
	}
	if err != nil {
		i.closeResources()
		return nil, err
	}
	i.state, i.mapping.Address, i.mapping.Userfaultfd = stateAdopted, uintptr(state.MemoryAddress), files.TakeFile(userfaultfdName)
	i.monitor.skipEarlierReplies()
	i.startWorkers()
	return i.selectInterfaces(), nil
}

func (i *instance) adoptDevices(files driver.Files) error {
	listener, err := net.FileListener(files[diskListenerName])
	if err != nil {
		return err
	}
	i.diskListener, i.linkRemote = listener.(*net.UnixListener), files.TakeFile(linkRemoteName)
	i.resources = append(i.resources, i.diskListener, i.linkRemote)
	connections := map[int]*net.UnixConn{}
	for descriptor, name := range socketNames {
		if err := files.RequireFiles(name); err != nil {
			return err
		}
		if connections[descriptor], err = driver.OpenConnection(files.TakeFile(name)); err != nil {
			return err
		}
		i.resources = append(i.resources, connections[descriptor])
	}
	return i.openDevices(connections, files)
}

// skipEarlierReplies must precede readMessages. The stream may start within a line, and QEMU may still have commands
// of the earlier agent, which it executes first.
func (m *monitor) skipEarlierReplies() {
	m.firstReplyID = rand.Text()
	data, _ := json.Marshal(command{Name: "query-status", ID: m.firstReplyID}) // Strings always encode.
	_, _ = m.connection.Write(data)                                            // readMessages reports the end of QEMU.
}

// recoverMachine ends the throttle and the migration in which the earlier agent may have left QEMU.
func (i *instance) recoverMachine() error {
	i.process.SendSignal(syscall.SIGCONT)
	i.connectDevices()
	if err := i.endEarlierMigration(); err != nil {
		return err
	}
	for {
		var migration, machine struct{ Status string }
		if err := i.monitor.executeCommands(i.ctx, command{Name: "query-migrate", result: &migration}, command{Name: "query-status", result: &machine}); err != nil {
			return err
		}
		if (migration.Status == "" || machineState{migrationStatus: migration.Status}.isMigrationOver()) && !slices.Contains([]string{"finish-migrate", "inmigrate"}, machine.Status) {
			// No event reports a machine that has kept running.
			i.monitor.dispatchMessage(message{Event: "RESUME"})
			return i.recoverWatchdogExpiry(i.ctx)
		}
		if err := workqueue.Sleep(i.ctx, time.Millisecond); err != nil {
			return err
		}
	}
}

// endEarlierMigration cancels the migration, unless that may have become a post-copy; see outgoingStream.Close.
func (i *instance) endEarlierMigration() error {
	stream, err := i.slot.getStream()
	if err != nil {
		return err
	} else if stream == nil {
		return i.monitor.executeCommands(i.ctx, command{Name: "migrate_cancel"})
	}
	defer stream.Close()
	defer i.slot.removeStream()
	drained := drainStream(stream)
	// Each step fails only if the migration is past it.
	_ = i.monitor.executeCommands(i.ctx, continueCommand)
	_, _ = stream.Write(returnSuccess)
	<-drained
	return nil
}
