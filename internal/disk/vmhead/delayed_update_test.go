package vmhead

import (
	"testing"
	"time"

	"evac/internal/disk/objectstore/objectstoretest"
)

func TestDelayedUpdateKeepsALaterOneOnAStoreThatIgnoresConditions(t *testing.T) {
	bucket := objectstoretest.NewBucket()
	bucket.SetFaults(objectstoretest.Faults{IgnoresConditions: true})
	store, endTime, isDelayed := bucket.OpenStore(nil), time.Unix(1000, 0), true
	_, err := Update(t.Context(), store, 1, func(head *Head) (err error) {
		if head.IsCopied = true; isDelayed { // The other update completes between the reads and the puts of this one.
			isDelayed = false
			_, err = Update(t.Context(), store, 1, func(head *Head) error {
				head.Retention.EndTime = endTime
				return nil
			})
		}
		return err
	})
	if head, loadErr := Load(t.Context(), store, 1); err != nil || loadErr != nil || !head.IsCopied || !head.Retention.EndTime.Equal(endTime) {
		t.Errorf("the head is %+v with errors %v and %v, expected both changes", head, err, loadErr)
	}
}
