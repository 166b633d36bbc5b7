// Package streammigration carries the migration stream of a driver.StreamMigrator between two
// hosts. Its Sender and Receiver stand in for those of package migration, so the planner and the
// handoff are the same. The stream is encrypted, paced and ranked like any other migration.
//
// The Sender decides when the pre-copy ends. It sends the handoff only after the monitor has
// switched over, so a target cannot commit while the source's monitor could still restart the guest.
//
// It is used only for VMs that ask for it, because it has no standby pages, sends pages in address
// order, and does not survive the end of either agent, which in a post-copy loses the guest's memory.
// See journal/guests/qemu-migration.md.
package streammigration

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/memory/migration"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

const (
	// A stream starts with its migration.Key as two big-endian uint64.
	streamName    = "streammigration.v1"
	headerTimeout = 10 * time.Second
)

type handoffRequest struct {
	Key     migration.Key
	Handoff migration.Handoff
}

var handoffMethod = transport.Method[handoffRequest, struct{}]{Name: "streammigration.handoff", Class: linksched.ClassControl}

// Engine is safe for concurrent use.
type Engine struct {
	transport *transport.Transport
	paths     *migration.Engine

	mu        sync.Mutex
	receivers map[migration.Key]*Receiver
}

// NewEngine registers the engine's handlers with t. paths provides the relays.
func NewEngine(t *transport.Transport, paths *migration.Engine) *Engine {
	e := &Engine{transport: t, paths: paths, receivers: map[migration.Key]*Receiver{}}
	t.HandleStream(streamName, e.handleStream)
	t.HandleStream(migration.MonitorResumeStreamName, e.handleResume)
	handoffMethod.Handle(t, e.handleHandoff)
	return e
}

func (e *Engine) getReceiver(key migration.Key) (*Receiver, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if receiver, ok := e.receivers[key]; ok {
		return receiver, nil
	}
	return nil, fmt.Errorf("no stream is expected for VM %s and epoch %d", key.VM, key.Epoch)
}

func (e *Engine) handleStream(_ ids.HostID, stream *transport.Stream) {
	defer stream.Close()
	var key migration.Key
	if !readHeader(stream, &key) {
		return
	}
	if receiver, err := e.getReceiver(key); err == nil {
		stream.SetReceivedVM(key.VM)
		receiver.relayStream(stream)
	}
}

func readHeader(stream *transport.Stream, header any) bool {
	return stream.SetReadDeadline(time.Now().Add(headerTimeout)) == nil && binary.Read(stream, binary.BigEndian, header) == nil && stream.SetReadDeadline(time.Time{}) == nil
}

func (e *Engine) handleHandoff(_ context.Context, _ ids.HostID, request handoffRequest) (struct{}, error) {
	receiver, err := e.getReceiver(request.Key)
	if err == nil {
		receiver.acceptHandoff(request.Handoff)
	}
	return struct{}{}, err
}

// progressMeter is the Progress of one end. As an io.Writer it counts the stream's bytes.
type progressMeter struct {
	mu       sync.Mutex
	progress migration.Progress
}

func (m *progressMeter) updateProgress(update func(*migration.Progress)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	update(&m.progress)
}

func (m *progressMeter) Write(data []byte) (int, error) {
	m.updateProgress(func(progress *migration.Progress) {
		progress.SentBytes, progress.LastProgress = progress.SentBytes+int64(len(data)), time.Now()
	})
	return len(data), nil
}

// GetProgress returns the current state.
func (m *progressMeter) GetProgress() migration.Progress {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.progress
}
