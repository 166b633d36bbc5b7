package replicastore

import (
	"errors"
	"fmt"
	"io/fs"

	"evac/internal/base/removal"
)

// Format version 3 saved the values that a resync replaced in a file of their own, the former image. Nothing reads it any more.

// HasUnfilledGap reports whether the replica may lack a write from before the end of its gap.
func (s State) HasUnfilledGap() bool { return s.GetWholeProgress().IsBefore(s.Base) }

func (d directory) getFormerImagePath(id fileID) string {
	return d.getPath(fmt.Sprintf("former-%016x", id))
}

func (d directory) removeFormerImage(id fileID) error {
	if _, err := d.fs.Stat(d.getFormerImagePath(id)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return removal.FormerImages.RemoveFile(d.fs, d.getFormerImagePath(id))
}

// releaseFormerImage removes the saved blocks unless the gap or a repair may need them. After a failure, the next start does that.
func (r *Replica) releaseFormerImage() {
	if status, err := r.GetStatus(); err == nil && !status.HasUnfilledGap() && status.DamagedExtentCount == 0 {
		_ = r.engine.directory.removeFormerImage(r.identity.FileID)
	}
}
