package service

import (
	"bytes"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"evac/internal/vm/guest/arena"
	"evac/internal/vm/guest/protocol"
	"evac/internal/vm/guest/resp"
	"evac/internal/vm/guest/workload"
)

func createService(memoryBytes int) *Service {
	s := New(arena.NewLayout(make([]byte, memoryBytes)), Config{DiskBlockCount: 100})
	s.Boot(1, workload.Options{Random: 1})
	return s
}

func TestStoreMatchesMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s, model := createService(protocol.MinimumMemoryBytes).store, map[string][]byte{}
		s.buckets = s.buckets[:2] // Long chains.
		for step := range 100 {
			key := rapid.StringMatching("[ab]{0,3}").Draw(t, "key")
			if _, exists := model[key]; rapid.Bool().Draw(t, "delete") {
				if delete(model, key); s.deleteKey([]byte(key)) != exists {
					t.Fatalf("deleteKey(%q) returned %t", key, !exists)
				}
			} else if value := bytes.Repeat([]byte{byte(step)}, rapid.IntRange(0, 65536).Draw(t, "size")); s.setValue([]byte(key), value) {
				model[key] = value
			}
			for key, expected := range model {
				if value, ok := s.getValue([]byte(key)); !ok || !bytes.Equal(value, expected) || int(*s.keyCount) != len(model) {
					t.Fatalf("key %q has %d bytes (%t), expected %d", key, len(value), ok, len(expected))
				}
			}
		}
	})
}

// TestCommandsDoNotAllocate guards the guest's ability to run without garbage collection.
func TestCommandsDoNotAllocate(t *testing.T) {
	s := createService(4 << 20)
	for _, command := range []string{"PING", "SET a 1", "INCR a", "GET a", "DEL a", "VM.SEQ x", "VM.INFO", "CONFIG GET save", "DISK.HASH 0 0", "DISK.READ x", "unknown"} {
		arguments := bytes.Fields([]byte(command))
		if count := testing.AllocsPerRun(10, func() { s.runCommand(&request{id: 1, session: &s.sessions[1], arguments: arguments}) }); count != 0 {
			t.Errorf("%s allocates %g times", command, count)
		}
	}
}

// FuzzExecuteCommand checks that a reply fits the reserved memory and that an error is one line.
func FuzzExecuteCommand(f *testing.F) {
	for _, seed := range []string{"INCR a", "DISK.FILL 1 2 3", "DISK.WRITE 1 x", "VM.WORKLOAD dirty_rate 1MiB/s dirty_skew 16", "CONFIG GET x"} {
		f.Add([]byte(seed + "\n"))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		s := createService(protocol.MinimumMemoryBytes)
		arguments, size, err := resp.ParseCommand(nil, input, s.stack.GetMaximumMessageBytes())
		if err != nil || size > len(input) || len(arguments) == 0 {
			return
		}
		reply := string(s.executeCommand(&request{id: 1, session: &s.sessions[1], input: input, arguments: arguments}))
		s.workload.ReadWorkingSetPage(1)
		if len(reply) > size+replyOverheadBytes || strings.HasPrefix(reply, "-") && strings.IndexAny(reply, "\r\n") != len(reply)-2 {
			t.Fatalf("reply is %q", reply)
		}
	})
}
