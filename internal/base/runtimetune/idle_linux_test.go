package runtimetune

import (
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestIdleMeterCountsOnlyTheAllowedCPUs(t *testing.T) {
	var allowed, single unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		t.Fatal(err)
	}
	for cpu := 0; single.Count() == 0; cpu++ {
		if allowed.IsSet(cpu) {
			single.Set(cpu)
		}
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for _, threadID := range []int{unix.Gettid(), unix.Getpid()} {
		if err := unix.SchedSetaffinity(threadID, &single); err != nil {
			t.Fatal(err)
		}
		defer func() { _ = unix.SchedSetaffinity(threadID, &allowed) }()
	}
	var meter IdleMeter
	for startTime := time.Now(); time.Since(startTime) < 3*minIdleSampleDuration; {
		meter.GetIdleFraction()
	}
	if actual := meter.GetIdleFraction(); actual > 0.5 {
		t.Errorf("%g of a CPU that runs a busy loop is idle", actual)
	}
}
