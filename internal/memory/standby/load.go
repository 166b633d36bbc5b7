package standby

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"evac/internal/memory"
	"evac/internal/memory/migration"
	"evac/internal/network/linksched"
)

// Load is the target's side of a Delegation.
type Load struct {
	manager   *Manager
	key       migration.Key
	receiver  *migration.Receiver
	pageCount uint32
	ctx       context.Context
	cancel    context.CancelFunc
	release   func()
	// getLoadedPages returns the pages that are current in the replica at location.
	getLoadedPages func() *memory.Bitmap
	// manager.mu guards location, the replica that has supplied every loaded page, and handover.
	location location
	handover handover
}

// AcceptLoad lets the source of the migration of receiver delegate pages of region.
func (m *Manager) AcceptLoad(key migration.Key, region *memory.Region, receiver *migration.Receiver) *Load {
	l := &Load{manager: m, key: key, receiver: receiver, pageCount: region.GetPageCount(), release: m.yieldToMigration(), getLoadedPages: receiver.GetDelegatedPages}
	l.ctx, l.cancel = context.WithCancel(m.ctx)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.loads[key] = l
	return l
}

// Close ends the load without waiting for it: a closed Receiver refuses its pages.
func (l *Load) Close() {
	l.cancel()
	l.release()
	l.manager.mu.Lock()
	defer l.manager.mu.Unlock()
	if l.manager.loads[l.key] == l {
		delete(l.manager.loads, l.key)
	}
}

// serveVerification runs a load. The failure of all sources closes the stream, and the source retries or sends the rest.
func (m *Manager) serveVerification(stream *blockStream, header streamHeader) error {
	l, err := m.updateLoad(header.Key, func(l *Load) {
		if len(header.OtherSources) == 0 {
			l.location = header.Location
		}
	})
	if err != nil {
		return err
	}
	stream.pageCount = l.pageCount
	group, ctx := errgroup.WithContext(l.ctx)
	defer context.AfterFunc(ctx, stream.close)()
	// The workers share one queue, so a holder whose link other loads need supplies fewer blocks.
	sources := append([]location{header.Location}, header.OtherSources[:min(len(header.OtherSources), MaxHolderCount)]...)
	workerCount := m.countLoadWorkers(len(sources))
	requests, results := make(chan verification, workerCount), make(chan verification, workerCount)
	var endedCount atomic.Int32
	for index := range workerCount {
		group.Go(func() error {
			err := l.loadBlocks(ctx, sources[index%len(sources)], header.Seed, requests, results)
			if len(sources) > 1 && int(endedCount.Add(1)) < workerCount {
				return nil // The other sources supply the rest.
			}
			return err
		})
	}
	group.Go(func() error { return writeVerifications(ctx, stream, results) })
	group.Go(func() error { return readVerifications(ctx, stream, requests) })
	return group.Wait()
}

func (m *Manager) countLoadWorkers(sourceCount int) int {
	return max(m.getWorkerCount(), 2*sourceCount)
}

func readVerifications(ctx context.Context, stream *blockStream, requests chan<- verification) error {
	for {
		pages, hashes, err := stream.readMessage()
		if err != nil {
			return err
		}
		if len(hashes) != pages.countPages()*hashBytes {
			return fmt.Errorf("block %d has %d bytes of hashes for %d pages", pages.block, len(hashes), pages.countPages())
		}
		select {
		case requests <- verification{selection: pages, hashes: slices.Clone(hashes)}:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// pageReader returns the contents of pages, which are valid until the next call.
type pageReader func(pages selection) ([]byte, error)

// openReader returns a reader for one goroutine, which holds its resources until ctx ends.
func (l *Load) openReader(ctx context.Context, source location) (pageReader, error) {
	m := l.manager
	if source.Holder == m.config.Transport.GetHost() {
		held, err := m.getHeldCopy(source.ID)
		buffer := newBlockBuffer()
		return func(pages selection) ([]byte, error) { return m.loadPages(ctx, held, pages, buffer) }, err
	}
	stream, err := m.openStream(ctx, source.Holder, fetchStream, linksched.ClassMigration, streamHeader{Location: source, Key: l.key}, l.pageCount)
	return func(pages selection) ([]byte, error) {
		if err := stream.sendMessage(pages, nil); err != nil {
			return nil, err
		}
		received, contents, err := stream.readContents()
		if err != nil {
			return nil, fmt.Errorf("fetch block %d from host %s: %w", pages.block, source.Holder, err)
		}
		if received != pages {
			return nil, fmt.Errorf("holder sent block %d with mask %#x, expected block %d with mask %#x", received.block, received.mask, pages.block, pages.mask)
		}
		return contents, nil
	}, err
}

func (l *Load) loadBlocks(ctx context.Context, source location, seed uint64, requests <-chan verification, results chan<- verification) error {
	readPages, err := l.openReader(ctx, source)
	if err != nil {
		return err
	}
	pages := make([]uint32, 0, blockPages)
	for {
		var request verification
		select {
		case request = <-requests:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		contents, err := readPages(request.selection)
		if err != nil {
			return errors.Join(err, reportBlock(ctx, results, selection{block: request.block}))
		}
		var verified selection
		err = l.manager.config.BulkBudget.RunInSlot(ctx, func() error {
			// The source replaces or patches the pages that are not reported as verified.
			verified = selectVerifiedPages(request, contents, seed)
			return l.receiver.InstallDelegated(request.appendPages(pages), contents)
		})
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		// The receiver refuses a block of which the source has sent a page itself.
		if err != nil {
			verified.mask = 0
		}
		if err := reportBlock(ctx, results, verified); err != nil {
			return err
		}
	}
}

func reportBlock(ctx context.Context, results chan<- verification, verified selection) error {
	select {
	case results <- verification{selection: verified}:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// selectVerifiedPages returns the pages of contents that have the hashes of request.
func selectVerifiedPages(request verification, contents []byte, seed uint64) selection {
	verified := selection{block: request.block}
	for index, mask := 0, request.mask; mask != 0; index, mask = index+1, mask&(mask-1) {
		if xxh3.HashSeed(contents[index*memory.PageSize:][:memory.PageSize], seed) == binary.LittleEndian.Uint64(request.hashes[index*hashBytes:]) {
			verified.mask |= mask & -mask
		}
	}
	return verified
}
