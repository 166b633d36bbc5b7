package load

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"

	"evac/internal/testing/drill/history"
)

// maxPayloadBytes limits a request's payload. Payloads are slices of twice that many random bytes.
const maxPayloadBytes = 1 << 20

type sessionKey struct {
	vm    string
	index int
}

// workerOutput holds either a record or a reply.
type workerOutput struct {
	record history.Record
	reply  commandReply
}

// worker is the state of a worker process. Only RunWorker's goroutine uses sessions and capture.
type worker struct {
	output       *queue[workerOutput]
	payloadBytes []byte
	sessions     map[sessionKey]*session
	capture      *packetCapture
	goroutines   sync.WaitGroup
}

// RunWorker executes the commands of a Generator until input ends or ctx is done.
func RunWorker(ctx context.Context, input io.Reader, output io.Writer) error {
	ctx, cancel := context.WithCancelCause(ctx)
	w := &worker{output: newQueue[workerOutput](), payloadBytes: make([]byte, 2*maxPayloadBytes), sessions: map[sessionKey]*session{}}
	_, _ = rand.NewChaCha8([32]byte{}).Read(w.payloadBytes) // ChaCha8.Read never fails.
	w.goroutines.Go(func() { cancel(w.writeOutput(ctx, output)) })
	w.goroutines.Go(func() { w.recordLateTimers(ctx) })
	commands := make(chan command)
	// A read cannot be interrupted, so RunWorker does not wait for this goroutine.
	go func() { cancel(readCommands(ctx, input, commands)) }()
	for {
		select {
		case next := <-commands:
			w.executeCommand(ctx, next)
		case <-ctx.Done():
			w.goroutines.Wait()
			if err := context.Cause(ctx); !errors.Is(err, io.EOF) {
				return fmt.Errorf("load worker: %w", err)
			}
			return nil
		}
	}
}

func readCommands(ctx context.Context, input io.Reader, commands chan<- command) error {
	decoder := json.NewDecoder(input)
	for {
		var next command
		if err := decoder.Decode(&next); err != nil {
			return fmt.Errorf("read command: %w", err)
		}
		if next.Version != protocolVersion {
			return fmt.Errorf("command has protocol version %d, expected %d", next.Version, protocolVersion)
		}
		select {
		case commands <- next:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (w *worker) writeOutput(ctx context.Context, output io.Writer) error {
	buffer := bufio.NewWriterSize(output, 1<<16)
	for {
		items, open := w.output.popAll(ctx.Done())
		if !open {
			return ctx.Err()
		}
		for _, item := range items {
			prefix, line, err := item.encodeLine()
			if err != nil {
				return fmt.Errorf("encode output: %w", err)
			}
			_, _ = fmt.Fprintf(buffer, "%c%s\n", prefix, line) // Flush returns the error.
		}
		if err := buffer.Flush(); err != nil {
			return fmt.Errorf("write output: %w", err)
		}
	}
}

func (o workerOutput) encodeLine() (prefix byte, line []byte, err error) {
	if o.record != nil {
		line, err = history.EncodeLine(o.record)
		return recordPrefix, line, err
	}
	line, err = json.Marshal(o.reply)
	return replyPrefix, line, err
}

func (w *worker) appendRecord(record history.Record) { w.output.push(workerOutput{record: record}) }

// executeCommand applies a command at once and replies when its effect is complete.
func (w *worker) executeCommand(ctx context.Context, next command) {
	var wait func() error
	switch next.Operation {
	case operationUpdate:
		wait = w.updateSession(ctx, next.Session)
	case operationAwaitProbe:
		wait = func() error { return errProbeStopped }
		if s := w.sessions[sessionKey{next.Session.VM.Name, next.Session.Index}]; s != nil {
			wait = func() error { return s.waitForProbeReply(s.loadContext) }
		}
	case operationCapture:
		var err error
		if w.capture, err = openCapture(next.IgnoredInterface); err == nil {
			capture := w.capture
			w.goroutines.Go(func() { capture.readPackets(ctx) })
		}
		wait = func() error { return err }
	case operationFinish:
		wait = w.startFinish()
	default:
		wait = func() error { return fmt.Errorf("unknown operation %q", next.Operation) }
	}
	w.goroutines.Go(func() {
		reply := commandReply{ID: next.ID}
		if err := wait(); err != nil {
			reply.Error = err.Error()
		}
		w.output.push(workerOutput{reply: reply})
	})
}

func (w *worker) updateSession(ctx context.Context, spec sessionSpec) (wait func() error) {
	if err := spec.VM.Load.validate(); err != nil {
		return func() error { return err }
	}
	key := sessionKey{spec.VM.Name, spec.Index}
	s := w.sessions[key]
	if s == nil {
		if spec.Role == roleProbe && !spec.Probing {
			return func() error { return nil }
		}
		s = startSession(ctx, w, spec)
		w.sessions[key] = s
	}
	s.updateSpec(spec)
	return s.waitUntilReady
}

func (w *worker) startFinish() (wait func() error) {
	var finishing sync.WaitGroup
	for _, s := range w.sessions {
		finishing.Go(s.finishSession)
	}
	capture := w.capture
	w.capture = nil
	clear(w.sessions)
	return func() error {
		finishing.Wait()
		if capture == nil {
			return nil
		}
		record, err := capture.finishCapture()
		w.appendRecord(record)
		return err
	}
}
