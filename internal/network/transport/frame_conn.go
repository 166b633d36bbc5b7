package transport

import (
	"bufio"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/network/linksched"
	"evac/internal/network/record"
)

// newFrameConn returns the channel for the calls of one class. It takes the ownership of conn.
func (t *Transport) newFrameConn(conn *secureConn, peer ids.HostID, class linksched.Class) frameConn {
	if class.IsPaced() {
		stream := t.newStream(conn, peer, class)
		return &pacedConn{frameReader: frameReader{source: stream}, stream: stream, writer: bufio.NewWriterSize(stream, record.MaxMergedBytes)}
	}
	scheduler := t.config.Scheduler
	conn.socket.onRead = func(wireBytes int) { scheduler.RecordReceived(class, wireBytes) }
	return &countedConn{secureConn: conn, transport: t, peer: peer, class: class}
}

// countedConn reports its traffic to the scheduler and is never delayed by it.
type countedConn struct {
	*secureConn
	transport *Transport
	peer      ids.HostID
	class     linksched.Class
}

func (c *countedConn) writeFrames(frames ...frame) error {
	byteCount := 0
	for _, f := range frames {
		byteCount += f.getSize()
	}
	c.transport.config.Scheduler.RecordSent(c.class, c.peer, linksched.EstimateWireBytes(byteCount))
	if err := c.secureConn.writeFrames(frames...); err != nil {
		return err
	}
	if pause := c.transport.getWritePause(c.peer); pause > 0 && c.class == linksched.ClassControl {
		return workqueue.Sleep(c.transport.ctx, pause)
	}
	return nil
}

// pacedConn nests frames in a Stream, which paces both directions.
type pacedConn struct {
	frameReader
	stream *Stream
	writer *bufio.Writer
}

func (c *pacedConn) writeFrames(frames ...frame) error {
	for _, f := range frames {
		// Flush returns the first error of Write.
		_, _ = c.writer.Write(f.appendHeader(c.writer.AvailableBuffer()))
		_, _ = c.writer.Write(f.payload)
	}
	return c.writer.Flush()
}

func (c *pacedConn) Close() error { return c.stream.Close() }
