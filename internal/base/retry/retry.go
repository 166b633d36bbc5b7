// Package retry limits the work that a failed or late request causes.
//
// An overloaded host answers late. If its callers respond with more requests, the overload sustains itself after
// its trigger is gone. Three rules prevent that:
//
//   - A request that has failed is repeated after a Backoff, whose jitter spreads the requests that failed together.
//   - A request that is only late causes further ones, such as a hedge, only within a Budget that all requests of
//     the process share. Beyond the budget, the caller waits for the answer that is outstanding.
//   - Work that is due for many VMs at once runs within the WorkLimit of its host, which shrinks while steps are late.
package retry

import (
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"
)

// Backoff describes delays whose upper bound doubles from Min to Max.
type Backoff struct{ Min, Max time.Duration }

// DrawDelay returns the delay after failureCount consecutive failures, which is at least half of its upper bound.
func (b Backoff) DrawDelay(failureCount int) time.Duration {
	bound := b.Min
	for ; failureCount > 1 && bound < b.Max; failureCount-- {
		bound *= 2
	}
	return AddJitter(min(bound, b.Max))
}

// AddJitter returns a random duration from half of delay to delay.
func AddJitter(delay time.Duration) time.Duration { return delay - rand.N(delay/2+1) }

// Budget is a token bucket for optional requests. It is safe for concurrent use.
type Budget struct{ limiter *rate.Limiter }

// NewBudget returns a full Budget of burstCount requests that regains requestsPerSecond.
func NewBudget(requestsPerSecond float64, burstCount int) Budget {
	return Budget{rate.NewLimiter(rate.Limit(requestsPerSecond), burstCount)}
}

// TrySpend reports whether one more request may be sent now. It never waits, so that no queue builds up.
func (b Budget) TrySpend() bool { return b.limiter.Allow() }

// TrySpendMany is TrySpend for all of requestCount requests, or none.
func (b Budget) TrySpendMany(requestCount int) bool {
	return b.limiter.AllowN(time.Now(), requestCount)
}
