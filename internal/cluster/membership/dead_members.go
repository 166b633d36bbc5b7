package membership

import (
	"context"
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/network/transport"
)

const (
	// answerTimeout lets the transport find a relay.
	answerTimeout     = 3 * time.Second
	pingRetryInterval = 250 * time.Millisecond
)

// ListDeadMembers implements Directory.
func (g *Gossip) ListDeadMembers(maxAge time.Duration) (dead []Member) {
	t := g.table
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, e := range t.entries {
		if !e.Member.Alive && time.Since(e.deathTime) <= maxAge {
			dead = append(dead, e.Member)
		}
	}
	sortMembers(dead)
	return dead
}

// ListDeadMembers ignores the age, which a Static does not record.
func (d staticDirectory) ListDeadMembers(time.Duration) (dead []Member) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, member := range d.members {
		if !member.Alive && member.ID != d.local {
			dead = append(dead, member)
		}
	}
	sortMembers(dead)
	return dead
}

// IsAnswering reports whether host answers a call within a few seconds, directly or through a relay. A decision that
// takes a dead member for one that has ended must ask it first.
func IsAnswering(ctx context.Context, t *transport.Transport, host ids.HostID) bool {
	ctx, cancel := context.WithTimeout(ctx, t.ScaleTimeout(answerTimeout))
	defer cancel()
	for {
		if _, err := transport.PingMethod.Call(ctx, t, host, struct{}{}); err == nil {
			return true
		}
		if workqueue.Sleep(ctx, pingRetryInterval) != nil {
			return false
		}
	}
}

// SelectAnsweringMembers returns those of members for which IsAnswering is true, in their order.
func SelectAnsweringMembers(ctx context.Context, t *transport.Transport, members []Member) []Member {
	answering := make([]Member, len(members))
	var calls sync.WaitGroup
	for index, member := range members {
		calls.Go(func() {
			if IsAnswering(ctx, t, member.ID) {
				answering[index] = member
			}
		})
	}
	calls.Wait()
	return slices.DeleteFunc(answering, func(member Member) bool { return member.ID == 0 })
}
