package blockstore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"evac/internal/base/workqueue"
)

// A long copy reads from all of its sources at once. That gains nothing by itself, but lets
// selectCopyPriority move load from busy uplinks to idle ones (journal/repair-scheduling.md).

// stripeDelay is how long a copy uses a single source. Small disks are done by then.
const stripeDelay = time.Second

var errStarved = errors.New("copy receives too little of the links")

// extentCursor assigns each extent to at most one of several passes, which all ascend.
type extentCursor struct {
	mu   sync.Mutex
	next int64
}

func (c *extentCursor) claimExtent(extent int64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	isFree := extent >= c.next
	c.next = max(c.next, extent+1)
	return isFree
}

// copyStriped runs one pass per source until one of them has copied extents and reached the end, and
// returns its source. It guarantees nothing about the blocks: the extents that other passes had
// claimed are missing. No pass stores a block after it returns.
func (a *rebuildAttempt) copyStriped(ctx context.Context, sources []copySource) (copySource, error) {
	s := a.worker.store
	starvation := s.newStarvationTimer(ctx)
	defer starvation.stop()
	var (
		cursor   extentCursor
		passes   sync.WaitGroup
		errs     = make([]error, len(sources))
		finished = make(chan copySource, len(sources))
	)
	for index, source := range sources {
		hasClaimed := false
		pass := copyPass{
			source: source, reportProgress: starvation.reset, stop: starvation.expired,
			claimExtent: func(extent int64) bool {
				isClaimed := cursor.claimExtent(extent)
				hasClaimed = hasClaimed || isClaimed
				return isClaimed
			},
		}
		passes.Go(func() {
			for {
				hasClaimed = false
				if _, errs[index] = a.runPass(ctx, pass); errs[index] == nil {
					break
				}
				if workqueue.Sleep(pass.stop, workerRetryInterval) != nil {
					return
				}
			}
			if hasClaimed {
				finished <- source
				starvation.stop()
			}
		})
	}
	passes.Wait()
	if len(finished) > 0 {
		return <-finished, nil
	}
	if index := slices.Index(errs, nil); index >= 0 {
		return sources[index], nil
	}
	return copySource{}, fmt.Errorf("%w: %w", errStarved, errors.Join(errs...))
}
