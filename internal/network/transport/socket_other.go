//go:build !linux

package transport

import (
	"net"
	"time"
)

// Other systems only run the client commands and the tests. They rely on TCP keepalive.

func tuneSocket(*net.TCPConn)                                  {}
func limitRetransmissionTimeout(*net.TCPConn, time.Duration)   {}
func getAckState(*net.TCPConn) ackState                        { return ackState{} }
func newSystemPacketConn(conn *net.UDPConn) net.PacketConn     { return conn }
func readSocket(conn *net.TCPConn, buffer []byte) (int, error) { return conn.Read(buffer) }
func writeSocket(conn *net.TCPConn, data []byte) (int, error)  { return conn.Write(data) }

func newSocketWriter(conn *net.TCPConn) func([]byte) (int, error) { return conn.Write }
