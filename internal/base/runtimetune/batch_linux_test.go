package runtimetune

import (
	"fmt"
	"testing"

	"golang.org/x/sys/unix"
)

func TestBatchThreadLeavesOtherThreadsUnchanged(t *testing.T) {
	initial, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		t.Fatal(err)
	}
	checkThread := func(thread int, expectedPolicy uint32, expectedNice int32) error {
		actual, err := unix.SchedGetAttr(thread, 0)
		if err == nil && (actual.Policy != expectedPolicy || actual.Nice != expectedNice) {
			return fmt.Errorf("thread %d has policy %d and nice value %d, expected %d and %d", thread, actual.Policy, actual.Nice, expectedPolicy, expectedNice)
		}
		return err
	}
	for range 50 {
		if err := RunOnBatchThread(1, func() error { return checkThread(0, unix.SCHED_BATCH, min(initial.Nice+1, 19)) }); err != nil {
			t.Fatal(err)
		}
		for _, thread := range []int{0, unix.Getpid()} {
			if err := checkThread(thread, initial.Policy, initial.Nice); err != nil {
				t.Fatal(err)
			}
		}
	}
}
