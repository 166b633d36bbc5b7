package standby

import (
	"context"
	"fmt"
	"math"
	"slices"

	"evac/internal/base/workqueue"
	"evac/internal/memory"
	"evac/internal/network/linksched"
)

const (
	// maxUnconfirmedBlocks bounds the messages that a broken stream makes the uploader repeat.
	maxUnconfirmedBlocks = 1024
	// activatingReadCount is the number of reads after which Linux moves a page to its active list.
	// That takes a lock which page allocation needs too, so it must not be left to a migration.
	activatingReadCount = 2
	// readerThread labels the page faults of this package in a region with missing pages.
	readerThread = math.MaxUint32 - 2
)

// uploader sends the pages of a Copy to one location. It belongs to one goroutine.
type uploader struct {
	*Copy
	destination location
	// stream is opened on first use.
	stream *blockStream
	// unconfirmed holds the pages that count as current although the holder may not have them.
	unconfirmed []selection
	contents    []byte
}

// startUploader returns a function that stops the uploader and waits for it.
func (c *Copy) startUploader(destination location) (stop func()) {
	if destination.Holder == 0 {
		return func() {}
	}
	ctx, cancel := context.WithCancel(c.ctx)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		(&uploader{Copy: c, destination: destination}).runUploads(ctx)
	}()
	return func() {
		cancel()
		<-stopped
	}
}

func (u *uploader) runUploads(ctx context.Context) {
	defer u.resetStream()
	for {
		err := u.uploadPages(ctx, u.unsent, refreshGrant{maxScore: maxColdScore, pageCount: math.MaxInt})
		if err == nil {
			err = u.uploadPages(ctx, u.stale, u.takeGrant())
		}
		if err == nil {
			err = u.confirmPages()
		}
		if err != nil && ctx.Err() == nil {
			u.manager.config.Logger.Debug("standby upload failed", "vm", u.guest.Name, "holder", u.destination.Holder, "error", err)
			u.resetStream()
			workqueue.Notify(u.uploadFailed)
		}
		select {
		case <-u.granted:
		case <-ctx.Done():
			return
		}
	}
}

func (c *Copy) takeGrant() refreshGrant {
	c.mu.Lock()
	defer c.mu.Unlock()
	grant := c.grant
	c.grant = refreshGrant{}
	return grant
}

// uploadPages makes one pass over set. It ends early for the sake of a migration.
func (u *uploader) uploadPages(ctx context.Context, set *memory.Bitmap, grant refreshGrant) error {
	for first := uint32(0); first < set.GetWordCount() && grant.pageCount > 0; first += segmentBlocks {
		var masks [segmentBlocks]uint64
		u.visitColdPages(set, first, func(offset uint32, bit int, score uint8) {
			if score <= grant.maxScore && grant.pageCount > 0 {
				masks[offset] |= 1 << bit
				grant.pageCount--
			}
		})
		for offset, mask := range masks {
			if mask == 0 {
				continue
			}
			if err := u.manager.sendThrottle.delayBlock(ctx, u.manager.computeSendDelay); err != nil {
				return err
			}
			if u.isSuspended() || u.manager.isYielding() {
				return nil
			}
			if err := u.uploadBlock(ctx, set, selection{block: first + uint32(offset), mask: mask}); err != nil {
				return err
			}
		}
	}
	return nil
}

// uploadBlock marks the pages as current before it reads them, so that the next collection applies
// any write that the read misses.
func (u *uploader) uploadBlock(ctx context.Context, set *memory.Bitmap, selected selection) (err error) {
	if u.stream == nil {
		header, pageCount := streamHeader{Location: u.destination}, u.guest.Region.GetPageCount()
		if u.stream, err = u.manager.openStream(ctx, u.destination.Holder, uploadStream, linksched.ClassStandby, header, pageCount); err != nil {
			return err
		}
	}
	pages := selected.appendPages(make([]uint32, 0, blockPages))
	u.mu.Lock()
	for _, page := range pages {
		set.Remove(page)
		u.current.Add(page)
	}
	u.mu.Unlock()
	u.unconfirmed = append(u.unconfirmed, selected)
	u.contents = slices.Grow(u.contents[:0], selected.getSizeBytes())[:selected.getSizeBytes()]
	for range activatingReadCount {
		if err := u.guest.Region.ReadPages(ctx, pages, u.contents, readerThread); err != nil {
			return err
		}
	}
	if err := u.stream.writeMessage(selected, u.stream.compressContents(u.contents)); err != nil || len(u.unconfirmed) < maxUnconfirmedBlocks {
		return err
	}
	return u.confirmPages()
}

// confirmPages returns when the holder has written every page that was sent. A holder that does
// not reply fails its renewals too, which stops the uploader.
func (u *uploader) confirmPages() error {
	if len(u.unconfirmed) == 0 {
		return nil
	}
	if err := u.stream.sendMessage(selection{}, nil); err != nil {
		return err
	}
	if _, _, err := u.stream.readMessage(); err != nil {
		return fmt.Errorf("wait for the confirmation of %d blocks: %w", len(u.unconfirmed), err)
	}
	u.unconfirmed = u.unconfirmed[:0]
	return nil
}

// resetStream closes the stream and treats the unconfirmed pages as lost.
func (u *uploader) resetStream() {
	if u.stream != nil {
		u.stream.close()
	}
	u.markUnsent(u.unconfirmed...)
	u.stream, u.unconfirmed = nil, nil
}

// markUnsent makes the next pass upload the pages again.
func (c *Copy) markUnsent(blocks ...selection) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, lost := range blocks {
		for _, page := range lost.appendPages(make([]uint32, 0, blockPages)) {
			c.current.Remove(page)
			c.stale.Remove(page)
			c.unsent.Add(page)
		}
	}
}
