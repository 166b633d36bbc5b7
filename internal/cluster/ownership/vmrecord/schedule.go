package vmrecord

import (
	"fmt"
	"time"
)

// The default and the limits of a SnapshotSchedule. A disk has at most 512 snapshots.
const (
	DefaultSnapshotKeepCount = 7
	MaxSnapshotKeepCount     = 400
	minSnapshotInterval      = time.Minute
	maxSnapshotInterval      = 365 * 24 * time.Hour
)

// ImageID identifies an image. It is random.
type ImageID uint64

// SnapshotSchedule makes the cluster snapshot a running VM. The zero value takes none and deletes none.
type SnapshotSchedule struct {
	Interval  time.Duration `cbor:"1,keyasint,omitempty"`
	KeepCount int           `cbor:"2,keyasint,omitempty"`
}

// ApplyDefaults returns the schedule with a missing KeepCount set.
func (s SnapshotSchedule) ApplyDefaults() SnapshotSchedule {
	if s.Interval != 0 && s.KeepCount == 0 {
		s.KeepCount = DefaultSnapshotKeepCount
	}
	return s
}

// Validate checks the result of ApplyDefaults.
func (s SnapshotSchedule) Validate() error {
	switch {
	case s == SnapshotSchedule{}:
	case s.Interval < minSnapshotInterval || s.Interval > maxSnapshotInterval:
		return fmt.Errorf("snapshot interval %v is not between 1 minute and 365 days", s.Interval)
	case s.KeepCount < 1 || s.KeepCount > MaxSnapshotKeepCount:
		return fmt.Errorf("snapshot keep count %d is not between 1 and %d", s.KeepCount, MaxSnapshotKeepCount)
	}
	return nil
}

func (s SnapshotSchedule) String() string {
	if s == (SnapshotSchedule{}) {
		return "none"
	}
	return fmt.Sprintf("every %v (keep %d)", s.Interval, s.KeepCount)
}
