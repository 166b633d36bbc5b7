package qemu

import (
	"errors"
	"net"
	"os"

	"golang.org/x/sys/unix"

	"evac/internal/vm/driver"
)

// streamSlot keeps the agent's end of an outgoing stream open for the next agent. The files of a handle are
// fixed, so the stream is a descriptor in the queue of a socket pair that the handle has.
type streamSlot struct {
	sender   *net.UnixConn
	receiver *os.File
}

// openStreamSlot takes the slot of an earlier agent from files, or creates one.
func openStreamSlot(files driver.Files) (slot streamSlot, err error) {
	if files.RequireFiles(slotSenderName, slotReceiverName) != nil {
		slot.sender, slot.receiver, err = driver.CreateSocketPair(unix.SOCK_SEQPACKET, 0)
	} else if slot.sender, err = driver.OpenConnection(files.TakeFile(slotSenderName)); err == nil {
		slot.receiver = files.TakeFile(slotReceiverName)
	}
	return slot, err
}

func (s streamSlot) storeStream(stream *net.UnixConn) error {
	socket, err := stream.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := socket.Control(func(descriptor uintptr) {
		_, _, err = s.sender.WriteMsgUnix([]byte{0}, unix.UnixRights(int(descriptor)), nil)
	})
	return errors.Join(controlErr, err)
}

// getStream returns a duplicate of the stored stream, or nil if the slot is empty.
func (s streamSlot) getStream() (*net.UnixConn, error) {
	control := make([]byte, unix.CmsgSpace(4))
	controlSize, err := s.readMessage(control, unix.MSG_PEEK|unix.MSG_CMSG_CLOEXEC)
	if errors.Is(err, unix.EAGAIN) {
		return nil, nil //nolint:nilnil // An empty slot is no error.
	}
	descriptors := driver.ParseDescriptors(control[:controlSize])
	if len(descriptors) != 1 {
		return nil, errors.Join(errors.New("cannot receive the migration stream of the earlier agent"), err)
	}
	return driver.OpenConnection(os.NewFile(uintptr(descriptors[0]), "stream"))
}

// removeStream reads the message without its descriptor, which the kernel then closes.
func (s streamSlot) removeStream() {
	_, _ = s.readMessage(nil, 0) // It fails only if the slot is empty or closed.
}

func (s streamSlot) readMessage(control []byte, flags int) (controlSize int, err error) {
	socket, err := s.receiver.SyscallConn()
	if err != nil {
		return 0, err
	}
	controlErr := socket.Control(func(descriptor uintptr) {
		_, controlSize, _, _, err = unix.Recvmsg(int(descriptor), []byte{0}, control, flags|unix.MSG_DONTWAIT)
	})
	return controlSize, errors.Join(controlErr, err)
}
