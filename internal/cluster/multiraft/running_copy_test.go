package multiraft

import (
	"testing"
	"time"
)

// replaceByCopy starts a copy of the host's store. resumeOriginal stops that copy, and lets the original continue with its keeper's
// proof, as if it had only been partitioned.
func (c *testCluster) replaceByCopy(index int) (resumeOriginal func()) {
	h := c.hosts[index]
	c.killProcess(index)
	originalFS, originalWords := h.fs, h.keptWords
	h.fs, h.keptWords = c.copyDisk(index), nil
	c.startHost(index)
	return func() {
		c.crashHost(index)
		h.fs, h.keptWords = originalFS, originalWords
		c.startHost(index)
	}
}

func (c *testCluster) requireDisplacement(originalIndex, readerIndex int) {
	c.t.Helper()
	c.requireUnavailable(readerIndex)
	c.waitUntil(requestTimeout, "the original has stopped", func() bool { return c.getNode(originalIndex).Err() != nil })
}

// Host 4 verifies the copy without ever having met the current origin of the original.
func TestOriginalDoesNotVoteThroughUnawareWitness(t *testing.T) {
	t.Parallel()
	runCluster(t, 5, 1, func(c *testCluster) {
		c.createRegister(0, 1, 2, 3, 4)
		c.requireQuiescence()
		c.killProcess(4)
		c.crashHost(1)
		c.startHost(1)
		c.waitUntilSettled(0, 0, 1, 2, 3)
		c.requireQuiescence()
		c.killProcess(0)
		resumeOriginal := c.replaceByCopy(1)
		c.startHost(4)
		c.waitUntilSettled(0, 1, 2, 3, 4)
		c.requireQuiescence()
		c.network.Isolate(c.hosts[4].id)
		c.incrementRegister(2, 0)
		c.crashHost(2)
		c.crashHost(3)
		resumeOriginal()
		c.startHost(0)
		time.Sleep(2 * staleBootTimeout)
		c.network.Heal()
		c.requireDisplacement(1, 4)
	})
}

func TestOriginalDoesNotVoteThroughNewVoter(t *testing.T) {
	t.Parallel()
	runCluster(t, 4, 1, func(c *testCluster) {
		c.createRegister(0, 1, 2)
		c.requireQuiescence()
		resumeOriginal := c.replaceByCopy(1)
		c.waitUntilSettled(0, 0, 1, 2)
		c.setMembers(0, 0, 1, 3)
		c.requireQuiescence()
		c.network.Isolate(c.hosts[3].id)
		c.incrementRegister(0, 0)
		c.crashHost(0)
		c.crashHost(2)
		resumeOriginal()
		c.network.Heal()
		c.requireDisplacement(1, 3)
	})
}
