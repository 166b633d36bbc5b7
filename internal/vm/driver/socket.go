package driver

import "golang.org/x/sys/unix"

// SetSendBuffer sizes the buffer of a socket to or from a guest. Without CAP_NET_ADMIN,
// net.core.wmem_max limits it.
func SetSendBuffer(descriptor, sizeBytes int) {
	if unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, sizeBytes) != nil {
		_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_SNDBUF, sizeBytes)
	}
}
