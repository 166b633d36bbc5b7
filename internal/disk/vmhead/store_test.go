package vmhead

import (
	"errors"
	"math"
	"reflect"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/objectstore/objectstoretest"
	"evac/internal/format/wire"
)

const testVM ids.VMID = 0xabc

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func setChangeCount(t *testing.T, store *objectstore.Store, changeCount uint64) error {
	_, err := Update(t.Context(), store, testVM, func(head *Head) error {
		head.Document.ID, head.Document.ChangeCount = testVM, changeCount
		return nil
	})
	return err
}

func loadTestHead(t *testing.T, store *objectstore.Store) Head {
	t.Helper()
	heads, err := LoadHeads(t.Context(), store)
	requireNoError(t, err)
	return heads[testVM]
}

func TestSelectLatest(t *testing.T) {
	first, second := storedCopy{data: wire.Encode(Head{Sequence: 1})}, storedCopy{data: wire.Encode(Head{Sequence: 2})}
	missing, damaged := storedCopy{err: objectstore.ErrNotFound}, storedCopy{err: objectstore.ErrDamaged}
	interrupted := storedCopy{err: errors.Join(objectstore.ErrUnavailable, objectstore.ErrInterrupted)}
	for name, test := range map[string]struct {
		copies                        []storedCopy
		expectedSequence              uint64
		expectedDamage, expectedError error
	}{
		"later first copy":        {copies: []storedCopy{second, first}, expectedSequence: 2},
		"later second copy":       {copies: []storedCopy{first, second}, expectedSequence: 2},
		"one lost":                {copies: []storedCopy{missing, first}, expectedSequence: 1},
		"one interrupted":         {copies: []storedCopy{first, interrupted}, expectedSequence: 1},
		"none":                    {copies: []storedCopy{missing, missing}},
		"both damaged":            {copies: []storedCopy{damaged, damaged}, expectedDamage: objectstore.ErrDamaged},
		"interrupted and damaged": {copies: []storedCopy{interrupted, damaged}, expectedDamage: objectstore.ErrInterrupted},
		"one unavailable":         {copies: []storedCopy{first, {err: objectstore.ErrUnavailable}}, expectedError: objectstore.ErrUnavailable},
		"unknown format":          {copies: []storedCopy{first, {data: wire.Encode(map[int]int{999: 1})}}, expectedError: wire.ErrUnknownFormat},
	} {
		head, _, err := selectLatest(test.copies)
		if head.Sequence != test.expectedSequence || !errors.Is(head.Damage, test.expectedDamage) || !errors.Is(err, test.expectedError) {
			t.Errorf("%s: the sequence is %d with damage %v and error %v, expected %+v", name, head.Sequence, head.Damage, err, test)
		}
	}
}

func TestConcurrentUpdatesAreAllApplied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writerCount = 4
		bucket := objectstoretest.NewBucket()
		bucket.SetFaults(objectstoretest.Faults{Latency: time.Millisecond})
		var updates errgroup.Group
		for writer := range uint64(writerCount) {
			updates.Go(func() error {
				_, err := Update(t.Context(), bucket.OpenStore(nil), testVM, func(head *Head) error {
					head.CopiedVersion |= 1 << writer
					return nil
				})
				return err
			})
		}
		requireNoError(t, updates.Wait())
		if bits := loadTestHead(t, bucket.OpenStore(nil)).CopiedVersion; bits != 1<<writerCount-1 {
			t.Errorf("the head has the bits %b, expected one of each of %d writers", bits, writerCount)
		}
	})
}

func TestLatePutDoesNotUndoADeletion(t *testing.T) {
	for _, ignoresConditions := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			bucket := objectstoretest.NewBucket()
			store := bucket.OpenStore(nil)
			requireNoError(t, setChangeCount(t, store, 1))
			bucket.SetFaults(objectstoretest.Faults{LateEffectDelay: time.Minute, IgnoresConditions: ignoresConditions})
			if setChangeCount(t, store, 2) == nil {
				t.Fatal("the delayed update succeeded")
			}
			bucket.SetFaults(objectstoretest.Faults{IgnoresConditions: ignoresConditions})
			_, err := RecordDeletion(t.Context(), store, testVM, func(*Head) {})
			requireNoError(t, err)
			if time.Sleep(2 * time.Minute); !loadTestHead(t, store).IsDeleted() {
				t.Errorf("the head has lost its deletion on a store that ignores conditions: %t", ignoresConditions)
			}
		})
	}
}

func TestUnreadableHeadKeepsItsRetention(t *testing.T) {
	for _, faults := range []objectstoretest.Faults{{DamageFraction: 1}, {MissingFraction: 1, IgnoresConditions: true}} {
		synctest.Test(t, func(t *testing.T) {
			bucket := objectstoretest.NewBucket()
			store := bucket.OpenStore(nil)
			_, err := RecordDeletion(t.Context(), store, testVM, func(head *Head) { head.Retention.EndTime = time.Now() })
			requireNoError(t, err)
			bucket.SetFaults(faults)
			if head := loadTestHead(t, store); head.Damage == nil {
				t.Errorf("faults %+v: the head is %+v, expected Damage", faults, head)
			}
			_, err = RecordDeletion(t.Context(), store, testVM, func(*Head) {})
			bucket.SetFaults(objectstoretest.Faults{})
			if head := loadTestHead(t, store); !errors.Is(err, objectstore.ErrDamaged) || head.Retention.IsZero() {
				t.Errorf("faults %+v: RecordDeletion returned %v and left %+v, expected ErrDamaged and the retention", faults, err, head)
			}
		})
	}
}

func TestUpdateRepairsEitherObject(t *testing.T) {
	for _, name := range listNames(testVM) {
		for _, content := range [][]byte{nil, []byte("damaged")} {
			synctest.Test(t, func(t *testing.T) {
				bucket := objectstoretest.NewBucket()
				store := bucket.OpenStore(nil)
				requireNoError(t, setChangeCount(t, store, 7))
				bucket.EditObject(objectstoretest.Key.GetDirectory()+name, func([]byte) []byte { return content })
				if head := loadTestHead(t, store); head.Document.ChangeCount != 7 {
					t.Errorf("the head without object %s is %+v, expected the change count 7", name, head)
				}
				requireNoError(t, setChangeCount(t, store, 7))
				_, err := store.Get(t.Context(), name, priority)
				requireNoError(t, err)
			})
		}
	}
}

func TestUpdateReplacesTheObjectsOfVersion3(t *testing.T) {
	bucket := objectstoretest.NewBucket()
	store, spec := bucket.OpenStore(nil), vmrecord.Spec{Name: "db"}
	for name, value := range map[string]any{
		"vms/0000000000000abc-0000000000000009": version3Document{Version: 1, ID: testVM, Spec: spec, ImageID: 9, IsRunning: true, MinVersion: 2},
		"min-versions/0000000000000abc":         3,
		"diverged/0000000000000abc":             4,
		"copied/0000000000000abc":               5,
	} {
		requireNoError(t, store.Put(t.Context(), name, wire.Encode(value), priority))
	}
	expected := Head{Document: Document{ID: testVM, Spec: spec, ImageID: 9, IsRunning: true, MinVersion: 3}, Divergence: Divergence{Version: 4}, IsCopied: true, CopiedVersion: 5}
	for ; expected.Sequence < 2; expected.Sequence++ {
		if head := loadTestHead(t, store); !reflect.DeepEqual(head, expected) {
			t.Errorf("the head is %+v, expected %+v", head, expected)
		}
		_, err := Update(t.Context(), store, testVM, func(*Head) error { return nil })
		requireNoError(t, err)
	}
	for _, object := range bucket.ListObjects() {
		if !strings.HasSuffix(object.Name, ".head") {
			t.Errorf("object %s has outlasted the conversion", object.Name)
		}
	}
}

func TestUnreadableMarkersOfVersion3PreventASuccessfulRestore(t *testing.T) {
	missing, damaged, interrupted := version3Object{err: objectstore.ErrNotFound}, version3Object{err: objectstore.ErrDamaged}, version3Object{err: objectstore.ErrInterrupted}
	objects := version3Objects{document: version3Object{data: wire.Encode(version3Document{ID: testVM})}, deletion: missing, divergence: damaged, copied: missing, minVersion: interrupted, readTime: time.Now()}
	if head := objects.convertToHead(); !head.Divergence.CoversVersion(1<<62) || head.Document.MinVersion != math.MaxUint64 || head.IsDeleted() || head.IsCopied {
		t.Errorf("the head is %+v, expected a divergence and a bound for every version", head)
	}
	if objects.document = damaged; objects.convertToHead().Damage == nil {
		t.Error("a damaged document is not reported")
	}
	if objects.deletion = damaged; !objects.convertToHead().IsDeleted() {
		t.Error("a damaged deletion marker is ignored")
	}
}

func TestDivergenceCoversItsHistoryUntilAnotherRecovery(t *testing.T) {
	const version = 1 << 40
	for candidate, expected := range map[uint64]bool{1: true, version: true, version + 1000: true, version + 1<<32: false} {
		if actual := (Divergence{Version: version}).CoversVersion(candidate); actual != expected || (Divergence{}).CoversVersion(candidate) {
			t.Errorf("CoversVersion(%d) is %t, expected %t, and false without a divergence", candidate, actual, expected)
		}
	}
}
