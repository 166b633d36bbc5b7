package multiraft

import (
	"crypto/rand"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble blocks writes when level 0 is full, so this test hangs if compactions stop being scheduled.
func TestStoreCompactsWithoutPeriodicScheduling(t *testing.T) {
	s, err := openStore(vfs.NewMem(), "/data", slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	defer s.db.Close()
	const keyCount, valueBytes, writeCount = 64, 32 << 10, 2048
	value := make([]byte, valueBytes)
	for index := range writeCount {
		_, _ = rand.Read(value)
		var w writeBatch
		w.setValue([]byte{'z', byte(index % keyCount)}, value)
		if err := s.commitBatch(&w); err != nil {
			t.Fatal(err)
		}
	}
	if size, limit := s.db.Metrics().Total().TablesSize, int64(writeCount*valueBytes/2); size > limit {
		t.Errorf("the tables hold %d bytes, expected at most %d", size, limit)
	}
}
