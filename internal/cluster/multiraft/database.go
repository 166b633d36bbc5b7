package multiraft

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/durable"
	"evac/internal/base/ids"
	"evac/internal/format/wire"
)

const (
	storeDirectory = "raft"
	// closeTimeout bounds closeStore. A failure can leave Pebble's locks held, and a device can hang.
	closeTimeout = 5 * time.Second
)

// store is a Pebble database whose failures reach the caller as errors, and never as a call that
// does not return. store.go has its format.
type store struct {
	files  vfs.FS
	logger *slog.Logger
	path   string
	db     *pebble.DB
	host   hostRecord

	// health ends with the first failure as its cause. The store must not be written afterwards.
	health        context.Context
	recordFailure context.CancelCauseFunc
	// calls counts the goroutines of runCall.
	calls sync.WaitGroup
}

// storeLogger turns a fatal error, which Pebble's background goroutines raise too, into a failure of
// the store. Pebble requires that Fatalf does not return.
type storeLogger struct {
	libraryLogger
	store *store
}

func (l storeLogger) Fatalf(format string, arguments ...any) {
	l.store.recordFailure(fmt.Errorf(format, arguments...))
	runtime.Goexit()
}

// openStore opens the store in directory, and creates it with a new HostID if there is none.
func openStore(files vfs.FS, directory string, logger *slog.Logger) (*store, error) {
	if files == nil {
		files = vfs.Default
	}
	s := &store{files: files, logger: logger, path: files.PathJoin(directory, storeDirectory)}
	s.health, s.recordFailure = context.WithCancelCause(context.Background())
	if err := durable.CreateDirectory(files, s.path); err != nil {
		return nil, fmt.Errorf("create consensus store %s: %w", s.path, err)
	}
	if err := s.runCall("open", s.openDatabase); err != nil {
		return nil, err
	}
	if err := s.loadHostRecord(); err != nil {
		return nil, errors.Join(fmt.Errorf("consensus store %s: %w", s.path, err), s.closeStore())
	}
	return s, nil
}

func (s *store) openDatabase() error {
	// The store is read only at startup, so it needs almost no block cache.
	options := &pebble.Options{
		FS:                 logFailureFS{orderedMarkerFS{s.files}, s},
		CacheSize:          1 << 20,
		MemTableSize:       1 << 20,
		MaxOpenFiles:       64,
		FormatMajorVersion: pebble.FormatTableFormatV6,
		Logger:             storeLogger{libraryLogger{s.logger}, s},
		EventListener:      s.newEventListener(s.logger),
		// The statistics only rank compactions. Their goroutine can wait for a mutex that Close holds across a sync, which stops a simulated clock.
		DisableTableStats: true,
	}
	// The default scheduler wakes every 100 ms to see whether more concurrent compactions are allowed.
	// Here the limit is always one, and the end of each compaction starts the next.
	options.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	db, err := pebble.Open(s.path, options)
	if err == nil {
		s.db = db
	}
	return err
}

// newEventListener fails the store when a write waits for a flush or a compaction that fails. Pebble
// would repeat it, and block the write, without end.
func (s *store) newEventListener(logger *slog.Logger) *pebble.EventListener {
	var isWriteStalled atomic.Bool
	return &pebble.EventListener{
		WriteStallBegin: func(pebble.WriteStallBeginInfo) { isWriteStalled.Store(true) },
		WriteStallEnd:   func() { isWriteStalled.Store(false) },
		BackgroundError: func(err error) {
			if isWriteStalled.Load() {
				s.recordFailure(err)
			} else if s.health.Err() == nil {
				logger.Error("background work of the consensus store failed", "error", err)
			}
		},
	}
}

// runCall returns when call does, or when the store fails, whichever is first.
func (s *store) runCall(operation string, call func() error) error {
	finished := make(chan struct{})
	s.calls.Go(func() {
		defer close(finished)
		defer func() {
			if cause := recover(); cause != nil {
				s.recordFailure(fmt.Errorf("%v", cause))
			}
		}()
		if err := call(); err != nil {
			s.recordFailure(err)
		}
	})
	select {
	case <-finished:
	case <-s.health.Done():
	}
	if err := context.Cause(s.health); err != nil {
		return fmt.Errorf("%s consensus store %s: %w", operation, s.path, err)
	}
	return nil
}

func (s *store) loadHostRecord() error {
	value, closer, err := s.db.Get([]byte{prefixHost})
	if errors.Is(err, pebble.ErrNotFound) {
		s.host = hostRecord{Version: storeVersion, Host: ids.New[ids.HostID]()}
		var w writeBatch
		w.setHostRecord(s.host)
		return s.commitBatch(&w)
	} else if err != nil {
		return err
	}
	defer closer.Close()
	if s.host, err = wire.Decode[hostRecord](value); err != nil {
		return err
	}
	if s.host.Version < 1 || s.host.Version > storeVersion {
		return fmt.Errorf("format version is %d, expected 1 to %d", s.host.Version, storeVersion)
	}
	return nil
}

func (s *store) commitBatch(w *writeBatch) error {
	if w.batch.Empty() {
		return nil
	}
	return s.runCall("write to", func() error { return s.db.Apply(&w.batch, &pebble.WriteOptions{Sync: w.mustSync}) })
}

// closeStore abandons the database after closeTimeout. Its files then stay locked until the process ends.
func (s *store) closeStore() error {
	result := make(chan error, 1)
	go func() {
		defer func() {
			if cause := recover(); cause != nil {
				result <- fmt.Errorf("close consensus store %s: %v", s.path, cause)
			}
		}()
		s.calls.Wait()
		isHealthy, err := s.health.Err() == nil, s.db.Close()
		if isHealthy {
			err = errors.Join(err, context.Cause(s.health))
		}
		result <- err
	}()
	select {
	case err := <-result:
		return err
	case <-time.After(closeTimeout):
		return fmt.Errorf("consensus store %s did not close within %v", s.path, closeTimeout)
	}
}
