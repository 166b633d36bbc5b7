package gateway

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"evac/internal/base/ids"
	"evac/internal/route/overlay/tunnel"
)

const (
	// A limited VM may receive the bytes of inputBurstDuration at once, and at least minInputBurstBytes.
	inputBurstDuration = 100 * time.Millisecond
	minInputBurstBytes = 16 << 10
)

// limitedInput includes the host, so that a limit ends when its VM moves.
type limitedInput struct {
	host ids.HostID
	vm   ids.VMID
}

type inputLimit struct {
	*rate.Limiter
	expiry time.Time
}

// inputLimits applies the tunnel.KindInputLimit of hosts whose link is needed for a copy of a disk. Its zero value is ready for concurrent use.
type inputLimits struct {
	// lastExpiry is the latest expiry of any limit, or nil. It keeps mu off the path of each packet.
	lastExpiry atomic.Pointer[time.Time]

	mu        sync.RWMutex
	limits    map[limitedInput]inputLimit
	sweepTime time.Time
}

func (l *inputLimits) setLimit(message tunnel.Message, now time.Time) {
	bytesPerSecond, isValid := message.GetInputLimit()
	if !isValid {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.limits == nil {
		l.limits = map[limitedInput]inputLimit{}
	}
	if now.Sub(l.sweepTime) >= tunnel.InputLimitLifetime {
		maps.DeleteFunc(l.limits, func(_ limitedInput, limit inputLimit) bool { return !now.Before(limit.expiry) })
		l.sweepTime = now
	}
	key, burstBytes := limitedInput{message.From, message.VM}, max(int(float64(bytesPerSecond)*inputBurstDuration.Seconds()), minInputBurstBytes)
	limiter := l.limits[key].Limiter
	if limiter == nil {
		limiter = rate.NewLimiter(0, burstBytes)
	}
	limiter.SetLimitAt(now, rate.Limit(bytesPerSecond))
	limiter.SetBurstAt(now, burstBytes)
	expiry := now.Add(tunnel.InputLimitLifetime)
	l.limits[key] = inputLimit{limiter, expiry}
	l.lastExpiry.Store(&expiry)
}

// admitPacket reports whether packet may be sent to vm on host.
func (l *inputLimits) admitPacket(host ids.HostID, vm ids.VMID, packet []byte, now time.Time) bool {
	if lastExpiry := l.lastExpiry.Load(); lastExpiry == nil || !now.Before(*lastExpiry) {
		return true
	}
	l.mu.RLock()
	limit := l.limits[limitedInput{host, vm}]
	l.mu.RUnlock()
	return !now.Before(limit.expiry) || limit.AllowN(now, tunnel.EstimateWireBytes(packet))
}
