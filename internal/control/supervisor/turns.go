package supervisor

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/membership"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// The members of an anti-affinity group take turns at their cutovers, so that they do not pause at once. The
// turns are advisory: one host, which the group's name selects, keeps them in memory.
const (
	// turnDuration exceeds the promised pause, so a turn needs no release.
	turnDuration = 300 * time.Millisecond
	// maxTurnDelay bounds the wait of one migration, as does the time until the deadline divided by pauseDelayDivisor.
	maxTurnDelay = 5 * time.Second
)

type turnRequest struct {
	Group string   `cbor:"1,keyasint"`
	VM    ids.VMID `cbor:"2,keyasint"`
}

// turnMethod returns zero if the VM has the turn, or else the rest of the current one.
var turnMethod = transport.Method[turnRequest, time.Duration]{Name: "supervisor.claim-turn", Class: linksched.ClassControl}

type turn struct {
	vm      ids.VMID
	endTime time.Time
}

func serveTurns(t *transport.Transport) {
	var mu sync.Mutex
	turns := map[string]turn{}
	turnMethod.Handle(t, func(_ context.Context, _ ids.HostID, request turnRequest) (time.Duration, error) {
		mu.Lock()
		defer mu.Unlock()
		now := time.Now()
		maps.DeleteFunc(turns, func(_ string, current turn) bool { return !current.endTime.After(now) })
		if current, isTaken := turns[request.Group]; isTaken && current.vm != request.VM {
			return current.endTime.Sub(now), nil
		}
		turns[request.Group] = turn{request.VM, now.Add(turnDuration)}
		return 0, nil
	})
}

// precopyUntilTurn repeats precopy after each wait, so that the pause does not carry the pages written meanwhile.
func (o *outgoingMigration) precopyUntilTurn(precopy func() error) error {
	for waited := time.Duration(0); ; {
		if err := precopy(); err != nil {
			return err
		}
		o.mu.Lock()
		group, maxDelay := o.record.Spec.AntiAffinityGroup, maxTurnDelay
		if !o.options.Deadline.IsZero() {
			maxDelay = min(maxDelay, time.Until(o.options.Deadline)/pauseDelayDivisor)
		}
		o.mu.Unlock()
		if group == "" {
			return nil
		}
		delay := o.claimTurn(group)
		if waited += delay; delay == 0 || waited > maxDelay {
			return nil
		}
		if workqueue.Sleep(o.handoffCtx, delay) != nil {
			return context.Cause(o.handoffCtx)
		}
	}
}

// claimTurn returns zero if the coordinator of the turns does not answer.
func (o *outgoingMigration) claimTurn(group string) time.Duration {
	coordinator, bestScore := o.Transport.GetHost(), uint64(0)
	for _, member := range o.Members.ListMembers() {
		// A leaving host counts, because the sources of a wave learn of its notices at different times.
		if score := xxh3.HashStringSeed(group, uint64(member.ID)); member.Role == membership.RoleAgent && member.Alive && score > bestScore {
			coordinator, bestScore = member.ID, score
		}
	}
	ctx, cancel := context.WithTimeout(o.handoffCtx, turnDuration/3)
	defer cancel()
	delay, _ := turnMethod.Call(ctx, o.Transport, coordinator, turnRequest{group, o.key.VM})
	return delay
}
