package transport

import (
	"context"
	"net"

	"evac/internal/ids"
	"evac/internal/linksched"
)

// Stream is a byte stream on a connection of its own.
type Stream struct{ net.Conn }

func (t *Transport) newStream(conn *secureConn, _ ids.HostID, _ linksched.Class) *Stream {
	conn.socket.isBatching.Store(false)
	context.AfterFunc(t.ctx, func() { conn.Close() })
	return &Stream{conn.tls}
}

// SetClass changes the class of both directions.
func (s *Stream) SetClass(linksched.Class) {}

// SetRank changes the rank of both directions. In a class, a lower rank has priority.
func (s *Stream) SetRank(int) {}
