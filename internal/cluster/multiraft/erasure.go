package multiraft

import (
	"context"
	"errors"
	"math"

	"evac/internal/base/durable"
)

// EraseRemovedData returns when no file of the store has the state or the log of a removed replica. Deleted values otherwise stay in
// tables and recycled logs. It blocks all writes for about twenty syncs, so it suits a host without replicas.
func (n *Node) EraseRemovedData(ctx context.Context) error {
	_, err := callOnLoop(ctx, n, func(respond func(struct{})) {
		n.pending.mustRewrite, n.isStoreErased = n.pending.mustRewrite || !n.isStoreErased, true
		n.runAfterWrite(func() { respond(struct{}{}) })
	})
	return err
}

// rewriteFiles leaves only the current values in the files. Pebble recycles no log of an earlier Open.
func (s *store) rewriteFiles() error {
	return s.runCall("rewrite", func() error {
		if err := errors.Join(s.db.Flush(), s.db.Compact(s.health, []byte{0}, []byte{math.MaxUint8}, false)); err != nil {
			return err
		}
		// Open deletes the earlier logs in the background, and only Close waits for that.
		for range 2 {
			if err := s.db.Close(); err != nil {
				return err
			}
			if err := s.openDatabase(); err != nil {
				return err
			}
		}
		return durable.SyncDirectory(s.files, s.path)
	})
}
