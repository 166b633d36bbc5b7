package multiraft

import (
	"math/rand/v2"
	"testing"

	"evac/internal/base/ids"
	"evac/internal/format/version"
	"evac/internal/network/transport"
)

func TestGroupWithLargeIncompressibleStateGetsNewVoter(t *testing.T) {
	t.Parallel()
	runCluster(t, 2, 1, func(c *testCluster) {
		for index := range c.hosts {
			c.getNode(index).config.Transport.GetVersions().SetClusterVersion(version.V3)
		}
		node, group := c.getNode(0), ids.GroupID{Kind: ids.KindCatalog}
		c.requireSuccess(node.CreateGroup(c.newContext(requestTimeout), group, c.getIDs(0), nil))
		random, key := rand.NewChaCha8([32]byte{}), make([]byte, 256<<10)
		for range transport.MaxVersion2PayloadBytes/len(key) + 1 {
			_, _ = random.Read(key) // It returns no error.
			_, err := node.Propose(c.newContext(requestTimeout), group, append([]byte("put "), key...))
			c.requireSuccess(err)
		}
		c.requireSuccess(node.SetMembers(c.newContext(requestTimeout), group, c.getIDs(0, 1)))
	})
}
