package standby

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/memory"
	"evac/internal/memory/migration"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// maxSaveWorkerCount is lower than maxWorkerCount, because a holder writes one block of a file at a time.
const maxSaveWorkerCount = 8

// MaxUnreportedBytes is what an upload can send without a change of its progress.
const MaxUnreportedBytes = maxSaveWorkerCount * blockBytes

// savedUpload fills one pinned copy over upload streams. After a failure the copy needs a new pin, because a broken
// stream may still deliver an old version of a page.
type savedUpload struct {
	manager   *Manager
	location  location
	pageCount uint32
	seed      uint64
	// saved is set by pinCopy.
	saved vmrecord.SavedCopy

	mu       sync.Mutex
	rank     int
	streams  map[*transport.Stream]struct{}
	progress migration.Progress
}

// blockReader returns the contents of pages in a part of buffer, which is from newBlockBuffer. If it also returns their
// hashes, the holder is asked first whether it has them.
type blockReader func(ctx context.Context, pages selection, buffer []byte) (contents, hashes []byte, err error)

func (m *Manager) newSavedUpload(destination location, pageCount uint32) *savedUpload {
	return &savedUpload{
		manager: m, location: destination, pageCount: pageCount, seed: ids.New[uint64](),
		streams: map[*transport.Stream]struct{}{}, progress: migration.Progress{LastProgress: time.Now()},
	}
}

// GetHolder returns the host that receives the pages, without an incarnation.
func (u *savedUpload) GetHolder() vmrecord.Owner {
	member, _ := u.manager.config.Members.GetMember(u.location.Holder)
	return vmrecord.Owner{Host: u.location.Holder, Name: member.Name}
}

// SetRank orders the upload among the migrations on the link.
func (u *savedUpload) SetRank(rank int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.rank = rank
	for stream := range u.streams {
		stream.SetRank(rank)
	}
}

// GetProgress counts the pages that the holder is about to confirm as sent.
func (u *savedUpload) GetProgress() migration.Progress {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.progress
}

func (u *savedUpload) recordProgress(sentBytes int, remainingBytesChange int64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.progress.SentBytes, u.progress.LastProgress = u.progress.SentBytes+int64(sentBytes), time.Now()
	u.progress.RemainingBytes += remainingBytesChange
}

func (u *savedUpload) pinCopy(ctx context.Context, epoch ids.Epoch, moveCount uint32) error {
	u.saved = vmrecord.SavedCopy{Epoch: epoch, MoveCount: moveCount, Holder: u.location.Holder, CopyID: uint64(u.location.ID)}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	_, err := pinMethod.Call(ctx, u.manager.config.Transport, u.location.Holder, u.saved)
	return err
}

// blockQueue shares the blocks of a set of pages, in ascending order, among goroutines.
type blockQueue struct {
	pages     *memory.Bitmap
	nextBlock atomic.Uint32
}

// iterateBlocks yields the blocks that have pages, and that no other call has taken.
func (q *blockQueue) iterateBlocks(yield func(selection) bool) {
	for block := q.nextBlock.Add(1) - 1; block < q.pages.GetWordCount(); block = q.nextBlock.Add(1) - 1 {
		if mask := q.pages.GetWord(block); mask != 0 && !yield(selection{block: block, mask: mask}) {
			return
		}
	}
}

// sendPages returns when the holder's file has pages.
func (u *savedUpload) sendPages(ctx context.Context, pages *memory.Bitmap, readBlock blockReader) error {
	group, ctx := errgroup.WithContext(ctx)
	queue := &blockQueue{pages: pages}
	for range min(u.manager.getWorkerCount(), maxSaveWorkerCount, pages.GetCount()) {
		group.Go(func() error { return u.sendBlocks(ctx, queue, readBlock) })
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("send pages to host %s: %w", u.GetHolder().Name, err)
	}
	return nil
}

func (u *savedUpload) sendBlocks(ctx context.Context, queue *blockQueue, readBlock blockReader) error {
	header := streamHeader{Location: u.location, Seed: u.seed, Writer: u.saved}
	stream, err := u.manager.openStream(ctx, u.location.Holder, uploadStream, linksched.ClassMigration, header, u.pageCount)
	if err != nil {
		return err
	}
	defer stream.close()
	defer u.followRank(stream.connection.(*transport.Stream))()
	buffer := newBlockBuffer()
	for pages := range queue.iterateBlocks {
		contents, hashes, err := readBlock(ctx, pages, buffer)
		missing := pages
		if err == nil && hashes != nil {
			missing, contents, err = selectMissingPages(stream, pages, contents, hashes)
		}
		if err == nil && missing.mask != 0 {
			contents = stream.compressContents(contents)
			err = stream.sendMessage(missing, contents)
		}
		if err != nil {
			return err
		}
		u.recordProgress(len(contents)+len(hashes), -int64(pages.getSizeBytes()))
	}
	if err := stream.sendMessage(selection{}, nil); err != nil {
		return err
	}
	_, _, err = stream.readMessage()
	return err
}

func (u *savedUpload) followRank(stream *transport.Stream) (stop func()) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.streams[stream] = struct{}{}
	stream.SetRank(u.rank)
	return func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		delete(u.streams, stream)
	}
}

// selectMissingPages returns those of pages that the holder lacks, and moves their contents to the front.
func selectMissingPages(stream *blockStream, pages selection, contents, hashes []byte) (missing selection, missingContents []byte, err error) {
	if err := stream.writeTypedMessage(kindVerify, pages, hashes); err != nil {
		return missing, nil, err
	}
	if err := stream.writer.Flush(); err != nil {
		return missing, nil, err
	}
	matching, _, err := stream.readMessage()
	if err != nil {
		return missing, nil, err
	}
	missing, missingContents = selection{block: pages.block, mask: pages.mask &^ matching.mask}, contents[:0]
	for mask := missing.mask; mask != 0; mask &= mask - 1 {
		index := bits.OnesCount64(pages.mask & (mask&-mask - 1))
		missingContents = append(missingContents, contents[index*memory.PageSize:][:memory.PageSize]...)
	}
	return missing, missingContents, nil
}

// sealCopy follows the last page.
func (u *savedUpload) sealCopy(ctx context.Context, encodedManifest []byte) (vmrecord.SavedState, error) {
	_, err := sealMethod.Call(ctx, u.manager.config.Transport, u.location.Holder, sealRequest{Copy: u.saved, Manifest: encodedManifest})
	return vmrecord.SavedState{Copy: u.saved, HolderName: u.GetHolder().Name, Digest: sha256.Sum256(encodedManifest)}, err
}
