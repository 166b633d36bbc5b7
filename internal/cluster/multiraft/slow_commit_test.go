package multiraft

import (
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// runSlowCluster calls body with a register of value 1 on three hosts, each of whose syncs takes syncDuration.
func runSlowCluster(t *testing.T, syncDuration time.Duration, body func(c *testCluster)) {
	t.Parallel()
	runCluster(t, 4, 1, func(c *testCluster) {
		c.createRegister(0, 1, 2)
		c.incrementRegister(3, 0)
		c.requireQuiescence()
		for index := range 3 {
			c.setFaultInjector(index, func(operation errorfs.Op) error {
				if isSync(operation) {
					time.Sleep(syncDuration)
				}
				return nil
			})
		}
		body(c)
	})
}

func TestRetryReturnsResultOfCommitThatOutlastsCallerTimeout(t *testing.T) {
	runSlowCluster(t, 2500*time.Millisecond, func(c *testCluster) {
		var value int
		var err error
		for range 3 {
			value, err = register.Propose(c.newContext(time.Second), c.getNode(3), testVM, swapCommand{1, 2})
		}
		if value != 2 || err != nil {
			c.t.Errorf("the third attempt returned %d and %v, expected 2", value, err)
		}
	})
}

func TestEqualProposalsOfWaitingCallersAreAppliedSeparately(t *testing.T) {
	runSlowCluster(t, time.Second, func(c *testCluster) {
		var errs [2]error
		var proposals sync.WaitGroup
		for index := range errs {
			proposals.Go(func() {
				_, errs[index] = register.Propose(c.newContext(requestTimeout), c.getNode(3), testVM, swapCommand{1, 2})
			})
			time.Sleep(100 * time.Millisecond)
		}
		if proposals.Wait(); errs[0] != nil || !IsRejected(errs[1]) {
			c.t.Errorf("the swaps returned %v, expected a success and a rejection", errs)
		}
	})
}
