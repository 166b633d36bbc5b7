package driver

import (
	"errors"
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// SetSendBuffer sizes the buffer of a socket to or from a guest. Without CAP_NET_ADMIN,
// net.core.wmem_max limits it.
func SetSendBuffer(descriptor, sizeBytes int) {
	if unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, sizeBytes) != nil {
		_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_SNDBUF, sizeBytes)
	}
}

// CreateSocketPair returns the agent's end and the guest's end. sendBufferBytes is zero for the default size.
func CreateSocketPair(socketType, sendBufferBytes int) (*net.UnixConn, *os.File, error) {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, socketType|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, os.NewSyscallError("socketpair", err)
	}
	if sendBufferBytes > 0 {
		SetSendBuffer(descriptors[0], sendBufferBytes)
		SetSendBuffer(descriptors[1], sendBufferBytes)
	}
	remote := os.NewFile(uintptr(descriptors[1]), "guest")
	connection, err := OpenConnection(os.NewFile(uintptr(descriptors[0]), "agent"))
	if err != nil {
		return nil, nil, errors.Join(err, remote.Close())
	}
	return connection, remote, nil
}

// OpenConnection closes the Unix socket file, and returns a connection on a duplicate of it.
func OpenConnection(file *os.File) (*net.UnixConn, error) {
	defer file.Close()
	connection, err := net.FileConn(file)
	if err != nil {
		return nil, err
	}
	return connection.(*net.UnixConn), nil
}

// GetPeerCredentials identifies the process at the other end of connection.
func GetPeerCredentials(connection *net.UnixConn) (peer *unix.Ucred, err error) {
	socket, err := connection.SyscallConn()
	if err != nil {
		return nil, err
	}
	controlErr := socket.Control(func(descriptor uintptr) {
		peer, err = unix.GetsockoptUcred(int(descriptor), unix.SOL_SOCKET, unix.SO_PEERCRED)
	})
	return peer, errors.Join(controlErr, err)
}

// ParseDescriptors returns the descriptors of control, or nil unless that is one SCM_RIGHTS message.
func ParseDescriptors(control []byte) (descriptors []int) {
	if messages, err := unix.ParseSocketControlMessage(control); err == nil && len(messages) == 1 {
		descriptors, _ = unix.ParseUnixRights(&messages[0])
	}
	return descriptors
}
