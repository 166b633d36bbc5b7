package migration

import (
	"cmp"
	"context"
	"io"
	"time"

	"evac/internal/base/ids"
	"evac/internal/format/wire"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

const (
	// A relay stream starts with a messageRelay, and then carries a stream to the target unchanged.
	relayStreamName = "migration.relay.v1"
	// A probe stream has probeBytes in each direction.
	probeStreamName = "migration.probe.v1"
	// MonitorResumeStreamName continues the stream of a guest's monitor; see package streammigration.
	MonitorResumeStreamName = "streammigration.resume.v1"
	// probeBytes fills a jumbo frame.
	probeBytes = 9 << 10
	// probeTimeout only frees a probe's resources. Callers judge the time that it takes.
	probeTimeout = 15 * time.Second
)

// Path leads to a target, through a relay host unless Relay is zero.
type Path struct {
	Target, Relay ids.HostID
}

type relayRequest struct {
	Target          ids.HostID      `cbor:"1,keyasint"`
	Class           linksched.Class `cbor:"2,keyasint,omitempty"`
	IsProbe         bool            `cbor:"3,keyasint,omitempty"`
	IsMonitorResume bool            `cbor:"4,keyasint,omitempty"`
}

// OpenMonitorResumeStream opens the stream that replaces a broken one of a streamed migration.
func (e *Engine) OpenMonitorResumeStream(ctx context.Context, path Path) (*transport.Stream, error) {
	return e.openRequestedStream(ctx, path.Relay, relayRequest{Target: path.Target, Class: linksched.ClassMigration, IsMonitorResume: true})
}

// openStream opens a stream of a session or a probe. Its bytes are counted under ClassMigration.
func (e *Engine) openStream(ctx context.Context, path Path, class linksched.Class, isProbe bool) (*transport.Stream, error) {
	return e.openRequestedStream(ctx, path.Relay, relayRequest{Target: path.Target, Class: class, IsProbe: isProbe})
}

func (e *Engine) openRequestedStream(ctx context.Context, relay ids.HostID, request relayRequest) (*transport.Stream, error) {
	name := streamName
	switch {
	case relay != 0:
		name = relayStreamName
	case request.IsProbe:
		name = probeStreamName
	case request.IsMonitorResume:
		name = MonitorResumeStreamName
	}
	stream, err := e.transport.OpenStream(ctx, cmp.Or(relay, request.Target), name, request.Class)
	if err != nil {
		return nil, err
	}
	stream.SetAccountingClass(linksched.ClassMigration)
	if relay != 0 {
		if err := writeMessage(stream, messageRelay, wire.Encode(request)); err != nil {
			_ = stream.Close()
			return nil, err
		}
	}
	return stream, nil
}

// handleRelay reports no errors: a failure of either stream closes the other, and the source reconnects.
func (e *Engine) handleRelay(_ ids.HostID, source *transport.Stream) {
	defer source.Close()
	source.SetAccountingClass(linksched.ClassMigration)
	ctx, cancel := context.WithTimeout(context.Background(), handshakeTimeout)
	defer cancel()
	stopClose := context.AfterFunc(ctx, func() { _ = source.Close() })
	request, err := readValue[relayRequest](&messageReader{reader: source}, messageRelay, maxHelloBytes)
	if err != nil {
		return
	}
	target, err := e.openRequestedStream(ctx, 0, request)
	if err != nil {
		return
	}
	defer target.Close()
	stopClose()
	go func() {
		defer target.Close()
		_, _ = io.Copy(target, source)
	}()
	_, _ = io.Copy(source, target)
}

// ProbePath returns nil if path carries full-size packets in both directions. The probe is not paced,
// and has a connection of its own, so it neither waits for bulk data nor blocks calls if it is dropped.
func (e *Engine) ProbePath(ctx context.Context, path Path) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	stream, err := e.openStream(ctx, path, linksched.ClassControl, true)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = stream.Close() })
	if _, err := stream.Write(make([]byte, probeBytes)); err != nil {
		return err
	}
	_, err = io.CopyN(io.Discard, stream, probeBytes)
	return err
}

func handleProbe(_ ids.HostID, stream *transport.Stream) {
	defer stream.Close()
	stream.SetAccountingClass(linksched.ClassMigration)
	if stream.SetDeadline(time.Now().Add(probeTimeout)) == nil {
		_, _ = io.CopyN(stream, stream, probeBytes) // The caller notices a failure.
	}
}

// SetRelay makes the Sender reconnect through relay, or directly if it is zero, unless it uses that path.
func (s *Sender) SetRelay(relay ids.HostID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.path.Relay != relay {
		s.path.Relay = relay
		s.cancelSession()
	}
}

// GetPath returns the path of the Sender's current or next session.
func (s *Sender) GetPath() Path {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.path
}
