package objectstoretest

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"evac/internal/disk/objectstore"
	"evac/internal/network/linksched"
)

// CheckConformance tests what a cluster assumes about the bucket of store, which must be empty.
func CheckConformance(t *testing.T, store *objectstore.Store) {
	ctx, priority, data := t.Context(), objectstore.FixedPriority(linksched.ClassRepair), make([]byte, 20<<20+5)
	requireClass := func(operation string, err, expected error) {
		t.Helper()
		if !errors.Is(err, expected) {
			t.Fatalf("error of %s is %v, expected %v", operation, err, expected)
		}
	}
	rand.Read(data)
	requireClass("the access test", errors.Join(store.VerifyAccess(ctx, "a"), store.ClaimDirectory(ctx, "a"), store.VerifyAccess(ctx, "a")), nil)
	requireClass("another cluster's access test", store.VerifyAccess(ctx, "b"), objectstore.ErrInvalidChange)
	requireClass("an overwrite", errors.Join(store.Put(ctx, "disk/a", nil, priority), store.Put(ctx, "disk/a", data, priority)), nil)
	whole, err := store.Get(ctx, "disk/a", priority)
	part, rangeErr := store.GetRange(ctx, "disk/a", 19<<20+1, 1<<20+4, priority)
	sizeBytes, sizeErr := store.GetSize(ctx, "disk/a")
	if requireClass("the reads", errors.Join(err, rangeErr, sizeErr), nil); !bytes.Equal(whole, data) || !bytes.Equal(part, data[19<<20+1:]) || sizeBytes != int64(len(data)) {
		t.Fatal("the reads differ from the put")
	}
	_, err = store.GetRange(ctx, "disk/a", 21<<20, 1, priority)
	requireClass("a read past the end", err, objectstore.ErrDamaged)
	requireClass("a repeated deletion", errors.Join(store.Delete(ctx, "disk/a"), store.Delete(ctx, "disk/a")), nil)
	_, err = store.Get(ctx, "disk/a", priority)
	requireClass("a read after the deletion", err, objectstore.ErrNotFound)
	_, err = store.GetSize(ctx, "disk/a")
	requireClass("a size after the deletion", err, objectstore.ErrNotFound)
	checkConditionalPuts(t, store)

	var expected, names []string
	var puts errgroup.Group
	puts.SetLimit(8)
	for index := range 1010 { // One page has 1,000.
		name := fmt.Sprintf("disk/%d/%03d", index/500, index%500)
		expected = append(expected, name)
		puts.Go(func() error { return store.Put(ctx, name, nil, priority) })
	}
	requireClass("the puts", puts.Wait(), nil)
	objects, err := store.List(ctx, "disk/")
	for _, object := range objects {
		names = append(names, object.Name)
	}
	if requireClass("the listing", err, nil); !slices.Equal(names, expected) {
		t.Fatalf("listed %d names, expected %d in order", len(names), len(expected))
	}
	requireClass("the last puts", errors.Join(store.Put(ctx, "disk2/a", nil, priority), store.Put(ctx, "disk3", nil, priority)), nil)
	if directories, err := store.ListDirectories(ctx, "disk"); err != nil || !slices.Equal(directories, []string{"disk", "disk2"}) {
		t.Fatalf("the directories are %q with error %v, expected disk and disk2", directories, err)
	}
}

// checkConditionalPuts lets several writers use each condition at once, of which exactly one must succeed.
func checkConditionalPuts(t *testing.T, store *objectstore.Store) {
	const name, writerCount = "conditional", 8
	ctx, priority := t.Context(), objectstore.FixedPriority(linksched.ClassControl)
	for round := range 3 {
		_, condition, _ := store.GetForUpdate(ctx, name, priority)
		var successCount atomic.Int32
		var puts errgroup.Group
		for writer := range writerCount {
			puts.Go(func() error {
				err := store.PutVerifiedIf(ctx, name, fmt.Append(nil, round, writer), condition, priority)
				if err == nil {
					successCount.Add(1)
				} else if errors.Is(err, objectstore.ErrConflict) {
					return nil
				}
				return err
			})
		}
		if err := puts.Wait(); err != nil || successCount.Load() != 1 {
			t.Fatalf("%d puts with the condition %+v succeeded, with error %v; expected one", successCount.Load(), condition, err)
		}
		if err := store.PutVerifiedIf(ctx, name, nil, condition, priority); !errors.Is(err, objectstore.ErrConflict) {
			t.Fatalf("error of a late put with the condition %+v is %v, expected ErrConflict", condition, err)
		}
	}
	_, condition, err := store.GetForUpdate(ctx, name, priority)
	if err := errors.Join(err, store.Delete(ctx, name)); err != nil {
		t.Fatal(err)
	} else if err := store.PutVerifiedIf(ctx, name, nil, condition, priority); !errors.Is(err, objectstore.ErrConflict) {
		t.Fatalf("error of a conditional put after a deletion is %v, expected ErrConflict", err)
	}
}
