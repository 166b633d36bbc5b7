package retry

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestTimeoutIsRenewedOnlyWhileTheHostSeesDelay(t *testing.T) {
	for delayDuration, expected := range map[time.Duration]time.Duration{0: time.Second, 1500 * time.Millisecond: 2 * time.Second, time.Hour: maxTimeoutFactor * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			ctx, cancel := NewWorkLimit(func() bool { return time.Since(startTime) < delayDuration }).WithTimeout(t.Context(), time.Second)
			child, cancelChild := context.WithCancel(ctx)
			defer cancelChild()
			<-child.Done()
			cancel()
			if elapsed := time.Since(startTime); elapsed != expected || !errors.Is(ctx.Err(), context.DeadlineExceeded) || !errors.Is(child.Err(), context.DeadlineExceeded) {
				t.Errorf("with %v of delay the context ends after %v with %v and its child with %v, expected a deadline after %v", delayDuration, elapsed, ctx.Err(), child.Err(), expected)
			}
		})
	}
}
