package driver

import (
	"context"
	"io"
)

// StreamMigrator is implemented by an Instance whose monitor moves the guest's memory itself, in a
// bidirectional stream that the agent only carries. Its device state then holds just what the
// driver adds, and a target's Mapping may be attached only after the stream is complete.
type StreamMigrator interface {
	// OpenOutgoingStream starts the pre-copy of a running guest.
	OpenOutgoingStream(ctx context.Context) (OutgoingStream, error)
	// GetIncomingStream returns the stream of a migration target.
	GetIncomingStream() IncomingStream
}

// StreamProgress describes an OutgoingStream.
type StreamProgress struct {
	RemainingBytes int64
	// PassCount counts the passes over memory that have begun.
	PassCount int
}

// OutgoingStream is the source's end. Read returns io.EOF at the end of the migration.
type OutgoingStream interface {
	io.ReadWriter
	GetProgress(ctx context.Context) (StreamProgress, error)
	// WaitUntilConverged returns the stream's failure, or nil if the monitor has stopped the guest because little
	// remains, although it is asked to leave that to Pause. The caller must then call Pause or Close.
	WaitUntilConverged(ctx context.Context) error
	// SwitchOver follows Pause. After it has returned nil, the guest does not run before Resume.
	SwitchOver(ctx context.Context) (isPostcopy bool, err error)
	WaitUntilComplete(ctx context.Context) error
	// Close ends the migration at any point, so that the guest runs on or can be resumed.
	Close()
}

// IncomingStream is the target's end.
type IncomingStream interface {
	io.ReadWriteCloser
	// WaitUntilLoaded returns when Resume can run the guest.
	WaitUntilLoaded(ctx context.Context) error
	// WaitUntilComplete returns nil when the guest has all of its memory.
	WaitUntilComplete(ctx context.Context) error
}
