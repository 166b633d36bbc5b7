package blockstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"evac/internal/base/durable"
	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/disk/replicastore"
	"evac/internal/format/wire"
)

// The witness file repeats the progress of the local replicas outside their directory, which exposes a
// restored snapshot of that directory. No write waits for it. See journal/disks/volume-snapshots.md. It is
//
//	format version (4) | XXH3 of the rest (8) | CBOR of witnessTable
const (
	witnessFormatVersion = 2
	witnessHeaderSize    = 12
	// witnessInterval is the shortest time between two writes of the file.
	witnessInterval = time.Second
)

type witnessTable map[ids.VMID]replicastore.Witness

// progressWitness is the state of the witness file.
type progressWitness struct {
	changed workqueue.Signal
	// table is replaced, never modified.
	table atomic.Pointer[witnessTable]

	// Only runWitness uses these fields.
	saved witnessTable
	// presentDisks had a replica at the last update. The replica of another entry may be on an absent volume.
	presentDisks map[ids.VMID]bool
}

func encodeWitnessTable(table witnessTable) []byte {
	body := wire.Encode(table)
	header := binary.LittleEndian.AppendUint32(nil, witnessFormatVersion)
	return append(binary.LittleEndian.AppendUint64(header, xxh3.Hash(body)), body...)
}

func decodeWitnessTable(data []byte) (witnessTable, error) {
	if len(data) < witnessHeaderSize || binary.LittleEndian.Uint64(data[4:]) != xxh3.Hash(data[witnessHeaderSize:]) {
		return nil, fmt.Errorf("the %d bytes do not match their checksum", len(data))
	}
	if version := binary.LittleEndian.Uint32(data); version != witnessFormatVersion {
		return nil, fmt.Errorf("%w: version is %d, expected %d", wire.ErrUnknownFormat, version, witnessFormatVersion)
	}
	return wire.Decode[witnessTable](data[witnessHeaderSize:])
}

// startWitness continues without an unreadable file, because the replicas are still compared with each other.
func (s *Store) startWitness() {
	w := &s.witness
	w.changed, w.presentDisks = workqueue.NewSignal(), map[ids.VMID]bool{}
	w.table.Store(&witnessTable{})
	if s.config.WitnessPath == "" {
		return
	}
	data, err := durable.ReadFile(s.config.FS, s.config.WitnessPath)
	if err == nil {
		w.saved, err = decodeWitnessTable(data)
	}
	if err == nil {
		w.table.Store(new(w.saved))
	} else if !errors.Is(err, fs.ErrNotExist) {
		s.config.Logger.Warn("the recorded progress of the disk replicas is unreadable", "path", s.config.WitnessPath, "error", err)
	}
	for _, replica := range s.engine.ListReplicas() {
		expected := w.getEntry(replica.GetDisk()).Progress
		if status, err := replica.GetStatus(); err == nil && status.Progress.IsBefore(expected) {
			s.config.Logger.Error("a disk replica is older than what this host has stored, and is not served",
				"disk", replica.GetDisk(), "progress", status.Progress, "expected", expected)
		}
	}
	s.goroutines.Go(s.runWitness)
}

func (w *progressWitness) getEntry(disk ids.VMID) replicastore.Witness {
	return (*w.table.Load())[disk]
}

// runWitness saves the first change after a quiet interval at once, and the last one at Close.
func (s *Store) runWitness() {
	for isOpen := true; isOpen; {
		isOpen = s.ctx.Err() == nil
		if table := s.updateWitnessTable(); !maps.Equal(table, s.witness.saved) {
			if err := durable.ReplaceFile(s.config.FS, s.config.WitnessPath, encodeWitnessTable(table)); err != nil {
				s.config.Logger.Warn("the progress of the disk replicas was not recorded", "path", s.config.WitnessPath, "error", err)
			} else {
				s.witness.saved = table
			}
			_ = workqueue.Sleep(s.ctx, witnessInterval) // One more pass follows Close.
		} else {
			s.witness.changed.Wait(s.ctx, workqueue.AlignDelay(witnessInterval))
		}
	}
}

// updateWitnessTable lowers an entry only for a verified replica, so the evidence outlasts restarts.
func (s *Store) updateWitnessTable() witnessTable {
	w, table := &s.witness, witnessTable{}
	maps.Copy(table, *w.table.Load())
	for disk := range w.presentDisks {
		if _, err := s.engine.GetReplica(disk); errors.Is(err, replicastore.ErrNotFound) {
			delete(table, disk)
			delete(w.presentDisks, disk)
		}
	}
	for _, replica := range s.engine.ListReplicas() {
		disk := replica.GetDisk()
		w.presentDisks[disk] = true
		// The last batches of a read-only replica may not be durable.
		if status, err := replica.GetStatus(); err == nil && !status.IsReadOnly && (status.Verified || table[disk].Progress.IsBefore(status.Progress)) {
			table[disk] = replicastore.Witness{Progress: status.Progress, Acknowledged: status.Acknowledged}
		}
	}
	w.table.Store(&table)
	return table
}
