package replicaserver

import (
	"errors"
	"fmt"
	"time"

	"evac/internal/disk/replicastore"
)

// recoverySealTimeout ends the seal of a recovery whose agent has crashed. It exceeds the rebuild of a group.
const recoverySealTimeout = time.Minute

var errSealed = errors.New("a forced recovery has sealed the copy")

// recoverySeal keeps the sealed writer from taking the log over again, which it could while an old majority of its group runs.
type recoverySeal struct {
	id, branchID uint64
	expiryTime   time.Time
}

// validateTakeover returns an error while a recovery seals local in its current branch.
func (t *tracker) validateTakeover(local *replicastore.Copy) error {
	if seal := t.seal.Load(); seal != nil && seal.branchID == local.GetBranchID() && time.Now().Before(seal.expiryTime) {
		return fmt.Errorf("disk %s: %w", t.disk, errSealed)
	}
	return nil
}

// releaseSeal leaves the seal of another recovery alone.
func (t *tracker) releaseSeal(id uint64) {
	if seal := t.seal.Load(); seal != nil && seal.id == id {
		t.seal.CompareAndSwap(seal, nil)
	}
}
