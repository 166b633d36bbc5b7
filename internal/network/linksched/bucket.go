package linksched

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
)

const (
	// targetUtilization leaves room for the checksum, preamble and gap of full Ethernet frames, which take 1.6%.
	targetUtilization = 0.98

	// burstDuration is the link time that a bucket accumulates, so that a late timer loses nothing. A
	// host that is short of processor time adds getStallAllowanceLocked to it, and to windowDuration.
	burstDuration = 4 * time.Millisecond
	// maxDebtDuration limits how long a past burst of unpaced traffic delays the paced classes.
	maxDebtDuration = 100 * time.Millisecond

	// A flow has no pending request while it encrypts and writes, so queue order alone would give
	// every second quantum to a lower priority. Therefore a priority counts as active for
	// activityDuration after a grant, and a waiter must leave a reserve in the bucket that grows by
	// reserveStep with each active priority above it. It gets only tokens that those did not use.
	activityDuration = 20 * time.Millisecond
	reserveStep      = 2 * time.Millisecond
	maxReserveDepth  = 3

	// floorInterval is the period at which the oldest waiter of each class is served in any case. It
	// is longer on a link so slow that one quantum per period would exceed maxFloorFraction of it.
	floorInterval    = 150 * time.Millisecond
	maxFloorFraction = float64(quantumDuration) / float64(floorInterval)
	maxFloorInterval = time.Second

	// Requests of at most maxBypassBytes skip the queue, up to bypassFraction of the link per class.
	maxBypassBytes = 512
	bypassFraction = 0.02
)

type priority struct {
	class  Class
	sender ids.HostID // the host that chose rank; zero for the local host
	rank   int
	// grantRank is chosen by the receiver, and precedes rank.
	grantRank int
}

func (p priority) outranks(other priority) bool {
	if order := cmp.Or(cmp.Compare(p.class, other.class), cmp.Compare(p.grantRank, other.grantRank)); order != 0 {
		return order < 0
	}
	isComparable := p.sender == other.sender || p.class.isRepair()
	return isComparable && p.rank < other.rank
}

// level is a priority that has waiters or had a recent grant.
type level struct {
	priority    priority
	waiterCount int
	grantTime   time.Time
	depth       int // the number of levels that outrank this one
}

// bucket is the token bucket and the queue of one direction. A request is granted when tokens
// reaches its reserve, whatever its size, so tokens may be negative. All methods require mu.
type bucket struct {
	mu             *sync.Mutex
	rate           float64 // bytes per second
	tokens         float64
	refillTime     time.Time
	stallAllowance time.Duration
	// wasExhausted is set when a request waits for tokens, and wasSuspended when it waits for the end
	// of a preemption. The estimator clears both.
	wasExhausted, wasSuspended bool

	waiters     []*Flow // in FIFO order
	levels      []*level
	maxDepth    int
	timer       *time.Timer // armed while there are waiters
	floorTimes  [ClassCount]time.Time
	bypassTimes [ClassCount]time.Time // when the bypass budget of the class is full again
}

// getReserveBytes includes the smallest quantum, which on a slow link lasts longer than burstDuration.
// A grant to a lower priority would otherwise leave a debt for which the higher ones wait.
func (b *bucket) getReserveBytes(depth int) float64 {
	if depth == 0 {
		return 0
	}
	return minQuantumBytes + b.convertToBytes(burstDuration+b.stallAllowance+time.Duration(min(depth, maxReserveDepth)-1)*reserveStep)
}

func (b *bucket) convertToBytes(duration time.Duration) float64 { return b.rate * duration.Seconds() }

func (b *bucket) refillTokens(now time.Time) {
	capacity := max(b.convertToBytes(burstDuration+b.stallAllowance), b.getReserveBytes(b.maxDepth)+b.convertToBytes(reserveStep))
	b.tokens = min(b.tokens+b.convertToBytes(now.Sub(b.refillTime)), capacity)
	b.refillTime = now
}

func (b *bucket) deductTokens(now time.Time, wireBytes int) {
	b.refillTokens(now)
	b.tokens = max(b.tokens-float64(wireBytes), min(b.tokens, -b.convertToBytes(maxDebtDuration)))
}

// setRate also suspends grants for drainDuration.
func (b *bucket) setRate(now time.Time, rate float64, drainDuration time.Duration) {
	b.refillTokens(now)
	b.tokens *= rate / b.rate
	b.rate = rate
	if drainDuration > 0 {
		b.tokens = min(b.tokens, -b.convertToBytes(drainDuration))
	}
}

func (b *bucket) tryBypass(now time.Time, class Class, wireBytes int) bool {
	backlog := max(b.bypassTimes[class].Sub(now), 0)
	if wireBytes > maxBypassBytes || backlog > floorInterval {
		return false
	}
	b.bypassTimes[class] = now.Add(backlog + time.Duration(float64(wireBytes)/(b.rate*bypassFraction)*float64(time.Second)))
	b.deductTokens(now, wireBytes)
	return true
}

func (b *bucket) addWaiter(now time.Time, f *Flow) {
	b.refillTokens(now)
	index := slices.IndexFunc(b.levels, func(l *level) bool { return l.priority == f.priority })
	if index < 0 {
		index, b.levels = len(b.levels), append(b.levels, &level{priority: f.priority})
		b.updateDepths()
	}
	f.level = b.levels[index]
	f.level.waiterCount++
	b.waiters = append(b.waiters, f)
	b.serveWaiters(now)
}

// removeWaiter reports whether f was waiting.
func (b *bucket) removeWaiter(f *Flow) bool {
	index := slices.Index(b.waiters, f)
	if index >= 0 {
		b.waiters = slices.Delete(b.waiters, index, index+1)
		f.level.waiterCount--
		f.level = nil
	}
	return index >= 0
}

func (b *bucket) updateDepths() {
	b.maxDepth = 0
	for _, l := range b.levels {
		l.depth = 0
		for _, other := range b.levels {
			if other.priority.outranks(l.priority) {
				l.depth++
			}
		}
		b.maxDepth = max(b.maxDepth, l.depth)
	}
}

func (b *bucket) expireLevels(now time.Time) {
	levelCount := len(b.levels)
	// On a slow link, a flow waits longer than activityDuration for the credit of its window.
	lifetime := max(activityDuration+b.stallAllowance, time.Duration(2*minWindowQuantumCount*minQuantumBytes/b.rate*float64(time.Second)))
	b.levels = slices.DeleteFunc(b.levels, func(l *level) bool {
		return l.waiterCount == 0 && now.Sub(l.grantTime) > lifetime
	})
	if len(b.levels) != levelCount {
		b.updateDepths()
	}
}

// serveWaiters grants all requests that are due and arms the timer for the next one.
func (b *bucket) serveWaiters(now time.Time) {
	b.refillTokens(now)
	b.expireLevels(now)
	b.serveFloor(now)
	for len(b.waiters) > 0 {
		next := b.selectWaiter()
		if next == nil {
			b.armTimer(floorInterval)
			return
		}
		if deficit := b.getReserveBytes(next.level.depth) - b.tokens; deficit > 0 {
			b.wasExhausted = true
			b.armTimer(min(time.Duration(deficit/b.rate*float64(time.Second))+time.Microsecond, floorInterval))
			return
		}
		next.level.grantTime = now
		b.grantRequest(next)
	}
}

// selectWaiter returns the oldest waiter of the lowest depth, or nil if all are suspended.
func (b *bucket) selectWaiter() (selected *Flow) {
	for _, f := range b.waiters {
		if f.isSuspendedLocked() {
			b.wasSuspended = true
		} else if selected == nil || f.level.depth < selected.level.depth {
			selected = f
		}
	}
	return selected
}

func (b *bucket) serveFloor(now time.Time) {
	interval := min(max(floorInterval, time.Duration(minQuantumBytes/(b.rate*maxFloorFraction)*float64(time.Second))), maxFloorInterval)
	for index := 0; index < len(b.waiters); {
		f := b.waiters[index]
		floorTime := &b.floorTimes[f.priority.class]
		if now.Sub(f.requestTime) < floorInterval || now.Sub(*floorTime) < interval {
			index++
			continue
		}
		*floorTime = now
		b.grantRequest(f)
	}
}

func (b *bucket) grantRequest(f *Flow) {
	b.removeWaiter(f)
	b.tokens -= float64(f.requestBytes)
	f.granted <- struct{}{} // never blocks: the capacity is 1 and a flow has one request
}

func (b *bucket) armTimer(delay time.Duration) {
	if b.timer != nil {
		b.timer.Reset(delay)
		return
	}
	b.timer = time.AfterFunc(delay, func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		if len(b.waiters) > 0 {
			b.serveWaiters(time.Now())
		}
	})
}

func (b *bucket) releaseWaiters() {
	for len(b.waiters) > 0 {
		b.grantRequest(b.waiters[0])
	}
	if b.timer != nil {
		b.timer.Stop()
	}
}
