package hostcontrol

import (
	"context"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// cpuRateLifetime keeps repeated plans from occupying the CPUs that they measure.
const cpuRateLifetime = 5 * time.Second

// CPURateMethod returns the CPU seconds per second that the called host would get for an evacuation, or zero if it
// cannot measure that. It takes a fraction of a second.
var CPURateMethod = transport.Method[struct{}, float64]{Name: "host.measure-cpu-rate", Class: linksched.ClassControl}

func serveCPURate(t *transport.Transport, measureRate func() float64) {
	var mu sync.Mutex
	var rate float64
	var expiry time.Time
	CPURateMethod.Handle(t, func(context.Context, ids.HostID, struct{}) (float64, error) {
		mu.Lock()
		defer mu.Unlock()
		if measureRate != nil && time.Now().After(expiry) {
			rate = measureRate()
			expiry = time.Now().Add(cpuRateLifetime)
		}
		return rate, nil
	})
}
