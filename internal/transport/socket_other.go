//go:build !linux

package transport

import "net"

// Other systems only run the client commands and the tests. They rely on TCP keepalive.

func tuneSocket(*net.TCPConn)                              {}
func getAckState(*net.TCPConn) ackState                    { return ackState{} }
func newSystemPacketConn(conn *net.UDPConn) net.PacketConn { return conn }
