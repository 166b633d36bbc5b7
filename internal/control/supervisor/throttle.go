package supervisor

import (
	"sync"

	"evac/internal/control/lifecycle"
)

// holdThrottle is the highest throttle that drivers accept.
const holdThrottle = 0.99

// throttles holds the fractions that a migration and the pacing of allocations have set. The guest gets the higher.
type throttles struct {
	mu                sync.Mutex
	migration, pacing float64
}

func (i *instance) setThrottle(fraction float64) { i.updateThrottle(&i.throttles.migration, fraction) }

func (i *instance) holdGuest() (release func()) {
	i.updateThrottle(&i.throttles.pacing, holdThrottle)
	return func() { i.updateThrottle(&i.throttles.pacing, 0) }
}

// updateThrottle sets field, which belongs to i.throttles.
func (i *instance) updateThrottle(field *float64, fraction float64) {
	i.throttles.mu.Lock()
	defer i.throttles.mu.Unlock()
	*field = fraction
	fraction = max(i.throttles.migration, i.throttles.pacing)
	if i.guest.SetThrottle(fraction); fraction > 0 {
		i.dispatchEvent(lifecycle.Event{Kind: lifecycle.ThrottleStarted})
	} else {
		i.dispatchEvent(lifecycle.Event{Kind: lifecycle.ThrottleEnded})
	}
}
