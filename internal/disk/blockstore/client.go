package blockstore

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/diskpeers"
	"evac/internal/disk/replicastore"
	"evac/internal/network/transport"
)

const (
	// A summary is not paced, so it lists what the link carries in summaryLinkTime, within these bounds.
	minSummaryExtentCount = 256
	maxSummaryExtentCount = 1 << 15
	summaryLinkTime       = 40 * time.Millisecond
	// extentSummaryBytes is the approximate length of an encoded replicastore.ExtentSummary.
	extentSummaryBytes = 32
)

// callHost performs a control request with callTimeout.
func callHost[Request, Response any](ctx context.Context, s *Store, method transport.Method[Request, Response],
	host ids.HostID, request Request,
) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, err := method.Call(ctx, s.config.Transport, host, request)
	if err != nil {
		err = fmt.Errorf("%s on host %s: %w", method.Name, host, err)
	}
	return response, err
}

// fetchBlocks performs a request whose response has blocks.
func fetchBlocks[Header any](ctx context.Context, s *Store, method transport.RawMethod, host ids.HostID, request any,
) (header Header, blocks []replicastore.Block, err error) {
	response, err := method.Call(ctx, s.config.Transport, host, replicastore.EncodeMessage(request, nil))
	if err != nil {
		return header, nil, fmt.Errorf("%s on host %s: %w", method.Name, host, err)
	}
	return replicastore.DecodeMessage[Header](response)
}

// fetchWindow is fetchBlocks for the blocks in flight. It allows for a writer whose link, and therefore window, is larger than the local one.
func fetchWindow[Header any](ctx context.Context, s *Store, method transport.RawMethod, host ids.HostID, request any) (Header, []replicastore.Block, error) {
	ctx, cancelCall := s.cancelOnSuspicion(ctx, host)
	defer cancelCall()
	ctx, cancel := context.WithTimeout(ctx, callTimeout+s.estimateLinkTime(maxWindowBlockCount*blockSize))
	defer cancel()
	return fetchBlocks[Header](ctx, s, method, host, request)
}

func (s *Store) fetchChanges(ctx context.Context, host ids.HostID, request changesRequest) (replicastore.Batch, replicastore.Status, error) {
	response, blocks, err := fetchWindow[changesResponse](ctx, s, changesMethod, host, request)
	response.Batch.Blocks = blocks
	return response.Batch, response.Status, err
}

// fetchSummaries yields consecutive summaries of host's replica that cover the extents from first up
// to end, or an error as its last element.
func (s *Store) fetchSummaries(ctx context.Context, host ids.HostID, disk ids.VMID, first, end int64, checkpoint diskrecord.Stamp) iter.Seq2[replicastore.Summary, error] {
	return func(yield func(replicastore.Summary, error) bool) {
		for first < end {
			maxCount := diskpeers.ComputeLinkBytes(s.getLinkRate(), summaryLinkTime, maxSummaryExtentCount*extentSummaryBytes) / extentSummaryBytes
			summary, err := callHost(ctx, s, summaryMethod, host, summaryRequest{
				Disk: disk, FirstExtent: first, MaxCount: max(int(maxCount), minSummaryExtentCount), Checkpoint: checkpoint,
			})
			if err == nil {
				err = summary.ValidateRange(first, replicastore.MaxSizeBytes/extentBytes)
			}
			if !yield(summary, err) || err != nil {
				return
			}
			first = summary.End
		}
	}
}

// getLinkRate returns bytes per second, or zero if the link is unlimited.
func (s *Store) getLinkRate() int64 { return s.config.Transport.GetScheduler().GetRate() }

// describeSourceFailure keeps the failed storage of a copy's source from being taken for the local one.
func describeSourceFailure(err error) error {
	if errors.Is(err, replicastore.ErrStorageFailed) {
		return fmt.Errorf("source of the copy: %s", err.Error())
	}
	return err
}
