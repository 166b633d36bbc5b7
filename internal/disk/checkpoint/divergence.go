package checkpoint

import (
	"context"
	"errors"
	"math"

	"evac/internal/base/ids"
	"evac/internal/disk/objectstore"
	"evac/internal/format/wire"
)

// DivergencePrefix begins the names of the markers of disks that have run without their latest stored checkpoint.
const DivergencePrefix = "diverged/"

// RecordDivergence stores that a committed record of disk does not descend from its stored checkpoint of the given version.
func RecordDivergence(ctx context.Context, store *objectstore.Store, disk ids.VMID, version uint64) error {
	if storedVersion, err := LoadDivergedVersion(ctx, store, disk); err == nil && storedVersion == version {
		return nil
	}
	return store.PutVerified(ctx, GetMarkerName(DivergencePrefix, disk), wire.Encode(version), markerPriority)
}

// LoadDivergedVersion returns the version of the last RecordDivergence, or zero. A damaged marker covers every version.
func LoadDivergedVersion(ctx context.Context, store *objectstore.Store, disk ids.VMID) (uint64, error) {
	data, err := store.Get(ctx, GetMarkerName(DivergencePrefix, disk), markerPriority)
	switch {
	case errors.Is(err, objectstore.ErrNotFound):
		return 0, nil
	case objectstore.MayObjectBeLost(err):
		return math.MaxUint64, nil
	case err != nil:
		return 0, err
	}
	return wire.Decode[uint64](data)
}
