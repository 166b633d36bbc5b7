package standby

import (
	"context"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/memory"
	"evac/internal/memory/pagedelta"
	"evac/internal/network/linksched"
)

const (
	// maxUnconfirmedBlocks bounds the messages that a broken stream makes the uploader repeat.
	maxUnconfirmedBlocks = 1024
	// messageOverheadBytes covers the headers of a message in a packet of its own, and a packet that renews the credit.
	messageOverheadBytes = 200
	// activatingReadCount is the number of reads after which Linux moves a page to its active list.
	// That takes a lock which page allocation needs too, so it must not be left to a migration.
	activatingReadCount = 2
	// readerThread labels the page faults of this package in a region with missing pages.
	readerThread = math.MaxUint32 - 2
)

// uploader sends the pages of one replica. It belongs to one goroutine.
type uploader struct {
	*replica
	copy *Copy
	// stream is opened on first use, with a new codec.
	stream *blockStream
	codec  pagedelta.Codec
	// unconfirmed holds the pages that count as current although the holder may not have them.
	unconfirmed []claimedPages
	// sweepPage is where the refresh continues. The stale pages that follow it have been stale longest.
	sweepPage uint32
	// wireBytes counts both directions. debtBytes is by how much the refreshes have exceeded their grants.
	wireBytes, debtBytes  float64
	contents, patchBuffer []byte
	pack                  pack
	deferral              deferral
}

// claimedPages have been moved from origin to the current pages.
type claimedPages struct {
	selection
	origin *memory.Bitmap
}

// startUploader sets r.stopUploader.
func (c *Copy) startUploader(r *replica) {
	ctx, cancel := context.WithCancel(c.ctx)
	var task sync.WaitGroup
	task.Go(func() { (&uploader{replica: r, copy: c}).runUploads(ctx) })
	r.stopUploader = func() {
		cancel()
		task.Wait()
	}
}

func (u *uploader) runUploads(ctx context.Context) {
	defer u.resetStream()
	for {
		var err error
		isDeferred := u.shouldDeferUploads()
		if !isDeferred {
			if err = u.fillPages(ctx); err == nil {
				err = u.confirmPages(ctx)
			}
		}
		if err == nil {
			err = u.useGrant(ctx, u.deferral.adjustGrant(u.takeGrant(), isDeferred))
		}
		if err != nil && ctx.Err() == nil {
			u.manager.config.Logger.Debug("standby upload failed", "vm", u.guest.Name, "holder", u.location.Holder, "error", err)
			u.resetStream()
			workqueue.Notify(u.copy.changed)
		} else if err == nil && u.detectFill() {
			workqueue.Notify(u.copy.changed)
		}
		select {
		case <-u.granted:
		case <-ctx.Done():
			return
		}
	}
}

// isPaused also holds on the hosts that a wave does not involve. The fills that replace the lost copies are several times
// the bytes of its migrations, and share the network and the holders' processors with them.
func (u *uploader) isPaused() bool {
	return u.copy.isSuspended() || (u.manager.isYielding() || u.manager.config.Waves.IsEvacuating()) && !u.isCatchingUp()
}

// visitBlocks calls upload for the pages of each block of set that have at most maxScore, from firstPage to the end of
// memory, until upload returns false. It reports whether it has reached the end, which it does not during a migration.
func (u *uploader) visitBlocks(ctx context.Context, set *memory.Bitmap, firstPage uint32, maxScore uint8, upload func(selection) (bool, error)) (bool, error) {
	for first := firstPage / blockPages; first < set.GetWordCount(); first += segmentBlocks {
		var masks [segmentBlocks]uint64
		u.visitPages(set, first, maxScore, func(offset uint32, bit int, _ uint8) {
			if (first+offset)*blockPages+uint32(bit) >= firstPage {
				masks[offset] |= 1 << bit
			}
		})
		for offset, mask := range masks {
			if mask == 0 {
				continue
			}
			if err := u.manager.sendThrottle.delayBlock(ctx, u.manager.computeSendDelay); err != nil || u.isPaused() {
				return false, err
			}
			if continues, err := upload(selection{block: first + uint32(offset), mask: mask}); err != nil || !continues {
				return false, err
			}
		}
	}
	return true, nil
}

// fillPages makes one pass over the unsent pages, which need no grant.
func (u *uploader) fillPages(ctx context.Context) error {
	_, err := u.visitBlocks(ctx, u.unsent, 0, u.getMaxUploadScore(), func(pages selection) (bool, error) {
		if !u.canFill() || u.shouldPostponeFill() {
			return false, nil
		}
		if err := u.delayFill(ctx, pages); err != nil {
			return false, err
		}
		if err := u.claimPages(ctx, u.unsent, pages); err != nil {
			return false, err
		}
		for range activatingReadCount {
			if err := u.readGuestPages(ctx, pages); err != nil {
				return false, err
			}
		}
		return true, u.sendContents(ctx, pages, true)
	})
	return err
}

// useGrant probes, and then continues the sweep over the stale pages, which wraps around at most once.
func (u *uploader) useGrant(ctx context.Context, grant refreshGrant) error {
	if u.isPaused() {
		return nil
	}
	if err := u.probePatches(ctx, grant.probePageCount); err != nil {
		return err
	}
	if u.isCatchingUp() {
		grant.maxScore, grant.wireBytes = u.getMaxUploadScore(), u.manager.fillLimiter.Tokens()
		defer func(startBytes float64) { u.manager.fillLimiter.ReserveN(time.Now(), int(u.wireBytes-startBytes)) }(u.wireBytes)
	}
	patches, limitBytes := u.getPatchEstimate(), u.wireBytes+grant.wireBytes-u.debtBytes
	defer func() { u.debtBytes = max(u.wireBytes-limitBytes, 0) }()
	if u.wireBytes >= limitBytes {
		return nil
	}
	bytesPerPage := u.estimateRefreshBytesPerPage(patches)
	var batch []selection
	// batchBytes is the expected cost of batch.
	var batchBytes float64
	sendBatch := func() error {
		defer func() { batch, batchBytes = batch[:0], 0 }()
		return u.refreshBlocks(ctx, batch, patches.getSavedFraction() > 0)
	}
	addBlock := func(pages selection) (bool, error) {
		for maxCount := math.Ceil((limitBytes - u.wireBytes - batchBytes) / bytesPerPage); float64(pages.countPages()) > maxCount; {
			pages.mask &^= 1 << (bits.Len64(pages.mask) - 1)
		}
		u.sweepPage, batch, batchBytes = uint32(pages.getEndPage()), append(batch, pages), batchBytes+float64(pages.countPages())*bytesPerPage
		isLast := batchBytes >= limitBytes-u.wireBytes
		if !isLast && len(batch) < maxQueryCount {
			return true, nil
		}
		err := sendBatch()
		return !isLast && u.wireBytes < limitBytes, err
	}
	for _, firstPage := range [...]uint32{u.sweepPage, 0} {
		isAtEnd, err := u.visitBlocks(ctx, u.stale, firstPage, grant.maxScore, addBlock)
		if err == nil {
			err = sendBatch()
		}
		if err != nil {
			return err
		}
		if !isAtEnd || u.wireBytes >= limitBytes {
			break
		}
	}
	return u.confirmPages(ctx)
}

func (u *uploader) refreshBlocks(ctx context.Context, batch []selection, usesPatches bool) (err error) {
	if len(batch) == 0 {
		return nil
	}
	if err := u.claimPages(ctx, u.stale, batch...); err != nil {
		return err
	}
	pageCount := 0
	for _, pages := range batch {
		pageCount += pages.countPages()
	}
	startBytes := u.wireBytes + float64(len(batch))*messageOverheadBytes
	if usesPatches {
		startBytes += float64(2*len(batch))*messageOverheadBytes + float64(pageCount)*pagedelta.SignatureBytes*wireOverhead
		err = u.uploadPatches(ctx, batch)
	} else {
		for index := 0; index < len(batch) && err == nil; index++ {
			err = u.uploadContents(ctx, batch[index])
		}
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.refreshedBytes += max(u.wireBytes-startBytes, 0)
	u.patches.probedStaleCount = max(u.patches.probedStaleCount-pageCount, 0)
	return err
}

// claimPages marks the pages as current before they are read, so that the next collection applies
// any write that the read misses.
func (u *uploader) claimPages(ctx context.Context, origin *memory.Bitmap, blocks ...selection) error {
	if len(u.unconfirmed) >= maxUnconfirmedBlocks {
		if err := u.confirmPages(ctx); err != nil {
			return err
		}
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.movePagesLocked(u.current, blocks...)
	for _, pages := range blocks {
		u.unconfirmed = append(u.unconfirmed, claimedPages{pages, origin})
	}
	return nil
}

// readGuestPages sets u.contents.
func (u *uploader) readGuestPages(ctx context.Context, pages selection) error {
	u.contents = slices.Grow(u.contents[:0], pages.getSizeBytes())[:pages.getSizeBytes()]
	return u.guest.Region.ReadPages(ctx, pages.appendPages(make([]uint32, 0, blockPages)), u.contents, readerThread)
}

func (u *uploader) uploadContents(ctx context.Context, pages selection) error {
	if err := u.readGuestPages(ctx, pages); err != nil {
		return err
	}
	return u.sendContents(ctx, pages, false)
}

func (u *uploader) openUploadStream(ctx context.Context) (err error) {
	if u.stream == nil {
		u.codec.Seed = ids.New[uint64]()
		header, pageCount := streamHeader{Location: u.location, Seed: u.codec.Seed}, u.guest.Region.GetPageCount()
		u.stream, err = u.manager.openStream(ctx, u.location.Holder, uploadStream, linksched.ClassStandby, header, pageCount)
	}
	return err
}

// writeUpload may leave the message in the write buffer. It compresses page contents.
func (u *uploader) writeUpload(ctx context.Context, kind messageKind, pages selection, payload []byte) error {
	if err := u.openUploadStream(ctx); err != nil {
		return err
	}
	if kind == kindContents {
		payload = u.stream.compressContents(payload)
	}
	u.countMessage(payload)
	return u.stream.writeTypedMessage(kind, pages, payload)
}

func (u *uploader) readReply() (selection, []byte, error) {
	pages, payload, err := u.stream.readMessage()
	u.countMessage(payload)
	return pages, payload, err
}

func estimateMessageBytes(payload []byte) float64 {
	return messageOverheadBytes + wireOverhead*float64(len(payload))
}

func (u *uploader) countMessage(payload []byte) {
	wireBytes := estimateMessageBytes(payload)
	u.wireBytes += wireBytes
	if !u.isInZone {
		u.manager.crossZoneBytes.Add(int64(wireBytes))
	}
}

// GetCrossZoneBytes returns the wire bytes, in both directions, of this host's direct fills and refreshes in other zones.
func (m *Manager) GetCrossZoneBytes() int64 { return m.crossZoneBytes.Load() }

// confirmPages returns when the holder has written every page that was sent. A holder that does
// not reply fails its renewals too, which stops the uploader.
func (u *uploader) confirmPages(ctx context.Context) error {
	if len(u.unconfirmed) == 0 {
		return nil
	}
	if err := u.flushPack(ctx); err != nil {
		return err
	}
	if err := u.writeUpload(ctx, kindContents, selection{}, nil); err != nil {
		return err
	}
	if err := u.stream.writer.Flush(); err != nil {
		return err
	}
	if _, _, err := u.readReply(); err != nil {
		return fmt.Errorf("wait for the confirmation of %d blocks: %w", len(u.unconfirmed), err)
	}
	u.unconfirmed, u.pack = u.unconfirmed[:0], pack{resumeTime: u.pack.resumeTime}
	return nil
}

// resetStream closes the stream and returns the unconfirmed pages to their sets.
func (u *uploader) resetStream() {
	if u.stream != nil {
		u.stream.close()
	}
	u.resetPack()
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, claimed := range slices.Backward(u.unconfirmed) {
		u.movePagesLocked(claimed.origin, claimed.selection)
	}
	u.stream, u.unconfirmed = nil, nil
}
