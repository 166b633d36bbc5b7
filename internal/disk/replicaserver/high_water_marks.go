package replicaserver

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"evac/internal/base/durable"
	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/replicastore"
	"evac/internal/format/wire"
)

// The file of high-water marks repeats the applied stamp of each local copy outside their directory, which exposes a restored
// snapshot of that directory. No write waits for it. See journal/disks/volume-snapshots.md. It is
//
//	format version (4) | XXH3 of the rest (8) | CBOR of markTable
const (
	markFormatVersion = 2
	markHeaderSize    = 12
	// markInterval is the time between two updates of the file.
	markInterval = time.Second
)

// markTable has Witness.Progress only for a replica of an earlier release. A converted copy may lack those stamps.
type markTable map[ids.VMID]replicastore.Witness

// highWaterMarks is safe for concurrent use.
type highWaterMarks struct {
	config Config
	engine *replicastore.Engine

	// mu guards the next fields. A mark outlasts its copy unless this host has deleted that, because its volume may be absent.
	mu    sync.Mutex
	table markTable
	// raisedDisk is the disk of the latest call of raiseMark, or zero if resetMark has outdated its status. Those calls do not overlap.
	raisedDisk ids.VMID
}

func encodeMarks(table markTable) []byte {
	body := wire.Encode(table)
	return append(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(nil, markFormatVersion), xxh3.Hash(body)), body...)
}

func decodeMarks(data []byte) (markTable, error) {
	switch {
	case len(data) < markHeaderSize, binary.LittleEndian.Uint64(data[4:]) != xxh3.Hash(data[markHeaderSize:]):
		return nil, fmt.Errorf("the %d bytes do not match their checksum", len(data))
	case binary.LittleEndian.Uint32(data) != markFormatVersion:
		return nil, fmt.Errorf("%w: version is %d, expected %d", wire.ErrUnknownFormat, binary.LittleEndian.Uint32(data), markFormatVersion)
	}
	return wire.Decode[markTable](data[markHeaderSize:])
}

// loadHighWaterMarks continues without an unreadable file, because a takeover still compares the replicas with each other.
func loadHighWaterMarks(config Config, engine *replicastore.Engine) *highWaterMarks {
	m := &highWaterMarks{config: config, engine: engine, table: markTable{}}
	if config.HighWaterMarkPath == "" {
		return m
	}
	data, err := durable.ReadFile(config.FS, config.HighWaterMarkPath)
	if err == nil {
		var stored markTable
		stored, err = decodeMarks(data)
		maps.Copy(m.table, stored)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		config.Node.Logger.Warn("the recorded progress of the disk replicas is unreadable", "path", config.HighWaterMarkPath, "error", err)
	}
	for _, local := range engine.ListCopies() {
		m.exposeRollback(local)
	}
	return m
}

// exposeRollback takes a copy that has just been loaded or created.
func (m *highWaterMarks) exposeRollback(local *replicastore.Copy) {
	m.mu.Lock()
	mark := m.table[local.GetDisk()]
	m.mu.Unlock()
	if applied := local.GetCoverage(diskrecord.Stamp{}).Applied; applied.IsBefore(mark.Acknowledged) && mark.Progress.IsZero() {
		m.config.Node.Logger.Error("a disk replica is older than what this host has stored", "disk", local.GetDisk(), "applied", applied, "expected", mark.Acknowledged)
		local.ExposeRollback()
	}
}

func (m *highWaterMarks) getMark(disk ids.VMID) diskrecord.Stamp {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.table[disk].Acknowledged
}

// resetMark follows the deletion of the copy of disk, or its change of branch.
func (m *highWaterMarks) resetMark(disk ids.VMID) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if delete(m.table, disk); m.raisedDisk == disk {
		m.raisedDisk = 0
	}
}

// raiseMarks returns a copy of the updated table.
func (m *highWaterMarks) raiseMarks() markTable {
	for _, local := range m.engine.ListCopies() {
		m.raiseMark(local.GetDisk(), local.GetStatus)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return maps.Clone(m.table)
}

// raiseMark does not hold mu during getStatus, which waits for the copy's I/O.
func (m *highWaterMarks) raiseMark(disk ids.VMID, getStatus func() (replicastore.CopyStatus, error)) {
	m.mu.Lock()
	m.raisedDisk = disk
	m.mu.Unlock()
	status, err := getStatus()
	m.mu.Lock()
	defer m.mu.Unlock()
	// The last records of a read-only copy may not be durable.
	isValid, mark := err == nil && !status.IsReadOnly && m.raisedDisk == disk, m.table[disk]
	if applied := status.Coverage.Applied; isValid && (mark.Acknowledged.IsBefore(applied) || !mark.Progress.IsZero()) {
		m.table[disk] = replicastore.Witness{Acknowledged: applied}
	}
}

// saveMarks takes the content of the file, and runs until it has saved the state after the end of ctx.
func (m *highWaterMarks) saveMarks(ctx context.Context, saved markTable) {
	for isRunning := m.config.HighWaterMarkPath != ""; isRunning; {
		isRunning = workqueue.SleepWhileActive(ctx, workqueue.AlignDelay(markInterval))
		table := m.raiseMarks()
		if maps.Equal(table, saved) {
			continue
		}
		if err := durable.ReplaceFile(m.config.FS, m.config.HighWaterMarkPath, encodeMarks(table)); err != nil {
			m.config.Node.Logger.Warn("the progress of the disk replicas was not recorded", "path", m.config.HighWaterMarkPath, "error", err)
		} else {
			saved = table
		}
	}
}

// GetInitialHighWaterMarks returns the marks as of the start of the server. The caller must not modify them.
func (s *Server) GetInitialHighWaterMarks() map[ids.VMID]replicastore.Witness { return s.initialMarks }
