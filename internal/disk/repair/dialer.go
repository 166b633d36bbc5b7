package repair

import (
	"context"
	"slices"
	"sync"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/diskpeers"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// streamDialer opens the streams of one pass. It can begin before the pass has a plan, so that the handshakes of an urgent copy
// overlap with the poll of its sources. It is safe for concurrent use.
type streamDialer struct {
	node diskpeers.Node

	mu sync.Mutex
	// pending has a channel for each unused result of startDials, which receives the stream, or nil after a failure.
	pending map[ids.HostID]chan *transport.Stream
}

// listUrgentSources returns the complete replicas of record if fewer than two of them stay, and otherwise nil.
func listUrgentSources(record diskrecord.Record, isStable func(ids.HostID) bool) []ids.HostID {
	sources := record.ListCompleteHosts()
	if leaving := slices.DeleteFunc(slices.Clone(sources), isStable); len(leaving) == 0 || len(sources)-len(leaving) >= diskrecord.MinCopyCount {
		return nil
	}
	return sources
}

// startDials must precede every other call. The caller must call closeUnused.
func (d *streamDialer) startDials(ctx context.Context, hosts []ids.HostID) {
	d.pending = map[ids.HostID]chan *transport.Stream{}
	for _, host := range hosts {
		if host != d.node.Transport.GetHost() {
			result := make(chan *transport.Stream, 1)
			d.pending[host] = result
			go func() {
				stream, _ := d.dialHost(ctx, host, linksched.ClassRepair) // openStream tries again.
				result <- stream
			}()
		}
	}
}

func (d *streamDialer) dialHost(ctx context.Context, host ids.HostID, class linksched.Class) (*transport.Stream, error) {
	ctx, cancel := d.node.LimitCall(ctx, host, diskpeers.CallTimeout)
	defer cancel()
	return d.node.Transport.OpenStream(ctx, host, streamName, class)
}

// openStream returns a stream of class, which the caller must close.
func (d *streamDialer) openStream(ctx context.Context, host ids.HostID, class linksched.Class) (*transport.Stream, error) {
	d.mu.Lock()
	result := d.pending[host]
	delete(d.pending, host)
	d.mu.Unlock()
	if result != nil {
		select {
		case stream := <-result:
			if stream != nil {
				stream.SetClass(class)
				return stream, nil
			}
		case <-ctx.Done():
			go closeDialResult(result)
		}
	}
	return d.dialHost(ctx, host, class)
}

// closeUnused does not block.
func (d *streamDialer) closeUnused() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, result := range d.pending {
		go closeDialResult(result)
	}
	d.pending = nil
}

func closeDialResult(result <-chan *transport.Stream) {
	if stream := <-result; stream != nil {
		stream.Close()
	}
}
