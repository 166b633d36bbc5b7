package multiraft

import (
	"math/rand/v2"
	"testing"

	"evac/internal/base/ids"
)

func TestGroupWithLargeIncompressibleStateGetsNewVoter(t *testing.T) {
	t.Parallel()
	runCluster(t, 2, 1, func(c *testCluster) {
		node, group := c.getNode(0), ids.GroupID{Kind: ids.KindCatalog}
		c.requireSuccess(node.CreateGroup(c.newContext(requestTimeout), group, c.getIDs(0), nil))
		random, key := rand.NewChaCha8([32]byte{}), make([]byte, 256<<10)
		for range (16<<20)/len(key) + 1 {
			_, _ = random.Read(key) // It returns no error.
			_, err := node.Propose(c.newContext(requestTimeout), group, append([]byte("put "), key...))
			c.requireSuccess(err)
		}
		c.requireSuccess(node.SetMembers(c.newContext(requestTimeout), group, c.getIDs(0, 1)))
	})
}
