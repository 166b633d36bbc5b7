package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"sync"
	"time"
)

const historyVersion = 1

const (
	kindHeader    = "header"    // Number is historyVersion.
	kindMark      = "mark"      // Name is a key of faultKinds.
	kindVM        = "vm"        // The VM was created and is under load from now on.
	kindInfo      = "info"      // VM.INFO on a new connection. Received is the guest's name.
	kindProbe     = "probe"     // VM.SEQ, frequent. Number is the guest's request count.
	kindSequence  = "sequence"  // VM.SEQ, pipelined.
	kindIncrement = "increment" // INCR. Number is the result.
	kindVerify    = "verify"    // VM.VERIFY.
	kindWrite     = "write"     // DISK.WRITE. Number is the block.
	kindRead      = "read"      // DISK.READ. Number is the block.
	kindHash      = "hash"      // DISK.HASH of the range that is written only once.
	kindReadBack  = "read_back" // The final read of all blocks of one writer.
	kindBreak     = "break"     // An established connection failed.
	kindEvent     = "event"     // Name is the type and Received the cause.
	kindUsage     = "usage"     // Number of Limit bytes of the resource Name are in use on Host.
	kindRefusal   = "refusal"   // A create past the capacity of the resource Name failed.
	kindCall      = "call"      // Sent is the documented result and Received the actual one.

	kindSnapshot     = "snapshot"      // CreateSnapshot.
	kindSnapshotRead = "snapshot_read" // A block or range of an exported snapshot.
)

// nameRange is the Name of a write or read of blocksPerRange blocks, by DISK.FILL or DISK.HASH.
const nameRange = "range"

// record is one observation. Start and End are Unix microseconds around the request. Sent and
// Received hold digests of payloads. An operation with an Error may or may not have taken effect.
type record struct {
	Kind       string   `json:"kind"`
	Client     int      `json:"client,omitempty"`
	Start      int64    `json:"start"`
	End        int64    `json:"end"`
	VM         string   `json:"vm,omitempty"`
	Connection int64    `json:"connection,omitempty"`
	BootID     string   `json:"boot,omitempty"`
	Epoch      int64    `json:"epoch,omitempty"`
	Host       string   `json:"host,omitempty"`
	Hosts      []string `json:"hosts,omitempty"`
	Name       string   `json:"name,omitempty"`
	Snapshot   string   `json:"snapshot,omitempty"`
	Number     int64    `json:"number,omitempty"`
	Limit      int64    `json:"limit,omitempty"`
	Sent       string   `json:"sent,omitempty"`
	Received   string   `json:"received,omitempty"`
	Error      string   `json:"error,omitempty"`
}

type historyWriter struct {
	mutex       sync.Mutex
	clientIndex int
	file        *os.File
	buffer      *bufio.Writer
	err         error
}

func openHistory(path string, clientIndex int) (*historyWriter, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	history := &historyWriter{clientIndex: clientIndex, file: file, buffer: bufio.NewWriterSize(file, 1<<16)}
	history.appendRecord(record{Kind: kindHeader, Number: historyVersion})
	return history, nil
}

// appendRecord sets End, and Start if it is zero, to the current time.
func (h *historyWriter) appendRecord(entry record) {
	entry.Client, entry.End = h.clientIndex, time.Now().UnixMicro()
	entry.Start = cmp.Or(entry.Start, entry.End)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.err = cmp.Or(h.err, json.NewEncoder(h.buffer).Encode(entry))
}

func (h *historyWriter) closeFile() error {
	return errors.Join(h.err, h.buffer.Flush(), h.file.Close())
}

// readHistories merges the files by End.
func readHistories(paths []string) ([]record, error) {
	var records []record
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		records, err = decodeRecords(records, file)
		if err = errors.Join(err, file.Close()); err != nil {
			return nil, fmt.Errorf("history %s: %w", path, err)
		}
	}
	slices.SortStableFunc(records, func(a, b record) int { return cmp.Compare(a.End, b.End) })
	return records, nil
}

func decodeRecords(records []record, reader io.Reader) ([]record, error) {
	for decoder := json.NewDecoder(reader); ; {
		var entry record
		if err := decoder.Decode(&entry); errors.Is(err, io.EOF) {
			return records, nil
		} else if err != nil {
			return nil, err
		}
		if entry.Kind == kindHeader && entry.Number != historyVersion {
			return nil, fmt.Errorf("version is %d, expected %d", entry.Number, historyVersion)
		}
		records = append(records, entry)
	}
}

func computeDigest(payload string) string {
	if payload == "" {
		return ""
	}
	return fmt.Sprintf("%d:%08x", len(payload), crc32.ChecksumIEEE([]byte(payload)))
}

func formatError(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}

func formatTime(microseconds int64) string {
	return time.UnixMicro(microseconds).UTC().Format("15:04:05.000")
}
