package main

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"runtime/debug"
	"sync"
	"time"

	"evac/test/qemu/keyvalue"
)

// fillPassCount lets the heap reach its steady size, which is twice the live data with the default GOGC.
const fillPassCount = 3

type session struct {
	value      *keyvalue.Value
	accessTime time.Time
}

// heapShard is a session store. Each request allocates a buffer, and each read updates its session.
type heapShard struct {
	index    uint32
	mu       sync.Mutex
	sessions map[[keyvalue.KeyBytes]byte]*session
}

func startHeapShard(index uint32) shard {
	h := &heapShard{index: index, sessions: map[[keyvalue.KeyBytes]byte]*session{}}
	go serveConnections(keyvalue.FirstShardPort+int(index), func(connection net.Conn) {
		stream := bufio.NewReadWriter(bufio.NewReaderSize(connection, 16<<10), bufio.NewWriterSize(connection, 16<<10))
		for h.serveRequest(stream) == nil && (stream.Reader.Buffered() > 0 || stream.Flush() == nil) {
		}
	})
	return h
}

func (h *heapShard) serveRequest(stream *bufio.ReadWriter) error {
	header := make([]byte, len(keyvalue.GetPrefix)+keyvalue.KeyBytes+len(keyvalue.LineEnd))
	if _, err := io.ReadFull(stream, header); err != nil {
		return err
	}
	name, reply := [keyvalue.KeyBytes]byte(header[len(keyvalue.GetPrefix):]), keyvalue.SetReply
	if string(header[:len(keyvalue.SetPrefix)]) == keyvalue.SetPrefix {
		body := make([]byte, len(keyvalue.ValuePrefix)+keyvalue.ValueBytes+len(keyvalue.LineEnd))
		if _, err := io.ReadFull(stream, body); err != nil {
			return err
		}
		h.setValue(name, (*keyvalue.Value)(body[len(keyvalue.ValuePrefix):]))
	} else if value := h.getValue(name); value != nil {
		reply = fmt.Sprintf("%s%s%s", keyvalue.ValuePrefix, value[:], keyvalue.LineEnd)
	} else {
		reply = "$-1\r\n"
	}
	_, err := stream.WriteString(reply)
	return err
}

func (h *heapShard) setValue(name [keyvalue.KeyBytes]byte, value *keyvalue.Value) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.sessions[name] = &session{value: value, accessTime: time.Now()}
}

func (h *heapShard) getValue(name [keyvalue.KeyBytes]byte) *keyvalue.Value {
	h.mu.Lock()
	defer h.mu.Unlock()
	found := h.sessions[name]
	if found == nil {
		return nil
	}
	found.accessTime = time.Now()
	return found.value
}

func (h *heapShard) fillKeys(keyCount uint32) error {
	// Like any server that is sized for its machine, this one keeps a collection from overshooting its goal.
	debug.SetMemoryLimit(int64(keyCount) * keyvalue.ShardCount * keyvalue.ValueBytes * 9 / 4)
	for count := range fillPassCount * keyCount {
		value := new(keyvalue.Value)
		keyvalue.Version{Shard: h.index, Key: count % keyCount}.GenerateValue(value)
		h.setValue(keyvalue.FormatKey(count%keyCount), value)
	}
	return nil
}

// verifyKeys writes to no session, so that it leaves the working set as it is.
func (h *heapShard) verifyKeys(keyCount uint32) (checksum uint64, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for key := range keyCount {
		found := h.sessions[keyvalue.FormatKey(key)]
		if found == nil {
			return 0, fmt.Errorf("shard %d lacks key %d", h.index, key)
		}
		version, err := keyvalue.VerifyValue(h.index, key, found.value)
		if err != nil {
			return 0, err
		}
		checksum += version.ComputeHash()
	}
	return checksum, nil
}
