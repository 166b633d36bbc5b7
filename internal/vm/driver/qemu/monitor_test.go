package qemu

import (
	"bytes"
	"context"
	"errors"
	"net"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"evac/internal/vm/driver"
)

// serveMigration answers stop, getfd and migrate, but only after it has written state to the passed stream.
func serveMigration(connection *net.UnixConn, state []byte) error {
	var commands []byte
	var descriptors []int
	for !bytes.Contains(commands, []byte("fd:m")) {
		data, control := make([]byte, 1024), make([]byte, unix.CmsgSpace(4))
		length, controlLength, _, _, err := connection.ReadMsgUnix(data, control)
		if err != nil {
			return err
		}
		commands = append(commands, data[:length]...)
		if messages, _ := unix.ParseSocketControlMessage(control[:controlLength]); len(messages) > 0 {
			if descriptors, err = unix.ParseUnixRights(&messages[0]); err != nil {
				return err
			}
		}
	}
	stream := os.NewFile(uintptr(descriptors[0]), "stream")
	_, streamErr := stream.Write(state)
	_, replyErr := connection.Write(bytes.Repeat([]byte(`{"return":{}}`+"\n"), 3))
	return errors.Join(streamErr, stream.Close(), replyErr)
}

func TestDeviceStateIsReadBeforeTheReplyToMigrate(t *testing.T) {
	connection, remoteFile, err := driver.CreateSocketPair(unix.SOCK_STREAM, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	remote, err := driver.OpenConnection(remoteFile)
	if err != nil {
		t.Fatal(err)
	}
	defer remote.Close()
	m, state, served := newMonitor(connection), bytes.Repeat([]byte{7}, maxMachineStateBytes/2), make(chan error, 1)
	go func() { _ = m.readMessages() }()
	go func() { served <- serveMigration(remote, state) }()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	machine, err := m.readStoppedMachine(ctx, maxMachineStateBytes)
	if err = errors.Join(err, <-served); err != nil || !bytes.Equal(machine, state) {
		t.Errorf("read %d bytes with error %v, expected %d bytes", len(machine), err, len(state))
	}
}
