package failpoint

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestStorageDelayHoldsEverySyncWhileArmed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var set Set
		file, err := set.WrapFS(vfs.NewMem()).Create("file", vfs.WriteCategoryUnspecified)
		if err != nil {
			t.Fatal(err)
		}
		startTime := time.Now()
		err = errors.Join(file.Sync(), set.Configure(StorageDelay, &Rule{MaxHold: time.Second}), file.Sync(), file.SyncData(),
			set.Configure(StorageDelay, nil), file.Sync(), file.Close())
		if elapsed := time.Since(startTime); err != nil || elapsed != 2*time.Second {
			t.Errorf("the syncs took %v and returned %v, expected 2s", elapsed, err)
		}
	})
}
