package main

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

// namedHistory lets a test change one record of a valid history.
type namedHistory map[string]*record

// buildValidHistory has a migration from host a to host b at 2 s, a crash of b at 10 s during a
// write, and a restart on c at 18 s.
func buildValidHistory() namedHistory {
	history := namedHistory{}
	addRecord := func(name string, milliseconds int64, entry record) {
		entry.VM, entry.Start, entry.End = "vm", milliseconds*1000-500, milliseconds*1000
		if entry.Kind == kindInfo {
			entry.Received = "vm"
		}
		history[name] = &entry
	}
	addRecord("vm", 1, record{Kind: kindVM})
	addRecord("first hash", 2, record{Kind: kindHash, BootID: "old", Received: "hash"})
	addRecord("open", 100, record{Kind: kindInfo, Connection: 1, BootID: "old", Epoch: 1, Host: "a"})
	addRecord("revoke", 1000, record{Kind: kindMark, Name: "revoke", Hosts: []string{"a"}})
	addRecord("first increment", 1100, record{Kind: kindIncrement, BootID: "old", Number: 1})
	addRecord("first write", 1200, record{Kind: kindWrite, BootID: "old", Number: 7, Sent: "v1"})
	addRecord("source probe", 2000, record{Kind: kindProbe, Connection: 1, BootID: "old", Epoch: 1, Number: 1, Sent: "x", Received: "x"})
	addRecord("target probe", 2050, record{Kind: kindProbe, Connection: 1, BootID: "old", Epoch: 2, Number: 2, Sent: "y", Received: "y"})
	addRecord("target info", 3000, record{Kind: kindInfo, Connection: 2, BootID: "old", Epoch: 2, Host: "b"})
	addRecord("second increment", 3100, record{Kind: kindIncrement, BootID: "old", Number: 2})
	addRecord("verify", 3200, record{Kind: kindVerify, BootID: "old", Received: "OK"})
	addRecord("crash", 10000, record{Kind: kindMark, Name: "crash", Hosts: []string{"b"}})
	addRecord("second write", 10100, record{Kind: kindWrite, BootID: "old", Number: 7, Sent: "v2"})
	addRecord("restart info", 18000, record{Kind: kindInfo, Connection: 3, BootID: "new", Epoch: 3, Host: "c"})
	addRecord("unanswered write", 18100, record{Kind: kindWrite, BootID: "old", Number: 7, Sent: "v3", Error: "reset"})
	addRecord("break", 18200, record{Kind: kindBreak, Connection: 1, BootID: "old", Error: "reset"})
	addRecord("first read", 19000, record{Kind: kindRead, BootID: "new", Number: 7, Received: "v2"})
	addRecord("second read", 19100, record{Kind: kindRead, BootID: "new", Number: 7, Received: "v2"})
	addRecord("second hash", 19200, record{Kind: kindHash, BootID: "new", Received: "hash"})
	addRecord("late info", 28000, record{Kind: kindInfo, Connection: 4, BootID: "new", Epoch: 3, Host: "c"})
	addRecord("late write", 28100, record{Kind: kindWrite, BootID: "new", Number: 8, Sent: "v4"})
	addRecord("end", 30000, record{Kind: kindMark, Name: "none"})
	addRecord("first read back", 31000, record{Kind: kindReadBack})
	addRecord("second read back", 31001, record{Kind: kindReadBack})
	addRecord("event", 32000, record{Kind: kindEvent, Name: "restarted", BootID: "new", Received: "host_failure"})
	addRecord("usage", 33000, record{Kind: kindUsage, Name: "memory", Number: 8, Limit: 8})
	addRecord("refusal", 34000, record{Kind: kindRefusal, Name: "memory", Received: "resource_exhausted", Error: "no memory"})
	addRecord("call", 35000, record{Kind: kindCall, Sent: "ok", Received: "ok"})
	addRecord("snapshot", 19500, record{Kind: kindSnapshot, Snapshot: "s"})
	history["snapshot"].Start = 19_300_000
	addRecord("early concurrent write", 19350, record{Kind: kindWrite, BootID: "new", Number: 9, Sent: "v5"})
	addRecord("late concurrent write", 19400, record{Kind: kindWrite, BootID: "new", Number: 10, Sent: "v6"})
	addRecord("range write", 19200, record{Kind: kindWrite, BootID: "new", Name: nameRange, Number: 11, Sent: "v7"})
	for block, value := range map[int64]string{8: "", 9: "v5", 10: "", 11: "v7"} {
		addRecord(fmt.Sprint("snapshot block ", block), 36000, record{Kind: kindSnapshotRead, Snapshot: "s", Number: block, Received: value})
	}
	history["snapshot block 11"].Name = nameRange
	return history
}

func (h namedHistory) checkRecords() *checkResult {
	var records []record
	for _, entry := range h {
		records = append(records, *entry)
	}
	slices.SortFunc(records, func(a, b record) int { return cmp.Compare(a.End, b.End) })
	return checkHistory(records, 100*time.Millisecond)
}

func (h namedHistory) copyRecord(name string, milliseconds int64) *record {
	entry := *h[name]
	entry.Start, entry.End = milliseconds*1000-500, milliseconds*1000
	h["copy of "+name] = &entry
	return &entry
}

func TestValidHistoryExercisesEveryPromise(t *testing.T) {
	result := buildValidHistory().checkRecords()
	for _, promise := range promiseNames {
		if result.checkCounts[promise] == 0 || len(result.violations[promise]) > 0 {
			t.Errorf("promise %s is unchecked or violated:\n%s", promise, result.formatText())
		}
	}
}

func TestPlantedFaults(t *testing.T) {
	for _, test := range []struct {
		name string
		// expected is the only violated promise, or empty if the change is permitted.
		expected string
		plant    func(h namedHistory)
	}{
		{"lost write", promiseDurability, func(h namedHistory) { h["first read"].Received, h["second read"].Received = "v1", "v1" }},
		{"empty disk", promiseDurability, func(h namedHistory) { h["first read"].Received, h["second read"].Received = "", "" }},
		{"unanswered write is applied", "", func(h namedHistory) { h["first read"].Received, h["second read"].Received = "v3", "v3" }},
		{"stale write is applied late", promiseDurability, func(h namedHistory) { h["second read"].Received = "v3" }},
		{"static range changes", promiseDurability, func(h namedHistory) { h["second hash"].Received = "other" }},
		{"final read fails", promiseDurability, func(h namedHistory) { h["first read back"].Error = "timeout" }},
		{"final read of the ranges fails", promiseDurability, func(h namedHistory) {
			entry := h.copyRecord("first read back", 31002)
			entry.Name, entry.Error = nameRange, "timeout"
		}},
		{"final read is missing", promiseDurability, func(h namedHistory) { delete(h, "first read back") }},
		{"read error without a fault", promiseDurability, func(h namedHistory) { h.copyRecord("first read", 30500).Error = "ERR" }},
		{"old boot answers", promiseFencing, func(h namedHistory) { h.copyRecord("target info", 18050) }},
		{"old boot acknowledges a write", promiseFencing, func(h namedHistory) { h.copyRecord("second write", 18050) }},
		{"old boot answers another client", promiseFencing, func(h namedHistory) { h.copyRecord("target info", 18150).Client = 1 }},
		{"clock offset between clients", "", func(h namedHistory) { h.copyRecord("target info", 18050).Client = 1 }},
		{"delayed reply", "", func(h namedHistory) { h.copyRecord("target info", 18050).Start = 10_200_000 }},
		{"source answers after the cutover", promiseFencing, func(h namedHistory) { h.copyRecord("open", 2500) }},
		{"two boots share an epoch", promiseFencing, func(h namedHistory) { h["restart info"].Epoch = 2 }},
		{"another VM has the address", promiseFencing, func(h namedHistory) { h["late info"].Received = "other" }},
		{"duplicated request", promiseStream, func(h namedHistory) { h["target probe"].Number = 3 }},
		{"duplicated reply", promiseStream, func(h namedHistory) { h["target probe"].Number = 1 }},
		{"corrupt payload", promiseStream, func(h namedHistory) { h["target probe"].Received = "z" }},
		{"corrupt framing", promiseStream, func(h namedHistory) { h["break"].Error = malformedReply }},
		{"reset by a migration", promiseConnections, func(h namedHistory) { h["break"].End = 2_500_000 }},
		{"reset in the last boot", promiseConnections, func(h namedHistory) { h["break"].BootID = "new" }},
		{"lost increment", promiseMemory, func(h namedHistory) { h["second increment"].Number = 1 }},
		{"repeated increment", promiseMemory, func(h namedHistory) { h["second increment"].Number = 3 }},
		{"stale page", promiseMemory, func(h namedHistory) { h["verify"].Received, h["verify"].Error = "ERR page 3", "ERR page 3" }},
		{"long pause", promisePause, func(h namedHistory) { h["target probe"].End = 2_200_000 }},
		{"restart after a revocation", promiseNoRestart, func(h namedHistory) { h["crash"].Name = "revoke" }},
		{"restart after a short freeze", promiseNoRestart, func(h namedHistory) { h["crash"].Name = "short_freeze" }},
		{"restart on a degraded host", promiseNoRestart, func(h namedHistory) { h["crash"].Name = "degraded" }},
		{"restart on a healthy host", promiseNoRestart, func(h namedHistory) { h["crash"].Name, h["crash"].Hosts = "one_way", []string{"a"} }},
		{"missing event", promiseRestartEvent, func(h namedHistory) { delete(h, "event") }},
		{"event without a cause", promiseRestartEvent, func(h namedHistory) { h["event"].Received = "" }},
		{"VM is unreachable", promiseAvailability, func(h namedHistory) { delete(h, "late info") }},
		{"disk is stalled", promiseAvailability, func(h namedHistory) { delete(h, "late write") }},
		{"empty history", promiseAvailability, func(h namedHistory) { clear(h) }},
		{"overcommitment", promiseCapacity, func(h namedHistory) { h["usage"].Number++ }},
		{"refusal with another code", promiseCapacity, func(h namedHistory) { h["refusal"].Received = "unavailable" }},
		{"refusal without the resource", promiseCapacity, func(h namedHistory) { h["refusal"].Error = "no" }},
		{"restart after an agent's SIGKILL", promiseNoRestart, func(h namedHistory) { h["crash"].Name = "agent_kill" }},
		{"snapshot lacks an earlier write", promiseSnapshot, func(h namedHistory) { h["snapshot block 11"].Received = "" }},
		{"snapshot has a later write", promiseSnapshot, func(h namedHistory) { h["snapshot block 8"].Received = "v4" }},
		{"snapshot has both concurrent writes", "", func(h namedHistory) { h["snapshot block 10"].Received = "v6" }},
		{"snapshot skips a concurrent write", promiseSnapshot, func(h namedHistory) { h["snapshot block 9"].Received, h["snapshot block 10"].Received = "", "v6" }},
		{"snapshot has a corrupt block", promiseSnapshot, func(h namedHistory) { h["snapshot block 9"].Received = "other" }},
		{"snapshot has a corrupt range", promiseSnapshot, func(h namedHistory) { h["snapshot block 11"].Received = "other" }},
		{"snapshot splits a concurrent range", "", func(h namedHistory) { h["snapshot block 11"].Received, h["range write"].End = "other", 19_450_000 }},
		{"snapshot is lost", promiseSnapshot, func(h namedHistory) { h["snapshot"].Snapshot = "lost" }},
		{"undocumented result", promiseContract, func(h namedHistory) { h["call"].Received = "internal" }},
	} {
		t.Run(test.name, func(t *testing.T) {
			history := buildValidHistory()
			test.plant(history)
			result := history.checkRecords()
			if actual := strings.Join(slices.Sorted(maps.Keys(result.violations)), ","); actual != test.expected {
				t.Errorf("violated promises are %q, expected %q:\n%s", actual, test.expected, result.formatText())
			}
		})
	}
}

func TestCheckCommandMergesFilesAndFailsOnViolation(t *testing.T) {
	path := filepath.Join(t.TempDir(), "marks.jsonl")
	if err := runCommand(t.Context(), []string{"mark", "--history", path, "crash", "a"}); err != nil {
		t.Fatal(err)
	}
	records, err := readHistories([]string{path, path})
	if err != nil || len(records) != 4 || !slices.Equal(records[3].Hosts, []string{"a"}) {
		t.Fatalf("records are %v with error %v, expected two headers and two marks", records, err)
	}
	if runCommand(t.Context(), []string{"check", path}) == nil {
		t.Error("a history without load passed")
	}
}

func FuzzParsers(f *testing.F) {
	for _, seed := range []string{"\n", "+OK\r\n", "$2\r\nab\r\n", "$-1\r\n", `{"kind":"vm","vm":"a"}{"kind":"break","vm":"a"}`} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		if reply, _ := readReply(bufio.NewReader(bytes.NewReader(input))); !bytes.Contains(input, []byte(reply)) {
			t.Errorf("reply %q is not part of the input", reply)
		}
		if records, err := decodeRecords(nil, bytes.NewReader(input)); err == nil {
			checkHistory(records, 0)
		}
	})
}
