package poller

import (
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"
)

// watchReadable watches a descriptor that is always readable.
func watchReadable(t *testing.T, p *Poller, handle func() bool) (unwatch func()) {
	descriptor, err := unix.Eventfd(1, unix.EFD_CLOEXEC)
	if err == nil {
		unwatch, err = p.Watch(descriptor, handle)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		unwatch()
		_ = unix.Close(descriptor)
	})
	return unwatch
}

func TestBusyDescriptorStarvesNoOtherAndRemovedHandlersStop(t *testing.T) {
	p, err := Start()
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	waitForCalls := func() {
		callCount, done := 0, make(chan struct{})
		watchReadable(t, p, func() bool {
			if callCount++; callCount == 10 {
				close(done)
			} else if callCount > 10 {
				t.Error("a handler was called after it had returned false")
			}
			return callCount < 10
		})
		<-done
	}
	var busyCount atomic.Int64
	unwatch := watchReadable(t, p, func() bool { return busyCount.Add(1) > 0 })
	waitForCalls()
	unwatch()
	count := busyCount.Load()
	if waitForCalls(); count == 0 || busyCount.Load() != count {
		t.Errorf("the busy handler had %d calls before unwatch and %d after it", count, busyCount.Load()-count)
	}
}
