package main

import (
	"cmp"
	"slices"
	"strings"
)

// checkDisk relies on each block having one sequential writer. A write without an acknowledgement
// may take effect until the next acknowledged write or read of its block, but not later.
func (r *checkResult) checkDisk(records []*record) {
	candidates := map[int64][]string{}
	var staticHash string
	readBackCount, clientCount := 0, 0
	for _, entry := range records {
		if (entry.Kind == kindWrite || entry.Kind == kindRead) && candidates[entry.Number] == nil {
			candidates[entry.Number] = []string{""}
		}
		switch {
		case entry.Kind == kindVM:
			clientCount++
		case entry.Kind == kindReadBack:
			if entry.Name != nameRange {
				readBackCount++
			}
			r.judge(promiseDurability, entry.Error == "", entry, "the final read failed: %s", entry.Error)
		case entry.Kind == kindWrite && entry.Error == "":
			candidates[entry.Number] = []string{entry.Sent}
		case entry.Kind == kindWrite:
			candidates[entry.Number] = append(candidates[entry.Number], entry.Sent)
		case entry.Kind == kindRead && entry.Error == "":
			r.judge(promiseDurability, slices.Contains(candidates[entry.Number], entry.Received), entry,
				"block %d holds %q in boot %s, expected one of %q", entry.Number, entry.Received, entry.BootID, candidates[entry.Number])
			candidates[entry.Number] = []string{entry.Received}
		case entry.Kind == kindRead && entry.Received != "":
			r.judge(promiseDurability, r.findWindow(entry.End).permitsRestart, entry, "block %d is unreadable: %s", entry.Number, entry.Error)
		case entry.Kind == kindHash && entry.Error == "":
			staticHash = cmp.Or(staticHash, entry.Received)
			r.judge(promiseDurability, entry.Received == staticHash, entry, "the static range has hash %s, expected %s", entry.Received, staticHash)
		}
	}
	r.judge(promiseDurability, readBackCount == clientCount*writersPerClient, records[len(records)-1],
		"%d final reads, expected %d", readBackCount, clientCount*writersPerClient)
}

func (r *checkResult) checkStreams(records []*record) {
	counts, bootIDs := map[int64]int64{}, map[int64]string{}
	for _, entry := range records {
		switch entry.Kind {
		case kindInfo:
			bootIDs[entry.Connection] = entry.BootID
		case kindProbe, kindSequence:
			expected := counts[entry.Connection] + 1
			r.judge(promiseStream, entry.Number == expected && entry.Received == entry.Sent && entry.BootID == bootIDs[entry.Connection], entry,
				"connection %d got reply %d with payload %s from boot %s, expected %d with %s from %s",
				entry.Connection, entry.Number, entry.Received, entry.BootID, expected, entry.Sent, bootIDs[entry.Connection])
			counts[entry.Connection] = entry.Number
		case kindBreak:
			r.judge(promiseStream, !strings.HasPrefix(entry.Error, malformedReply), entry, "connection %d: %s", entry.Connection, entry.Error)
		}
	}
}

func (r *checkResult) checkMemory(records []*record) {
	type counterKey struct {
		client int
		bootID string
	}
	values, unansweredCounts := map[counterKey]int64{}, map[counterKey]int64{}
	for _, entry := range records {
		key := counterKey{entry.Client, entry.BootID}
		switch {
		case entry.Kind == kindIncrement && entry.Error != "":
			unansweredCounts[key]++
		case entry.Kind == kindIncrement:
			step := entry.Number - values[key]
			r.judge(promiseMemory, step >= 1 && step <= 1+unansweredCounts[key], entry, "INCR gave %d after %d in boot %s", entry.Number, values[key], entry.BootID)
			values[key], unansweredCounts[key] = entry.Number, 0
		case entry.Kind == kindVerify && entry.Received != "":
			r.judge(promiseMemory, entry.Received == "OK", entry, "VM.VERIFY gave %q in boot %s", entry.Received, entry.BootID)
		}
	}
}
