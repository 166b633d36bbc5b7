package migration

import (
	"slices"

	"evac/internal/base/bufferpool"
	"evac/internal/memory"
	"evac/internal/memory/pagedelta"
)

// answerQuery needs no lock on the pages: a patch for a page that has changed since is rejected.
func (r *Receiver) answerQuery(session *receiveSession, streamIndex uint8, payload []byte) error {
	pages, err := decodeQuery(payload)
	if err != nil {
		return err
	}
	buffer := bufferpool.Acquire(1 + len(pages)*pagedelta.SignatureBytes)
	defer buffer.Release()
	reply := append(buffer.Bytes[:0], streamIndex)
	if err := r.region.VisitPages(pages, func(_ int, content []byte) { reply = session.codec.AppendSignature(reply, content) }); err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	session.enqueueLocked(messageSignatures, reply)
	return nil
}

// installPatches patches copies of the stored pages, and installs those that have their hash. It
// removes the others from pages.patchedPages, and returns the mask of their entries.
func (r *Receiver) installPatches(codec pagedelta.Codec, pages *frame) (rejected uint64, err error) {
	buffer := bufferpool.Acquire(len(pages.patches) * memory.PageSize)
	defer buffer.Release()
	contents, changed, accepted := buffer.Bytes[:0], make([]uint32, 0, maxFramePages), make([]uint32, 0, maxFramePages)
	err = r.region.VisitPages(pages.patchedPages, func(index int, content []byte) {
		page, patch := pages.patchedPages[index], pages.patches[index]
		var isValid bool
		// After the handoff, only InstallPages makes a page present.
		if len(patch.data) == pagedelta.HeaderBytes && !pages.isFinal {
			isValid = codec.MatchesPage(content, patch.data)
		} else if extended := append(contents, content...); codec.ApplyPatch(extended[len(contents):], patch.data) {
			isValid, contents, changed = true, extended, append(changed, page)
		}
		if isValid {
			accepted = append(accepted, page)
		} else {
			rejected |= 1 << patch.entryIndex
		}
	})
	pages.patchedPages = append(pages.patchedPages[:0], accepted...)
	if err == nil && len(changed) > 0 {
		err = r.region.InstallPages(changed, contents)
	}
	return rejected, err
}

// clearUntrusted clears the stored pages that the source has neither confirmed nor declared missing,
// which are zero on the source. The caller holds installMu for writing.
func (r *Receiver) clearUntrusted(missing *memory.Bitmap) error {
	if r.untrusted.RemoveAll(missing); r.untrusted.GetCount() == 0 {
		return nil
	}
	for pages := range slices.Chunk(slices.Collect(r.untrusted.IterateAll()), memory.MaxBatchPages) {
		if err := r.region.InstallPages(pages, nil); err != nil {
			return err
		}
	}
	return nil
}
