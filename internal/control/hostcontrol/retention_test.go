package hostcontrol

import (
	"testing"
	"time"
)

func TestPromiseDelaysEveryReleaseThatWasCheckedBeforeItsEnd(t *testing.T) {
	expiry := time.Unix(1000, 0)
	r := retention{expiry: expiry}
	if r.tryRelease(expiry.Add(-time.Second)) || r.isReleased {
		t.Error("the host is released during its promise")
	}
	if !r.tryRelease(expiry.Add(time.Second)) || !r.isReleased {
		t.Error("the host is not released after its promise")
	}
}
