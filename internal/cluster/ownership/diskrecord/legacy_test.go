package diskrecord

import (
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"evac/internal/base/ids"
)

func TestSecondLastCompleteReplicaIsRemovedOnlyBesideTailHolder(t *testing.T) {
	record := NewRecord(4096, []ids.HostID{1, 2, 3})
	requireResult := func(command Command, expected error) {
		t.Helper()
		if err := Apply(&record, command); !errors.Is(err, expected) {
			t.Fatalf("error is %v, expected %v; record is %+v", err, expected, record)
		}
	}
	requireResult(RemoveReplicas(record.GetVersion(), Stamp{}, 2, 3), ErrTooFewCopies)
	requireResult(RemoveReplicas(record.GetVersion(), Stamp{}, 3), nil)
	requireResult(RemoveReplicas(record.GetVersion(), Stamp{}, 2), ErrTooFewCopies)
	requireResult(AddReplicas(record.GetVersion(), 4), nil)
	if hosts := record.SelectRemovableHosts([]ids.HostID{2, 4}); !slices.Equal(hosts, []ids.HostID{4}) {
		t.Fatalf("removable hosts are %v, expected only the rebuilding host 4", hosts)
	}
	requireResult(RemoveReplicas(record.GetVersion(), Stamp{}, 2), nil)
	// Host 5 lacks the first batches that host 2 missed.
	requireResult(AddReplicas(record.GetVersion(), 5), nil)
	requireResult(RemoveReplicas(record.GetVersion(), Stamp{}, 4), ErrTooFewCopies)
	requireResult(MoveRebuild(record.GetVersion(), 4, 6), ErrTooFewCopies)
	requireResult(MoveRebuild(record.GetVersion(), 4, 5), nil)
	if hosts := record.ListHosts(); !slices.Equal(hosts, []ids.HostID{1, 5, 4}) {
		t.Fatalf("hosts are %v, expected host 5 before host 4", hosts)
	}
	requireResult(PromoteReplica(record.GetVersion(), 5), nil)
	requireResult(RemoveReplicas(record.GetVersion(), Stamp{}, 4), nil)
	requireResult(DiscardReplicas(record.GetVersion(), Stamp{}, 5), nil)
	requireResult(DiscardReplicas(record.GetVersion(), Stamp{}, 1), ErrInvalidCommand)
}

func TestNoOrderOfRemovalsLeavesOneCopy(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		record, drawHost := NewRecord(4096, []ids.HostID{1, 2, 3}), rapid.Map(rapid.IntRange(1, 6), func(n int) ids.HostID { return ids.HostID(n) })
		// redundantVersion is the last set version with two complete replicas.
		redundantVersion := record.SetVersion
		for range 60 {
			host, other, version := drawHost.Draw(t, "host"), drawHost.Draw(t, "other"), record.GetVersion()
			_ = Apply(&record, rapid.SampledFrom([]Command{
				AddReplicas(version, host), PromoteReplica(version, host), MoveRebuild(version, host, other),
				RemoveReplicas(version, Stamp{}, host), RemoveReplicas(version, Stamp{}, host, other),
			}).Draw(t, "command"))
			if len(record.ListCompleteHosts()) >= MinCopyCount {
				redundantVersion = record.SetVersion
			} else if !slices.ContainsFunc(record.Replicas, func(replica Replica) bool { return !replica.Complete && replica.JoinVersion <= redundantVersion }) {
				t.Fatalf("record %+v has no second host with the batches since set version %d", record, redundantVersion)
			}
		}
	})
}

func TestAttachmentEndsFinalStamp(t *testing.T) {
	record := NewRecord(4096, []ids.HostID{1})
	if err := Apply(&record, Detach(record.GetVersion(), Stamp{Sequence: 1})); err != nil || !record.IsAcknowledgedFinal() {
		t.Fatalf("record is %+v with error %v, expected a final stamp", record, err)
	}
	if err := Apply(&record, Attach(1, 1, 7, 0)); err != nil || record.IsAcknowledgedFinal() {
		t.Fatalf("record is %+v with error %v, expected no final stamp", record, err)
	}
}
