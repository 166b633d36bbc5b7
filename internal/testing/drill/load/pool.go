package load

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/testing/drill/history"
)

const (
	maxDialersPerPool = 16
	retryInterval     = 100 * time.Millisecond
)

// pool keeps a connection open in each of its slots.
type pool struct {
	session *session

	mu    sync.Mutex
	slots []*connection // nil while a slot has no usable connection
	// dialQueue lists the slots that wait for a dialer. dialing also holds those that have one.
	dialQueue   []int
	dialing     map[int]bool
	dialerCount int
	// dialerLimit grows by one with each successful dial and returns to one after a failure. Without
	// it, the retries of all pools keep an overloaded gateway's queue longer than dialTimeout.
	dialerLimit int
}

func newPool(s *session) *pool { return &pool{session: s, dialing: map[int]bool{}, dialerLimit: 1} }

// resizePool opens or retires connections until the pool has slotCount of them.
func (p *pool) resizePool(slotCount int) {
	p.mu.Lock()
	removed := slices.Clone(p.slots[min(slotCount, len(p.slots)):])
	p.slots = p.slots[:min(slotCount, len(p.slots))]
	for len(p.slots) < slotCount {
		p.slots = append(p.slots, nil)
		p.enqueueDialLocked(len(p.slots) - 1)
	}
	p.mu.Unlock()
	for _, c := range removed {
		if c != nil {
			c.retireConnection()
		}
	}
}

// replaceConnection opens a new connection for a slot and then retires the old one.
func (p *pool) replaceConnection(slot int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.enqueueDialLocked(slot)
}

// getConnection returns the connection of a slot, or nil.
func (p *pool) getConnection(slot int) *connection {
	p.mu.Lock()
	defer p.mu.Unlock()
	if slot >= len(p.slots) {
		return nil
	}
	return p.slots[slot]
}

// selectConnection returns the connection with the fewest pending calls, or nil.
func (p *pool) selectConnection() (selected *connection) {
	p.mu.Lock()
	defer p.mu.Unlock()
	var fewestCalls int
	for _, c := range p.slots {
		if c == nil {
			continue
		}
		if _, pendingCount, _ := c.getState(); selected == nil || pendingCount < fewestCalls {
			selected, fewestCalls = c, pendingCount
		}
	}
	return selected
}

func (p *pool) isFull() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return !slices.Contains(p.slots, nil)
}

func (p *pool) enqueueDialLocked(slot int) {
	if p.dialing[slot] {
		return
	}
	p.dialing[slot] = true
	p.dialQueue = append(p.dialQueue, slot)
	p.startDialerLocked()
}

func (p *pool) startDialerLocked() {
	if len(p.dialQueue) > 0 && p.dialerCount < p.dialerLimit {
		p.dialerCount++
		go p.dialSlots()
	}
}

// dialSlots serves the dial queue until it is empty, the pool has more than dialerLimit dialers, or
// the session stops opening connections.
func (p *pool) dialSlots() {
	for {
		slot, found := p.popDialQueue()
		if !found {
			return
		}
		c := p.session.openConnection()
		if c != nil {
			c.onRetire = func() { p.vacateSlot(slot, c) }
		}
		if c == nil || !p.session.startConnection(c) {
			workqueue.SleepWhileActive(p.session.dialContext, retryInterval)
			p.mu.Lock()
			p.dialQueue, p.dialerLimit = append(p.dialQueue, slot), 1
			p.mu.Unlock()
			continue
		}
		if previous := p.fillSlot(slot, c); previous != nil {
			previous.retireConnection()
		}
	}
}

func (p *pool) popDialQueue() (slot int, found bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.dialQueue) > 0 && p.dialerCount <= p.dialerLimit && p.session.dialContext.Err() == nil {
		slot, p.dialQueue = p.dialQueue[0], p.dialQueue[1:]
		if slot < len(p.slots) {
			return slot, true
		}
		delete(p.dialing, slot)
	}
	p.dialerCount--
	return 0, false
}

// fillSlot stores c and returns the connection that is no longer needed, if any.
func (p *pool) fillSlot(slot int, c *connection) (previous *connection) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.dialing, slot)
	p.dialerLimit = min(p.dialerLimit+1, maxDialersPerPool)
	p.startDialerLocked()
	if slot >= len(p.slots) {
		return c
	}
	select {
	case <-c.retired:
		p.enqueueDialLocked(slot)
	default:
		previous, p.slots[slot] = p.slots[slot], c
	}
	return previous
}

func (p *pool) vacateSlot(slot int, c *connection) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if slot < len(p.slots) && p.slots[slot] == c {
		p.slots[slot] = nil
		p.enqueueDialLocked(slot)
	}
}

// callResult is the reply to a command, with the identity of the guest that sent it.
type callResult struct {
	answer      reply
	sent, ended history.Time
	bootID      history.BootID
	// epoch is the highest epoch that the session had seen before the send.
	epoch uint64
	err   error
}

// callCommand sends an idempotent command until it gets a reply, which may be an error reply.
func (p *pool) callCommand(ctx context.Context, values ...any) (callResult, error) {
	arguments := formatArguments(values...)
	for {
		result := p.attemptCommand(ctx, arguments)
		if result.err == nil {
			return result, nil
		}
		if !workqueue.SleepWhileActive(ctx, retryInterval) {
			return result, fmt.Errorf("%s: %w", arguments[0], context.Cause(ctx))
		}
	}
}

func (p *pool) attemptCommand(ctx context.Context, arguments [][]byte) callResult {
	c := p.selectConnection()
	epoch := p.session.getGuest().epoch
	results := make(chan callResult, 1)
	if c == nil || !c.sendCommand(arguments, false, func(answer reply, sent, ended history.Time, err error) {
		bootID, _, _ := c.getState()
		results <- callResult{reply{answer.kind, slices.Clone(answer.data)}, sent, ended, bootID, epoch, err}
	}) {
		return callResult{err: errConnectionUnavailable}
	}
	select {
	case result := <-results:
		return result
	case <-c.retired:
		return callResult{err: errors.New("the connection was retired")}
	case <-ctx.Done():
		return callResult{err: ctx.Err()}
	}
}

// waitUntil polls condition. It returns false if ctx ended first.
func waitUntil(ctx context.Context, condition func() bool) bool {
	for interval := time.Millisecond; !condition(); interval = min(2*interval, retryInterval) {
		if !workqueue.SleepWhileActive(ctx, interval) {
			return false
		}
	}
	return true
}
