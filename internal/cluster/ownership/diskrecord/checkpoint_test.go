package diskrecord

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"evac/internal/base/ids"
)

func TestCheckpointCommands(t *testing.T) {
	record := NewRecord(4096, []ids.HostID{1, 2, 3})
	member, version := record.Replicas[0], record.GetVersion()
	makeCheckpoint := func(version, sequence uint64) Checkpoint {
		return Checkpoint{Version: version, Stamp: Stamp{Epoch: 1, Sequence: sequence}, Manifest: fmt.Sprint(version, "-", sequence)}
	}
	recoveryTime := time.Unix(1000, 0)
	recoveredVersion := uint64(recoveryTime.UnixNano())
	for _, step := range []struct {
		name     string
		command  Command
		expected error
	}{
		{"pin without a checkpoint", AddPin("a", 0), ErrNoCheckpoint},
		{"first checkpoint", CommitCheckpoint(member, makeCheckpoint(1, 5), true), nil},
		{"repetition", CommitCheckpoint(member, makeCheckpoint(1, 5), true), nil},
		{"concurrent upload", CommitCheckpoint(member, makeCheckpoint(1, 6), true), ErrStaleCheckpoint},
		{"earlier batch", CommitCheckpoint(member, makeCheckpoint(2, 4), false), ErrStaleCheckpoint},
		{"earlier membership", CommitCheckpoint(Replica{Host: 1, JoinVersion: 7}, makeCheckpoint(2, 6), false), ErrStaleCheckpoint},
		{"removed uploader", CommitCheckpoint(Replica{Host: 4}, makeCheckpoint(2, 6), false), ErrStaleCheckpoint},
		{"backing after the checkpoint", PromoteBackedReplica(version, 3, Stamp{Epoch: 1, Sequence: 6}), ErrInvalidCommand},
		{"pin of a later version", AddPin("a", 2), ErrNoCheckpoint},
		{"pin", AddPin("a", 1), nil},
		{"second checkpoint", CommitCheckpoint(member, makeCheckpoint(2, 6), false), nil},
		{"repeated pin", AddPin("a", 2), nil},
		{"collected object", RequestRewrite(1), ErrStaleCheckpoint},
		{"missing object", RequestRewrite(2), nil},
		{"extension", CommitCheckpoint(member, makeCheckpoint(3, 7), false), nil},
		{"pin before the rewrite", AddPin("b", 0), ErrNoCheckpoint},
		{"recovery", SuspendCheckpoints(recoveryTime), nil},
		{"upload from before the recovery", CommitCheckpoint(member, makeCheckpoint(4, 8), true), ErrStaleCheckpoint},
		{"extension after the recovery", CommitCheckpoint(member, makeCheckpoint(recoveredVersion, 8), false), ErrStaleCheckpoint},
		{"rewrite", CommitCheckpoint(member, makeCheckpoint(recoveredVersion, 8), true), nil},
		{"pin after the rewrite", AddPin("b", 0), nil},
		{"removal", RemovePin("b"), nil},
	} {
		if err := Apply(&record, step.command); !errors.Is(err, step.expected) {
			t.Fatalf("%s: error is %v, expected %v", step.name, err, step.expected)
		}
	}
	pinned, _ := record.Checkpoints.GetPin("a")
	if pinned.Version != 1 || len(record.Checkpoints.Pins) != 1 || record.GetVersion() != version || record.Acknowledged.Sequence != 8 {
		t.Fatalf("record is %+v, expected one pin of version 1, the version %s and batch 8", record, version)
	}
}

func TestPinMovesOnlyToAnIntactCheckpointWithItsContent(t *testing.T) {
	stamp := Stamp{Epoch: 1, Sequence: 5}
	for name, test := range map[string]struct {
		change          func(*Checkpoints)
		expectedVersion uint64
	}{
		"equal content":     {func(*Checkpoints) {}, 2},
		"later write":       {func(c *Checkpoints) { c.Latest.Stamp.Sequence++ }, 1},
		"damaged object":    {func(c *Checkpoints) { c.NeedsRewrite = true }, 1},
		"corrupt block":     {func(c *Checkpoints) { c.Latest.HasCorruptBlocks = true }, 1},
		"restore has begun": {func(c *Checkpoints) { c.Pins[0].ReservedEpoch = 1 }, 1},
	} {
		record := Record{Checkpoints: Checkpoints{Latest: Checkpoint{Version: 2, Stamp: stamp}, Pins: []Pin{{ID: "a", Checkpoint: Checkpoint{Version: 1, Stamp: stamp}}}}}
		test.change(&record.Checkpoints)
		err := Apply(&record, MovePinToLatest("a", 1))
		if version := record.Checkpoints.Pins[0].Checkpoint.Version; version != test.expectedVersion || (err == nil) != (version == 2) {
			t.Errorf("%s: the pin has version %d with error %v, expected version %d", name, version, err, test.expectedVersion)
		}
	}
}
