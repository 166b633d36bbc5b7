package vmrecord

import (
	"errors"
	"net/netip"
	"testing"
	"time"
)

// newResizedRecord returns a VM that runs with 1 MiB and is to have 2 MiB.
func newResizedRecord(t *testing.T) (record *Record, apply func(Command)) {
	spec := Spec{Name: "vm", MemoryBytes: 1 << 20, DiskBytes: 1 << 20}
	record = new(NewRecord(1, spec, netip.Addr{}, Owner{Host: 1}, time.Now()))
	apply = func(command Command) {
		t.Helper()
		if err := Apply(record, command); err != nil {
			t.Fatal(err)
		}
	}
	apply(Boot(1, 7))
	spec.MemoryBytes, spec.DiskBytes, spec.Priority = 2<<20, 2<<20, 5
	if apply(UpdateSpec(record.Revision, spec)); record.Spec.MemoryBytes != 1<<20 || record.Spec.Priority != 5 || !record.GetDesiredSpec().Equal(spec) {
		t.Fatalf("record is %+v, expected the new priority and pending resources", record)
	}
	return record, apply
}

func TestResourcesChangeAfterAGuestButNotInAFailover(t *testing.T) {
	for cause, expectedBytes := range map[Cause]int64{CauseHostFailure: 1 << 20, CauseMissedDeadline: 1 << 20, CauseGuestExit: 2 << 20, CauseStartFailure: 2 << 20} {
		record, apply := newResizedRecord(t)
		if apply(Release(1, cause, "")); record.Spec.MemoryBytes != expectedBytes || record.GetDesiredSpec().MemoryBytes != 2<<20 {
			t.Errorf("record is %+v after %s, expected %d bytes of memory", record, cause, expectedBytes)
		}
	}
}

func TestDiskCannotShrinkBelowItsPendingSize(t *testing.T) {
	record, _ := newResizedRecord(t)
	if err := Apply(record, UpdateSpec(record.Revision, record.Spec)); !errors.Is(err, ErrInvalidSpec) {
		t.Fatalf("error is %v, expected %v", err, ErrInvalidSpec)
	}
}

func TestRestartHappensOnceAndYieldsToAStop(t *testing.T) {
	record, apply := newResizedRecord(t)
	restart := Restart(record.Revision, 7, time.Second)
	for _, command := range []Command{Release(1, "", ""), Assign(2, Owner{Host: 1}, 0), Boot(3, 8)} {
		apply(restart)
		apply(command)
	}
	if apply(restart); record.Intent != IntentRunning || record.NextSpec != nil || record.getLatestEvent().Cause != CauseRequested {
		t.Fatalf("record is %+v, expected one restart with the new resources", record)
	}
	apply(Restart(record.Revision, 8, time.Second))
	apply(SetIntent(record.Revision, IntentStopped))
	if apply(Release(3, "", "")); record.Intent != IntentStopped {
		t.Fatalf("record is %+v, expected a stopped VM", record)
	}
}

func TestFailoverKeepsResourcesThroughALabelChangeAndAFailedStart(t *testing.T) {
	record, apply := newResizedRecord(t)
	requireMemory := func(occasion string, expectedBytes int64) {
		t.Helper()
		if record.Spec.MemoryBytes != expectedBytes {
			t.Errorf("the VM has %d bytes of memory after %s, expected %d", record.Spec.MemoryBytes, occasion, expectedBytes)
		}
	}
	failStart := func() {
		apply(Assign(record.Epoch, Owner{Host: 2}, 0))
		apply(Release(record.Epoch, CauseStartFailure, ""))
	}
	apply(Evict(1, CauseHostFailure))
	spec := record.GetDesiredSpec()
	spec.Labels = map[string]string{"app": "db"}
	apply(UpdateSpec(record.Revision, spec))
	requireMemory("a label change", 1<<20)
	spec.MemoryBytes = 3 << 20
	apply(UpdateSpec(record.Revision, spec))
	requireMemory("a change of memory without an owner", 3<<20)

	record, apply = newResizedRecord(t)
	apply(Evict(1, CauseHostFailure))
	failStart()
	requireMemory("one failed start", 1<<20)
	failStart()
	failStart()
	requireMemory("three failed starts", 2<<20)
}
