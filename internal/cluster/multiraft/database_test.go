package multiraft

import (
	"crypto/rand"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// These failures leave goroutines blocked on Pebble's mutexes, so the test cannot use virtual time.
func TestStoreFailureReachesWriterAndCloseReturns(t *testing.T) {
	t.Parallel()
	for name, pathPart := range map[string]string{
		"log write panics with the commit lock held": ".log",
		"flush fails while writes wait for it":       ".sst",
		"manifest write is fatal in the background":  "MANIFEST-",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var isFailing atomic.Bool
			files := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isFailing.Load() && operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, pathPart) {
					return errorfs.ErrInjected
				}
				return nil
			}))
			s, err := openStore(files, testDirectory, slog.New(slog.DiscardHandler))
			if err != nil {
				t.Fatal(err)
			}
			isFailing.Store(true)
			value := make([]byte, 4096)
			// Writes wait for a flush after a few memtables, so the failure arrives within this count at any speed.
			const maxWriteCount = 4096
			for index := 0; err == nil && index < maxWriteCount; index++ {
				var w writeBatch
				w.setValue([]byte(rand.Text()), value)
				err = s.commitBatch(&w)
			}
			isFailing.Store(false)
			if err == nil || !strings.Contains(err.Error(), errorfs.ErrInjected.Error()) {
				t.Errorf("writes returned %v, expected the injected error", err)
			}
			start := time.Now()
			if err := s.closeStore(); time.Since(start) > time.Minute {
				t.Errorf("closeStore returned %v after %v", err, time.Since(start))
			}
		})
	}
}

func TestFailedSyncInLogRotationReachesWriterAndKeepsSyncedValues(t *testing.T) {
	t.Parallel()
	var isFailing atomic.Bool
	files, logger := vfs.NewCrashableMem(), slog.New(slog.DiscardHandler)
	s, err := openStore(errorfs.Wrap(files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && isSync(operation) && strings.HasSuffix(operation.Path, ".log") {
			return errorfs.ErrInjected
		}
		return nil
	})), testDirectory, logger)
	if err != nil {
		t.Fatal(err)
	}
	isFailing.Store(true)
	for index := 0; err == nil && index < 4096; index++ {
		var w writeBatch
		w.setValue([]byte(rand.Text()), make([]byte, 4096))
		err = s.commitBatch(&w)
	}
	if err == nil || !strings.Contains(err.Error(), errorfs.ErrInjected.Error()) {
		t.Errorf("writes returned %v, expected the injected error", err)
	}
	_ = s.closeStore()
	reopened, err := openStore(files.CrashClone(vfs.CrashCloneCfg{}), testDirectory, logger)
	if err != nil || reopened.host.Host != s.host.Host {
		t.Fatalf("the store opens with error %v, or without its host record", err)
	}
	_ = reopened.closeStore()
}
