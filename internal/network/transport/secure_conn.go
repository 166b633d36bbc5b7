package transport

import (
	"crypto/tls"
	"net"

	"evac/internal/network/linksched"
	"evac/internal/network/record"
)

// frameConn is an ordered, reliable channel for frames. It allows one reader and one writer.
type frameConn interface {
	readFrame() (frame, error)
	writeFrames(frames ...frame) error
	Close() error
}

// secureConn exchanges frames in encrypted records, once switchToRecords has succeeded.
type secureConn struct {
	frameReader
	socket *meteredSocket
	writer *record.Writer
	header []byte
}

type meteredSocket struct {
	net.Conn
	// onRead, if set, receives the estimated wire size of each read.
	onRead func(wireBytes int)
}

func newSecureConn(socket net.Conn, config *tls.Config, role record.Role) (*secureConn, *record.Handshake) {
	c := &secureConn{socket: &meteredSocket{Conn: socket}}
	return c, record.NewHandshake(c.socket, config, role)
}

func (c *secureConn) switchToRecords(handshake *record.Handshake) (err error) {
	c.source, c.writer, err = handshake.SwitchToRecords()
	return err
}

// Close sends nothing, so it cannot block. Frames delimit the data.
func (c *secureConn) Close() error { return c.socket.Close() }

func (c *secureConn) writeFrames(frames ...frame) error {
	for _, f := range frames {
		c.header = f.appendHeader(c.header[:0])
		c.writer.AppendBytes(c.header)
		c.writer.AppendBytes(f.payload)
	}
	return c.writer.Flush()
}

func (s *meteredSocket) Read(buffer []byte) (int, error) {
	length, err := s.Conn.Read(buffer)
	if s.onRead != nil && length > 0 {
		s.onRead(linksched.EstimateWireBytes(length))
	}
	return length, err
}
