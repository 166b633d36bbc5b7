package multiraft

import (
	"sync/atomic"
	"testing"
	"time"
)

// killProcess is crashHost for a host whose keeper keeps running.
func (c *testCluster) killProcess(index int) {
	h, kept := c.hosts[index], make([]uint64, KeptWordCount)
	c.network.Crash(h.id)
	for wordIndex := range kept {
		kept[wordIndex] = atomic.LoadUint64(&h.keptWords[wordIndex])
	}
	c.crashHost(index)
	h.keptWords = kept
}

func TestOriginContinuesOnlyForStoreWithEveryWrite(t *testing.T) {
	const boot, origin = 9, 1
	history := []watermark{{Boot: origin}, {Boot: 2}}
	for name, test := range map[string]struct {
		kept     keptProgress
		history  []watermark
		sequence uint64
		expected bootID
	}{
		"current store":                {keptProgress{2, origin, 5}, history, 5, origin},
		"end of process during a sync": {keptProgress{2, origin, 5}, history, 6, origin},
		"copy from the same boot":      {keptProgress{2, origin, 5}, history, 4, boot},
		"copy from an earlier boot":    {keptProgress{2, origin, 5}, history[:1], 5, boot},
		"boot without the keeper":      {keptProgress{origin, origin, 5}, history, 7, boot},
		"new keeper":                   {keptProgress{}, history, 5, boot},
		"new store":                    {keptProgress{2, origin, 0}, nil, 0, boot},
	} {
		if selected := selectOrigin(boot, test.kept, test.history, test.sequence); selected != test.expected {
			t.Errorf("%s: the origin is %d, expected %d", name, selected, test.expected)
		}
	}
}

func TestMajorityWithRestartedVoterIsAvailable(t *testing.T) {
	t.Parallel()
	runCluster(t, 5, 1, func(c *testCluster) {
		c.createRegister(0, 1, 2, 3, 4)
		c.requireQuiescence()
		// Host 2 has ended a verification, and the others have never needed one.
		c.crashHost(2)
		c.startHost(2)
		c.waitUntilSettled(0, 0, 1, 2, 3, 4)
		time.Sleep(time.Second)
		c.crashHost(3)
		c.crashHost(4)
		for value, indexes := range [][]int{{2}, {2}, {0}, {0, 1, 2}} {
			for _, index := range indexes {
				c.killProcess(index)
			}
			for _, index := range indexes {
				c.startHost(index)
			}
			c.incrementRegister(0, value)
		}
	})
}

// Only hosts 0 and 1 have stored the increment, and host 0 is lost.
func TestKeeperDoesNotVouchForOldCopy(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 1, func(c *testCluster) {
		c.createRegister(0, 1, 2)
		c.requireQuiescence()
		backup := c.copyDisk(1)
		c.network.Isolate(c.hosts[2].id)
		c.incrementRegister(0, 0)
		c.crashHost(0)
		c.killProcess(1)
		c.hosts[1].fs = backup
		c.network.Heal()
		for range 2 {
			c.startHost(1)
			c.requireUnavailable(2)
			c.killProcess(1)
		}
		c.startHost(0)
		c.startHost(1)
		c.incrementRegister(2, 1)
	})
}

// The keeper of the original knows nothing of what the copy has acknowledged.
func TestResumedProcessDoesNotVoteAfterCopyOfItsStoreWasVerified(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 1, func(c *testCluster) {
		c.createRegister(0, 1, 2)
		c.killProcess(1)
		c.startHost(1)
		c.incrementRegister(1, 0)
		c.requireQuiescence()
		// Host 2 then knows the origin of host 1 only from its store.
		c.killProcess(1)
		c.killProcess(2)
		c.startHost(2)
		c.deliverFenceRequest(1, 0, 2)
		time.Sleep(time.Minute)
		c.crashHost(0)
		c.startHost(1)
		c.requireUnavailable(2)
		c.waitUntil(requestTimeout, "the original has stopped", func() bool { return c.getNode(1).Err() != nil })
		c.killProcess(1)
		c.startHost(1)
		c.startHost(0)
		c.incrementRegister(1, 1)
	})
}
