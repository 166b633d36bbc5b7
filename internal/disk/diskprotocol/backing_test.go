package diskprotocol

import (
	"testing"
	"time"

	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/ownership/diskrecord"
)

func makeBackedReplica() (diskrecord.Record, Status) {
	start, checkpointed := diskrecord.Stamp{Epoch: 1, Sequence: 9}, diskrecord.Stamp{Epoch: 1, Sequence: 5}
	return diskrecord.Record{Log: diskrecord.Log{Start: start}, Checkpoints: diskrecord.Checkpoints{Latest: diskrecord.Checkpoint{Version: 1, Stamp: checkpointed}}},
		Status{Incarnation: 1, Applied: start, HoleCount: 1, Backing: Backing{Stamp: checkpointed, IsConfirmed: true, FetchTime: time.Minute}}
}

func TestOnlyAConfirmedIntactCheckpointCompletesAReplica(t *testing.T) {
	if record, status := makeBackedReplica(); !status.HasBackedHistory(record) || status.HasFullHistory(record) {
		t.Error("the backed replica does not count as such")
	}
	for name, change := range map[string]func(*diskrecord.Record, *Status){
		"unconfirmed":          func(_ *diskrecord.Record, s *Status) { s.Backing.IsConfirmed = false },
		"later hole":           func(_ *diskrecord.Record, s *Status) { s.Backing.Stamp.Sequence++ },
		"before the log start": func(_ *diskrecord.Record, s *Status) { s.Applied.Sequence-- },
		"lost object":          func(r *diskrecord.Record, _ *Status) { r.Checkpoints.NeedsRewrite = true },
		"corrupt block":        func(r *diskrecord.Record, _ *Status) { r.Checkpoints.Latest.HasCorruptBlocks = true },
		"another history":      func(r *diskrecord.Record, _ *Status) { r.Checkpoints.FirstVersion = 2 },
	} {
		record, status := makeBackedReplica()
		if change(&record, &status); status.HasBackedHistory(record) {
			t.Errorf("%s: the replica counts as backed", name)
		}
	}
}

func TestLastFullReplicaStaysWhileItCanReplaceADamagedObject(t *testing.T) {
	record, backed := makeBackedReplica()
	full, verifying, almostFull := Status{Incarnation: 1, CompleteThrough: record.Log.Start}, backed, backed
	verifying.Backing.IsVerifying, almostFull.Backing.FetchTime = true, time.Second
	for name, test := range map[string]struct {
		lifetime  time.Duration
		successor Status
		expected  bool
	}{
		"one full successor":           {time.Minute, full, true},
		"one near the deadline":        {10 * time.Second, full, false},
		"drain":                        {hoststate.DrainLifetime, backed, true},
		"far deadline":                 {time.Minute, backed, true},
		"near deadline":                {10 * time.Second, backed, false},
		"short fetch":                  {10 * time.Second, almostFull, true},
		"unfinished verification":      {10 * time.Second, verifying, true},
		"verification at the deadline": {3 * time.Second, verifying, false},
	} {
		if actual := MustAwaitFullCopy(record, test.lifetime, []Status{backed, test.successor}); actual != test.expected {
			t.Errorf("%s: MustAwaitFullCopy is %t, expected %t", name, actual, test.expected)
		}
	}
}
