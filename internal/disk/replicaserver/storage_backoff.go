package replicaserver

import (
	"errors"
	"sync"
	"time"

	"evac/internal/disk/diskpeers"
	"evac/internal/disk/replicastore"
)

// minStorageBackoff is how long a host refuses third copies after its storage has failed. The time doubles with each failure
// that follows within diskpeers.MaxBackoff, because a replay makes a failing device look healthy.
const minStorageBackoff = 5 * time.Second

// storageBackoff is safe for concurrent use.
type storageBackoff struct {
	mu      sync.Mutex
	backoff diskpeers.Backoff
}

// observeError takes the result of any use of the storage.
func (s *storageBackoff) observeError(err error) {
	if !errors.Is(err, replicastore.ErrStorageFailed) || errors.Is(err, replicastore.ErrStorageSlow) {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if now := time.Now(); !s.backoff.IsActive(now) {
		s.backoff = s.backoff.Extend(minStorageBackoff, now)
	}
}

func (s *storageBackoff) isActive() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.backoff.IsActive(time.Now())
}
