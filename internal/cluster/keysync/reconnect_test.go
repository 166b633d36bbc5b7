package keysync

import (
	"errors"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/network/pki"
)

// Hosts 3 and 4 have failed to reach the signing nodes, and are each other's hubs for the whole test.
func TestRevocationReachesNodesThatUseEachOtherAsHubs(t *testing.T) {
	c := startCluster(t)
	c.requireNoError(c.joinNode(pki.Node{Host: 4}, 1))
	token := c.issueAdminToken()
	for _, host := range []ids.HostID{3, 4} {
		c.getNode(host).stop()
	}
	for _, host := range []ids.HostID{3, 4} {
		node := c.getNode(host)
		node.Resume, node.failureTimes[1], node.failureTimes[2] = nil, time.Now().Add(time.Hour), time.Now().Add(time.Hour)
		node.startRounds()
	}
	c.requireNoError(c.getNode(1).RevokeToken(t.Context(), token.ID, "caller"))
	c.waitUntil("the hosts refuse the token", func(node *testNode) bool {
		state, _ := node.authority.GetToken(token.ID)
		return errors.Is(state.Validate(), pki.ErrRevokedToken)
	}, 3, 4)
}
