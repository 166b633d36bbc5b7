package replicastore

import (
	"bytes"
	"errors"
)

// VerifyIndex compares the stored journal key and table chunks with those in memory, and stores them
// again if they differ. Only a replay reads them otherwise, and by then the copies in memory are gone.
func (r *Replica) VerifyIndex() error {
	r.mu.RLock()
	isCreated := r.recordNumber > 0
	r.mu.RUnlock()
	if err := r.acquireFiles(); err != nil {
		return err
	}
	defer r.users.Done()
	if !isCreated {
		return nil
	}
	for index := range countChunks(r.GetExtentCount()) {
		r.verifyChunk(index)
	}
	header := make([]byte, BlockSize)
	if r.files.index.readRange(header, 0) == nil && bytes.Equal(header, r.files.header) {
		return nil
	}
	r.reportDamage(0)
	err := errors.Join(r.files.index.writeRange(r.files.header, 0), r.files.index.syncWrites())
	r.journal.stop(err)
	return r.describeStorageFailure(err)
}

func (r *Replica) verifyChunk(index int64) {
	// A table commit changes the reference before it writes the chunk.
	commitPhase := r.engine.commitPhase.Load()
	var reference chunkReference
	r.mu.RLock()
	c := r.table.chunks[index]
	if c != nil {
		reference = c.reference
	}
	r.mu.RUnlock()
	content := new(page)
	if file, offset := r.files.locateChunk(reference); reference.Digest == 0 || file.readRange(content[:], offset) == nil && computeDigest(content) == reference.Digest {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	// A chunk that the replay has lost keeps its reference; see loadTable.
	if c.isDirty = c.isDirty || computeDigest(c.encodeRows()) == c.reference.Digest; !c.isDirty {
		return
	}
	r.journal.requestCommit()
	if commitPhase%2 == 0 && commitPhase == r.engine.commitPhase.Load() {
		r.reportDamage(index * chunkRowCount)
	}
}

// RequestTableCommit soon makes a replay independent of the journal so far, and of the stored entry pages
// that have since changed in memory. Nothing else reads those, so damage to them would stay hidden.
func (e *Engine) RequestTableCommit() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.journal.requestCommit()
}
