package backup

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/objectstore/objectstoretest"
	"evac/internal/disk/vmhead"
)

func TestDeletedVMIsCollectedAsItsRetentionAndItsTombstoneExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const vm ids.VMID = 1
		ctx, bucket := t.Context(), objectstoretest.NewBucket()
		store := bucket.OpenStore(nil)
		snapshot := diskrecord.Pin{ID: "reader", Checkpoint: diskrecord.Checkpoint{Version: 1, Manifest: putCheckpoint(t, store, 1, false)}, ExpiryTime: time.Now().Add(2 * vmhead.RetentionPeriod)}
		putCheckpoint(t, store, 2, false)
		if _, err := vmhead.RecordDeletion(ctx, store, vm, func(head *vmhead.Head) {
			head.Document.ID, head.Retention = vm, vmhead.Retention{EndTime: time.Now().Add(vmhead.RetentionPeriod), Pins: []diskrecord.Pin{snapshot}}
		}); err != nil {
			t.Fatal(err)
		}
		for _, step := range []struct {
			delay                         time.Duration
			expectedObjectCount           int
			expectsSpec, expectsTombstone bool
		}{
			{vmhead.RetentionPeriod - time.Second, 6, true, true},
			{time.Second, 3, true, true},
			{vmhead.RetentionPeriod + time.Second, 0, false, true},
			{tombstoneLifetime, 0, false, false},
		} {
			time.Sleep(step.delay)
			head, err := vmhead.RecordDeletion(ctx, store, vm, func(head *vmhead.Head) { expireRetention(head, time.Now()) })
			err = errors.Join(err, collectDeletedVM(ctx, store, vm, head))
			head, loadErr := vmhead.Load(ctx, store, vm)
			names, listErr := checkpoint.ListNames(ctx, store, checkpoint.GetDiskPrefix(vm))
			if err := errors.Join(err, loadErr, listErr); err != nil || len(names) != step.expectedObjectCount || head.HasDocument() != step.expectsSpec || head.IsDeleted() != step.expectsTombstone {
				t.Fatalf("the objects are %v and the head is %+v, with error %v; expected %+v", names, head, err, step)
			}
		}
		if objects := bucket.ListObjects(); len(objects) > 0 {
			t.Errorf("the bucket has %v, expected nothing", objects)
		}
	})
}
