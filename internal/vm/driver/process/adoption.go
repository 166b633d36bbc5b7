package process

import (
	"errors"
	"fmt"
	"syscall"

	"golang.org/x/sys/unix"

	"evac/internal/format/wire"
	"evac/internal/vm/driver"
	"evac/internal/vm/driver/child"
	"evac/internal/vm/guest/protocol"
)

const (
	adoptionSocketName = "adoption-socket"
	userfaultfdName    = "userfaultfd"
)

// handleState is encoded with package wire.
type handleState struct {
	// Version is the guest's protocol.Version.
	Version       int    `cbor:"1,keyasint"`
	PID           int    `cbor:"2,keyasint"`
	MemoryAddress uint64 `cbor:"3,keyasint"`
}

// GetHandle omits the socket of the frames, so that the guest sees it end with this process.
func (i *instance) GetHandle() ([]byte, map[string]syscall.Conn) {
	state := handleState{Version: protocol.Version, PID: i.mapping.PID, MemoryAddress: uint64(i.mapping.Address)}
	return wire.Encode(state), i.child.AddFiles(map[string]syscall.Conn{adoptionSocketName: i.adoptionSocket, userfaultfdName: i.mapping.Userfaultfd})
}

func (processDriver) AdoptInstance(config driver.Config, encoded []byte, files driver.Files) (_ driver.Instance, err error) {
	state, err := wire.Decode[handleState](encoded)
	if err == nil && state.Version != protocol.Version {
		err = fmt.Errorf("the guest has protocol version %d, expected %d", state.Version, protocol.Version)
	}
	options, optionErr := parseOptions(config.MemoryBytes, config.Options)
	if err := errors.Join(err, optionErr, files.RequireFiles(adoptionSocketName, userfaultfdName)); err != nil {
		return nil, err
	}
	i := &instance{config: config, options: options, mapping: driver.Mapping{PID: state.PID, Address: uintptr(state.MemoryAddress)}}
	if i.child, err = child.Adopt(state.PID, files); err != nil {
		return nil, err
	}
	i.mapping.Userfaultfd = files.TakeFile(userfaultfdName)
	if i.adoptionSocket, err = driver.OpenConnection(files.TakeFile(adoptionSocketName)); err == nil {
		i.socket, i.unsentSocket, err = driver.CreateSocketPair(unix.SOCK_STREAM, socketBufferBytes)
	}
	if err == nil {
		err = i.startWorkers()
	}
	if err != nil {
		i.closeResources()
		return nil, err
	}
	return i, nil
}

// connectGuestLocked gives an adopted guest its socket. bootPayload is empty for a migration target.
func (i *instance) connectGuestLocked(bootPayload []byte) error {
	socket := i.unsentSocket
	defer socket.Close()
	i.unsentSocket, i.state = nil, stateRunning
	_, _, err := i.adoptionSocket.WriteMsgUnix(protocol.AppendFrame(nil, protocol.KindBoot, bootPayload), unix.UnixRights(int(socket.Fd())), nil)
	if err != nil {
		return fmt.Errorf("connect guest %s: %w", i.config.Name, err)
	}
	i.sender.openInput()
	return nil
}
